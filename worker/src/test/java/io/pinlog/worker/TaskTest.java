package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskTest extends WorkerTestBase {
  @TempDir Path directory;

  @BeforeEach
  void createStream() {
    worker.sendDeposit(STREAM, 0);
  }

  @Test
  void newOwnerFiresATimerAndRehydratesOnlyItsStream() {
    worker.sendDeposit(OTHER_STREAM, 0);
    startTimer(OTHER_STREAM, "t", 3_600_000, 1);
    startTimer(STREAM, "t", 500, 5);
    restartWorker();

    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    assertThat(worker.rehydrationCount).hasValueLessThanOrEqualTo(1);
    List<StreamRecord> records = partition.readRecords(STREAM);
    assertThat(records.get(2).getTimeMs()).isGreaterThanOrEqualTo(records.get(1).getTimeMs() + 500);
    assertThat(worker.getBalance(STREAM)).isEqualTo(5);
  }

  @Test
  void dueTimerThatWasCancelledOrRestartedDoesNotFire() {
    Runnable deliverAppend = worker.holdAppend(() -> worker.startDeposit(STREAM, "first", 0));
    worker.startSignal(STREAM, "1", "StartTimer", "{'name':'cancelled','delayMs':0,'amount':100}");
    worker.startSignal(STREAM, "2", "StartTimer", "{'name':'restarted','delayMs':0,'amount':10}");
    worker.startSignal(STREAM, "3", "CancelTimer", "{'name':'cancelled'}");
    worker.startSignal(STREAM, "4", "StartTimer", "{'name':'restarted','delayMs':300,'amount':1}");
    deliverAppend.run();

    waitForBalance(STREAM, 1);
  }

  @Test
  void effectRetriesWithOneIdempotencyKey() throws IOException {
    Futures.await(startCall(STREAM, "retried", "fail-twice"));

    waitForBalance(STREAM, 100);
    String key = readLog("fail-twice").getFirst().substring(0, 32);
    assertThat(readLog("fail-twice"))
        .containsExactly(key + " 1 handler-v1", key + " 2 handler-v1", key + " 3 handler-v1");
  }

  @Test
  void attemptCountLastErrorAndBackoffSurviveFailover() throws IOException {
    Futures.await(startCall(STREAM, "hourly", "fail"));
    waitUntil(() -> listTasks().getFirst().hasAttempts());

    restartWorker();
    startTimer(STREAM, "t", 1500, 5);
    waitForBalance(STREAM, 5);

    assertThat(readLog("fail")).hasSize(1);
    assertThat(listTasks().getFirst().getAttempts().getFailedCount()).isEqualTo(1);
    assertThat(listTasks().getFirst().getAttempts().getLastFailure().getMessage())
        .contains("Exception");
  }

  @Test
  void newOwnerContinuesTheAttemptCount() throws IOException {
    // The first owner stores its first failure, and never learns that it has.
    worker.interceptNext(
        request -> request.getStoreCommand().hasRecordAttempts(),
        request -> partition.execute(request).thenCompose(_ -> new CompletableFuture<>()));
    Futures.await(startCall(STREAM, "retried", "fail"));
    waitUntil(() -> listTasks().getFirst().hasAttempts());

    restartWorker();
    waitForBalance(STREAM, 1);

    assertThat(readLog("fail")).map(line -> line.substring(33, 34)).containsExactly("1", "2", "3");
  }

  @Test
  void otherScansSkipABacklogOfTimersAndAllOfThemFire() {
    int streamCount = 4000;
    IntStream.range(0, streamCount)
        .mapToObj(index -> worker.startDeposit("account/" + index, "start", 0))
        .toList()
        .forEach(Futures::await);
    CompletableFuture<Boolean> firing = new CompletableFuture<>();
    AtomicInteger skippingScanCount = new AtomicInteger();
    worker.network =
        request -> {
          if (request.getStoreQuery().getListDueTasks().getSkippedTimerTypesCount() > 0) {
            return partition
                .execute(request)
                .thenApply(
                    response -> {
                      skippingScanCount.addAndGet(
                          response.getStore().getListDueTasks().getTasksCount() == 0 ? 1 : 0);
                      return response;
                    });
          }
          boolean firesTimer =
              request.getStoreCommand().getAppend().getRecordsList().stream()
                  .anyMatch(record -> record.getKind() == RecordKind.TIMER_FIRED);
          return firesTimer
              ? firing.thenCompose(_ -> partition.execute(request))
              : partition.execute(request);
        };
    IntStream.range(0, streamCount)
        .forEach(
            index ->
                worker.startSignal(
                    "account/" + index,
                    "timer",
                    "StartTimer",
                    "{'name':'t','delayMs':1000,'amount':1}"));

    waitUntil(() -> skippingScanCount.get() > 0);
    firing.complete(true);

    waitUntil(
        () ->
            IntStream.range(0, streamCount)
                .allMatch(index -> partition.getHead("account/" + index).getNextPosition() == 3));
  }

  private List<Task> listTasks() {
    var request = ListDueTasksRequest.newBuilder().setMaxDueTimeMs(Long.MAX_VALUE).build();
    return Futures.await(new StoreClient(partition).listDueTasks(TestPartition.GROUP_ID, request))
        .getTasksList();
  }

  @Test
  void effectOfAnUncommittedStepDoesNotRun() throws IOException {
    worker.interceptNext(TestWorker::isAppend, _ -> TestWorker.createFailure(ErrorCode.DISK_FULL));
    assertFailure(startCall(STREAM, "retried", "uncommitted"), ErrorCode.DISK_FULL);
    Futures.await(startCall(STREAM, "retried", "committed"));

    waitForBalance(STREAM, 100);
    assertThat(readLog("uncommitted")).isEmpty();
  }

  @Test
  void exhaustedRefusedAndTimedOutEffectsDeliverTheFailureEvent() throws IOException {
    startCall(STREAM, "retried", "fail");
    startCall(STREAM, "retried", "refuse");
    startCall(STREAM, "timed", "block");

    waitForBalance(STREAM, 3);
    assertThat(readLog("fail")).hasSize(3);
    assertThat(readLog("refuse")).hasSize(1);
  }

  @Test
  void failedAppendOfTheResultDoesNotRepeatTheEffect() throws IOException {
    Futures.await(startCall(STREAM, "retried", "block"));
    worker.interceptNext(
        TestWorker::isAppend, _ -> TestWorker.createFailure(ErrorCode.UNAVAILABLE));
    unblockEffects();

    waitForBalance(STREAM, 100);
    assertThat(readLog("block")).hasSize(1);
  }

  @Test
  void newOwnerRepeatsAnUnfinishedEffectOfAClosedWorkflow() throws IOException {
    Futures.await(startCall(STREAM, "retried", "block"));
    worker.sendSignal(STREAM, "Close", "{}");
    waitUntil(() -> readLog("block").size() == 1);
    restartWorker();
    waitUntil(() -> readLog("block").size() == 2);
    unblockEffects();

    waitUntil(
        () -> partition.readRecords(STREAM).getLast().getKind() == RecordKind.EFFECT_FINISHED);
    assertThat(Set.copyOf(readLog("block"))).hasSize(1);
  }

  @Test
  void backlogsOfBlockedAndFailingEffectsDoNotStarveOtherTasks() throws IOException {
    int effectCount = 1200;
    for (int index = 0; index < effectCount; index++) {
      worker.sendDeposit("account/" + index, 0);
      Futures.await(startCall("account/" + index, "limited", "block"));
      Futures.await(startCall("account/" + index, "hourly", "fail"));
    }
    startCall(STREAM, "hourly", "succeed");
    startTimer(STREAM, "t", 50, 5);

    waitForBalance(STREAM, 105);
    assertThat(readLog("block")).as("the concurrency limit").hasSize(2);
    unblockEffects();
    waitUntil(
        () ->
            IntStream.range(0, effectCount)
                .allMatch(index -> partition.getHead("account/" + index).getNextPosition() == 4));
    assertThat(readLog("block")).hasSize(effectCount);
    waitUntil(() -> readLog("fail").size() == effectCount);
  }

  @Test
  void handlersComeFromTheCurrentReleaseExceptForRampingStreams() throws IOException {
    var type =
        StreamTypeDeployment.newBuilder()
            .addVersions(assignVersion(1, ORIGINAL))
            .addVersions(assignVersion(2, SECOND_VERSION))
            .setStartVersion(1)
            .setRampVersion(2)
            .setRampPercent(99);
    partition.deployType(type, FIXED);
    assertThat(worker.sendDeposit(OTHER_STREAM, 0).getLogicVersion()).isEqualTo(2);
    startCall(STREAM, "retried", "stable");
    startCall(OTHER_STREAM, "retried", "ramping");

    waitForBalance(STREAM, 100);
    waitForBalance(OTHER_STREAM, 100);
    assertThat(readLog("stable").getFirst()).endsWith("handler-v2");
    assertThat(readLog("ramping").getFirst()).endsWith("handler-v3");
  }

  @Test
  void handlerOfAnotherStreamTypeDoesNotReplaceOneWithItsName() throws IOException {
    worker.sendDeposit(STREAM, 0);
    partition.deployType(
        StreamTypeDeployment.newBuilder()
            .addVersions(assignVersion(1, ORIGINAL))
            .setStartVersion(1),
        AccountReleases.compileRelease(
            AccountReleases.SOURCE
                .replace("type = \"account\"", "type = \"shipment\"")
                .replace("handler-v1", "handler-v2")));

    startCall(STREAM, "retried", "succeed");

    waitForBalance(STREAM, 100);
    assertThat(readLog("succeed").getFirst()).endsWith("handler-v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultThatParksTheStreamIsKeptUntilAnOperatorDiscardsIt(boolean discardsResult)
      throws IOException {
    partition.deployVersions(
        assignVersion(
            1,
            AccountReleases.compileRelease(
                AccountReleases.SOURCE.replace(
                    "context.emitEvent(",
                    "if (deposit.amount() == 1) throw new Error(); context.emitEvent("))));
    Futures.await(startCall(STREAM, "retried", "refuse"));
    waitUntil(() -> partition.getHead(STREAM).hasParking());
    waitUntil(
        () -> Futures.await(partition.store.listTasks(STREAM, "", 1)).getTasks(0).hasAttempts());
    if (discardsResult) {
      var retry =
          RetryTaskRequest.newBuilder().setStreamId(STREAM).setTaskId(getFirstTask().getTaskId());
      assertFailure(
          worker.client.retryTask(retry.setDiscardedAttempt(2).build()), ErrorCode.CONFLICT);
      for (int repetition = 0; repetition < 2; repetition++) {
        Futures.await(worker.client.retryTask(retry.setDiscardedAttempt(1).build()));
      }
      assertThat(getFirstTask().getAttempts().getFailedCount()).isEqualTo(2);
    } else {
      restartWorker();
    }

    partition.deployVersions(assignVersion(1, FIXED));

    waitForBalance(STREAM, 1);
    assertThat(readLog("refuse")).hasSize(discardsResult ? 2 : 1);
  }

  @Test
  void ownerThatDiesAfterTheParkingHasStoredTheResult() throws IOException {
    deployFailingLogic();
    partition.featureLevel = FeatureLevels.FOURTH_LEVEL;
    restartWorker();
    CompletableFuture<Request> lostCommand = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getStoreCommand().hasRecordAttempts(),
        request -> {
          lostCommand.complete(request);
          return new CompletableFuture<>();
        });
    Futures.await(startCall(STREAM, "retried", "succeed"));
    Futures.await(lostCommand);
    restartWorker();

    partition.deployVersions(assignVersion(1, FIXED));

    waitForBalance(STREAM, 100);
    assertThat(readLog("succeed")).hasSize(1);
  }

  @Test
  void businessKeyNeedsTheFourthLevelAndAShadowWithTheSameKey() {
    ByteString keyed =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE.replace(
                "scheduleEffect(call.effect(), call)",
                "scheduleEffect(call.effect(), call, \"k\")"));
    partition.featureLevel = FeatureLevels.THIRD_LEVEL;
    partition.deployVersions(assignVersion(1, keyed));
    assertFailure(startCall(STREAM, "retried", "succeed"), ErrorCode.UNKNOWN_VERSION);

    partition.featureLevel = FeatureLevels.FOURTH_LEVEL;
    restartWorker();
    Futures.await(startCall(STREAM, "retried", "succeed"));
    waitForBalance(STREAM, 100);

    worker.sendDeposit(OTHER_STREAM, 0);
    partition.deployVersions(assignVersion(1, keyed).setShadowRelease(ORIGINAL));
    assertThat(
            assertFailure(startCall(OTHER_STREAM, "retried", "succeed"), ErrorCode.STREAM_PARKED)
                .getMessage())
        .contains("business key k");
  }

  @Test
  void keptResultThatParksTheStreamAgainUsesNoAttempt() throws IOException {
    ByteString faulty = deployFailingLogic();
    Futures.await(startCall(STREAM, "retried", "succeed"));
    waitForKeptResult();

    for (int deployCount = 0; deployCount < 2; deployCount++) {
      restartWorker();
      CompletableFuture<Request> recorded = new CompletableFuture<>();
      worker.interceptNext(
          request -> request.getStoreCommand().hasRecordAttempts(),
          request -> partition.execute(request).whenComplete((_, _) -> recorded.complete(request)));
      partition.deployVersions(assignVersion(1, faulty));
      Futures.await(recorded);
    }

    assertThat(getFirstTask().getAttempts().getFailedCount()).isOne();
    assertThat(readLog("succeed")).hasSize(1);
  }

  @Test
  void resultIsKeptIfADeployOvertakesItsAttempt() throws IOException {
    ByteString faulty = deployFailingLogic();
    Futures.await(startCall(STREAM, "retried", "block"));
    waitUntil(() -> readLog("block").size() == 1);
    long epoch = worker.sendDeposit(STREAM, 0).getEpoch();
    partition.deployVersions(assignVersion(1, faulty));
    waitUntil(() -> worker.sendDeposit(STREAM, 0).getEpoch() > epoch);

    unblockEffects();
    waitForKeptResult();

    assertThat(readLog("block")).hasSize(1);
  }

  @Test
  void effectRunsAgainIfAMigrationMakesItsRunningAttemptsResultUnreadable() throws IOException {
    ByteString secondSchema =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE
                .replace("version = 1", "version = 2")
                .replace(
                    "public record Deposit(",
                    "@io.pinlog.sdk.Schema(name = \"Deposit\", version = 2) public record Deposit(")
                .replace(
                    "// MIGRATION",
                    "@Migration(from = 1) static State migrateState(JsonValue old) { return new State(0); }"));
    Futures.await(startCall(STREAM, "retried", "block"));
    waitUntil(() -> readLog("block").size() == 1);
    partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, secondSchema));
    worker.runtime.getContext().migrateStream(STREAM, "migration", Set.of(1), 2, false, _ -> {});

    unblockEffects();

    waitForBalance(STREAM, 100);
    assertThat(readLog("block")).hasSize(2);
  }

  @Test
  void effectRunsAgainIfARollbackMakesItsRunningAttemptsResultUnreadable() throws IOException {
    String eventType = "public sealed interface Event {}";
    partition.deployVersions(
        assignVersion(
            1,
            AccountReleases.compileRelease(
                AccountReleases.SOURCE
                    .replace(eventType, eventType + " public record Bonus() implements Event {}")
                    .replace("<Call, Deposit>", "<Call, Event>")
                    .replace("public Deposit runEffect", "public Event runEffect")
                    .replace(
                        "new Deposit(call.mode().equals(\"secret\") ? Long.parseLong(context.getSecret(\"bonus-amount\")) : 100)",
                        "new Bonus()"))));
    Futures.await(startCall(STREAM, "retried", "block"));
    waitUntil(() -> readLog("block").size() == 1);
    long epoch = worker.sendDeposit(STREAM, 0).getEpoch();
    partition.deployVersions(assignVersion(1, ORIGINAL));
    waitUntil(() -> worker.sendDeposit(STREAM, 0).getEpoch() > epoch);

    unblockEffects();

    waitForBalance(STREAM, 100);
    assertThat(readLog("block")).hasSize(2);
  }

  @Test
  void keptResultSurvivesAFixThatAddsAnEventToItsSealedInterface() throws IOException {
    deployFailingLogic();
    Futures.await(startCall(STREAM, "retried", "succeed"));
    waitForKeptResult();

    String eventType = "public sealed interface Event {}";
    partition.deployVersions(
        assignVersion(
            1,
            AccountReleases.compileRelease(
                AccountReleases.SOURCE.replace(
                    eventType, eventType + " public record Reopen() implements Event {}"))));

    waitForBalance(STREAM, 100);
    assertThat(readLog("succeed")).hasSize(1);
  }

  @Test
  void outcomeWithoutAnEventIsKeptWhileItsStreamIsParked() throws IOException {
    String source =
        AccountReleases.SOURCE.replace(
            "return new Deposit(call.mode()", "return true ? null : new Deposit(call.mode()");
    partition.deployVersions(assignVersion(1, AccountReleases.compileRelease(source)));
    restartWorker();
    Futures.await(startCall(STREAM, "retried", "block"));
    waitUntil(() -> readLog("block").size() == 1);
    worker.sendSignal(STREAM, "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> partition.getHead(STREAM).hasParking());

    unblockEffects();
    waitForKeptResult();
    partition.deployVersions(
        assignVersion(
            1, AccountReleases.compileRelease(source.replace("causeFailure(fail.mode())", "7"))));

    waitUntil(() -> Futures.await(partition.store.listTasks(STREAM, "", 1)).getTasksCount() == 0);
    assertThat(readLog("block")).hasSize(1);
  }

  @Test
  void missingHandlerParksTheStream() {
    Futures.await(startCall(STREAM, "missing", "succeed"));

    waitUntil(() -> partition.getHead(STREAM).hasParking());
    assertThat(partition.getHead(STREAM).getParking().getReason()).contains("effect missing");
  }

  @Test
  void signalsToAnotherWorkflowArriveOnceAndInOrderAcrossOwners() {
    int signalCount = 700;
    worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':" + signalCount + "}");
    restartWorker();

    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 2 + signalCount);
    assertThat(
            partition.readRecords(OTHER_STREAM).stream()
                .map(record -> record.getPayload().getData().toStringUtf8()))
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, signalCount)
                .mapToObj(amount -> "{\"amount\":" + amount + "}")
                .toList());
  }

  /** Deploys logic that throws on a successful effect's result, and returns its release. */
  private ByteString deployFailingLogic() {
    ByteString release =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE.replace(
                "context.emitEvent(",
                "if (deposit.amount() == 100) throw new Error(); context.emitEvent("));
    partition.deployVersions(assignVersion(1, release));
    restartWorker();
    return release;
  }

  private void waitForKeptResult() {
    waitUntil(() -> partition.getHead(STREAM).hasParking() && getFirstTask().hasAttempts());
  }

  private Task getFirstTask() {
    return Futures.await(partition.store.listTasks(STREAM, "", 1)).getTasks(0);
  }

  private void startTimer(String streamId, String name, long delayMs, long amount) {
    worker.sendSignal(
        streamId,
        "StartTimer",
        "{'name':'%s','delayMs':%d,'amount':%d}".formatted(name, delayMs, amount));
  }

  private CompletableFuture<SignalResponse> startCall(String streamId, String effect, String mode) {
    return worker.startSignal(
        streamId,
        UUID.randomUUID().toString(),
        "Call",
        "{'effect':'%s','mode':'%s','logFile':'%s'}"
            .formatted(effect, mode, directory.resolve(mode)));
  }

  private void unblockEffects() throws IOException {
    Files.createFile(directory.resolve("block.unblock"));
  }

  private List<String> readLog(String mode) throws IOException {
    Path file = directory.resolve(mode);
    return Files.exists(file) ? Files.readAllLines(file) : List.of();
  }
}
