package io.pinlog.server.limits;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Keeps the large requests and responses of HTTP and the public gRPC services from delaying small
 * ones. Small messages have a budget of their own. Large requests are read at a bounded rate and
 * take turns, because every partition's commits queue behind their bytes on the same threads,
 * connections and disks. Thread-safe.
 */
public final class RequestBudgets {
  /** A request of this size is large. */
  public static final int MIN_PACED_BYTES = 256 << 10;

  /** A signal up to this size is parsed and dispatched on its event loop. */
  public static final int MAX_INLINE_BYTES = 16 << 10;

  private static final int MAX_SMALL_BYTES = 64 << 10;
  private static final int MAX_UNPACED_READ_BYTES = 2 << 20;
  private static final int MAX_READ_KEY_COUNT = 4096;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int MAX_EXECUTING_BYTES = Math.min(CORE_COUNT, 8) << 20;

  /** 16 MiB/s for each core. */
  private static final long NANOS_PER_READ_BYTE = Math.ceilDiv(60, CORE_COUNT);

  /** An older request is probably blocked, so it stops counting against the others. */
  private static final long TURN_TIMEOUT_MS = 5000;

  /** A turn is extended by as much as it has exceeded this, so that the queues behind it drain. */
  private static final long TARGET_TURN_NANOS = 100_000_000;

  private final MemoryBudget smallBudget;
  private final MemoryBudget largeBudget;
  private final FairBudget reservations;
  private final FairBudget waits;
  private final Semaphore executingBytes = new Semaphore(MAX_EXECUTING_BYTES, true);
  private final Map<String, Integer> largeReadBytes =
      CacheBuilder.newBuilder().maximumSize(MAX_READ_KEY_COUNT).<String, Integer>build().asMap();

  /** Limits each read key or stream type to one turn in the queue of {@link #executingBytes}. */
  private final LoadingCache<String, Semaphore> queuedBytesByKey =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new Semaphore(MAX_EXECUTING_BYTES, true)));

  // Guarded by this.
  private final Map<String, Long> reservedBytesByType = new HashMap<>();
  private long nextReadNanos = System.nanoTime();

  public RequestBudgets(
      MemoryBudget smallBudget,
      MemoryBudget largeBudget,
      FairBudget reservations,
      FairBudget waits) {
    this.reservations = reservations;
    this.waits = waits;
    this.smallBudget = smallBudget;
    this.largeBudget = largeBudget;
  }

  public FairBudget getReservations() {
    return reservations;
  }

  FairBudget getWaits() {
    return waits;
  }

  public MemoryBudget selectBudget(long messageBytes) {
    return messageBytes <= MAX_SMALL_BYTES ? smallBudget : largeBudget;
  }

  /** Returns whether the large bodies of {@code streamType} have reserved half of their budget. */
  public synchronized boolean isShareExhausted(String streamType) {
    return reservedBytesByType.getOrDefault(streamType, 0L) >= largeBudget.getLimitBytes() / 2;
  }

  /** Counts a large body until {@link #releaseShare}, or throws {@code OVERLOADED}. */
  public synchronized void reserveShare(String streamType, long bodyBytes) {
    if (isShareExhausted(streamType)) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The large requests for stream type \"%s\" use half of the node's forwarding buffer"
              .formatted(streamType));
    }
    reservedBytesByType.merge(streamType, bodyBytes, Long::sum);
  }

  public synchronized void releaseShare(String streamType, long bodyBytes) {
    reservedBytesByType.merge(streamType, -bodyBytes, Long::sum);
    reservedBytesByType.remove(streamType, 0L);
  }

  /**
   * Returns how long a connection must pause after it has read {@code byteCount} of a large body.
   */
  public synchronized long reserveReadDelayNanos(int byteCount) {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(0, nextReadNanos - nowNanos);
    nextReadNanos = nowNanos + delayNanos + byteCount * NANOS_PER_READ_BYTE;
    return delayNanos;
  }

  /** Returns whether recent reads with {@code readKey} have returned more than an ordinary page. */
  public boolean isReadLarge(String readKey) {
    return largeReadBytes.containsKey(readKey);
  }

  /** A few small responses end the pacing of {@code readKey}. */
  public void recordRead(String readKey, int responseBytes) {
    if (responseBytes <= MAX_UNPACED_READ_BYTES && !isReadLarge(readKey)) {
      return;
    }
    largeReadBytes.compute(
        readKey,
        (_, previousBytes) -> {
          int expectedBytes =
              Math.max(responseBytes, previousBytes == null ? 0 : previousBytes / 8 * 7);
          return expectedBytes > MAX_UNPACED_READ_BYTES ? expectedBytes : null;
        });
  }

  /**
   * Like {@link #executeRequest}, with the size that recent reads with {@code readKey} have had.
   */
  public <T> T executeRead(String readKey, Supplier<T> read, ToIntFunction<T> sizeFunction) {
    int expectedBytes = largeReadBytes.getOrDefault(readKey, 0);
    T response =
        expectedBytes < MIN_PACED_BYTES ? read.get() : executeInTurn(readKey, expectedBytes, read);
    recordRead(readKey, sizeFunction.applyAsInt(response));
    return response;
  }

  /** Blocks for the turn of a request of {@code requestBytes}, and then runs {@code operation}. */
  public <T> T executeRequest(String streamType, int requestBytes, Supplier<T> operation) {
    return requestBytes < MIN_PACED_BYTES
        ? operation.get()
        : executeInTurn(streamType, requestBytes, operation);
  }

  private <T> T executeInTurn(String key, int byteCount, Supplier<T> operation) {
    List<Semaphore> queues = List.of(queuedBytesByKey.getUnchecked(key), executingBytes);
    int permitCount = Math.min(byteCount, MAX_EXECUTING_BYTES);
    queues.forEach(queue -> queue.acquireUninterruptibly(permitCount));
    CompletableFuture<Boolean> turnEnd = new CompletableFuture<>();
    var _ =
        turnEnd
            .completeOnTimeout(true, TURN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .thenRun(() -> queues.forEach(queue -> queue.release(permitCount)));
    long startNanos = System.nanoTime();
    try {
      // Parsing would keep a carrier from the virtual threads of small requests.
      return Futures.await(
          CompletableFuture.supplyAsync(
              operation,
              task -> Thread.ofPlatform().name("pinlog-large-request").daemon().start(task)));
    } finally {
      var _ =
          turnEnd.completeOnTimeout(
              true, System.nanoTime() - startNanos - TARGET_TURN_NANOS, TimeUnit.NANOSECONDS);
    }
  }
}
