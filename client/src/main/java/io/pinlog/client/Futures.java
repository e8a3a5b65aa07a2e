package io.pinlog.client;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Blocking access to the results of asynchronous operations. */
public final class Futures {
  private Futures() {}

  /**
   * Blocks until {@code future} completes. Must not be called from a callback of a client's future.
   *
   * @throws PinlogException if {@code future} fails or the thread is interrupted
   */
  public static <T extends @Nullable Object> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw PinlogException.from(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PinlogException(ErrorCode.UNAVAILABLE, "Interrupted while awaiting a response", e);
    }
  }
}
