package io.pinlog.core.history;

import io.pinlog.api.v1.StoredStream;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The writer's LRU cache of committed stream states. */
final class StreamCache {
  /** The heap that an entry needs besides the contents of its strings. */
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  private final Map<String, StoredStream> streams =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final LongSupplier capacityBytes;
  private long sizeBytes;

  StreamCache(LongSupplier capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Nullable StoredStream findStream(StreamKey stream) {
    return streams.get(stream.getStreamId());
  }

  void putStreams(Map<StreamKey, StoredStream> committed) {
    committed.forEach(
        (stream, state) -> {
          StoredStream previous = streams.put(stream.getStreamId(), state);
          sizeBytes += estimateBytes(state) - (previous == null ? 0 : estimateBytes(previous));
        });
    long capacity = capacityBytes.getAsLong();
    Iterator<StoredStream> leastRecent = streams.values().iterator();
    while (sizeBytes > capacity) {
      sizeBytes -= estimateBytes(leastRecent.next());
      leastRecent.remove();
    }
  }

  void clear() {
    streams.clear();
    sizeBytes = 0;
  }

  private static long estimateBytes(StoredStream state) {
    return ENTRY_OVERHEAD_BYTES + 2L * state.getSerializedSize();
  }
}
