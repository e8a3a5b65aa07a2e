package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.worker.logic.ReleaseCache;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The streams that are kept in memory between operations, bounded by estimated heap use.
 * Thread-safe.
 *
 * <p>A stream is either in {@link PackedStreams} or an object. Eviction of objects uses the CLOCK
 * algorithm, so a hit writes no reference. A cache that reorders a linked list on each hit costs
 * several cache misses and garbage collector barriers (journal/step-speed.md).
 */
final class StreamCache {
  private static final int MAX_REUSE_COUNT = 3;
  private static final int MAX_SPARED_COUNT = 64;
  private static final long EXPIRY_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MIN_LARGE_WEIGHT = 1 << 20;
  private static final long LARGE_IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private final Map<String, CachedStream> streams;
  private final long maxWeight;
  private final PackedStreams packedStreams;

  private volatile long nextExpiryNanos = Long.MIN_VALUE;

  // Guarded by this, like every change of streams and of a cachedWeight.
  private long totalWeight;
  private final Set<String> largeStreamIds = new LinkedHashSet<>();
  private Iterator<CachedStream> clockHand = Collections.emptyIterator();

  StreamCache(long maxBytes) {
    packedStreams = new PackedStreams(maxBytes / 3);
    maxWeight = maxBytes - maxBytes / 3;
    // Resizing a large table would stall the steps for tens of milliseconds.
    streams =
        new ConcurrentHashMap<>(Math.clamp(maxWeight / CachedStream.TYPICAL_WEIGHT, 16, 1 << 24));
  }

  /** Does not count as a use of the stream. */
  @Nullable CachedStream findStream(String streamId) {
    CachedStream stream = streams.get(streamId);
    return stream != null ? stream : packedStreams.findStream(new PackedStreams.Key(streamId));
  }

  CachedStream getOrCreateStream(String streamId) {
    CachedStream stream = streams.isEmpty() ? null : streams.get(streamId);
    if (stream == null) {
      PackedStreams.Key key = new PackedStreams.Key(streamId);
      CachedStream unpacked = packedStreams.findStream(key);
      return unpacked != null
          ? unpacked
          : new CachedStream(
              key, StreamHead.newBuilder().setStreamId(streamId).build(), ByteString.EMPTY);
    }
    stream.reuseCount = Math.min(stream.reuseCount + 1, MAX_REUSE_COUNT);
    return stream;
  }

  /** Adds {@code stream} if it exists, and updates its weight if that has changed by a quarter. */
  void retainStream(CachedStream stream, long nowNanos) {
    if (stream.canPack() && packedStreams.putStream(stream)) {
      if (stream.cachedWeight > 0) {
        removeStream(stream);
      }
    } else {
      discardPackedCopy(stream);
      retainObject(stream, nowNanos);
    }
    expireObjects(nowNanos);
  }

  /** Must follow operations on {@code stream} that end without {@link #retainStream}. */
  void discardPackedCopy(CachedStream stream) {
    packedStreams.removeStream(stream.key);
  }

  private void retainObject(CachedStream stream, long nowNanos) {
    stream.lastUseNanos = nowNanos;
    int weight = stream.estimateWeight();
    int cachedWeight = stream.cachedWeight;
    if (stream.getHead().getNextPosition() == 0
        || stream.hasJustFinished()
        || weight > maxWeight
        || (weight >= MIN_LARGE_WEIGHT && !admitLargeStream(stream, weight))) {
      removeStream(stream);
    } else if (Math.abs(weight - cachedWeight) > cachedWeight / 4) {
      putStream(stream, weight);
    }
  }

  /** A state object keeps its release's classes loaded, so it expires too. */
  private void expireObjects(long nowNanos) {
    if (nowNanos >= nextExpiryNanos) {
      nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
      long minUseNanos = nowNanos - ReleaseCache.IDLE_TIMEOUT.toNanos();
      Thread.startVirtualThread(() -> removeStreams(other -> other.lastUseNanos < minUseNanos));
    }
  }

  void removeStreamsOfRelease(ByteString release) {
    removeStreams(stream -> stream.findState(release) != null);
  }

  private void removeStreams(Predicate<CachedStream> filter) {
    streams.values().stream().filter(filter).forEach(this::removeStream);
  }

  /**
   * Large states get a quarter of the cache, and replace only idle ones. Otherwise they would evict
   * every other application's states, and the collector would pause all steps to copy them.
   */
  private synchronized boolean admitLargeStream(CachedStream stream, int weight) {
    largeStreamIds.removeIf(id -> id.equals(stream.streamId) || !streams.containsKey(id));
    List<CachedStream> others =
        largeStreamIds.stream().map(id -> requireNonNull(streams.get(id))).toList();
    long otherWeight = others.stream().mapToLong(other -> other.cachedWeight).sum();
    long maxOtherWeight = Math.max(0, maxWeight / 4 - weight);
    for (CachedStream other : others) {
      if (otherWeight > maxOtherWeight
          && stream.lastUseNanos - other.lastUseNanos > LARGE_IDLE_NANOS) {
        otherWeight -= other.cachedWeight;
        removeStream(other);
      }
    }
    return otherWeight <= maxOtherWeight && largeStreamIds.add(stream.streamId);
  }

  private synchronized void putStream(CachedStream stream, int weight) {
    streams.put(stream.streamId, stream);
    totalWeight += (long) weight - stream.cachedWeight;
    stream.cachedWeight = weight;
    int sparedCount = 0;
    while (totalWeight > maxWeight) {
      if (!clockHand.hasNext()) {
        clockHand = streams.values().iterator();
      }
      CachedStream candidate = clockHand.next();
      if (candidate.reuseCount > 0 && sparedCount++ < MAX_SPARED_COUNT) {
        candidate.reuseCount--;
      } else if (!candidate.equals(stream)) {
        removeStream(candidate);
        sparedCount = 0;
      }
    }
  }

  private synchronized void removeStream(CachedStream stream) {
    streams.remove(stream.streamId, stream);
    totalWeight -= stream.cachedWeight;
    stream.cachedWeight = 0;
  }
}
