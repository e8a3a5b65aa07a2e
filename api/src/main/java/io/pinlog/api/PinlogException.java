package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Response;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable error code. */
public final class PinlogException extends RuntimeException {
  private final Failure failure;

  public PinlogException(Failure failure) {
    super(failure.getMessage());
    this.failure = failure;
  }

  public PinlogException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public PinlogException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.failure = Failures.createFailure(code, message);
  }

  private PinlogException(Failure failure, boolean hasStackTrace) {
    super(failure.getMessage(), null, true, hasStackTrace);
    this.failure = failure;
  }

  /** Has no stack trace: that of an I/O thread says nothing, and costs more than the request. */
  public static PinlogException fromRemoteFailure(Failure failure) {
    return new PinlogException(failure, /* hasStackTrace= */ false);
  }

  /** Unwraps the exception of a future. Any other exception becomes {@code INTERNAL}. */
  public static PinlogException from(Throwable error) {
    Throwable cause = error.getCause();
    if (cause != null
        && (error instanceof CompletionException || error instanceof ExecutionException)) {
      return from(cause);
    }
    return error instanceof PinlogException exception
        ? exception
        : new PinlogException(ErrorCode.INTERNAL, error.toString(), error);
  }

  public Failure getFailure() {
    return failure;
  }

  public ErrorCode getCode() {
    return failure.getCode();
  }

  public boolean isRetryable() {
    return Failures.isRetryable(failure);
  }

  /**
   * Returns whether the refusal is committed, so that no attempt at the request can have another
   * outcome. Otherwise an earlier attempt may have taken effect, or may still do so.
   */
  public boolean isFinal() {
    return failure.getFinal();
  }

  public Response toResponse() {
    return Response.newBuilder().setFailure(failure).build();
  }
}
