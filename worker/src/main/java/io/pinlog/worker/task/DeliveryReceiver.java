package io.pinlog.worker.task;

import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.Inputs;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Executes the signals that come from other workflows. It answers with a {@link
 * Deliveries#isFinalRefusal final refusal} only after the partition has stored that. Thread-safe,
 * and no method blocks.
 */
public final class DeliveryReceiver {

  private final StreamService streams;
  private final StoreClient store;
  private final FirstLevelRefusals firstLevelRefusals;

  /** The running attempts of feature level 1. */
  private final Map<DeliveryId, CompletableFuture<SignalResponse>> attempts =
      new ConcurrentHashMap<>();

  public DeliveryReceiver(StreamService streams, StoreClient store) {
    this.streams = streams;
    this.store = store;
    firstLevelRefusals = new FirstLevelRefusals(store);
  }

  /** Executes {@code signal}, which has a delivery ID. */
  public CompletableFuture<SignalResponse> receiveSignal(
      OwnedPartition partition, SignalRequest signal) {
    if (partition.getFeatureLevel() < FeatureLevels.SECOND_LEVEL) {
      return receiveAtFirstLevel(partition, signal);
    }
    // An attempt that began at level 1 may still store a refusal.
    return CompletableFuture.allOf(attempts.values().toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> partition)
        .thenCompose(firstLevelRefusals::convertRefusals)
        .thenCompose(
            _ ->
                executeSignal(partition, signal)
                    .exceptionallyCompose(
                        error -> decideOutcome(partition, signal, PinlogException.from(error))));
  }

  private CompletableFuture<SignalResponse> executeSignal(
      OwnedPartition partition, SignalRequest signal) {
    // A lower bound for the generation that executes the signal.
    long generation = partition.getLastGeneration(StreamIds.getType(signal.getStreamId()));
    if (generation >= signal.getMinGeneration()) {
      return streams.sendSignal(partition, signal);
    }
    return CompletableFuture.failedFuture(
        new PinlogException(
            partition.isHandoffPending() ? ErrorCode.UNAVAILABLE : ErrorCode.UNKNOWN_VERSION,
            "Stream %s: expected at least the sender's generation %d, found %d"
                .formatted(signal.getStreamId(), signal.getMinGeneration(), generation)));
  }

  /** Another attempt, or an operator, may have decided the delivery before this attempt failed. */
  private CompletableFuture<SignalResponse> decideOutcome(
      OwnedPartition partition, SignalRequest signal, PinlogException error) {
    if (error.isRetryable() && error.getCode() != ErrorCode.NOT_CUT_OVER) {
      throw error;
    }
    // Storing a revocable refusal again would make it final, if it has been withdrawn meanwhile.
    PinlogException cause =
        error.getFailure().getReason().equals(Deliveries.REVOCABLE_REASON)
                && !error.getFailure().getFromServingRelease()
            ? new PinlogException(
                ErrorCode.UNAVAILABLE,
                "Stream %s: the delivery's refusal has been withdrawn"
                    .formatted(signal.getStreamId()))
            : error;
    Delivery delivery = createRefusal(partition, signal, cause);
    return (Deliveries.isFinalRefusal(cause.getFailure())
            ? store.refuseDelivery(delivery)
            : store.getDelivery(delivery))
        .thenCompose(
            outcome ->
                outcome.getStatus() == DeliveryStatus.DELIVERY_APPLIED
                    ? streams.sendSignal(partition, signal)
                    : CompletableFuture.failedFuture(
                        PinlogException.fromRemoteFailure(outcome.getFailure())));
  }

  private static Delivery createRefusal(
      OwnedPartition partition, SignalRequest signal, PinlogException error) {
    return Deliveries.createDelivery(
            signal.getDeliveryId(),
            signal.getStreamId(),
            signal.getPayload(),
            partition.getEnvironment().getTimeMs())
        .toBuilder()
        .setFailure(error.getFailure())
        .build();
  }

  /** The store cannot decide between two attempts yet, so this worker runs one at a time. */
  private CompletableFuture<SignalResponse> receiveAtFirstLevel(
      OwnedPartition partition, SignalRequest signal) {
    DeliveryId id = signal.getDeliveryId();
    CompletableFuture<SignalResponse> attempt = new CompletableFuture<>();
    CompletableFuture<SignalResponse> earlier = attempts.putIfAbsent(id, attempt);
    if (earlier != null) {
      return earlier;
    }
    var _ =
        checkPendingInSender(id)
            .thenCompose(_ -> firstLevelRefusals.checkNotRefused(partition, signal))
            .thenCompose(
                _ ->
                    executeSignal(
                        partition,
                        signal.toBuilder().setDeliveryId(Inputs.UNSTORED_DELIVERY_ID).build()))
            .exceptionallyCompose(
                error -> decideAtFirstLevel(partition, signal, PinlogException.from(error)))
            .whenComplete(
                (response, error) -> {
                  attempts.remove(id, attempt);
                  if (error == null) {
                    attempt.complete(response);
                  } else {
                    attempt.completeExceptionally(error);
                  }
                });
    return attempt;
  }

  /** A refusal's write can be delayed until another attempt has applied the signal, which holds. */
  private CompletableFuture<SignalResponse> decideAtFirstLevel(
      OwnedPartition partition, SignalRequest signal, PinlogException error) {
    if (!Deliveries.isFinalRefusal(error.getFailure())) {
      throw error;
    }
    FindRequestsRequest lookup =
        FindRequestsRequest.newBuilder()
            .setStreamId(signal.getStreamId())
            .addRequestIds(signal.getRequestId())
            .build();
    return firstLevelRefusals
        .storeRefusal(partition, createRefusal(partition, signal, error))
        .thenCompose(_ -> store.findRequests(lookup))
        .thenCompose(
            found ->
                found.getRequestsCount() > 0
                    ? streams.sendSignal(partition, signal.toBuilder().clearDeliveryId().build())
                    : CompletableFuture.failedFuture(error));
  }

  /** Only the sender's history has the refusals of release 0.1.0. */
  private CompletableFuture<?> checkPendingInSender(DeliveryId id) {
    var lookup =
        FindRequestsRequest.newBuilder()
            .setStreamId(id.getSenderId())
            .addRequestIds(Deliveries.createOutcomeRequestId(id));
    return store
        .findRequests(lookup.build())
        .thenAccept(
            found -> {
              if (found.getRequestsCount() > 0) {
                throw new PinlogException(
                    ErrorCode.CONFLICT,
                    "Stream %s: expected delivery %s to be pending, found its outcome at position %d"
                        .formatted(
                            id.getSenderId(),
                            Deliveries.formatId(id),
                            found.getRequests(0).getPosition()));
              }
            });
  }
}
