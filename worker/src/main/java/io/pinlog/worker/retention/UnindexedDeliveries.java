package io.pinlog.worker.retention;

import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the applied deliveries that their receivers cannot list, because a record of feature level
 * 1 names no sender. Only the senders' pending tasks identify them. A partition gets no more of
 * them at a higher level, so one scan of those tasks for each receiver type holds for all that the
 * worker leads. Blocks, and is thread-safe.
 */
final class UnindexedDeliveries {
  /** A longer history is not read, because the shared scan costs less. */
  private static final int MAX_READ_RECORD_COUNT = 10_000;

  private static final Pattern DELIVERY_REQUEST_ID = Pattern.compile("[0-9a-f]{32}");

  private record Scan(
      Set<LedGroup> groups, CompletableFuture<Map<String, List<DeliveryId>>> idsByReceiver) {
    boolean coversGroups(Set<LedGroup> ledGroups) {
      return groups.containsAll(ledGroups) && !idsByReceiver.isCompletedExceptionally();
    }
  }

  private final WorkerContext context;
  private final Map<String, Scan> scansByType = new ConcurrentHashMap<>();

  UnindexedDeliveries(WorkerContext context) {
    this.context = context;
  }

  /** The result may also have deliveries whose senders have since recorded them. */
  List<DeliveryId> listApplied(StreamHead receiver) {
    Set<LedGroup> groups =
        context.getAssignment().getGroupsList().stream()
            .map(group -> group.toBuilder().clearConfigurationIndex().build())
            .collect(Collectors.toSet());
    String streamType = StreamIds.getType(receiver.getStreamId());
    Scan scan = scansByType.get(streamType);
    boolean isScanned = scan != null && scan.idsByReceiver().isDone() && scan.coversGroups(groups);
    if (!isScanned
        && !(mayHaveFirstLevelRecords(receiver.getStreamId())
            && mayHaveUnindexedRecord(receiver))) {
      return List.of();
    }
    return awaitScan(streamType, groups).getOrDefault(receiver.getStreamId(), List.of());
  }

  /** Only a restore adds such records to a cluster that has never run at level 1. */
  private boolean mayHaveFirstLevelRecords(String streamId) {
    return context.getAssignment().getInitialFeatureLevel() <= FeatureLevels.FIRST_LEVEL
        || RetentionStore.forSlot(context.getExecutor(), Slots.computeSlot(streamId))
            .readState()
            .getRestored();
  }

  private boolean mayHaveUnindexedRecord(StreamHead receiver) {
    try {
      return receiver.getNextPosition() > MAX_READ_RECORD_COUNT
          || new StoreClient(context.getExecutor())
              .scanRecords(receiver.getStreamId(), 0)
              .anyMatch(
                  record ->
                      record.getKind() == RecordKind.SIGNAL
                          && !record.hasDeliveryId()
                          && DELIVERY_REQUEST_ID.matcher(record.getRequestId()).matches());
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      // A receiver may have only refusals, or be deleted by now. An unreadable one needs the scan.
      return e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.STREAM_DELETED;
    }
  }

  /** Concurrent callers share one scan, which the first of them runs. */
  private Map<String, List<DeliveryId>> awaitScan(String streamType, Set<LedGroup> groups) {
    Scan created = new Scan(groups, new CompletableFuture<>());
    Scan scan =
        scansByType.merge(
            streamType, created, (earlier, _) -> earlier.coversGroups(groups) ? earlier : created);
    if (scan.equals(created)) {
      try {
        created.idsByReceiver().complete(scanPendingDeliveries(streamType));
      } finally {
        // Has no effect after a success. The waiting callers repeat their requests.
        created
            .idsByReceiver()
            .completeExceptionally(
                new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot list the pending signals to stream type " + streamType));
      }
    }
    return Futures.await(scan.idsByReceiver().copy());
  }

  private Map<String, List<DeliveryId>> scanPendingDeliveries(String receiverType) {
    StoreClient store = new StoreClient(context.getExecutor());
    Map<String, List<DeliveryId>> idsByReceiver = new HashMap<>();
    ListDeliveriesRequest request =
        ListDeliveriesRequest.newBuilder().setReceiver(receiverType).build();
    do {
      ListDeliveriesResponse page = readPage(request);
      for (var lookup : page.getDeliveriesList().stream().map(store::getDelivery).toList()) {
        Delivery outcome = Futures.await(lookup);
        if (outcome.getStatus() == DeliveryStatus.DELIVERY_APPLIED) {
          idsByReceiver
              .computeIfAbsent(outcome.getReceiverId(), _ -> new ArrayList<>())
              .add(outcome.getId());
        }
      }
      request = request.toBuilder().setCursor(page.getCursor()).build();
    } while (!request.getCursor().isEmpty());
    return idsByReceiver;
  }

  private ListDeliveriesResponse readPage(ListDeliveriesRequest listing) {
    Request request =
        Request.newBuilder()
            .setSlot(Deliveries.computeStartSlot(listing))
            .setStoreQuery(StoreQuery.newBuilder().setListDeliveries(listing))
            .build();
    return Futures.await(context.getExecutor().execute(request)).getStore().getListDeliveries();
  }
}
