package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.GroupLoadSampler.selectHotGroups;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class GroupLoadSamplerTest {
  @Test
  void onlyABusyGroupAboveTheMeanIsHot() {
    assertThat(selectHotGroups(Map.of(1, 3_000_000L, 2, 7_000_000L, 3, 4_000_000L)))
        .containsExactly(2);
    assertThat(selectHotGroups(Map.of(1, 7_000_000L, 2, 8_000_000L))).isEmpty();
    assertThat(selectHotGroups(Map.of(1, 3_000L, 2, 700_000L))).isEmpty();
  }
}
