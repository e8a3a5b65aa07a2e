package io.pinlog.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The members of a group, as sorted node IDs. 0 is not a node ID: it means "no node".
 *
 * <p>A promotion passes through a joint configuration, in which every decision needs a quorum of
 * the old voters and a quorum of the new voters.
 *
 * @param voters all voters; in a joint configuration, the old and the new ones
 * @param addedVoter in a joint configuration, the promoted learner; else 0
 * @param removedVoter the voter that {@code addedVoter} replaces, or 0
 */
public record Configuration(
    List<Long> voters, List<Long> learners, long addedVoter, long removedVoter) {
  /** The configuration of a replica that has not received any state. */
  public static final Configuration EMPTY = new Configuration(List.of(), List.of());

  public Configuration {
    voters = List.copyOf(new TreeSet<>(voters));
    learners = List.copyOf(new TreeSet<>(learners));
    if (voters.contains(0L) || learners.contains(0L) || !Collections.disjoint(voters, learners)) {
      throw new IllegalArgumentException(
          "Expected distinct, non-zero node IDs, found voters "
              + voters
              + " and learners "
              + learners);
    }
    if ((addedVoter != 0 && !voters.contains(addedVoter))
        || (removedVoter != 0
            && (addedVoter == 0 || removedVoter == addedVoter || !voters.contains(removedVoter)))) {
      throw new IllegalArgumentException(
          "Expected a change between two of the voters %s, found added %d and removed %d"
              .formatted(voters, addedVoter, removedVoter));
    }
  }

  public Configuration(List<Long> voters, List<Long> learners) {
    this(voters, learners, 0, 0);
  }

  public static Configuration ofVoters(Collection<Long> voters) {
    return new Configuration(List.copyOf(voters), List.of());
  }

  public boolean isVoter(long nodeId) {
    return voters.contains(nodeId);
  }

  public boolean isMember(long nodeId) {
    return isVoter(nodeId) || learners.contains(nodeId);
  }

  public boolean isJoint() {
    return addedVoter != 0;
  }

  List<Long> getOldVoters() {
    return removeId(voters, addedVoter);
  }

  List<Long> getNewVoters() {
    return removeId(voters, removedVoter);
  }

  /** Returns the voters followed by the learners. */
  public List<Long> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public Configuration withLearner(long nodeId) {
    return new Configuration(removeId(voters, nodeId), addId(learners, nodeId));
  }

  /** Returns the joint configuration in which a learner replaces a voter (0: none). */
  public Configuration withPromotion(long learnerId, long replacedVoterId) {
    return new Configuration(
        addId(voters, learnerId), removeId(learners, learnerId), learnerId, replacedVoterId);
  }

  /** Returns the configuration that follows a joint one. Any other is returned unchanged. */
  public Configuration withPromotionCompleted() {
    return withoutMember(removedVoter);
  }

  public Configuration withoutMember(long nodeId) {
    return new Configuration(removeId(voters, nodeId), removeId(learners, nodeId));
  }

  /** Returns the encoding, which the enclosing format versions. */
  public byte[] toBytes() {
    ByteBuffer buffer =
        ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES * (voters.size() + learners.size() + 2));
    for (List<Long> nodeIds : List.of(voters, learners)) {
      buffer.putInt(nodeIds.size());
      nodeIds.forEach(buffer::putLong);
    }
    return buffer.putLong(addedVoter).putLong(removedVoter).array();
  }

  /** Consumes the result of {@link #toBytes} from {@code buffer}. */
  public static Configuration readFrom(ByteBuffer buffer) {
    return new Configuration(readIds(buffer), readIds(buffer), buffer.getLong(), buffer.getLong());
  }

  private static List<Long> readIds(ByteBuffer buffer) {
    int count = buffer.getInt();
    if (count < 0 || count > buffer.remaining() / Long.BYTES) {
      throw new IllegalArgumentException(
          "Member count " + count + " does not fit in " + buffer.remaining() + " bytes");
    }
    List<Long> nodeIds = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      nodeIds.add(buffer.getLong());
    }
    return nodeIds;
  }

  private static List<Long> addId(List<Long> nodeIds, long nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
  }

  private static List<Long> removeId(List<Long> nodeIds, long nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }
}
