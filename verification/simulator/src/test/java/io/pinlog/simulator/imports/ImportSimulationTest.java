package io.pinlog.simulator.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.pinlog.simulator.kernel.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ImportSimulationTest {
  @Test
  void fixedSeedsPassAndReachEveryPath() {
    Coverage coverage = new Coverage(List.of());
    LongStream.rangeClosed(1, 80)
        .forEach(
            seed ->
                coverage.addCounts(
                    assertDoesNotThrow(
                        () -> ImportSimulation.runSeed(seed, null),
                        "Reproduce with: scripts/simulate --imports --trace --first-seed "
                            + seed)));
    assertThat(coverage.getCounts()).doesNotContainValue(0L);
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
