package io.pinlog.server.limits;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps the large requests of HTTP and the public gRPC services from delaying small ones. Small
 * messages have a budget of their own. Large requests take turns, because every partition's commits
 * queue behind their bytes on the same connections and disks. Thread-safe.
 */
public final class RequestBudgets {
  private static final int MAX_SMALL_BYTES = 64 << 10;
  private static final int MIN_PACED_BYTES = 256 << 10;
  private static final int MAX_EXECUTING_BYTES = 8 << 20;

  /** An older request is probably blocked, so it stops counting against the others. */
  private static final long TURN_TIMEOUT_MS = 1000;

  private final MemoryBudget smallBudget;
  private final MemoryBudget largeBudget;
  private final Semaphore executingBytes = new Semaphore(MAX_EXECUTING_BYTES, true);

  public RequestBudgets(MemoryBudget smallBudget, MemoryBudget largeBudget) {
    this.smallBudget = smallBudget;
    this.largeBudget = largeBudget;
  }

  public MemoryBudget selectBudget(long messageBytes) {
    return messageBytes <= MAX_SMALL_BYTES ? smallBudget : largeBudget;
  }

  /** Blocks for the turn of a request of {@code requestBytes}, and then runs {@code operation}. */
  public <T> T executeRequest(int requestBytes, Supplier<T> operation) {
    if (requestBytes < MIN_PACED_BYTES) {
      return operation.get();
    }
    int permitCount = Math.min(requestBytes, MAX_EXECUTING_BYTES);
    executingBytes.acquireUninterruptibly(permitCount);
    CompletableFuture<Boolean> turnEnd = new CompletableFuture<>();
    var _ =
        turnEnd
            .completeOnTimeout(true, TURN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .thenRun(() -> executingBytes.release(permitCount));
    try {
      return operation.get();
    } finally {
      turnEnd.complete(true);
    }
  }
}
