package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Digests;
import io.pinlog.api.Failures;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.sdk.JsonValue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@code RESET} record from the state at its target and the whole history. Not
 * thread-safe.
 *
 * <p>Each task of the restored state continues, or its outcome reaches the logic, or the reset is
 * refused. A task that has since finished must not run again, so its stored outcome is applied. If
 * that step decides an effect or a signal that equals one of the stored step, the restored state
 * adopts the original task, and the same holds for its outcome.
 *
 * <p>A stored firing is never left to fire again after the reset. Its step would run at another
 * time, and neither its decisions nor their stored outcomes could be paired. It may precede an
 * earlier timer only as {@link OvertakenTimers} permits.
 */
public final class ResetPlanner {
  /** Bounds the lists of a {@link ResetSummary}. */
  public static final int MAX_LISTED_COUNT = 100;

  private static final int MAX_TASK_ID_BYTES = 40;

  /** Leaves room for the digest, and for the fields that the append request and the store add. */
  private static final int MAX_RECORD_BYTES = Protocol.MAX_APPEND_BYTES - (16 << 10);

  /** Converts an input for {@code instance}, and calls {@link WorkflowInstance#reapplyInput}. */
  @FunctionalInterface
  public interface InputExecutor {
    StepResult reapplyInput(WorkflowInstance instance, StreamRecord input);

    /**
     * Calls the logic's refusal handler, and returns {@code input} with its event, if any. A
     * history lacks the refusal's reason, which an executor that knows it adds first.
     */
    default StreamRecord resolveRefusal(WorkflowInstance instance, StreamRecord input) {
      return UserCode.callLogic(() -> RefusalEvents.resolveInput(input, instance.getDefinition()));
    }

    /** Calls {@link WorkflowInstance#encodeState}, which runs user code. */
    default Payload encodeState(WorkflowInstance instance) {
      return instance.encodeState();
    }
  }

  /** {@code task} lacks its payload, so that a long history fits in memory. */
  private record UnpairedTask(Task task, ByteString requestHash) {}

  /** A stored firing of the event of {@code timer}, before the restored due time. */
  private record EarlyFiring(Task timer, long position, boolean needsOutcome) {}

  private final ResetWorkflowRequest request;
  private final ResetTarget target;
  private final InputExecutor executor;
  private final ResetSummary.Builder summary;
  private final TaskTable storedTasks = new TaskTable();
  private final TimerOrder storedTimerOrder = new TimerOrder(storedTasks);
  private final TaskTable restoredTasks = new TaskTable();
  private final TimerOrder timerOrder = new TimerOrder(restoredTasks);
  private final OvertakenTimers overtakenTimers;
  private final Map<String, EarlyFiring> earlyFirings = new LinkedHashMap<>();

  /**
   * The effects and signals of the restored state that no stored record has decided, by the
   * position of their step and their index in it.
   */
  private final Map<DeliveryId, Decision> newDecisions = new TreeMap<>(Deliveries.ORDER);

  private final SignalOrder signalOrder = new SignalOrder();

  /** The effects and signals after the target that no restored step has adopted, by task ID. */
  private final Map<String, UnpairedTask> unpairedTasks = new LinkedHashMap<>();

