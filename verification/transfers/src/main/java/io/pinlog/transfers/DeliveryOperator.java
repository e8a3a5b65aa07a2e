package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Sets;
import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.client.DeliveryClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Fails pending deliveries, which races with their attempts, and checks the list of refusals. */
final class DeliveryOperator {
  private static final int MAX_DELIVERY_COUNT = 100_000;

  private final RunContext context;
  private final DeliveryClient deliveries;

  DeliveryOperator(RunContext context, RequestExecutor executor) {
    this.context = context;
    deliveries = new DeliveryClient(executor);
  }

  void failRandomDelivery(RandomGenerator random) {
    try {
      List<Delivery> pending =
          listDeliveries(
              RunContext.drawElement(random, context.releases.listApplications()), false);
      if (!pending.isEmpty()) {
        DeliveryId id = RunContext.drawElement(random, pending).getId();
        context.failedDeliveryIds.add(id);
        context.environment.writeTrace(
            () -> "the operator fails " + id.getSenderId() + " " + Deliveries.formatId(id));
        await(deliveries.failDelivery(id, "requested by the workload"));
      }
    } catch (PinlogException e) {
      context.checkFailure(
          "the failing of a delivery", e.getFailure(), e.getCode() == ErrorCode.CONFLICT);
    }
  }

  /** Also counts the refusals of resets, stored or not, among those that an operator asked for. */
  void checkRefusals(Ledger ledger) {
    Set<DeliveryId> listedIds = new HashSet<>();
    for (String application : context.releases.listApplications()) {
      for (Delivery refusal : context.retryRequest(() -> listDeliveries(application, true))) {
        listedIds.add(refusal.getId());
        if (context.resetAccountIds.contains(refusal.getId().getSenderId())
            && refusal.getFailure().getMessage().contains("its sender was reset")) {
          context.failedDeliveryIds.add(refusal.getId());
        }
      }
    }
    Set<DeliveryId> recordedIds =
        ledger.listAccounts().stream()
            .flatMap(account -> account.transfers.stream().filter(account::isRefused))
            .map(Account.Transfer::id)
            .collect(Collectors.toSet());
    context.environment.checkEqual(
        TransferInvariant.REFUSAL_COMES_FROM_THE_RECEIVER,
        "refusals that only the sender or only the list has",
        Set.of(),
        Sets.symmetricDifference(recordedIds, listedIds));
  }

  private List<Delivery> listDeliveries(String application, boolean refused) {
    ListDeliveriesRequest request =
        ListDeliveriesRequest.newBuilder()
            .setSender(application)
            .setRefused(refused)
            .setMaxDeliveryCount(MAX_DELIVERY_COUNT)
            .build();
    return deliveries.readPages(request, Integer.MAX_VALUE).getDeliveriesList();
  }
}
