package io.pinlog.engine.reset;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The pending tasks of a restored state, each linked to the same decision of the stored history
 * while that is pending too. Not thread-safe.
 *
 * <p>Two decisions are the same only if they have equal bytes, including the due time, and either
 * one position, or the stored one is in a {@code RESET} record, which repeats decisions. No other
 * similarity counts: only the application knows whether two different requests are one payment.
 *
 * <p>A child's link and its start match only together. The link has the type and the data of the
 * start, so a start of the same step with another schema version counts once it has an outcome.
 */
final class RestoredTasks {
  private final String streamId;
  private final NavigableMap<DeliveryId, RestoredTask> tasks = new TreeMap<>(Deliveries.ORDER);
  private final Map<String, RestoredTask> tasksByStoredId = new HashMap<>();
  private final Map<String, RestoredTask> timersByName = new HashMap<>();

  /** The timers that no firing has overtaken, in firing order. */
  private final NavigableSet<RestoredTask> timerQueue =
      new TreeSet<>(
          Comparator.<RestoredTask>comparingLong(timer -> timer.decision.getDueTimeMs())
              .thenComparing(timer -> timer.decisionId, Deliveries.ORDER));

  /** By ID, the first timer of each name that has ended otherwise than by firing in order. */
  private final Map<String, ResetTask> displacedTimers = new LinkedHashMap<>();

  /** By name, the last task that ran or is pending for a discarded decision. Only for the text. */
  private final Map<String, String> discardedTaskDescriptions = new HashMap<>();

  private final SignalOrder signalOrder = new SignalOrder();

  RestoredTasks(String streamId) {
    this.streamId = streamId;
  }

  /** Adds the tasks that are pending at the target, in the order of their decisions. */
  void addTargetTasks(List<Task> storedTasks) {
    int timerIndex = 0;
    for (Task stored : storedTasks) {
      if (Tasks.survivesReset(stored)) {
        continue;
      }
      TaskKind kind = TaskKind.getKind(stored);
      // A timer's ID lacks its index. A negative one keeps the order, and is no other task's.
      int index =
          kind.getOrder() == TaskKind.Order.DUE_TIME
              ? timerIndex++ - storedTasks.size()
              : Tasks.parseDecisionIndex(stored.getTaskId());
      linkTask(addTask(kind, stored.getDecision(), stored.getPosition(), index), stored);
    }
  }

  @Nullable RestoredTask findLinkedTask(String storedTaskId) {
    return tasksByStoredId.get(storedTaskId);
  }

  /** Returns the start of the child of {@code link}, unless it has ended. */
  @Nullable RestoredTask findStart(RestoredTask link) {
    return findNeighbor(link, 1);
  }

  /** Returns the link of the child of {@code start}, unless it has ended. */
  @Nullable RestoredTask findLink(RestoredTask start) {
    return findNeighbor(start, -1);
  }

  private @Nullable RestoredTask findNeighbor(RestoredTask task, int indexOffset) {
    DeliveryId id = task.decisionId;
    return tasks.get(
        RestoredTask.createDecisionId(id.getPosition(), id.getDecisionIndex() + indexOffset));
  }

  /** Follows the last record. Unlinks each start that will not be delivered, and its link. */
  void unlinkLostStarts() {
    for (RestoredTask start : tasks.values()) {
      if (start.decision.getKind() != DecisionKind.START_CHILD) {
        continue;
      }
      if (start.stored != null && !start.stored.getDecision().equals(start.decision)) {
        start.absenceReason =
            "has another schema version than the pending " + start.stored.getTaskId();
        signalOrder.removeSignal(start);
        unlinkPendingTask(start);
      }
      RestoredTask link = findLink(start);
      if (start.stored == null && link != null) {
        unlinkPendingTask(link);
      }
    }
  }

  private void unlinkPendingTask(RestoredTask task) {
    if (task.stored != null) {
      tasksByStoredId.remove(task.stored.getTaskId());
      task.stored = null;
      task.lastStored = null;
    }
  }

  /** Returns the pending tasks in the order of their decisions. */
  Collection<RestoredTask> listTasks() {
    return tasks.values();
  }

