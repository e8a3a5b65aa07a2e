package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.WorkflowClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A signal has at most one reply, which every retry and every wait gets. */
class ReplyTest extends FamilyTestBase {
  private static final Duration WAIT = Duration.ofMinutes(2);

  @Test
  void retryGetsTheFirstReplyFromAnotherWorkerAndAfterTheClose() {
    SignalResponse original = await(sendSignal("r", WAIT, "reply first", "reply second"));
    assertThat(original.getReply())
        .isEqualTo(TestWorker.createPayload("Answer", "{'text':'first'}"));
    runActions(STREAM, "complete");
    restartWorker();

    assertThat(await(sendSignal("r", Duration.ZERO, "reply other"))).isEqualTo(original);
  }

  @Test
  void resultOfACompletedWorkflowFailsWithItsView() {
    String view = "public Object createView(State s) { throw new IllegalStateException(\"bug\"); }";
    partition.deployVersions(
        TestPartition.assignVersion(
            1, AccountReleases.compileRelease(SOURCE.replace("// MIGRATION", view))));
    runActions(STREAM, "complete");
    runActions(OTHER_STREAM, "note open");
    await(worker.client.cancelWorkflow(OTHER_STREAM, "cancel", ""));

    assertThat(
            assertFailure(worker.client.awaitResult(STREAM, WAIT), ErrorCode.LOGIC_FAILED)
                .getMessage())
        .contains("bug");
    assertThat(await(worker.client.awaitResult(OTHER_STREAM, WAIT)).getStateFailure().getMessage())
        .contains("bug");
  }

  @Test
  void stepWithoutAReplySaysSoOnlyToACallerThatWaits() {
    assertThat(await(sendSignal("r", Duration.ZERO, "note a")).hasReplyStatus()).isFalse();
    SignalResponse retry = await(sendSignal("r", WAIT, "note a"));
    assertThat(retry.hasReplyStatus()).isTrue();
    assertThat(retry.getReplyStatus()).isEqualTo(ReplyStatus.REPLY_NONE);
  }

  @Test
  void eachWaitingCallerGetsItsOwnDeferredReply() {
    int callerCount = 50;
    IntStream.range(0, callerCount)
        .forEach(index -> await(sendSignal("r" + index, Duration.ZERO, "defer")));
    List<CompletableFuture<SignalResponse>> waits =
        IntStream.range(0, callerCount)
            .mapToObj(index -> sendSignal("r" + index, WAIT, "defer"))
            .toList();
    for (int index = callerCount - 1; index >= 0; index--) {
      assertThat(waits.get(index)).isNotDone();
      runActions(
          STREAM, "answer %d text%d".formatted(index, index), "answer %d again".formatted(index));
      assertThat(await(waits.get(index)).getReply().getData().toStringUtf8())
          .contains("text" + index);
    }
    runActions(STREAM, "answer 7 later");
    assertThat(readReply(7).getReply().getData().toStringUtf8()).contains("text7");
  }

  @Test
  void closeAndResetAbandonPendingRepliesForGood() {
    runActions(STREAM, "defer");
    runActions(STREAM, "defer");
    CompletableFuture<AwaitResponse> wait = worker.client.awaitReply(STREAM, 0, WAIT);
    runActions(STREAM, "answer 1 last", "complete");
    assertThat(await(wait).getReplyStatus()).isEqualTo(ReplyStatus.REPLY_ABANDONED);

    await(worker.client.resetWorkflow(createReset(STREAM).setUndoClose(true).build()));
    long position = runActions(STREAM, "answer 0 late", "answer 1 late", "defer").getPosition();
    assertThat(readReply(0).getReplyStatus()).isEqualTo(ReplyStatus.REPLY_ABANDONED);
    assertThat(readReply(1).getReply().getData().toStringUtf8()).contains("last");
    assertThat(readReply(position).getReplyStatus()).isEqualTo(ReplyStatus.REPLY_PENDING);

    await(worker.client.resetWorkflow(createReset(STREAM).setToPosition(position).build()));
    runActions(STREAM, "answer 2 late");
    assertThat(readReply(position).getReplyStatus()).isEqualTo(ReplyStatus.REPLY_ABANDONED);
  }

