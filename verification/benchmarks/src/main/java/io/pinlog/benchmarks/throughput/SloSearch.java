package io.pinlog.benchmarks.throughput;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Bisects for the highest rate at which two of three trials meet the SLO, so that one trial decides
 * nothing. The results include the trials that failed at or below that rate.
 */
final class SloSearch {
  private static final int BISECTION_COUNT = 5;

  private SloSearch() {}

  /** Returns 0 if no rate below {@code maxRate} meets the SLO. */
  static long findSloRate(
      long maxRate, LongFunction<Trial> trialRunner, Map<String, Object> results) {
    List<Trial> trialsOfPassingRates = new ArrayList<>();
    long passingRate = 0;
    long failingRate = maxRate;
    for (int index = 0; index < BISECTION_COUNT && failingRate > 1; index++) {
      long rate = (passingRate + failingRate) / 2;
      List<Trial> trials =
          new ArrayList<>(List.of(trialRunner.apply(rate), trialRunner.apply(rate)));
      if (meetsSlo(trials.getFirst()) != meetsSlo(trials.getLast())) {
        trials.add(trialRunner.apply(rate));
      }
      List<Trial> passingTrials = trials.stream().filter(SloSearch::meetsSlo).toList();
      if (passingTrials.size() == 2) {
        passingRate = rate;
        trialsOfPassingRates.addAll(trials);
        findSlowestTrial(passingTrials).putResults(results, "slo");
        results.put("sloWorstTrialP99Ms", findSlowestTrial(trialsOfPassingRates).latency().p99Ms());
        results.put(
            "sloFailedTrialCount",
            trialsOfPassingRates.stream().filter(trial -> !meetsSlo(trial)).count());
      } else {
        failingRate = rate;
      }
    }
    return passingRate;
  }

  private static Trial findSlowestTrial(List<Trial> trials) {
    return Collections.max(trials, Comparator.comparingDouble(trial -> trial.latency().p99Ms()));
  }

  private static boolean meetsSlo(Trial trial) {
    return trial.latency().count() > 0 && trial.latency().p99Ms() <= PinnedScenario.SLO_P99_MS;
  }
}
