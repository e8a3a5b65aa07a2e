package io.pinlog.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The members of a group, as sorted node IDs. 0 is not a node ID: it means "no node". */
public record Configuration(List<Long> voters, List<Long> learners) {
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

  /** Returns the voters followed by the learners. */
  public List<Long> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public Configuration withLearner(long nodeId) {
    return new Configuration(removeId(voters, nodeId), addId(learners, nodeId));
  }

  public Configuration withVoter(long nodeId) {
    return new Configuration(addId(voters, nodeId), removeId(learners, nodeId));
  }

  public Configuration withoutMember(long nodeId) {
    return new Configuration(removeId(voters, nodeId), removeId(learners, nodeId));
  }

  /** Returns the encoding, which the enclosing format versions. */
  public byte[] toBytes() {
    ByteBuffer buffer =
        ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES * (voters.size() + learners.size()));
    for (List<Long> nodeIds : List.of(voters, learners)) {
      buffer.putInt(nodeIds.size());
      nodeIds.forEach(buffer::putLong);
    }
    return buffer.array();
  }

  /** Consumes the result of {@link #toBytes} from {@code buffer}. */
  public static Configuration readFrom(ByteBuffer buffer) {
    return new Configuration(readIds(buffer), readIds(buffer));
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
