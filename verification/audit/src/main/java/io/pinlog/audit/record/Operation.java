package io.pinlog.audit.record;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import org.jspecify.annotations.Nullable;

/**
 * One invocation and its outcome: a response or a failure. Times are from {@link System#nanoTime}.
 *
 * @param route how the request reached the cluster
 */
public record Operation<Q, R>(
    String streamId,
    Route route,
    Q request,
    long startNanos,
    long endNanos,
    @Nullable R response,
    @Nullable Failure failure) {

  public enum Route {
    /** The Java client, which finds the leader and retries. */
    JAVA,
    /** One attempt on a random node, which may be a deposed leader. */
    DIRECT,
    HTTP
  }

  public boolean isSuccessful() {
    return response != null;
  }

  public R getResponse() {
    return requireNonNull(response);
  }

  public boolean hasCode(ErrorCode code) {
    return failure != null && failure.getCode() == code;
  }

  /** Returns whether the request may take effect, even after {@code endNanos}. */
  public boolean isIndeterminate() {
    return hasCode(ErrorCode.UNAVAILABLE) || hasCode(ErrorCode.INTERNAL);
  }

  /** Returns whether the cluster said that the request has no effect. */
  public boolean isRefused() {
    return failure != null && !isIndeterminate();
  }

  /** Returns whether the cluster said that no attempt at the request can have an effect. */
  public boolean isFinallyRefused() {
    return failure != null && failure.getFinal();
  }

  public boolean isRetryable() {
    return failure != null && Failures.isRetryable(failure.getCode());
  }

  /** Returns {@link Probe#OK} or the name of the error code. */
  public String getOutcome() {
    return failure == null ? Probe.OK : failure.getCode().name();
  }
}
