package io.pinlog.worker.stream;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.worker.logic.StepExecutor;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs each stream's operations serially, one {@link StreamBatch} at a time. Operations that arrive
 * during an append form the next batch. Thread-safe, and no method blocks.
 */
final class StreamScheduler {

  private static final int OPERATION_OVERHEAD_BYTES = 1024;
  private static final int MAX_QUEUE_LENGTH = 8192;

  /** How long after the assignment of a partition the limiter applies (journal/failover.md). */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(15).toNanos();

  /** The assumed time that the first requests of a new partition have waited in their clients. */
  private static final long ELECTION_NANOS = Duration.ofSeconds(1).toNanos();

  // On 4 cores, 384 reduced the throughput.
  private static final int MAX_RECOVERY_BATCH_COUNT =
      Math.max(1024, 256 * Runtime.getRuntime().availableProcessors());

  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(3);

  private static final long MAX_BACKLOG_PRIORITY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MIN_BACKLOG_STREAM_COUNT = 4;
  private static final long NOT_RECOVERING = Long.MAX_VALUE;

  // A stream has an entry exactly while it has a batch that is running or waiting to start.
  private final ConcurrentHashMap<String, StreamQueue> queues = new ConcurrentHashMap<>(4096);
  private final AtomicLong admittedBytes = new AtomicLong();
  private final AtomicLong recoveryEndNanos = new AtomicLong(Long.MIN_VALUE);
  private final BatchLimiter limiter = new BatchLimiter(MAX_RECOVERY_BATCH_COUNT, PERMIT_TIMEOUT);
  private final HandoffWaiters handoffWaiters = new HandoffWaiters();
  private final StreamServices services;
  private final StreamCache cache;
  private final StepExecutor executor;
  private final long maxBytes;

  StreamScheduler(StreamServices services, StreamCache cache, long maxBytes) {
    this.services = services;
    this.cache = cache;
    this.executor = services.watchdog().getStepExecutor();
    this.maxBytes = maxBytes;
  }

  /** Queues {@code operation}, or fails it with {@code OVERLOADED}. */
  void submitOperation(
      OwnedPartition partition, String streamId, Operation operation, int payloadBytes) {
    long byteCount = (long) payloadBytes + OPERATION_OVERHEAD_BYTES;
    StreamQueue created = new StreamQueue(streamId, partition);
    try {
      StreamQueue queue =
          queues.compute(
              streamId,
              (_, existing) ->
                  (existing != null ? existing : created)
                      .addOperation(partition, operation, byteCount));
      if (created.equals(queue)) {
        queue.scheduleBatch();
      }
    } catch (PinlogException e) {
      operation.result().completeExceptionally(e);
    }
  }

  /** Returns whether many streams have requests queued just after the assignment of a partition. */
  boolean hasFailoverBacklog(OwnedPartition partition) {
    return partition.getEnvironment().getNanoTime() - partition.getAssignedNanos()
            < MAX_BACKLOG_PRIORITY_NANOS
        && queues.size() >= MIN_BACKLOG_STREAM_COUNT;
  }

  /** Returns {@link #NOT_RECOVERING} unless any partition has been assigned recently. */
  private long computeArrivalNanos(OwnedPartition partition) {
    long nowNanos = partition.getEnvironment().getNanoTime();
    long partitionAgeNanos = nowNanos - partition.getAssignedNanos();
    if (partitionAgeNanos < RECOVERY_NANOS) {
      recoveryEndNanos.accumulateAndGet(partition.getAssignedNanos() + RECOVERY_NANOS, Math::max);
    }
    return nowNanos < recoveryEndNanos.get()
        ? nowNanos - Math.max(0, ELECTION_NANOS - partitionAgeNanos)
        : NOT_RECOVERING;
  }

  /** Each batch waits for its partition's handoff, then for a permit, then for the executor. */
  private final class StreamQueue implements StreamBatch.Source, HandoffWaiters.Waiter, Runnable {
    private final String streamId;

    // The next batch. Written under this object's lock.
    private List<Operation> operations = new ArrayList<>(0);
    private long byteCount;
    private volatile OwnedPartition partition;
    private volatile long arrivalNanos;
    // This many of the first operations were queued for a partition that has been revoked.
    private int revokedCount;

    // The current batch.
    private List<Operation> batchOperations = List.of();
    private OwnedPartition batchPartition;
    private long batchByteCount;
    private int batchRevokedCount;
    private boolean hasPermit;

