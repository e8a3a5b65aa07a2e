package io.pinlog.client.internal;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The blocking wait of all typed clients. */
public final class BlockingCalls {
  private BlockingCalls() {}

  /** Throws a {@link PinlogException} if {@code future} fails or the thread is interrupted. */
  public static <T extends @Nullable Object> T awaitResult(Future<T> future) {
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
