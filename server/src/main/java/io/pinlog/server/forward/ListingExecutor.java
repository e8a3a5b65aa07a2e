package io.pinlog.server.forward;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.server.limits.RequestScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes the calls of one search or row listing, so that its waits hold no reservation. It
 * reserves before the first read of a page, which follows any wait for an index. Once the
 * partitions stop responding, the reservation covers only the responses received. Thread-safe.
 */
final class ListingExecutor implements RequestExecutor, AutoCloseable {
  /** The heap size of a parsed response for each serialized byte. */
  private static final int HEAP_BYTES_PER_BYTE = 2;

  private final RequestExecutor executor;
  private final RequestScope scope;
  private final String key;
  private final long maxBytes;
  private final Duration reservationTimeout;
  private final Duration stallTimeout;

  // Guarded by this.
  private @Nullable CompletableFuture<?> reservation;
  private long receivedBytes;
  private boolean closed;

  /** A listing is stalled after an interval of {@code stallTimeout} without a response. */
  ListingExecutor(
      RequestExecutor executor,
      RequestScope scope,
      String key,
      long maxBytes,
      Duration reservationTimeout,
      Duration stallTimeout) {
    this.executor = executor;
    this.scope = scope;
    this.key = key;
    this.maxBytes = maxBytes;
    this.reservationTimeout = reservationTimeout;
    this.stallTimeout = stallTimeout;
  }

  @Override
  public CompletableFuture<Response> execute(Request call) {
    // A search without a cursor returns only the index's watermark and the field to scan.
    if (!call.hasProjection() && !call.getStoreQuery().getSearch().getSearch().hasCursor()) {
      return executor.execute(call);
    }
    return reserveMemory().thenCompose(_ -> executor.execute(call)).thenApply(this::chargeResponse);
  }

  private synchronized CompletableFuture<?> reserveMemory() {
    if (reservation == null) {
      reservation =
          scope
              .reserveMemory(key, maxBytes, /* responseBytes= */ 0, reservationTimeout)
              .thenRun(this::scheduleStallCheck);
    }
    return reservation;
  }

  /** Throws {@code OVERLOADED} if the listing has stalled and {@code response} has no room. */
  private synchronized Response chargeResponse(Response response) {
    receivedBytes += response.getSerializedSize();
    scope.extendReservation(computeHeldBytes());
    return response;
  }

  private synchronized void scheduleStallCheck() {
    long previousBytes = receivedBytes;
    CompletableFuture.delayedExecutor(stallTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> checkStall(previousBytes));
  }

  private synchronized void checkStall(long previousBytes) {
    if (closed) {
      return;
    }
    if (receivedBytes == previousBytes) {
      scope.reduceReservation(computeHeldBytes());
    } else {
      scheduleStallCheck();
    }
  }

  private long computeHeldBytes() {
    return Math.min(maxBytes, receivedBytes * HEAP_BYTES_PER_BYTE);
  }

  /** The scope keeps the reservation until the response is charged. */
  @Override
  public synchronized void close() {
    closed = true;
  }
}
