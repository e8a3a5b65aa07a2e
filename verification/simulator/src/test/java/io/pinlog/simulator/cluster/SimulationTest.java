package io.pinlog.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.simulator.SeedChecks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void fixedSeedsPassAndReachEveryFaultAndRecoveryPath() {
    new SeedChecks("", Simulation::runSeed).assertSeedsPassAndReachEveryPath(500);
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
