package io.pinlog.worker.stream;

import io.pinlog.api.Slots;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the {@link StreamMachine} of each operation. The store's admission queue and the task
 * quotas bound the operations, so none is refused here. Thread-safe, and no method blocks.
 */
final class StreamScheduler {
  private static final long MAX_BACKLOG_PRIORITY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MIN_BACKLOG_STREAM_COUNT = 4;

  final StreamServices services;
  final StreamCache cache;
  final BatchWindows windows;
  final HandoffWaiters handoffWaiters = new HandoffWaiters();

  // A stream has an entry exactly while it has operations.
  private final ConcurrentHashMap<String, StreamMachine> machines = new ConcurrentHashMap<>(4096);

  StreamScheduler(StreamServices services, StreamCache cache) {
    this.services = services;
    this.cache = cache;
    windows =
        new BatchWindows(
            services.watchdog().getStepExecutor(),
            services.watchdog().getHeapShareBytes(),
            BatchWindows.DEFAULT_PERIOD);
  }

  void submitOperation(OwnedPartition partition, String streamId, Operation operation) {
    submitOperation(partition, streamId, Slots.computeSlot(streamId), operation);
  }

  void submitOperation(OwnedPartition partition, String streamId, int slot, Operation operation) {
    StreamMachine created = new StreamMachine(this, streamId, slot, partition);
    StreamMachine machine =
        machines.compute(
            streamId,
            (_, existing) ->
                (existing != null ? existing : created).addOperation(partition, operation));
    if (created.equals(machine)) {
      machine.scheduleBatch();
    }
  }

  /** Removes the stream's machine unless it has more operations, and returns whether it has. */
  boolean retainMachine(String streamId) {
    return machines.computeIfPresent(
            streamId, (_, machine) -> machine.hasQueuedOperations() ? machine : null)
        != null;
  }

  /** Returns whether many streams have requests queued just after the assignment of a partition. */
  boolean hasFailoverBacklog(OwnedPartition partition) {
    return partition.getEnvironment().getNanoTime() - partition.getAssignedNanos()
            < MAX_BACKLOG_PRIORITY_NANOS
        && machines.size() >= MIN_BACKLOG_STREAM_COUNT;
  }
}
