package io.pinlog.transfers;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.Deliveries;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The model of one account: what each stored input must do, computed without the logic. */
final class Account {
  /** A record, the entries that its input carries, and the debits that it must emit. */
  record Step(StreamRecord record, List<Entry> inputs, List<Entry> debits) {
    List<Entry> listEntries() {
      return Stream.concat(inputs.stream(), debits.stream()).toList();
    }
  }

  /** A transfer that the account has decided, in the schema version of its logic at that time. */
  record Transfer(DeliveryId id, String targetId, Entry entry, int schemaVersion) {}

  private record Loan(Entry repayment, long dueTimeMs) {}

  final StreamHead head;
  final List<Step> steps = new ArrayList<>();
  final List<Transfer> transfers = new ArrayList<>();

  /** By task ID, in the order of their decisions. */
  final Map<String, Transfer> pendingTransfers = new LinkedHashMap<>();

  /** The positions after which the logic rejects a credit. */
  final NavigableSet<Long> rejectingPositions = new TreeSet<>();

  long balanceCents;

  /** Withdrawals, purchases and refused transfers, less refunds. */
  long paidCents;

  private final AccountReleases releases;
  private final Set<Transfer> refusedTransfers = new HashSet<>();
  private final Map<String, Long> pendingRefundCents = new TreeMap<>();

  /** In the order of their decisions. */
  private final List<Loan> loans = new ArrayList<>();

  private final Set<AccountRelease.Variant> divergentVariants =
      EnumSet.noneOf(AccountRelease.Variant.class);
  private final List<Consumer<TransferEnvironment>> checks = new ArrayList<>();
  private int logicVersion;
  private boolean frozen;
  private boolean closed;

  Account(StreamHead head, List<StreamRecord> records, AccountReleases releases) {
    this.head = head;
    this.releases = releases;
    records.forEach(this::applyRecord);
  }

  String getId() {
    return head.getStreamId();
  }

  String getApplication() {
    return StreamIds.getType(getId());
  }

  boolean isRefused(Transfer transfer) {
    return refusedTransfers.contains(transfer);
  }

  boolean isClosed() {
    return closed;
  }

  long getLentCents() {
    return loans.stream().mapToLong(loan -> loan.repayment().cents()).sum();
  }

  boolean hasPendingTimerOrEffect() {
    return !pendingRefundCents.isEmpty() || (!closed && !loans.isEmpty());
  }

  /** Returns whether {@code variant} cannot reproduce the records since the last migration. */
  boolean divergesFrom(AccountRelease.Variant variant) {
    return divergentVariants.contains(variant);
  }

  /** Reports the comparison of each record with the model. */
  void checkRecords(TransferEnvironment environment) {
    checks.forEach(check -> check.accept(environment));
  }

  @Override
  public String toString() {
    return getId() + " (version " + logicVersion + ", " + head.getStatus() + ")";
  }

  private void applyRecord(StreamRecord record) {
    Step step = new Step(record, new ArrayList<>(), new ArrayList<>());
    steps.add(step);
    if (record.hasPin()) {
      logicVersion = record.getPin().getLogicVersion();
      divergentVariants.clear();
    }
    switch (record.getKind()) {
      case SIGNAL, TIMER_FIRED, EFFECT_FINISHED -> applyInput(step);
      case SIGNAL_SENT -> finishTransfer(record);
      case CANCELLED -> closed = true;
      case MIGRATED -> countPath(TransferPath.ACCOUNT_MIGRATED);
      default -> throw new IllegalStateException(getId() + " has an unexpected record: " + record);
    }
    if (frozen || closed) {
      rejectingPositions.add(record.getPosition());
    }
  }

