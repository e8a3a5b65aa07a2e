package io.pinlog.worker.outcome;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreOutcomeRequest;
import io.pinlog.api.v1.StoreOutcomeResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Commits the refusal of a request under its ID before that is answered, and marks it as final.
 * Thread-safe, and only {@link #executeAndWait} blocks.
 *
 * <p>An attempt has confirmed the state on which it refuses, so the commit needs no epoch and does
 * not occupy the stream. Whatever another attempt has committed in between replaces the refusal.
 */
public final class OutcomeCommitter {
  private final RequestExecutor executor;
  private final StoreClient store;

  public OutcomeCommitter(RequestExecutor executor) {
    this.executor = executor;
    this.store = new StoreClient(executor);
  }

  /** Like {@link #executeAttempt}, but a refused request does not even begin. */
  public <T> CompletableFuture<T> executeUnlessRefused(
      OwnedPartition partition, RequestIdentity request, Supplier<CompletableFuture<T>> attempt) {
    return store
        .findRequests(
            FindRequestsRequest.newBuilder()
                .setStreamId(request.streamId())
                .addRequestIds(request.requestId())
                .build())
        .thenCompose(
            found -> {
              found.getOutcomesMap().values().forEach(outcome -> checkReserved(request, outcome));
              return executeAttempt(partition, request, attempt);
            });
  }

  /** Runs {@code attempt}, and again if another one has committed before its refusal. */
  public <T> CompletableFuture<T> executeAttempt(
      OwnedPartition partition, RequestIdentity request, Supplier<CompletableFuture<T>> attempt) {
    return attempt
        .get()
        .exceptionallyCompose(error -> resolveFailure(partition, request, error, attempt));
  }

  /** Returns the outcome that holds for a request whose attempt has failed with {@code error}. */
  public <T> CompletableFuture<T> resolveFailure(
      OwnedPartition partition,
      RequestIdentity request,
      Throwable error,
      Supplier<CompletableFuture<T>> attempt) {
    Failure failure = PinlogException.from(error).getFailure();
    if (failure.getFinal() && partition.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL) {
      return CompletableFuture.failedFuture(
          PinlogException.fromRemoteFailure(failure.toBuilder().clearFinal().build()));
    }
    // A final conflict already names the ID's other use.
    if (!request.isStoredRefusal(failure)
        || (failure.getFinal() && failure.getCode() == ErrorCode.CONFLICT)
        || partition.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL
        || partition.getLastGeneration(StreamIds.getType(request.streamId())) == 0) {
      return CompletableFuture.failedFuture(error);
    }
    return storeRefusal(partition.getEnvironment(), request, failure)
        .thenCompose(
            _ -> attempt.get().exceptionallyCompose(OutcomeCommitter::markConflictAsFinal));
  }

  /** Like {@link #executeAttempt} at feature level 4, for an {@code attempt} that blocks. */
  public <T> T executeAndWait(
      WorkerEnvironment environment, RequestIdentity request, Supplier<T> attempt) {
    try {
      return attempt.get();
    } catch (PinlogException refusal) {
      if (refusal.isFinal() || !Outcomes.isStoredRefusal(refusal.getCode())) {
        throw refusal;
      }
      try {
        Futures.await(storeRefusal(environment, request, refusal.getFailure()));
      } catch (PinlogException e) {
        // Neither a deleted stream nor an undeployed type stores anything.
        boolean isUnstorable =
            e.getCode() == ErrorCode.STREAM_DELETED || e.getCode() == ErrorCode.NOT_FOUND;
        throw isUnstorable && !e.isFinal() ? refusal : e;
      }
    }
    try {
      return attempt.get();
    } catch (PinlogException e) {
      return Futures.await(OutcomeCommitter.<T>markConflictAsFinal(e));
    }
  }

  /** Fails with the final refusal, unless another attempt has a record or a reservation. */
  private CompletableFuture<Void> storeRefusal(
      WorkerEnvironment environment, RequestIdentity request, Failure failure) {
    Failure.Builder stored = failure.toBuilder().clearFinal();
    if (request.requestId().startsWith(Outcomes.DELETION_ID_PREFIX)) {
      // The message can name a sender, which a purge must be able to erase.
      stored.setMessage("The deletion of stream %s was refused".formatted(request.streamId()));
    }
    return storeOutcome(environment, request, RequestOutcome.newBuilder().setRefusal(stored))
        .thenAccept(
            response -> {
              if (!response.getDuplicate()) {
                throw PinlogException.fromRemoteFailure(Outcomes.markFinal(failure));
              } else if (response.hasOutcome()) {
                checkReserved(request, response.getOutcome());
              }
            });
  }

  /**
   * Binds the ID of {@code request} to its operation for the life of the stream, unless it has a
   * record. Fails if it has another outcome. The result is whether the ID is reserved.
   */
  public CompletableFuture<Boolean> reserveRequestId(
      OwnedPartition partition, RequestIdentity request) {
    return storeOutcome(partition.getEnvironment(), request, RequestOutcome.newBuilder())
        .thenApply(
            response -> {
              if (response.hasOutcome()) {
                checkReserved(request, response.getOutcome());
              }
              return response.hasOutcome();
            });
  }

  /** Throws a final failure, unless {@code outcome} is the reservation of {@code request}. */
  private static void checkReserved(RequestIdentity request, RequestOutcome outcome) {
    if (!outcome.getOperation().equals(request.operation())) {
      throw PinlogException.fromRemoteFailure(
          Outcomes.createConflict(request.streamId(), request.requestId(), outcome));
    } else if (outcome.hasRefusal()) {
      throw PinlogException.fromRemoteFailure(
          Outcomes.createRetryFailure(request.streamId(), request.requestId(), outcome));
    }
  }

  /**
   * The attempt began after its ID was used. It conflicts either with that record, or with the
   * receiver's record of the signal that it cancels, and both are permanent.
   */
  private static <T> CompletableFuture<T> markConflictAsFinal(Throwable error) {
    Failure failure = PinlogException.from(error).getFailure();
    return CompletableFuture.failedFuture(
        failure.getCode() == ErrorCode.CONFLICT
            ? PinlogException.fromRemoteFailure(Outcomes.markFinal(failure))
            : error);
  }

  private CompletableFuture<StoreOutcomeResponse> storeOutcome(
      WorkerEnvironment environment, RequestIdentity request, RequestOutcome.Builder outcome) {
    outcome
        .setOperation(request.operation())
        .setTimeMs(environment.getRecordTimeMs(request.streamId()));
    var command =
        StoreOutcomeRequest.newBuilder()
            .setStreamId(request.streamId())
            .setRequestId(request.requestId())
            .setOutcome(outcome)
            .setRepair(request.isRepair());
    return executor
        .execute(
            Request.newBuilder()
                .setSlot(Slots.computeSlot(request.streamId()))
                .setStoreCommand(StoreCommand.newBuilder().setStoreOutcome(command))
                .build())
        .thenApply(response -> response.getStore().getStoreOutcome());
  }
}
