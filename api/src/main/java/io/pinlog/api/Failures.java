package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Response;

/** Creates and classifies failures without the cost of an exception. */
public final class Failures {
  public static final String FENCED_MESSAGE = "The cluster is fenced";

  /** The reason in the failure of an abandoned call. Repeating such a call costs a restart. */
  public static final String ABANDONED_REASON = "CALL_ABANDONED";

  private Failures() {}

  /**
   * Returns whether a fenced primary has refused the request. A timeout keeps only the message of
   * that refusal.
   */
  public static boolean isFenced(Failure failure) {
    return failure.getMessage().contains(FENCED_MESSAGE);
  }

  public static Failure createFailure(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }

  public static Response createResponse(ErrorCode code, String message) {
    return Response.newBuilder().setFailure(createFailure(code, message)).build();
  }

  /** Like {@link #isRetryable(ErrorCode)}, but false for a stored {@code NOT_CUT_OVER}. */
  public static boolean isRetryable(Failure failure) {
    return isRetryable(failure.getCode())
        && !(failure.getFinal() && failure.getCode() == ErrorCode.NOT_CUT_OVER);
  }

  /** Returns whether the same request, unchanged, can succeed later. */
  public static boolean isRetryable(ErrorCode code) {
    return switch (code) {
      case OVERLOADED, UNAVAILABLE, NOT_LEADER, NOT_CUT_OVER, DISK_FULL -> true;
      default -> false;
    };
  }
}
