package io.pinlog.simulator.imports;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.simulator.SeedChecks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ImportSimulationTest {
  @Test
  void fixedSeedsPassAndReachEveryPath() {
    new SeedChecks("--imports", ImportSimulation::runSeed).assertSeedsPassAndReachEveryPath(80);
  }

  @Test
  void rollbackDuringTheComparisonOfALiveBucketIsNoGap() {
    ImportSimulation.runSeed(241, null);
  }

  @Test
  void seedDeterminesTheWholeRun() {
    for (long seed = 1; seed <= 5; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();
      ImportSimulation.runSeed(seed, firstTrace::add);
      ImportSimulation.runSeed(seed, secondTrace::add);
      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    }
  }
}
