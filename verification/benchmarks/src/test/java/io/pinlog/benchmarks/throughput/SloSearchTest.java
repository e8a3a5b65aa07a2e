package io.pinlog.benchmarks.throughput;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.local.load.LatencySummary;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SloSearchTest {
  private final Map<String, Object> results = new HashMap<>();
  private int trialCount;

  @Test
  void oneSlowTrialIsReportedWithoutLoweringTheRate() {
    long sloRate =
        SloSearch.findSloRate(
            3_200, rate -> createTrial(trialCount++ == 0 ? 400 : rate <= 2_500 ? 10 : 90), results);

    assertThat(sloRate).isEqualTo(2_500);
    assertThat(results)
        .containsEntry("sloP99Ms", 10.0)
        .containsEntry("sloWorstTrialP99Ms", 400.0)
        .containsEntry("sloFailedTrialCount", 1L);
  }

  @Test
  void oneFastTrialDoesNotRaiseTheRate() {
    assertThat(SloSearch.findSloRate(3_200, _ -> createTrial(trialCount++ == 0 ? 10 : 90), results))
        .isZero();
  }

  private static Trial createTrial(double p99Ms) {
    return new Trial(new LatencySummary(1_000, 1, 1, p99Ms, p99Ms), 0, 0, 0);
  }
}
