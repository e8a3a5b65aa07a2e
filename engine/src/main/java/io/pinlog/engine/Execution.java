package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Completion;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamRecordOrBuilder;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.Codec;
import io.pinlog.engine.json.JsonException;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.task.Links;
import io.pinlog.engine.task.TaskSet;
import io.pinlog.sdk.ImportLogic;
import io.pinlog.sdk.Logic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mutable working copy of a {@link WorkflowInstance}, for one step or one page of replay. Live
 * execution and replay share {@link #runLogic}. After an exception the object is discarded.
 */
final class Execution implements Tasks.Listener {
  /** Leaves room for the fields that the append request and the store add. */
  private static final int MAX_RECORD_BYTES = Protocol.MAX_APPEND_BYTES - (16 << 10);

  private final String streamId;
  private long position;
  private ByteString digest;
  private Pin pin;
  private StreamStatus status;
  private boolean importing;
  private TaskSet tasks;
  private @Nullable WorkflowDefinition definition;
  private final @Nullable Object originalState;
  private @Nullable Object state;

  // The state is shared with the original instance until its first modification.
  private boolean ownsState;
  private boolean isReplay;
  private long stateBytes;
  private @Nullable Completion completion;
  private List<LogMessage> logMessages = List.of();

  Execution(
      StreamProgress progress, @Nullable WorkflowDefinition definition, @Nullable Object state) {
    streamId = progress.streamId();
    position = progress.nextPosition();
    digest = progress.digest();
    pin = progress.pin();
    status = progress.status();
    importing = progress.importing();
    tasks = progress.tasks();
    this.definition = definition;
    this.originalState = state;
    this.state = state;
  }

  WorkflowInstance createInstance() {
    return new WorkflowInstance(
        new StreamProgress(streamId, position, digest, pin, status, importing, tasks),
        definition,
        state,
        stateBytes);
  }

  StreamRecord executeInput(StreamRecord input) throws ReflectiveOperationException {
    if (input.hasRefusedSignal()) {
      return executeInput(
          RefusalEvents.resolveInput(
              input, status == StreamStatus.STREAM_OPEN ? definition : null));
    }
    RecordKind kind = input.getKind();
    checkAdmissible(kind);
    if (input.hasNotice()) {
      return executeInput(
          NoticeEvents.resolveInput(
              input,
              status == StreamStatus.STREAM_OPEN ? requireDefinition(definition, pin) : null,
              tasks));
    } else if (position > 0 && Links.startsChild(input)) {
      throw StepContext.createRejection(
          "ALREADY_EXISTS", "expected an unused ID for a child, found an existing workflow");
    }
    boolean isExpected =
        switch (kind) {
          case SIGNAL, CANCEL_REQUESTED -> !importing;
          case IMPORT_COMPLETED -> importing;
          case IMPORTED -> importing || position == 0;
          case TIMER_FIRED, EFFECT_FINISHED, SIGNAL_SENT ->
              tasks.findTask(input.getTaskId()) != null;
          case LINK_CLOSED ->
              status != StreamStatus.STREAM_OPEN && tasks.findTask(input.getTaskId()) != null;
          case CANCELLED, CHILD_FINISHED -> true;
          case EVENT, MIGRATED, RESET, TASK_CANCELLED, DELETED, UNRECOGNIZED -> false;
        };
    if (!isExpected) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "expected %s, found %s %s"
              .formatted(
                  importing ? "IMPORT_COMPLETED" : "a signal or the outcome of a pending task",
                  kind,
                  input.getTaskId()));
    }
    StreamRecord.Builder record = input.toBuilder().clearDecisions();
    try {
      record.addAllDecisions(runLogic(input, true));
    } catch (PinlogException e) {
      // A decoding error precedes each change of the state.
      if (pin.getEngineVersion() != EngineVersions.FIRST_VERSION
          || !mayCrossEngineVersions(input, e)) {
        throw e;
      }
      List<Payload> payloads = DeliveredEvents.listPayloads(input);
      List<Payload> merged =
          payloads.stream().map(requireDefinition(definition, pin)::mergeRepeatedElements).toList();
      if (merged.equals(payloads)) {
        throw e;
      }
      // The record stores the merged sets, so engine version 1 replays it without a new rule.
      return executeInput(
          input.toBuilder().setDeliveredPayload(DeliveredEvents.encodeEvents(merged)).build());
    }
    if (completion == null) {
      record.clearCompletion();
    } else {
      record.setCompletion(completion);
    }
    if (ownsState) {
      // Not checked on replay, where the step has already committed.
      checkState(requireDefinition(definition, pin));
    }
    if (input.hasStateSample()) {
      StateSamples.completeSample(record, position, stateBytes, this::encodeState);
    }
    return finishRecord(position == 0 ? record.setPin(pin) : record.clearPin());
  }

  StreamRecord executeMigration(
      WorkflowDefinition targetLogic, Pin targetPin, String requestId, long timeMs)
      throws ReflectiveOperationException {
    checkAdmissible(RecordKind.MIGRATED);
    WorkflowDefinition target = targetLogic.resolvePin(streamId, targetPin);
    WorkflowDefinition source = requireDefinition(definition, pin);
    ByteString oldState = encodeState();
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setKind(RecordKind.MIGRATED)
            .setRequestId(requestId)
            .setTimeMs(timeMs)
            .setPin(targetPin)
            .setPreviousState(StateChanges.limitSize(oldState));
    StepContext step = new StepContext(target, streamId, position, record.build());
    record
        .setPayload(target.migrateState(pin, oldState, new MigrationStep(step, tasks)))
        .addAllDecisions(step.finishDecisions());
    startSegment(record, target);
    Snapshots.checkRoundTrip(target.getStateCodec(), record.getPayload().getData());
    StreamRecord finished = finishRecord(record);
    // The target need not read the event of a timer that the migration has ended.
    tasks.listTasks().forEach(task -> target.checkTaskSupported(source, task));
    return finished;
  }

  StreamRecord reapplyInput(StreamRecord record) throws ReflectiveOperationException {
    position = record.getPosition();
    return record.toBuilder().clearDecisions().addAllDecisions(applyEvents(record, false)).build();
  }

  List<LogMessage> getLogMessages() {
    return logMessages;
  }

  /**
   * Compares the state after {@code record}, which has a sample, if its release has replayed it.
   */
  Execution checkSample(StreamRecord record) {
    if (definition != null && definition.getRelease().getId().equals(record.getRelease())) {
      StateSamples.checkSample(record.getStateSample(), encodeState());
    }
    return this;
  }

  private ByteString encodeState() {
    return requireDefinition(definition, pin).getStateCodec().encodeJson(state, stateBytes);
  }

  private void checkState(WorkflowDefinition workflow) {
    try {
      Codec codec = workflow.getStateCodec();
      Object shared = codec.shareValue(state, originalState);
      stateBytes = codec.measureJson(shared);
      codec.checkCopy(state, shared);
      state = shared;
    } catch (JsonException e) {
      throw createEncodingFailure(e);
    }
  }

  private void checkAdmissible(RecordKind kind) {
    if (position == 0 && kind != RecordKind.SIGNAL && kind != RecordKind.IMPORTED) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "the workflow does not exist");
    }
    if (status != StreamStatus.STREAM_OPEN && !Tasks.isAllowedAfterClose(kind)) {
      throw StepContext.createRejection(
          "WORKFLOW_CLOSED", "expected an open workflow, found " + status);
    }
  }

  private StreamRecord finishRecord(StreamRecord.Builder builder) {
    if (definition != null && builder.getKind() != RecordKind.IMPORTED) {
      builder.setRelease(definition.getRelease().getId());
    }
    StreamRecord record =
        builder.setPosition(position).setDigest(Digests.computeDigest(digest, builder)).build();
    StepContext.checkSize(
        "a payload",
        Math.max(
            record.getPayload().getData().size(), record.getDeliveredPayload().getData().size()),
        Protocol.MAX_EVENT_BYTES);
    StepContext.checkSize("a record", record.getSerializedSize(), MAX_RECORD_BYTES);
    advancePast(record, record.getDigest());
    return record;
  }

  /** Replays one record. If it carries a pin, {@code next} is the definition for that pin. */
  Execution replayRecord(StreamRecord record, @Nullable WorkflowDefinition next)
      throws ReflectiveOperationException {
    isReplay = true;
    if (record.getPosition() != position) {
      throw new PinlogException(
          ErrorCode.WRONG_POSITION, "expected the record at position " + position);
    }
    if (position == 0 || record.hasPin()) {
      checkEngineVersion(record.getPin());
    }
    ByteString computedDigest = Digests.computeDigest(digest, record);
    if (!computedDigest.equals(record.getDigest())) {
      throw new PinlogException(
          ErrorCode.DIGEST_MISMATCH,
          "expected the stored digest %s, found that the stored content gives %s"
              .formatted(Hashes.formatHex(record.getDigest()), Hashes.formatHex(computedDigest)));
    }
    try {
      if (record.hasPin()) {
        startSegment(record, next);
      }
      if (definition != null) {
        Mismatches.checkDecisions(record, runLogic(record, false));
      }
    } catch (PinlogException e) {
      throw Mismatches.convertReplayFailure(record, e);
    }
    // The stored digest may be a slice that keeps a whole page in memory.
    advancePast(record, computedDigest);
    return this;
  }

  private static void checkEngineVersion(Pin pin) {
    if (!EngineVersions.isKnownVersion(pin.getEngineVersion())) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "expected an engine version from 1 to "
              + EngineVersions.LATEST_VERSION
              + ", found "
              + pin.getEngineVersion());
    }
  }

  private void startSegment(StreamRecordOrBuilder record, @Nullable WorkflowDefinition next)
      throws ReflectiveOperationException {
    pin = record.getPin();
    definition = next == null ? null : next.resolvePin(streamId, pin);
    state = null;
    if (definition != null && Tasks.replacesState(record.getKind())) {
      setState(definition, definition.readMigratedState(record.getPayload()));
    }
  }

  private void advancePast(StreamRecord record, ByteString recordDigest) {
    Tasks.deriveChanges(streamId, record, this);
    status = Tasks.deriveStatus(status, record);
    if (record.getKind() == RecordKind.RESET) {
      tasks = tasks.withCancellationPosition(record.getReset().getCancellationPosition());
    } else if (record.getKind() == RecordKind.CANCEL_REQUESTED
        && tasks.getCancellationPosition() == 0) {
      tasks = tasks.withCancellationPosition(position);
    }
    importing =
        record.getKind() == RecordKind.IMPORTED
            || (importing && record.getKind() != RecordKind.IMPORT_COMPLETED);
    digest = recordDigest;
    position++;
  }

  /** Applies a record's input to the state, and returns the decisions. */
  private List<Decision> runLogic(StreamRecord record, boolean isLive)
      throws ReflectiveOperationException {
    return switch (record.getKind()) {
      case SIGNAL -> applyEvents(record, isLive);
      case TIMER_FIRED, CANCEL_REQUESTED -> applyEvents(record, false);
      case EFFECT_FINISHED, CHILD_FINISHED ->
          record.hasPayload() && status == StreamStatus.STREAM_OPEN
              ? applyEvents(record, false)
              : List.of();
      case IMPORTED, IMPORT_COMPLETED -> applyImport(record);
      case SIGNAL_SENT, CANCELLED, TASK_CANCELLED -> List.of();
      case MIGRATED, RESET, LINK_CLOSED -> record.getDecisionsList();
      case EVENT, DELETED, UNRECOGNIZED ->
          throw new PinlogException(
              ErrorCode.UNKNOWN_VERSION,
              "expected a workflow record, found record kind " + record.getKindValue());
    };
  }

  private List<Decision> applyEvents(StreamRecord record, boolean isNewSignal)
      throws ReflectiveOperationException {
    WorkflowDefinition workflow = requireDefinition(definition, pin);
    List<Object> events = readEvents(workflow, record, isNewSignal);
    Logic<Object, Object> logic = workflow.createLogic();
    StepContext context = new StepContext(workflow, streamId, position, record);
    for (int index = 0; index < events.size() && !context.isCompleted(); index++) {
      setState(
          workflow, logic.applyEvent(acquireState(workflow, logic), events.get(index), context));
      if (context.isCompleted()) {
        completion =
            Completion.newBuilder()
                .setAppliedEventCount(index + 1)
                .setDroppedEventCount(events.size() - index - 1)
                .build();
      }
    }
    return finishStep(context);
  }

  private List<Object> readEvents(
      WorkflowDefinition workflow, StreamRecord record, boolean isNewSignal)
      throws ReflectiveOperationException {
    List<Object> events = new ArrayList<>(1);
    for (Payload payload : DeliveredEvents.listPayloads(record)) {
      PayloadCodec codec = workflow.getEventReader().getCodec(payload);
      try {
        workflow.getEventReader().readPayload(codec, payload, events);
      } catch (PinlogException e) {
        if (pin.getEngineVersion() == EngineVersions.FIRST_VERSION
            || !mayCrossEngineVersions(record, e)) {
          throw e;
        }
        // Engine version 1 may have written a set with equal elements. The logic receives them all.
        events.addAll(
            workflow
                .getLenientVariant(pin.getEngineVersion())
                .getEventReader()
                .readPayload(payload));
      }
      if (isNewSignal) {
        WorkflowDefinition.checkSignalClass(codec.type(), record);
      }
    }
    if (isNewSignal) {
      events.forEach(event -> WorkflowDefinition.checkSignalClass(event.getClass(), record));
      if (position == 0) {
        workflow.checkStartSignal(record.getPayload(), events);
      }
    }
    return events;
  }

  /** Returns whether {@code error} is the decoding error of a payload that no client has sent. */
  private static boolean mayCrossEngineVersions(StreamRecord input, PinlogException error) {
    return error.getCode() == ErrorCode.INVALID_ARGUMENT
        && error.getCause() instanceof JsonException
        && (input.hasDeliveryId()
            || (input.getKind() != RecordKind.SIGNAL
                && input.getKind() != RecordKind.CANCEL_REQUESTED));
  }

  private List<Decision> applyImport(StreamRecord record) throws ReflectiveOperationException {
    WorkflowDefinition workflow = requireDefinition(definition, pin);
    if (!(workflow.createLogic() instanceof ImportLogic<Object, Object> logic)) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "found imported records, but logic version "
              + pin.getLogicVersion()
              + " does not implement ImportLogic");
    }
    if (record.getKind() == RecordKind.IMPORTED) {
      RowChanges.applyPayload(
          record.getPayload(),
          change ->
              setState(workflow, logic.applyRowChange(acquireState(workflow, logic), change)));
      return List.of();
    }
    StepContext context = new StepContext(workflow, streamId, position, record);
    setState(workflow, logic.completeImport(acquireState(workflow, logic), context));
    return finishStep(context);
  }

  private List<Decision> finishStep(StepContext context) {
    logMessages = context.getLogMessages();
    return context.finishDecisions();
  }

  /** Returns a state that the logic may modify. */
  @SuppressWarnings("NullAway") // Logic without an initial state receives null for its first event.
  private Object acquireState(WorkflowDefinition workflow, Logic<Object, Object> logic) {
    if (state == null || !ownsState) {
      Object original = state;
      if (original == null) {
        original = logic.createInitialState();
        checkAliases(workflow, original);
      }
      state = workflow.getStateCodec().normalizeValue(original, null);
      ownsState = true;
    }
    return state;
  }

  private void setState(WorkflowDefinition workflow, @Nullable Object next) {
    if (next == null) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED, "expected the logic to return a state, found null");
    }
    checkAliases(workflow, next);
    Codec codec = workflow.getStateCodec();
    state =
        codec.isImmutable()
            ? next
            : codec.normalizeValue(next, Collections.newSetFromMap(new IdentityHashMap<>(4)));
  }

  private void checkAliases(WorkflowDefinition workflow, @Nullable Object next) {
    try {
      if (!isReplay && next != null) {
        workflow.checkAliases(next);
      }
    } catch (JsonException e) {
      throw createEncodingFailure(e);
    }
  }

  private static PinlogException createEncodingFailure(JsonException cause) {
    return new PinlogException(
        ErrorCode.LOGIC_FAILED, "the new state cannot be encoded: " + cause.getMessage(), cause);
  }

  static WorkflowDefinition requireDefinition(@Nullable WorkflowDefinition definition, Pin pin) {
    if (definition == null) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "expected a release for logic version " + pin.getLogicVersion() + ", found none");
    }
    return definition;
  }

  @Override
  public void putTask(Task task) {
    tasks = tasks.putTask(describeTask(task).build());
  }

  @Override
  public void putTask(Task task, int decisionIndex) {
    if (TaskKind.getKind(task).getOrder() == TaskKind.Order.DUE_TIME) {
      tasks =
          tasks.putTask(
              describeTask(task)
                  .setDueTimeMs(task.getDueTimeMs())
                  .setDecisionIndex(decisionIndex)
                  .build());
    } else {
      putTask(task);
    }
  }

  private static PendingTask.Builder describeTask(Task task) {
    Payload payload = task.getDecision().getPayload();
    return PendingTask.newBuilder()
        .setTaskId(task.getTaskId())
        .setPosition(task.getPosition())
        .setName(task.getDecision().getName())
        .setKind(task.getDecision().getKind())
        .setPayloadType(payload.getType())
        .setSchemaVersion(payload.getSchemaVersion());
  }

  @Override
  public void deleteTask(String taskId) {
    tasks = tasks.removeTask(taskId);
  }

  @Override
  public void deleteTasks(TaskKind kind) {
    tasks = tasks.removeTasks(kind);
  }
}
