package io.pinlog.simulator.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.simulator.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkflowSimulationTest {
  @Test
  void fixedSeedsPassAndReachEveryFaultAndPath() {
    Coverage coverage = new Coverage(List.of());
    for (long seed = 1; seed <= 150; seed++) {
      try {
        coverage.addCounts(WorkflowSimulation.runSeed(seed, null));
      } catch (RuntimeException e) {
        throw new AssertionError(
            "Reproduce with: scripts/simulate --workflows --trace --first-seed " + seed, e);
      }
    }
    assertThat(coverage.getCounts())
        .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
  }

  @Test
  void seedDeterminesTheRunEvenBesideOtherRuns() throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      List<Future<List<String>>> concurrentTraces =
          LongStream.range(0, 15)
              .mapToObj(seed -> executor.submit(() -> recordTrace(seed)))
              .toList();
      for (int seed = 0; seed < concurrentTraces.size(); seed++) {
        assertThat(recordTrace(seed))
            .as("seed " + seed)
            .isEqualTo(concurrentTraces.get(seed).get());
      }
    }
    assertThat(recordTrace(1))
        .anyMatch(line -> line.contains("digest"))
        .isNotEqualTo(recordTrace(2));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    trace.add(WorkflowSimulation.runSeed(seed, trace::add).getCounts().toString());
    return trace;
  }
}
