package io.pinlog.worker.stream;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.ResetActions;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskPage;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.Mismatches;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends the {@code RESET} record of one stream, which may be closed or parked. Blocks. */
final class StreamReset {
  private static final Logger LOG = LoggerFactory.getLogger(StreamReset.class);
  private static final int PAGE_TASK_COUNT = 1000;
  private static final int CONCURRENT_REFUSAL_COUNT = 256;

  private final StreamSession session;
  private final ResetWorkflowRequest request;
  private final ResetPlans plans;
  private final StoreClient store;
  private final LogicWatchdog watchdog;

  StreamReset(StreamSession session, ResetWorkflowRequest request, ResetPlans plans) {
    this.plans = plans;
    this.session = session;
    this.request = request;
    store = session.services.store();
    watchdog = session.services.watchdog();
  }

  /** Returns nothing if {@link ResetPlans#readHistory} must run first. */
  Optional<ResetWorkflowResponse> resetStream(OwnedPartition partition) {
    StreamActions.requireRecords(session);
    FindRecordResponse found =
        Futures.await(
            store.findRecord(
                FindRecordRequest.newBuilder()
                    .setStreamId(session.streamId)
                    .setRequestId(request.getRequestId())
                    .build()));
    if (found.hasRecord()) {
      ResetWorkflowResponse original = createOriginalResponse(found.getRecord());
      // The first attempt may have failed between its two appends.
      if (!request.getDryRun()
          && found.getRecord().getPosition() + 1 == session.getHead().getNextPosition()
          && needsImportCompleted()) {
        StreamActions.resumeStream(session);
      }
      return Optional.of(original);
    }
    session.checkHead(found.getOwnership(), found.getNextPosition());
    StreamActions.requireNoQuarantine(session);
    StateChangeChecks.checkProjectors(partition, session, RecordKind.RESET);

    if (plans.beginTurn(session.getDeployment(), session.getHead().getNextPosition())) {
      return Optional.empty();
    }
    VersionAssignment assignment = plans.findAssignment();
    if (assignment == null) {
      int version = plans.getTarget().pin().getLogicVersion();
      throw new PinlogException(session.createUnservedFailure("logic version " + version));
    }
    WorkflowInstance previous = findPreviousInstance();
    long timeMs = session.getTimeMs();
    ResetPlanner plan = plans.takePlanner(assignment.getRelease());
    StreamRecord record = watchdog.runLogic(() -> plan.createRecord(previous, timeMs));
    RequestValidator.validateRecord(session.streamId, record);
    for (ByteString shadow : Deployments.listShadows(assignment)) {
      checkShadow(shadow, record);
    }
    record = addFinishedEffects(record, plan.listDiscardedTasks());
    if (!request.getDryRun()) {
      record = commitRecord(record, plan.listDiscardedTasks());
      if (previous != null) {
        ReplacedStates.cacheStates(session, previous, record, assignment);
      }
      // The sweep finds only streams whose last record is an imported one.
      if (plan.needsImportCompleted()) {
        StreamActions.resumeStream(session);
      }
    }
    return Optional.of(ResetWorkflowResponse.newBuilder().setRecord(record).build());
  }

  private boolean needsImportCompleted() {
    try {
      return session.isOpen()
          && !session.getHead().hasParking()
          && StreamActions.replayInstance(session).needsImportCompleted();
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      // The retry of a stored reset succeeds even if no release replays the stream.
      return false;
    }
  }

