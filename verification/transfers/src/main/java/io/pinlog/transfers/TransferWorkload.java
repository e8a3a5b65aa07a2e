package io.pinlog.transfers;

import com.google.common.base.Suppliers;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.client.WorkflowClient;
import io.pinlog.transfers.StoredStateModel.Expectation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Moves money between the accounts of two applications, and deletes tickets. */
public final class TransferWorkload implements ClusterWorkload {
  private static final int CUSTOMER_COUNT = 4;
  private static final int TICKET_CLIENT_COUNT = 2;

  /** A blocking action, and the mean delay between its repetitions. */
  public record Client(String name, long intervalMs, Consumer<RandomGenerator> action) {}

  private final RunContext context;
  private final RequestExecutor executor;
  private final Customer customer;
  private final Subscriber subscriber;
  private final DeliveryOperator deliveries;
  private final TicketClient tickets;
  private final TicketConsumers ticketConsumers;
  private final InvoiceClient invoices;
  private final FamilyClient families;
  private final SearchChecker searches;
  private final GroupChecker consumerGroup;
  private final List<ApplicationOperator> operators = new ArrayList<>();
  private final List<ProjectionReader> readers = new ArrayList<>();

  /** Adds to a restored run's client what was known when the last successful backup began. */
  private volatile Consumer<TicketClient> backedUpTickets = _ -> {};

  public TransferWorkload(
      TransferEnvironment environment, AccountReleases releases, RequestExecutor executor) {
    this.executor = executor;
    context = new RunContext(environment, releases);
    customer = new Customer(context, executor);
    deliveries = new DeliveryOperator(context, executor);
    subscriber = new Subscriber(context, executor);
    tickets = new TicketClient(context, executor);
    ticketConsumers = new TicketConsumers(context, executor, tickets);
    invoices = new InvoiceClient(context, executor);
    families = new FamilyClient(context, executor);
    searches = new SearchChecker(context, executor);
    consumerGroup = new GroupChecker(context, executor);
    for (String application : releases.listApplications()) {
      operators.add(new ApplicationOperator(context, executor, application));
      for (String suffix : List.of("-balances", "-channels")) {
        readers.add(new ProjectionReader(context, executor, application, application + suffix));
      }
    }
  }

  /** Runs {@code backup}, which returns whether it has succeeded. */
  public void runBackup(BooleanSupplier backup) {
    List<String> deletedIds = List.copyOf(tickets.deletedIds);
    Map<String, Long> keptCounts = new TreeMap<>();
    tickets.keptCounts.forEach(keptCounts::put);
    if (backup.getAsBoolean()) {
      backedUpTickets =
          restored -> {
            restored.deletedIds.addAll(deletedIds);
            restored.keptCounts.putAll(keptCounts);
          };
    }
  }

  /** A restored cluster's archive is read-only, and nothing expires, until a policy names it. */
  public void takeOverArchive() {
    tickets.setPolicy();
  }

  /** Returns a run whose {@link #finishRun} checks a cluster restored from this run's backup. */
  public TransferWorkload createRestoredRun(RequestExecutor restoredExecutor) {
    TransferWorkload restored =
        new TransferWorkload(context.environment, context.releases, restoredExecutor);
    // The backup still deduplicates this run's request IDs.
    restored.context.sequence.set(context.sequence.get());
    restored.context.failedDeliveryIds.addAll(context.failedDeliveryIds);
    restored.context.resetAccountIds.addAll(context.resetAccountIds);
    restored.tickets.requestedIds.addAll(tickets.requestedIds);
    backedUpTickets.accept(restored.tickets);
    return restored;
  }

  @Override
  public void deployApplications() {
    operators.forEach(ApplicationOperator::deployFirstRelease);
    tickets.deployApplication();
    invoices.deployApplication();
    families.deployApplication();
    searches.createIndexes();
  }

  @Override
  public List<Client> listClients() {
    List<Client> clients =
        new ArrayList<>(
            Collections.nCopies(
                CUSTOMER_COUNT, new Client("customer", 150, customer::sendRandomRequest)));
    operators.forEach(
        operator -> clients.add(new Client("operator", 1_500, operator::runRandomOperation)));
    readers.forEach(
        reader -> clients.add(new Client("projection reader", 500, reader::sendRandomRequest)));
    clients.add(new Client("subscriber", 400, subscriber::sendRandomRequest));
    clients.add(new Client("delivery operator", 3_000, deliveries::failRandomDelivery));
    clients.add(
        new Client(
            "reset operator", 1_000, new ResetOperator(context, executor)::resetRandomAccount));
    clients.addAll(
        Collections.nCopies(
            TICKET_CLIENT_COUNT, new Client("ticket client", 500, tickets::runRandomScript)));
    clients.add(new Client("ticket operator", 10_000, _ -> tickets.deployNextRelease()));
    clients.add(new Client("ticket subscriber", 1_500, ticketConsumers::pollSubscription));
    clients.add(new Client("invoice client", 1_000, invoices::runRandomScript));
    clients.add(new Client("family client", 1_500, families::runRandomScript));
    clients.add(new Client("group consumer", 5_000, consumerGroup::runRandomScript));
    clients.add(new Client("index operator", 15_000, searches::rebuildRandomIndex));
    return clients;
  }

