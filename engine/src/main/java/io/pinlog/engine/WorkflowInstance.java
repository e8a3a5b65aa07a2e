package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.JsonException;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.task.TaskSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A workflow after some prefix of its history. It is an immutable value: executing or replaying
 * returns a new instance, so an uncommitted step is discarded by dropping its result. Thread-safe.
 * Interrupting the calling thread aborts the logic with {@code LOGIC_FAILED}.
 */
public final class WorkflowInstance {
  private static final int MAX_CACHED_VIEW_BYTES = 64 << 10;

  private final StreamProgress progress;
  private final @Nullable WorkflowDefinition definition;

  /** Normalized, and never passed to the release's code without a copy. */
  private final @Nullable Object state;

  private final long measuredStateBytes;
  private volatile @Nullable ByteString cachedView;

  /** A hint, so races are harmless. */
  private boolean wasQueried;

  WorkflowInstance(
      StreamProgress progress, @Nullable WorkflowDefinition definition, @Nullable Object state) {
    this(progress, definition, state, 0);
  }

  WorkflowInstance(
      StreamProgress progress,
      @Nullable WorkflowDefinition definition,
      @Nullable Object state,
      long measuredStateBytes) {
    this.measuredStateBytes = measuredStateBytes;
    this.progress = progress;
    this.definition = definition;
    this.state = state;
  }

  /** Returns the instance from which a history replays. */
  public static WorkflowInstance createEmpty(String streamId) {
    return new WorkflowInstance(
        StreamProgress.createEmpty(streamId, Pin.getDefaultInstance()), null, null);
  }

  /** Executes one of {@link Inputs}. A stored record is also a valid input. */
  public StepResult executeInput(StreamRecord input) {
    return executeStep(execution -> execution.executeInput(input));
  }

  /** Converts the state with a migration of {@code target}. Pending tasks carry over. */
  public StepResult migrateTo(WorkflowDefinition target, String requestId, long timeMs) {
    return migrateTo(target, target.getPin(), requestId, timeMs);
  }

  /** Migrates to {@code pin}, whose schema version may be lower than the target's own. */
  public StepResult migrateTo(WorkflowDefinition target, Pin pin, String requestId, long timeMs) {
    return executeStep(execution -> execution.executeMigration(target, pin, requestId, timeMs));
  }

  /**
   * Applies the event of a later record to this state, at that record's position and time, so that
   * the logic gets the same IDs and random numbers. Only a reset can use the result.
   */
  public StepResult reapplyInput(StreamRecord record) {
    return executeStep(execution -> execution.reapplyInput(record));
  }

  /** Calls the logic's refusal handler, and returns {@code input} with its event, if any. */
  public StreamRecord resolveRefusal(StreamRecord input) {
    return UserCode.callLogic(() -> RefusalEvents.resolveInput(input, getDefinition()));
  }

  public TaskSet getTasks() {
    return progress.tasks();
  }

  /** Returns the whole state, as a migration or a reset stores it. */
  public Payload encodeState() {
    return UserCode.callLogic(() -> getDefinition().encodeState(state));
  }

  private interface Step {
    StreamRecord createRecord(Execution execution) throws ReflectiveOperationException;
  }

  private StepResult executeStep(Step step) {
    Execution execution = new Execution(progress, definition, state);
    try {
      StreamRecord record = UserCode.callLogic(() -> step.createRecord(execution));
      return new StepResult.Accepted(
          record, execution.createInstance(), execution.getLogMessages());
    } catch (PinlogException e) {
      return new StepResult.Refused(
          UserCode.addLocation(getStreamId(), getNextPosition(), e).getFailure().toBuilder()
              // The input has passed validation, so only the release can exceed a limit.
              // A lack of time or memory may be the fault of the machine.
              .setFromServingRelease(
                  e.getCode() != ErrorCode.LIMIT_EXCEEDED && !UserCode.isResourceFailure(e))
              .build());
    }
  }

