package io.pinlog.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.pinlog.simulator.kernel.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadSimulationTest {
  @Test
  void fixedSeedsPassAndReachEveryPath() {
    Coverage coverage = new Coverage(List.of());
    LongStream.rangeClosed(1, 25)
        .forEach(
            seed ->
                assertThatNoException()
                    .as("scripts/simulate --load --trace --first-seed " + seed)
                    .isThrownBy(() -> coverage.addCounts(LoadSimulation.runSeed(seed, null))));
    assertThat(coverage.getCounts())
        .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(recordTrace(1)).isEqualTo(recordTrace(1)).isNotEqualTo(recordTrace(2));
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    trace.add(LoadSimulation.runSeed(seed, trace::add).getCounts().toString());
    return trace;
  }
}
