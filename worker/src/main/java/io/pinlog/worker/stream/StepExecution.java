package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.HeadSnapshots;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.LogMessage;
import io.pinlog.engine.StateSamples;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.environment.RuntimeIdentity;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.InputConversion;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Uncommitted steps on top of a stream's head, executed by the serving release and by its shadow.
 * The cache changes only in {@link #finishCommit}, so dropping this object discards them.
 */
final class StepExecution {
  private record StateUpdate(
      HydratedState state,
      WorkflowInstance instance,
      long cost,
      @Nullable Snapshot snapshot,
      boolean isInHead,
      boolean isSnapshotDue) {}

  private final StreamSession session;
  private final HydratedState servingState;
  private final @Nullable HydratedState shadowState;
  private final List<StreamRecord> records = new ArrayList<>(2);
  private final List<StateUpdate> updates = new ArrayList<>(2);
  private final List<LogMessage> logMessages = new ArrayList<>();
  private WorkflowInstance instance;
  private @Nullable WorkflowInstance shadowInstance;
  private long byteCount;
  private long recordCost;
  private long servingMicros;
  private long shadowMicros;
  // The duration of each release's last step, accepted or not.
  private long servingStepMicros;
  private long shadowStepMicros;
  private ByteString headSnapshots = ByteString.EMPTY;

  private StepExecution(
      StreamSession session, HydratedState servingState, @Nullable HydratedState shadowState) {
    this.session = session;

    this.servingState = servingState;
    this.shadowState = shadowState;
    this.instance = servingState.getInstance();
    this.shadowInstance = shadowState == null ? null : shadowState.getInstance();
  }

  /** Like {@link #begin}, but returns null if the stream parked under the current deployment. */
  static @Nullable StepExecution beginUnlessParked(StreamSession session) {
    StreamHead head = session.getHead();
    boolean staysParked =
        head.hasParking() && !StreamService.canResume(head, session.getDeployment());
    return staysParked ? null : begin(session);
  }

  /** Rehydrates the stream, and unparks it if that succeeds. */
  static StepExecution begin(StreamSession session) {
    StepExecution execution;
    try {
      execution = rehydrateStream(session);
    } catch (ParkingRequiredException e) {
      if (session.getHead().getStatus() != StreamStatus.STREAM_CANCELLED) {
        ParkingRequiredException divergence = DivergedStreams.findDivergence(session, e);
        // A completed workflow waits only for its version to be served, or for a takeover to end.
        VersionAssignment assignment = session.findAssignment();
        boolean awaitsDeploy = assignment == null || e.isShadowMismatch();
        if (session.isOpen() || (divergence == null && awaitsDeploy)) {
          throw divergence == null ? e : divergence;
        }
      }
      // The outcomes of a closed workflow's tasks do not reach its logic, so they need no state.
      execution = new StepExecution(session, session.getState(ByteString.EMPTY), null);
    }
    if (session.getHead().hasParking()) {
      StreamParking.unparkStream(session);
    }
    return execution;
  }

  private static StepExecution rehydrateStream(StreamSession session) {
    VersionAssignment assignment = session.findAssignment();
    if (assignment == null) {
      String version =
          session.hasRecords()
              ? "logic version " + session.getHead().getPin().getLogicVersion()
              : "new streams";
      throw new ParkingRequiredException(session.createUnservedFailure(version), false);
    }
    HydratedState servingState;
    try {
      servingState = getState(session, assignment, assignment.getRelease());
    } catch (PinlogException e) {
      throw HistoryReplayer.isReplayFailure(e)
          ? new ParkingRequiredException(
              e.getFailure(), findShadowState(session, assignment) != null)
          : e;
    }
    return new StepExecution(session, servingState, findShadowState(session, assignment));
  }

  /** Returns the pin of a new segment. Under a shadow, both releases must support it. */
  static Pin selectPin(StreamSession session, VersionAssignment assignment) {
    Pin pin = getPin(session, assignment, assignment.getRelease());
    if (assignment.getShadowRelease().isEmpty()) {
      return pin;
    }
    Pin shadowPin = getPin(session, assignment, assignment.getShadowRelease());
    return shadowPin.getSchemaVersion() < pin.getSchemaVersion() ? shadowPin : pin;
  }

  private static Pin getPin(
      StreamSession session, VersionAssignment assignment, ByteString release) {
    return getDefinition(session, assignment, release)
        .getVariant(EngineVersions.getVersion(assignment))
        .getPin();
  }

  static WorkflowDefinition getDefinition(
      StreamSession session, VersionAssignment assignment, ByteString release) {
    return session
        .services
        .releases()
        .getRelease(release)
        .getWorkflow(session.streamType, assignment.getLogicVersion());
  }

  private static @Nullable HydratedState findShadowState(
      StreamSession session, VersionAssignment assignment) {
    try {
      return assignment.getShadowRelease().isEmpty()
          ? null
          : getState(session, assignment, assignment.getShadowRelease());
    } catch (PinlogException e) {
      // A rollback would not help a stream that the previous release cannot replay.
      throw HistoryReplayer.isReplayFailure(e)
          ? new ParkingRequiredException(
              ShadowComparison.createUnreadableFailure(e.getFailure()), false)
          : e;
    }
  }

  private static HydratedState getState(
      StreamSession session, VersionAssignment assignment, ByteString release) {
    if (session.hasRecords()) {
      return session.getState(release);
    }
    WorkflowDefinition definition = getDefinition(session, assignment, release);
    return new HydratedState(
        release, definition.createInstance(session.streamId, selectPin(session, assignment)), 0);
  }

  /** Returns the serving release's instance after the uncommitted steps. */
  WorkflowInstance getInstance() {
    return instance;
  }

  int getRecordCount() {
    return records.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Like {@link #getInstance}, but the result knows the order of its timers. It may block. */
  WorkflowInstance getInstanceWithTimerOrder() {
    instance =
        instance.restoreTimerOrder(
            position ->
                Futures.await(session.services.store().readRecord(session.streamId, position)));
    return instance;
  }

  /** Adds the step that starts an imported stream's timers, if it is missing. */
  void completeImport() {
    if (instance.needsImportCompleted()
        && executeInput(Inputs.createImportCompleted(session.getTimeMs()))
            instanceof StepResult.Refused refused) {
      throw new ParkingRequiredException(refused.failure(), false);
    }
  }

  /** Executes one input. Only an accepted one changes this execution. */
  StepResult executeInput(StreamRecord original) {
    StreamRecord input;
    try {
      input =
          InputConversion.convertInput(
              original,
              instance,
              shadowInstance,
              session.getDeployment(),
              session.services.releases(),
              session.runner);
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return new StepResult.Refused(e.getFailure());
    }
    StepEvaluator.Evaluation evaluation =
        new StepEvaluator(this::runStep, session.hasFourthLevel())
            .evaluateStep(
                servingState, instance, requestSample(input), shadowState, shadowInstance, input);
    if (evaluation.result() instanceof StepResult.Accepted accepted) {
      instance = accepted.instance();
      shadowInstance = evaluation.shadowInstance();
      records.add(addRelease(accepted.record()));
      accepted.logMessages().forEach(logMessages::add);
      byteCount += accepted.record().getSerializedSize();
      servingMicros += servingStepMicros;
      shadowMicros += shadowStepMicros;
    }
    return evaluation.result();
  }

  private StreamRecord requestSample(StreamRecord input) {
    return session.canStoreStateSamples()
        ? StateSamples.requestSample(input, instance.getNextPosition(), RuntimeIdentity.ID)
        : input;
  }

  /** Appends the steps atomically. Returns false if one of their request IDs is already stored. */
  boolean commitRecords() {
    startCommit(List.of());
    return finishCommit();
  }

  /** Sends the append. It first makes every call of user code that {@link #finishCommit} needs. */
  void startCommit(List<StoreLink.Answer> answers) {
    recordCost = HydratedState.computeCost(records);
    addUpdate(servingState, instance, servingMicros);
    if (shadowState != null) {
      addUpdate(shadowState, requireNonNull(shadowInstance), shadowMicros);
    }
    Standby standby = session.findStandby();
    if (standby != null && session.hasRecords()) {
      advanceStandby(standby);
    }
    session.writer.startAppend(records, headSnapshots, answers, instance);
  }

  /** Waits for the append. Returns false if one of its request IDs is already stored. */
  boolean finishCommit() {
    boolean wasOpen = session.isOpen();
    if (!session.writer.finishAppend(this::advanceStates)) {
      return false;
    }
    LogicLog.writeMessages(session.streamId, logMessages);
    long totalMicros = servingState.addExecutionMicros(servingMicros);
    long nextPosition = instance.getNextPosition();
    if (RollbackSnapshots.endsInterval(
            nextPosition, records.size(), servingState.getSnapshotBytes())
        || RollbackSnapshots.endsTimeInterval(
            nextPosition, records.size(), servingMicros, totalMicros)) {
      queuePreviousRelease();
    }
    if (wasOpen && instance.hasDueLinks()) {
      session.reportDueLinks();
    }
    for (StateUpdate update : updates) {
      if (update.snapshot() != null && update.isInHead()) {
        update.state().recordSnapshot(update.snapshot().getState().size());
      } else if (update.snapshot() != null) {
        session.services.snapshots().writeSnapshot(update.state(), update.snapshot());
      }
    }
    return true;
  }

  /**
   * The store requires the serving release in a completed workflow's records, even without logic.
   */
  private StreamRecord addRelease(StreamRecord record) {
    return record.getRelease().isEmpty()
            && session.getHead().getStatus() == StreamStatus.STREAM_COMPLETED
        ? record.toBuilder()
            .setRelease(requireNonNull(session.findAssignment()).getRelease())
            .build()
        : record;
  }

  private List<HydratedState> advanceStates() {
    List<HydratedState> states = new ArrayList<>(updates.size());
    for (StateUpdate update : updates) {
      update.state().advanceTo(update.instance(), update.cost());
      states.add(update.state());
    }
    return states;
  }

  private void addUpdate(HydratedState state, WorkflowInstance next, long executionMicros) {
    // A replayed record may copy the whole state, so a second of steps counts as its size.
    long cost = recordCost + executionMicros * next.getMeasuredStateBytes() / 1_000_000;
    SnapshotWriter snapshots = session.services.snapshots();
    Snapshot small = SnapshotWriter.createIfSmall(state, next, session.runner);
    if (small != null) {
      headSnapshots = headSnapshots.concat(HeadSnapshots.encodeEntry(small));
      updates.add(new StateUpdate(state, next, cost, small, true, false));
    } else {
      boolean isDue =
          SnapshotWriter.isDue(state, cost)
              && state.tryAcquireSnapshot(records.getLast().getTimeMs(), cost);
      Snapshot snapshot = isDue ? snapshots.createIfDue(state, next, cost, session.runner) : null;
      updates.add(new StateUpdate(state, next, cost, snapshot, false, isDue));
    }
  }

  private void queuePreviousRelease() {
    VersionAssignment assignment = session.findAssignment();
    if (assignment != null
        && !assignment.getPreviousRelease().isEmpty()
        && assignment.getShadowRelease().isEmpty()) {
      session
          .services
          .rollbackSnapshots()
          .queueStream(
              session.partition,
              session.getDeployment(),
              session.streamId,
              assignment.getPreviousRelease());
    }
  }

  private void advanceStandby(Standby standby) {
    ByteString release = standby.getTargets().getRelease(session.getHead());
    if (release.isEmpty()) {
      return;
    }
    HydratedState state = session.findCachedState(release);
    if (state == null) {
      long cost = updates.getFirst().cost();
      if (updates.getFirst().isInHead()
          ? SnapshotWriter.endsInterval(instance.getNextPosition(), records.size(), cost)
          : updates.getFirst().isSnapshotDue()) {
        standby.queueStream(session.getHead());
      }
    } else if (!state.equals(servingState) && !state.equals(shadowState)) {
      addStandbyUpdate(state);
    }
  }

  /** A failure drops the state. It recurs, and is reported, if the release takes over. */
  private void addStandbyUpdate(HydratedState state) {
    try {
      long initialCallNanos = session.runner.getCallNanos();
      WorkflowInstance next =
          session.runner.runLogicPerItem(
              new CallKey(CallKind.REPLAY, state.getRelease()),
              records,
              page -> state.getInstance().replayRecords(page, _ -> null).measureState());
      addUpdate(state, next, (session.runner.getCallNanos() - initialCallNanos) / 1000);
    } catch (PinlogException e) {
      session.stream.removeState(state.getRelease());
    }
  }

  private StepResult runStep(ByteString release, WorkflowInstance current, StreamRecord input) {
    long initialCallNanos = session.runner.getCallNanos();
    try {
      StepResult result = session.runner.runStep(release, current, input);
      long stepMicros = (session.runner.getCallNanos() - initialCallNanos) / 1000;
      if (release.equals(servingState.getRelease())) {
        servingStepMicros = stepMicros;
      } else {
        shadowStepMicros = stepMicros;
      }
      return result;
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      String message =
          "Stream %s at position %d: %s"
              .formatted(session.streamId, current.getNextPosition(), e.getMessage());
      return new StepResult.Refused(e.getFailure().toBuilder().setMessage(message).build());
    }
  }
}
