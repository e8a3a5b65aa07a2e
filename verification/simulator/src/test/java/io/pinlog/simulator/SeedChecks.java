package io.pinlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.simulator.kernel.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The tests of a simulation that {@code option} selects in {@code scripts/simulate}. */
public record SeedChecks(
    String option, BiFunction<Long, @Nullable Consumer<String>, Coverage> runner) {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4);

  public void assertSeedsPassAndReachEveryPath(int seedCount) {
    assertSeedsPassAndReachEveryPath(seedCount, 1);
  }

  /** More seeds need a higher {@code minHitCount}, or a path could become rarer unnoticed. */
  public void assertSeedsPassAndReachEveryPath(int seedCount, int minHitCount) {
    Coverage coverage = new Coverage(List.of());
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      LongStream.rangeClosed(1, seedCount)
          .mapToObj(seed -> CompletableFuture.supplyAsync(() -> runSeed(seed), executor))
          .toList()
          .forEach(run -> coverage.addCounts(run.join()));
    }
    assertThat(coverage.getCounts())
        .isNotEmpty()
        .allSatisfy(
            (name, count) -> assertThat(count).as(name).isGreaterThanOrEqualTo(minHitCount));
  }

  public void assertSeedsDetermineTheirTraces(int seedCount) throws Exception {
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

  private Coverage runSeed(long seed) {
    try {
      return runner.apply(seed, null);
    } catch (RuntimeException e) {
      throw new AssertionError(
          "Reproduce with: scripts/simulate --trace --first-seed " + seed + " " + option, e);
    }
  }

  private List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    trace.add(runner.apply(seed, trace::add).getCounts().toString());
    return trace;
  }
}
