package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.StreamKey;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The writer's LRU cache of committed stream states. */
final class StreamCache {
  /** The heap that an entry needs besides the contents of its strings. */
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  private final Map<String, ByteString> streams =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final LongSupplier capacityBytes;
  private long sizeBytes;

  StreamCache(LongSupplier capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Nullable ByteString findStream(StreamKey stream) {
    return streams.get(stream.getStreamId());
  }

  void putStreams(Map<StreamKey, ByteString> committed) {
    committed.forEach(
        (stream, state) -> {
          ByteString previous = streams.put(stream.getStreamId(), state);
          sizeBytes += estimateBytes(state) - (previous == null ? 0 : estimateBytes(previous));
        });
    long capacity = capacityBytes.getAsLong();
    Iterator<ByteString> leastRecent = streams.values().iterator();
    while (sizeBytes > capacity) {
      sizeBytes -= estimateBytes(leastRecent.next());
      leastRecent.remove();
    }
  }

  void removeStream(StreamKey stream) {
    ByteString previous = streams.remove(stream.getStreamId());
    sizeBytes -= previous == null ? 0 : estimateBytes(previous);
  }

  void clear() {
    streams.clear();
    sizeBytes = 0;
  }

  private static long estimateBytes(ByteString state) {
    return ENTRY_OVERHEAD_BYTES + 2L * state.size();
  }
}
