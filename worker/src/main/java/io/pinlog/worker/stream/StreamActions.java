package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Digests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Retries;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StoredRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StateChanges;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.task.TaskHost;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.engine.task.TaskSet;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.InputConversion;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The operations other than steps and migrations. Each may run more than once. */
final class StreamActions {
  private StreamActions() {}

  static GetWorkflowResponse getWorkflow(StreamSession session) {
    requireRecords(session);
    StepExecution execution = session.isOpen() ? StepExecution.beginUnlessParked(session) : null;
    GetWorkflowResponse.Builder response = GetWorkflowResponse.newBuilder();
    ByteString state =
        ShadowQueries.computeResult(
            session,
            () ->
                execution != null
                    ? encodeState(session, execution.getInstance())
                    : readStateIfReplayable(session, response));
    if (!state.isEmpty()) {
      // A shadow has answered.
      response.clearStateFailure();
    }
    return response.setHead(session.getHead()).setState(state).build();
  }

  /** Needs no release, so that a stream that cannot be replayed can still be closed. */
  static SignalResponse cancelWorkflow(
      OwnedPartition partition, StreamSession session, LongFunction<StreamRecord> inputFactory) {
    requireRecords(session);
    StreamRecord input = inputFactory.apply(session.getTimeMs());
    StoredRequest original = findOriginalRequest(session, input);
    if (original != null) {
      return StepBatch.createOriginalResponse(original);
    }
    if (!session.isOpen()) {
      throw StateChanges.createClosedException(
          session.streamId, input, session.getHead().getStatus());
    }
    requireNoQuarantine(session);
    StateChangeChecks.checkProjectors(partition, session, RecordKind.CANCELLED);
    SignalResponse response =
        appendWithoutLogic(
            session,
            input.toBuilder().setPreviousState(StateChangeChecks.encodeState(session)).build());
    session.reportDueLinks();
    return response;
  }

  /** Ends a closed child's {@code link} to its parent. Returns false if that is not runnable. */
  static boolean reportResult(StreamSession session, Task link, TaskHost.ResultReporter reporter) {
    session.confirmHead();
    StepExecution execution = StepExecution.beginUnlessParked(session);
    if (execution == null || !execution.getInstance().isTaskRunnable(link)) {
      return false;
    }
    execution
        .executeInput(
            reporter.createInput(
                session.getHead().getStatus(),
                getWorkflow(session).getState(),
                session.getTimeMs()))
        .requireAccepted();
    if (!execution.commitRecords()) {
      throw session.createOutdatedException();
    }
    return true;
  }

  /** Deletes a pending timer or effect, and unparks the stream. The logic receives no event. */
  static SignalResponse deleteTask(StreamSession session, CancelTaskRequest request) {
    requireRecords(session);
    StreamRecord input = Inputs.createTaskCancellation(request, session.getTimeMs());
    StoredRequest original = findOriginalRequest(session, input);
    if (original != null) {
      return StepBatch.createOriginalResponse(original);
    }
    requireNoQuarantine(session);
    Task task =
        Futures.await(session.services.store().getTask(session.streamId, request.getTaskId()));
    if (Tasks.hasKeptResult(task)) {
      String reason =
          "%s (the effect had finished with %s)"
              .formatted(request.getReason(), Tasks.describeKeptResult(task));
      input =
          Inputs.createTaskCancellation(
              request.toBuilder().setReason(reason.strip()).build(), input.getTimeMs());
    }
    return appendWithoutLogic(session, input);
  }

  /** Returns null if the request ID of {@code input} is new, and throws if it has another use. */
  private static @Nullable StoredRequest findOriginalRequest(
      StreamSession session, StreamRecord input) {
    FindRequestsResponse found = session.findRequests(List.of(input.getRequestId()));
    if (found.getRequestsCount() == 0) {
      session.checkHead(found.getOwnership(), found.getNextPosition());
      return null;
    }
    Optional<PinlogException> conflict =
        Retries.findConflict(session.streamId, input, found.getRequests(0));
    if (conflict.isPresent()) {
      throw conflict.get();
    }
    return found.getRequests(0);
  }

