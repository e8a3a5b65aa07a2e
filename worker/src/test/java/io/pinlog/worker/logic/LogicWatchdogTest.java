package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.worker.environment.SystemEnvironment;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LogicWatchdogTest {
  private static final long MAX_GROWTH_BYTES = 64 << 20;

  private final AtomicLong tickCount = new AtomicLong();
  // The heap appears to grow by the limit at every tick.
  private final LogicWatchdog watchdog =
      new LogicWatchdog(
          Duration.ofMinutes(1),
          new HeapLimit(() -> tickCount.incrementAndGet() * MAX_GROWTH_BYTES, MAX_GROWTH_BYTES),
          new SystemEnvironment());

  @AfterEach
  void closeWatchdog() {
    watchdog.close();
  }

  @Test
  void slowCallSucceedsAlthoughOtherCodeGrowsTheHeap() {
    boolean wasInterrupted =
        watchdog.runLogic(
            () -> {
              long endTick = tickCount.get() + 10;
              while (tickCount.get() < endTick) {
                Thread.onSpinWait();
              }
              return Thread.currentThread().isInterrupted();
            });
    assertThat(wasInterrupted).isFalse();
  }

  @Test
  void callThatGrowsTheHeapFailsWithItsMemoryLimit() {
    AtomicReference<byte[]> allocation = new AtomicReference<>();
    assertThatThrownBy(
            () ->
                watchdog.runLogic(
                    () -> {
                      while (!Thread.currentThread().isInterrupted()) {
                        allocation.set(new byte[64 << 10]);
                      }
                      return true;
                    }))
        .hasMessageContaining("memory limit of " + MAX_GROWTH_BYTES);
  }
}
