package io.pinlog.worker.environment;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Ends the current or the next wait of one thread. Wakeups before a wait ends count as one. */
public final class WakeupSignal {
  private final WorkerEnvironment environment;
  private volatile CompletableFuture<Boolean> wakeup = new CompletableFuture<>();

  public WakeupSignal(WorkerEnvironment environment) {
    this.environment = environment;
  }

  public void wakeUp() {
    wakeup.complete(true);
  }

  public void awaitWakeup(Duration timeout) throws InterruptedException {
    if (environment.awaitCompletion(wakeup, timeout)) {
      wakeup = new CompletableFuture<>();
    }
  }
}
