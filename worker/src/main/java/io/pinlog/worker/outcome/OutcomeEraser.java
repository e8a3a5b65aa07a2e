package io.pinlog.worker.outcome;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Removes the IDs of deleted streams from a partition's outcomes and refused deliveries, before a
 * purge. That can outlast a request, so each poll of one purge joins the same work. Thread-safe.
 */
public final class OutcomeEraser {
  private static final Duration POLL_DURATION = Duration.ofSeconds(5);

  private final RequestExecutor executor;
  private final StoreClient store;
  private final WorkerEnvironment environment;
  private final Cache<Key, CompletableFuture<Boolean>> erasures;

  private record Key(String purgeId, SlotRange slots) {}

  public OutcomeEraser(RequestExecutor executor, WorkerEnvironment environment) {
    this.executor = executor;
    this.environment = environment;
    store = new StoreClient(executor);
    erasures =
        Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(10))
            .ticker(environment::getNanoTime)
            .executor(Runnable::run)
            .build();
  }

  /** Returns the pending work of a {@code prepare_purge} request. Blocks. */
  public PurgeReport pollErasure(Request request) {
    Key key = new Key(request.getRetention().getPurgeId(), request.getPartitionSlots());
    if (key.purgeId().isEmpty()) {
      eraseOutcomes(request.getGroupId(), key.slots());
      return PurgeReport.getDefaultInstance();
    }
    CompletableFuture<Boolean> erasure =
        erasures.get(
            key,
            _ ->
                CompletableFuture.supplyAsync(
                    () -> eraseOutcomes(request.getGroupId(), key.slots()),
                    Thread::startVirtualThread));
    try {
      if (!environment.awaitCompletion(erasure, POLL_DURATION)) {
        return PurgeReport.newBuilder()
            .addPendingWork("Partition " + request.getGroupId() + " is searching its refusals")
            .build();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "The purge's preparation was interrupted", e);
    }
    if (erasure.isCompletedExceptionally()) {
      erasures.invalidate(key);
    }
    Futures.await(erasure);
    return PurgeReport.getDefaultInstance();
  }

  /** Returns false below feature level 4, which has neither outcomes nor their commands. */
  private boolean eraseOutcomes(int groupId, SlotRange slots) {
    // An idle partition stores the cluster's level only with its next command.
    try {
      new OutcomeSweeper(executor, slots).removeOutcomesOfDeletedStreams();
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT
          && Futures.await(store.getPartitionConfiguration(groupId)).getFeatureLevel()
              < FeatureLevels.FOURTH_LEVEL) {
        return false;
      }
      throw e;
    }
    var listing = ListDeliveriesRequest.newBuilder().setRefused(true);
    do {
      Request request =
          Request.newBuilder()
              .setSlot(slots.getStart())
              .setPartitionSlots(slots)
              .setStoreQuery(StoreQuery.newBuilder().setListDeliveries(listing))
              .build();
      ListDeliveriesResponse page =
          Futures.await(executor.execute(request)).getStore().getListDeliveries();
      Map<String, CompletableFuture<Boolean>> deletionsBySender = new HashMap<>();
      page.getDeliveriesList().stream()
          .map(refusal -> anonymizeIfDeleted(refusal, deletionsBySender))
          .toList()
          .forEach(Futures::await);
      listing.setCursor(page.getCursor());
    } while (!listing.getCursor().isEmpty()
        && Slots.containsSlot(slots, Deliveries.computeStartSlot(listing.build())));
    return true;
  }

  private CompletableFuture<?> anonymizeIfDeleted(
      Delivery refusal, Map<String, CompletableFuture<Boolean>> deletionsBySender) {
    return deletionsBySender
        .computeIfAbsent(refusal.getId().getSenderId(), this::isDeleted)
        .thenCompose(
            deleted ->
                deleted
                    ? store.anonymizeRefusal(refusal).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> isDeleted(String streamId) {
    return store
        .loadHead(streamId)
        .thenApply(_ -> false)
        .exceptionally(
            error -> {
              if (PinlogException.from(error).getCode() != ErrorCode.STREAM_DELETED) {
                throw PinlogException.from(error);
              }
              return true;
            });
  }
}
