package io.pinlog.server.cluster;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.client.Futures;
import io.pinlog.core.placement.InitialPlacement;
import io.pinlog.core.placement.UpgradePlanner;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.transport.ControlClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a cluster of this node, its seed nodes, and the nodes that wait at any of them.
 *
 * <p>The seed with the lowest ID keeps the first map that it is offered, and only that map goes to
 * the others. Concurrent and repeated attempts therefore agree. After a crash at any later point,
 * the remaining nodes fetch the map from their seeds.
 */
final class ClusterInitializer {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterInitializer.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Among 1,000 nodes, some miss each request, or cannot be reached by their relay. */
  private static final int STATUS_ATTEMPT_COUNT = 3;

  private static final int MAX_NAMED_COUNT = 10;

  /** Twice the longest interval at which a cluster's members dial a peer that is down. */
  private static final Duration DIAL_WAIT = Duration.ofSeconds(2);

  /** The time of the first attempt, from which the port is certain to be open. */
  private final Supplier<Long> startNanos = Suppliers.memoize(System::nanoTime);

  private final Membership membership;
  private final ControlClient control;
  private final MapService maps;
  private final StatusReporter statuses;
  private final WaitingNodes waitingNodes;

  ClusterInitializer(
      Membership membership,
      ControlClient control,
      MapService maps,
      StatusReporter statuses,
      WaitingNodes waitingNodes) {
    this.waitingNodes = waitingNodes;
    this.membership = membership;
    this.control = control;
    this.maps = maps;
    this.statuses = statuses;
  }

  /** Blocks until this node has the map. The groups elect their leaders afterwards. */
  ClusterMap initializeCluster(InitializeCluster parameters) {
    if (!membership.isInitialized()) {
      obtainMap(parameters);
      ControlRequest.Builder install =
          ControlRequest.newBuilder().setInstallMap(membership.requireMap());
      control.sendToAll(membership.getMap().getNodesList(), install, REQUEST_TIMEOUT);
    }
    ClusterMap map = membership.requireMap();
    checkParameter(
        map, "replication factor", parameters.getReplicationFactor(), map.getReplicationFactor());
    checkParameter(
        map, "partition count", parameters.getPartitionCount(), Splits.countInitialPartitions(map));
    return map;
  }

  private void obtainMap(InitializeCluster parameters) {
    List<NodeStatus> seeds = statuses.fetchNodeStatuses(membership.getSeedNodes());
    for (NodeStatus seed : seeds) {
      if (!seed.getClusterId().isEmpty()) {
        maps.fetchMap(seed.getNode());
        return;
      }
    }
    if (seeds.isEmpty()) {
      // No seed can tell whether this node has replaced a member, so only a dial can.
      Uninterruptibles.sleepUninterruptibly(
          DIAL_WAIT.plusNanos(startNanos.get() - System.nanoTime()));
    }
    Map<Long, NodeInfo> nodes = new TreeMap<>();
    nodes.put(membership.getNodeId(), membership.getLocalNode());
    for (NodeStatus seed : seeds) {
      if (!seed.getReachable()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Initialization needs every node in --join. " + seed.getProblem());
      }
      nodes.put(seed.getNode().getNodeId(), seed.getNode());
    }
    NodeInfo arbiter = selectArbiter(seeds);
    List<NodeInfo> candidates = listWaitingNodes(nodes.keySet());
    // The first check spares the waiting nodes a request in each attempt.
    checkNodeCount(parameters, nodes.size() + candidates.size(), List.of());
    List<NodeStatus> members = new ArrayList<>(seeds);
    members.add(statuses.createNodeStatus());
    List<NodeInfo> silentNodes = candidates;
    for (int attempt = 0; attempt < STATUS_ATTEMPT_COUNT; attempt++) {
      List<NodeStatus> responses = statuses.fetchNodeStatuses(silentNodes);
      silentNodes = new ArrayList<>();
      for (NodeStatus status : responses) {
        if (!status.getReachable()) {
          silentNodes.add(status.getNode());
        } else if (status.getClusterId().isEmpty()) {
          members.add(status);
          nodes.put(status.getNode().getNodeId(), status.getNode());
        }
      }
    }
    checkNodeCount(parameters, nodes.size(), silentNodes);
    members.forEach(ClusterInitializer::checkNodeIsNew);
    int featureLevel = UpgradePlanner.selectInitialLevel(members);
    if (featureLevel < FeatureLevels.CURRENT_BUILD.getMinFeatureLevel()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected every node to support feature level %d, found one that supports at most %d"
              .formatted(FeatureLevels.CURRENT_BUILD.getMinFeatureLevel(), featureLevel));
    }
    ClusterMap proposal =
        InitialPlacement.createMap(nodes.values(), parameters).toBuilder()
            .setFeatureLevel(featureLevel)
            .setRequiredFeatureLevel(featureLevel)
            .setInitialFeatureLevel(featureLevel)
            .build();