  /**
   * Lets the cluster drain, and checks every invariant. It drains first under the deployments that
   * the operators left, because the repairs would conceal work that is stuck without a cause.
   */
  @Override
  public void finishRun() {
    consumerGroup.deleteGroup();
    probeAccounts(drainCluster());
    context.environment.writeTrace(() -> "the operators repair the deployments");
    operators.forEach(ApplicationOperator::repairDeployment);
    // Of the diverged accounts, one application's are migrated, and all others are cancelled.
    operators.getFirst().migrateAccounts(AccountRelease.MAX_VERSION);
    context.awaitDrained(this::cancelBlockedAccounts);
    Ledger ledger = drainCluster();
    deliveries.checkRefusals(ledger);
    ledger.checkHistories();
    ledger.checkBalances(new WorkflowClient(executor));
    operators.forEach(operator -> operator.checkRollbacks(ledger));
    readers.forEach(reader -> reader.checkReads(ledger));
    subscriber.checkChanges(ledger);
    ticketConsumers.checkConsumers(tickets.finishTickets());
    invoices.finishInvoices();
    families.finishFamilies();
    searches.checkSearches(ledger);
  }

  /**
   * Checks that accounts continue or park after the rollback of the release that migrated them.
   * Call it after {@link #finishRun}. Random operations rarely leave such an account without a
   * later step.
   */
  public void checkRollbackAfterMigration() {
    operators.getLast().migrateUnderWithdrawnRelease();
    drainBacklog();
    probeAccounts(readLedger());
  }

  private void drainBacklog() {
    context.awaitDrained(
        () -> createBacklog(readLedger()).findUnfinishedWork().or(this::findRollout));
  }

  private Ledger drainCluster() {
    drainBacklog();
    Ledger ledger = readLedger();
    Backlog backlog = createBacklog(ledger);
    readers.stream()
        .filter(reader -> !backlog.hasSuspendedSchema(reader.application))
        .forEach(reader -> context.awaitDrained(() -> reader.findLag(ledger)));
    context.awaitDrained(() -> subscriber.findLag(ledger));
    return ledger;
  }

  /** The logic of every running account must get a credit in the latest served schema version. */
  private void probeAccounts(Ledger ledger) {
    for (Account account : ledger.listAccounts()) {
      context.awaitDrained(() -> probeAccount(ledger, account));
    }
  }

  private Optional<String> probeAccount(Ledger ledger, Account drainedAccount) {
    Backlog backlog = createBacklog(ledger);
    // An idle account may park only at the first probe, so its head is read again.
    Account account =
        backlog.getExpectation(drainedAccount).allowsParking()
            ? readLedger().findAccount(drainedAccount.getId()).orElseThrow()
            : drainedAccount;
    if (backlog.isBlocked(account)) {
      if (StoredStateModel.isParkedOnStoredState(account)) {
        context.environment.countPath(TransferPath.STORED_STATE_PARKED);
        if (backlog.getExpectation(account) == Expectation.MUST_PARK
            && account.steps.get((int) account.head.getPinPosition()).record().getKind()
                == RecordKind.MIGRATED) {
          context.environment.countPath(TransferPath.MIGRATED_STATE_HAD_TO_PARK);
        }
      }
      return Optional.empty();
    }
    Expectation expectation = backlog.getExpectation(account);
    int schemaVersion = backlog.getLatestVersion(account.getApplication());
    Optional<String> refusal =
        customer
            .sendSignal(account.getId(), id -> Entry.createCredit(id, 1, schemaVersion))
            .filter(failure -> failure.getCode() != ErrorCode.REJECTED)
            .map(failure -> account + " refuses a credit: " + failure.getMessage());
    if (refusal.isEmpty()) {
      context.environment.checkCondition(
          TransferInvariant.WITHDRAWN_RELEASE_STAYS_WITHDRAWN,
          expectation != Expectation.MUST_PARK,
          () ->
              account
                  + ": expected parking on a withdrawn release's state, found an executed credit");
      if (expectation == Expectation.MUST_CONTINUE) {
        context.environment.countPath(TransferPath.STORED_STATE_CONTINUED);
      }
    }
    return refusal;
  }

  private Optional<String> cancelBlockedAccounts() {
    Ledger ledger = readLedger();
    Backlog backlog = createBacklog(ledger);
    // An idle account would park on its stored state at its next use.
    List<Account> blockedAccounts =
        ledger.listAccounts().stream()
            .filter(
                account ->
                    backlog.isBlocked(account)
                        || (!account.head.hasParking()
                            && backlog.getExpectation(account).allowsParking()))
            .toList();
    for (Account account : blockedAccounts) {
      context.environment.countPath(TransferPath.ACCOUNT_DIVERGED);
      customer.cancelAccount(account.getId());
    }
    return blockedAccounts.stream().findFirst().map(account -> account + " cannot be cancelled");
  }

  private Optional<String> findRollout() {
    return operators.stream()
        .map(ApplicationOperator::readState)
        .filter(ApplicationState::hasRollout)
        .findFirst()
        .map(state -> "a rollout is unfinished: " + state.getRollout());
  }

  private Ledger readLedger() {
    return context.retryRequest(() -> new Ledger(context, executor));
  }

  private Backlog createBacklog(Ledger ledger) {
    Map<String, Deployment> deployments = new HashMap<>();
    Map<String, StoredStateModel> storedStates = new HashMap<>();
    for (ApplicationOperator operator : operators) {
      Deployment deployment = operator.readState().getDeployment();
      deployments.put(operator.application, deployment);
      storedStates.put(
          operator.application,
          new StoredStateModel(
              context.releases, deployment, Suppliers.memoize(operator::listGenerations)));
    }
    return new Backlog(context, ledger, deployments, storedStates);
  }
}
