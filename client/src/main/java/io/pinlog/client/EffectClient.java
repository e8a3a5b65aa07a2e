package io.pinlog.client;

import com.google.common.primitives.Ints;
import io.pinlog.api.Edits;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AwaitGrantsRequest;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.CompleteEffectResponse;
import io.pinlog.api.v1.EffectGrant;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.api.v1.EffectResponse;
import io.pinlog.api.v1.EffectStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.FailEffectResponse;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectResponse;
import io.pinlog.api.v1.LeaseEffectsRequest;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs the attempts of one remote handler (docs/reference/remote-effects.md). It is thread-safe,
 * and no method blocks. Send a request again after a retryable failure: it counts once.
 */
public final class EffectClient {
  private static final long RETRY_DELAY_MS = 100;

  /** A partition that is down must not hold back the leases of the others. */
  private static final long LEASE_TIMEOUT_MS = EffectRequests.GRANT_TIMEOUT_MS + 500;

  private final RequestExecutor executor;
  private final EffectName effect;

  public EffectClient(RequestExecutor executor, String streamType, String name) {
    this(executor, EffectRequests.createName(streamType, name));
  }

  public EffectClient(RequestExecutor executor, EffectName effect) {
    this.executor = executor;
    this.effect = effect;
  }

  /** Returns whether {@code error} means that the lease has ended, so that its work should stop. */
  public static boolean isLeaseLost(Throwable error) {
    Failure failure = PinlogException.from(error).getFailure();
    return failure.getReason().equals(EffectRequests.LEASE_LOST_REASON)
        || failure.getCode() == ErrorCode.STREAM_DELETED;
  }

  /**
   * Yields up to {@code maxCount} leases as soon as there is one, or none after {@code wait}.
   * Cancelling the result ends the poll, and returns its leases.
   */
  public CompletableFuture<List<LeasedEffect>> pollEffects(
      String worker, int maxCount, Duration wait) {
    Poll poll = new Poll(worker, maxCount, wait);
    try {
      EffectRequests.validateWorker(effect, worker);
      poll.awaitGrants();
    } catch (PinlogException e) {
      poll.result.completeExceptionally(e);
    }
    return poll.result;
  }

  public CompletableFuture<HeartbeatEffectResponse> sendHeartbeat(String leaseToken) {
    return sendHeartbeat(HeartbeatEffectRequest.newBuilder().setLeaseToken(leaseToken).build());
  }

  public CompletableFuture<HeartbeatEffectResponse> sendHeartbeat(HeartbeatEffectRequest request) {
    return Edits.executeEdit(
            revision ->
                executeRequest(
                    startRequest()
                        .setHeartbeat(request.toBuilder().clearEffect())
                        .setEditRevision(revision)))
        .thenApply(EffectResponse::getHeartbeat);
  }

  public CompletableFuture<CompleteEffectResponse> completeEffect(
      String leaseToken, Payload result) {
    return completeEffect(
        CompleteEffectRequest.newBuilder().setLeaseToken(leaseToken).setResult(result).build());
  }

  public CompletableFuture<CompleteEffectResponse> completeEffect(CompleteEffectRequest request) {
    return executeRequest(startRequest().setComplete(request.toBuilder().clearEffect()))
        .thenApply(EffectResponse::getComplete);
  }

  /** Fails the attempt. The handler's policy decides whether another follows. */
  public CompletableFuture<FailEffectResponse> failEffect(String leaseToken, String message) {
    return failEffect(
        FailEffectRequest.newBuilder().setLeaseToken(leaseToken).setMessage(message).build());
  }

  public CompletableFuture<FailEffectResponse> failEffect(FailEffectRequest request) {
    return executeRequest(startRequest().setFail(request.toBuilder().clearEffect()))
        .thenApply(EffectResponse::getFail);
  }

  public CompletableFuture<EffectStatus> getStatus() {
    return executeRequest(startRequest().setGetStatus(true)).thenApply(EffectResponse::getStatus);
  }

  private EffectRequest.Builder startRequest() {
    return EffectRequest.newBuilder().setEffect(effect);
  }

  private CompletableFuture<EffectResponse> executeRequest(EffectRequest.Builder request) {
    return CompletableFuture.completedFuture(request)
        .thenApply(EffectRequests::createRequest)
        .thenCompose(executor::execute)
        .thenApply(Response::getEffect);
  }

  /**
   * Ends leases whose work has not begun, without counting their attempts. If that fails, they
   * expire.
   */
  public void returnLeases(List<LeasedEffect> leases) {
    for (LeasedEffect lease : leases) {
      var unused = executeRequest(startRequest().setReturnLease(lease.getLeaseToken()));
    }
  }

  /** Waits at the handler's matcher, and then leases from the partitions that it names. */
  private final class Poll {
    final CompletableFuture<List<LeasedEffect>> result = new CompletableFuture<>();
    private final String worker;
    private final int maxCount;
    private final long waitMs;
    private final long startNanos = System.nanoTime();

    Poll(String worker, int maxCount, Duration wait) {
      this.worker = worker;
      this.maxCount = maxCount;
      waitMs = Math.max(0, TimeUnit.MILLISECONDS.convert(wait));
    }

    void awaitGrants() {
      if (result.isDone()) {
        return;
      }
      var request =
          AwaitGrantsRequest.newBuilder().setMaxCount(maxCount).setWaitMs(getRemainingMs());
      var unused =
          executeRequest(startRequest().setAwaitGrants(request))
              .thenCompose(
                  response ->
                      Futures.collectResults(
                          response.getGrantsList().stream()
                              .filter(grant -> !result.isDone())
                              .map(this::leaseEffects)
                              .toList()))
              .whenComplete(
                  (leases, error) -> {
                    if (error == null) {
                      finishRound(leases.stream().flatMap(List::stream).toList());
                    } else if (getRemainingMs() > 0 && PinlogException.from(error).isRetryable()) {
                      CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS)
                          .execute(this::awaitGrants);
                    } else {
                      result.completeExceptionally(error);
                    }
                  });
    }

    private void finishRound(List<LeasedEffect> leases) {
      if (leases.isEmpty() && getRemainingMs() > 0) {
        awaitGrants();
      } else if (!result.complete(leases)) {
        returnLeases(leases);
      }
    }

    /** Never fails, so that the leases of other partitions reach the caller. */
    private CompletableFuture<List<LeasedEffect>> leaseEffects(EffectGrant grant) {
      CompletableFuture<List<LeasedEffect>> leases = new CompletableFuture<>();
      var request = LeaseEffectsRequest.newBuilder().setGrant(grant).setWorker(worker);
      var unused =
          executeRequest(startRequest().setLease(request))
              .whenComplete(
                  (response, error) -> {
                    if (error != null) {
                      leases.complete(List.of());
                    } else if (!leases.complete(response.getLeasesList())) {
                      returnLeases(response.getLeasesList());
                    }
                  });
      return leases.completeOnTimeout(List.of(), LEASE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private int getRemainingMs() {
      return Ints.saturatedCast(Math.max(0, waitMs - (System.nanoTime() - startNanos) / 1_000_000));
    }
  }
}
