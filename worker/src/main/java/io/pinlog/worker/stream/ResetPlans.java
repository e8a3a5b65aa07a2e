package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RefusedSignal;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.ResetPlanner;
import io.pinlog.engine.ResetTarget;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.InputConversion;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.logic.LogicWatchdog;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a reset that reads the history. Stored records never change, so it can run without
 * the stream's session and add the later records afterwards. Not thread-safe; blocks.
 */
final class ResetPlans implements ResetPlanner.InputExecutor {
  private final StreamServices services;
  private final StoreClient store;
  private final LogicWatchdog watchdog;
  private final String streamType;
  private final Deployment deployment;
  private final ResetWorkflowRequest request;
  private final Map<ByteString, ResetPlanner> plannersByRelease = new LinkedHashMap<>();
  private long recordCount;
  private @Nullable ResetTarget foundTarget;

  /** Null outside of a session. */
  private @Nullable LogicRunner runner;

  ResetPlans(StreamSession session, ResetWorkflowRequest request) {
    this.request = request;
    services = session.services;
    store = services.store();
    watchdog = services.watchdog();
    streamType = session.streamType;
    deployment = session.getDeployment();
    recordCount = session.getHead().getNextPosition();
    runner = session.runner;
  }

  /** Plans with each serving release, after the session has ended. */
  void readHistory() {
    runner = null;
    VersionAssignment assignment = findAssignment();
    if (assignment != null) {
      getPlanner(assignment.getRelease());
      if (!assignment.getShadowRelease().isEmpty()) {
        getPlanner(assignment.getShadowRelease());
      }
    }
  }

  /**
   * Adds the records up to the head of {@code session}. Returns false if the plans are outdated,
   * because the deployment has changed or the target may have.
   */
  boolean tryCatchUp(StreamSession session) {
    long nextPosition = session.getHead().getNextPosition();
    if (!session.getDeployment().equals(deployment)
        || scanHistory(recordCount, nextPosition)
            .anyMatch(record -> ResetTarget.mayChangeTarget(request, record))) {
      return false;
    }
    runner = session.runner;
    scanHistory(recordCount, nextPosition)
        .forEach(
            record -> plannersByRelease.values().forEach(planner -> planner.addRecord(record)));
    recordCount = nextPosition;
    return true;
  }

  ResetTarget getTarget() {
    if (foundTarget == null) {
      foundTarget = ResetTarget.findTarget(request, scanHistory(0, recordCount).iterator());
    }
    return foundTarget;
  }

  /** Returns null if the target's logic version accepts no more streams. */
  @Nullable VersionAssignment findAssignment() {
    VersionAssignment assignment =
        Deployments.findAssignment(deployment, streamType, getTarget().pin().getLogicVersion());
    return assignment == null || assignment.getRetiring() ? null : assignment;
  }

  ResetPlanner getPlanner(ByteString release) {
    return plannersByRelease.computeIfAbsent(release, this::planReset);
  }

  private Stream<StreamRecord> scanHistory(long startPosition, long endPosition) {
    return startPosition == endPosition
        ? Stream.empty()
        : store
            .scanRecords(request.getStreamId(), startPosition)
            .limit(endPosition - startPosition);
  }

  private ResetPlanner planReset(ByteString release) {
    ResetTarget target = getTarget();
    StreamHead targetHead =
        StreamHead.newBuilder()
            .setStreamId(request.getStreamId())
            .setNextPosition(target.position() + 1)
            .setPin(target.pin())
            .setPinPosition(target.pinPosition())
            .build();
    HydratedState empty =
        new HydratedState(release, WorkflowInstance.createEmpty(request.getStreamId()), 0);
    WorkflowInstance restored =
        services.replayer().resumeRehydration(empty, targetHead).replayToHead().getInstance();
    ResetPlanner planner = new ResetPlanner(request, target, restored, this);
    scanHistory(0, recordCount).forEach(planner::addRecord);
    return planner;
  }

  /** Only the receiver's partition has the reason of a refusal, until the receiver is deleted. */
  private StreamRecord addRefusalReason(StreamRecord input) {
    RefusedSignal refused = input.getRefusedSignal();
    DeliveryId id =
        Deliveries.parseId(
            request.getStreamId(), input.getTaskId().substring(Tasks.SIGNAL_ID_PREFIX.length()));
    Decision signal = refused.getDecision();
    Failure stored =
        Futures.await(
                store.getDelivery(
                    Deliveries.createDelivery(
                        id, signal.getName(), signal.getPayload(), input.getTimeMs())))
            .getFailure();
    return stored.getMessage().equals(refused.getFailure().getMessage())
        ? input.toBuilder().setRefusedSignal(refused.toBuilder().setFailure(stored)).build()
        : input;
  }

  @Override
  public StreamRecord resolveRefusal(WorkflowInstance instance, StreamRecord input) {
    StreamRecord completed = addRefusalReason(input);
    return watchdog.runLogic(
        () -> ResetPlanner.InputExecutor.super.resolveRefusal(instance, completed));
  }

  @Override
  public StepResult reapplyInput(WorkflowInstance instance, StreamRecord stored) {
    try {
      StreamRecord input =
          stored.hasDeliveredPayload()
                  || instance.getDefinition().canReadPayload(stored.getPayload())
              ? stored
              : convertInput(instance, stored);
      return watchdog.runLogic(() -> instance.reapplyInput(input));
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return new StepResult.Refused(e.getFailure());
    }
  }

  private StreamRecord convertInput(WorkflowInstance instance, StreamRecord stored) {
    Function<LogicRunner, StreamRecord> conversion =
        caller ->
            InputConversion.convertInput(
                stored, instance, null, deployment, services.releases(), caller);
    return runner == null ? watchdog.runCalls(conversion) : conversion.apply(runner);
  }
}
