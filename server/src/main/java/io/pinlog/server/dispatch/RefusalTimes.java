package io.pinlog.server.dispatch;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The monotonic times of this node's latest final refusals, by request key. Thread-safe. */
final class RefusalTimes {
  static final int MAX_REFUSAL_COUNT = 65_536;

  private final SequencedMap<HashCode, Long> timesByHash = new LinkedHashMap<>();
  private volatile long lastRefusalNanos = Long.MIN_VALUE;
  private volatile long lastEvictedNanos = Long.MIN_VALUE;

  void recordRefusal(List<?> key, long timeNanos) {
    HashCode hash = computeHash(key);
    synchronized (this) {
      timesByHash.putLast(hash, timeNanos);
      lastRefusalNanos = Math.max(lastRefusalNanos, timeNanos);
      if (timesByHash.size() > MAX_REFUSAL_COUNT) {
        lastEvictedNanos = Math.max(lastEvictedNanos, timesByHash.pollFirstEntry().getValue());
      }
    }
  }

  /** Ignores evicted refusals. */
  boolean hasRefusalSince(List<?> key, long timeNanos) {
    if (timeNanos > lastRefusalNanos) {
      return false;
    }
    HashCode hash = computeHash(key);
    synchronized (this) {
      Long refusalNanos = timesByHash.get(hash);
      return refusalNanos != null && refusalNanos >= timeNanos;
    }
  }

  boolean hasEvictedRefusalSince(long timeNanos) {
    return lastEvictedNanos >= timeNanos;
  }

  /** Entries have a constant size, and keep no ID of a stream that may be erased. */
  private static HashCode computeHash(List<?> key) {
    return Hashing.murmur3_128().hashUnencodedChars(key.toString());
  }
}
