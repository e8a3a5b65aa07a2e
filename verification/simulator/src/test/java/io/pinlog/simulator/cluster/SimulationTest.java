package io.pinlog.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.simulator.kernel.Coverage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void fixedSeedsPassAndReachEveryFaultAndRecoveryPath() {
    Coverage coverage = new Coverage();
    for (long seed = 1; seed <= 500; seed++) {
      try {
        coverage.addCounts(Simulation.runSeed(seed, null));
      } catch (RuntimeException e) {
        throw new AssertionError(
            "Reproduce with: scripts/simulate --trace --first-seed " + seed, e);
      }
    }
    assertThat(coverage.getCounts())
        .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
  }

  @Test
  void seedDeterminesTheWholeRun() {
    for (long seed = 1; seed <= 20; seed++) {
      assertThat(recordTrace(seed)).isEqualTo(recordTrace(seed));
    }
    assertThat(recordTrace(1)).isNotEqualTo(recordTrace(2));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    trace.add(Simulation.runSeed(seed, trace::add).getCounts().toString());
    return trace;
  }
}
