package io.pinlog.worker.schedule;

import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AbandonedCallStatus;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.engine.schedule.ScheduleMachine;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Connects {@link ScheduleMachine} to the cluster's workflows. Thread-safe. */
final class ScheduleHost implements ScheduleMachine.Host {
  private final WorkerEnvironment environment;
  private final StoreClient store;
  private final WorkflowClient workflows;

  ScheduleHost(WorkerEnvironment environment, RequestExecutor cluster) {
    this.environment = environment;
    store = new StoreClient(cluster);
    workflows = new WorkflowClient(cluster);
  }

  /** A wrong clock would move the cursor past runs that are not due. */
  @Override
  public long getTimeMs() {
    return environment.getRecordTimeMs("of a schedule");
  }

  @Override
  public boolean isOpen(String streamId) {
    try {
      LoadStreamResponse stream = Futures.await(store.loadHead(streamId));
      return stream.hasHead() && stream.getHead().getStatus() == StreamStatus.STREAM_OPEN;
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return false;
    }
  }

  /** Returns 0 for a deleted workflow, whose calls run no logic. */
  @Override
  public long getGeneration(String streamId) {
    try {
      return Futures.await(store.loadHead(streamId)).getOwnership().getGeneration();
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return 0;
    }
  }

  @Override
  public AbandonedCallStatus getAbandonedCallStatus(String streamId) {
    var query = GetWorkflowRequest.newBuilder().setStreamId(streamId).setChecksAbandonedCall(true);
    try {
      return Futures.await(workflows.getWorkflow(query.build())).getAbandonedCallStatus();
    } catch (PinlogException e) {
      // The worker may be restarting. The schedule's next step asks again.
      return AbandonedCallStatus.ABANDONED_CALL_RUNNING;
    }
  }

  /** Reads the whole history. */
  boolean hasReset(String streamId) {
    return store.scanRecords(streamId, 0).anyMatch(record -> record.getKind() == RecordKind.RESET);
  }

  @Override
  public Optional<Failure> sendSignal(SignalRequest signal) {
    Failure failure = awaitFailure(workflows.sendSignal(signal)).orElse(null);
    if (failure == null || (failure.getCode() == ErrorCode.CONFLICT && isStored(signal))) {
      return Optional.empty();
    }
    return Optional.of(
        failure.getCode() == ErrorCode.STREAM_DELETED ? Outcomes.markFinal(failure) : failure);
  }

  /** An earlier attempt may have sent the signal of a definition that has been replaced since. */
  private boolean isStored(SignalRequest signal) {
    return findRequest(signal).getRequestsCount() > 0;
  }

  @Override
  public boolean hasOutcome(SignalRequest signal) {
    try {
      // Unlike the lookup of a request ID, this reports a deletion.
      Futures.await(store.loadHead(signal.getStreamId()));
      FindRequestsResponse found = findRequest(signal);
      return found.getRequestsCount() > 0 || found.getOutcomesCount() > 0;
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return true;
    }
  }

  private FindRequestsResponse findRequest(SignalRequest signal) {
    var request =
        FindRequestsRequest.newBuilder()
            .setStreamId(signal.getStreamId())
            .addRequestIds(signal.getRequestId());
    return Futures.await(store.findRequests(request.build()));
  }

  @Override
  public Optional<Failure> cancelWorkflow(CancelWorkflowRequest request, boolean terminates) {
    String streamId = request.getStreamId();
    return awaitFailure(
        terminates
            ? workflows.cancelWorkflow(streamId, request.getRequestId(), request.getReason())
            : workflows.requestCancellation(streamId, request.getRequestId(), request.getReason()));
  }

  private static Optional<Failure> awaitFailure(CompletableFuture<SignalResponse> step) {
    try {
      Futures.await(step);
      return Optional.empty();
    } catch (PinlogException e) {
      return Optional.of(e.getFailure());
    }
  }
}
