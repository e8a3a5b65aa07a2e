package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition, whose preferred leader is node A, moves from node C to a learner. */
final class UnreachableLearnerTest extends LeadershipPolicyFixture {
  private static final int GROUP_ID = 3;
  private static final long LEARNER_ID = 9;

  private final Set<Long> connectedIds = new HashSet<>(NODE_IDS);

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void voterThatReachesTheLearnerLeadsUntilThePreferredOneDoes(long rate) {
    entriesPerSecond = rate;
    connectedIds.remove(A);
    runFor(60_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(B);

    connectedIds.add(A);
    runFor(60_000);
    assertThat(moves).extracting(Move::targetId).containsExactly(B, A);
  }

  @Test
  void learnerThatNoVoterReachesMovesNoLeadership() {
    connectedIds.clear();
    runFor(60_000);
    assertThat(moves).isEmpty();
  }

  @Override
  NodeObservation observeNode(long nodeId) {
    NodeObservation node = super.observeNode(nodeId);
    Map<Long, LeadershipReport> peers = new HashMap<>(node.peers());
    if (connectedIds.contains(nodeId)) {
      peers.put(LEARNER_ID, LeadershipReport.getDefaultInstance());
    }
    return new NodeObservation(
        nodeId,
        node.canServe(),
        node.eligible(),
        node.delayMillis(),
        node.cpuPercent(),
        node.stolenPercent(),
        node.groups().stream()
            .map(group -> group.getId() == GROUP_ID ? addLearner(group) : group)
            .toList(),
        peers,
        node.roundTripsMs());
  }

  private static HostedGroup addLearner(HostedGroup group) {
    ReplicaStatus status = group.status();
    GroupInfo info =
        group.info().toBuilder().setReplicaNodeIds(2, LEARNER_ID).addRetiringNodeIds(C).build();
    return new HostedGroup(
        info,
        new ReplicaStatus(
            GROUP_ID,
            status.role(),
            status.leaderId(),
            1,
            false,
            status.leaderReady(),
            new Configuration(NODE_IDS, List.of(LEARNER_ID)),
            true,
            1,
            1,
            1,
            List.of(),
            status.caughtUpMembers(),
            List.of()),
        group.entriesPerSecond(),
        group.bytesPerSecond(),
        group.standbyLagMs());
  }
}