  /** Unlinks the tasks that {@code record} ends in the stored history. They stay pending here. */
  void unlinkEndedTasks(StreamRecord record) {
    // A reset lists each signal that it cancels after its receiver has applied it.
    Set<String> appliedTaskIds =
        Deliveries.isDelivered(record)
            ? Set.of(record.getTaskId())
            : Set.copyOf(record.getReset().getIrreversibleTaskIdsList());
    Tasks.deriveChanges(
        streamId,
        record,
        new Tasks.Listener() {
          @Override
          public void putTask(Task task) {
            unlinkTask(task.getTaskId(), record, "was replaced", /* isApplied= */ false);
          }

          @Override
          public void deleteTask(String taskId) {
            boolean hasRun =
                taskId.equals(record.getTaskId()) && record.getKind() != RecordKind.TASK_CANCELLED;
            unlinkTask(
                taskId,
                record,
                hasRun ? "has already run" : "was cancelled",
                appliedTaskIds.contains(taskId));
          }

          @Override
          public void deleteTasks(TaskKind kind) {
            tasksByStoredId.keySet().stream()
                .filter(taskId -> taskId.startsWith(kind.getIdPrefix()))
                .toList()
                .forEach(this::deleteTask);
          }
        });
  }

  private void unlinkTask(
      String storedTaskId, StreamRecord record, String event, boolean isApplied) {
    RestoredTask task = tasksByStoredId.remove(storedTaskId);
    if (task == null) {
      return;
    }
    task.stored = null;
    task.endPosition = record.getPosition();
    task.absenceReason = event + " at position " + record.getPosition();
    if (task.kind.getOrder() == TaskKind.Order.PER_RECEIVER) {
      if (isApplied) {
        removeTask(task);
      } else {
        task.absenceReason = "was refused at position " + record.getPosition();
        signalOrder.removeSignal(task);
      }
    } else if (task.kind.getOnReset() == TaskKind.OnReset.CANCEL && record.getTaskId().isEmpty()) {
      task.absenceReason += ", and may have run";
    }
  }

  /** Ends {@code task}, whose own {@code outcome} the restored state receives. */
  void finishTask(RestoredTask task, StreamRecord outcome) {
    if (outcome.getKind() == RecordKind.TIMER_FIRED) {
      NavigableSet<RestoredTask> earlierTimers = timerQueue.headSet(task, false);
      earlierTimers.forEach(timer -> timer.overtakingPosition = outcome.getPosition());
      earlierTimers.clear();
      if (task.isOvertaken()) {
        String reason =
            "fired at position %d, after the later timer of position %d; the reset keeps that order"
                .formatted(outcome.getPosition(), task.overtakingPosition);
        addDisplacedTimer(task.describeTask(reason).setCanSkip(false), ":late");
      }
    }
    removeTask(task);
  }

  /** Applies the {@code decisions} of the restored state's step for the stored {@code input}. */
  void addDecisions(StreamRecord input, List<Decision> decisions) {
    for (int index = 0; index < decisions.size(); index++) {
      Decision decision = decisions.get(index);
      TaskKind kind = TaskKind.findKind(decision.getKind());
      if (decision.getKind() == DecisionKind.COMPLETE_WORKFLOW) {
        for (RestoredTask task : List.copyOf(tasks.values())) {
          if (task.kind.getOnClose() == TaskKind.OnClose.DELETE) {
            cancelTimer(task, input);
          }
        }
      } else if (decision.getKind() == DecisionKind.CANCEL_TIMER || kind == TaskKind.TIMER) {
        cancelTimer(timersByName.get(decision.getName()), input);
      }
      if (kind != null) {
        addTask(kind, decision, input.getPosition(), index);
      }
    }
  }

  /** A timer that would have fired first is dropped, unless the stored step overtook it too. */
  private void cancelTimer(@Nullable RestoredTask timer, StreamRecord input) {
    if (timer == null) {
      return;
    }
    boolean isOverdue =
        timer.isOvertaken()
            || (input.getKind() != RecordKind.TIMER_FIRED
                && timer.decision.getDueTimeMs() <= input.getTimeMs()
                && timer.decisionId.getPosition() < input.getPosition()
                && timer.endPosition != input.getPosition());
    if (isOverdue) {
      String reason =
          "would have fired before %s at position %d, whose reapplied step ends it"
              .formatted(input.getPayload().getType(), input.getPosition());
      addDisplacedTimer(timer.describeTask(reason).setCanRun(false), ":overdue");
    }
    removeTask(timer);
  }

