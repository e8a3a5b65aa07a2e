package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.AccountReleases.WITH_PADDING;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.CheckMappingRequest;
import io.pinlog.api.v1.CheckMappingResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.FenceMarker;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.SourcePosition;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.Futures;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.worker.imports.MappingCheckExtension;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportedStreamTest extends WorkerTestBase {
  private static final String FIRST = "account/legacy:1";
  private static final String SECOND = "account/legacy:2";
  private static final String ABSENT = "account/legacy:absent";

  private static final ByteString IMPORT_TIMERS =
      AccountReleases.compileRelease(
          AccountReleases.SOURCE.replace(
              "return new State(state.balance() + 1000);",
              "context.startTimer(\"review\", java.time.Duration.ofDays(30), new Deposit(1));"
                  + " return new State(state.balance() + 1000);"));

  private String importName = "legacy";
  private long sequence;

  @BeforeEach
  void importRows() {
    Pin pin =
        Pin.newBuilder()
            .setLogicVersion(1)
            .setSchemaVersion(1)
            .setEngineVersion(Digests.ENGINE_VERSION)
            .build();
    var namespace =
        ImportNamespace.newBuilder()
            .setImportName(importName)
            .setStreamPrefix("account/" + importName + ":")
            .setBucketCount(1)
            .setPin(pin);
    sendCommand(
        ImportCommand.newBuilder()
            .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace)));
    appendChange("1");
    appendChange("2");
  }

  @Test
  void firstDecidedSignalAfterTheCutoverCompletesTheImport() {
    assertFailure(worker.startDeposit(FIRST, "r", 1), ErrorCode.NOT_CUT_OVER);
    assertFailure(worker.startDeposit("account/legacy:new", "r", 1), ErrorCode.NOT_CUT_OVER);
    worker.sendDeposit(STREAM, 1);
    activateBucket();

    assertFailure(
        worker.startSignal(FIRST, "w", "Withdraw", "{'amount':5000}"), ErrorCode.REJECTED);
    assertThat(partition.readRecords(FIRST)).hasSize(2);
    assertThat(worker.getBalance(FIRST)).as("the state that rejected the signal").isEqualTo(1050);
    worker.sendDeposit(FIRST, 1);
    worker.sendDeposit(FIRST, 1);
    assertThat(partition.readRecords(FIRST))
        .extracting(StreamRecord::getKind)
        .containsExactly(
            RecordKind.IMPORTED, RecordKind.IMPORT_COMPLETED, RecordKind.SIGNAL, RecordKind.SIGNAL);
    assertThat(worker.getBalance(FIRST)).isEqualTo(1052);
    assertThat(worker.getBalance(SECOND)).isEqualTo(50);
  }

  @Test
  void acceptedSignalIsStoredWithTheCompletionOfTheImport() {
    activateBucket();

    assertThat(worker.sendDeposit(FIRST, 1).getPosition()).isEqualTo(2);
    assertThat(partition.readRecords(FIRST))
        .extracting(StreamRecord::getKind)
        .containsExactly(RecordKind.IMPORTED, RecordKind.IMPORT_COMPLETED, RecordKind.SIGNAL);
  }

  @Test
  void malformedSignalLeavesTheBucketReversible() {
    activateBucket();

    assertFailure(
        worker.startSignal(FIRST, "typo", "Deposit", "{'amount':'text'}"),
        ErrorCode.INVALID_ARGUMENT);

    sendCommand(ImportCommand.newBuilder().setRollback(FenceAttempt.newBuilder().setAttempt(1)));
    assertThat(partition.readRecords(FIRST)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "context.startTimer(\"review\", java.time.Duration.ofDays(30), new Deposit(1)); return state; | 1",
        "return context.completeWorkflow(state); | 2"
      })
  void rejectionStoresTheCompletionOnlyIfItChangesTheWorkflow(String body, int recordCount) {
    long generation = checkMapping(1).getGeneration();
    String source =
        AccountReleases.SOURCE.replace("return new State(state.balance() + 1000);", body);
    partition.deployVersions(assignVersion(1, AccountReleases.compileRelease(source)));
    waitUntil(() -> checkMapping(1).getGeneration() > generation);
    activateBucket();

    assertFailure(
        worker.startSignal(FIRST, "w", "Withdraw", "{'amount':5000}"), ErrorCode.REJECTED);

    assertThat(partition.readRecords(FIRST)).hasSize(recordCount);
  }

  @Test
  void streamWhoseMappingFailsCanBeCancelled() {
    appendChange("1", "null");
    activateBucket();

    Futures.await(worker.client.cancelWorkflow(FIRST, "cancellation", "test"));

    assertThat(partition.getHead(FIRST).getStatus()).isEqualTo(StreamStatus.STREAM_CANCELLED);
  }

  @Test
  void refusedCancellationsLeaveTheBucketReversible() {
    activateBucket();

    assertFailure(worker.client.requestCancellation(FIRST, "request", "test"), ErrorCode.REJECTED);
    assertFailure(worker.client.cancelWorkflow(FIRST, "request", "test"), ErrorCode.CONFLICT);

    assertThat(partition.readRecords(FIRST)).hasSize(1);
    sendCommand(ImportCommand.newBuilder().setRollback(FenceAttempt.newBuilder().setAttempt(1)));
  }

  @Test
  void cancellationRunsNoLogicAndItsUndoCompletesTheImport() {
    activateBucket();
    Futures.await(worker.client.cancelWorkflow(FIRST, "cancellation", "test"));
    sendCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));
    waitUntil(() -> partition.getHead(SECOND).getNextPosition() == 2);
    var undo = ResetWorkflowRequest.newBuilder().setStreamId(FIRST).setRequestId("undo");

    Futures.await(worker.client.resetWorkflow(undo.setUndoClose(true).setDryRun(true).build()));
    assertThat(partition.readRecords(FIRST)).hasSize(2);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              Futures.await(worker.client.resetWorkflow(undo.setDryRun(false).build()))
                  .getDuplicate())
          .isEqualTo(attempt > 0);
      assertThat(partition.readRecords(FIRST))
          .extracting(StreamRecord::getKind)
          .containsExactly(
              RecordKind.IMPORTED,
              RecordKind.CANCELLED,
              RecordKind.RESET,
              RecordKind.IMPORT_COMPLETED);
    }
    restartWorker();
    worker.sendDeposit(FIRST, 1);
    assertThat(worker.getBalance(FIRST)).isEqualTo(1051);
  }

  @Test
  @KnownIssue(symptom = "records after the sweep")
  void sweepCompletesTheImportAfterAnInterruptedUndo() {
    activateBucket();
    Futures.await(worker.client.cancelWorkflow(FIRST, "cancellation", "test"));
    CompletableFuture<Response> storedReset = new CompletableFuture<>();
    worker.interceptNext(
        TestWorker::isAppend,
        request -> {
          storedReset.complete(Futures.await(partition.execute(request)));
          return new CompletableFuture<>();
        });
    var undo = ResetWorkflowRequest.newBuilder().setStreamId(FIRST).setRequestId("undo");
    var _ = worker.client.resetWorkflow(undo.setUndoClose(true).build());
    Futures.await(storedReset);
    restartWorker();

    sendCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));
    waitUntil(() -> partition.getHead(SECOND).getNextPosition() == 2);

    assertThat(partition.readRecords(FIRST))
        .extracting(StreamRecord::getKind)
        .contains(RecordKind.RESET)
        .as("records after the sweep")
        .endsWith(RecordKind.IMPORT_COMPLETED);
  }

  @Test
  void resetDiscardsNeitherAnImportedRecordNorTheCompletion() {
    appendChange("1");
    activateBucket();
    var reset = ResetWorkflowRequest.newBuilder().setToPosition(0);

    assertFailure(
        worker.client.resetWorkflow(reset.setStreamId(SECOND).setRequestId("open").build()),
        ErrorCode.CONFLICT);
    worker.sendDeposit(SECOND, 1);
    for (String streamId : List.of(FIRST, SECOND)) {
      Futures.await(worker.client.cancelWorkflow(streamId, "cancellation", "test"));
      assertFailure(
          worker.client.resetWorkflow(reset.setStreamId(streamId).setRequestId("closed").build()),
          ErrorCode.CONFLICT);
    }
  }

  @Test
  void cancellationOfAStreamWhoseMappingFailsCanBeUndoneAfterAFix() {
    appendChange("1", "null");
    activateBucket();
    Futures.await(worker.client.cancelWorkflow(FIRST, "cancellation", "test"));
    long generation = checkMapping(1).getGeneration();
    partition.deployVersions(
        assignVersion(
            1,
            AccountReleases.compileRelease(
                AccountReleases.SOURCE.replace(
                    "change.after().getField(\"balance\").asLong()", "7"))));
    waitUntil(() -> checkMapping(1).getGeneration() > generation);

    Futures.await(
        worker.client.resetWorkflow(
            ResetWorkflowRequest.newBuilder()
                .setStreamId(FIRST)
                .setRequestId("undo")
                .setUndoClose(true)
                .build()));

    assertThat(worker.getBalance(FIRST)).isEqualTo(1007);
  }

  @Test
  void cancellationInALiveBucketCanBeUndone() {
    activateBucket();
    Futures.await(worker.client.cancelWorkflow(FIRST, "cancellation", "test"));

    Futures.await(
        worker.client.resetWorkflow(
            ResetWorkflowRequest.newBuilder()
                .setStreamId(FIRST)
                .setRequestId("undo")
                .setUndoClose(true)
                .build()));

    worker.sendDeposit(FIRST, 1);
    assertThat(worker.getBalance(FIRST)).isEqualTo(1051);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.THIRD_LEVEL, FeatureLevels.FIFTH_LEVEL})
  void cachedStateDecidesNothingAfterARollback(int featureLevel) {
    partition.featureLevel = featureLevel;
    List<Supplier<CompletableFuture<?>>> refusedRequests =
        List.of(
            () -> worker.startSignal(FIRST, "signal", "Withdraw", "{'amount':5000}"),
            () -> worker.startSignal(ABSENT, "signal", "Withdraw", "{'amount':1}"),
            () -> worker.client.cancelWorkflow(ABSENT, "cancellation", "test"));
    for (int index = 0; index < refusedRequests.size(); index++) {
      activateBucket();
      assertThat(worker.getBalance(FIRST)).isEqualTo(50);
      assertFailure(worker.client.getWorkflow(ABSENT), ErrorCode.NOT_FOUND);
      sendCommand(
          ImportCommand.newBuilder().setRollback(FenceAttempt.newBuilder().setAttempt(index + 1)));

      assertFailure(refusedRequests.get(index).get(), ErrorCode.NOT_CUT_OVER);
    }
  }

  @Test
  void finalNotCutOverRefusesADelayedAttemptAfterTheCutover() {
    for (String streamId : List.of(FIRST, ABSENT)) {
      assertFinalNotCutOver(sendRoutedDeposit(streamId, "routed"));
    }
    activateBucket();

    for (String streamId : List.of(FIRST, ABSENT)) {
      assertFinalNotCutOver(sendRoutedDeposit(streamId, "routed"));
      assertFinalNotCutOver(worker.startDeposit(streamId, "routed", 1));
    }
    assertThat(partition.readRecords(FIRST)).hasSize(1);
    assertThat(Futures.await(sendRoutedDeposit(FIRST, "next")).getPosition()).isEqualTo(2);
  }

  @Test
  void plainNotCutOverLeavesItsRequestIdUnused() {
    assertThatThrownBy(() -> Futures.await(worker.startDeposit(FIRST, "plain", 1)))
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.isRetryable() && !error.isFinal()).isTrue());
    activateBucket();

    assertThat(Futures.await(worker.startDeposit(FIRST, "plain", 1)).getPosition()).isEqualTo(2);
  }

  private CompletableFuture<SignalResponse> sendRoutedDeposit(String streamId, String requestId) {
    return worker.client.sendSignal(
        SignalRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(requestId)
            .setPayload(
                Payload.newBuilder()
                    .setType("Deposit")
                    .setSchemaVersion(1)
                    .setData(ByteString.copyFromUtf8("{\"amount\":1}")))
            .setFinalIfNotCutOver(true)
            .build());
  }

  private static void assertFinalNotCutOver(CompletableFuture<?> response) {
    assertThatThrownBy(() -> Futures.await(response))
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> {
              assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_CUT_OVER);
              assertThat(error.isFinal()).as("final").isTrue();
              assertThat(error.isRetryable()).as("retryable").isFalse();
            });
  }

  @Test
  void queryBeforeTheCutoverFollowsTheImportAndWritesNothing() {
    assertThat(worker.getBalance(FIRST)).isEqualTo(50);
    appendChange("1", "70");
    GetWorkflowResponse workflow = Futures.await(worker.client.getWorkflow(FIRST));
    assertThat(TestWorker.parseBalance(workflow)).isEqualTo(70);
    assertThat(workflow.getImporting()).isTrue();
    assertThat(workflow.getHead().getNextPosition()).isEqualTo(2);
    assertFailure(worker.client.getWorkflow("account/legacy:new"), ErrorCode.NOT_FOUND);

    appendChange("2", "'n/a'");
    assertThat(
            assertFailure(worker.client.getWorkflow(SECOND), ErrorCode.LOGIC_FAILED).getMessage())
        .contains(SECOND + " at position 1", "table accounts");
    assertThat(partition.getHead(SECOND).hasParking()).isFalse();

    activateBucket();
    assertThat(Futures.await(worker.client.getWorkflow(FIRST)).getImporting()).isFalse();
  }

  @Test
  void mappingCheckReportsTheReleaseAndTheStreamThatWouldPark() {
    CheckMappingResponse first = checkMapping(1);
    assertThat(first.hasFailure()).isFalse();
    assertThat(partition.readRecords(FIRST)).hasSize(1);

    partition.deployVersions(assignVersion(1, FIXED), assignVersion(2, SECOND_VERSION));
    waitUntil(() -> checkMapping(1).getGeneration() > first.getGeneration());
    assertThat(checkMapping(2).getReleaseChecksumsOrThrow(1))
        .isNotEqualTo(first.getReleaseChecksumsOrThrow(1));

    appendChange("2", "'n/a'");
    assertThat(checkMapping(2).getFailure().getMessage()).contains(SECOND + " at position 1");
    assertThat(partition.getHead(SECOND).hasParking()).isFalse();
  }

  @Test
  void mappingCheckRefusesDecisionsThatDifferFromTheShadows() {
    long generation = checkMapping(1).getGeneration();
    partition.deployVersions(assignVersion(1, IMPORT_TIMERS).setShadowRelease(ORIGINAL));
    waitUntil(() -> checkMapping(1).getGeneration() > generation);
    assertThat(checkMapping(1).getFailure().getMessage())
        .contains(FIRST + " at position 1", "shadow", "pinlog finalize");

    partition.deployVersions(assignVersion(1, IMPORT_TIMERS));
    waitUntil(() -> checkMapping(1).getGeneration() > generation + 1);
    assertThat(checkMapping(1).hasFailure()).isFalse();
  }

  @Test
  void mappingCheckAppliesTheStateLimit() {
    long generation = checkMapping(1).getGeneration();
    partition.deployVersions(assignVersion(1, WITH_PADDING));
    waitUntil(() -> checkMapping(1).getGeneration() > generation);
    assertThat(checkMapping(1).hasFailure()).isFalse();

    appendChange("2", Long.toString(Runtime.getRuntime().maxMemory() / 48));

    assertThat(checkMapping(1).getFailure().getMessage()).contains(SECOND, "--worker-heap");
  }

  @Test
  void sweepCompletesEachRemainingStreamOnce() {
    activateBucket();
    worker.sendDeposit(FIRST, 1);
    sendCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));

    waitUntil(() -> partition.getHead(SECOND).getNextPosition() == 2);
    assertThat(worker.getBalance(FIRST)).isEqualTo(1051);
    assertThat(worker.getBalance(SECOND)).isEqualTo(1050);
  }

  @Test
  void parkedStreamOfARolledBackBucketDoesNotStopTheSweep() {
    appendChange("1", "null");
    activateBucket();
    assertFailure(worker.startDeposit(FIRST, "r", 1), ErrorCode.STREAM_PARKED);
    sendCommand(ImportCommand.newBuilder().setRollback(FenceAttempt.newBuilder().setAttempt(1)));
    long generation = checkMapping(1).getGeneration();
    partition.deployVersions(assignVersion(1, FIXED));
    waitUntil(() -> checkMapping(1).getGeneration() > generation);

    importName = "other";
    sequence = 0;
    importRows();
    activateBucket();
    sendCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));

    waitUntil(() -> partition.getHead("account/other:1").getNextPosition() == 2);
    assertThat(partition.getHead(FIRST).hasParking()).isTrue();
  }

  @Test
  void quarantinedStreamResumesOnlyOnAnExplicitUnpark() {
    activateBucket();
    worker.sendDeposit(FIRST, 1);
    appendChange("1");

    assertFailure(worker.startDeposit(FIRST, "r", 1), ErrorCode.STREAM_PARKED);
    partition.deployVersions(assignVersion(1, FIXED), assignVersion(2, SECOND_VERSION));
    assertFailure(worker.startDeposit(FIRST, "r", 1), ErrorCode.STREAM_PARKED);
    assertThatThrownBy(
            () ->
                worker
                    .runtime
                    .getContext()
                    .migrateStream(
                        FIRST, UUID.randomUUID().toString(), Set.of(1), 2, false, _ -> {}))
        .hasMessageContaining("quarantined");
    assertFailure(worker.client.cancelWorkflow(FIRST, "c", "test"), ErrorCode.STREAM_PARKED);
    Futures.await(worker.client.unparkWorkflow(FIRST));
    assertThat(worker.sendDeposit(FIRST, 1).getPosition()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'n/a'", "'50'", "null"})
  void rowWithoutANumberInANumberColumnParksOnlyItsStream(String balance) {
    appendChange("1", balance);
    activateBucket();
    sendCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));

    waitUntil(() -> partition.getHead(FIRST).hasParking());
    assertThat(
            assertFailure(worker.startDeposit(FIRST, "r", 1), ErrorCode.STREAM_PARKED).getMessage())
        .contains(
            FIRST + " at position 1", "table accounts", "Expected a number, found " + balance);
    assertThat(partition.readRecords(FIRST)).hasSize(2);
    worker.sendDeposit(SECOND, 1);
    assertThat(worker.getBalance(SECOND)).isEqualTo(1051);
  }

  @Test
  void quarantinedStreamThatCannotReplayCanBeCancelledAfterAnUnpark() {
    appendChange("1", "null");
    activateBucket();
    appendChange("1");
    assertFailure(worker.client.cancelWorkflow(FIRST, "c", "test"), ErrorCode.STREAM_PARKED);

    assertFailure(worker.client.unparkWorkflow(FIRST), ErrorCode.STREAM_PARKED);

    assertThat(partition.getHead(FIRST).getParking().getReason()).contains("Expected a number");
    Futures.await(worker.client.cancelWorkflow(FIRST, "c", "test"));
    assertThat(partition.getHead(FIRST).getStatus()).isEqualTo(StreamStatus.STREAM_CANCELLED);
  }

  private CheckMappingResponse checkMapping(int logicVersion) {
    // A step waits until the worker has acquired the partition.
    worker.sendDeposit(STREAM, 1);
    var check =
        CheckMappingRequest.newBuilder()
            .setStreamType("account")
            .addLogicVersions(logicVersion)
            .addStreamIds(FIRST)
            .addStreamIds(SECOND);
    return new MappingCheckExtension(worker.runtime.getContext())
        .handleRequest(Request.newBuilder().setSlot(0).setCheckMapping(check).build())
        .getCheckMapping();
  }

  private void appendChange(String key) {
    appendChange(key, "50");
  }

  private void appendChange(String key, String balance) {
    String change =
        "{'table':'accounts','operation':'INSERT','before':null,'after':{'balance':%s}}"
            .formatted(balance);
    appendFeedRecord(
        FeedRecord.newBuilder()
            .setKey(key)
            .setData(ByteString.copyFromUtf8(change.replace('\'', '"'))));
  }

  private void activateBucket() {
    appendFeedRecord(FeedRecord.newBuilder().setFence(FenceMarker.getDefaultInstance()));
  }

  private void appendFeedRecord(FeedRecord.Builder record) {
    record.setPosition(SourcePosition.newBuilder().setOffset(++sequence));
    sendCommand(
        ImportCommand.newBuilder()
            .setAppendFeed(
                AppendFeedRequest.newBuilder().setFirstSequence(sequence).addRecords(record)));
  }

  private void sendCommand(ImportCommand.Builder command) {
    command.setImportName(importName).setImporterEpoch(1);
    Futures.await(
        partition.execute(Request.newBuilder().setSlot(0).setImportCommand(command).build()));
    partition.sendAssignment();
  }
}
