package io.pinlog.client.internal.routing;

import com.google.common.primitives.Ints;
import io.pinlog.api.Edits;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request across all its attempts. One thread at a time owns the mutable fields. */
public final class Call implements SendWindow.Item {
  /** Younger calls report no age, so that they keep the order in which they were sent. */
  private static final long MIN_REPORTED_AGE_MS = 50;

  private static final long MAX_EXPIRY_MARGIN_NANOS = 1_000_000_000;

  final Request request;
  public final CompletableFuture<Response> future = new CompletableFuture<>();
  final long startNanos;
  final long timeoutNanos;

  /** When the last attempt was sent. */
  long sendNanos;

  /** The route of the current attempt; null for a single attempt on a given node. */
  @Nullable GroupRoute route;

  /** Set unless the caller has chosen the timeout. */
  public boolean usesConnectTimeout;

  public boolean permitsRelay = true;

  /** The node that forwards the current attempt to the leader, if any. */
  @Nullable NodeConnection relay;

  int retryCount;
  int redirectCount;
  private @Nullable Failure lastFailure;
  private boolean outcomeUnknown;

  // Attempts that were sent and given up, and may still execute. Guarded by this object's lock.
  private int abandonedAttemptCount;

  Call(Request request, Duration timeout, long startNanos) {
    this.startNanos = startNanos;
    this.request = request;
    this.timeoutNanos = timeout.toNanos();
  }

  @Override
  public int getSlot() {
    return request.getSlot();
  }

  @Override
  public int getCostBytes() {
    return request.hasWorkflow() || request.getStoreCommand().hasAppend()
        ? Protocol.computeRequestCost(request.getSerializedSize())
        : 0;
  }

  @Override
  public long getStartNanos() {
    return startNanos;
  }

  Request createAttempt(long callId, long nowNanos) {
    Request.Builder attempt = request.toBuilder().setCallId(callId);
    long ageMs = (nowNanos - startNanos) / 1_000_000;
    if (ageMs >= MIN_REPORTED_AGE_MS && request.hasWorkflow()) {
      // A node that relays a request, or has tried it locally, continues its age.
      attempt.setAgeMs(Ints.saturatedCast(request.getAgeMs() + ageMs));
    }
    if (request.hasWorkflow()) {
      attempt.setTimeoutMs(Ints.saturatedCast(Math.max(1, timeoutNanos / 1_000_000 - ageMs)));
    }
    return attempt.build();
  }

  void recordFailure(Failure failure) {
    lastFailure = failure;
    outcomeUnknown |= failure.getCode() == ErrorCode.UNAVAILABLE;
  }

  /** Includes the previous attempt's failure, which is more likely to name the cause. */
  Failure createUnfinishedFailure(String address) {
    return Failures.createFailure(
        ErrorCode.UNAVAILABLE,
        "Node %s has not completed the request%s"
            .formatted(
                address,
                lastFailure == null
                    ? ""
                    : ". The previous attempt got: " + lastFailure.getMessage()));
  }

  synchronized void addAbandonedAttempts(int delta) {
    abandonedAttemptCount += delta;
  }

  boolean isAboutToExpire(long nowNanos) {
    return isExpired(nowNanos + Math.min(timeoutNanos / 2, MAX_EXPIRY_MARGIN_NANOS));
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - startNanos >= timeoutNanos;
  }

  /** Fails with {@code UNAVAILABLE} unless {@code failure} holds for every attempt. */
  void failWithRefusal(Failure failure) {
    future.completeExceptionally(
        isInconclusive(failure)
            ? new PinlogException(
                ErrorCode.UNAVAILABLE,
                "An earlier attempt may have executed, or may still execute. The last one got %s: %s"
                    .formatted(failure.getCode(), failure.getMessage()))
            : PinlogException.fromRemoteFailure(failure));
  }

  /**
   * A lack of resources says nothing about earlier attempts. After a refusal that is not final, a
   * workflow or the cluster can accept a delayed attempt in a later state.
   */
  private synchronized boolean isInconclusive(Failure refusal) {
    ErrorCode code = refusal.getCode();
    return (outcomeUnknown && (code == ErrorCode.DISK_FULL || code == ErrorCode.OVERLOADED))
        || (abandonedAttemptCount > 0
            && canSucceedLater()
            && !refusal.getFinal()
            && !Edits.isOutdated(refusal));
  }

  private boolean canSucceedLater() {
    return (request.hasWorkflow() && !request.getWorkflow().hasGet())
        || request.getDelivery().hasFail()
        || request.getRetention().hasDeleteWorkflow()
        || request.getRetention().hasDeleteStream()
        || request.getToken().hasRevoke()
        || request.getCluster().getUpdateMap().hasRemoveNode();
  }

  /** Fails with {@code OVERLOADED} only if no attempt can have executed. */
  void failWithTimeout(String detail, long nowNanos) {
    Failure failure = lastFailure;
    boolean refused =
        !outcomeUnknown && failure != null && failure.getCode() == ErrorCode.OVERLOADED;
    future.completeExceptionally(
        new PinlogException(
            refused ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE,
            "Request timed out after %d ms: %s"
                .formatted(
                    (nowNanos - startNanos) / 1_000_000,
                    failure == null ? detail : failure.getMessage())));
  }
}
