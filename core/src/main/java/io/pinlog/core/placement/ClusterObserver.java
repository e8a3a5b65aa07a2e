package io.pinlog.core.placement;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.GroupReport;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeReport;
import io.pinlog.api.v1.NodeResources;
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
  private static final long AVAILABLE_DELAY_MS = 1_000;

  /** Nodes that join together are balanced together. */
  private static final long STABLE_DELAY_MS = 5_000;

  /** A partition refuses to split during some imports. */
  private static final long SPLIT_RETRY_MS = 30_000;

  /** Separates the operations on one group, so that their delays do not add up for a request. */
  private static final long GROUP_COOLDOWN_MS = 3_000;

  /** The minimum repair delay of a node with a stop permit, which covers a reboot. */
  private static final long PERMITTED_DOWNTIME_MS = 900_000;

  private final LoadTracker load;

  /** By time of observation, the map versions of the last cooldown period. */
  private final NavigableMap<Long, Long> mapVersions = new TreeMap<>();

  private long settledVersion;
  private final Map<SplitTarget, Long> splitRequestMs = new HashMap<>();
  private Map<Long, Long> unreachableSinceMs = Map.of();
  private Map<Long, Long> acceptingSinceMs = Map.of();
  private Set<Long> retainedNodeIds = Set.of();
  private long membershipChangeMs;

  public ClusterObserver(long nowMs) {
    load = new LoadTracker(nowMs);
  }

  /** A node without an entry in {@code reports} is unreachable. */
  public ClusterObservation observeCluster(
      ClusterMap map, Map<Long, NodeReport> reports, long nowMs) {
    Set<Long> reachableIds = new HashSet<>();
    Set<Long> retainedIds = new HashSet<>();
    Map<Long, Long> unreachable = new HashMap<>();
    Map<Long, Long> accepting = new HashMap<>();
    List<GroupReport> groups = new ArrayList<>();
    Map<Long, NodeResources> resources = new HashMap<>();
    for (NodeInfo node : map.getNodesList()) {
      long id = node.getNodeId();
      if (!node.getDraining()) {
        retainedIds.add(id);
      }
      NodeReport report = reports.get(id);
      if (report == null) {
        unreachable.put(id, unreachableSinceMs.getOrDefault(id, nowMs));
        continue;
      }
      reachableIds.add(id);
      resources.put(id, report.getResources());
      groups.addAll(report.getLedGroupsList());
      // A new replica could give its group a second voter that is about to stop.
      if (report.getAcceptsReplicas() && !node.hasStopPermit()) {
        accepting.put(id, acceptingSinceMs.getOrDefault(id, nowMs));
      }
    }
    // Otherwise the last nodes to return from an outage would count as failed at once.
    if (PlacementPlanner.isOutage(map, unreachable.size())) {
      unreachable.replaceAll((_, _) -> nowMs);
    }
    // Copies that load alone calls for would slow the cold nodes of a rolling restart.
    if (!accepting.keySet().equals(acceptingSinceMs.keySet())) {
      load.restartDeviations();
    }
    unreachableSinceMs = unreachable;
    acceptingSinceMs = accepting;
    if (!retainedIds.equals(retainedNodeIds)) {
      retainedNodeIds = retainedIds;
      membershipChangeMs = nowMs;
    }
    splitRequestMs.values().removeIf(millis -> nowMs - millis >= SPLIT_RETRY_MS);
    long repairDelayMs = ClusterMaps.resolveSettings(map).getRepairDelaySeconds() * 1_000L;
    return new ClusterObservation(
        reachableIds,
        selectNodes(accepting, nowMs - AVAILABLE_DELAY_MS),
        repairDelayMs == 0 ? Set.of() : selectFailedNodes(map, repairDelayMs, nowMs),
        selectHealthyGroups(map, groups, nowMs),
        load.addSample(map, groups, nowMs),
        Set.copyOf(splitRequestMs.keySet()),
        groups.stream()
            .filter(GroupReport::hasOversizedSlots)
            .map(GroupReport::getOversizedSlots)
            .collect(Collectors.toSet()),
        nowMs - membershipChangeMs >= STABLE_DELAY_MS,
        ClusterResources.fromReports(resources));
  }

  /** Returns {@code map} with the updates that {@link PlacementPlanner} plans for it. */
  public ClusterMap applyPlan(ClusterMap map, ClusterObservation observation, long nowMs) {
    ClusterMap updated = map;
    for (ClusterMapUpdate update : PlacementPlanner.planUpdates(map, observation)) {
      updated = MapUpdates.applyUpdate(updated, update);
      if (update.hasSplit()) {
        splitRequestMs.put(update.getSplit().getRequest(), nowMs);
      }
    }
    return updated;
  }

  private Set<Integer> selectHealthyGroups(ClusterMap map, List<GroupReport> reports, long nowMs) {
    mapVersions.put(nowMs, map.getVersion());
    while (mapVersions.firstKey() <= nowMs - GROUP_COOLDOWN_MS) {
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

  private Set<Long> selectFailedNodes(ClusterMap map, long repairDelayMs, long nowMs) {
    Set<Long> overdueIds = selectNodes(unreachableSinceMs, nowMs - PERMITTED_DOWNTIME_MS);
    return selectNodes(unreachableSinceMs, nowMs - repairDelayMs).stream()
        .filter(id -> overdueIds.contains(id) || !StopPermits.hasPermit(map, id))
        .collect(Collectors.toSet());
  }

  private static Set<Long> selectNodes(Map<Long, Long> sinceMs, long latestMs) {
    return sinceMs.entrySet().stream()
        .filter(entry -> entry.getValue() <= latestMs)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
