package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RequestOutcome;
import java.time.Duration;

/** The rules by which the first committed outcome of a request ID is final. */
public final class Outcomes {
  /** A stored refusal lasts at least this long. */
  public static final Duration REFUSAL_RETENTION = Duration.ofDays(7);

  /** The reason of an {@code OVERLOADED} that replaces a refusal. Routing does not retry it. */
  public static final String TOO_MANY_REFUSALS = "TOO_MANY_REFUSALS";

  /** Keeps the request IDs of deletions apart from those of records. */
  public static final String DELETION_ID_PREFIX = Tasks.RESERVED_REQUEST_ID_PREFIX + "deletion:";

  private Outcomes() {}

  /**
   * Returns whether a workflow's refusal with {@code code} is stored. A fault or a faulty release
   * causes the other codes, so their requests may succeed after a repair.
   */
  public static boolean isStoredRefusal(ErrorCode code) {
    return switch (code) {
      case REJECTED, NOT_FOUND, CONFLICT, INVALID_ARGUMENT, LIMIT_EXCEEDED -> true;
      default -> false;
    };
  }

  public static Failure markFinal(Failure failure) {
    return failure.toBuilder().setFinal(true).build();
  }

  /** Returns the final failure with which {@code outcome} refuses a record with its request ID. */
  public static Failure createRetryFailure(
      String streamId, String requestId, RequestOutcome outcome) {
    Failure refusal = outcome.getRefusal();
    return outcome.hasRefusal()
        ? refusal.toBuilder()
            .setFinal(true)
            .setMessage(
                "%s (the stored outcome of request ID %s; use a new ID for a new decision)"
                    .formatted(refusal.getMessage(), requestId))
            .build()
        : createConflict(streamId, requestId, outcome);
  }

  /** Returns the final failure of an operation other than that of {@code outcome}. */
  public static Failure createConflict(String streamId, String requestId, RequestOutcome outcome) {
    return markFinal(
        Failures.createFailure(
            ErrorCode.CONFLICT,
            "Stream %s: expected request ID %s to repeat the %s%s, found another operation; use a new request ID"
                .formatted(
                    streamId,
                    requestId,
                    outcome.hasRefusal() ? "refused " : "",
                    outcome.getOperation())));
  }
}
