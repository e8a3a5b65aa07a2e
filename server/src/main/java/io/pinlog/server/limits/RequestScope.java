package io.pinlog.server.limits;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one request over HTTP or a public gRPC service holds besides its body: a memory reservation,
 * a wait and a turn. The transport closes it once the response is charged. Thread-safe.
 */
public final class RequestScope implements AutoCloseable {
  /** An HTTP client that has closed only its output looks abandoned, and still reads a response. */
  private static final long CANCELLATION_DELAY_MS = 500;

  private static final int WAIT_BYTES = 2048;

  private final RequestBudgets budgets;
  private final Runnable bodyReleaser;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final CompletableFuture<Boolean> waitStart = new CompletableFuture<>();
  private volatile boolean abandoned;
  private volatile boolean inRead;

  // Guarded by this.
  private String reservedKey = "";
  private long reservedBytes;
  private @Nullable String waitKey;
  private boolean closed;

  /** {@code bodyReleaser} ends the charge for the request's body. It runs at most once. */
  public RequestScope(RequestBudgets budgets, Runnable bodyReleaser) {
    this.budgets = budgets;
    this.bodyReleaser = bodyReleaser;
  }

  /** Records that the caller has disconnected. */
  public void abandonRequest() {
    abandoned = true;
    var _ = cancellation.completeOnTimeout(true, CANCELLATION_DELAY_MS, TimeUnit.MILLISECONDS);
  }

  public boolean isAbandoned() {
    return abandoned;
  }

  /** Completes shortly after {@link #abandonRequest}. The request must then stop waiting. */
  public CompletableFuture<?> getCancellation() {
    return cancellation;
  }

  /**
   * Replaces the reservation by {@code byteCount} in the share of {@code key}. Fails with {@code
   * OVERLOADED} if that takes longer than {@code timeout}, or if the request is cancelled.
   *
   * @param responseBytes the size of a response that cannot be dropped, and otherwise 0
   */
  public CompletableFuture<?> reserveMemory(
      String key, long byteCount, long responseBytes, Duration timeout) {
    reduceReservation(0);
    CompletableFuture<Boolean> admission =
        budgets.getReservations().reserveBytes(key, byteCount, timeout);
    if (!admission.isDone()) {
      var _ = cancellation.thenRun(() -> admission.complete(false));
    }
    return admission.thenAccept(
        isReserved -> {
          if (!isReserved || !tryKeepReservation(key, byteCount, responseBytes)) {
            throw createOverloadException(key, byteCount);
          }
        });
  }

  /** The response moves to the budget of its size, which must have room for it too. */
  private synchronized boolean tryKeepReservation(String key, long byteCount, long responseBytes) {
    if (closed || budgets.selectBudget(responseBytes).isExhausted()) {
      budgets.getReservations().releaseBytes(key, byteCount);
      return false;
    }
    reservedKey = key;
    reservedBytes = byteCount;
    return true;
  }

  public synchronized void reduceReservation(long maxBytes) {
    if (reservedBytes > maxBytes) {
      budgets.getReservations().releaseBytes(reservedKey, reservedBytes - maxBytes);
      reservedBytes = maxBytes;
    }
  }

  /**
   * Raises the reservation to {@code byteCount}, for memory that is already allocated. Throws
   * {@code OVERLOADED} if other requests leave no room.
   */
  public synchronized void extendReservation(long byteCount) {
    if (closed || byteCount <= reservedBytes) {
      return;
    } else if (!budgets.getReservations().tryExtendBytes(reservedKey, reservedBytes, byteCount)) {
      throw createOverloadException(reservedKey, byteCount);
    }
    reservedBytes = byteCount;
  }

  private static PinlogException createOverloadException(String key, long byteCount) {
    return new PinlogException(
        ErrorCode.OVERLOADED,
        "The node cannot reserve %d bytes for %.200s".formatted(byteCount, key));
  }

  /** Must precede the changes of a request that may wait. Throws {@code OVERLOADED}. */
  public synchronized void reserveWait(String key) {
    if (closed || waitKey != null) {
      return;
    } else if (!budgets.getWaits().tryReserveBytes(key, WAIT_BYTES)) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The %.200s use their share of the node's wait buffer".formatted(key));
    }
    waitKey = key;
  }

  /** Ends the request's turn, and the charge for its body, which it must no longer reference. */
  public void startWait() {
    if (waitStart.complete(true)) {
      bodyReleaser.run();
    }
  }

  /**
   * Starts {@code operation} in the turn of a request of {@code requestBytes}, which lasts until
   * its result or its wait. Blocks for that long.
   */
  public <T> CompletableFuture<T> executeRequest(
      String streamType, int requestBytes, Supplier<CompletableFuture<T>> operation) {
    return budgets.executeRequest(
        streamType,
        requestBytes,
        () -> {
          checkCancellation(requestBytes >= RequestBudgets.MIN_PACED_BYTES);
          CompletableFuture<T> result = operation.get();
          Futures.await(CompletableFuture.anyOf(result, waitStart).exceptionally(_ -> true));
          return result;
        });
  }

  /** Like {@link RequestBudgets#executeRead}. A nested read shares the outer one's turn. */
  public <T> T executeRead(String streamType, Supplier<T> read, ToIntFunction<T> sizeFunction) {
    if (inRead) {
      return read.get();
    }
    boolean isQueued = budgets.isReadLarge(streamType);
    inRead = true;
    try {
      return budgets.executeRead(
          streamType,
          () -> {
            checkCancellation(isQueued);
            return read.get();
          },
          sizeFunction);
    } finally {
      inRead = false;
    }
  }

  private void checkCancellation(boolean isQueued) {
    if (isQueued && cancellation.isDone()) {
      throw new PinlogException(
          ErrorCode.OVERLOADED, "The caller disconnected while the request waited for its turn");
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    reduceReservation(0);
    if (waitKey != null) {
      budgets.getWaits().releaseBytes(waitKey, WAIT_BYTES);
      waitKey = null;
    }
  }
}
