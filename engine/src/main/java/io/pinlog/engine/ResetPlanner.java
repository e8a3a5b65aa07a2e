package io.pinlog.engine;

import io.pinlog.api.Digests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.StateReset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@code RESET} record from the state at its target and the whole history. Not
 * thread-safe.
 *
 * <p>The restored state may wait for a task that has since finished. The task must not run again,
 * so its stored outcome is applied instead. If that step decides an effect or a signal that the
 * stored step also decided, the restored state adopts the original task, and the same holds for its
 * outcome.
 */
public final class ResetPlanner {
  private static final int MAX_LISTED_COUNT = 100;

  /** Converts an input for {@code instance}, and calls {@link WorkflowInstance#reapplyInput}. */
  @FunctionalInterface
  public interface InputExecutor {
    StepResult reapplyInput(WorkflowInstance instance, StreamRecord input);
  }

  private final ResetWorkflowRequest request;
  private final ResetTarget target;
  private final InputExecutor executor;
  private final ResetSummary.Builder summary;
  private final TaskTable storedTasks = new TaskTable();
  private final TaskTable restoredTasks = new TaskTable();

  /** The effects and signals of the restored state that no stored record has decided. */
  private final List<Decision> newDecisions = new ArrayList<>();

  private WorkflowInstance instance;
  private boolean completed;
  private StreamRecord lastRecord = StreamRecord.getDefaultInstance();