  /**
   * Replays the next records of the history, and verifies their decisions and digests. Throws
   * {@code DIGEST_MISMATCH}, {@code UNKNOWN_VERSION} or {@code LOGIC_FAILED}. A mutable state is
   * copied once per call, so pass whole pages.
   */
  public WorkflowInstance replayRecords(List<StreamRecord> records, WorkflowResolver resolver) {
    // A resolver may count its calls, so a second attempt reuses the results of the first.
    Map<Long, Optional<WorkflowDefinition>> definitionsByPosition = new HashMap<>();
    return LargeStack.callWithRetry(
        () ->
            replayOnce(
                records,
                record ->
                    definitionsByPosition.computeIfAbsent(
                        record.getPosition(),
                        position ->
                            Optional.ofNullable(resolver.resolveWorkflow(record.getPin())))));
  }

  private WorkflowInstance replayOnce(
      List<StreamRecord> records, Function<StreamRecord, Optional<WorkflowDefinition>> resolver) {
    Execution execution = new Execution(progress, definition, state);
    long sampledPosition = findLastSample(records);
    for (StreamRecord record : records) {
      try {
        // Outside callLogic: a failure to fetch a release is not a failure of the logic.
        WorkflowDefinition next = record.hasPin() ? resolver.apply(record).orElse(null) : null;
        UserCode.callLogic(() -> execution.replayRecord(record, next));
        if (record.getPosition() == sampledPosition) {
          UserCode.callLogic(() -> execution.checkSample(record));
        }
      } catch (PinlogException e) {
        throw UserCode.addLocation(getStreamId(), record.getPosition(), e);
      }
    }
    return execution.createInstance();
  }

  /** Only the last sample of a page is compared, because an earlier difference usually persists. */
  private static long findLastSample(List<StreamRecord> records) {
    long position = -1;
    for (StreamRecord record : records) {
      position = record.hasStateSample() ? record.getPosition() : position;
    }
    return position;
  }

  /** Like {@link #isTaskPending}, but returns false for a link of an open workflow. */
  public boolean isTaskRunnable(Task task) {
    return isTaskPending(task)
        && (getStatus() != StreamStatus.STREAM_OPEN
            || TaskKind.getKind(task).getOnClose() != TaskKind.OnClose.START);
  }

  /** Returns whether the workflow is closed, and has a link to its parent or to a child. */
  public boolean hasDueLinks() {
    return getStatus() != StreamStatus.STREAM_OPEN
        && (progress.tasks().hasTasks(TaskKind.CHILD)
            || progress.tasks().hasTasks(TaskKind.PARENT));
  }

  /** Returns false only if no parent awaits the workflow, which is open. */
  public boolean mayHaveParent() {
    return getStatus() != StreamStatus.STREAM_OPEN || progress.tasks().hasTasks(TaskKind.PARENT);
  }

  /** Returns the position of the first cancellation request that the state includes, or 0. */
  public long getCancellationPosition() {
    return progress.tasks().getCancellationPosition();
  }

  /** Returns false if the task has finished, or its timer was cancelled or restarted. */
  public boolean isTaskPending(Task task) {
    PendingTask pending = progress.tasks().findTask(task.getTaskId());
    return pending != null && pending.getPosition() == task.getPosition();
  }

  /**
   * Returns whether an earlier signal to the receiver of the pending {@code task} is pending too.
   */
  public boolean hasEarlierSignal(Task task) {
    return progress.tasks().hasEarlierSignal(task.getTaskId());
  }

  /** Returns whether another timer must fire before the pending timer {@code task}. */
  public boolean hasEarlierTimer(Task task) {
    return progress.tasks().hasEarlierTimer(task.getTaskId());
  }

  /** Returns the first {@code maxCount} timers that are due at {@code timeMs}, in firing order. */
  public List<PendingTask> listDueTimers(long timeMs, int maxCount) {
    return progress.tasks().listDueTimers(timeMs, maxCount);
  }

