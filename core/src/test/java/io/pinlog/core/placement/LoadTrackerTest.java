package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupReport;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

final class LoadTrackerTest {
  private static final ClusterMap MAP = ModelCluster.createMap(16, 1, 3);

  @Test
  void sustainedLoadChangesTheWeightOnce() {
    assertThat(listWeights(1_000, _ -> 2.2)).containsExactly(1);
  }

  @Test
  void weightReturnsWhenTheLoadEnds() {
    assertThat(listWeights(1_000, second -> second < 300 ? 2.2 : 1)).containsExactly(1, 0);
  }

  @Test
  void burstsAndLowRatesChangeNothing() {
    assertThat(listWeights(1_000, second -> second % 120 < 20 ? 5 : 1)).isEmpty();
    assertThat(listWeights(5, _ -> 5)).isEmpty();
  }

  @Test
  void loadAroundARoundingThresholdDoesNotOscillate() {
    assertThat(listWeights(1_000, second -> second < 300 ? 2.2 : second % 200 < 100 ? 1.7 : 1.4))
        .containsExactly(1);
  }

  /** Returns each weight change while group 1 has the given multiple of the others' noisy rate. */
  private static List<Integer> listWeights(int baseRate, IntToDoubleFunction factorBySecond) {
    SplittableRandom random = new SplittableRandom(1);
    LoadTracker tracker = new LoadTracker(0);
    ClusterMap.Builder map = MAP.toBuilder();
    List<Integer> weights = new ArrayList<>();
    for (int second = 1; second < 1_200; second++) {
      List<GroupReport> reports = new ArrayList<>();
      for (int groupId = 1; groupId < map.getGroupsCount(); groupId++) {
        double rate =
            baseRate
                * random.nextDouble(0.5, 1.5)
                * (groupId == 1 ? factorBySecond.applyAsDouble(second) : 1);
        reports.add(
            GroupReport.newBuilder().setGroupId(groupId).setCommandsPerSecond((long) rate).build());
      }
      tracker
          .addSample(map.build(), reports, second * 1_000L)
          .forEach(
              (groupId, weight) -> {
                weights.add(weight);
                map.getGroupsBuilder(groupId).setExtraWeight(weight);
              });
    }
    return weights;
  }
}