  /** The positions of the outcomes, not reapplied, of tasks that an undone record has caused. */
  private final Set<Long> discardedOutcomePositions = new HashSet<>();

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
    overtakenTimers = new OvertakenTimers(restoredTasks, executor);
    summary =
        ResetSummary.newBuilder()
            .setTargetPosition(target.position())
            .setOperation(WorkflowRequests.describeReset(request))
            .setReason(request.getReason());
  }

  /** Must get every record of the history, in order. */
  public void addRecord(StreamRecord record) {
    lastRecord = record;
    Task finished = storedTasks.findTask(record.getTaskId());
    boolean endsFirstTimer =
        finished != null
            && TaskTable.isTimer(finished)
            && storedTimerOrder.getFirstTimer().getTaskId().equals(finished.getTaskId());
    Tasks.deriveChanges(request.getStreamId(), record, storedTasks);
    TaskTable.listCreatedTasks(request.getStreamId(), List.of(record)).stream()
        .filter(TaskTable::isTimer)
        .forEach(storedTimerOrder::addTimer);
    if (record.getPosition() > target.position() && !request.getExact()) {
      updateUnpairedTasks(record);
      if (finished != null
          && (target.undonePositions().contains(finished.getPosition())
              || discardedOutcomePositions.contains(finished.getPosition()))) {
        discardedOutcomePositions.add(record.getPosition());
      }
    }
    if (record.getPosition() <= target.position()) {
      Tasks.deriveChanges(request.getStreamId(), record, restoredTasks);
      if (record.getPosition() == target.position()) {
        restoredTasks.listTasks().forEach(signalOrder::addTask);
        restoredTasks.listTasks().stream().filter(TaskTable::isTimer).forEach(timerOrder::addTimer);
      }
    } else if (record.getTaskId().startsWith(Tasks.TIMER_ID_PREFIX)) {
      addTimerOutcome(record, finished, endsFirstTimer);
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
    return storedTasks.listTasks().stream()
        .filter(
            task -> !TaskTable.isTimer(task) && restoredTasks.findTask(task.getTaskId()) == null)
        .toList();
  }

  /**
   * Calls user code. {@code previous} is the workflow at its head; null if it cannot be replayed.
   */
  public StreamRecord createRecord(@Nullable WorkflowInstance previous, long timeMs) {
    resolveEarlyFirings(timeMs);
    checkNewDecisions();
    signalOrder.checkOrder(request.getStreamId(), newDecisions);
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
    record.addAllDecisions(newDecisions.values());
    if (completed) {
      record.addDecisionsBuilder().setKind(DecisionKind.COMPLETE_WORKFLOW);
    } else {
      restoredTasks.listTasks().stream()
          .filter(TaskTable::isTimer)
          .forEach(timer -> record.addDecisions(timer.getDecision()));
    }
    // The summary may still get the ID of each cancelled signal.
    int recordBytes =
        record.build().getSerializedSize() + MAX_TASK_ID_BYTES * listDiscardedTasks().size();
    StepContext.checkSize("a RESET record", recordBytes, MAX_RECORD_BYTES);
    if (previous != null) {
      ByteString previousState = previous.encodeState().getData();
      if (previousState.size() <= MAX_RECORD_BYTES - recordBytes) {
        record.getResetBuilder().setPreviousState(previousState);
      }
    }
    return record.setDigest(Digests.computeDigest(lastRecord.getDigest(), record)).build();
  }

  /**
   * {@code finished} is the stored timer that {@code record} ends. If a discarded step started it
   * in place of the restored one, its end must not drop that. Its firing only stands for the
   * restored timer's, if that was due too, so that the effects of the two steps are paired.
   */
  private void addTimerOutcome(
      StreamRecord record, @Nullable Task finished, boolean endsFirstTimer) {
    Task timer = restoredTasks.findTask(record.getTaskId());
    if (timer == null) {
      return;
    }
    // An earlier reset starts a timer again at its own position.
    boolean isSameTimer =
        finished != null
            && (finished.getPosition() == timer.getPosition()
                || finished.getDecision().equals(timer.getDecision()));
    boolean hasEqualEvent =
        finished != null
            && finished.getDecision().getPayload().equals(timer.getDecision().getPayload());
    // Otherwise no position would reopen a workflow that has expired.
    boolean isReapplied =
        !request.getExact() && !(request.hasToPosition() && ResetTarget.closesWorkflow(record));
    if (record.getKind() == RecordKind.TASK_CANCELLED) {
      if (isSameTimer && !request.hasToPosition()) {
        restoredTasks.deleteTask(record.getTaskId());
      }
    } else if (timer.getDueTimeMs() <= record.getTimeMs()) {
      StreamRecord firing = record.toBuilder().setPayload(timer.getDecision().getPayload()).build();
      if (isReapplied) {
        checkTimerOrder(timer, firing, endsFirstTimer);
      }
      if (isSameTimer || hasEqualEvent || isReapplied) {
        restoredTasks.deleteTask(record.getTaskId());
      }
      if (isReapplied) {
        reapplyRecord(firing);
      }
    } else if (hasEqualEvent
        && record.getDecisionsList().stream().anyMatch(ResetPlanner::isRequest)) {
      earlyFirings.put(
          timer.getTaskId(), new EarlyFiring(timer, record.getPosition(), isReapplied));
    }
  }

  /**
   * A timer that has fired early continues. If it is overdue, it would repeat its requests before
   * the operator could compensate for them.
   */
  private void resolveEarlyFirings(long timeMs) {
    for (EarlyFiring firing : earlyFirings.values()) {
      Task timer = firing.timer();
      if (completed
          || timer.getDueTimeMs() > timeMs
          || !timer.equals(restoredTasks.findTask(timer.getTaskId()))) {
        continue;
      } else if (firing.needsOutcome()) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Stream %s: %s of the restored state is overdue, and could repeat the effects and signals of its early firing at position %d. Send a signal that corrects the state, or use --exact, which does not fire it again"
                .formatted(request.getStreamId(), timer.getTaskId(), firing.position()));
      }
      restoredTasks.deleteTask(timer.getTaskId());
    }
  }

  /** Throws {@code CONFLICT} if {@code firing} must not overtake a timer of the restored state. */
  private void checkTimerOrder(Task timer, StreamRecord firing, boolean wasStoredInOrder) {
    if (completed || target.undonePositions().contains(firing.getPosition())) {
      return;
    }
    // Earlier releases have stored firings out of due order, and a reset keeps that order.
    List<Task> earlierTimers =
        timerOrder.listEarlierTimers(timer).stream()
            .filter(earlier -> wasStoredInOrder || !hasStoredDueTime(earlier))
            .toList();
    overtakenTimers.checkFiring(instance, firing, timer.getDueTimeMs(), earlierTimers);
  }

  private boolean hasStoredDueTime(Task timer) {
    Task stored = storedTasks.findTask(timer.getTaskId());
    return stored != null && stored.getDueTimeMs() == timer.getDueTimeMs();
  }

  private void addOutcome(StreamRecord record) {
    Task task = restoredTasks.findTask(record.getTaskId());
    if (task != null) {
      restoredTasks.deleteTask(task.getTaskId());
      if (isRefusal(record)) {
        signalOrder.removeTask(task.getTaskId());
      }
      if (Inputs.hasEvent(record)) {
        reapplyRecord(record);
      } else if (record.getKind() == RecordKind.SIGNAL_SENT && isRefusal(record)) {
        reapplyRefusal(task, record);
      }
    } else if (record.getKind() != RecordKind.TASK_CANCELLED) {
      if (summary.getIrreversibleTaskIdsCount() < MAX_LISTED_COUNT) {
        summary.addIrreversibleTaskIds(record.getTaskId());
      } else {
        summary.setOmittedIrreversibleCount(summary.getOmittedIrreversibleCount() + 1);
      }
    }
  }

  /** A sender that was closed has stored {@code signalFailed} without calling its logic. */
  private void reapplyRefusal(Task task, StreamRecord signalFailed) {
    if (request.getExact() || completed) {
      return;
    }
    JsonValue json = JsonValueCodec.parseJson(signalFailed.getPayload().getData());
    Failure failure =
        Failures.createFailure(
            ErrorCode.valueOf(json.getField("code").asString()),
            json.getField("message").asString());
    StreamRecord input =
        executor.resolveRefusal(
            instance, Inputs.createSignalSent(task, failure, signalFailed.getTimeMs()));
    if (Inputs.hasEvent(input)) {
      reapplyRecord(input.toBuilder().setPosition(signalFailed.getPosition()).build());
    }
  }

  /**
   * Resolves the restored tasks that {@code record} has cancelled. A signal that it refused is sent
   * again. An effect may have run, and would get another idempotency key.
   */
  private void addEarlierReset(StreamRecord record) {
    Map<DeliveryId, Decision> decisions = new LinkedHashMap<>(newDecisions);
    newDecisions.clear();
    addDecisions(decisions, record);
    Set<String> appliedTaskIds = Set.copyOf(record.getReset().getIrreversibleTaskIdsList());
    for (Decision decision : record.getDecisionsList()) {
      Task task = restoredTasks.findTask(decision.getName());
      if (decision.getKind() != DecisionKind.CANCEL_TASK || task == null) {
        continue;
      }
      restoredTasks.deleteTask(task.getTaskId());
      if (task.getDecision().getKind() == DecisionKind.SEND_SIGNAL) {
        if (!appliedTaskIds.contains(task.getTaskId())) {
          newDecisions.put(
              requireNonNull(signalOrder.removeTask(task.getTaskId())), task.getDecision());
        }
      } else if (!request.getExact()) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Stream %s: the restored state waits for %s (%s), which the reset at position %d cancelled and which may have run. Reset to a position before %d, or use --exact to restore the state without that effect"
                .formatted(
                    request.getStreamId(),
                    task.getTaskId(),
                    task.getDecision().getName(),
                    record.getPosition(),
                    task.getPosition()));
      }
    }
  }

  private void reapplyRecord(StreamRecord record) {
    if (request.getExact() || target.undonePositions().contains(record.getPosition())) {
      return;
    }
    discardedOutcomePositions.remove(record.getPosition());
    boolean isSignal = record.getKind() == RecordKind.SIGNAL;
    if (!completed) {
      boolean isReadable =
          instance.getDefinition().canReadPayload(Inputs.getDeliveredPayload(record));
      StreamRecord input = isReadable ? record : record.toBuilder().clearDeliveredPayload().build();
      if (record.getKind() != RecordKind.TIMER_FIRED) {
        overtakenTimers.checkInput(instance, input);
      }
      StepResult result = executor.reapplyInput(instance, input);
      if (result instanceof StepResult.Accepted accepted) {
        instance = accepted.instance();
        summary.setReappliedCount(summary.getReappliedCount() + 1);
        Map<DeliveryId, Decision> decisions = new LinkedHashMap<>();
        for (Decision decision : accepted.record().getDecisionsList()) {
          decisions.put(SignalOrder.createId(record.getPosition(), decisions.size()), decision);
        }
        addDecisions(decisions, record);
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
    } else if (isSignal) {
      summary.setOmittedRejectedCount(summary.getOmittedRejectedCount() + 1);
    }
  }

  /** Pairs each effect or signal with the next equal one of {@code stored}. */
  private void addDecisions(Map<DeliveryId, Decision> decisions, StreamRecord stored) {
    Map<Decision, Deque<Integer>> storedIndexes = new LinkedHashMap<>();
    for (int index = 0; index < stored.getDecisionsCount(); index++) {
      storedIndexes
          .computeIfAbsent(removeDueTime(stored.getDecisions(index)), key -> new ArrayDeque<>())
          .add(index);
    }
    Set<Decision> newRecipients = new HashSet<>();
    for (Map.Entry<DeliveryId, Decision> entry : decisions.entrySet()) {
      Decision decision = entry.getValue();
      switch (decision.getKind()) {
        case START_TIMER -> {
          Task timer = Tasks.createTask(request.getStreamId(), stored.getPosition(), 0, decision);
          restoredTasks.putTask(timer);
          timerOrder.addTimer(timer);
        }
        case CANCEL_TIMER -> restoredTasks.deleteTask(Tasks.TIMER_ID_PREFIX + decision.getName());
        case COMPLETE_WORKFLOW -> completed = true;
        case SCHEDULE_EFFECT, SEND_SIGNAL -> {
          Deque<Integer> indexes = storedIndexes.get(removeDueTime(decision));
          if (indexes == null || indexes.isEmpty()) {
            newDecisions.put(entry.getKey(), decision);
            newRecipients.add(getRecipient(decision));
          } else {
            Task task =
                Tasks.createTask(
                    request.getStreamId(), stored.getPosition(), indexes.remove(), decision);
            restoredTasks.putTask(task);
            unpairedTasks.remove(task.getTaskId());
            signalOrder.addTask(task, entry.getKey());
          }
        }
        // Consumers have already received the events of the stored step.
        default -> {}
      }
    }
    storedIndexes.forEach(
        (decision, indexes) -> {
          if (!indexes.isEmpty() && newRecipients.contains(getRecipient(decision))) {
            throw createChangedRequestException(
                Tasks.createTask(
                    request.getStreamId(), stored.getPosition(), indexes.element(), decision));
          }
        });
  }

  /** A refused signal has had no effect, so it may be sent again. */
  private void updateUnpairedTasks(StreamRecord record) {
    if (isRefusal(record)) {
      unpairedTasks.remove(record.getTaskId());
    }
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      Decision decision = record.getDecisions(index);
      if (isRequest(decision)) {
        Task task =
            Tasks.createTask(
                request.getStreamId(), record.getPosition(), index, getRecipient(decision));
        unpairedTasks.put(task.getTaskId(), new UnpairedTask(task, hashRequest(decision)));
      }
    }
  }

  /**
   * Refuses a request that may have moved to another step. The operator has discarded the tasks of
   * undone records, so only an equal request repeats one of those. The same holds for the tasks of
   * a discarded outcome, unless an earlier step now makes a request that it may have deferred.
   */
  private void checkNewDecisions() {
    Set<ByteString> requestHashes = new HashSet<>();
    Map<Decision, Long> firstPositionsByRecipient = new HashMap<>();
    newDecisions.forEach(
        (id, decision) -> {
          requestHashes.add(hashRequest(decision));
          firstPositionsByRecipient.merge(getRecipient(decision), id.getPosition(), Math::min);
        });
    for (UnpairedTask unpaired : unpairedTasks.values()) {
      Task task = unpaired.task();
      Long firstPosition = firstPositionsByRecipient.get(getRecipient(task.getDecision()));
      if (firstPosition == null) {
        continue;
      }
      boolean isUndone =
          request.hasToPosition()
              || target.undonePositions().contains(task.getPosition())
              || (discardedOutcomePositions.contains(task.getPosition())
                  && task.getPosition() < firstPosition);
      if (!isUndone || requestHashes.contains(unpaired.requestHash())) {
        throw createChangedRequestException(task);
      }
    }
  }

  /** The record of a refusal holds {@code SignalFailed}, or the event of a refusal handler. */
  private static boolean isRefusal(StreamRecord record) {
    return record.getTaskId().startsWith(Tasks.SIGNAL_ID_PREFIX) && !Deliveries.isDelivered(record);
  }

  private static boolean isRequest(Decision decision) {
    return decision.getKind() == DecisionKind.SCHEDULE_EFFECT
        || decision.getKind() == DecisionKind.SEND_SIGNAL;
  }

  private static ByteString hashRequest(Decision decision) {
    return Hashes.computeSha256(removeDueTime(decision).toByteArray());
  }

  /**
   * Only the application knows whether two different requests are one payment. Running the new one
   * could pay twice, and adopting the stored one could pay the wrong party.
   */
  private PinlogException createChangedRequestException(Task stored) {
    return new PinlogException(
        ErrorCode.CONFLICT,
        "Stream %s: expected the restored state to repeat or omit %s, which may have run, found another request for %s in its place. %s --exact, and compensate for that task"
            .formatted(
                request.getStreamId(),
                stored.getTaskId(),
                stored.getDecision().getName(),
                request.hasToPosition()
                    ? "Use"
                    : "Reset to a position before %d with --to, or use"
                        .formatted(stored.getPosition())));
  }

  private static Decision removeDueTime(Decision decision) {
    return decision.toBuilder().clearDueTimeMs().build();
  }

  /** Returns only the kind of {@code decision}, and its handler or receiver. */
  private static Decision getRecipient(Decision decision) {
    return decision.toBuilder().clearDueTimeMs().clearPayload().build();
  }
}
