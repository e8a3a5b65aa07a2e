package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ClusterTime;
import io.pinlog.worker.environment.SystemEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SystemEnvironmentTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final SystemEnvironment environment = new SystemEnvironment();
  private final long offsetMs = System.currentTimeMillis() - System.nanoTime() / 1_000_000;

  @Test
  void timeFromBeforeASuspendIsNotStored() {
    setClusterTime(offsetMs - HOUR_MS, offsetMs - HOUR_MS);
    assertThat(environment.isTimeDisputed()).isTrue();
    assertThatThrownBy(() -> environment.getRecordTimeMs("a/b")).hasMessageContaining("clock");
  }

  @Test
  void timeThatWasConfirmedAfterAJumpIsStored() {
    setClusterTime(offsetMs - HOUR_MS, offsetMs);
    assertThat(System.currentTimeMillis() - environment.getRecordTimeMs("a/b"))
        .isBetween(HOUR_MS / 2, 2 * HOUR_MS);
  }

  private void setClusterTime(long clusterOffsetMs, long localOffsetMs) {
    environment.setClusterTime(
        ClusterTime.newBuilder()
            .setMonotonicOffsetMs(clusterOffsetMs)
            .setLocalOffsetMs(localOffsetMs)
            .build());
  }
}
