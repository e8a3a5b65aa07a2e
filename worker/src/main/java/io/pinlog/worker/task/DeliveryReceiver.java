package io.pinlog.worker.task;

import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.task.Links;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import java.util.concurrent.CompletableFuture;

/**
 * Executes the signals that come from other workflows. It answers with a {@link
 * Deliveries#isFinalRefusal final refusal} only after the partition has stored that. Thread-safe,
 * and no method blocks.
 */
public final class DeliveryReceiver {

  private final StreamService streams;
  private final StoreClient store;
  private final FirstLevelRefusals firstLevelRefusals;

  public DeliveryReceiver(StreamService streams, StoreClient store) {
    this.streams = streams;
    this.store = store;
    firstLevelRefusals = new FirstLevelRefusals(store);
  }

  /** Executes {@code signal}, which has a delivery ID. */
  public CompletableFuture<SignalResponse> receiveSignal(
      OwnedPartition partition, SignalRequest signal) {
    return firstLevelRefusals
        .convertRefusals(partition)
        .thenCompose(
            _ ->
                executeSignal(partition, signal)
                    .exceptionallyCompose(
                        error -> resolveFailure(signal, PinlogException.from(error)))
                    .exceptionallyCompose(
                        error -> decideOutcome(partition, signal, PinlogException.from(error))));
  }

  private CompletableFuture<SignalResponse> executeSignal(
      OwnedPartition partition, SignalRequest signal) {
    // A lower bound for the generation that executes the signal.
    long generation = partition.getLastGeneration(StreamIds.getType(signal.getStreamId()));
    try {
      Links.checkDepth(signal);
    } catch (PinlogException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (generation >= signal.getMinGeneration()) {
      return Links.closesChild(signal)
          ? checkParent(signal).thenCompose(_ -> applyDelivery(partition, signal))
          : applyDelivery(partition, signal);
    }
    return CompletableFuture.failedFuture(
        new PinlogException(
            partition.isHandoffPending() ? ErrorCode.UNAVAILABLE : ErrorCode.UNKNOWN_VERSION,
            "Stream %s: expected at least the sender's generation %d, found %d"
                .formatted(signal.getStreamId(), signal.getMinGeneration(), generation)));
  }

  private CompletableFuture<SignalResponse> applyDelivery(
      OwnedPartition partition, SignalRequest signal) {
    return signal.getDecisionKind() == DecisionKind.TERMINATE_CHILD
        ? streams.terminateChild(partition, signal)
        : streams.sendSignal(partition, signal);
  }

  /**
   * The child's start precedes this delivery, so the first record is final, or never the child's.
   */
  private CompletableFuture<?> checkParent(SignalRequest signal) {
    return readFirstRecord(signal)
        .thenAccept(firstRecord -> Links.checkParent(signal, firstRecord));
  }

  /** Fails with {@code error}, or with the refusal that lets a termination proceed. */
  private CompletableFuture<SignalResponse> resolveFailure(
      SignalRequest signal, PinlogException error) {
    if (signal.getTerminatedLinksCount() == 0 || error.isRetryable()) {
      throw error;
    }
    return readFirstRecord(signal)
        .thenApply(
            firstRecord -> {
              throw new PinlogException(
                  Links.resolveFailure(signal, error.getFailure(), firstRecord));
            });
  }

  /** Returns an empty record if the receiver does not exist. */
  private CompletableFuture<StreamRecord> readFirstRecord(SignalRequest signal) {
    return store
        .readRecord(signal.getStreamId(), 0)
        .exceptionally(
            error -> {
              if (PinlogException.from(error).getCode() != ErrorCode.NOT_FOUND) {
                throw PinlogException.from(error);
              }
              return StreamRecord.getDefaultInstance();
            });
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
        .thenCompose(outcome -> listRefusal(store, partition, outcome).thenApply(_ -> outcome))
        .thenCompose(
            outcome ->
                outcome.getStatus() == DeliveryStatus.DELIVERY_APPLIED
                    ? applyDelivery(partition, signal)
                    : CompletableFuture.failedFuture(
                        PinlogException.fromRemoteFailure(getAnswer(partition, outcome))));
  }

  /** A sender of release 0.3.0 takes every failure from the serving release for a final refusal. */
  private static Failure getAnswer(OwnedPartition partition, Delivery outcome) {
    Failure failure = outcome.getFailure();
    return partition.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL
            && outcome.getStatus() != DeliveryStatus.DELIVERY_REFUSED
            && failure.getReason().equals(Deliveries.INCOMPATIBLE_REASON)
        ? failure.toBuilder().clearFromServingRelease().build()
        : failure;
  }

  /** Stores {@code outcome} with its sender if it is a deleted receiver's, who cannot list it. */
  public static CompletableFuture<?> listRefusal(
      StoreClient store, OwnedPartition partition, Delivery outcome) {
    return partition.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL
            && outcome.getFailure().getReason().equals(Deliveries.RECEIVER_DELETED_REASON)
            && !outcome.getFailure().getFromServingRelease()
        ? store.listRefusal(outcome)
        : CompletableFuture.completedFuture(outcome);
  }

  private static Delivery createRefusal(
      OwnedPartition partition, SignalRequest signal, PinlogException error) {
    return Deliveries.createDelivery(
            signal.getDeliveryId(),
            signal.getStreamId(),
            signal.getPayload(),
            partition.getEnvironment().getRecordTimeMs(signal.getStreamId()))
        .toBuilder()
        .setFailure(error.getFailure())
        .build();
  }
}