  @Test
  void waitsSurviveAFailoverAndAMigration() {
    var client =
        new WorkflowClient(
            request ->
                partition
                    .getLeader()
                    .host
                    .handleRequest(request)
                    .thenCompose(TestPartition::convertResponse));
    runActions(STREAM, "defer");
    CompletableFuture<AwaitResponse> reply = client.awaitReply(STREAM, 0, WAIT);
    CompletableFuture<GetWorkflowResponse> result = client.awaitResult(STREAM, WAIT);
    worker = partition.startWorker();
    partition.deployVersions(
        assignVersion(1, FAMILY), assignVersion(2, AccountReleases.compileRelease(SECOND_SOURCE)));
    migrateStream(STREAM);
    runActions(STREAM, "answer 0 migrated", "note end", "complete");

    assertThat(await(reply).getReply().getData().toStringUtf8()).contains("migrated");
    assertThat(await(result).getHead().getStatus()).isEqualTo(StreamStatus.STREAM_COMPLETED);
    assertThat(await(result).getState().toStringUtf8()).contains("end");
  }

  @Test
  void onlyARetryableFailureOfTheWaitLeavesTheReplyPending() {
    await(sendSignal("r", Duration.ZERO, "defer"));
    SignalRequest retry =
        SignalRequest.newBuilder()
            .setStreamId(STREAM)
            .setRequestId("r")
            .setPayload(partition.readRecords(STREAM).getFirst().getPayload())
            .setWaitMs(1)
            .build();
    Function<ErrorCode, CompletableFuture<SignalResponse>> sender =
        code ->
            new WorkflowClient(
                    request ->
                        request.hasAwait()
                            ? TestWorker.createFailure(code)
                            : partition.execute(request))
                .sendSignal(retry);

    assertThat(await(sender.apply(ErrorCode.UNAVAILABLE)).getReplyStatus())
        .isEqualTo(ReplyStatus.REPLY_PENDING);
    assertFailure(sender.apply(ErrorCode.STREAM_DELETED), ErrorCode.STREAM_DELETED);
    assertFailure(sender.apply(ErrorCode.UNAUTHENTICATED), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void waitEndsWithoutAStateOrAReplyAfterItsTime() {
    assertFailure(worker.client.awaitResult(STREAM, WAIT), ErrorCode.NOT_FOUND);
    assertThat(await(sendSignal("r", Duration.ofMillis(20), "defer")).getReplyStatus())
        .isEqualTo(ReplyStatus.REPLY_PENDING);
    GetWorkflowResponse open = await(worker.client.awaitResult(STREAM, Duration.ofMillis(20)));
    assertThat(open.getHead().getStatus()).isEqualTo(StreamStatus.STREAM_OPEN);
    assertThat(open.getState()).isEmpty();
    assertFailure(worker.client.awaitReply(STREAM, 1, WAIT), ErrorCode.NOT_FOUND);
  }

  @Test
  void shadowComparesReplies() {
    runActions(STREAM, "note a");
    partition.deployVersions(
        assignVersion(
                1,
                AccountReleases.compileRelease(
                    SOURCE.replace("new Answer(words[1])", "new Answer(\"other\")")))
            .setShadowRelease(FAMILY));

    assertFailure(sendSignal("r", WAIT, "reply a"), ErrorCode.STREAM_PARKED);
    assertThat(worker.mismatches).isNotEmpty();
  }

  private CompletableFuture<SignalResponse> sendSignal(
      String requestId, Duration wait, String... actions) {
    return worker.client.sendSignal(STREAM, requestId, createRun(actions), wait);
  }

  private AwaitResponse readReply(long position) {
    return await(worker.client.awaitReply(STREAM, position, Duration.ZERO));
  }
}