    Futures.await(
        control.sendRequest(
            arbiter, ControlRequest.newBuilder().setInstallMap(proposal), REQUEST_TIMEOUT));
    maps.fetchMap(arbiter);
  }

  /** This node is a candidate only if it is a seed, because other nodes must choose the same. */
  private NodeInfo selectArbiter(List<NodeStatus> seeds) {
    List<NodeInfo> candidates = new ArrayList<>(seeds.stream().map(NodeStatus::getNode).toList());
    List<Long> seedIds = candidates.stream().map(NodeInfo::getNodeId).toList();
    if (seeds.isEmpty()
        || membership.isListedAsSeed()
        || waitingNodes.listNodes().stream().map(NodeInfo::getNodeId).anyMatch(seedIds::contains)) {
      candidates.add(membership.getLocalNode());
    }
    return Collections.min(candidates, Comparator.comparingLong(NodeInfo::getNodeId));
  }

  private List<NodeInfo> listWaitingNodes(Set<Long> seedIds) {
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setListWaitingNodes(Empty.getDefaultInstance());
    return Stream.concat(
            waitingNodes.listNodes().stream(),
            control.sendToAll(membership.getSeedNodes(), request, REQUEST_TIMEOUT).stream()
                .flatMap(response -> response.getWaitingNodes().getNodesList().stream()))
        .filter(node -> !seedIds.contains(node.getNodeId()))
        .distinct()
        .toList();
  }

  /**
   * A second cluster at a member's address would acknowledge writes that the first one lacks. A
   * dial reveals a member whose whole machine was replaced.
   */
  private static void checkNodeIsNew(NodeStatus status) {
    if (!status.getInitializationRefusal().isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Node %s %s".formatted(status.getNode().getAddress(), status.getInitializationRefusal()));
    }
    if (!status.getDialingClusterId().isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          ("Node %s is at the address of a member of the running cluster %s. To rejoin it, restart"
                  + " the node with another member in --join. To create a new cluster, stop that one"
                  + " and restart the node")
              .formatted(status.getNode().getAddress(), status.getDialingClusterId()));
    }
  }

  private static void checkNodeCount(
      InitializeCluster parameters, int nodeCount, List<NodeInfo> silentNodes) {
    if (nodeCount < parameters.getMinNodeCount()) {
      String message =
          "Initialization expected %d running nodes, found %d"
              .formatted(parameters.getMinNodeCount(), nodeCount);
      if (!silentNodes.isEmpty()) {
        message +=
            ". Waiting nodes that do not answer include "
                + silentNodes.stream().limit(MAX_NAMED_COUNT).map(NodeInfo::getAddress).toList();
        LOG.info("{}", message);
      }
      throw new PinlogException(ErrorCode.UNAVAILABLE, message);
    }
  }

  private static void checkParameter(ClusterMap map, String name, int requested, int actual) {
    if (requested != 0 && requested != actual) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Cluster %s is already initialized: expected %s %d, found %d"
              .formatted(map.getClusterId(), name, requested, actual));
    }
  }
}
