package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.MigrationDiff;
import io.pinlog.engine.task.TaskHost;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.logic.ReplayThrottle;
import io.pinlog.worker.logic.VersionReleases;
import io.pinlog.worker.outcome.OutcomeCommitter;
import io.pinlog.worker.outcome.RequestIdentity;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.standby.StandbyStates;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operations on workflows. Thread-safe; a method that returns a future does not block. */
public final class StreamService {
  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(250);

  private final StreamListener listener;
  private final StandbyRegistry standbys = new StandbyRegistry();
  private final StandbyReplayer standbyReplayer;
  private final StreamScheduler scheduler;
  private final OutcomeCommitter outcomes;

  /** Gives a third of {@code memoryBytes} to the cache. */
  public StreamService(
      StoreLink link,
      StoreClient store,
      ReleaseCache releases,
      LogicWatchdog watchdog,
      HistoryReplayer replayer,
      HistoryReplayer backgroundReplayer,
      SnapshotAdvancer advancer,
      ReplayThrottle throttle,
      StandbyStates standbyStates,
      StreamListener listener,
      long memoryBytes) {
    var snapshots = new SnapshotWriter(store);
    var services =
        new StreamServices(
            link,
            store,
            releases,
            watchdog,
            replayer,
            throttle,
            snapshots,
            standbys,
            new RollbackSnapshots(backgroundReplayer, watchdog, snapshots, listener),
            standbyStates,
            listener);
    this.listener = listener;
    outcomes = new OutcomeCommitter(link::executeRequest);
    StreamCache cache = new StreamCache(memoryBytes / 3);
    releases.setEvictionListener(cache::removeStreamsOfRelease);
    scheduler = new StreamScheduler(services, cache);
    standbyReplayer = new StandbyReplayer(scheduler, backgroundReplayer, advancer);
  }

  /** Returns whether {@code deployment} is newer than any parking, and the stream can run in it. */
  public static boolean canResume(StreamHead head, Deployment deployment) {
    return head.getParking().getGeneration() < deployment.getGeneration()
        && (head.getStatus() == StreamStatus.STREAM_CANCELLED
            || findAssignment(head, deployment) != null);
  }

  public CompletableFuture<SignalResponse> sendSignal(
      OwnedPartition partition, SignalRequest signal) {
    return sendSignal(partition, signal, Slots.computeSlot(signal.getStreamId()), 0);
  }

  /** The store may answer {@code callId} itself; see {@link #isAnsweredByStore}. */
  public CompletableFuture<SignalResponse> sendSignal(
      OwnedPartition partition, SignalRequest signal, int slot, long callId) {
    var step =
        new Operation.Step(
            callId,
            signal.getRequestId(),
            null,
            timeMs -> Inputs.createSignal(signal, timeMs),
            new CompletableFuture<>());
    scheduler.submitOperation(partition, signal.getStreamId(), slot, step);
    return step.result();
  }

  public static boolean isAnsweredByStore(SignalResponse result) {
    return result.equals(StepBatch.ANSWERED_BY_STORE);
  }

  public static boolean isAnsweredByStore(GetWorkflowResponse result) {
    return result.equals(GuardedQueries.ANSWERED_BY_STORE);
  }

  /** Blocks background work, for a few seconds at most, while a new partition has a backlog. */
  public void yieldToFailoverBacklog(OwnedPartition partition) throws InterruptedException {
    while (scheduler.hasFailoverBacklog(partition)) {
      partition.getEnvironment().sleepFor(BACKLOG_POLL_INTERVAL);
    }
  }

  public CompletableFuture<GetWorkflowResponse> getWorkflow(
      OwnedPartition partition, String streamId) {
    return getWorkflow(partition, streamId, Slots.computeSlot(streamId), 0);
  }

  /** The store may answer {@code callId} itself; see {@link #isAnsweredByStore}. */
  public CompletableFuture<GetWorkflowResponse> getWorkflow(
      OwnedPartition partition, String streamId, int slot, long callId) {
    var query = new Operation.Query(callId, new CompletableFuture<>());
    scheduler.submitOperation(partition, streamId, slot, query);
    return query.result();
  }

  public CompletableFuture<SignalResponse> cancelWorkflow(
      OwnedPartition partition, CancelWorkflowRequest request) {
    return submitAction(
        partition,
        request.getStreamId(),
        session ->
            StreamActions.cancelWorkflow(
                partition,
                session,
                timeMs ->
                    Inputs.addOrigin(
                        Inputs.createCancellation(
                            request.getRequestId(), request.getReason(), timeMs),
                        request)));
  }

