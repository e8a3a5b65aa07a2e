package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThrottleChargeTest {
  @Test
  void workOnSeveralStreamsWaitsOncePerPage() {
    WorkerEnvironment environment = new SystemEnvironment();
    AtomicInteger pageCount = new AtomicInteger();
    try (LogicWatchdog watchdog = new LogicWatchdog(Duration.ofSeconds(30), environment);
        ReleaseCache releases =
            new ReleaseCache(_ -> new CompletableFuture<>(), watchdog, environment, 16 << 20)) {
      HistoryReplayer replayer =
          new HistoryReplayer(
              new StoreClient(_ -> new CompletableFuture<>()),
              releases,
              watchdog,
              1,
              1,
              _ -> pageCount.incrementAndGet());

      for (int index = 0; index < 100; index++) {
        replayer.withSegmentIndex(new SegmentIndex("account/" + index)).chargeThrottle(60);
      }

      assertThat(pageCount).hasValue(100 * 60 / 400);
    }
  }
}
