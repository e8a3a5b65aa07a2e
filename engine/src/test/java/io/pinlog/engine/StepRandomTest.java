package io.pinlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StepRandomTest {
  /** The expected values were computed from the format description, without this code. */
  @Test
  void matchesTheSpecification() {
    assertThat(new StepRandom(StepRandom.ID_DOMAIN, "claim/1", 7, 1000).nextUuid())
        .hasToString("902602f8-cd45-4d62-a306-c0420715c9c8");
    StepRandom random = new StepRandom(StepRandom.RANDOM_DOMAIN, "claim/1", 7, 1000);
    assertThat(IntStream.generate(() -> random.nextInt(1000)).limit(5))
        .containsExactly(872, 789, 639, 714, 17);
    assertThat(random.nextDouble()).isEqualTo(0.9963298791982336);
  }
}
