package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.LogicWatchdog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Executes the inputs of one batch on the stream's own thread. If the watchdog abandons a call, the
 * batch starts again on a new thread, where that call is a refusal. The usual rules then decide
 * whether a signal fails, a retry gets its original response or the stream parks.
 */
final class StepRunner {
  private record CallKey(ByteString release, String requestId) {}

  private final LogicWatchdog watchdog;
  private final Consumer<StepRunner> batchRestarter;
  // The watchdog's thread writes it between the batch's old and new thread.
  private final Map<CallKey, PinlogException> abandonedCalls = new HashMap<>();

  StepRunner(LogicWatchdog watchdog, Consumer<StepRunner> batchRestarter) {
    this.watchdog = watchdog;
    this.batchRestarter = batchRestarter;
  }

  StepResult executeInput(ByteString release, WorkflowInstance instance, StreamRecord input) {
    CallKey key = new CallKey(release, input.getRequestId());
    PinlogException abandonment = abandonedCalls.get(key);
    if (abandonment != null) {
      return createRefusal(instance, abandonment);
    }
    try {
      return watchdog.runInline(
          () -> instance.executeInput(input),
          error -> {
            abandonedCalls.put(key, error);
            batchRestarter.accept(this);
          });
    } catch (PinlogException e) {
      return createRefusal(instance, e);
    }
  }

  private static StepResult createRefusal(WorkflowInstance instance, PinlogException error) {
    return new StepResult.Refused(
        error.getFailure().toBuilder()
            .setMessage(
                "Stream %s at position %d: %s"
                    .formatted(
                        instance.getStreamId(), instance.getNextPosition(), error.getMessage()))
            .build());
  }
}
