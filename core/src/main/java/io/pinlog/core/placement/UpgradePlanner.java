package io.pinlog.core.placement;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.RaiseFeatureLevel;
import io.pinlog.api.v1.ReplicaReport;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides the steps of {@code finalize-upgrade}. The new level is first required, and is activated
 * only when every node has recorded that requirement. No byte of a new format therefore exists
 * until every data directory refuses the builds that cannot read it.
 */
public final class UpgradePlanner {
  private UpgradePlanner() {}

  /** Returns the level of a new cluster: the highest that all {@code nodes} support. */
  public static int selectInitialLevel(List<NodeStatus> nodes) {
    return listMaxLevels(nodes).min().orElseThrow();
  }

  /**
   * Returns the next change of {@code map}, or nothing if the upgrade is finalized.
   *
   * @param nodes the status of each node of {@code map}
   * @throws PinlogException {@code CONFLICT} if a node is older than another or did not answer;
   *     {@code UNAVAILABLE} while the requirement is still spreading
   */
  public static Optional<RaiseFeatureLevel> planNextStep(ClusterMap map, List<NodeStatus> nodes) {
    int level = Math.max(FeatureLevels.getRequiredLevel(map), listMaxLevels(nodes).max().orElse(0));
    checkNodes(
        nodes,
        NodeStatus::getReachable,
        ErrorCode.CONFLICT,
        "be running or removed",
        NodeStatus::getProblem);
    checkNodes(
        nodes,
        node -> node.getBuild().getMaxFeatureLevel() >= level,
        ErrorCode.CONFLICT,
        "support feature level " + level,
        node -> FeatureLevels.describeBuild(node.getBuild()));
    if (level == FeatureLevels.getActiveLevel(map)) {
      return Optional.empty();
    }
    checkGroups(map, nodes);
    RaiseFeatureLevel.Builder step = RaiseFeatureLevel.newBuilder().setRequiredFeatureLevel(level);
    if (level == FeatureLevels.getRequiredLevel(map)) {
      checkNodes(
          nodes,
          node -> node.getRequiredFeatureLevel() >= level,
          ErrorCode.UNAVAILABLE,
          "have recorded feature level " + level,
          node -> "level " + node.getRequiredFeatureLevel());
      step.setFeatureLevel(level);
    }
    return Optional.of(step.build());
  }

  /**
   * A recovered replica has no unapplied entry of a level that only the previous build implements.
   * A group without one may still need that build.
   */
  private static void checkGroups(ClusterMap map, List<NodeStatus> nodes) {
    Set<Integer> recoveredIds =
        nodes.stream()
            .flatMap(node -> node.getReplicasList().stream())
            .filter(replica -> !replica.getRecovering())
            .map(ReplicaReport::getGroupId)
            .collect(Collectors.toSet());
    for (GroupInfo group : map.getGroupsList()) {
      if (!recoveredIds.contains(group.getGroupId())) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Cannot finalize the upgrade: expected a recovered replica of group %d, found none"
                .formatted(group.getGroupId()));
      }
    }
  }

  private static IntStream listMaxLevels(List<NodeStatus> nodes) {
    return nodes.stream().mapToInt(node -> node.getBuild().getMaxFeatureLevel());
  }

  private static void checkNodes(
      List<NodeStatus> nodes,
      Predicate<NodeStatus> condition,
      ErrorCode code,
      String expectation,
      Function<NodeStatus, String> describer) {
    List<NodeStatus> blockers = nodes.stream().filter(condition.negate()).toList();
    if (!blockers.isEmpty()) {
      throw new PinlogException(
          code,
          "Cannot finalize the upgrade: expected all %d nodes to %s, found %d. Node %s: %s"
              .formatted(
                  nodes.size(),
                  expectation,
                  nodes.size() - blockers.size(),
                  blockers.getFirst().getNode().getAddress(),
                  describer.apply(blockers.getFirst())));
    }
  }
}