  private ResetWorkflowResponse createOriginalResponse(StreamRecord stored) {
    if (stored.getKind() != RecordKind.RESET || !isRetry(stored)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: expected request ID %s to repeat the %s record at position %d, found another operation; use a new request ID"
              .formatted(
                  session.streamId,
                  request.getRequestId(),
                  stored.getKind(),
                  stored.getPosition()));
    }
    return ResetWorkflowResponse.newBuilder().setRecord(stored).setDuplicate(true).build();
  }

  /** Before feature level 3, a record has only the position that its target resolved to. */
  private boolean isRetry(StreamRecord stored) {
    ResetSummary reset = stored.getReset();
    if (!reset.getOperation().isEmpty()) {
      return reset.getOperation().equals(WorkflowRequests.describeReset(request))
          && reset.getTasksList().stream().noneMatch(new ResetActions(request)::contradictsTask);
    }
    if (request.hasToPosition()) {
      return request.getToPosition() == reset.getTargetPosition();
    }
    try {
      return ResetTarget.findTarget(
                  request,
                  store.scanRecords(session.streamId, 0).limit(stored.getPosition()).iterator())
              .position()
          == reset.getTargetPosition();
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.REJECTED && e.getCode() != ErrorCode.CONFLICT) {
        throw e;
      }
      return false;
    }
  }

  private @Nullable WorkflowInstance findPreviousInstance() {
    try {
      WorkflowInstance instance = ShadowQueries.selectInstance(session);
      // A state that cannot be encoded may be the reason for the reset.
      watchdog.runLogic(instance::encodeState);
      return instance;
    } catch (PinlogException e) {
      if (HistoryReplayer.isReplayFailure(e)) {
        return null;
      }
      throw e;
    }
  }

  /**
   * No replay recomputes the record, so a rollback could not undo a difference between releases.
   */
  private void checkShadow(ByteString shadow, StreamRecord record) {
    ResetPlanner plan = plans.takeShadowPlanner(shadow);
    if (plan != null
        && !Mismatches.isSameStep(
            watchdog.runLogic(() -> plan.createRecord(null, record.getTimeMs())), record)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: the two releases of the takeover restore different states or tasks; run `pinlog finalize` or `pinlog rollback` first"
              .formatted(session.streamId));
    }
  }

  /** The history does not show that an effect with a kept result has finished. */
  private StreamRecord addFinishedEffects(StreamRecord planned, List<Task> discardedTasks) {
    NavigableSet<String> effectIds = new TreeSet<>();
    discardedTasks.stream()
        .filter(task -> TaskKind.getKind(task).getOnReset() == TaskKind.OnReset.CANCEL)
        .forEach(task -> effectIds.add(task.getTaskId()));
    StreamRecord.Builder record = planned.toBuilder();
    for (String taskId = effectIds.ceiling(""); taskId != null; ) {
      TaskPage page =
          Futures.await(
              store.listTasks(
                  session.streamId, taskId, Math.min(effectIds.size(), PAGE_TASK_COUNT)));
      page.getTasksList().stream()
          .filter(task -> Tasks.hasKeptResult(task) && effectIds.contains(task.getTaskId()))
          .forEach(task -> record.getResetBuilder().addIrreversibleTaskIds(task.getTaskId()));
      taskId = page.getNextTaskId().isEmpty() ? null : effectIds.ceiling(page.getNextTaskId());
    }
    return record.build();
  }

  private StreamRecord commitRecord(StreamRecord planned, List<Task> discardedTasks) {
    StreamRecord.Builder record = planned.toBuilder();
    if (session.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL) {
      record.getResetBuilder().clearTasks().clearOmittedTaskCount();
    }
    if (session.getFeatureLevel() >= FeatureLevels.FIFTH_LEVEL
        && plans.getStartPosition() < record.getPosition()) {
      record.getResetBuilder().setFirstConcurrentPosition(plans.getStartPosition());
    }
    List<Task> deliveries =
        discardedTasks.stream()
            .filter(
                task -> TaskKind.getKind(task).getOnReset() == TaskKind.OnReset.CANCEL_AT_RECEIVER)
            .toList();
    for (List<Task> batch : Lists.partition(deliveries, CONCURRENT_REFUSAL_COUNT)) {
      List<Delivery> outcomes =
          Futures.await(Futures.collectResults(batch.stream().map(this::refuseDelivery).toList()));
      for (int index = 0; index < batch.size(); index++) {
        if (outcomes.get(index).getStatus() == DeliveryStatus.DELIVERY_APPLIED) {
          record.getResetBuilder().addIrreversibleTaskIds(batch.get(index).getTaskId());
        }
      }
    }
    if (!session.writer.appendRecords(List.of(record.build()))) {
      throw session.createOutdatedException();
    }
    session.reportDueLinks();
    LOG.info(
        "Stream {} was reset to position {}",
        session.streamId,
        record.getReset().getTargetPosition());
    return record.setEpoch(session.getEpoch()).setLogIndex(session.getEpoch()).build();
  }

  /**
   * The receiver's log decides, so that an attempt in flight cannot be applied after the reset. If
   * the record is not stored, the task's next attempt withdraws the refusal.
   */
  private CompletableFuture<Delivery> refuseDelivery(Task task) {
    Delivery refusal =
        Deliveries.fromTask(task).toBuilder()
            .setTimeMs(session.getTimeMs())
            .setFailure(Deliveries.createOperatorRefusal("its sender was reset"))
            .setRevocable(true)
            .build();
    return store.refuseDelivery(refusal);
  }
}
