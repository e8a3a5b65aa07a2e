package io.pinlog.worker.stream;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import java.util.List;
import java.util.function.Predicate;

/** The streams that are kept in memory between operations, bounded by estimated heap use. */
final class StreamCache {
  private final Cache<String, CachedStream> streams;
  private final LogicWatchdog watchdog;

  StreamCache(long maxBytes, LogicWatchdog watchdog) {
    this.watchdog = watchdog;
    // A cached state keeps its release's classes loaded, so it expires too.
    streams =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .expireAfterAccess(ReleaseCache.IDLE_TIMEOUT)
            .executor(Runnable::run)
            .weigher((String streamId, CachedStream stream) -> stream.cachedWeight)
            .build();
  }

  CachedStream getOrCreateStream(String streamId) {
    CachedStream stream = streams.getIfPresent(streamId);
    return stream != null ? stream : new CachedStream(streamId);
  }

  /** Adds {@code stream} if it exists, and updates its weight if that has changed by a quarter. */
  void retainStream(CachedStream stream) {
    String streamId = stream.getHead().getStreamId();
    if (stream.getHead().getNextPosition() == 0) {
      streams.invalidate(streamId);
      return;
    }
    int weight = stream.estimateWeight(watchdog);
    if (Math.abs(weight - stream.cachedWeight) > stream.cachedWeight / 4) {
      stream.cachedWeight = weight;
      streams.put(streamId, stream);
    }
  }

  void removeStreamsOfRelease(ByteString release) {
    streams.invalidateAll(listStreamIds(stream -> stream.findState(release) != null));
  }

  List<String> listStreamIds(Predicate<CachedStream> filter) {
    return streams.asMap().values().stream()
        .filter(filter)
        .map(stream -> stream.getHead().getStreamId())
        .toList();
  }
}
