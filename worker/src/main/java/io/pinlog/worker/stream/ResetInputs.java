package io.pinlog.worker.stream;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RefusedSignal;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.worker.logic.InputConversion;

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
        Deliveries.parseId(streamId, input.getTaskId().substring(Tasks.SIGNAL_ID_PREFIX.length()));
    Decision signal = refused.getDecision();
    Failure stored =
        Futures.await(
                services
                    .store()
                    .getDelivery(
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
              : services
                  .watchdog()
                  .runCalls(
                      runner ->
                          InputConversion.convertInput(
                              stored, instance, null, deployment, services.releases(), runner));
      return services.watchdog().runLogic(() -> instance.reapplyInput(input));
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return new StepResult.Refused(e.getFailure());
    }
  }
}
