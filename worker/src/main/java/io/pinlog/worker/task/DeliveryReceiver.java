package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import java.util.concurrent.CompletableFuture;

/**
 * Executes the signals that come from other workflows. It answers with a {@link
 * Deliveries#isFinalRefusal final refusal} only after the partition has stored that. Thread-safe,
 * and no method blocks.
 */
public final class DeliveryReceiver {
  private static final int MAX_RETAINED_ATTEMPT_COUNT = 10_000;

  private final StreamService streams;
  private final StoreClient store;
  // At feature level 1: the running and the finally refused attempts.
  private final Cache<DeliveryId, CompletableFuture<SignalResponse>> attempts =
      Caffeine.newBuilder().maximumSize(MAX_RETAINED_ATTEMPT_COUNT).executor(Runnable::run).build();

  public DeliveryReceiver(StreamService streams, StoreClient store) {
    this.streams = streams;
    this.store = store;
  }

  /** Executes {@code signal}, which has a delivery ID. */
  public CompletableFuture<SignalResponse> receiveSignal(
      OwnedPartition partition, SignalRequest signal) {
    if (partition.getFeatureLevel() < FeatureLevels.SECOND_LEVEL) {
      return receiveAtFirstLevel(partition, signal);
    }
    return executeSignal(partition, signal)
        .exceptionallyCompose(
            error -> decideOutcome(partition, signal, PinlogException.from(error)));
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
    Delivery delivery =
        Deliveries.createDelivery(
                signal.getDeliveryId(),
                signal.getStreamId(),
                signal.getPayload(),
                partition.getEnvironment().getTimeMs())
            .toBuilder()
            .setFailure(error.getFailure())
            .build();
    return (Deliveries.isFinalRefusal(error.getFailure())
            ? store.refuseDelivery(delivery)
            : store.getDelivery(delivery))
        .thenCompose(
            outcome ->
                outcome.getStatus() == DeliveryStatus.DELIVERY_APPLIED
                    ? streams.sendSignal(partition, signal)
                    : CompletableFuture.failedFuture(
                        PinlogException.fromRemoteFailure(outcome.getFailure())));
  }

  /**
   * The partition cannot store a refusal yet. Until the sender's history has it, only this worker's
   * memory keeps a delayed attempt from being applied.
   */
  private CompletableFuture<SignalResponse> receiveAtFirstLevel(
      OwnedPartition partition, SignalRequest signal) {
    DeliveryId id = signal.getDeliveryId();
    CompletableFuture<SignalResponse> attempt = new CompletableFuture<>();
    CompletableFuture<SignalResponse> earlier = attempts.asMap().putIfAbsent(id, attempt);
    if (earlier != null) {
      return earlier;
    }
    var _ =
        checkPendingInSender(id)
            .thenCompose(
                _ -> executeSignal(partition, signal.toBuilder().clearDeliveryId().build()))
            .whenComplete(
                (response, error) -> {
                  if (error == null
                      || !Deliveries.isFinalRefusal(PinlogException.from(error).getFailure())) {
                    attempts.invalidate(id);
                  }
                  if (error == null) {
                    attempt.complete(response);
                  } else {
                    attempt.completeExceptionally(error);
                  }
                });
    return attempt;
  }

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
