package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.simulator.kernel.Invariant;
import io.pinlog.simulator.kernel.Violation;
import io.pinlog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The committed log of one group, defined by the first replica to apply each index. Checks {@link
 * Invariant#LOG_AGREEMENT} and {@link Invariant#PROPOSAL_OUTCOME}.
 */
final class GroupHistory {
  /** One attempt to replicate a command. A unique call ID distinguishes it from retries. */
  static final class Proposal {
    final ByteString bytes;
    private final Request command;
    private final int featureLevel;
    private @Nullable List<Response> responses;
    private boolean refused;

    private Proposal(Request command, int featureLevel) {
      this.featureLevel = featureLevel;
      this.command = command;
      bytes =
          RequestBatch.newBuilder()
              .setFormatVersion(Protocol.FORMAT_VERSION)
              .setFeatureLevel(featureLevel)
              .setValidated(true)
              .build()
              .toByteString()
              .concat(RequestBatch.newBuilder().addRequests(command).build().toByteString());
    }

    void onAcknowledged(List<Response> received) {
      Invariant.PROPOSAL_OUTCOME.checkCondition(
          received.equals(responses),
          () -> command + " returned " + received + " instead of " + responses);
    }

    void onRefused() {
      refused = true;
      Invariant.PROPOSAL_OUTCOME.checkCondition(
          responses == null, () -> "refused after it was applied: " + command);
    }
  }

  private record AppliedEntry(ByteString bytes, List<Response> responses) {}

  final int groupId;
  final Workload workload;
  final ElectionChecker electionChecker;

  /** The nodes that have ever had a state of the group. */
  final Set<Long> stateHolderIds = new TreeSet<>();

  private final Map<Long, Long> writeHashes = new HashMap<>();
  private final List<AppliedEntry> entries = new ArrayList<>();
  private final Map<ByteString, Proposal> proposals = new HashMap<>();
  private final NavigableMap<Long, Integer> featureLevels =
      new TreeMap<>(Map.of(0L, FeatureLevels.FIRST_LEVEL));

  private final Checkpoint origin;
  private Configuration configuration;
  private boolean reconfigured;

  GroupHistory(Cluster cluster, int groupId, Workload workload, Checkpoint origin) {
    this.groupId = groupId;
    this.workload = workload;
    this.origin = origin;
    configuration = origin.configuration();
    electionChecker = new ElectionChecker(cluster);
  }

  /** Returns the last configuration that any replica has applied. */
  Configuration getConfiguration() {
    return configuration;
  }

  /**
   * Like the server, an initial member without state bootstraps again until its own map shows that
   * the group has moved.
   */
  Checkpoint getBootstrapCheckpoint(Node node) {
    if (isChild()) {
      return ClusterMaps.findGroup(node.disk.getSplitMap(), groupId)
          .map(group -> PartitionSplits.getBootstrapCheckpoint(group, node.nodeId))
          .orElse(Checkpoint.EMPTY);
    }
    return origin.configuration().isVoter(node.nodeId)
            && !node.disk.movedGroupIds().contains(groupId)
        ? origin
        : Checkpoint.EMPTY;
  }

  Checkpoint getOrigin() {
    return origin;
  }

  boolean isChild() {
    return origin.index() > 0;
  }

  boolean hasMoved() {
    return reconfigured;
  }

  long getLastIndex() {
    return origin.index() + entries.size();
  }

  Proposal createProposal(Request command, int featureLevel) {
    Proposal proposal =
        new Proposal(command.toBuilder().setCallId(proposals.size() + 1L).build(), featureLevel);
    proposals.put(proposal.bytes, proposal);
    return proposal;
  }

  void onCommandApplied(long index, byte[] command, List<Response> responses) {
    ByteString bytes = ByteString.copyFrom(command);
    if (recordEntry(index, new AppliedEntry(bytes, responses))) {
      Proposal proposal = proposals.get(bytes);
      if (proposal == null || proposal.refused || proposal.responses != null) {
        throw new Violation(
            Invariant.PROPOSAL_OUTCOME,
            "entry " + index + " was not proposed, was refused, or is a repetition");
      }
      proposal.responses = responses;
      featureLevels.put(index, Math.max(proposal.featureLevel, getFeatureLevel(index)));
      workload.onCommitted(index, proposal.command, responses.getFirst());
    }
  }

  /** A difference would make a node rebuild a correct replica. */
  void checkWriteHash(long index, long hash) {
    Invariant.REPLICA_EQUALITY.checkCondition(
        writeHashes.computeIfAbsent(index, _ -> hash) == hash,
        () -> "group %d, index %d: the replicas' writes differ".formatted(groupId, index));
  }

  void inheritFeatureLevel(GroupHistory parent) {
    featureLevels.putAll(parent.featureLevels);
  }

  void checkFeatureLevel(long index, int level) {
    Invariant.FEATURE_LEVEL.checkCondition(
        level == getFeatureLevel(index),
        () ->
            "group %d, index %d: expected level %d, found %d"
                .formatted(groupId, index, getFeatureLevel(index), level));
  }

  private int getFeatureLevel(long index) {
    return requireNonNull(featureLevels.floorEntry(index)).getValue();
  }

  void onDescriptorApplied(long index, byte[] descriptor) {
    if (recordEntry(index, new AppliedEntry(ByteString.copyFrom(descriptor), List.of()))) {
      Configuration applied = Checkpoint.fromBytes(descriptor).configuration();
      reconfigured |= !applied.equals(configuration);
      configuration = applied;
    }
  }

  /** Returns whether no replica has applied {@code index} before. */
  private boolean recordEntry(long index, AppliedEntry entry) {
    if (index == getLastIndex() + 1) {
      return entries.add(entry);
    }
    AppliedEntry expected = entries.get((int) (index - origin.index()) - 1);
    Invariant.LOG_AGREEMENT.checkCondition(
        entry.equals(expected),
        () ->
            "group %d, index %d: expected %s, found %s".formatted(groupId, index, expected, entry));
    return false;
  }
}
