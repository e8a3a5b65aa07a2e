package io.pinlog.worker.retention;

import io.pinlog.api.Deliveries;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the applied deliveries that their receivers cannot list, because a record of feature level
 * 1 names no sender. Only the senders' pending tasks identify them. A partition gets no more of
 * them at a higher level, so one scan of those tasks holds for all that the worker leads. Blocks,
 * and is thread-safe.
 */
final class UnindexedDeliveries {
  private record Scan(Set<LedGroup> groups, Map<String, List<DeliveryId>> idsByReceiver) {}

  private final WorkerContext context;
  private volatile @Nullable Scan lastScan;

  UnindexedDeliveries(WorkerContext context) {
    this.context = context;
  }

  /** The result may also have deliveries whose senders have since recorded them. */
  List<DeliveryId> listApplied(String receiverId) {
    Set<LedGroup> groups =
        context.getAssignment().getGroupsList().stream()
            .map(group -> group.toBuilder().clearConfigurationIndex().build())
            .collect(Collectors.toSet());
    Scan scan = lastScan;
    if (scan == null || !scan.groups().containsAll(groups)) {
      scan = new Scan(groups, scanPendingDeliveries());
      lastScan = scan;
    }
    return scan.idsByReceiver().getOrDefault(receiverId, List.of());
  }

  private Map<String, List<DeliveryId>> scanPendingDeliveries() {
    StoreClient store = new StoreClient(context.getExecutor());
    Map<String, List<DeliveryId>> idsByReceiver = new HashMap<>();
    ListDeliveriesRequest request = ListDeliveriesRequest.getDefaultInstance();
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
