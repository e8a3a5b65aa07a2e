package io.pinlog.worker.task;

import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.Task;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which due tasks of one partition may run. Not thread-safe.
 *
 * <p>There is one quota for each effect handler, or each stream type's timers or signals, in each
 * {@link TaskQueue}, and another for their large tasks. A quota without a running task admits a
 * task of any size. Further large tasks also need the worker's {@link LargeTaskBudget}.
 *
 * <p>A scan lists the oldest tasks first, and a retry keeps its due time. So a quota that has
 * refused a retry admits retries in rounds: those whose backoff ends after the start of a round
 * wait until a full scan has admitted all earlier ones.
 */
final class TaskQuotas {
  private static final int TASK_OVERHEAD_BYTES = 4 << 10;
  private static final int MAX_SMALL_TASK_BYTES = 4 << 10;

  /** The weight of a stream's running tasks from which its next ones are {@code BULK}. */
  private static final long STREAM_SHARE_BYTES = 8 * TASK_OVERHEAD_BYTES;

  private record QuotaKey(
      String streamType, TaskKind kind, String effectName, TaskQueue queue, boolean isLarge) {}

  private record StreamKey(String streamId, TaskKind kind, String effectName) {}

  private static final class Quota {
    long usedBytes;
    boolean hasRefusedTask;
    @Nullable Long roundStartNanos;
    // Both describe the time since the end of the previous full scan.
    boolean hasRefusedCurrentRound;
    boolean hasRefusedNextRound;
  }

  /** What one running task holds. */
  record Admission(Task task, TaskQueue queue, long budgetBytes) {}

  private final LargeTaskBudget budget;
  private final Map<QuotaKey, Quota> quotas = new HashMap<>();
  private final Map<StreamKey, Long> streamBytes = new HashMap<>();

  TaskQuotas(LargeTaskBudget budget) {
    this.budget = budget;
  }

  /**
   * Returns null if {@code task} must stay in the store. {@code backoffEndNanos} is null for a
   * first attempt.
   */
  @Nullable Admission admitTask(
      Task task, TaskQueue requestedQueue, @Nullable Long backoffEndNanos, long nowNanos) {
    StreamKey stream = createStreamKey(task);
    TaskQueue queue =
        streamBytes.getOrDefault(stream, 0L) >= STREAM_SHARE_BYTES
            ? TaskQueue.BULK
            : requestedQueue;
    Quota quota = getQuota(task, queue);
    if (backoffEndNanos != null
        && quota.roundStartNanos != null
        && backoffEndNanos - quota.roundStartNanos > 0) {
      quota.hasRefusedTask = true;
      quota.hasRefusedNextRound = true;
      return null;
    }
    long budgetBytes = isLarge(task) && quota.usedBytes > 0 ? task.getSerializedSize() : 0;
    if (quota.usedBytes >= queue.quotaBytes
        || (budgetBytes > 0 && !budget.tryReserve(queue, budgetBytes))) {
      quota.hasRefusedTask = true;
      if (backoffEndNanos != null) {
        quota.hasRefusedCurrentRound = true;
        if (quota.roundStartNanos == null) {
          quota.roundStartNanos = nowNanos;
        }
      }
      return null;
    }
    quota.usedBytes += computeQuotaBytes(task);
    streamBytes.merge(stream, computeWeight(task), Long::sum);
    return new Admission(task, queue, budgetBytes);
  }

  /** Returns whether a scan should now look for the tasks that the quota has refused. */
  boolean releaseTask(Admission admission) {
    Task task = admission.task();
    budget.releaseBytes(admission.budgetBytes());
    long weight = computeWeight(task);
    streamBytes.computeIfPresent(
        createStreamKey(task), (_, usedBytes) -> usedBytes == weight ? null : usedBytes - weight);
    Quota quota = getQuota(task, admission.queue());
    quota.usedBytes -= computeQuotaBytes(task);
    if (quota.hasRefusedTask && quota.usedBytes < admission.queue().quotaBytes / 2) {
      quota.hasRefusedTask = false;
      return true;
    }
    return false;
  }

  /** Ends each round of retries that is complete. Returns whether retries wait for the next. */
  boolean finishFullScan(long nowNanos) {
    boolean startedRound = false;
    for (Quota quota : quotas.values()) {
      if (!quota.hasRefusedCurrentRound) {
        quota.roundStartNanos = quota.hasRefusedNextRound ? nowNanos : null;
        startedRound |= quota.hasRefusedNextRound;
      }
      quota.hasRefusedCurrentRound = false;
      quota.hasRefusedNextRound = false;
    }
    return startedRound;
  }

  /** Returns the heap that {@code task} and its thread need. */
  static long computeWeight(Task task) {
    return (long) task.getSerializedSize() + TASK_OVERHEAD_BYTES;
  }

  private static long computeQuotaBytes(Task task) {
    return isLarge(task) ? TASK_OVERHEAD_BYTES : computeWeight(task);
  }

  private static boolean isLarge(Task task) {
    return task.getSerializedSize() > MAX_SMALL_TASK_BYTES;
  }

  private Quota getQuota(Task task, TaskQueue queue) {
    return quotas.computeIfAbsent(
        new QuotaKey(
            StreamIds.getType(task.getStreamId()),
            TaskKind.getKind(task),
            getEffectName(task),
            queue,
            isLarge(task)),
        _ -> new Quota());
  }

  private static StreamKey createStreamKey(Task task) {
    return new StreamKey(task.getStreamId(), TaskKind.getKind(task), getEffectName(task));
  }

  private static String getEffectName(Task task) {
    return switch (TaskKind.getKind(task)) {
      case EFFECT -> task.getDecision().getName();
      case TIMER, SIGNAL, CHILD, PARENT -> "";
    };
  }
}
