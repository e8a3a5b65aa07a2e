package io.pinlog.core.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LedPartitionLoad;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs the policies of three nodes against each other. Partition {@code i} prefers node {@code 1 +
 * i % 3}.
 */
abstract class LeadershipPolicyFixture {
  static final long A = 1;
  static final long B = 2;
  static final long C = 3;
  static final List<Long> NODE_IDS = List.of(A, B, C);
  static final int PARTITION_COUNT = 9;
  static final long TICK_MS = 100;

  record Move(int groupId, long targetId, long timeMs) {}

  final Map<Long, LeadershipPolicy> policies = new HashMap<>();
  final Map<Long, LeadershipPolicy.Decision> decisions = new HashMap<>();
  final Map<Integer, Long> leaderIds = new TreeMap<>();
  final Map<Integer, Long> loads = new HashMap<>();
  final Map<Long, Long> delays = new HashMap<>();
  final Map<Long, Long> linkDelays = new HashMap<>();
  final Map<Long, Integer> cpuPercents = new HashMap<>();
  final Map<Long, Integer> stolenPercents = new HashMap<>();
  final Set<Long> slowStandbyIds = new HashSet<>();
  final Set<Long> stoppingIds = new HashSet<>();
  final Set<Integer> retiringGroupIds = new HashSet<>();
  final Set<Long> ineligibleIds = new HashSet<>();
  final Set<Long> warmingIds = new HashSet<>();
  final Set<Integer> laggingGroupIds = new HashSet<>();
  final List<Move> moves = new ArrayList<>();
  long entriesPerSecond = 100;

  /** Adds a peer without replicas, which repeats the reports of node C. */
  boolean hasFourthNode;

  long nowMs = -2_000_000;

  LeadershipPolicyFixture() {
    for (int groupId = 1; groupId <= PARTITION_COUNT; groupId++) {
      leaderIds.put(groupId, getPreferredId(groupId));
    }
  }

  List<Long> listSuccessorIds(long nodeId) {
    return getDecision(nodeId).report().getLedPartitionsList().stream()
        .map(LedPartitionLoad::getSuccessorNodeId)
        .toList();
  }

  LeadershipPolicy.Decision getDecision(long nodeId) {
    return requireNonNull(decisions.get(nodeId));
  }

  void runFor(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += TICK_MS) {
      for (long nodeId : NODE_IDS) {
        LeadershipPolicy.Decision decision =
            policies
                .computeIfAbsent(nodeId, _ -> new LeadershipPolicy(nowMs))
                .decideMoves(observeNode(nodeId), warmingIds.contains(nodeId), nowMs);
        decisions.put(nodeId, decision);
        decision
            .transfers()
            .forEach(
                (groupId, transfer) -> {
                  leaderIds.put(groupId, transfer.targetId());
                  moves.add(new Move(groupId, transfer.targetId(), nowMs));
                });
      }
    }
  }

  NodeObservation observeNode(long nodeId) {
    Map<Long, LeadershipReport> peers = new HashMap<>();
    decisions.forEach((peerId, decision) -> peers.put(peerId, decision.report()));
    if (hasFourthNode && peers.containsKey(C)) {
      peers.put(C + 1, peers.get(C));
    }
    peers.remove(nodeId);
    List<HostedGroup> groups = new ArrayList<>();
    leaderIds.forEach((groupId, leaderId) -> groups.add(observeGroup(nodeId, groupId, leaderId)));
    return new NodeObservation(
        nodeId,
        !ineligibleIds.contains(nodeId),
        !ineligibleIds.contains(nodeId) && !stoppingIds.contains(nodeId),
        delays.getOrDefault(nodeId, 0L),
        cpuPercents.getOrDefault(nodeId, 50),
        stolenPercents.getOrDefault(nodeId, 0),
        groups,
        peers,
        Maps.toMap(
            peers.keySet(),
            peerId -> linkDelays.getOrDefault(nodeId, 0L) + linkDelays.getOrDefault(peerId, 0L)));
  }

  private HostedGroup observeGroup(long nodeId, int groupId, long leaderId) {
    GroupInfo.Builder info = GroupInfo.newBuilder().setGroupId(groupId);
    IntStream.range(retiringGroupIds.contains(groupId) ? 1 : 0, NODE_IDS.size())
        .forEach(index -> info.addReplicaNodeIds(getPreferredId(groupId + index)));
    boolean follows =
        decisions.containsKey(nodeId) && getDecision(nodeId).standbyGroupIds().contains(groupId);
    boolean leads = leaderId == nodeId;
    List<Long> caughtUpIds = laggingGroupIds.contains(groupId) ? List.of(nodeId) : NODE_IDS;
    return new HostedGroup(
        info.build(),
        new ReplicaStatus(
            groupId,
            leads ? Role.LEADER : Role.FOLLOWER,
            leaderId,
            1,
            false,
            leads,
            Configuration.ofVoters(NODE_IDS),
            true,
            1,
            1,
            1,
            List.of(),
            leads ? caughtUpIds : List.of(),
            List.of()),
        entriesPerSecond,
        loads.getOrDefault(groupId, 0L),
        follows && !slowStandbyIds.contains(nodeId) ? 200 : Long.MAX_VALUE);
  }

  private static long getPreferredId(int groupId) {
    return NODE_IDS.get(groupId % NODE_IDS.size());
  }
}
