package io.pinlog.client;

import io.pinlog.api.PinlogException;
import io.pinlog.client.internal.BlockingCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Access to the results of asynchronous operations. */
public final class Futures {
  private Futures() {}

  /** Returns the results in order, or a failure, once all {@code futures} have completed. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(completion -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Blocks until {@code future} completes. Must not be called from a callback of a client's future.
   *
   * @throws PinlogException if {@code future} fails or the thread is interrupted
   */
  public static <T extends @Nullable Object> T await(Future<T> future) {
    return BlockingCalls.awaitResult(future);
  }
}