  /** Applies the {@code TERMINATE_CHILD} of a parent. */
  public CompletableFuture<SignalResponse> terminateChild(
      OwnedPartition partition, SignalRequest delivery) {
    return submitAction(
        partition,
        delivery.getStreamId(),
        session ->
            StreamActions.cancelWorkflow(
                partition, session, timeMs -> Inputs.createSignal(delivery, timeMs)));
  }

  public CompletableFuture<SignalResponse> requestCancellation(
      OwnedPartition partition, CancelWorkflowRequest request) {
    String requestId = request.getRequestId();
    var step =
        new Operation.Step(
            0,
            requestId,
            null,
            timeMs ->
                Inputs.addOrigin(
                    Inputs.createCancellationRequest(requestId, request.getReason(), timeMs),
                    request),
            new CompletableFuture<>());
    scheduler.submitOperation(partition, request.getStreamId(), step);
    return step.result();
  }

  /** See {@link TaskHost#reportResult}. */
  public CompletableFuture<?> reportResult(
      OwnedPartition partition, Task link, TaskHost.ResultReporter reporter) {
    return submitAction(
        partition,
        link.getStreamId(),
        session -> StreamActions.reportResult(session, link, reporter));
  }

  /** See {@link StoredStates#checkState}. Blocks. */
  public void checkStoredState(Deployment deployment, StreamHead head, ByteString release) {
    new StoredStates(scheduler.services, deployment).checkState(head, release);
  }

  /** See {@link ResetComparison#listUnacceptedChanges}. Blocks. */
  public List<FieldChange> compareResetState(
      HistoryReplayer replayer,
      Deployment deployment,
      String streamId,
      StreamRecord reset,
      ByteString release,
      Baselines baselines) {
    return new ResetComparison(scheduler.services, replayer, deployment, streamId, reset)
        .listUnacceptedChanges(release, baselines);
  }

  public CompletableFuture<ResetWorkflowResponse> resetWorkflow(
      OwnedPartition partition, ResetWorkflowRequest request) {
    return continueReset(partition, request, new ResetPlans(scheduler.services, request));
  }

  private CompletableFuture<ResetWorkflowResponse> continueReset(
      OwnedPartition partition, ResetWorkflowRequest request, ResetPlans plans) {
    return submitAction(
            partition,
            request.getStreamId(),
            session -> new StreamReset(session, request, plans).resetStream(partition))
        .thenCompose(
            response ->
                response.isPresent()
                    ? CompletableFuture.completedFuture(response.get())
                    : CompletableFuture.runAsync(plans::readHistory, Thread::startVirtualThread)
                        .thenCompose(_ -> continueReset(partition, request, plans)));
  }

  /** Deletes a pending timer or effect without an event for the logic. */
  public CompletableFuture<SignalResponse> deleteTask(
      OwnedPartition partition, CancelTaskRequest request) {
    return submitAction(
        partition, request.getStreamId(), session -> StreamActions.deleteTask(session, request));
  }

  public CompletableFuture<GetWorkflowResponse> unparkWorkflow(
      OwnedPartition partition, String streamId) {
    return submitAction(partition, streamId, StreamActions::unparkWorkflow);
  }

  /**
   * Parks or unparks a stream as its deployment requires, and completes its import. The result is
   * whether it can run.
   */
  public CompletableFuture<Boolean> resumeStream(OwnedPartition partition, String streamId) {
    return submitAction(partition, streamId, StreamActions::resumeStream);
  }

  /**
   * Reports again the shadow mismatch, if any, that parked a stream under {@code deployment}. The
   * owner that found it may have failed before its report arrived.
   */
  public void repeatMismatchReport(StreamHead head, Deployment deployment) {
    Parking parking = head.getParking();
    VersionAssignment assignment = findAssignment(head, deployment);
    if (parking.getShadowMismatch()
        && parking.getGeneration() == deployment.getGeneration()
        && assignment != null) {
      listener.onShadowMismatch(
          new ShadowMismatch(
              deployment.getApplication(),
              deployment.getGeneration(),
              assignment.getRelease(),
              head.getStreamId(),
              parking.getReason()));
    }
  }

  /** Parks a stream, unless its deployment is no longer at {@code generation}. */
  public CompletableFuture<StreamHead> parkStream(
      OwnedPartition partition, String streamId, long generation, Failure failure) {
    return submitAction(
        partition, streamId, session -> StreamActions.parkStream(session, generation, failure));
  }