    StreamQueue(String streamId, OwnedPartition partition) {
      this.streamId = streamId;
      this.partition = partition;
      this.batchPartition = partition;
    }

    /**
     * A stream may queue a quarter of the free capacity, so hot streams are refused before others.
     */
    synchronized StreamQueue addOperation(
        OwnedPartition current, Operation operation, long operationBytes) {
      long freeBytes = maxBytes - admittedBytes.get();
      if (byteCount >= freeBytes / 4 || operations.size() >= MAX_QUEUE_LENGTH) {
        throw new PinlogException(
            ErrorCode.OVERLOADED,
            "Stream %s has %d queued requests, and the worker's queues have %d of %d bytes free"
                .formatted(streamId, operations.size(), Math.max(freeBytes, 0), maxBytes));
      }
      if (operations.isEmpty()) {
        arrivalNanos = computeArrivalNanos(current);
      }
      operations.add(operation);
      byteCount += operationBytes;
      if (!current.equals(partition) && !current.isRevoked()) {
        partition = current;
        revokedCount = operations.size() - 1;
      }
      admittedBytes.addAndGet(operationBytes);
      return this;
    }

    void scheduleBatch() {
      OwnedPartition current = partition;
      if (!current.isHandoffPending()) {
        onHandoffEnded(null);
        return;
      }
      try {
        handoffWaiters.addWaiter(current, this);
      } catch (OutOfMemoryError e) {
        takeBatch();
        failBatch(e);
      }
    }

    @Override
    public void onHandoffEnded(@Nullable PinlogException failure) {
      if (failure != null) {
        takeBatch();
        failBatch(failure);
        return;
      }
      try {
        if (arrivalNanos == NOT_RECOVERING) {
          executor.execute(this);
        } else {
          limiter.acquirePermit(
              partition.getEnvironment(),
              arrivalNanos,
              () -> {
                hasPermit = true;
                executor.execute(this);
              });
        }
      } catch (OutOfMemoryError e) {
        takeBatch();
        failBatch(e);
      }
    }

    @Override
    public void run() {
      StreamBatch batch;
      try {
        takeBatch();
        batchPartition.checkNotRevoked();
        failRevokedOperations();
        batch = new StreamBatch(services, cache, batchPartition, streamId, batchOperations, this);
      } catch (PinlogException | OutOfMemoryError e) {
        failBatch(e);
        return;
      }
      batch.startBatch();
    }

    /** Takes nothing unless the queue holds only external signals. */
    @Override
    public synchronized List<Operation.Step> takeQueuedSignals() {
      List<Operation.Step> signals = new ArrayList<>();
      for (Operation operation : operations) {
        if (!(operation instanceof Operation.Step step)
            || step.task() != null
            || !partition.equals(batchPartition)) {
          return List.of();
        }
        signals.add(step);
      }
      batchOperations.addAll(signals);
      batchByteCount += byteCount;
      operations.clear();
      byteCount = 0;
      return signals;
    }

    @Override
    public void endBatch() {
      admittedBytes.addAndGet(-batchByteCount);
      batchByteCount = 0;
      batchOperations = List.of();
      if (hasPermit) {
        hasPermit = false;
        limiter.releasePermit();
      }
      if (queues.computeIfPresent(streamId, (_, queue) -> queue.isEmpty() ? null : queue) != null) {
        scheduleBatch();
      }
    }

    private synchronized boolean isEmpty() {
      return operations.isEmpty();
    }

    private synchronized void takeBatch() {
      List<Operation> next = new ArrayList<>(0);
      batchOperations = operations;
      batchPartition = partition;
      batchByteCount = byteCount;
      batchRevokedCount = revokedCount;
      revokedCount = 0;
      operations = next;
      byteCount = 0;
    }

    /** Their clients have retried them, and another owner may have rejected such a retry. */
    private void failRevokedOperations() {
      if (batchRevokedCount > 0) {
        List<Operation> revoked = batchOperations.subList(0, batchRevokedCount);
        StreamBatch.failOperations(
            streamId,
            revoked,
            new PinlogException(
                ErrorCode.NOT_LEADER,
                "Stream %s: its partition was reassigned while the request was queued"
                    .formatted(streamId)));
        revoked.clear();
      }
    }

    private void failBatch(Throwable error) {
      try {
        StreamBatch.failOperations(streamId, batchOperations, error);
      } finally {
        endBatch();
      }
    }
  }
}
