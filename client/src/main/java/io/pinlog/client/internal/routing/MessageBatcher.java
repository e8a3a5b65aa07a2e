package io.pinlog.client.internal.routing;

import io.pinlog.api.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Coalesces items from any thread into batches for one gRPC stream. A batch is whatever has been
 * queued when the executor runs, so batches grow with load. The caller bounds the queue by
 * admitting a bounded number of requests.
 */
public final class MessageBatcher<T> {
  /** The largest item that fits in one message together with its envelope. */
  public static final int MAX_ITEM_BYTES = Protocol.MAX_MESSAGE_BYTES - 1024;

  static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int ITEM_OVERHEAD_BYTES = 16;

  private final Queue<T> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final Executor executor;
  private final ToIntFunction<T> sizeFunction;
  private final BooleanSupplier readiness;
  private final Consumer<List<T>> sink;
  private boolean lastBatchFull;
  private boolean deferred;

  /**
   * Creates a batcher that calls {@code readiness} and {@code sink} on {@code executor}, which must
   * run one task at a time. Call {@link #scheduleFlush} whenever {@code readiness} becomes true.
   */
  public MessageBatcher(
      Executor executor,
      ToIntFunction<T> sizeFunction,
      BooleanSupplier readiness,
      Consumer<List<T>> sink) {
    this.executor = executor;
    this.sizeFunction = sizeFunction;
    this.readiness = readiness;
    this.sink = sink;
  }

  public void addItem(T item) {
    queue.add(item);
    scheduleFlush();
  }

  public void addItems(List<T> items) {
    queue.addAll(items);
    scheduleFlush();
  }

  public void scheduleFlush() {
    if (!flushScheduled.get() && flushScheduled.compareAndSet(false, true)) {
      executor.execute(this::flushBatch);
    }
  }

  /**
   * Lets the next batch grow until {@code timer} runs its task. Call it from the sink. It has no
   * effect if the sink's batch is full.
   */
  public void deferNextBatch(Executor timer) {
    if (!lastBatchFull) {
      deferred = true;
      flushScheduled.set(true);
      timer.execute(
          () -> {
            deferred = false;
            flushBatch();
          });
    }
  }

  /** Returns whether items wait for the timer of {@link #deferNextBatch}. */
  boolean isDeferred() {
    return deferred;
  }

  public boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Removes and returns the unsent items that match {@code filter}. Call it on the executor. */
  public List<T> removeItems(Predicate<T> filter) {
    List<T> removed = new ArrayList<>();
    queue.removeIf(item -> filter.test(item) && removed.add(item));
    return removed;
  }

  /** Sends one batch per task, so that a busy stream does not starve its event loop. */
  private void flushBatch() {
    if (deferred) {
      return;
    }
    flushScheduled.set(false);
    if (queue.isEmpty() || !readiness.getAsBoolean()) {
      return;
    }
    List<T> batch = new ArrayList<>();
    long batchBytes = 0;
    for (T item = queue.peek(); item != null; item = queue.peek()) {
      batchBytes += (long) sizeFunction.applyAsInt(item) + ITEM_OVERHEAD_BYTES;
      lastBatchFull = batchBytes > MAX_BATCH_BYTES;
      if (lastBatchFull && !batch.isEmpty()) {
        scheduleFlush();
        break;
      }
      batch.add(queue.remove());
    }
    sink.accept(batch);
  }
}
