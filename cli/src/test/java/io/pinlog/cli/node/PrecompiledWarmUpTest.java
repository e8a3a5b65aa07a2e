package io.pinlog.cli.node;

import static io.pinlog.cli.node.PrecompiledWarmUp.MAX_LIGHT_BYTES_PER_SECOND;
import static io.pinlog.cli.node.PrecompiledWarmUp.MAX_LIGHT_RELEASE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PrecompiledWarmUpTest {
  @Test
  void leadsAScratchClusterOnlyForAHeavyLoadOrManyReleases() {
    List<Long> warmedLoads = new ArrayList<>();
    AtomicInteger releaseCount = new AtomicInteger(MAX_LIGHT_RELEASE_COUNT);
    PrecompiledWarmUp warmUp =
        new PrecompiledWarmUp((load, _, _) -> warmedLoads.add(load), releaseCount::get);

    warmUp.runWarmUp(MAX_LIGHT_BYTES_PER_SECOND, () -> false, () -> {});
    warmUp.runWarmUp(MAX_LIGHT_BYTES_PER_SECOND + 1, () -> false, () -> {});
    releaseCount.incrementAndGet();
    warmUp.runWarmUp(1, () -> false, () -> {});

    assertThat(warmedLoads).containsExactly(MAX_LIGHT_BYTES_PER_SECOND + 1, 1L);
  }
}
