package io.pinlog.audit.checks;

import static io.pinlog.audit.checks.ValidOrders.ORDER;
import static io.pinlog.audit.checks.ValidOrders.SECOND_RUN;
import static io.pinlog.audit.checks.ValidRecord.ACCOUNT;
import static io.pinlog.audit.checks.ValidRecord.LEDGER;
import static io.pinlog.audit.checks.ValidRecord.LEGACY;
import static io.pinlog.audit.checks.ValidRecord.NODE;
import static io.pinlog.audit.checks.ValidRecord.OTHER_RELEASE;
import static io.pinlog.audit.checks.ValidRecord.createAppend;
import static io.pinlog.audit.checks.ValidRecord.createPayload;
import static io.pinlog.audit.checks.ValidRecord.createSignal;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Probe;
import io.pinlog.audit.record.Promise;
import io.pinlog.client.Subscription;
import io.pinlog.testsupport.faults.WriteDelay;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class FindingsTest {
  private static final ByteString WRONG_BYTES = ByteString.copyFromUtf8("wrong");

  private final ValidRecord fixture = new ValidRecord();
  private final AuditRecord record = fixture.record;
  private final ValidOrders orders = fixture.orders;

  @Test
  void validRecordKeepsEveryPromise() {
    assertEveryPromiseHolds();
  }

  @Test
  void emptyRecordKeepsNoPromise() {
    Findings findings = Findings.checkRecord(new AuditRecord());
    assertThat(Promise.values())
        .allMatch(promise -> findings.getVerdict(promise) == Verdict.NO_EVIDENCE);
  }

  @Test
  void oneCheckWithoutEvidenceFailsItsPromise() {
    record.importWriteDelays.clear();
    assertThat(Findings.checkRecord(record).getVerdict(Promise.P6)).isEqualTo(Verdict.NO_EVIDENCE);
  }

  @ParameterizedTest
  @EnumSource
  void checkFailsOnADamagedRecord(Check check) {
    damageRecord(check);
    assertViolated(check);
  }

  @Test
  void indeterminateSignalMayBeStoredOrNot() {
    SignalRequest storedSignal =
        createSignal("request-3", "").toBuilder()
            .setPayload(record.getHistory(ACCOUNT).get(3).getPayload())
            .build();
    Failure timeout = Failures.createFailure(ErrorCode.UNAVAILABLE, "timeout");
    // It takes effect after it has timed out, and after a rejection has seen the stream without it.
    record.signals.add(
        new Operation<>(ACCOUNT, Operation.Route.HTTP, storedSignal, 0, 1, null, timeout));
    fixture.addFailure(
        record.signals, ACCOUNT, createSignal("lost", "Deposit"), ErrorCode.UNAVAILABLE, "");
    assertEveryPromiseHolds();
  }

  @Test
  void reusedRequestIdConflictsOnlyWithAnotherSignalType() {
    SignalRequest deposit = record.signals.getFirst().request();
    fixture.addFailure(
        record.signals,
        ACCOUNT,
        createSignal(deposit.getRequestId(), "Withdraw"),
        ErrorCode.CONFLICT,
        "");
    assertEveryPromiseHolds();

    fixture.addFailure(record.signals, ACCOUNT, deposit, ErrorCode.CONFLICT, "");
    assertViolated(Check.REPEATED_SIGNAL_GETS_ORIGINAL_RESPONSE);
    assertViolated(Check.ERROR_IS_DOCUMENTED);
  }

  @Test
  void concurrentQueryMayReturnAnOldState() {
    addQuery(0, 1_000, fixture.createQueryResponse(0, 2, "A"));
    assertEveryPromiseHolds();
  }

  @Test
  void queryCannotSeeASignalBeforeItIsSent() {
    addQuery(0, 1, fixture.createQueryResponse(0, 2, "A"));
    assertViolated(Check.OPERATIONS_ARE_LINEARIZABLE);
  }

  @Test
  void rejectionFromAnOldStateIsNotLinearizable() {
    fixture.addFailure(
        record.signals,
        ACCOUNT,
        createSignal("late", "Withdraw"),
        ErrorCode.REJECTED,
        "CHECKSUM_2");
    assertViolated(Check.OPERATIONS_ARE_LINEARIZABLE);
  }

  @Test
  void readCannotMissAnAcknowledgedAppend() {
    fixture.addFailure(
        record.reads, LEDGER, ReadStreamRequest.getDefaultInstance(), ErrorCode.NOT_FOUND, "");
    assertViolated(Check.OPERATIONS_ARE_LINEARIZABLE);
  }

  @Test
  void duplicatedLegacyChangeIsFound() {
    record.getHistory(LEGACY).add(1, record.getHistory(LEGACY).get(1));
    assertViolated(Check.LEGACY_CHANGES_ARE_STORED_ONCE_IN_ORDER);
  }

  @Test
  void leaseCannotEndBeforeItsHeartbeatHasExpired() {
    orders.addSuccess(record.orders.leaseRequests, 1_500, "{'leaseToken':'first'}", "{}");
    assertViolated(Check.REMOTE_EFFECT_HAS_ONE_LEASE);
  }

  @Test
  void refusedCompletionCannotBeTheOutcome() {
    orders.addRefusedCompletion(2_800, "second");
    assertViolated(Check.ACKNOWLEDGED_COMPLETION_IS_THE_OUTCOME);
  }

  @Test
  void replacedTimerCannotFireWithItsOldEvent() {
    orders.replaceRecord(ORDER, 2, ValidOrders.createDeadline(1_500, 1));
    assertViolated(Check.MIGRATED_TIMER_FIRES_AS_CHANGED);
  }

  @Test
  void scheduleCannotCountATimeTwice() {
    orders.addSuccess(record.orders.scheduleReads, 5_000, "{}", ValidOrders.formatSchedule(3));
    assertViolated(Check.SCHEDULE_ACCOUNTS_FOR_EACH_TIME);
  }

  @Test
  void subscriberMayGetEmptyPagesUntilAnError() {
    addEmptyPolls(20);
    assertViolated(Check.SUBSCRIBER_GETS_RECORDS_OR_AN_ERROR);

    Failure failure = Failures.createFailure(ErrorCode.UNAVAILABLE, "no peers");
    long nanos = record.nodePolls.get(10).endNanos();
    record.nodePolls.set(
        10, new Operation<>(NODE, Operation.Route.HTTP, NODE, nanos, nanos, null, failure));
    assertEveryPromiseHolds();
  }

  @Test
  void securedClusterCannotLoseAnAcknowledgedAppend() {
    record.access.storedStreamIds.clear();
    assertViolated(Check.ACKNOWLEDGED_APPEND_IS_STORED);
  }

  @Test
  void referenceDigestMatchesTheDocumentedVector() {
    StreamRecord.Builder step =
        StreamRecord.newBuilder()
            .setKind(RecordKind.SIGNAL)
            .setTimeMs(1_000)
            .setPin(Pin.newBuilder().setLogicVersion(1).setSchemaVersion(1).setEngineVersion(1))
            .setPayload(createPayload("Add", "{'amount':5}").toBuilder().setSchemaVersion(1));
    step.addDecisionsBuilder()
        .setKind(DecisionKind.EMIT_EVENT)
        .setPayload(createPayload("TotalChanged", "{'total':5}").toBuilder().setSchemaVersion(1));
    assertThat(Hashes.formatHex(ReferenceDigest.computeDigest(ByteString.EMPTY, step.build())))
        .isEqualTo("84d707023bfb951c0d353b22ab1916018c5395f678deac37bf83eea15ebb6467");
  }

  private void damageRecord(Check check) {
    SignalRequest deposit = record.signals.getFirst().request();
    switch (check) {
      case ACKNOWLEDGED_SIGNAL_IS_STORED -> record.histories.remove(ACCOUNT);
      case ACKNOWLEDGED_APPEND_IS_STORED -> record.histories.remove(LEDGER);
      case RECORDS_ARE_ORDERED -> changeRecord(ACCOUNT, 2, stored -> stored.setEpoch(9));
      case EPOCH_HAS_ONE_WRITER ->
          changeRecord(LEGACY, 2, stored -> stored.setEpoch(stored.getEpoch() - 1));
      case STORED_APPEND_MET_ITS_CONDITIONS -> storeIndeterminateAppend(30, 7);
      case APPEND_AFTER_HANDOFF_IS_REFUSED -> storeIndeterminateAppend(20, 1);
      case STALE_EPOCH_FOLLOWS_A_HANDOFF ->
          fixture.addFailure(
              record.appends, LEDGER, createAppend("current", 30, 1), ErrorCode.STALE_EPOCH, "");
      case REFUSED_APPEND_IS_NOT_STORED ->
          changeRecord(LEDGER, 0, stored -> stored.setRequestId("stale"));
      case HANDOFF_IS_COMPARE_AND_SET -> fixture.addHandoff("third", 20, 40);
      case REPEATED_HANDOFF_GETS_ORIGINAL_EPOCH -> fixture.addHandoff("second", 20, 40);
      case REPLACED_RELEASE_DOES_NOT_WRITE ->
          changeRecord(ACCOUNT, 0, stored -> stored.setRelease(OTHER_RELEASE));
      case DIGEST_FOLLOWS_THE_FORMAT,
          READ_RECORD_NEVER_CHANGES,
          FINISHED_TASK_WAS_PENDING_AND_DUE ->
          changeRecord(ACCOUNT, 1, stored -> stored.setTimeMs(4));
      case DECISIONS_MATCH_THE_PINNED_VERSION, SIGNAL_IS_STORED_AS_SENT ->
          changeRecord(
              ACCOUNT, 0, stored -> stored.setPayload(createPayload("Deposit", "{'cents':2}")));
      case PIN_CHANGES_ONLY_BY_MIGRATION ->
          changeRecord(ACCOUNT, 1, stored -> stored.setPin(Pin.newBuilder().setLogicVersion(1)));
      case MIGRATION_KEEPS_STATE_AND_RAISES_EPOCH ->
          changeRecord(ACCOUNT, 5, stored -> stored.setEpoch(10));
      case WRITE_IS_ANSWERED_WITHIN_LIMIT ->
          record.writeDelays.add(new WriteDelay(ACCOUNT, 0, 2_001_000_000L));
      case APPEND_IS_ANSWERED_WITHIN_LIMIT ->
          record.appendDelays.add(new WriteDelay(LEDGER, 0, 2_001_000_000L));
      case IMPORTED_ENTITY_IS_WRITABLE_WITHIN_LIMIT ->
          record.importWriteDelays.add(new WriteDelay(LEGACY, 0, 2_001_000_000L));
      case STATE_COMES_FROM_ONE_RELEASE ->
          addQuery(0, 1_000, fixture.createQueryResponse(0, 2, "BA"));
      case WORKER_SNAPSHOT_MATCHES_RELEASE_AND_DIGEST ->
          fixture.addSnapshotRead(
              ACCOUNT, OTHER_RELEASE, record.snapshotReads.getFirst().getResponse());
      case CLIENT_SNAPSHOT_MATCHES_RELEASE_AND_DIGEST ->
          changeRecord(LEDGER, 0, stored -> stored.setDigest(WRONG_BYTES));
      case LEGACY_CHANGES_ARE_STORED_ONCE_IN_ORDER -> record.legacyRevisions.put(LEGACY, 5L);
      case IMPORT_COMPLETES_ONCE_BEFORE_SIGNALS ->
          changeRecord(LEGACY, 2, stored -> stored.setKind(RecordKind.SIGNAL));
      case ROW_APPLIES_EACH_RECORD_ONCE ->
          fixture.addProjectionRead(0, "{'count':2,'checksumSum':4,'lastPosition':0}");
      case ROW_COVERS_THE_WATERMARK ->
          fixture.addProjectionRead(102, "{'count':1,'checksumSum':2,'lastPosition':0}");
      case REQUEST_ID_IS_STORED_ONCE ->
          changeRecord(ACCOUNT, 3, stored -> stored.setRequestId(deposit.getRequestId()));
      case REPEATED_SIGNAL_GETS_ORIGINAL_RESPONSE, ERROR_IS_DOCUMENTED ->
          fixture.addFailure(record.signals, ACCOUNT, deposit, ErrorCode.STREAM_PARKED, "");
      case REFUSED_SIGNAL_IS_NOT_STORED, FINAL_REFUSAL_IS_THE_ONLY_OUTCOME ->
          changeRecord(ACCOUNT, 3, stored -> stored.setRequestId("rejected"));
      case QUERY_MATCHES_THE_HISTORY -> addQuery(0, 1_000, fixture.createQueryResponse(0, 64, "A"));
      case REJECTION_MATCHES_THE_HISTORY ->
          fixture.addFailure(
              record.signals,
              ACCOUNT,
              createSignal("late", "Withdraw"),
              ErrorCode.REJECTED,
              "CHECKSUM_3");
      case OPERATIONS_ARE_LINEARIZABLE ->
          addQuery(999, 1_000, fixture.createQueryResponse(0, 2, "A"));
      case EFFECT_RUNS_AT_LEAST_ONCE -> record.effectCalls.clear();
      case EFFECT_WAS_COMMITTED ->
          record.effectCalls.add(new AuditRecord.EffectCall(ACCOUNT, "payment-2", "key-2", 1_000));
      case IDEMPOTENCY_KEY_IS_STABLE_AND_UNIQUE ->
          record.effectCalls.add(new AuditRecord.EffectCall(ACCOUNT, "payment-1", "key-2", 1_000));
      case EVERY_TASK_FINISHES -> record.getHistory(ACCOUNT).subList(4, 6).clear();
      case WORKFLOW_SIGNALS_ARRIVE_ONCE_IN_ORDER ->
          record.getHistory(ACCOUNT).add(record.getHistory(ACCOUNT).get(3));
      case SUBSCRIBER_RECEIVES_EACH_HISTORY -> record.deliveries.removeLast();
      case NO_RECORD_FOLLOWS_ITS_WATERMARK ->
          record.deliveries.addFirst(
              new AuditRecord.Delivery(
                  Operation.Route.JAVA,
                  List.of(),
                  List.of(new Subscription.Watermark(Slots.ALL, 101))));
      case REMOTE_EFFECT_HAS_ONE_LEASE -> orders.addLease(2_550, "third", 2);
      case REMOTE_EFFECT_ENDS_ONCE -> orders.addRecord(ORDER, ValidOrders.createOutcome(""));
      case ACKNOWLEDGED_COMPLETION_IS_THE_OUTCOME -> orders.addCompletion(2_800, "first");
      case AWAITED_REPLY_IS_THE_STORED_ONE -> orders.addReply("first");
      case MIGRATED_TIMER_FIRES_AS_CHANGED ->
          orders.replaceRecord(ORDER, 2, ValidOrders.createDeadline(1_000, 2));
      case SCHEDULED_TIME_STARTS_ONE_WORKFLOW ->
          orders.addRecord(SECOND_RUN, ValidOrders.createRun(SECOND_RUN, 6_000));
      case SCHEDULE_ACCOUNTS_FOR_EACH_TIME -> record.orders.histories.remove(SECOND_RUN);
      case RUNS_FOLLOW_THE_OVERLAP_RULE ->
          orders.replaceRecord(ValidOrders.FIRST_RUN, 1, ValidOrders.createDeadline(5_000, 0));
      case CONSUMERS_GET_EACH_RECORD -> record.orders.groupPolls.removeLast();
      case NEXT_BATCH_WAITS_FOR_THE_ACKNOWLEDGEMENT -> orders.addBatch(3_500, ORDER, 2, 3, false);
      case ACKNOWLEDGED_RECORD_IS_NOT_DELIVERED_AGAIN -> orders.addBatch(6_000, ORDER, 3, 4, false);
      case FULL_DISK_REFUSAL_STORES_NOTHING -> record.access.storedStreamIds.add("ledger/full");
      case VALID_TOKEN_IS_ACCEPTED -> record.access.revocationsByToken.clear();
      case REVOKED_TOKEN_IS_REFUSED ->
          fixture.addSuccess(record.access.reads, LEDGER, "token", Empty.getDefaultInstance());
      case REVOKED_TOKEN_STORES_NOTHING -> record.access.storedStreamIds.add("ledger/revoked");
      case SUBSCRIBER_GETS_RECORDS_OR_AN_ERROR -> addEmptyPolls(13);
      default -> {
        assertThat(ValidRecord.PROBED_CHECKS).contains(check);
        record.addProbe(check, "action", Probe.OK, ErrorCode.INTERNAL);
      }
    }
  }

  /** Replaces the poll that has the ledger's record by an empty one in each second. */
  private void addEmptyPolls(int pollCount) {
    record.nodePolls.removeLast();
    for (long second = 1; second <= pollCount; second++) {
      long nanos = second * 1_000_000_000;
      record.nodePolls.add(
          new Operation<>(NODE, Operation.Route.HTTP, NODE, nanos, nanos, 0, null));
    }
  }

  private void changeRecord(
      String streamId, int position, UnaryOperator<StreamRecord.Builder> change) {
    List<StreamRecord> history = record.getHistory(streamId);
    history.set(position, change.apply(history.get(position).toBuilder()).build());
  }

  private void storeIndeterminateAppend(long epoch, long expectedPosition) {
    fixture.addFailure(
        record.appends,
        LEDGER,
        createAppend("late", epoch, expectedPosition),
        ErrorCode.UNAVAILABLE,
        "");
    record
        .getHistory(LEDGER)
        .add(StreamRecord.newBuilder().setRequestId("late").setPosition(1).setEpoch(epoch).build());
  }

  private void addQuery(long startNanos, long endNanos, GetWorkflowResponse response) {
    record.queries.add(
        new Operation<>(
            ACCOUNT, Operation.Route.DIRECT, "query", startNanos, endNanos, response, null));
  }

  private void assertViolated(Check check) {
    Findings findings = Findings.checkRecord(record);
    assertThat(findings.getViolationCount(check)).isPositive();
    assertThat(findings.getVerdict(check.getPromise())).isEqualTo(Verdict.VIOLATED);
  }

  private void assertEveryPromiseHolds() {
    Findings findings = Findings.checkRecord(record);
    for (Check check : Check.values()) {
      assertThat(findings.getExamples(check)).as(check.name()).isEmpty();
      assertThat(findings.getEvidenceCount(check)).as(check.name()).isPositive();
    }
    assertThat(Promise.values()).allMatch(promise -> findings.getVerdict(promise) == Verdict.HOLDS);
  }
}
