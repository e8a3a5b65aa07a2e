package io.pinlog.engine.task;

import io.pinlog.api.Deliveries;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.RefusedSignal;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Creates the inputs that finish tasks: outcome records without decisions. */
public final class TaskRecords {
  private TaskRecords() {}

  public static StreamRecord createTimerFired(Task task, long timeMs) {
    return createOutcome(task, task.getDecision().getPayload(), timeMs);
  }

  /** Without a {@code result}, the record finishes the task and does not reach the logic. */
  public static StreamRecord createEffectFinished(
      Task task, @Nullable Payload result, long timeMs) {
    StreamRecord outcome = createOutcome(task, result, timeMs);
    return task.hasRemote()
        ? outcome.toBuilder().setEffectReceipt(task.getRemote().getReceipt()).build()
        : outcome;
  }

  /** Records that the receiver accepted the signal or, with {@code failure}, refused it. */
  public static StreamRecord createSignalSent(Task task, @Nullable Failure failure, long timeMs) {
    DecisionKind kind = task.getDecision().getKind();
    if (failure != null && kind == DecisionKind.START_CHILD) {
      return createOutcome(task, null, timeMs).toBuilder()
          .setKind(RecordKind.CHILD_FINISHED)
          .setNotice(Links.createStartFailure(task, failure))
          .build();
    }
    Payload outcome =
        failure == null
            ? JsonValueCodec.createPayload(Deliveries.DELIVERED_TYPE, Map.of())
            : JsonValueCodec.createPayload(
                "SignalFailed",
                Map.of(
                    "code",
                    JsonValue.of(failure.getCode().name()),
                    "message",
                    JsonValue.of(failure.getMessage())));
    StreamRecord input = createOutcome(task, outcome, timeMs);
    return failure == null || kind != DecisionKind.SEND_SIGNAL
        ? input
        : input.toBuilder()
            .setRefusedSignal(
                RefusedSignal.newBuilder().setDecision(task.getDecision()).setFailure(failure))
            .build();
  }

  /** Ends a link of a closed workflow, with the {@code delivery} that follows from it, if any. */
  static StreamRecord createLinkClosed(Task link, Optional<Decision> delivery, long timeMs) {
    StreamRecord.Builder input =
        createOutcome(link, null, timeMs).toBuilder().setKind(RecordKind.LINK_CLOSED);
    delivery.ifPresent(input::addDecisions);
    return input.build();
  }

  private static StreamRecord createOutcome(Task task, @Nullable Payload payload, long timeMs) {
    StreamRecord.Builder input =
        StreamRecord.newBuilder()
            .setKind(TaskKind.getKind(task).getOutcomeKind())
            .setRequestId(Tasks.createRequestId(task))
            .setTimeMs(timeMs)
            .setTaskId(task.getTaskId());
    Traces.addSpan(input, task.getStreamId(), task.hasTrace() ? task.getTrace() : null);
    return (payload == null ? input : input.setPayload(payload)).build();
  }
}
