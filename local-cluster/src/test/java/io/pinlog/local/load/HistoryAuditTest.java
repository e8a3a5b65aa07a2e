package io.pinlog.local.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.local.load.Violations.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damages a correct history in each way that the audit must detect. */
class HistoryAuditTest {
  private static final int RECORD_COUNT = 5;

  private final List<StreamRecord> history = new ArrayList<>();
  private final Violations violations = new Violations();
  private final LoadGenerator load =
      new LoadGenerator(new CounterWorkload(this::execute, "test", 1, 1), 1, violations);
  private long total;
  private boolean refusesAfterStoring;
  private boolean available = true;

  @BeforeEach
  void writeHistory() {
    load.preloadStreams(streamIndex -> RECORD_COUNT);
  }

  @Test
  void acceptsCorrectHistory() {
    assertThat(load.auditHistories(streamId -> history.iterator())).isEqualTo(RECORD_COUNT);
    assertThat(auditChanges("counter/test-0")).isEqualTo(RECORD_COUNT);
    assertThat(violations.getDescriptions()).isEmpty();
  }

  @Test
  void detectsLostRecord() {
    history.removeLast();
    assertOneViolation(Kind.LOST);
  }

  @Test
  void detectsDuplicatedRecord() {
    history.add(history.getFirst().toBuilder().setPosition(RECORD_COUNT).build());
    assertOneViolation(Kind.DUPLICATED);
  }

  @Test
  void detectsChangedPayload() {
    changeLastRecord(record -> record.setPayload(history.getFirst().getPayload()));
    assertOneViolation(Kind.WRONG_RECORD);
  }

  @Test
  void detectsEpochThatDiffersFromAcknowledgement() {
    changeLastRecord(record -> record.setEpoch(8));
    assertOneViolation(Kind.WRONG_RECORD);
  }

  @Test
  void detectsDecreasingEpoch() {
    changeLastRecord(record -> record.setEpoch(6));
    assertOneViolation(Kind.FENCING);
  }

  @Test
  void detectsTwoReleasesInOneEpoch() {
    changeLastRecord(record -> record.setRelease(ByteString.copyFromUtf8("other")));
    assertOneViolation(Kind.FENCING);
  }

  @Test
  void detectsBrokenDigestChain() {
    changeLastRecord(record -> record.setTimeMs(1));
    assertOneViolation(Kind.DIGEST_MISMATCH);
  }

  @Test
  void detectsWrongState() {
    total++;
    assertOneViolation(Kind.WRONG_STATE);
  }

  @Test
  void detectsFailedRequest() {
    available = false;
    load.preloadStreams(streamIndex -> 1);
    assertOneViolation(Kind.FAILED);
  }

  @Test
  void detectsRecordsInAnotherStream() {
    auditChanges("counter/test-1");
    assertThat(violations.getCount(Kind.WRONG_RECORD)).isEqualTo(RECORD_COUNT);
    assertThat(violations.getCount(Kind.LOST)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void detectsStoredRequestThatWasRefused() {
    refusesAfterStoring = true;
    LoadGenerator.Measurement refusals = load.startRefusalMeasurement();
    load.preloadStreams(streamIndex -> 1);
    assertThat(refusals.finish().count()).isOne();
    assertOneViolation(Kind.WRONG_RECORD);
  }

  private void changeLastRecord(UnaryOperator<StreamRecord.Builder> change) {
    history.add(change.apply(history.removeLast().toBuilder()).build());
  }

  private void assertOneViolation(Kind kind) {
    load.auditHistories(streamId -> history.iterator());
    assertThat(violations.getCount(kind)).isOne();
    auditChanges("counter/test-0");
    // The generator reports a failed request, and each audit reports any other violation.
    assertThat(violations.getCount(kind)).isEqualTo(kind == Kind.FAILED ? 1 : 2);
  }

  private long auditChanges(String streamId) {
    StreamChange.Builder change = StreamChange.newBuilder().setStreamId(streamId);
    return load.auditChanges(
        consumer ->
            history.forEach(record -> consumer.accept(List.of(change.setRecord(record).build()))));
  }

  private CompletableFuture<Response> execute(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.getWorkflow().hasGet()) {
      response
          .getWorkflowBuilder()
          .getWorkflowBuilder()
          .setState(ByteString.copyFromUtf8("{\"total\":" + total + "}"));
      return CompletableFuture.completedFuture(response.build());
    }
    if (!available) {
      return CompletableFuture.failedFuture(
          new PinlogException(ErrorCode.UNAVAILABLE, "No quorum"));
    }
    SignalRequest signal = request.getWorkflow().getSignal();
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setPosition(history.size())
            .setEpoch(7)
            .setRequestId(signal.getRequestId())
            .setPayload(signal.getPayload());
    record.setDigest(
        Digests.computeDigest(
            history.isEmpty() ? ByteString.EMPTY : history.getLast().getDigest(), record));
    history.add(record.build());
    total +=
        Long.parseLong(
            signal.getPayload().getData().toStringUtf8().replaceAll("\\D*(\\d+).*", "$1"));
    if (refusesAfterStoring) {
      return CompletableFuture.failedFuture(
          new PinlogException(ErrorCode.OVERLOADED, "Queue full"));
    }
    response
        .getWorkflowBuilder()
        .getSignalBuilder()
        .setPosition(record.getPosition())
        .setEpoch(record.getEpoch())
        .setDigest(record.getDigest());
    return CompletableFuture.completedFuture(response.build());
  }
}
