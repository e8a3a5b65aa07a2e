package io.pinlog.simulator.cluster;

import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Invariant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Checks {@link Invariant#ELECTION_SAFETY} for one group. */
final class ElectionChecker {
  private final Cluster cluster;
  private final Map<Long, Long> leaderIdsByTerm = new HashMap<>();

  ElectionChecker(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the status listener for one opened replica. */
  Consumer<ReplicaStatus> createListener(long nodeId) {
    return new Consumer<>() {
      private long electedTerm;
      private long readyTerm;
      private boolean recovering = true;

      @Override
      public void accept(ReplicaStatus status) {
        cluster.scheduler.writeTrace(() -> "node " + nodeId + " " + status);
        if (recovering && !status.recovering()) {
          cluster.coverage.incrementCount(Path.REPLICA_RECOVERED);
        }
        recovering = status.recovering();
        if (status.isLeader() && status.term() != electedTerm) {
          electedTerm = status.term();
          cluster.coverage.incrementCount(
              recovering ? Path.LEADER_ELECTED_WHILE_RECOVERING : Path.LEADER_ELECTED);
        }
        // The only voter of a group elects itself before its term is durable.
        boolean established =
            status.configuration().voters().size() == 1 ? status.leaderReady() : status.isLeader();
        if (established && status.term() != readyTerm) {
          readyTerm = status.term();
          Long previousId = leaderIdsByTerm.put(readyTerm, nodeId);
          Invariant.ELECTION_SAFETY.checkCondition(
              previousId == null,
              () -> "node " + previousId + " led this term before node " + nodeId + ": " + status);
        }
      }
    };
  }
}
