package io.pinlog.engine.reset;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Digests;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.TaskKind;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetAction;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.sdk.JsonValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@code RESET} record from the state at its target and the whole history. Not
 * thread-safe.
 *
 * <p>A task of the restored state needs no action of the operator in two cases: the same decision
 * is still pending, or its own stored outcome is reapplied in order. Every other one is created,
 * re-armed or dropped only as the request says. The actions select the record's decisions, and
 * never change the restored state, so one dry run lists every task that needs one.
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
     * Calls {@link WorkflowInstance#resolveRefusal}. A history lacks the refusal's reason, which an
     * executor that knows it adds first.
     */
    default StreamRecord resolveRefusal(WorkflowInstance instance, StreamRecord input) {
      return instance.resolveRefusal(input);
    }
  }

  private final ResetWorkflowRequest request;
  private final ResetTarget target;
  private final InputExecutor executor;
  private final ResetSummary.Builder summary;
  private final TaskTable storedTasks = new TaskTable();
  private final RestoredTasks restoredTasks;
  private WorkflowInstance instance;
  private boolean completed;
  private StreamStatus storedStatus = StreamStatus.STREAM_OPEN;
  private int storedLogicVersion;
  private long firstConcurrentPosition = Long.MAX_VALUE;
  private StreamRecord lastRecord = StreamRecord.getDefaultInstance();

  /** {@code instance} is the workflow after the record at the position of {@code target}. */
  public ResetPlanner(
      ResetWorkflowRequest request,
      ResetTarget target,
      WorkflowInstance instance,
      InputExecutor executor) {
    if (instance.getStatus() != StreamStatus.STREAM_OPEN) {
      throw createTargetException(request, target, instance.getStatus().name());
    }
    this.request = request;
    this.target = target;
    this.instance = instance;
    this.executor = executor;
    restoredTasks = new RestoredTasks(request.getStreamId());
    summary =
        ResetSummary.newBuilder()
            .setTargetPosition(target.position())
            .setCancellationPosition(instance.getCancellationPosition())
            .setOperation(WorkflowRequests.describeReset(request))
            .setReason(request.getReason());
  }

  private static PinlogException createTargetException(
      ResetWorkflowRequest request, ResetTarget target, String actualState) {
    return new PinlogException(
        ErrorCode.CONFLICT,
        "Stream %s: expected a running workflow at position %d, found %s"
            .formatted(request.getStreamId(), target.position(), actualState));
  }

  /**
   * Returns whether an {@code IMPORT_COMPLETED} step must follow the record. Only the undo of a
   * cancellation may return to an incomplete import, and it discards no record of that import.
   */
  public boolean needsImportCompleted() {
    return instance.needsImportCompleted();
  }

  /**
   * The records from {@code position} on were appended after the reset had started, so it discards
   * none of their inputs, whatever its target.
   */
  public void setFirstConcurrentPosition(long position) {
    firstConcurrentPosition = position;
  }

  /**
   * Replaces the records before a segment that does not follow the target. {@code pendingTasks} are
   * the tasks that they leave pending, in order.
   */
  public void skipRecords(List<Task> pendingTasks) {
    pendingTasks.forEach(storedTasks::putTask);
  }

  /** Must get every record of the history that {@link #skipRecords} has not replaced, in order. */
  public void addRecord(StreamRecord record) {
    lastRecord = record;
    if (record.hasPin()) {
      storedLogicVersion = record.getPin().getLogicVersion();
    }
    Task finished = storedTasks.findTask(record.getTaskId());
    Tasks.deriveChanges(request.getStreamId(), record, storedTasks);
    if (record.getPosition() == target.position()) {
      restoredTasks.addTargetTasks(storedTasks.listTasks());
    } else if (record.getPosition() > target.position()) {
      checkKnownKinds(record);
      if (needsImportCompleted()
          && record.getKind() != RecordKind.CANCELLED
          && record.getKind() != RecordKind.RESET) {
        throw createTargetException(request, target, "an incomplete import");
      }
      if (record.hasPin() || record.getKind() == RecordKind.CANCELLED) {
        requireNotConcurrent(record, "cannot repeat");
      }
      RestoredTask task = restoredTasks.findLinkedTask(record.getTaskId());
      RestoredTask childLink =
          Tasks.isRefusedStart(record)
              ? restoredTasks.findLinkedTask(Tasks.getChildLinkId(record.getTaskId()))
              : null;
      restoredTasks.unlinkEndedTasks(record);
      if (task != null && finished != null) {
        if (addOwnOutcome(task, finished, record) && childLink != null) {
          restoredTasks.finishTask(childLink, record);
        }
      } else if (!record.getTaskId().isEmpty()) {
        addDiscardedOutcome(record);
      } else if (Inputs.isRequest(record.getKind()) && isReapplied(record)) {
        reapplyRecord(record);
      }
      restoredTasks.linkCreatedTasks(record);
    }
    storedStatus = Tasks.deriveStatus(storedStatus, record);
  }

  /**
   * Returns the pending tasks that the record cancels, because only discarded steps decide them. It
   * follows {@link #createRecord}.
   */
  public List<Task> listDiscardedTasks() {
    return storedTasks.listTasks().stream()
        .filter(task -> TaskKind.getKind(task).getOnReset() != TaskKind.OnReset.RESTART)
        .filter(task -> !Tasks.survivesReset(task))
        .filter(task -> restoredTasks.findLinkedTask(task.getTaskId()) == null)
        .toList();
  }

  /**
   * Calls user code. {@code previous} is the workflow at its head; null if it cannot be replayed.
   * The record of a dry run omits the tasks that lack an action.
   */
  public StreamRecord createRecord(@Nullable WorkflowInstance previous, long timeMs) {
    if (needsImportCompleted() && storedStatus != StreamStatus.STREAM_CANCELLED) {
      throw createTargetException(request, target, "an incomplete import");
    }
    restoredTasks.unlinkLostStarts();
    restoredTasks.checkSignalOrder();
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
    List<Task> discardedTasks = listDiscardedTasks();
    for (Task task : discardedTasks) {
      record.addDecisionsBuilder().setKind(DecisionKind.CANCEL_TASK).setName(task.getTaskId());
    }
    addRestoredTasks(record, discardedTasks);
    if (completed) {
      record.addDecisionsBuilder().setKind(DecisionKind.COMPLETE_WORKFLOW);
    }
    // The summary may still get the ID of each cancelled task.
    int recordBytes =
        record.build().getSerializedSize() + MAX_TASK_ID_BYTES * discardedTasks.size();
    if (recordBytes > MAX_RECORD_BYTES) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Stream %s: expected a RESET record of at most %d bytes, found %d"
              .formatted(request.getStreamId(), MAX_RECORD_BYTES, recordBytes));
    }
    if (previous != null) {
      ByteString previousState = previous.encodeState().getData();
      if (previousState.size() <= MAX_RECORD_BYTES - recordBytes) {
        record.getResetBuilder().setPreviousState(previousState);
      }
    }
    return record.setDigest(Digests.computeDigest(lastRecord.getDigest(), record)).build();
  }

  private void addRestoredTasks(StreamRecord.Builder record, List<Task> discardedTasks) {
    TaskChanges changes = new TaskChanges(request);
    ResetChildren children = new ResetChildren(restoredTasks, changes, record, completed);
    discardedTasks.forEach(children::closeIfChild);
    restoredTasks.listDisplacedTimers().forEach(changes::decideTask);
    for (RestoredTask task : restoredTasks.listTasks()) {
      if (children.restoreIfChild(task)) {
        continue;
      }
      boolean isStarted =
          restoredTasks
              .describeChange(task)
              .map(change -> changes.decideTask(change) == ResetAction.RESET_RUN)
              .orElse(task.kind.getOnReset() == TaskKind.OnReset.RESTART);
      if (isStarted) {
        record.addDecisions(task.decision);
      }
    }
    changes.checkComplete();
    changes.addToSummary(record.getResetBuilder());
  }

  private void checkKnownKinds(StreamRecord record) {
    if (record.getKind() == RecordKind.UNRECOGNIZED
        || record.getDecisionsList().stream()
            .map(Decision::getKind)
            .anyMatch(DecisionKind.UNRECOGNIZED::equals)) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Stream %s: expected known kinds of records and decisions after the target of a reset, found another at position %d"
              .formatted(request.getStreamId(), record.getPosition()));
    }
  }

  /** Returns false, and leaves {@code task} to the operator, unless {@code outcome} ends it. */
  private boolean addOwnOutcome(RestoredTask task, Task stored, StreamRecord outcome) {
    if (!completed && losesChildOutcome(outcome)) {
      return false;
    }
    // A sender that was closed has stored SignalFailed without calling its logic.
    boolean isUnhandledRefusal =
        outcome.getKind() == RecordKind.SIGNAL_SENT
            && !Deliveries.isDelivered(outcome)
            && stored.getDecision().getKind() == DecisionKind.SEND_SIGNAL;
    boolean needsReapplication =
        Inputs.hasEvent(outcome)
            || isUnhandledRefusal
            || outcome.getKind() == RecordKind.TASK_CANCELLED;
    if (needsReapplication && !isReapplied(outcome)) {
      return false;
    }
    restoredTasks.finishTask(task, outcome);
    if (Inputs.hasEvent(outcome)) {
      reapplyRecord(outcome);
    } else if (isUnhandledRefusal && !completed) {
      reapplyRefusal(stored, outcome);
    } else if (outcome.getKind() == RecordKind.LINK_CLOSED) {
      // The restored state has completed too, so the close policy is its own.
      restoredTasks.addDecisions(outcome, outcome.getDecisionsList());
    }
    return true;
  }

  /** Returns whether {@code record} ends a link without an event that the restored logic needs. */
  private boolean losesChildOutcome(StreamRecord record) {
    if (record.getKind() != RecordKind.CHILD_FINISHED) {
      return record.getKind() == RecordKind.LINK_CLOSED;
    }
    // Another logic version may lack the handler, and the record then has no outcome.
    return storedStatus != StreamStatus.STREAM_OPEN
        || (!Inputs.hasEvent(record)
            && storedLogicVersion != target.pin().getLogicVersion()
            && instance.getDefinition().handlesChildren());
  }

  private void addDiscardedOutcome(StreamRecord outcome) {
    if (outcome.getKind() == RecordKind.TIMER_FIRED) {
      restoredTasks.addDiscardedFiring(outcome);
    } else if (outcome.getKind() == RecordKind.TASK_CANCELLED
        || outcome.getKind() == RecordKind.LINK_CLOSED) {
      return;
    } else if (summary.getIrreversibleTaskIdsCount() < MAX_LISTED_COUNT) {
      summary.addIrreversibleTaskIds(outcome.getTaskId());
    } else {
      summary.setOmittedIrreversibleCount(summary.getOmittedIrreversibleCount() + 1);
    }
  }

  private void requireNotConcurrent(StreamRecord record, String problem) {
    if (record.getPosition() >= firstConcurrentPosition) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: the restored state %s the %s record at position %d, which was stored while the reset read the history; nothing was reset"
              .formatted(request.getStreamId(), problem, record.getKind(), record.getPosition()));
    }
  }

  private boolean isReapplied(StreamRecord record) {
    if (record.getPosition() >= firstConcurrentPosition) {
      return true;
    }
    if (request.getExact() || target.undonePositions().contains(record.getPosition())) {
      return false;
    }
    // A position discards the requests after it. It also discards a firing that closed the
    // workflow, because no position could reopen an expired workflow otherwise.
    return !request.hasToPosition()
        || !(Inputs.isRequest(record.getKind())
            || record.getKind() == RecordKind.TASK_CANCELLED
            || (record.getKind() == RecordKind.TIMER_FIRED && ResetTarget.closesWorkflow(record)));
  }

  private void reapplyRefusal(Task task, StreamRecord signalFailed) {
    JsonValue json = JsonValueCodec.parseJson(signalFailed.getPayload().getData());
    Failure failure =
        Failures.createFailure(
            ErrorCode.valueOf(json.getField("code").asString()),
            json.getField("message").asString());
    StreamRecord input =
        executor.resolveRefusal(
            instance, TaskRecords.createSignalSent(task, failure, signalFailed.getTimeMs()));
    if (Inputs.hasEvent(input)) {
      reapplyRecord(input.toBuilder().setPosition(signalFailed.getPosition()).build());
    }
  }

  /** A payload that was converted for another logic version may lack fields that this one reads. */
  private StepResult reapplyInput(StreamRecord record) {
    WorkflowDefinition definition = instance.getDefinition();
    boolean isReadable = definition.canReadInput(record);
    if (!record.hasDeliveredPayload()
        || (isReadable && storedLogicVersion == target.pin().getLogicVersion())) {
      return executor.reapplyInput(instance, record);
    }
    StepResult result =
        executor.reapplyInput(instance, record.toBuilder().clearDeliveredPayload().build());
    // Its converters may have been unbound since. No upcaster may follow a downcaster.
    return result instanceof StepResult.Refused refused
            && refused.failure().getCode() == ErrorCode.UNKNOWN_VERSION
            && isReadable
            && !definition.upcastsInput(record)
        ? executor.reapplyInput(instance, record)
        : result;
  }

  private void reapplyRecord(StreamRecord record) {
    boolean isSignal = Inputs.isRequest(record.getKind());
    if (!completed) {
      StepResult result = reapplyInput(record);
      if (result instanceof StepResult.Accepted accepted) {
        instance = accepted.instance();
        completed = ResetTarget.closesWorkflow(accepted.record());
        summary.setReappliedCount(summary.getReappliedCount() + 1);
        if (record.getKind() == RecordKind.CANCEL_REQUESTED
            && summary.getCancellationPosition() == 0) {
          summary.setCancellationPosition(record.getPosition());
        }
        // Consumers have already received the events of the stored step, so none is emitted.
        restoredTasks.addDecisions(record, accepted.record().getDecisionsList());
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
    if (isSignal) {
      requireNotConcurrent(record, "rejects");
    }
    if (isSignal && summary.getRejectedPositionsCount() < MAX_LISTED_COUNT) {
      summary.addRejectedPositions(record.getPosition());
    } else if (isSignal) {
      summary.setOmittedRejectedCount(summary.getOmittedRejectedCount() + 1);
    }
  }
}
