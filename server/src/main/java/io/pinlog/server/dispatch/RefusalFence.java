package io.pinlog.server.dispatch;

import io.pinlog.api.Attempts;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.step.Leadership;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an attempt from executing after a later attempt at the same request was finally refused. A
 * refusal is not stored, and an attempt that was sent after it is a new decision. Thread-safe.
 *
 * <p>An attempt is admitted only if it echoes a time of this node that follows both the node's
 * election and its last refusal of the request, and it executes only in that term. No other leader
 * can then have refused a later attempt. This node's own refusal waits for the admitted attempts.
 */
final class RefusalFence {
  private static final Response INCONCLUSIVE_RESPONSE =
      Failures.createResponse(
          ErrorCode.UNAVAILABLE,
          "A concurrent attempt at the same request may have executed; send it again");

  private final Map<List<?>, PendingAttempts> pendingAttempts = new ConcurrentHashMap<>();
  private final RefusalTimes refusalTimes = new RefusalTimes();
  private final LongSupplier monotonicClockNanos;
  private final IntSupplier localDelayMs;

  /** {@code localDelayMs} returns how long a request may have waited in this node's socket. */
  RefusalFence(LongSupplier monotonicClockNanos, IntSupplier localDelayMs) {
    this.monotonicClockNanos = monotonicClockNanos;
    this.localDelayMs = localDelayMs;
  }

  /**
   * Returns null if {@code request} needs no fence, and throws if it may be older than a refusal.
   *
   * @param echoedNanos {@link Long#MAX_VALUE} if the sender is too old to echo a time
   */
  @Nullable PendingAttempts admitAttempt(Request request, long echoedNanos, Leadership leadership) {
    List<?> key = Attempts.findKey(request);
    if (key == null) {
      return null;
    }
    return pendingAttempts.compute(
        key,
        (_, existing) -> {
          checkAttempt(request, key, echoedNanos, leadership);
          PendingAttempts attempts = existing == null ? new PendingAttempts(key) : existing;
          attempts.attemptCount++;
          return attempts;
        });
  }

  private void checkAttempt(Request request, List<?> key, long echoedNanos, Leadership leadership) {
    // The sender still waits, but its own caller may have given up at any time since the call
    // began.
    long ageNanos = Math.max(0, (long) request.getAgeMs() + request.getMaxDelayMs()) * 1_000_000;
    // The echoed time already bounds the start of a new call.
    boolean isNewCall = ageNanos == 0 && echoedNanos != Long.MAX_VALUE;
    long maxAgeNanos = isNewCall ? 0 : ageNanos + localDelayMs.getAsInt() * 1_000_000L;
    if (maxAgeNanos > 0
        && refusalTimes.hasRefusalSince(key, monotonicClockNanos.getAsLong() - maxAgeNanos + 1)) {
      throw new PinlogException(Attempts.SUPERSEDED_FAILURE);
    }
    if (mayHaveRefusalSince(key, echoedNanos, leadership)) {
      throw new PinlogException(Attempts.OUTDATED_FAILURE);
    }
    if (request.getCallerDisconnected()
        && mayHaveRefusalSince(key, echoedNanos - ageNanos, leadership)) {
      throw new PinlogException(Attempts.SUPERSEDED_FAILURE);
    }
  }

  private boolean mayHaveRefusalSince(List<?> key, long timeNanos, Leadership leadership) {
    // The eviction is checked last, because it may remove the refusal between the two checks.
    return timeNanos <= leadership.startNanos()
        || refusalTimes.hasRefusalSince(key, timeNanos)
        || refusalTimes.hasEvictedRefusalSince(timeNanos);
  }

  /** The overlapping attempts at one request. */
  final class PendingAttempts {
    private final List<?> key;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private volatile boolean refused;
    private volatile boolean mayHaveExecuted;

    // Guarded by the lock of the key in pendingAttempts.
    private int attemptCount;

    private PendingAttempts(List<?> key) {
      this.key = key;
    }

    /**
     * Returns what to send for {@code response}. Must precede the attempt's {@link #endAttempt}.
     */
    CompletableFuture<Response> confirmResponse(Response response) {
      ErrorCode code = response.getFailure().getCode();
      if (!response.hasFailure() || code == ErrorCode.UNAVAILABLE) {
        mayHaveExecuted = true;
      } else if (!Failures.isRetryable(code)) {
        refused = true;
        return ended.thenApply(_ -> mayHaveExecuted ? INCONCLUSIVE_RESPONSE : response);
      }
      return CompletableFuture.completedFuture(response);
    }

    /** Must be called once for each admitted attempt, when it can no longer execute. */
    void endAttempt() {
      PendingAttempts remaining =
          pendingAttempts.compute(
              key,
              (_, _) -> {
                if (--attemptCount > 0) {
                  return this;
                }
                if (refused && !mayHaveExecuted) {
                  refusalTimes.recordRefusal(key, monotonicClockNanos.getAsLong());
                }
                return null;
              });
      if (remaining == null) {
        ended.complete(true);
      }
    }
  }
}
