package io.pinlog.audit.checks;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AccessRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.Subscription;
import io.pinlog.testsupport.faults.WriteDelay;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A small record in which every check has evidence and passes. Its operations do not overlap. */
final class ValidRecord {
  static final String ACCOUNT = "account/a";
  static final String LEGACY = "account/legacy:1";
  static final String LEDGER = "ledger/a";
  static final String NODE = "127.0.0.1:7400";
  static final ByteString RELEASE = ByteString.copyFromUtf8("release-1");
  static final ByteString OTHER_RELEASE = ByteString.copyFromUtf8("release-2");

  /** The checks whose only evidence is probes. */
  static final Set<Check> PROBED_CHECKS =
      Set.of(
          Check.REPLICAS_ARE_EQUAL,
          Check.DELAYED_EDIT_UNDOES_NOTHING,
          Check.CONSISTENT_SEARCH_HAS_EARLIER_STEPS,
          Check.EVENTS_ARRIVE_ONCE_IN_ORDER,
          Check.DELETED_STREAM_STAYS_DELETED,
          Check.RETAINED_HISTORY_IS_COMPLETE,
          Check.DELETION_REFUSES_NO_APPLIED_SIGNAL,
          Check.CONSUMERS_FOLLOW_DELETIONS,
          Check.GROUP_GETS_EVERY_RECORD,
          Check.OTHER_STEPS_ARE_ON_TIME,
          Check.OTHER_TIMERS_ARE_ON_TIME,
          Check.FAULTY_CODE_IS_REPLACED,
          Check.REPLAY_HAS_NO_MISMATCH,
          Check.CHANGED_VERSION_NEEDS_TAKEOVER,
          Check.DIVERGENT_RELEASE_IS_REFUSED,
          Check.SHADOW_MISMATCH_IS_ROLLED_BACK,
          Check.UNSUPPORTED_STREAM_PARKS,
          Check.PARKED_STREAM_DOES_NOT_ADVANCE,
          Check.SUPPORTED_STREAM_CONTINUES,
          Check.PARKED_STREAM_RESUMES,
          Check.UNKNOWN_SCHEMA_IS_REFUSED,
          Check.INTERRUPTED_IMPORT_CUTS_OVER,
          Check.GAP_STOPS_THE_IMPORT,
          Check.PROJECTION_CATCHES_UP,
          Check.ACKNOWLEDGED_INPUT_IS_STORED,
          Check.BALANCE_MATCHES_THE_MODEL,
          Check.RESET_MATCHES_THE_MODEL,
          Check.ROWS_AGREE_WITH_THE_LOGIC,
          Check.SEARCH_AGREES_WITH_QUERIES,
          Check.ROWS_AND_WATERMARKS_ARE_MONOTONIC,
          Check.MONEY_IS_CONSERVED,
          Check.PAYMENT_ENDS_ONCE,
          Check.REPLY_IS_FINAL,
          Check.CHILD_ENDS_ONCE,
          Check.RESET_REPEATS_ONLY_NAMED_TASKS,
          Check.TRANSFERS_APPLY_ONCE_IN_ORDER,
          Check.REFUSAL_COMES_FROM_THE_RECEIVER,
          Check.TIMERS_FIRE_IN_ORDER,
          Check.BACKLOG_DRAINS,
          Check.WITHDRAWN_RELEASE_STAYS_WITHDRAWN,
          Check.ROLLBACK_COMPLETES,
          Check.UPCAST_EVENTS_AGREE_WITH_THE_LOGIC,
          Check.BACKUP_AND_RESTORE_COMPLETE,
          Check.BACKUP_HOLDS_EARLIER_RECORDS,
          Check.FAILURE_HAS_A_CAUSE,
          Check.ROLLOUT_COMPLETES,
          Check.AUDIT_CLIENT_FINISHES);

  final AuditRecord record = new AuditRecord();
  final ValidOrders orders = new ValidOrders(record.orders);
  private long nanos;
  private long logIndex = 100;
  private long epoch = 10;

  ValidRecord() {
    record.logicVersionsByRelease.putAll(Map.of(RELEASE, 1, OTHER_RELEASE, 2));
    record.replacements.add(new AuditRecord.Replacement(OTHER_RELEASE, 0, Long.MAX_VALUE));
    PROBED_CHECKS.forEach(check -> record.addProbe(check, "action", Probe.OK, Probe.OK));
    record.writeDelays.add(new WriteDelay(ACCOUNT, 0, 2_000_000_000L));
    record.appendDelays.add(new WriteDelay(LEDGER, 0, 2_000_000_000L));
    record.importWriteDelays.add(new WriteDelay(LEGACY, 0, 2_000_000_000L));
    addAccountHistory();
    addAccountOperations();
    addImport();
    addSuccess(record.nodePolls, NODE, NODE, 0);
    addLedger();
    addSuccess(record.nodePolls, NODE, NODE, 1);
    addTokenCalls();
    record.histories.forEach(
        (streamId, history) -> {
          int slot = Slots.computeSlot(streamId);
          for (StreamRecord stored : history) {
            record.deliveries.add(
                new AuditRecord.Delivery(
                    Operation.Route.JAVA,
                    List.of(
                        StreamChange.newBuilder().setStreamId(streamId).setRecord(stored).build()),
                    List.of(
                        new Subscription.Watermark(
                            Slots.createRange(slot, slot + 1), stored.getLogIndex()))));
          }
        });
  }

