package io.pinlog.testkit;

import static io.pinlog.testkit.Ledgers.STREAM_ID;
import static io.pinlog.testkit.Ledgers.createPayload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.WorkflowResolver;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.task.TaskRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests execution and replay on a compiled release. */
class EngineTest {
  private static final Release RELEASE = compileRelease(Ledgers.readSource());
  private static final WorkflowResolver RESOLVER = createResolver(RELEASE);
  private static final WorkflowInstance EMPTY = WorkflowInstance.createEmpty(STREAM_ID);
  private static final Payload PUT = createPayload("Put", 3, "{'key':'a','amount':1}");

  private final List<StreamRecord> history = new ArrayList<>();
  private final TaskQueue tasks = new TaskQueue();
  private WorkflowInstance instance = RELEASE.getWorkflow("ledger", 1).createInstance(STREAM_ID);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void everyPrefixSnapshotAndReadPathAgreesWithLiveExecution(long seed) {
    WorkflowTester tester = WorkflowTester.fromRelease(RELEASE);
    tester.sendSignal(STREAM_ID, createPayload("Put", 1, "{'keys':'b,a'}"));
    Ledgers.runRandomSteps(tester, seed, 80);
    List<StreamRecord> records = tester.getHistory(STREAM_ID);
    WorkflowInstance expected = EMPTY.replayRecords(records, RESOLVER);
    assertThat(expected.getStateJson().toStringUtf8()).isEqualTo(tester.getStateJson(STREAM_ID));
    assertThat(expected.getNextPosition()).isEqualTo(records.size());

    for (int count = 1; count <= records.size(); count++) {
      Snapshot snapshot = EMPTY.replayRecords(records.subList(0, count), RESOLVER).createSnapshot();
      assertThat(
              RELEASE
                  .restoreSnapshot(snapshot)
                  .replayRecords(records.subList(count, records.size()), RESOLVER)
                  .createSnapshot())
          .isEqualTo(expected.createSnapshot());
    }
    WorkflowResolver lastPinOnly =
        pin -> pin.equals(expected.getPin()) ? expected.getDefinition() : null;
    assertThat(EMPTY.replayRecords(records, lastPinOnly).createSnapshot())
        .isEqualTo(expected.createSnapshot());

    Map<String, Long> balances = new HashMap<>();
    JsonValueCodec.parseJson(expected.getStateJson())
        .getField("balances")
        .asMap()
        .forEach((key, sum) -> balances.put(key, sum.asLong()));
    assertThat(tester.readProjection("balances", Long.class)).isEqualTo(balances);
    Map<String, Long> upcastSums =
        records.stream()
            .map(
                record ->
                    record.hasDeliveredPayload()
                        ? record.getDeliveredPayload()
                        : record.getPayload())
            .filter(payload -> payload.getType().equals("Put"))
            .flatMap(payload -> expected.getDefinition().upcastPayload(payload).stream())
            .map(payload -> JsonValueCodec.parseJson(payload.getData()))
            .collect(
                Collectors.toMap(
                    put -> put.getField("key").asString(),
                    put -> put.getField("amount").asLong(),
                    Long::sum));
    assertThat(upcastSums).isEqualTo(balances);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Fail | 1 | {"reject":true}  | REJECTED         | REQUESTED
      Fail | 1 | {"reject":false} | LOGIC_FAILED     | bug at LedgerV1.applyEvent(
      Put  | 9 | {}               | UNKNOWN_VERSION  | schema version in [1, 2, 3], found 9
      put  | 3 | {}               | UNKNOWN_VERSION  | found "put"
      Put  | 3 | {"key":"a"}      | INVALID_ARGUMENT | missing field "amount"
      Cancel | 1 | {"timer":""}   | LOGIC_FAILED     | Invalid timer name
      """)
  void refusedSignalLeavesTheMutableStateUnchanged(
      String type, int version, String json, ErrorCode code, String message) {
    commitSignal(PUT);
    Snapshot before = instance.createSnapshot();
    assertFailure(
        () -> commitSignal(createPayload(type, version, json)),
        code,
        "Stream ledger/1 at position 1",
        message);
    assertThat(instance.createSnapshot()).isEqualTo(before);
  }

  @Test
  void discardedStepLeavesNoStateOrTask() {
    commitSignal(PUT);
    Snapshot before = instance.createSnapshot();
    StreamRecord input = Inputs.createSignal("r", createPayload("Call", 1, "{'value':1}"), 5);
    StreamRecord first = instance.executeInput(input).requireAccepted().record();
    assertThat(instance.executeInput(input).requireAccepted().record()).isEqualTo(first);
    assertThat(instance.createSnapshot()).isEqualTo(before);
  }

  @Test
  void onlyAStartSignalCreatesTheWorkflowAndItsBytesAreKept() {
    assertFailure(
        () -> commitSignal(createPayload("Close", 1, "{}")),
        ErrorCode.NOT_FOUND,
        "start signal in [Put]");
    Payload old = createPayload("Put", 1, " { 'keys' : 'a,b' }\r\n");
    commitSignal(old);
    assertThat(history.get(0).getPayload()).isEqualTo(old);
    assertThat(history.get(0).getPin())
        .isEqualTo(
            Pin.newBuilder().setLogicVersion(1).setSchemaVersion(3).setEngineVersion(2).build());
  }

  @Test
  void restartedTimerIsNoLongerPendingAndFiresOnce() {
    commitSignal(PUT);
    commitSignal(createPayload("Schedule", 1, "{'timer':'t','delayMs':1}"));
    commitSignal(createPayload("Schedule", 1, "{'timer':'t','delayMs':2}"));
    assertThat(instance.isTaskPending(pollTask())).isFalse();
    StreamRecord fired = TaskRecords.createTimerFired(pollTask(), 9);
    commitInput(fired);
    assertFailure(() -> commitInput(fired), ErrorCode.CONFLICT, "timer:t");
  }

  @Test
  void closedWorkflowDropsTimersAndRecordsOtherOutcomesWithoutLogic() {
    commitSignal(PUT);
    commitSignal(createPayload("Call", 1, "{'value':1}"));
    commitSignal(createPayload("Forward", 1, "{'target':'ledger/2'}"));
    commitSignal(createPayload("Schedule", 1, "{'timer':'t','delayMs':1}"));
    commitInput(Inputs.createCancellation("c", "test", 0));
    ByteString state = instance.getStateJson();

    commitInput(TaskRecords.createEffectFinished(pollTask(), PUT, 1));
    Task first = pollTask();
    Task second = pollTask();
    assertThat(instance.hasEarlierSignal(first)).isFalse();
    assertThat(instance.hasEarlierSignal(second)).isTrue();
    commitInput(TaskRecords.createSignalSent(first, null, 1));
    assertThat(instance.hasEarlierSignal(second)).isFalse();
    assertThat(instance.isTaskPending(pollTask())).isFalse();
    assertFailure(() -> commitSignal(PUT), ErrorCode.REJECTED, "STREAM_CANCELLED");
    assertThat(EMPTY.replayRecords(history, RESOLVER).getStateJson()).isEqualTo(state);
  }

  @Test
  void mismatchShowsStreamPositionAndBothDecisions() {
    commitSignal(PUT);
    commitSignal(createPayload("Forward", 1, "{'target':'ledger/2'}"));
    Release changed = compileRelease(Ledgers.readSource().replace("\"second\"", "\"changed\""));
    assertFailure(
        () -> EMPTY.replayRecords(history, createResolver(changed)),
        ErrorCode.DIGEST_MISMATCH,
        "Stream ledger/1 at position 1",
        "\"second\"",
        "\"changed\"");
  }

  @Test
  void replayRefusesAlteredMissingAndUnknownRecords() {
    commitSignal(PUT);
    commitSignal(PUT);
    StreamRecord first = history.get(0);
    assertFailure(
        () -> EMPTY.replayRecords(history.subList(1, 2), RESOLVER),
        ErrorCode.WRONG_POSITION,
        "position 0");
    assertFailure(
        () -> EMPTY.replayRecords(List.of(first.toBuilder().setTimeMs(1).build()), pin -> null),
        ErrorCode.DIGEST_MISMATCH,
        "stored digest");
    assertUnknownVersion(first.toBuilder().setKindValue(99), "record kind 99");
    assertUnknownVersion(
        first.toBuilder().setPayload(PUT.toBuilder().setSchemaVersion(9)), "found 9");
    assertUnknownVersion(
        first.toBuilder().setPin(first.getPin().toBuilder().setEngineVersion(9)), "found 9");
    assertUnknownVersion(
        first.toBuilder().setPin(first.getPin().toBuilder().setSchemaVersion(9)),
        "schema version 9");
    assertUnknownVersion(
        first.toBuilder().setPin(first.getPin().toBuilder().setLogicVersion(9)), "logic version 9");
  }

  @Test
  void snapshotOfAnotherReleaseOrWithBadChecksumIsRefused() {
    commitSignal(PUT);
    Snapshot snapshot = instance.createSnapshot();
    Release other = compileRelease(Ledgers.readSource() + "class Unused {}");
    assertFailure(
        () -> other.restoreSnapshot(snapshot),
        ErrorCode.INVALID_ARGUMENT,
        "expected a snapshot of release");
    assertFailure(
        () -> RELEASE.restoreSnapshot(snapshot.toBuilder().clearRelease().build()),
        ErrorCode.INVALID_ARGUMENT,
        "expected a snapshot of release");
    assertFailure(
        () -> RELEASE.restoreSnapshot(snapshot.toBuilder().setChecksum(1).build()),
        ErrorCode.INVALID_ARGUMENT,
        "checksum");
  }

  @Test
  void migrationIsRefusedWhileTheTargetCannotFinishAPendingTask() {
    WorkflowDefinition target =
        compileRelease(Ledgers.readSource().replace("\"double\"", "\"renamed\""))
            .getWorkflow("ledger", 2);
    commitSignal(PUT);
    commitSignal(createPayload("Call", 1, "{'value':1}"));
    assertFailure(
        () -> instance.migrateTo(target, "m", 0).requireAccepted(),
        ErrorCode.UNKNOWN_VERSION,
        "pending SCHEDULE_EFFECT double");
    commitInput(TaskRecords.createEffectFinished(pollTask(), null, 0));
    assertThat(instance.migrateTo(target, "m", 0).requireAccepted().instance().getPin())
        .isEqualTo(target.getPin());
  }

  @Test
  void replayDoesNotModifyAConstantThatTheLogicPutInTheState() {
    Release release =
        compileRelease(
            Ledgers.readSource()
                    .replace("ledger.alias = ledger.recent;", "ledger.recent = Constants.EMPTY;")
                + "class Constants { static final List<String> EMPTY = new ArrayList<>(); }");
    instance = release.getWorkflow("ledger", 1).createInstance(STREAM_ID);
    for (int step = 0; step < 3; step++) {
      commitSignal(PUT);
    }
    assertThat(EMPTY.replayRecords(history, createResolver(release)).createSnapshot())
        .isEqualTo(instance.createSnapshot());
  }

  @Test
  void oversizedDecisionIsRefused() {
    assertFailure(
        () ->
            commitSignal(
                createPayload(
                    "Put", 1, "{'keys':'" + "k".repeat(Protocol.MAX_EVENT_BYTES - 20) + "'}")),
        ErrorCode.LIMIT_EXCEEDED,
        "at most 4194304 bytes");
  }

  private void commitSignal(Payload payload) {
    commitInput(Inputs.createSignal("request-" + history.size(), payload, 0));
  }

  private void commitInput(StreamRecord input) {
    StepResult.Accepted step = instance.executeInput(input).requireAccepted();
    instance = step.instance();
    history.add(step.record());
    tasks.addTasks(STREAM_ID, step.record());
  }

  private Task pollTask() {
    return tasks.pollDue(Long.MAX_VALUE).task();
  }

  private static void assertUnknownVersion(StreamRecord.Builder record, String message) {
    record.setDigest(Digests.computeDigest(ByteString.EMPTY, record));
    assertFailure(
        () -> EMPTY.replayRecords(List.of(record.build()), RESOLVER),
        ErrorCode.UNKNOWN_VERSION,
        message);
  }

  private static void assertFailure(ThrowingCallable action, ErrorCode code, String... fragments) {
    assertThatThrownBy(action)
        .hasMessageContainingAll(fragments)
        .isInstanceOfSatisfying(
            PinlogException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }

  static Release compileRelease(String source) {
    return Release.load(ReleaseCompiler.compileRelease(source));
  }

  private static WorkflowResolver createResolver(Release release) {
    return pin -> release.getWorkflow("ledger", pin.getLogicVersion());
  }
}
