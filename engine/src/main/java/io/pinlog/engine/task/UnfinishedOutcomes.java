package io.pinlog.engine.task;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import java.util.Map;

/**
 * How a task stores the end of an attempt that has no event yet, so that its handler does not run
 * again. Both forms use fields that every feature level stores.
 */
public final class UnfinishedOutcomes {
  /** No schema has this name, so no release can apply the payload. */
  private static final String INVALID_RESULT_TYPE = "(invalid result)";

  private static final String FINAL_FAILURE_REASON = "FINAL_FAILURE";

  private UnfinishedOutcomes() {}

  /** Returns the kept result of a handler that has succeeded, but whose event cannot be stored. */
  static Payload createInvalidResult(String cause) {
    // A worker of release 0.4.0 appends it to a closed workflow, whose readers expect JSON.
    String text = ByteString.copyFromUtf8("%.1000s".formatted(cause)).toStringUtf8();
    return JsonValueCodec.createPayload(INVALID_RESULT_TYPE, Map.of("cause", JsonValue.of(text)));
  }

  static boolean isInvalidResult(Payload result) {
    return result.getType().equals(INVALID_RESULT_TYPE);
  }

  static PinlogException describeInvalidResult(Task task, int attempt, Payload result) {
    return new PinlogException(
        ErrorCode.LOGIC_FAILED,
        "Stream %s: %s has succeeded, but its result is invalid. To run it again, fix its handler, run `pinlog workflow retry-task --discard-result %d`, and unpark the workflow. The cause: %s"
            .formatted(
                task.getStreamId(),
                task.getTaskId(),
                attempt,
                JsonValueCodec.parseJson(result.getData()).getField("cause").asString()));
  }

  /** Returns the attempts of an effect that has finally failed, but has no failure event yet. */
  static TaskAttempts createFinalFailure(int attempt, String message, long timeMs) {
    TaskAttempts.Builder attempts =
        TaskMachine.createAttempts(
            attempt, Failures.createFailure(ErrorCode.LOGIC_FAILED, message), timeMs);
    attempts.getLastFailureBuilder().setReason(FINAL_FAILURE_REASON);
    return attempts.build();
  }

  public static boolean isFinalFailure(TaskAttempts attempts) {
    return attempts.getLastFailure().getReason().equals(FINAL_FAILURE_REASON);
  }
}