  <Q, R> void addSuccess(List<Operation<Q, R>> operations, String streamId, Q request, R response) {
    nanos += 2;
    operations.add(
        new Operation<>(streamId, Operation.Route.JAVA, request, nanos, nanos + 1, response, null));
  }

  <Q, R> void addFailure(
      List<Operation<Q, R>> operations, String streamId, Q request, ErrorCode code, String reason) {
    nanos += 2;
    Failure failure =
        Failure.newBuilder()
            .setCode(code)
            .setReason(reason)
            .setFinal(code == ErrorCode.REJECTED)
            .build();
    operations.add(
        new Operation<>(streamId, Operation.Route.JAVA, request, nanos, nanos + 1, null, failure));
  }

  GetWorkflowResponse createQueryResponse(int position, long checksum, String foldedBy) {
    StreamRecord stored = record.getHistory(ACCOUNT).get(position);
    return GetWorkflowResponse.newBuilder()
        .setHead(
            StreamHead.newBuilder()
                .setNextPosition(position + 1L)
                .setDigest(stored.getDigest())
                .setPin(stored.getPin()))
        .setState(
            encodeJson(
                "{'checksum':" + checksum + ",'foldedBy':'" + foldedBy + "','viewedBy':'A'}"))
        .build();
  }

  void addSnapshotRead(String streamId, ByteString release, Snapshot snapshot) {
    addSuccess(
        record.snapshotReads,
        streamId,
        LoadStreamRequest.newBuilder().setRelease(release).build(),
        snapshot);
  }

  void addProjectionRead(long watermark, String row) {
    addSuccess(
        record.projectionReads,
        ACCOUNT,
        "row",
        new AuditRecord.ProjectionRead(watermark, encodeJson(row)));
  }

  void addHandoff(String requestId, long expectedEpoch, long newEpoch) {
    addSuccess(
        record.handoffs,
        LEDGER,
        HandoffRequest.newBuilder().setRequestId(requestId).setExpectedEpoch(expectedEpoch).build(),
        HandoffResponse.newBuilder().setEpoch(newEpoch).build());
  }

  static AppendRequest createAppend(String requestId, long epoch, long position) {
    return AppendRequest.newBuilder()
        .setStreamId(LEDGER)
        .setEpoch(epoch)
        .setExpectedPosition(position)
        .addRecords(StreamRecord.newBuilder().setRequestId(requestId))
        .build();
  }

  static SignalRequest createSignal(String requestId, String type) {
    return SignalRequest.newBuilder()
        .setStreamId(ACCOUNT)
        .setRequestId(requestId)
        .setPayload(createPayload(type, "{'cents':1}"))
        .build();
  }

  static Payload createPayload(String type, String json) {
    return Payload.newBuilder().setType(type).setData(encodeJson(json)).build();
  }

  private static ByteString encodeJson(String singleQuotedJson) {
    return ByteString.copyFromUtf8(singleQuotedJson.replace('\'', '"'));
  }

  /** Each input of 1 cent turns the checksum c into 31 c + 2. */
  private void addAccountHistory() {
    Payload credit = createPayload("Credit", "{'cents':1,'id':'credit-1'}");
    Payload reminded = createPayload("Reminded", "{'cents':1}");
    storeRecord(
        ACCOUNT,
        createStep(RecordKind.SIGNAL, createSignal("", "Deposit").getPayload(), 2)
            .setPin(Pin.newBuilder().setLogicVersion(1))
            .addDecisions(createDecision(DecisionKind.START_TIMER, "t", reminded).setDueTimeMs(5))
            .addDecisions(
                createDecision(
                    DecisionKind.SCHEDULE_EFFECT,
                    "payment",
                    createPayload("Payment", "{'id':'payment-1'}")))
            .addDecisions(createDecision(DecisionKind.SEND_SIGNAL, ACCOUNT, credit)));
    storeRecord(
        ACCOUNT,
        createStep(RecordKind.TIMER_FIRED, reminded, 64).setTaskId("timer:t").setTimeMs(5));
    storeRecord(
        ACCOUNT,
        createStep(RecordKind.EFFECT_FINISHED, createPayload("Paid", "{'cents':1}"), 1_986)
            .setTaskId("effect:0:2"));
    storeRecord(ACCOUNT, createStep(RecordKind.SIGNAL, credit, 61_568));
    storeRecord(ACCOUNT, createRecord(RecordKind.SIGNAL_SENT).setTaskId("signal:0:3"));
    epoch++;
    storeRecord(
        ACCOUNT,
        createRecord(RecordKind.MIGRATED)
            .setRelease(OTHER_RELEASE)
            .setPin(Pin.newBuilder().setLogicVersion(2))
            .setPayload(createPayload("Account", "{'checksum':61568}")));
  }