  private void applyInput(Step step) {
    StreamRecord record = step.record();
    Payload payload = record.getPayload();
    JsonNode json = Entry.parseJson(payload.getData());
    String id = json.path("id").asText();
    long cents = json.path("cents").asLong();
    if (closed) {
      // An effect has outlived its workflow. Consumers get its result, but the state is final.
      step.inputs().add(Entry.decodePayload(payload));
      expectEqual(
          TransferInvariant.MONEY_IS_CONSERVED,
          record,
          true,
          pendingRefundCents.remove(id) != null);
      return;
    }
    switch (payload.getType()) {
      case "Open" -> {}
      case "Freeze" -> frozen = json.required("frozen").asBoolean();
      case "Credit" -> applyCredit(step, Entry.decodePayload(payload));
      case "Settle" -> {
        applyCredit(step, new Entry(id, cents, false));
        closed = true;
        countPath(TransferPath.ACCOUNT_SETTLED);
      }
      case "Transfer" -> {
        for (int index = 0; index < json.required("count").asInt(); index++) {
          // Signals alternate with emitted debits.
          DeliveryId deliveryId =
              DeliveryId.newBuilder()
                  .setSenderId(getId())
                  .setPosition(record.getPosition())
                  .setDecisionIndex(2 * index)
                  .build();
          transfers.add(
              new Transfer(
                  deliveryId,
                  json.required("target").asText(),
                  addDebit(step, id + "." + index, cents),
                  logicVersion));
          pendingTransfers.put("signal:" + Deliveries.formatId(deliveryId), transfers.getLast());
        }
      }
      case "Lend" -> {
        JsonNode delaysMs = json.required("delaysMs");
        for (int index = 0; index < delaysMs.size(); index++) {
          loans.add(
              new Loan(
                  addDebit(step, id + "." + index, cents),
                  record.getTimeMs() + delaysMs.get(index).asLong()));
        }
      }
      case "Repayment" -> applyRepayment(step, Entry.decodePayload(payload));
      case "Purchase" -> {
        paidCents += addDebit(step, id, cents).cents();
        pendingRefundCents.put(id, cents / 2);
      }
      case "Refund" -> applyRefund(step, Entry.decodePayload(payload));
      case "Withdraw" -> applyWithdrawal(step, id, cents);
      default -> throw new IllegalStateException(getId() + " has an unexpected input: " + record);
    }
    balanceCents += step.listEntries().stream().mapToLong(Entry::cents).sum();
    expectEqual(
        TransferInvariant.BALANCE_MATCHES_THE_MODEL,
        record,
        List.of(balanceCents),
        record.getDecisionsList().stream()
            .map(Decision::getPayload)
            .filter(event -> event.getType().equals("Balance"))
            .map(event -> Entry.parseJson(event.getData()).required("cents").asLong())
            .distinct()
            .toList());
  }

  private void applyCredit(Step step, Entry credit) {
    step.inputs().add(credit);
    if (credit.cents() == AccountRelease.THROWING_CENTS) {
      divergentVariants.add(AccountRelease.Variant.THROWING);
    }
  }

  private void applyRepayment(Step step, Entry repayment) {
    step.inputs().add(repayment);
    // The sort is stable, so the order of the decisions breaks ties.
    List<Entry> dueRepayments =
        loans.stream()
            .filter(loan -> loan.dueTimeMs() <= step.record().getTimeMs())
            .sorted(Comparator.comparingLong(Loan::dueTimeMs))
            .map(Loan::repayment)
            .toList();
    expectEqual(
        TransferInvariant.TIMERS_FIRE_IN_ORDER,
        step.record(),
        dueRepayments.stream().findFirst(),
        Optional.of(repayment));
    loans.removeIf(loan -> loan.repayment().equals(repayment));
    if (dueRepayments.size() > 1) {
      countPath(TransferPath.TIMERS_OVERDUE_TOGETHER);
    }
  }

  private void applyRefund(Step step, Entry refund) {
    step.inputs().add(refund);
    paidCents -= refund.cents();
    boolean isRefusal = step.record().getTaskId().startsWith("signal:");
    Optional<Long> expectedCents =
        isRefusal
            ? finishTransfer(step.record()).map(transfer -> transfer.entry().cents())
            : Optional.ofNullable(pendingRefundCents.remove(refund.id()));
    expectEqual(
        TransferInvariant.MONEY_IS_CONSERVED,
        step.record(),
        expectedCents,
        Optional.of(refund.cents()));
    countPath(isRefusal ? TransferPath.TRANSFER_REFUNDED : TransferPath.EFFECT_FINISHED);
  }

  /** What an overpaying release has stored stands. */
  private void applyWithdrawal(Step step, String id, long cents) {
    int feeCents = releases.getRelease(step.record().getRelease()).variant().getFeeCents();
    paidCents += addDebit(step, id, cents + feeCents).cents();
    Stream.of(AccountRelease.Variant.values())
        .filter(variant -> variant.getFeeCents() != feeCents)
        .forEach(divergentVariants::add);
  }

  private Optional<Transfer> finishTransfer(StreamRecord record) {
    Transfer transfer = pendingTransfers.remove(record.getTaskId());
    if (transfer == null) {
      expectEqual(
          TransferInvariant.TRANSFERS_APPLY_ONCE_IN_ORDER,
          record,
          "a pending task",
          record.getTaskId());
    } else if (!record.getPayload().getType().equals("SignalDelivered")) {
      refusedTransfers.add(transfer);
      paidCents += transfer.entry().cents();
    }
    return Optional.ofNullable(transfer);
  }

  /** Returns the entry that carries the debited amount elsewhere. */
  private Entry addDebit(Step step, String id, long cents) {
    step.debits().add(new Entry(id, -cents, logicVersion > 1));
    return new Entry(id, cents, logicVersion > 1);
  }

  private void expectEqual(
      TransferInvariant invariant, StreamRecord record, Object expected, Object found) {
    checks.add(
        environment ->
            environment.checkEqual(
                invariant, getId() + " at position " + record.getPosition(), expected, found));
  }

  private void countPath(TransferPath path) {
    checks.add(environment -> environment.countPath(path));
  }
}
