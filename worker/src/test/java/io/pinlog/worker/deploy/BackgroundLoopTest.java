package io.pinlog.worker.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.worker.environment.SystemEnvironment;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundLoopTest {
  @Test
  void loopContinuesAfterOtherCodeHasExhaustedTheHeap() throws InterruptedException {
    CountDownLatch iterations = new CountDownLatch(2);
    try (var loop =
        new BackgroundLoop(
            new SystemEnvironment(),
            "test",
            Duration.ZERO,
            () -> {
              iterations.countDown();
              throw new OutOfMemoryError("injected");
            })) {
      loop.start();
      assertThat(iterations.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
