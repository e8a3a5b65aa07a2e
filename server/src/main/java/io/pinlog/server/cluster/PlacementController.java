package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.RemoveNode;
import io.pinlog.client.Futures;
import io.pinlog.core.placement.ClusterObservation;
import io.pinlog.core.placement.ClusterObserver;
import io.pinlog.core.placement.MapUpdates;
import io.pinlog.core.placement.PlacementPlanner;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.Membership;
import java.time.Duration;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the plans of {@link PlacementPlanner} while this node leads the metadata group. Runs on
 * one background thread.
 */
final class PlacementController {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(PlacementController.class);

  private record Input(long mapVersion, ClusterObservation observation) {}

  private final Membership membership;
  private final GroupTable groups;
  private final GossipService gossip;
  private final MapCommitter committer;
  private ClusterObserver observer = new ClusterObserver(0);
  private long observedTerm;
  private Set<Long> failedNodeIds = Set.of();

  /** The last input for which the plan was empty. */
  private @Nullable Input settledInput;

  PlacementController(
      Membership membership, GroupTable groups, GossipService gossip, MapCommitter committer) {
    this.membership = membership;
    this.groups = groups;
    this.gossip = gossip;
    this.committer = committer;
  }

  void updatePlacement(long nowMs) {
    GroupRuntime metadata = groups.findGroup(Protocol.METADATA_GROUP_ID);
    ReplicaStatus status = metadata == null ? null : metadata.getStatus();
    if (status == null || !status.leaderReady()) {
      return;
    }
    if (status.term() != observedTerm) {
      // The previous leader may have stopped between committing a map and announcing it.
      Futures.await(committer.submitChange(UnaryOperator.identity()));
      observer = new ClusterObserver(nowMs);
      observedTerm = status.term();
    }
    removeDeclaredNodes();
    ClusterMap map = membership.getMap();
    ClusterObservation observation = observer.observeCluster(map, gossip.collectReports(), nowMs);
    for (long nodeId : observation.failedNodeIds()) {
      if (!failedNodeIds.contains(nodeId)) {
        LOG.warn(
            "Node {} has been unreachable for the repair delay",
            ClusterMaps.describeNode(map, nodeId));
      }
    }
    failedNodeIds = observation.failedNodeIds();
    Input input = new Input(map.getVersion(), observation);
    if (input.equals(settledInput) || PlacementPlanner.planUpdates(map, observation).isEmpty()) {
      settledInput = input;
    } else {
      Futures.await(
          committer.submitChange(latest -> observer.applyPlan(latest, observation, nowMs)));
    }
  }

  /** A declaration needs no quorum, so its command may have ended before the map could change. */
  private void removeDeclaredNodes() {
    for (NodeInfo node : membership.getMap().getNodesList()) {
      if (membership.isExcluded(node.getNodeId())
          && !MapUpdates.wouldLeaveOneNode(membership.getMap(), node.getNodeId())) {
        ClusterMapUpdate removal =
            ClusterMapUpdate.newBuilder()
                .setRemoveNode(RemoveNode.newBuilder().setNodeId(node.getNodeId()).setLost(true))
                .build();
        Futures.await(committer.submitChange(map -> MapUpdates.applyUpdate(map, removal)));
      }
    }
  }
}
