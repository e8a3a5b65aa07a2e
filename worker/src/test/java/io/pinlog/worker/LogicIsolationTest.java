package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AbandonedCallStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.CpuShare;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LogicIsolationTest extends WorkerTestBase {
  private static final String LOOPING_INPUT = "{'mode':'loop'}";
  private static final String BLOCKING_INPUT = "{'mode':'block:step'}";

  private final CompletableFuture<Boolean> monitorRelease = new CompletableFuture<>();

  @AfterEach
  void releaseMonitor() {
    monitorRelease.complete(true);
  }

  @Test
  void stateWithoutAJsonFormFailsTheSignalAndStoresNothing() {
    partition.deployVersions(assignVersion(1, AccountReleases.WITH_RATIO));
    worker.sendDeposit(STREAM, 1);
    assertThat(
            assertFailure(worker.startDeposit(STREAM, "r", -1), ErrorCode.LOGIC_FAILED)
                .getMessage())
        .contains(STREAM, "ratio", "NaN");
    assertThat(partition.readRecords(STREAM)).hasSize(1);
    assertThat(Futures.await(worker.client.getWorkflow(STREAM)).getState().toStringUtf8())
        .isEqualTo("{\"balance\":1,\"ratio\":0.0}");
  }

  @Test
  void uninterruptibleSignalFailsWhileItsStreamContinuesAndARestartIsRequested() {
    SignalResponse original = Futures.await(worker.startDeposit(STREAM, "stored", 1));
    blockCalls("block:step");
    var blocked = worker.startSignal(STREAM, "r", "Fail", BLOCKING_INPUT);
    var reuse = worker.startSignal(STREAM, "stored", "Fail", BLOCKING_INPUT);
    var queued = worker.startDeposit(STREAM, "queued", 2);

    assertThat(assertFailure(blocked, ErrorCode.LOGIC_FAILED).getMessage())
        .contains(STREAM, "cannot be interrupted");
    assertThat(assertFailure(reuse, ErrorCode.CONFLICT).getMessage())
        .contains("at position " + original.getPosition());
    assertThat(Futures.await(queued).getPosition()).isEqualTo(1);
    assertThat(getAbandonedCallStatus()).isNotEqualTo(AbandonedCallStatus.ABANDONED_CALL_NONE);
    Futures.await(worker.runtime.getRestartRequest());
    assertThat(getAbandonedCallStatus()).isEqualTo(AbandonedCallStatus.ABANDONED_CALL_STUCK);

    releaseMonitor();
    waitUntil(() -> getAbandonedCallStatus() == AbandonedCallStatus.ABANDONED_CALL_NONE);
    assertThat(worker.sendDeposit(STREAM, 4).getPosition()).isEqualTo(2);
    assertThat(worker.getBalance(STREAM)).isEqualTo(7);
  }

  @Test
  void inputThatTimedOutIsNotExecutedAgainUntilItsReleaseChanges() {
    worker.sendDeposit(STREAM, 1);
    shortenStepTimeout();
    assertFailure(worker.startSignal(STREAM, "r", "Fail", LOOPING_INPUT), ErrorCode.LOGIC_FAILED);

    assertThat(
            assertFailure(
                    worker.startSignal(STREAM, "r", "Fail", LOOPING_INPUT), ErrorCode.LOGIC_FAILED)
                .getMessage())
        .contains(STREAM, "an earlier attempt");

    partition.deployVersions(assignVersion(1, AccountReleases.FIXED));
    Futures.await(worker.startSignal(STREAM, "r", "Fail", LOOPING_INPUT));
    assertThat(worker.getBalance(STREAM)).isEqualTo(8);
  }

  @Test
  void inputThatTimedOutIsExecutedAgainAfterAnUnpark() {
    worker.sendDeposit(STREAM, 1);
    shortenStepTimeout();
    assertFailure(worker.startSignal(STREAM, "r", "Fail", LOOPING_INPUT), ErrorCode.LOGIC_FAILED);

    Futures.await(worker.client.unparkWorkflow(STREAM));

    assertThat(
            assertFailure(
                    worker.startSignal(STREAM, "r", "Fail", LOOPING_INPUT), ErrorCode.LOGIC_FAILED)
                .getMessage())
        .doesNotContain("an earlier attempt");
  }

  @Test
  void loopsBeyondTheApplicationsShareAreRefusedAndParkNothing() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    List<String> streamIds =
        IntStream.range(0, 2 * coreCount + 4).mapToObj(index -> "account/" + index).toList();
    streamIds.forEach(streamId -> worker.sendDeposit(streamId, 1));
    shortenStepTimeout();

    List<ErrorCode> codes =
        Futures.await(
            Futures.collectResults(
                streamIds.stream()
                    .map(
                        streamId ->
                            worker
                                .startSignal(streamId, "r", "Fail", LOOPING_INPUT)
                                .handle((_, error) -> PinlogException.from(error).getCode()))
                    .toList()));

    assertThat(codes).containsOnly(ErrorCode.LOGIC_FAILED, ErrorCode.OVERLOADED);
    assertThat(streamIds)
        .allSatisfy(
            streamId -> assertThat(worker.sendDeposit(streamId, 1).getPosition()).isEqualTo(1));
  }

  @Test
  void preemptedReplaysStartAgain() {
    partition.deployVersions(assignVersion(1, AccountReleases.EXPENSIVE));
    List<String> streamIds =
        IntStream.range(0, CpuShare.PERMIT_COUNT + 2)
            .mapToObj(index -> "account/" + index)
            .toList();
    for (long amount : new long[] {150_000_000, 1}) {
      Futures.await(
          Futures.collectResults(
              streamIds.stream().map(streamId -> depositUntilAdmitted(streamId, amount)).toList()));
      streamIds.forEach(streamId -> partition.deleteSnapshot(streamId, AccountReleases.EXPENSIVE));
      restartWorker();
    }

    assertThat(streamIds)
        .allSatisfy(streamId -> assertThat(partition.readRecords(streamId)).hasSize(2));
  }

  @Test
  void stepThatMakesItsStateTooLargeFailsAndStoresNothing() {
    partition.deployVersions(assignVersion(1, AccountReleases.WITH_PADDING));
    worker.sendDeposit(STREAM, 1);

    Failure failure =
        assertFailure(
            worker.startDeposit(STREAM, "r", Runtime.getRuntime().maxMemory() / 40),
            ErrorCode.LOGIC_FAILED);

    assertThat(failure.getMessage()).contains(STREAM, "--worker-heap");
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isEqualTo(1);
  }

  @Test
  void jobsReplayLargeStatesOneAtATime() {
    partition.deployVersions(assignVersion(1, AccountReleases.WITH_PADDING));
    List<String> streamIds = List.of(STREAM, OTHER_STREAM);
    streamIds.forEach(
        streamId -> worker.sendDeposit(streamId, Runtime.getRuntime().maxMemory() / 500));
    WorkerContext context = worker.runtime.getContext();

    assertThatThrownBy(
            () ->
                context.verifyStreams(
                    streamIds, (_, _) -> AccountReleases.WITH_PADDING, _ -> Baselines.NONE))
        .hasMessageContaining("share of the heap");
    assertThat(context.verifyStream(STREAM, _ -> AccountReleases.WITH_PADDING).recordCount())
        .isEqualTo(1);
  }

  @Test
  void uninterruptibleTimerParksItsStream() {
    worker.sendDeposit(STREAM, 1);
    blockCalls("block:step");
    worker.sendSignal(STREAM, "StartFailingTimer", BLOCKING_INPUT);
    waitUntil(() -> partition.getHead(STREAM).hasParking());
    assertThat(partition.getHead(STREAM).getParking().getReason())
        .contains("cannot be interrupted");
  }

  @Test
  void uninterruptibleSignalFromAWorkflowParksTheSenderInsteadOfBeingRetried() {
    partition.deployVersions(assignVersion(1, AccountReleases.BLOCKING_TRANSFER));
    worker.sendDeposit(STREAM, 1);
    worker.sendDeposit(OTHER_STREAM, 1);
    blockCalls("block:step");
    worker.sendSignal(STREAM, "Transfer", "{'target':'" + OTHER_STREAM + "','count':1}");
    waitUntil(() -> partition.getHead(STREAM).hasParking());
    assertThat(partition.getHead(STREAM).getParking().getReason()).contains(OTHER_STREAM);

    releaseMonitor();
    Futures.await(worker.client.unparkWorkflow(STREAM));
    waitForBalance(OTHER_STREAM, 500);
  }

  @Test
  void uninterruptibleReplayParksItsStream() {
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Fail", BLOCKING_INPUT);
    partition.deleteSnapshot(STREAM, ORIGINAL);
    blockCalls("block:step");
    assertThat(
            assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.STREAM_PARKED)
                .getMessage())
        .contains("cannot be interrupted");
  }

  @Test
  void stateAboveTheMessageLimitIsReadInParts() {
    // JSON needs six bytes for a control character.
    String source =
        AccountReleases.SOURCE.replace(
            "State(long balance) {}",
            "State(long balance, String padding) { State(long balance) {"
                + " this(balance, String.valueOf((char) 1).repeat((int) balance)); } }");
    partition.deployVersions(assignVersion(1, AccountReleases.compileRelease(source)));
    worker.sendDeposit(STREAM, 5_600_000);
    WorkflowClient client = new WorkflowClient(this::executeWithinMessageLimit);
    WorkflowClient racingClient =
        new WorkflowClient(
            request ->
                executeWithinMessageLimit(request)
                    .thenApply(
                        response -> {
                          worker.sendDeposit(STREAM, 1);
                          return response;
                        }));
    AtomicInteger partCount = new AtomicInteger();
    // Without the hash, the worker answers like a new owner, which has not kept the state.
    WorkflowClient failoverClient =
        new WorkflowClient(
            request -> {
              Request.Builder uncached = request.toBuilder();
              GetWorkflowRequest.Builder query =
                  uncached.getWorkflowBuilder().getGetBuilder().clearStateHash();
              if (query.hasStateOffset() && partCount.incrementAndGet() == 2) {
                worker.sendDeposit(STREAM, 1);
              }
              return executeWithinMessageLimit(uncached.build());
            });

    assertPaddedState(racingClient.getWorkflow(STREAM), 5_600_000, 1);
    assertPaddedState(failoverClient.getWorkflow(STREAM), 5_600_003, 4);
    assertPaddedState(client.unparkWorkflow(STREAM), 5_600_003, 4);
  }

  private CompletableFuture<Response> executeWithinMessageLimit(Request request) {
    return worker
        .host
        .handleRequest(request)
        .thenApplyAsync(
            response -> {
              if (response.getSerializedSize() > Protocol.MAX_MESSAGE_BYTES) {
                throw new PinlogException(ErrorCode.LIMIT_EXCEEDED, "Too large");
              }
              return response;
            });
  }

  private static void assertPaddedState(
      CompletableFuture<GetWorkflowResponse> response, int balance, long nextPosition) {
    GetWorkflowResponse workflow = Futures.await(response);
    String expected =
        "{\"balance\":%d,\"padding\":\"%s\"}".formatted(balance, "\\u0001".repeat(balance));
    assertThat(workflow.getHead().getNextPosition()).isEqualTo(nextPosition);
    assertThat(workflow.getState().equals(ByteString.copyFromUtf8(expected))).isTrue();
  }

  @Test
  void staticInitializerThatNeverReturnsFailsTheSignal() {
    blockCalls("block:initializer");
    partition.deployVersions(assignVersion(1, AccountReleases.BLOCKING_INITIALIZER));
    assertThatThrownBy(() -> worker.sendDeposit(STREAM, 1))
        .hasMessageContaining("static initializer");
  }

  /**
   * Holds the monitor of {@code mode}, and replaces the worker with one that has a short timeout.
   */
  private void blockCalls(String mode) {
    CompletableFuture<Boolean> acquisition = new CompletableFuture<>();
    Object monitor = mode.intern();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              synchronized (monitor) {
                acquisition.complete(true);
                monitorRelease.join();
              }
            });
    acquisition.join();
    shortenStepTimeout();
  }

  private CompletableFuture<SignalResponse> depositUntilAdmitted(String streamId, long amount) {
    return worker
        .startDeposit(streamId, "r" + amount, amount)
        .exceptionallyCompose(
            error ->
                PinlogException.from(error).getCode() == ErrorCode.OVERLOADED
                    ? depositUntilAdmitted(streamId, amount)
                    : CompletableFuture.failedFuture(error));
  }

  private AbandonedCallStatus getAbandonedCallStatus() {
    var query = GetWorkflowRequest.newBuilder().setStreamId(STREAM).setChecksAbandonedCall(true);
    return Futures.await(worker.client.getWorkflow(query.build())).getAbandonedCallStatus();
  }

  private void shortenStepTimeout() {
    worker.runtime.close();
    worker = partition.startWorker(Duration.ofSeconds(2), 256 << 20);
  }
}
