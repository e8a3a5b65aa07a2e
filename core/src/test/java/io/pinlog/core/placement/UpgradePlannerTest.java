package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BuildInfo;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.RaiseFeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UpgradePlannerTest {
  @Test
  void requiresTheLevelBeforeItActivatesIt() {
    List<NodeStatus> unaware = List.of(createStatus(2, 2), createStatus(2, 1));
    List<NodeStatus> aware = List.of(createStatus(2, 2), createStatus(2, 2));
    RaiseFeatureLevel.Builder step = RaiseFeatureLevel.newBuilder().setRequiredFeatureLevel(2);

    assertThat(UpgradePlanner.planNextStep(createMap(1, 1), unaware)).contains(step.build());
    assertThatThrownBy(() -> UpgradePlanner.planNextStep(createMap(1, 2), unaware))
        .isInstanceOfSatisfying(PinlogException.class, e -> assertThat(e.isRetryable()).isTrue());
    assertThat(UpgradePlanner.planNextStep(createMap(1, 2), aware))
        .contains(step.setFeatureLevel(2).build());
    assertThat(UpgradePlanner.planNextStep(createMap(2, 2), aware)).isEmpty();
  }

  @Test
  void refusesWhileANodeIsOlderOrUnreachable() {
    assertThatThrownBy(
            () ->
                UpgradePlanner.planNextStep(
                    createMap(1, 1), List.of(createStatus(2, 1), createStatus(1, 1))))
        .hasMessageContaining("all 2 nodes to support feature level 2, found 1");
    assertThatThrownBy(
            () ->
                UpgradePlanner.planNextStep(
                    createMap(1, 1), List.of(createStatus(2, 1), NodeStatus.getDefaultInstance())))
        .hasMessageContaining("be running or removed");
  }

  @Test
  void newClusterStartsAtTheHighestCommonLevel() {
    assertThat(UpgradePlanner.selectInitialLevel(List.of(createStatus(3, 1), createStatus(2, 1))))
        .isEqualTo(2);
  }

  @Test
  void buildRunsOnlyWithinItsLevels() {
    BuildInfo build = BuildInfo.newBuilder().setMinFeatureLevel(2).setMaxFeatureLevel(3).build();

    assertThat(FeatureLevels.findRefusal(build, createMap(1, 2))).isPresent();
    assertThat(FeatureLevels.findRefusal(build, createMap(2, 3))).isEmpty();
    assertThat(FeatureLevels.findRefusal(build, createMap(3, 4))).isPresent();
    assertThat(FeatureLevels.findRefusal(build, ClusterMap.getDefaultInstance())).isEmpty();
  }

  private static ClusterMap createMap(int activeLevel, int requiredLevel) {
    return ClusterMap.newBuilder()
        .setVersion(1)
        .setFeatureLevel(activeLevel)
        .setRequiredFeatureLevel(requiredLevel)
        .build();
  }

  private static NodeStatus createStatus(int maxLevel, int recordedLevel) {
    return NodeStatus.newBuilder()
        .setReachable(true)
        .setBuild(BuildInfo.newBuilder().setMinFeatureLevel(1).setMaxFeatureLevel(maxLevel))
        .setRequiredFeatureLevel(recordedLevel)
        .build();
  }
}
