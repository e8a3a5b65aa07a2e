package io.pinlog.client.internal.routing;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cached cluster map. Any thread may find routes; one thread applies new maps. */
final class RoutingTable {
  private final List<String> seedAddresses;

  /** Requests without a target use one node, the first seed initially, until it fails. */
  private final GroupRoute anyNodeRoute = new GroupRoute();

  private volatile Map<Integer, GroupRoute> routesByGroupId = Map.of();

  // The array is replaced, never modified, after publication.
  private volatile @Nullable GroupRoute[] routesBySlot = new GroupRoute[Slots.COUNT];

  private volatile ClusterMap currentMap = ClusterMap.getDefaultInstance();

  RoutingTable(List<String> seedAddresses) {
    this.seedAddresses = seedAddresses;
    anyNodeRoute.replicaAddresses = seedAddresses;
  }

  ClusterMap getClusterMap() {
    return currentMap;
  }

  /** Returns the ID in the first map that was applied, or an empty string. */
  String getClusterId() {
    return currentMap.getClusterId();
  }

  @Nullable GroupRoute findRoute(Request request) {
    return switch (request.getTargetCase()) {
      case SLOT -> routesBySlot[request.getSlot()];
      case GROUP_ID -> findGroupRoute(request.getGroupId());
      case TARGET_NOT_SET -> anyNodeRoute;
    };
  }

  /** Unlike {@link #findRoute}, finds nothing for a child that the cached map lacks. */
  Optional<GroupRoute> findListedRoute(int groupId) {
    return Optional.ofNullable(routesByGroupId.get(groupId));
  }

  /** Returns false, and changes nothing, unless {@code map} is newer than the cached one. */
  boolean applyClusterMap(ClusterMap map, Function<String, NodeConnection> connections) {
    boolean cached = currentMap.getGroupsCount() > 0;
    if (map.getGroupsCount() == 0
        || map.equals(currentMap)
        || (cached && !map.getClusterId().equals(getClusterId()))
        || map.getVersion() < currentMap.getVersion()) {
      return false;
    }
    currentMap = map;
    Map<Long, String> addresses = new LinkedHashMap<>();
    map.getNodesList().forEach(node -> addresses.put(node.getNodeId(), node.getAddress()));
    anyNodeRoute.replicaAddresses =
        Stream.concat(seedAddresses.stream(), addresses.values().stream()).distinct().toList();

    Map<Integer, GroupRoute> newRoutesByGroupId = new HashMap<>();
    @Nullable GroupRoute[] newRoutesBySlot = new GroupRoute[Slots.COUNT];
    for (GroupInfo group : map.getGroupsList()) {
      GroupRoute route = routesByGroupId.get(group.getGroupId());
      if (route == null) {
        // The map's leader is a guess, so it never replaces what responses have shown.
        route = new GroupRoute();
        String leaderAddress = addresses.get(group.getLeaderNodeId());
        route.leader = leaderAddress == null ? null : connections.apply(leaderAddress);
      }
      List<String> replicaAddresses = new ArrayList<>();
      for (long nodeId : ClusterMaps.listHostIds(group)) {
        String address = addresses.get(nodeId);
        if (address != null) {
          replicaAddresses.add(address);
        }
      }
      route.replicaAddresses = replicaAddresses;
      newRoutesByGroupId.put(group.getGroupId(), route);
      Arrays.fill(newRoutesBySlot, group.getSlots().getStart(), group.getSlots().getEnd(), route);
    }
    routesByGroupId = newRoutesByGroupId;
    routesBySlot = newRoutesBySlot;
    return true;
  }

  /** A child that the cached map lacks was created on the replicas of its parent. */
  private @Nullable GroupRoute findGroupRoute(int groupId) {
    GroupRoute route = routesByGroupId.get(groupId);
    return route != null || groupId < 2 || groupId > Slots.COUNT / Splits.MIN_SLOT_COUNT
        ? route
        : routesBySlot[Splits.computeChildSlots(groupId).getStart()];
  }
}