  /** Links each task that the stored {@code record} creates to the same restored decision. */
  void linkCreatedTasks(StreamRecord record) {
    DeliveryId firstId = RestoredTask.createDecisionId(record.getPosition(), 0);
    Map<List<Decision>, Deque<RestoredTask>> candidates = new HashMap<>();
    for (RestoredTask task :
        (record.getKind() == RecordKind.RESET ? tasks : tasks.tailMap(firstId)).values()) {
      RestoredTask start = task.kind == TaskKind.CHILD ? findStart(task) : null;
      boolean isCandidate =
          task.kind == TaskKind.CHILD
              ? start != null && start.stored == null
              : task.decision.getKind() != DecisionKind.START_CHILD;
      if (task.stored == null && isCandidate) {
        candidates
            .computeIfAbsent(
                createMatchKey(record, task.decision, start == null ? null : start.decision),
                key -> new ArrayDeque<>())
            .add(task);
      }
    }
    RestoredTask matchedStart = null;
    for (Task stored : TaskTable.listCreatedTasks(streamId, List.of(record))) {
      TaskKind kind = TaskKind.getKind(stored);
      checkResettable(kind, record.getPosition());
      Decision start =
          kind == TaskKind.CHILD
              ? record.getDecisions(Tasks.parseDecisionIndex(stored.getTaskId()) + 1)
              : null;
      Deque<RestoredTask> equalTasks =
          candidates.get(createMatchKey(record, stored.getDecision(), start));
      RestoredTask match = equalTasks == null ? matchedStart : equalTasks.poll();
      matchedStart = match != null && kind == TaskKind.CHILD ? findStart(match) : null;
      if (match != null) {
        linkTask(match, stored);
      } else if (kind.getOrder() != TaskKind.Order.DUE_TIME) {
        discardedTaskDescriptions.put(
            RestoredTask.getName(kind, stored.getDecision()),
            "; the discarded %s, which may have run, has the same recipient"
                .formatted(stored.getTaskId()));
      }
    }
  }

  /** A link has no time, so only its {@code start} tells which step a reset repeats. */
  private static List<Decision> createMatchKey(
      StreamRecord record, Decision decision, @Nullable Decision start) {
    return start != null && record.getKind() == RecordKind.RESET
        ? List.of(decision, start)
        : List.of(decision);
  }

  /** Notes the stored firing of a timer that the restored state lacks. */
  void addDiscardedFiring(StreamRecord firing) {
    discardedTaskDescriptions.put(
        firing.getTaskId(),
        "; a discarded timer of that name fired at position " + firing.getPosition());
  }

  /** Describes a pending {@code task}, unless it just continues. */
  Optional<ResetTask> describeChange(RestoredTask task) {
    String reason = task.stored == null ? task.absenceReason : "is pending";
    if (task.isOvertaken()) {
      reason += "; the later timer of position %d fires first".formatted(task.overtakingPosition);
    } else if (task.stored != null) {
      return Optional.empty();
    }
    reason += discardedTaskDescriptions.getOrDefault(task.getName(), "");
    String successorId =
        task.kind.getOrder() == TaskKind.Order.PER_RECEIVER
            ? signalOrder.findStoredSuccessor(task)
            : null;
    if (successorId != null) {
      reason += "; it would arrive after its successor " + successorId;
    }
    return Optional.of(task.describeTask(reason).setCanRun(successorId == null).build());
  }

  List<ResetTask> listDisplacedTimers() {
    return new ArrayList<>(displacedTimers.values());
  }

  void checkSignalOrder() {
    signalOrder.checkStoredOrder(streamId);
  }

  private void addDisplacedTimer(ResetTask.Builder timer, String idSuffix) {
    timer.setId(timer.getId() + idSuffix);
    displacedTimers.putIfAbsent(timer.getId(), timer.build());
  }

  private RestoredTask addTask(TaskKind kind, Decision decision, long position, int index) {
    checkResettable(kind, position);
    RestoredTask task = new RestoredTask(kind, decision, position, index);
    tasks.put(task.decisionId, task);
    if (kind.getOrder() == TaskKind.Order.DUE_TIME) {
      timersByName.put(decision.getName(), task);
      timerQueue.add(task);
    }
    return task;
  }

  private void linkTask(RestoredTask task, Task stored) {
    task.stored = stored;
    task.lastStored = stored;
    tasksByStoredId.put(stored.getTaskId(), task);
    if (task.kind.getOrder() == TaskKind.Order.PER_RECEIVER) {
      signalOrder.addSignal(task, stored);
    }
  }

  private void removeTask(RestoredTask task) {
    tasks.remove(task.decisionId);
    timersByName.remove(task.decision.getName(), task);
    timerQueue.remove(task);
    if (task.stored != null) {
      tasksByStoredId.remove(task.stored.getTaskId());
    }
  }

  private void checkResettable(TaskKind kind, long position) {
    if (kind.getOnReset() == TaskKind.OnReset.REFUSE) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: expected no task of kind %s at or after the target of a reset, found one from position %d"
              .formatted(streamId, kind, position));
    }
  }
}
