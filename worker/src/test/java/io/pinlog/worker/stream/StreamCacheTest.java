package io.pinlog.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.ReleaseCache;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class StreamCacheTest {
  private static final int MAX_BYTES = 100_000;

  private final StreamCache cache = new StreamCache(MAX_BYTES * 3 / 2);

  @Test
  void scanStaysWithinTheLimitAndKeepsAReusedStream() {
    CachedStream reused = useStream("type/reused", 0);
    for (int index = 0; index < 10_000; index++) {
      assertThat(useStream("type/reused", 0)).isSameAs(reused);
      useStream("type/" + index, 0);
    }

    int totalWeight =
        reused.estimateWeight()
            + IntStream.range(0, 10_000)
                .mapToObj(index -> cache.findStream("type/" + index))
                .mapToInt(stream -> stream == null ? 0 : stream.estimateWeight())
                .sum();
    assertThat(totalWeight).isBetween(MAX_BYTES - 1_000, MAX_BYTES);
  }

  @Test
  void largeStatesKeepTheSmallOnesAndReplaceOnlyIdleOnes() {
    StreamCache shared = new StreamCache(30 << 20);
    retainState(shared, "type/small", 100, 0);
    List<String> largeIds = IntStream.range(0, 100).mapToObj(index -> "type/" + index).toList();

    largeIds.forEach(streamId -> retainState(shared, streamId, 1 << 20, 0));
    assertThat(largeIds)
        .filteredOn(streamId -> shared.findStream(streamId) != null)
        .containsExactly("type/0");

    retainState(shared, "type/1", 1 << 20, Duration.ofSeconds(30).toNanos());
    assertThat(largeIds)
        .filteredOn(streamId -> shared.findStream(streamId) != null)
        .containsExactly("type/1");
    assertThat(shared.findStream("type/small")).isNotNull();
  }

  @Test
  void workflowLeavesTheCacheWhenItClosesAndReturnsWhenItIsLoaded() {
    CachedStream stream = useStream("type/closed", 0);
    StreamHead closed =
        StreamHead.newBuilder().setNextPosition(2).setStatus(StreamStatus.STREAM_COMPLETED).build();
    stream.advanceHead(closed, ByteString.EMPTY, List::of);
    cache.retainStream(stream, 0);
    assertThat(cache.findStream("type/closed")).isNull();

    CachedStream loaded = cache.getOrCreateStream("type/closed");
    loaded.replaceHead(closed);
    cache.retainStream(loaded, 0);
    assertThat(cache.findStream("type/closed")).isSameAs(loaded);
  }

  @Test
  void idleStreamExpires() {
    useStream("type/idle", 0);
    useStream("type/active", ReleaseCache.IDLE_TIMEOUT.toNanos() + 1);

    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> assertThat(cache.findStream("type/idle")).isNull());
    assertThat(cache.findStream("type/active")).isNotNull();
  }

  private static void retainState(
      StreamCache target, String streamId, long stateBytes, long nowNanos) {
    CachedStream stream = target.getOrCreateStream(streamId);
    stream.replaceHead(StreamHead.newBuilder().setNextPosition(1).build());
    stream.addState(
        new HydratedState(
            ByteString.copyFromUtf8("release"),
            WorkflowInstance.createEmpty(streamId),
            stateBytes));
    target.retainStream(stream, nowNanos);
  }

  private CachedStream useStream(String streamId, long nowNanos) {
    CachedStream stream = cache.getOrCreateStream(streamId);
    stream.replaceHead(StreamHead.newBuilder().setNextPosition(1).build());
    cache.retainStream(stream, nowNanos);
    return stream;
  }
}