  private void addAccountOperations() {
    StreamRecord first = record.getHistory(ACCOUNT).getFirst();
    SignalRequest deposit = createSignal(first.getRequestId(), "Deposit");
    SignalResponse response =
        SignalResponse.newBuilder()
            .setEpoch(first.getEpoch())
            .setLogicVersion(1)
            .setDigest(first.getDigest())
            .build();
    addSuccess(record.signals, ACCOUNT, deposit, response);
    addSuccess(record.signals, ACCOUNT, deposit, response);
    addFailure(
        record.signals,
        ACCOUNT,
        createSignal("rejected", "Withdraw"),
        ErrorCode.REJECTED,
        "CHECKSUM_2");
    record.effectCalls.add(new AuditRecord.EffectCall(ACCOUNT, "payment-1", "key-1", nanos));
    addSuccess(record.queries, ACCOUNT, "query", createQueryResponse(5, 61_568, "A"));
    addSuccess(
        record.reads,
        ACCOUNT,
        ReadStreamRequest.getDefaultInstance(),
        ReadStreamResponse.newBuilder().addAllRecords(record.getHistory(ACCOUNT)).build());
    addSnapshotRead(
        ACCOUNT,
        RELEASE,
        Snapshot.newBuilder().setRelease(RELEASE).setDigest(first.getDigest()).build());
    addProjectionRead(first.getLogIndex(), "{'count':2,'checksumSum':66,'lastPosition':1}");
  }

  private void addImport() {
    storeRecord(
        LEGACY,
        createRecord(RecordKind.IMPORTED)
            .clearRelease()
            .setPin(Pin.newBuilder().setLogicVersion(1))
            .setPayload(
                createPayload("LegacyBaseline", "{'tables':{'accounts':[{'revision':3}]}}")));
    storeRecord(
        LEGACY,
        createRecord(RecordKind.IMPORTED)
            .clearRelease()
            .setPayload(createPayload("LegacyChange", "{'after':{'revision':4}}")));
    epoch++;
    storeRecord(LEGACY, createRecord(RecordKind.IMPORT_COMPLETED));
    record.legacyRevisions.put(LEGACY, 4L);
  }

  private void addLedger() {
    addHandoff("first", 0, 20);
    addHandoff("first", 0, 20);
    addHandoff("second", 20, 30);
    epoch = 30;
    storeRecord(LEDGER, StreamRecord.newBuilder());
    addSuccess(
        record.appends,
        LEDGER,
        createAppend("request-0", 30, 0),
        AppendResponse.newBuilder().setEpoch(30).setLogIndex(logIndex).build());
    addFailure(record.appends, LEDGER, createAppend("stale", 20, 1), ErrorCode.STALE_EPOCH, "");
    Snapshot snapshot = Snapshot.newBuilder().setRelease(RELEASE).build();
    addSuccess(record.snapshotWrites, LEDGER, snapshot, Empty.getDefaultInstance());
    addSnapshotRead(LEDGER, RELEASE, snapshot);
  }

  private void addTokenCalls() {
    AccessRecord access = record.access;
    addSuccess(access.appends, "ledger/accepted", "token", Empty.getDefaultInstance());
    access.storedStreamIds.add("ledger/accepted");
    addFailure(access.appends, "ledger/full", "token", ErrorCode.DISK_FULL, "");
    nanos += 2;
    access.revocationsByToken.put("token", new AccessRecord.Revocation(nanos, nanos + 1));
    addFailure(access.reads, LEDGER, "token", ErrorCode.UNAUTHENTICATED, "");
    addFailure(access.appends, "ledger/revoked", "token", ErrorCode.UNAVAILABLE, "");
  }

  private void storeRecord(String streamId, StreamRecord.Builder stored) {
    List<StreamRecord> history = record.histories.computeIfAbsent(streamId, _ -> new ArrayList<>());
    stored
        .setPosition(history.size())
        .setRequestId("request-" + history.size())
        .setEpoch(epoch)
        .setLogIndex(++logIndex);
    if (stored.getKind() != RecordKind.EVENT) {
      ByteString previousDigest =
          history.isEmpty() ? ByteString.EMPTY : history.getLast().getDigest();
      stored.setDigest(ReferenceDigest.computeDigest(previousDigest, stored.build()));
    }
    history.add(stored.build());
  }

  private static StreamRecord.Builder createRecord(RecordKind kind) {
    return StreamRecord.newBuilder().setKind(kind).setRelease(RELEASE);
  }

  private static StreamRecord.Builder createStep(RecordKind kind, Payload input, long checksum) {
    return createRecord(kind)
        .setPayload(input)
        .addDecisions(
            createDecision(
                DecisionKind.EMIT_EVENT,
                "",
                createPayload("Changed", "{'checksum':" + checksum + "}")));
  }

  private static Decision.Builder createDecision(DecisionKind kind, String name, Payload payload) {
    return Decision.newBuilder().setKind(kind).setName(name).setPayload(payload);
  }
}
