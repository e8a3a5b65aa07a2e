package io.pinlog.worker.task;

import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectQueuePage;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadEffectQueueRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.UpdateEffectCommand;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the changes of one partition's remote effects, and keeps an {@link EffectQueue} for each
 * handler that has queued ones. Thread-safe.
 */
final class RemoteTasks {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  final OwnedPartition partition;
  final EffectRunner effects;
  final RequestExecutor cluster;

  /** Reaches only this node, which refuses once it is deposed. */
  final StoreClient localStore;

  private final Consumer<Task> scheduler;

  // Guarded by this.
  private final Map<EffectName, EffectQueue> queues = new HashMap<>();

  /** {@code scheduler} makes a task run at its due time, and does not block. */
  RemoteTasks(
      OwnedPartition partition,
      EffectRunner effects,
      RequestExecutor cluster,
      StoreClient localStore,
      Consumer<Task> scheduler) {
    this.partition = partition;
    this.effects = effects;
    this.cluster = cluster;
    this.localStore = localStore;
    this.scheduler = scheduler;
  }

  /**
   * Starts the queues that the store has. Call it after each handoff, whatever the feature level:
   * this node may learn of a finalization later than the previous leader. It does not block.
   */
  void resumeQueues() {
    partition.startThread(
        () -> {
          while (!partition.isRevoked()) {
            try {
              readQueue(ReadEffectQueueRequest.newBuilder())
                  .getQueuesList()
                  .forEach(effect -> wakeQueue(effect, Long.MAX_VALUE, /* rewinds= */ false));
              return;
            } catch (PinlogException e) {
              partition.getEnvironment().sleepFor(RETRY_DELAY);
            }
          }
        });
  }

  EffectQueuePage readQueue(ReadEffectQueueRequest.Builder request) {
    return Futures.await(localStore.readEffectQueue(partition.getGroupId(), request.build()));
  }

  /**
   * Stores {@code next} unless {@code task} has changed, and blocks until the outcome is known.
   * Returns the stored task, or nothing if it has finished.
   */
  Optional<Task> replaceTask(Task task, Task next) throws InterruptedException {
    return replaceTask(task, next, /* queuesStep= */ false);
  }

  /** {@code queuesStep} is described in {@link UpdateEffectCommand}. */
  Optional<Task> replaceTask(Task task, Task next, boolean queuesStep) throws InterruptedException {
    UpdateEffectCommand command =
        UpdateEffectCommand.newBuilder()
            .setTask(next.toBuilder().clearDecision())
            .setExpectedFailedCount(task.getAttempts().getFailedCount())
            .setApplication(
                Tasks.isQueued(next)
                    ? getDeployment(EffectRequests.getName(task)).getApplication()
                    : "")
            .setOwner(partition.getOwner())
            .setQueuesStep(queuesStep)
            .build();
    Task stored = executeUpdate(command);
    if (stored.getTaskId().isEmpty()) {
      return Optional.empty();
    } else if (Tasks.isQueued(stored)) {
      wakeQueue(
          EffectRequests.getName(stored),
          stored.getRemote().getGeneration(),
          /* rewinds= */ stored.getRemote().getFormerQueueIndex() != 0);
    } else {
      scheduler.accept(stored);
    }
    return Optional.of(stored);
  }

  private Task executeUpdate(UpdateEffectCommand command) throws InterruptedException {
    boolean mayHaveExecuted = false;
    while (true) {
      try {
        return Futures.await(localStore.updateEffect(command));
      } catch (PinlogException e) {
        partition.checkNotRevoked();
        if (e.getCode() == ErrorCode.DISK_FULL && mayHaveExecuted) {
          throw new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e);
        } else if (!e.isRetryable() || e.getCode() == ErrorCode.DISK_FULL) {
          throw e;
        }
        mayHaveExecuted |= e.getCode() == ErrorCode.UNAVAILABLE;
        partition.getEnvironment().sleepFor(RETRY_DELAY);
      }
    }
  }

  Deployment getDeployment(EffectName effect) {
    return partition.awaitApplication(effect.getStreamType()).deployment();
  }

  synchronized @Nullable EffectQueue findQueue(EffectName effect) {
    return queues.get(effect);
  }

  /** Ends {@code queue}, unless it has been woken since it had {@code wakeupCount}. */
  synchronized boolean removeQueue(EffectName effect, EffectQueue queue, long wakeupCount) {
    return queue.getWakeupCount() == wakeupCount && queues.remove(effect, queue);
  }

  private synchronized void wakeQueue(EffectName effect, long generation, boolean rewinds) {
    EffectQueue queue = queues.get(effect);
    if (queue == null) {
      queue = new EffectQueue(this, effect);
      queues.put(effect, queue);
      partition.startThread(queue::runRounds);
    }
    queue.wakeUp(generation, rewinds);
  }
}