  /** The result is false if the stream is closed or is not on one of {@code sourceVersions}. */
  public CompletableFuture<Boolean> migrateStream(
      OwnedPartition partition,
      String streamId,
      String requestId,
      Set<Integer> sourceVersions,
      int targetVersion,
      boolean dryRun,
      Consumer<MigrationDiff> changeCheck) {
    var migration =
        new StreamMigration(requestId, sourceVersions, targetVersion, dryRun, changeCheck);
    Supplier<CompletableFuture<Boolean>> attempt =
        () ->
            submitAction(
                partition, streamId, session -> migration.migrateStream(partition, session));
    RequestIdentity identity = RequestIdentity.fromMigration(streamId, requestId);
    return (dryRun ? attempt.get() : outcomes.executeAttempt(partition, identity, attempt))
        .thenCompose(
            migrated ->
                migration.isImportIncomplete()
                    ? resumeStream(partition, streamId).thenApply(_ -> migrated)
                    : CompletableFuture.completedFuture(migrated));
  }

  /**
   * The result is empty if the task must not run: it has finished, its stream is parked, or it is a
   * signal that follows an undelivered one.
   */
  public CompletableFuture<Optional<TaskContext>> prepareTask(OwnedPartition partition, Task task) {
    return submitAction(
        partition,
        task.getStreamId(),
        /* isRead= */ true,
        session -> StreamActions.prepareTask(session, task));
  }

  /** Like {@link #prepareTask}, for any stream that exists. It knows of no cancellation request. */
  public CompletableFuture<TaskContext> describeStream(OwnedPartition partition, String streamId) {
    return submitAction(
        partition,
        streamId,
        /* isRead= */ true,
        session -> StreamActions.createTaskContext(session, /* isCancellationRequested= */ false));
  }

  /** The result is whether {@code task} precedes a cancellation request, also while parked. */
  public CompletableFuture<Boolean> isCancellationRequested(OwnedPartition partition, Task task) {
    return submitAction(
        partition,
        task.getStreamId(),
        /* isRead= */ true,
        session -> StreamActions.isCancellationRequested(session, task));
  }

  /** Fails unless the stream's logic can read {@code result}, after the deployment's converters. */
  public CompletableFuture<?> checkEffectResult(
      OwnedPartition partition, Task task, Payload result) {
    return submitAction(
        partition,
        task.getStreamId(),
        /* isRead= */ true,
        session -> StreamActions.upcastEffectResult(session, task, result));
  }

  /** The result is the first due timers in firing order; none if the stream is parked. */
  public CompletableFuture<List<PendingTask>> listDueTimers(
      OwnedPartition partition, String streamId, long timeMs, int maxCount) {
    return submitAction(
        partition,
        streamId,
        /* isRead= */ true,
        session -> StreamActions.listDueTimers(session, timeMs, maxCount));
  }

  /**
   * Appends the outcome that {@code inputFactory} creates for a time, if the task is still pending.
   * Fails with {@code CONFLICT} if the task is a timer, and another must fire first.
   */
  public CompletableFuture<?> finishTask(
      OwnedPartition partition, Task task, LongFunction<StreamRecord> inputFactory) {
    return finishTask(partition, task, Tasks.createRequestId(task), inputFactory);
  }

  /** The input of {@code inputFactory} must have {@code requestId}. */
  public CompletableFuture<?> finishTask(
      OwnedPartition partition,
      Task task,
      String requestId,
      LongFunction<StreamRecord> inputFactory) {
    var step = new Operation.Step(0, requestId, task, inputFactory, new CompletableFuture<>());
    scheduler.submitOperation(partition, task.getStreamId(), step);
    return step.result();
  }

  public Standby findOrStartStandby(OwnedPartition partition, VersionReleases targets) {
    return standbys.findOrStartStandby(partition, targets, standbyReplayer);
  }

  private static @Nullable VersionAssignment findAssignment(
      StreamHead head, Deployment deployment) {
    return Deployments.findAssignment(
        deployment, StreamIds.getType(head.getStreamId()), head.getPin().getLogicVersion());
  }

  private <T> CompletableFuture<T> submitAction(
      OwnedPartition partition, String streamId, Function<StreamSession, T> body) {
    return submitAction(partition, streamId, /* isRead= */ false, body);
  }

  private <T> CompletableFuture<T> submitAction(
      OwnedPartition partition, String streamId, boolean isRead, Function<StreamSession, T> body) {
    var action = new Operation.Action<T>(body, isRead, new CompletableFuture<>());
    scheduler.submitOperation(partition, streamId, action);
    return action.result();
  }
}
