package io.pinlog.core.placement;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.GroupReport;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeReport;
import io.pinlog.api.v1.SplitTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Derives observations from the nodes' reports, during one term of the metadata leader. Every delay
 * starts again in a new term, which can only postpone a move. Not thread-safe.
 */
public final class ClusterObserver {
  /** A node must accept replicas for this long before it gets any. */
  private static final long AVAILABLE_DELAY_MILLIS = 1_000;

  /** Nodes that join together are balanced together. */
  private static final long STABLE_DELAY_MILLIS = 5_000;

  /** A partition refuses to split during some imports. */
  private static final long SPLIT_RETRY_MILLIS = 30_000;

  /** Separates the operations on one group, so that their delays do not add up for a request. */
  private static final long GROUP_COOLDOWN_MILLIS = 3_000;

  private final LoadTracker load;

  /** By time of observation, the map versions of the last cooldown period. */
  private final NavigableMap<Long, Long> mapVersions = new TreeMap<>();

  private long settledVersion;
  private final Map<SplitTarget, Long> splitRequestMillis = new HashMap<>();
  private Map<Long, Long> unreachableSinceMillis = Map.of();
  private Map<Long, Long> acceptingSinceMillis = Map.of();
  private Set<Long> retainedNodeIds = Set.of();
  private long membershipChangeMillis;

  public ClusterObserver(long nowMillis) {
    load = new LoadTracker(nowMillis);
  }

  /** A node without an entry in {@code reports} is unreachable. */
  public ClusterObservation observeCluster(
      ClusterMap map, Map<Long, NodeReport> reports, long nowMillis) {
    Set<Long> reachableIds = new HashSet<>();
    Set<Long> retainedIds = new HashSet<>();
    Map<Long, Long> unreachable = new HashMap<>();
    Map<Long, Long> accepting = new HashMap<>();
    List<GroupReport> groups = new ArrayList<>();
    for (NodeInfo node : map.getNodesList()) {
      long id = node.getNodeId();
      if (!node.getDraining()) {
        retainedIds.add(id);
      }
      NodeReport report = reports.get(id);
      if (report == null) {
        unreachable.put(id, unreachableSinceMillis.getOrDefault(id, nowMillis));
        continue;
      }
      reachableIds.add(id);
      groups.addAll(report.getLedGroupsList());
      if (report.getAcceptsReplicas()) {
        accepting.put(id, acceptingSinceMillis.getOrDefault(id, nowMillis));
      }
    }
    // Otherwise the last nodes to return from an outage would count as failed at once.
    if (PlacementPlanner.isOutage(map, unreachable.size())) {
      unreachable.replaceAll((_, _) -> nowMillis);
    }
    unreachableSinceMillis = unreachable;
    acceptingSinceMillis = accepting;
    if (!retainedIds.equals(retainedNodeIds)) {
      retainedNodeIds = retainedIds;
      membershipChangeMillis = nowMillis;
    }
    splitRequestMillis.values().removeIf(millis -> nowMillis - millis >= SPLIT_RETRY_MILLIS);
    long repairDelayMillis = ClusterMaps.resolveSettings(map).getRepairDelaySeconds() * 1_000L;
    return new ClusterObservation(
        reachableIds,
        selectNodes(accepting, nowMillis - AVAILABLE_DELAY_MILLIS),
        repairDelayMillis == 0 ? Set.of() : selectNodes(unreachable, nowMillis - repairDelayMillis),
        selectHealthyGroups(map, groups, nowMillis),
        load.addSample(map, groups, nowMillis),
        Set.copyOf(splitRequestMillis.keySet()),
        nowMillis - membershipChangeMillis >= STABLE_DELAY_MILLIS);
  }

  /** Returns {@code map} with the updates that {@link PlacementPlanner} plans for it. */
  public ClusterMap applyPlan(ClusterMap map, ClusterObservation observation, long nowMillis) {
    ClusterMap updated = map;
    for (ClusterMapUpdate update : PlacementPlanner.planUpdates(map, observation)) {
      updated = MapUpdates.applyUpdate(updated, update);
      if (update.hasSplit()) {
        splitRequestMillis.put(update.getSplit().getRequest(), nowMillis);
      }
    }
    return updated;
  }

  private Set<Integer> selectHealthyGroups(
      ClusterMap map, List<GroupReport> reports, long nowMillis) {
    mapVersions.put(nowMillis, map.getVersion());
    while (mapVersions.firstKey() <= nowMillis - GROUP_COOLDOWN_MILLIS) {
      settledVersion = mapVersions.pollFirstEntry().getValue();
    }
    Set<Integer> groupIds = new HashSet<>();
    reports.stream()
        .filter(GroupReport::getHealthy)
        .forEach(report -> groupIds.add(report.getGroupId()));
    map.getGroupsList().stream()
        .filter(group -> group.getChangedVersion() > settledVersion)
        .forEach(group -> groupIds.remove(group.getGroupId()));
    return groupIds;
  }

  private static Set<Long> selectNodes(Map<Long, Long> sinceMillis, long latestMillis) {
    return sinceMillis.entrySet().stream()
        .filter(entry -> entry.getValue() <= latestMillis)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
