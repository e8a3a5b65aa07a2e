package io.pinlog.server.dispatch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.pinlog.api.Attempts;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drops an attempt that may have been sent before this node finally refused the same request. A
 * refusal is not stored, so a later state could accept that attempt, although its caller knows the
 * request as refused. An attempt that was sent after the refusal is a new decision. Thread-safe.
 */
final class RefusalFence {
  private static final int MAX_REFUSAL_COUNT = 65_536;

  private final Cache<HashCode, Long> refusalTimesMs =
      CacheBuilder.newBuilder().maximumSize(MAX_REFUSAL_COUNT).build();
  private final LongSupplier monotonicClockMs;
  private final IntSupplier localDelayMs;

  /** {@code localDelayMs} returns how long a request may have waited in this node's socket. */
  RefusalFence(LongSupplier monotonicClockMs, IntSupplier localDelayMs) {
    this.monotonicClockMs = monotonicClockMs;
    this.localDelayMs = localDelayMs;
  }

  /** Must precede the sending of {@code response}. {@code key} is from {@link Attempts#findKey}. */
  void recordResponse(@Nullable List<?> key, Response response) {
    if (key != null
        && response.hasFailure()
        && !Failures.isRetryable(response.getFailure().getCode())) {
      refusalTimesMs.put(computeHash(key), monotonicClockMs.getAsLong());
    }
  }

  /** Throws {@code UNAVAILABLE} if {@code request} may be older than its last refusal. */
  void checkAttempt(Request request) {
    long maxAgeMs = (long) request.getAgeMs() + request.getMaxDelayMs() + localDelayMs.getAsInt();
    List<?> key = maxAgeMs <= 0 ? null : Attempts.findKey(request);
    Long refusalTimeMs = key == null ? null : refusalTimesMs.getIfPresent(computeHash(key));
    if (refusalTimeMs != null && monotonicClockMs.getAsLong() - maxAgeMs < refusalTimeMs) {
      throw new PinlogException(Attempts.SUPERSEDED_FAILURE);
    }
  }

  /** Entries have a constant size, and keep no ID of a stream that may be erased. */
  private static HashCode computeHash(List<?> key) {
    return Hashing.murmur3_128().hashUnencodedChars(key.toString());
  }
}
