package io.pinlog.transfers;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The model of one account: what each stored input must do, computed without the logic. */
final class Account {
  /**
   * A record, the entries that its input carries, and the debits that it must emit. A reset's debit
   * is the change of the balance, which projectors derive.
   */
  record Step(StreamRecord record, List<Entry> inputs, List<Entry> debits) {
    List<Entry> listEntries() {
      return Stream.concat(inputs.stream(), debits.stream()).toList();
    }
  }

  /** A transfer that the account has decided, in the schema version of its logic at that time. */
  record Transfer(DeliveryId id, String targetId, Entry entry, int schemaVersion) {}

  private record Loan(long position, Entry repayment, long dueTimeMs) {}

  /** What a record has changed, or would have if the account had been open. */
  private record Change(
      long originPosition, long balanceCents, boolean isLoan, boolean isApplied) {}

  final StreamHead head;
  final List<Step> steps = new ArrayList<>();
  final List<Transfer> transfers = new ArrayList<>();

  /** By task ID, in the order of their decisions. */
  final Map<String, Transfer> pendingTransfers = new LinkedHashMap<>();

  /** The positions after which the logic rejects a credit. */
  final NavigableSet<Long> rejectingPositions = new TreeSet<>();

  long balanceCents;

  /** 0 if there is no reset. */
  long lastResetPosition;

  /** Withdrawals, purchases and refused transfers, less refunds. */
  long paidCents;

  private final AccountReleases releases;
  private final Set<Transfer> refusedTransfers = new HashSet<>();

  /** The refusals since the last reset that did not reach the logic, by position. */
  private final NavigableMap<Long, Transfer> unrefundedTransfers = new TreeMap<>();

  /** By task ID. */
  private final Map<String, Long> pendingRefundCents = new TreeMap<>();

