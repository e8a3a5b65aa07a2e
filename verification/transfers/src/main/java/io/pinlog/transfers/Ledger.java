package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The histories of all accounts. They are mutually consistent only if no task was pending. */
final class Ledger {
  private final RunContext context;
  private final TransferEnvironment environment;
  private final Map<String, Account> accounts = new TreeMap<>();

  /** Reads every history. */
  Ledger(RunContext context, RequestExecutor executor) {
    this.context = context;
    environment = context.environment;
    StoreClient store = new StoreClient(executor);
    for (String application : context.releases.listApplications()) {
      for (StreamHead head :
          store
              .scanStreams(ListStreamsRequest.newBuilder().setStreamType(application).build())
              .toList()) {
        accounts.put(
            head.getStreamId(),
            new Account(head, store.scanRecords(head.getStreamId(), 0).toList(), context.releases));
      }
    }
  }

  Collection<Account> listAccounts() {
    return accounts.values();
  }

  Optional<Account> findAccount(String accountId) {
    return Optional.ofNullable(accounts.get(accountId));
  }

  Optional<Account.Step> findStep(String accountId, long position) {
    return findAccount(accountId)
        .filter(account -> position < account.steps.size())
        .map(account -> account.steps.get((int) position));
  }

  void checkHistories() {
    for (RunContext.Acknowledgement acknowledgement : context.acknowledgements) {
      SignalRequest request = acknowledgement.request();
      environment.checkEqual(
          TransferInvariant.ACKNOWLEDGED_INPUT_IS_STORED,
          request.getStreamId(),
          Optional.of(List.of(request.getRequestId(), request.getPayload())),
          findStep(request.getStreamId(), acknowledgement.position())
              .map(step -> List.of(step.record().getRequestId(), step.record().getPayload())));
    }
    for (Account account : listAccounts()) {
      account.checkRecords(environment);
      account.transfers.stream()
          .collect(Collectors.groupingBy(Account.Transfer::targetId))
          .forEach((targetId, transfers) -> checkRoute(account, targetId, transfers));
    }
  }

  /** Compares what clients have deposited with the balances that queries show. */
  void checkBalances(WorkflowClient workflows) {
    long depositedCents = 0;
    long foundCents = 0;
    for (Account account : listAccounts()) {
      for (Account.Step step : account.steps) {
        // Only a client's entry has the ID of its request.
        depositedCents +=
            step.inputs().stream()
                .filter(entry -> entry.id().equals(step.record().getRequestId()))
                .mapToLong(Entry::cents)
                .sum();
      }
      foundCents += queryBalance(workflows, account) + account.getLentCents() + account.paidCents;
    }
    environment.checkEqual(
        TransferInvariant.MONEY_IS_CONSERVED, "the sum in cents", depositedCents, foundCents);
  }

  private long queryBalance(WorkflowClient workflows, Account account) {
    ByteString state =
        context.retryRequest(() -> await(workflows.getWorkflow(account.getId()))).getState();
    if (state.isEmpty()
        && Stream.of(AccountRelease.Variant.values()).anyMatch(account::divergesFrom)) {
      // A closed stream that its release cannot replay shows no state.
      return account.balanceCents;
    }
    Optional<Long> cents =
        state.isEmpty()
            ? Optional.empty()
            : Optional.of(Entry.parseJson(state).required("cents").asLong());
    environment.checkEqual(
        TransferInvariant.BALANCE_MATCHES_THE_MODEL,
        account,
        Optional.of(account.balanceCents),
        cents);
    return cents.orElse(0L);
  }

  private void checkRoute(Account sender, String targetId, List<Account.Transfer> transfers) {
    Set<String> sentIds =
        transfers.stream().map(transfer -> transfer.entry().id()).collect(Collectors.toSet());
    List<Account.Step> arrivals =
        findAccount(targetId).stream()
            .flatMap(target -> target.steps.stream())
            .filter(step -> step.record().getKind() == RecordKind.SIGNAL)
            .filter(step -> step.inputs().stream().anyMatch(entry -> sentIds.contains(entry.id())))
            .toList();
    environment.checkEqual(
        TransferInvariant.TRANSFERS_APPLY_ONCE_IN_ORDER,
        sender.getId() + " to " + targetId,
        transfers.stream()
            .filter(transfer -> !sender.isRefused(transfer))
            .map(Account.Transfer::entry)
            .toList(),
        arrivals.stream().map(step -> step.inputs().getFirst()).toList());
    for (Account.Step arrival : arrivals) {
      environment.countPath(
          arrival.record().hasDeliveredPayload()
              ? TransferPath.TRANSFER_DOWNCAST
              : TransferPath.TRANSFER_DELIVERED);
      if (!StreamIds.getType(targetId).equals(sender.getApplication())) {
        environment.countPath(TransferPath.TRANSFER_CROSSED_APPLICATIONS);
      }
    }
    Deque<Long> laterPositions =
        arrivals.stream()
            .map(step -> step.record().getPosition())
            .collect(Collectors.toCollection(ArrayDeque::new));
    long earlierPosition = 0;
    for (Account.Transfer transfer : transfers) {
      if (sender.isRefused(transfer)) {
        checkRefusal(
            transfer,
            earlierPosition,
            laterPositions.isEmpty() ? Long.MAX_VALUE : laterPositions.getFirst());
      } else if (!laterPositions.isEmpty()) {
        earlierPosition = laterPositions.removeFirst();
      }
    }
  }

  /** The cause must have existed between the arrivals of the route's adjacent transfers. */
  private void checkRefusal(Account.Transfer transfer, long startPosition, long endPosition) {
    if (context.failedDeliveryIds.contains(transfer.id())) {
      environment.countPath(TransferPath.TRANSFER_FAILED_BY_OPERATOR);
      return;
    }
    environment.countPath(TransferPath.TRANSFER_REFUSED);
    environment.checkCondition(
        TransferInvariant.REFUSAL_COMES_FROM_THE_RECEIVER,
        findAccount(transfer.targetId())
            .map(target -> !target.rejectingPositions.subSet(startPosition, endPosition).isEmpty())
            .orElse(transfer.targetId().endsWith(RunContext.MISSING_KEY)),
        () ->
            "%s is refused, but its target accepted credits from position %d to %d"
                .formatted(transfer, startPosition, endPosition));
  }
}
