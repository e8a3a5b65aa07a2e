package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.logic.CallAbandonedError;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs each stream's operations serially, on a virtual thread that exists while the stream's queue
 * is not empty. Operations that arrive during an append form the next batch. Thread-safe.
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

  private static final class StreamQueue {
    // Guarded by the map's lock for the stream.
    final List<Operation> operations = new ArrayList<>(2);
    long byteCount;
    OwnedPartition partition;
    // Set with the first operation, if that arrives during recovery.
    volatile @Nullable Runnable permitAcquirer;

    StreamQueue(OwnedPartition partition) {
      this.partition = partition;
    }
  }

  // A stream has an entry exactly while its thread runs.
  private final ConcurrentHashMap<String, StreamQueue> queues = new ConcurrentHashMap<>(4096);
  private final AtomicLong admittedBytes = new AtomicLong();
  private final AtomicLong recoveryEndNanos = new AtomicLong(Long.MIN_VALUE);
  private final BatchLimiter limiter = new BatchLimiter(MAX_RECOVERY_BATCH_COUNT, PERMIT_TIMEOUT);
  private final StreamServices services;
  private final StreamCache cache;
  private final long maxBytes;

  StreamScheduler(StreamServices services, StreamCache cache, long maxBytes) {
    this.services = services;
    this.cache = cache;
    this.maxBytes = maxBytes;
  }

  /** Queues {@code operation}, or fails it with {@code OVERLOADED}. It does not block. */
  void submitOperation(
      OwnedPartition partition, String streamId, Operation operation, int payloadBytes) {
    long byteCount = (long) payloadBytes + OPERATION_OVERHEAD_BYTES;
    StreamQueue created = new StreamQueue(partition);
    try {
      StreamQueue queue =
          queues.compute(
              streamId,
              (key, existing) -> {
                StreamQueue target = existing != null ? existing : created;
                checkCapacity(streamId, target);
                if (target.operations.isEmpty()) {
                  target.permitAcquirer = createPermitAcquirer(partition);
                }
                target.operations.add(operation);
                target.byteCount += byteCount;
                if (!partition.isRevoked()) {
                  target.partition = partition;
                }
                admittedBytes.addAndGet(byteCount);
                return target;
              });
      if (created.equals(queue)) {
        startThread(streamId);
      }
    } catch (PinlogException e) {
      operation.result().completeExceptionally(e);
    }
  }

  /**
   * A stream may queue a quarter of the free capacity, so hot streams are refused before others.
   */
  private void checkCapacity(String streamId, StreamQueue queue) {
    long freeBytes = maxBytes - admittedBytes.get();
    if (queue.byteCount >= freeBytes / 4 || queue.operations.size() >= MAX_QUEUE_LENGTH) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "Stream %s has %d queued requests, and the worker's queues have %d of %d bytes free"
              .formatted(streamId, queue.operations.size(), Math.max(freeBytes, 0), maxBytes));
    }
  }

  /** Returns null unless the worker is recovering from the assignment of any partition. */
  private @Nullable Runnable createPermitAcquirer(OwnedPartition partition) {
    WorkerEnvironment environment = partition.getEnvironment();
    long nowNanos = environment.getNanoTime();
    long partitionAgeNanos = nowNanos - partition.getAssignedNanos();
    if (partitionAgeNanos < RECOVERY_NANOS) {
      recoveryEndNanos.accumulateAndGet(partition.getAssignedNanos() + RECOVERY_NANOS, Math::max);
    }
    long arrivalNanos = nowNanos - Math.max(0, ELECTION_NANOS - partitionAgeNanos);
    return nowNanos < recoveryEndNanos.get()
        ? () -> limiter.acquirePermit(environment, arrivalNanos)
        : null;
  }

  private void startThread(String streamId) {
    try {
      Thread.startVirtualThread(() -> drainQueue(streamId));
    } catch (OutOfMemoryError e) {
      abandonQueue(streamId, e);
    }
  }

  private void drainQueue(String streamId) {
    try {
      boolean ownsQueue = true;
      while (ownsQueue) {
        ownsQueue = runNextBatch(streamId);
      }
    } catch (OutOfMemoryError e) {
      abandonQueue(streamId, e);
    }
  }

  /** Returns false if the queue was empty, or another thread has taken it over. */
  private boolean runNextBatch(String streamId) {
    Runnable permitAcquirer = requireNonNull(queues.get(streamId)).permitAcquirer;
    if (permitAcquirer != null) {
      permitAcquirer.run();
    }
    try {
      StreamQueue batch = takeBatch(streamId);
      return batch != null && completeBatch(streamId, batch, createStepRunner(streamId, batch));
    } finally {
      if (permitAcquirer != null) {
        limiter.releasePermit();
      }
    }
  }

  private StepRunner createStepRunner(String streamId, StreamQueue batch) {
    return new StepRunner(
        services.watchdog(),
        runner ->
            Thread.startVirtualThread(
                () -> {
                  if (completeBatch(streamId, batch, runner)) {
                    drainQueue(streamId);
                  }
                }));
  }

  /** Returns false if another thread has taken over the batch and the queue. */
  private boolean completeBatch(String streamId, StreamQueue batch, StepRunner stepRunner) {
    try {
      runBatch(streamId, batch, stepRunner);
    } catch (CallAbandonedError e) {
      return false;
    } catch (RuntimeException | Error e) {
      admittedBytes.addAndGet(-batch.byteCount);
      failOperations(streamId, batch.operations, e);
      return true;
    }
    admittedBytes.addAndGet(-batch.byteCount);
    return true;
  }

  /** Removes a queue that has lost its thread, so that the next operation starts another. */
  private void abandonQueue(String streamId, OutOfMemoryError error) {
    StreamQueue queue = requireNonNull(queues.remove(streamId));
    admittedBytes.addAndGet(-queue.byteCount);
    failOperations(streamId, queue.operations, error);
  }

  /**
   * Replaces the stream's queue with an empty one, or removes it and returns null if it is empty.
   */
  private @Nullable StreamQueue takeBatch(String streamId) {
    StreamQueue batch = queues.get(streamId);
    StreamQueue next =
        queues.computeIfPresent(
            streamId,
            (key, queue) -> queue.operations.isEmpty() ? null : new StreamQueue(queue.partition));
    return next == null ? null : batch;
  }

  /** Moves the stream's queue into its running batch, if it holds only external signals. */
  private List<Operation.Step> moveQueuedSignals(String streamId, StreamQueue batch) {
    List<Operation.Step> signals = new ArrayList<>();
    queues.computeIfPresent(
        streamId,
        (key, queue) -> {
          for (Operation operation : queue.operations) {
            if (!(operation instanceof Operation.Step step)
                || step.task() != null
                || !queue.partition.equals(batch.partition)) {
              signals.clear();
              return queue;
            }
            signals.add(step);
          }
          StreamQueue emptyQueue = new StreamQueue(queue.partition);
          batch.operations.addAll(signals);
          batch.byteCount += queue.byteCount;
          return emptyQueue;
        });
    return signals;
  }

  /** The operations of a batch are concurrent, so grouping them by kind is linearizable. */
  private void runBatch(String streamId, StreamQueue batch, StepRunner stepRunner) {
    CachedStream stream = cache.getOrCreateStream(streamId);
    StreamSession session = new StreamSession(services, batch.partition, stream, stepRunner);
    List<Operation.Step> steps = new ArrayList<>(batch.operations.size());
    List<Operation.Query> queries = new ArrayList<>();
    for (Operation operation : batch.operations) {
      if (operation.result().isDone()) {
        continue;
      }
      switch (operation) {
        case Operation.Step step -> steps.add(step);
        case Operation.Query query -> queries.add(query);
        case Operation.Action<?> action ->
            runOperations(streamId, List.of(action), () -> action.runBody(session));
      }
    }
    runOperations(
        streamId,
        steps,
        () ->
            new StepBatch(session, steps, () -> moveQueuedSignals(streamId, batch)).executeSteps());
    runOperations(
        streamId,
        queries,
        () -> {
          GetWorkflowResponse response =
              session.runOperation(() -> StreamActions.getWorkflow(session));
          queries.forEach(query -> query.result().complete(response));
        });
    cache.retainStream(stream);
  }

  private static void runOperations(
      String streamId, List<? extends Operation> operations, Runnable body) {
    try {
      if (!operations.isEmpty()) {
        body.run();
      }
    } catch (PinlogException e) {
      failOperations(streamId, operations, e);
    }
  }

  private static void failOperations(
      String streamId, List<? extends Operation> operations, Throwable error) {
    PinlogException failure =
        error instanceof OutOfMemoryError
            ? new PinlogException(
                ErrorCode.UNAVAILABLE, "Stream " + streamId + ": the worker is out of memory")
            : PinlogException.from(error);
    operations.forEach(operation -> operation.result().completeExceptionally(failure));
  }
}
