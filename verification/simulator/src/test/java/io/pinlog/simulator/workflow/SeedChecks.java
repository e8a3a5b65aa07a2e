package io.pinlog.simulator.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.simulator.kernel.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The tests of a simulation that {@code option} selects in {@code scripts/simulate}. */
record SeedChecks(String option, BiFunction<Long, @Nullable Consumer<String>, Coverage> runner) {
  void assertSeedsPassAndReachEveryPath(int seedCount) {
    Coverage coverage = new Coverage(List.of());
    for (long seed = 1; seed <= seedCount; seed++) {
      try {
        coverage.addCounts(runner.apply(seed, null));
      } catch (RuntimeException e) {
        throw new AssertionError(
            "Reproduce with: scripts/simulate " + option + " --trace --first-seed " + seed, e);
      }
    }
    assertThat(coverage.getCounts())
        .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
  }

  void assertSeedsDetermineTheirTraces(int seedCount) throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      List<Future<List<String>>> concurrentTraces =
          LongStream.range(0, seedCount)
              .mapToObj(seed -> executor.submit(() -> recordTrace(seed)))
              .toList();
      for (int seed = 0; seed < seedCount; seed++) {
        assertThat(recordTrace(seed))
            .as("seed " + seed)
            .isEqualTo(concurrentTraces.get(seed).get());
      }
    }
    assertThat(recordTrace(1))
        .anyMatch(line -> line.contains("digest"))
        .isNotEqualTo(recordTrace(2));
  }

  private List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    trace.add(runner.apply(seed, trace::add).getCounts().toString());
    return trace;
  }
}