  private static SignalResponse appendWithoutLogic(StreamSession session, StreamRecord input) {
    StreamHead head = session.getHead();
    VersionAssignment assignment = session.findAssignment();
    StreamRecord.Builder record =
        input.toBuilder()
            .setPosition(head.getNextPosition())
            .setRelease(assignment == null ? ByteString.EMPTY : assignment.getRelease());
    record.setDigest(Digests.computeDigest(head.getDigest(), record));
    if (!session.writer.appendRecords(List.of(record.build()))) {
      throw session.createOutdatedException();
    }
    return StepBatch.createResponse(
        head.getNextPosition(), session.getEpoch(), head.getPin(), record.getDigest());
  }

  /** Only an explicit unpark may end an import's quarantine of the stream. */
  static void requireNoQuarantine(StreamSession session) {
    if (isQuarantined(session)) {
      throw new PinlogException(StreamParking.createParkedFailure(session));
    }
  }

  private static boolean isQuarantined(StreamSession session) {
    return session.getHead().getParking().getGeneration() > session.getDeployment().getGeneration();
  }

  static GetWorkflowResponse unparkWorkflow(StreamSession session) {
    requireRecords(session);
    // A timer that timed out on an overloaded node would park the stream again without running.
    session
        .services
        .watchdog()
        .getCpuShare(session.getDeployment().getApplication())
        .forgetTimeouts(session.streamId);
    if (session.getHead().hasParking()) {
      try {
        StepExecution.begin(session);
      } catch (ParkingRequiredException e) {
        if (isQuarantined(session)) {
          // Ends the quarantine, which would refuse every repair of the stream.
          StreamParking.parkStream(session, e);
        }
        throw new PinlogException(
            ErrorCode.STREAM_PARKED,
            "Stream %s stays parked: %s: %s"
                .formatted(session.streamId, e.getFailure().getCode(), e.getMessage()),
            e);
      }
    }
    resumeStream(session);
    return getWorkflow(session);
  }

  /**
   * Unparks the stream if a newer deployment serves it, parks it if none does, and commits a
   * missing {@code IMPORT_COMPLETED} step. Returns whether the stream can run.
   */
  static boolean resumeStream(StreamSession session) {
    session.confirmHead();
    StepExecution execution =
        session.hasRecords() ? StepExecution.beginUnlessParked(session) : null;
    if (execution == null) {
      return false;
    }
    execution.completeImport();
    if (execution.getRecordCount() > 0 && !execution.commitRecords()) {
      throw session.createOutdatedException();
    }
    return true;
  }

  static Optional<TaskContext> prepareTask(StreamSession session, Task task) {
    session.confirmHead();
    StepExecution execution = StepExecution.beginUnlessParked(session);
    if (execution == null || !execution.getInstance().isTaskRunnable(task)) {
      return Optional.empty();
    }
    WorkflowInstance instance = execution.getInstance();
    if (instance.hasEarlierSignal(task)) {
      return Optional.empty();
    }
    return Optional.of(
        new TaskContext(
            session.getDeployment(),
            getTaskAssignment(session),
            task.getPosition() < instance.getCancellationPosition(),
            TaskKind.getKind(task) == TaskKind.SIGNAL ? instance.getTasks() : TaskSet.EMPTY,
            task.getDecision().getKind() == DecisionKind.START_CHILD && instance.mayHaveParent()));
  }

  /** Returns whether {@code task} precedes a cancellation request, also of a parked stream. */
  static boolean isCancellationRequested(StreamSession session, Task task) {
    session.confirmHead();
    StepExecution execution = StepExecution.beginUnlessParked(session);
    // The position of the request needs no release.
    WorkflowInstance instance =
        execution == null
            ? session.getState(ByteString.EMPTY).getInstance()
            : execution.getInstance();
    return task.getPosition() < instance.getCancellationPosition();
  }

