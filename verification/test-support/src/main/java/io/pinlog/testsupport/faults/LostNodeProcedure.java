package io.pinlog.testsupport.faults;

import static io.pinlog.client.Futures.await;
import static io.pinlog.testsupport.faults.FaultContext.RECOVERY_TIMEOUT;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.client.ClusterClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The procedure of docs/reference/operations.md for a node that was restored from before it joined
 * a group. It never votes there, so a group whose other voters are no healthy majority needs an
 * operator.
 */
final class LostNodeProcedure {
  private static final Logger LOG = LoggerFactory.getLogger(LostNodeProcedure.class);

  private LostNodeProcedure() {}

  /**
   * Replaces the target's restored leader if one of {@code missingGroupIds} waits for it alone, and
   * the node confirms that it has no state there. Any other unavailability is left to fail the run.
   */
  static void replaceNodeIfAwaited(FaultContext context, List<Integer> missingGroupIds)
      throws IOException {
    Set<Integer> pendingIds = new HashSet<>(missingGroupIds);
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (!pendingIds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Polling.sleepFor(Duration.ofMillis(100));
      context.cluster().getNodes().forEach(Placement::checkRunning);
      LocalNode peer = context.cluster().getNode(context.target().listFollowers().getFirst());
      ClusterStatus status;
      NodeStatus restored;
      try {
        status = await(Placement.connectTo(context.client(), peer).getStatus());
        restored =
            await(Placement.connectTo(context.client(), context.getLeaderNode()).getNodeStatus());
      } catch (PinlogException e) {
        LOG.debug("The status is not available yet", e);
        continue;
      }
      for (GroupStatus group : status.getGroupsList()) {
        int groupId = group.getGroup().getGroupId();
        if (group.getHealthy()) {
          pendingIds.remove(groupId);
        } else if (pendingIds.contains(groupId) && awaitsEmptyReplica(group, restored)) {
          LOG.info("Group {} waits only for the restored node, which is declared lost", groupId);
          replaceNode(context, restored.getNode().getNodeId());
          return;
        }
      }
    }
  }

  private static boolean awaitsEmptyReplica(GroupStatus group, NodeStatus node) {
    return group.getAwaitedNodeIdsList().equals(List.of(node.getNode().getNodeId()))
        && node.getReplicasList().stream()
            .anyMatch(
                replica ->
                    replica.getGroupId() == group.getGroup().getGroupId()
                        && replica.getVoterNodeIdsCount() == 0
                        && replica.getLeaderNodeId() == 0);
  }

  private static void replaceNode(FaultContext context, long nodeId) throws IOException {
    LocalNode node = context.getLeaderNode();
    node.kill();
    await(new ClusterClient(context.client().withTimeout(RECOVERY_TIMEOUT)).removeLostNode(nodeId));
    DiskFaults.wipeDirectory(node);
    node.start();
  }
}
