package io.pinlog.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.simulator.model.RestartModel.Bounds;
import io.pinlog.simulator.model.RestartModel.Result;
import io.pinlog.simulator.model.RestartModel.Safeguard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RestartModelTest {
  private static final Bounds BOUNDS =
      new Bounds(/* termCount= */ 2, /* entryCount= */ 2, /* restartCount= */ 2);

  @Test
  void noScheduleLosesACommittedEntry() {
    Result result = RestartModel.searchSchedules(BOUNDS, null);
    assertThat(result.lossFound()).isFalse();
    assertThat(result.stateCount()).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @EnumSource
  void someScheduleLosesAnEntryWithout(Safeguard safeguard) {
    assertThat(RestartModel.searchSchedules(BOUNDS, safeguard).lossFound()).isTrue();
  }
}