  /** {@code instance} is the workflow after the record at the position of {@code target}. */
  public ResetPlanner(
      ResetWorkflowRequest request,
      ResetTarget target,
      WorkflowInstance instance,
      InputExecutor executor) {
    if (instance.getStatus() != StreamStatus.STREAM_OPEN || instance.needsImportCompleted()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: expected a running workflow at position %d, found %s"
              .formatted(
                  request.getStreamId(),
                  target.position(),
                  instance.needsImportCompleted() ? "an incomplete import" : instance.getStatus()));
    }
    this.request = request;
    this.target = target;
    this.instance = instance;
    this.executor = executor;
    summary =
        ResetSummary.newBuilder()
            .setTargetPosition(target.position())
            .setReason(request.getReason());
  }

  static StateReset describeReset(StreamRecord record) {
    ResetSummary reset = record.getReset();
    return new StateReset(
        reset.getTargetPosition(),
        Optional.of(reset.getPreviousState())
            .filter(json -> !json.isEmpty())
            .map(JsonValueCodec::parseJson),
        JsonValueCodec.parseJson(record.getPayload().getData()));
  }

  /** Must get every record of the history, in order. */
  public void addRecord(StreamRecord record) {
    lastRecord = record;
    Tasks.deriveChanges(request.getStreamId(), record, storedTasks);
    if (record.getPosition() <= target.position()) {
      Tasks.deriveChanges(request.getStreamId(), record, restoredTasks);
    } else if (record.getTaskId().startsWith(Tasks.TIMER_ID_PREFIX)) {
      addTimerOutcome(record);
    } else if (!record.getTaskId().isEmpty()) {
      addOutcome(record);
    } else if (record.getKind() == RecordKind.RESET) {
      addEarlierReset(record);
    } else if (record.getKind() == RecordKind.SIGNAL && !request.hasToPosition()) {
      reapplyRecord(record);
    }
  }

  /** Returns the pending effects and signals that only discarded records have decided. */
  public List<Task> listDiscardedTasks() {
    return storedTasks.tasksById.values().stream()
        .filter(task -> !isTimer(task) && !restoredTasks.tasksById.containsKey(task.getTaskId()))
        .toList();
  }

  /**
   * Calls user code. {@code previous} is the workflow at its head; null if it cannot be replayed.
   */
  public StreamRecord createRecord(@Nullable WorkflowInstance previous, long timeMs) {
    if (previous != null) {
      summary.setPreviousState(previous.encodeState().getData());
    }
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setKind(RecordKind.RESET)
            .setPosition(lastRecord.getPosition() + 1)
            .setRequestId(request.getRequestId())
            .setTimeMs(timeMs)
            .setRelease(instance.getDefinition().getRelease().getId())
            .setPin(target.pin())
            .setPayload(instance.encodeState())
            .setReset(summary);
    listDiscardedTasks()
        .forEach(
            task ->
                record
                    .addDecisionsBuilder()
                    .setKind(DecisionKind.CANCEL_TASK)
                    .setName(task.getTaskId()));
    record.addAllDecisions(newDecisions);
    if (completed) {
      record.addDecisionsBuilder().setKind(DecisionKind.COMPLETE_WORKFLOW);
    } else {
      restoredTasks.tasksById.values().stream()
          .filter(ResetPlanner::isTimer)
          .forEach(timer -> record.addDecisions(timer.getDecision()));
    }
    return record.setDigest(Digests.computeDigest(lastRecord.getDigest(), record)).build();
  }

  /**
   * A discarded step may have restarted the timer, so it is identified by its name and due time.
   */
  private void addTimerOutcome(StreamRecord record) {
    Task timer = restoredTasks.tasksById.get(record.getTaskId());
    if (record.getKind() == RecordKind.TASK_CANCELLED) {
      if (!request.hasToPosition()) {
        restoredTasks.deleteTask(record.getTaskId());
      }
    } else if (timer != null && timer.getDueTimeMs() <= record.getTimeMs()) {
      restoredTasks.deleteTask(record.getTaskId());
      // Otherwise no position would reopen a workflow that has expired.
      if (!(request.hasToPosition() && ResetTarget.closesWorkflow(record))) {
        reapplyRecord(record.toBuilder().setPayload(timer.getDecision().getPayload()).build());
      }
    }
  }

  private void addOutcome(StreamRecord record) {
    if (restoredTasks.tasksById.remove(record.getTaskId()) != null) {
      if (Inputs.hasEvent(record)) {
        reapplyRecord(record);
      }
    } else if (record.getKind() != RecordKind.TASK_CANCELLED
        && summary.getIrreversibleTaskIdsCount() < MAX_LISTED_COUNT) {
      summary.addIrreversibleTaskIds(record.getTaskId());
    }
  }

  /** A task that it cancelled may have run, so it is not restored. */
  private void addEarlierReset(StreamRecord record) {
    record.getDecisionsList().stream()
        .filter(decision -> decision.getKind() == DecisionKind.CANCEL_TASK)
        .forEach(decision -> restoredTasks.deleteTask(decision.getName()));
    List<Decision> decisions = List.copyOf(newDecisions);
    newDecisions.clear();
    addDecisions(decisions, record);
  }

  private void reapplyRecord(StreamRecord record) {
    if (request.getExact() || target.undonePositions().contains(record.getPosition())) {
      return;
    }
    boolean isSignal = record.getKind() == RecordKind.SIGNAL;
    if (!completed) {
      boolean isReadable =
          instance.getDefinition().canReadPayload(Inputs.getDeliveredPayload(record));
      StepResult result =
          executor.reapplyInput(
              instance, isReadable ? record : record.toBuilder().clearDeliveredPayload().build());
      if (result instanceof StepResult.Accepted accepted) {
        instance = accepted.instance();
        addDecisions(accepted.record().getDecisionsList(), record);
        return;
      }
      Failure failure = ((StepResult.Refused) result).failure();
      if (!isSignal || failure.getCode() != ErrorCode.REJECTED) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Stream %s: the restored state cannot apply %s from position %d; --exact discards every later record. %s: %s"
                .formatted(
                    request.getStreamId(),
                    record.getPayload().getType(),
                    record.getPosition(),
                    failure.getCode(),
                    failure.getMessage()));
      }
    }
    if (isSignal && summary.getRejectedPositionsCount() < MAX_LISTED_COUNT) {
      summary.addRejectedPositions(record.getPosition());
    }
  }

  /**
   * Pairs each effect or signal with the next one of {@code stored} that has its handler or
   * receiver.
   */
  private void addDecisions(List<Decision> decisions, StreamRecord stored) {
    Map<Map.Entry<DecisionKind, String>, Deque<Integer>> storedIndexes = new HashMap<>();
    for (int index = 0; index < stored.getDecisionsCount(); index++) {
      Decision decision = stored.getDecisions(index);
      storedIndexes
          .computeIfAbsent(
              Map.entry(decision.getKind(), decision.getName()), key -> new ArrayDeque<>())
          .add(index);
    }
    for (Decision decision : decisions) {
      switch (decision.getKind()) {
        case START_TIMER ->
            restoredTasks.putTask(
                Tasks.createTask(request.getStreamId(), stored.getPosition(), 0, decision));
        case CANCEL_TIMER -> restoredTasks.deleteTask(Tasks.TIMER_ID_PREFIX + decision.getName());
        case COMPLETE_WORKFLOW -> completed = true;
        case SCHEDULE_EFFECT, SEND_SIGNAL -> {
          Deque<Integer> indexes =
              storedIndexes.get(Map.entry(decision.getKind(), decision.getName()));
          if (indexes == null || indexes.isEmpty()) {
            newDecisions.add(decision);
          } else {
            restoredTasks.putTask(
                Tasks.createTask(
                    request.getStreamId(), stored.getPosition(), indexes.remove(), decision));
          }
        }
        // Consumers have already received the events of the stored step.
        default -> {}
      }
    }
  }

  private static boolean isTimer(Task task) {
    return task.getDecision().getKind() == DecisionKind.START_TIMER;
  }

  /** Tasks in the order of their decisions, which is the firing order of simultaneous timers. */
  private static final class TaskTable implements Tasks.Listener {
    final Map<String, Task> tasksById = new LinkedHashMap<>();

    @Override
    public void putTask(Task task) {
      deleteTask(task.getTaskId());
      tasksById.put(task.getTaskId(), task);
    }

    @Override
    public void deleteTask(String taskId) {
      tasksById.remove(taskId);
    }

    @Override
    public void deleteTimers() {
      tasksById.values().removeIf(ResetPlanner::isTimer);
    }
  }
}
