package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ReservedCoreTest {
  @Test
  void otherCallsWaitForOneReservationHoweverManyAreQueued() {
    WorkerEnvironment environment = new SystemEnvironment();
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
              Runnable::run);
      List<String> calls = new CopyOnWriteArrayList<>();

      List<Thread> waiters =
          replayer.runOnReservedCore(
              reserved -> {
                List<Thread> threads =
                    List.of(
                        startWaiter(() -> replayer.runOnReservedCore(_ -> calls.add("next round"))),
                        startWaiter(() -> replayer.runCalls(_ -> calls.add("batch"))));
                reserved.runCalls(_ -> calls.add("page"));
                reserved.runCalls(_ -> calls.add("page"));
                return threads;
              });
      waiters.forEach(Uninterruptibles::joinUninterruptibly);

      assertThat(calls).containsExactly("page", "page", "batch", "next round");
    }
  }

  private static Thread startWaiter(Runnable task) {
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }
}