  /**
   * Those since the last reset. A task's outcome originates in the record that decided the task.
   */
  private final NavigableMap<Long, Change> changesByPosition = new TreeMap<>();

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
      if (record.getPin().getLogicVersion() < logicVersion) {
        countPath(TransferPath.RESET_UNDID_A_MIGRATION);
      }
      logicVersion = record.getPin().getLogicVersion();
      divergentVariants.clear();
    }
    switch (record.getKind()) {
      case SIGNAL, TIMER_FIRED, EFFECT_FINISHED -> applyInput(step);
      case SIGNAL_SENT ->
          finishTransfer(record)
              .filter(refusedTransfers::contains)
              .ifPresent(transfer -> unrefundedTransfers.put(record.getPosition(), transfer));
      case CANCELLED -> closed = true;
      case MIGRATED -> countPath(TransferPath.ACCOUNT_MIGRATED);
      case RESET -> applyReset(step);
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
    long originPosition = findOriginPosition(record, id);
    if (closed) {
      // An effect has outlived its workflow. Consumers get its result, but the state is final.
      step.inputs().add(Entry.decodePayload(payload));
      expectEqual(
          TransferInvariant.MONEY_IS_CONSERVED,
          record,
          true,
          pendingRefundCents.remove(record.getTaskId()) != null);
      recordChange(step, originPosition, /* isApplied= */ false);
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
                  record.getPosition(),
                  addDebit(step, id + "." + index, cents),
                  record.getTimeMs() + delaysMs.get(index).asLong()));
        }
      }
      case "Repayment" -> applyRepayment(step, Entry.decodePayload(payload));
      case "Purchase" -> {
        paidCents += addDebit(step, id, cents).cents();
        pendingRefundCents.put("effect:" + record.getPosition() + ":0", cents / 2);
      }
      case "Refund" -> applyRefund(step, Entry.decodePayload(payload));
      case "Withdraw" -> applyWithdrawal(step, id, cents);
      default -> throw new IllegalStateException(getId() + " has an unexpected input: " + record);
    }
    balanceCents += recordChange(step, originPosition, /* isApplied= */ true);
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

  private long findOriginPosition(StreamRecord record, String entryId) {
    if (record.getKind() == RecordKind.TIMER_FIRED) {
      return loans.stream()
          .filter(loan -> loan.repayment().id().equals(entryId))
          .mapToLong(Loan::position)
          .findAny()
          .orElse(record.getPosition());
    }
    return record.getTaskId().isEmpty() ? record.getPosition() : parsePosition(record.getTaskId());
  }

  /** Returns the position in the ID of an effect or a signal. */
  private static long parsePosition(String taskId) {
    return Long.parseLong(taskId, taskId.indexOf(':') + 1, taskId.lastIndexOf(':'), 10);
  }

  /** Returns the sum of the step's entries. */
  private long recordChange(Step step, long originPosition, boolean isApplied) {
    long cents = step.listEntries().stream().mapToLong(Entry::cents).sum();
    boolean isLoan = Set.of("Lend", "Repayment").contains(step.record().getPayload().getType());
    changesByPosition.put(
        step.record().getPosition(), new Change(originPosition, cents, isLoan, isApplied));
    return cents;
  }

  private void applyReset(Step step) {
    StreamRecord record = step.record();
    ResetSummary reset = record.getReset();
    long targetPosition = reset.getTargetPosition();
    Range<Long> discardedPositions =
        reset.getReason().equals(ResetOperator.TO_POSITION_REASON)
            ? Range.greaterThan(targetPosition)
            : Range.singleton(targetPosition + 1);
    long previousCents = balanceCents;
    if (closed) {
      closed = isSettledBefore(record.getPosition(), targetPosition, discardedPositions);
      if (!closed) {
        countPath(TransferPath.RESET_REOPENED_AN_ACCOUNT);
      }
    }
    if (!discardedPositions.hasUpperBound()) {
      frozen = rejectingPositions.contains(targetPosition);
    }
    restoreBalance(record, discardedPositions);
    refundTransfers(targetPosition, discardedPositions);
    expectEqual(
        TransferInvariant.RESET_MATCHES_THE_MODEL,
        record,
        List.of(balanceCents, frozen),
        List.of(
            parseBalance(record.getPayload().getData()),
            Entry.parseJson(record.getPayload().getData()).required("frozen").asBoolean()));
    if (!reset.getPreviousState().isEmpty()) {
      expectEqual(
          TransferInvariant.RESET_MATCHES_THE_MODEL,
          record,
          previousCents,
          parseBalance(reset.getPreviousState()));
      if (balanceCents != previousCents) {
        step.debits().add(new Entry("reset", balanceCents - previousCents, false));
      }
    }
    List<Object> expectedDecisions = new ArrayList<>(cancelTasks(reset, discardedPositions));
    loans.removeIf(loan -> discardedPositions.contains(loan.position()));
    if (closed) {
      expectedDecisions.add(DecisionKind.COMPLETE_WORKFLOW);
    } else {
      for (Loan loan : loans) {
        expectedDecisions.add(List.of(loan.repayment(), loan.dueTimeMs()));
        countPath(TransferPath.RESET_RESTORED_A_TIMER);
      }
    }
    expectEqual(
        TransferInvariant.RESET_MATCHES_THE_MODEL,
        record,
        ImmutableMultiset.copyOf(expectedDecisions),
        ImmutableMultiset.copyOf(
            Lists.transform(record.getDecisionsList(), Account::describeDecision)));
    changesByPosition.clear();
    unrefundedTransfers.clear();
    lastResetPosition = record.getPosition();
  }

  /** A discarded step's payments and transfers are not undone, so the difference counts as paid. */
  private void restoreBalance(StreamRecord reset, Range<Long> discardedPositions) {
    changesByPosition
        .tailMap(reset.getReset().getTargetPosition(), false)
        .forEach(
            (position, change) -> {
              StreamRecord stored = steps.get(position.intValue()).record();
              long restoredCents = change.balanceCents();
              if (discardedPositions.contains(change.originPosition())) {
                restoredCents = 0;
              } else if (!change.isApplied() && closed) {
                // A later reset cannot discard this one, so the account stays closed.
                return;
              } else if (stored.getPayload().getType().equals("Withdraw")) {
                restoredCents += getFeeCents(stored) - getFeeCents(reset);
              }
              long addedCents = restoredCents - (change.isApplied() ? change.balanceCents() : 0);
              balanceCents += addedCents;
              paidCents -= change.isLoan() ? 0 : addedCents;
            });
  }

  /**
   * The restored logic gets each later refusal while it is open, and refunds a transfer in its own
   * shape. A transfer after the target is decided again, in that shape.
   */
  private void refundTransfers(long targetPosition, Range<Long> discardedPositions) {
    unrefundedTransfers
        .tailMap(targetPosition, false)
        .forEach(
            (position, transfer) -> {
              long originPosition = transfer.id().getPosition();
              if (!discardedPositions.contains(originPosition)
                  && (originPosition > targetPosition || transfer.schemaVersion() == logicVersion)
                  && !isSettledBefore(position, targetPosition, discardedPositions)) {
                balanceCents += transfer.entry().cents();
                paidCents -= transfer.entry().cents();
              }
            });
  }

  private boolean isSettledBefore(
      long endPosition, long targetPosition, Range<Long> discardedPositions) {
    return steps.subList((int) targetPosition + 1, (int) endPosition).stream()
        .map(Step::record)
        .filter(later -> !discardedPositions.contains(later.getPosition()))
        .anyMatch(later -> later.getPayload().getType().equals("Settle"));
  }

  /** Returns the IDs of the pending effects and signals that the discarded records decided. */
  private List<String> cancelTasks(ResetSummary reset, Range<Long> discardedPositions) {
    List<String> taskIds =
        Stream.concat(pendingTransfers.keySet().stream(), pendingRefundCents.keySet().stream())
            .filter(taskId -> discardedPositions.contains(parsePosition(taskId)))
            .toList();
    for (String taskId : taskIds) {
      countPath(TransferPath.RESET_CANCELLED_A_TASK);
      pendingRefundCents.remove(taskId);
      Transfer transfer = pendingTransfers.remove(taskId);
      if (transfer != null && !reset.getIrreversibleTaskIdsList().contains(taskId)) {
        refuseTransfer(transfer);
      }
    }
    return taskIds;
  }

  private static Object describeDecision(Decision decision) {
    return switch (decision.getKind()) {
      case CANCEL_TASK -> decision.getName();
      case START_TIMER ->
          List.of(Entry.decodePayload(decision.getPayload()), decision.getDueTimeMs());
      default -> decision.getKind();
    };
  }

  private static long parseBalance(ByteString state) {
    JsonNode json = Entry.parseJson(state);
    return json.required("units").asLong() / json.required("unitsPerCent").asLong();
  }

  private int getFeeCents(StreamRecord record) {
    return releases.getRelease(record.getRelease()).variant().getFeeCents();
  }

  private void refuseTransfer(Transfer transfer) {
    refusedTransfers.add(transfer);
    paidCents += transfer.entry().cents();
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
            : Optional.ofNullable(pendingRefundCents.remove(step.record().getTaskId()));
    expectEqual(
        TransferInvariant.MONEY_IS_CONSERVED,
        step.record(),
        expectedCents,
        Optional.of(refund.cents()));
    countPath(isRefusal ? TransferPath.TRANSFER_REFUNDED : TransferPath.EFFECT_FINISHED);
  }

  /** What an overpaying release has stored stands. */
  private void applyWithdrawal(Step step, String id, long cents) {
    int feeCents = getFeeCents(step.record());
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
      refuseTransfer(transfer);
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
