package io.pinlog.client;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryRequest;
import io.pinlog.api.v1.DeliveryResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.concurrent.CompletableFuture;

/** Lists and fails the signals between workflows. Thread-safe. */
public final class DeliveryClient {
  private final RequestExecutor executor;

  public DeliveryClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Returns one page, from one partition. Continue with its cursor until that is empty. */
  public CompletableFuture<ListDeliveriesResponse> listDeliveries(ListDeliveriesRequest request) {
    return execute(
            Deliveries.computeStartSlot(request), DeliveryRequest.newBuilder().setList(request))
        .thenApply(DeliveryResponse::getList);
  }

  /**
   * Blocks while it joins up to {@code maxPageCount} pages, until it has the request's {@code
   * max_delivery_count} deliveries, which must be positive.
   */
  public ListDeliveriesResponse readPages(ListDeliveriesRequest request, int maxPageCount) {
    ListDeliveriesResponse.Builder result = ListDeliveriesResponse.newBuilder();
    ListDeliveriesRequest.Builder next = request.toBuilder();
    int pageCount = 0;
    do {
      ListDeliveriesResponse page = Futures.await(listDeliveries(next.build()));
      result.addAllDeliveries(page.getDeliveriesList()).setCursor(page.getCursor());
      next.setCursor(page.getCursor())
          .setMaxDeliveryCount(request.getMaxDeliveryCount() - result.getDeliveriesCount());
    } while (!next.getCursor().isEmpty()
        && next.getMaxDeliveryCount() > 0
        && ++pageCount < maxPageCount);
    return result.build();
  }

  /**
   * Refuses a pending delivery, so that the sender's later signals to that receiver can proceed.
   * The result has the delivery's only refusal, which may be an earlier one. Fails with {@code
   * CONFLICT} if the receiver has applied the signal.
   */
  public CompletableFuture<Delivery> failDelivery(DeliveryId id, String reason) {
    return failDelivery(FailDeliveryRequest.newBuilder().setId(id).setReason(reason).build());
  }

  /** With a request ID, an error that the sender's owner decides is final. */
  public CompletableFuture<Delivery> failDelivery(FailDeliveryRequest request) {
    if (request.getDryRun()) {
      return CompletableFuture.failedFuture(
          new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "Expected no dry_run, which is internal, found it set"));
    }
    return request.getRequestId().isEmpty()
        ? executeFailure(request.toBuilder().setDryRun(true).build())
            .thenCompose(found -> executeFailure(request))
        : executeFailure(request);
  }

  private CompletableFuture<Delivery> executeFailure(FailDeliveryRequest request) {
    return execute(
            Slots.computeSlot(request.getId().getSenderId()),
            DeliveryRequest.newBuilder().setFail(request))
        .thenApply(DeliveryResponse::getDelivery);
  }

  private CompletableFuture<DeliveryResponse> execute(int slot, DeliveryRequest.Builder request) {
    return executor
        .execute(Request.newBuilder().setSlot(slot).setDelivery(request).build())
        .thenApply(Response::getDelivery);
  }
}