  static TaskContext createTaskContext(StreamSession session, boolean isCancellationRequested) {
    return new TaskContext(
        session.getDeployment(),
        getTaskAssignment(session),
        isCancellationRequested,
        TaskSet.EMPTY,
        /* mayHaveParent= */ false);
  }

  private static VersionAssignment getTaskAssignment(StreamSession session) {
    return Objects.requireNonNullElse(
        findReplayAssignment(session), VersionAssignment.getDefaultInstance());
  }

  /** Returns the releases of an existing stream's logic version, also if that is suspended. */
  static @Nullable VersionAssignment findReplayAssignment(StreamSession session) {
    return Deployments.findReplayAssignment(
        session.getDeployment(), session.streamType, session.getHead().getPin().getLogicVersion());
  }

  static List<Payload> upcastEffectResult(StreamSession session, Task task, Payload result) {
    WorkflowInstance instance = replayInstance(session);
    StreamRecord input =
        InputConversion.convertInput(
            TaskRecords.createEffectFinished(task, result, session.getTimeMs()),
            instance,
            null,
            session.getDeployment(),
            session.services.releases(),
            session.runner);
    return session.runner.runLogic(
        new CallKey(CallKind.QUERY, ByteString.EMPTY),
        () -> instance.getDefinition().upcastInput(input));
  }

  static List<PendingTask> listDueTimers(StreamSession session, long timeMs, int maxCount) {
    session.confirmHead();
    StepExecution execution = session.isOpen() ? StepExecution.beginUnlessParked(session) : null;
    return execution == null
        ? List.of()
        : execution.getInstanceWithTimerOrder().listDueTimers(timeMs, maxCount);
  }

  /** Parks the stream, unless a deployment after {@code generation} may have removed the cause. */
  static StreamHead parkStream(StreamSession session, long generation, Failure failure) {
    if (!session.getHead().hasParking() && session.getDeployment().getGeneration() == generation) {
      throw new ParkingRequiredException(failure, false);
    }
    return session.getHead();
  }

  /** Confirms the head, and fails if the stream has no records. */
  static void requireRecords(StreamSession session) {
    session.confirmHead();
    if (!session.hasRecords()) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "Workflow " + session.streamId + " does not exist");
    }
  }

  /** Returns the state under the serving or suspended release of the stream's version. */
  static WorkflowInstance replayInstance(StreamSession session) {
    return replayState(session).getInstance();
  }

  /** The state of a diverged stream belongs to a withdrawn release. */
  static HydratedState replayState(StreamSession session) {
    int version = session.getHead().getPin().getLogicVersion();
    VersionAssignment assignment = findReplayAssignment(session);
    if (assignment == null) {
      throw new PinlogException(session.createUnservedFailure("logic version " + version));
    }
    try {
      return session.getState(assignment.getRelease());
    } catch (PinlogException e) {
      HydratedState withdrawn =
          HistoryReplayer.isDivergence(e)
              ? DivergedStreams.findWithdrawnState(session, assignment)
              : null;
      if (withdrawn == null) {
        throw e;
      }
      return withdrawn;
    }
  }

  static ByteString encodeState(StreamSession session, WorkflowInstance instance) {
    return session.runner.runLogic(
        new CallKey(CallKind.QUERY, ByteString.EMPTY), instance::getStateJson);
  }

  /** If the view or the replay fails, adds that failure to {@code response}. */
  private static ByteString readStateIfReplayable(
      StreamSession session, GetWorkflowResponse.Builder response) {
    try {
      return encodeState(session, replayInstance(session));
    } catch (PinlogException e) {
      if (HistoryReplayer.isReplayFailure(e)) {
        response.setStateFailure(e.getFailure());
        return ByteString.EMPTY;
      }
      throw e;
    }
  }
}
