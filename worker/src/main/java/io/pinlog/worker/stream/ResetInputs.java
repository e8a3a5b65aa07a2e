package io.pinlog.worker.stream;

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
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.RefusedSignal;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskPage;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.Mismatches;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.InputConversion;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

import io.pinlog.api.v1.Deployment;

/** Applies the later inputs of a history to the state that a reset restores. Blocks. */
final class ResetInputs implements ResetPlanner.InputExecutor {
  private final StreamServices services;
  private final String streamId;
  private final Deployment deployment;

  ResetInputs(StreamServices services, String streamId, Deployment deployment) {
    this.services = services;
    this.streamId = streamId;
    this.deployment = deployment;
  }

  /** Only the receiver's partition has the reason of a refusal, until the receiver is deleted. */
  private StreamRecord addRefusalReason(StreamRecord input) {
    RefusedSignal refused = input.getRefusedSignal();
    DeliveryId id =
        Deliveries.parseId(
            streamId, input.getTaskId().substring(Tasks.SIGNAL_ID_PREFIX.length()));
    Decision signal = refused.getDecision();
    Failure stored =
        Futures.await(
                services.store().getDelivery(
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
    return services.watchdog().runLogic(() -> instance.resolveRefusal(completed));
  }

  @Override
  public StepResult reapplyInput(WorkflowInstance instance, StreamRecord stored) {
    try {
      StreamRecord input =
          stored.hasDeliveredPayload()
              ? stored
              : services.watchdog().runCalls(runner -> InputConversion.convertInput(stored, instance, null, deployment, services.releases(), runner));
      return services.watchdog().runLogic(() -> instance.reapplyInput(input));
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return new StepResult.Refused(e.getFailure());
    }
  }

}
