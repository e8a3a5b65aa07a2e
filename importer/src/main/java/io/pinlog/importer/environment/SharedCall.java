package io.pinlog.importer.environment;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs one blocking call at a time for many threads. Each gets the result of a call that began
 * after its request, as if it had made that call itself. Thread-safe.
 */
public final class SharedCall<T> {
  /** Blocking work with a result. */
  @FunctionalInterface
  public interface Call<T> {
    T getResult() throws InterruptedException;
  }

  private final Executor threads;
  private final Call<T> call;
  private @Nullable CompletableFuture<T> nextResult;
  private boolean running;

  public SharedCall(Executor threads, Call<T> call) {
    this.threads = threads;
    this.call = call;
  }

  public synchronized CompletableFuture<T> requestResult() {
    CompletableFuture<T> result = nextResult == null ? new CompletableFuture<>() : nextResult;
    nextResult = result;
    if (!running) {
      running = true;
      threads.execute(this::runCalls);
    }
    return result;
  }

  private void runCalls() {
    for (CompletableFuture<T> next = takeRequest(); next != null; next = takeRequest()) {
      CompletableFuture<T> result = next;
      ParallelTasks.runTask(() -> result.complete(call.getResult()), result);
    }
  }

  private synchronized @Nullable CompletableFuture<T> takeRequest() {
    CompletableFuture<T> result = nextResult;
    nextResult = null;
    running = result != null;
    return result;
  }
}