  /**
   * Must precede {@link #hasEarlierTimer} and {@link #listDueTimers}. A snapshot of release 0.1.0
   * lacks due times, so they come from the records that {@code recordReader} returns by position.
   */
  public WorkflowInstance restoreTimerOrder(LongFunction<StreamRecord> recordReader) {
    List<Long> positions = progress.tasks().listUnorderedPositions();
    if (positions.isEmpty()) {
      return this;
    }
    TaskSet tasks = progress.tasks();
    for (long position : positions) {
      tasks = tasks.restoreTimerOrder(recordReader.apply(position));
    }
    return new WorkflowInstance(
        new StreamProgress(
            getStreamId(),
            getNextPosition(),
            getDigest(),
            getPin(),
            getStatus(),
            progress.importing(),
            tasks),
        definition,
        state,
        measuredStateBytes);
  }

  /** Returns whether {@link Inputs#createImportCompleted} must precede the next signal. */
  public boolean needsImportCompleted() {
    return progress.importing() && progress.status() == StreamStatus.STREAM_OPEN;
  }

  /** Returns the logic's view of the state, as canonical JSON. */
  public ByteString getStateJson() {
    ByteString json = cachedView;
    if (json == null) {
      json = encodeView();
      // The collector copies a retained view, which costs more than most first queries.
      cachedView = wasQueried && json.size() <= MAX_CACHED_VIEW_BYTES ? json : null;
      wasQueried = true;
    }
    return json;
  }

  /** Returns the size of the view that {@link #getStateJson} has retained. */
  public int getCachedViewBytes() {
    ByteString json = cachedView;
    return json == null ? 0 : json.size();
  }

  private ByteString encodeView() {
    try {
      WorkflowDefinition workflow = getDefinition();
      Object current = state;
      return current == null
          ? ByteString.copyFromUtf8("null")
          : LargeStack.callWithRetry(
              () ->
                  UserCode.callLogic(
                      () -> workflow.encodeView(current, measuredStateBytes).json()));
    } catch (PinlogException e) {
      throw UserCode.addLocation(getStreamId(), getNextPosition() - 1, e);
    }
  }

  /** Throws {@code LOGIC_FAILED} if the state does not survive encoding and decoding. */
  public Snapshot createSnapshot() {
    return Snapshots.createSnapshot(progress, getDefinition(), state, measuredStateBytes);
  }

  /** Returns this instance with its {@link #getMeasuredStateBytes}, if the state can be encoded. */
  public WorkflowInstance measureState() {
    if (definition == null || state == null || measuredStateBytes > 0) {
      return this;
    }
    try {
      return new WorkflowInstance(
          progress, definition, state, definition.getStateCodec().measureJson(state));
    } catch (JsonException e) {
      // The next step or snapshot reports it.
      return this;
    }
  }

  /** Returns the state's approximate JSON size after a live step or {@link #measureState}, or 0. */
  public long getMeasuredStateBytes() {
    return measuredStateBytes;
  }

  public int getPendingTaskCount() {
    return progress.tasks().getTaskCount();
  }

  @Nullable Object getState() {
    return state;
  }

  public String getStreamId() {
    return progress.streamId();
  }

  public long getNextPosition() {
    return progress.nextPosition();
  }

  public ByteString getDigest() {
    return progress.digest();
  }

  public Pin getPin() {
    return progress.pin();
  }

  public StreamStatus getStatus() {
    return progress.status();
  }

  /** Returns false if there are no records, or the resolver skipped the last segment. */
  public boolean hasDefinition() {
    return definition != null;
  }

  /** Throws {@code UNKNOWN_VERSION} unless {@link #hasDefinition}. */
  public WorkflowDefinition getDefinition() {
    return Execution.requireDefinition(definition, progress.pin());
  }
}
