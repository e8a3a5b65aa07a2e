package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Task;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A parent gets each child's outcome once, and its close reaches only its own children. */
class ChildTest extends FamilyTestBase {
  private static final String CHILD = "account/child";
  private static final ByteString WITHOUT_HANDLERS =
      AccountReleases.compileRelease(
          SECOND_SOURCE.replace(", ChildHandler<Event>, CancellationHandler<Event>", ""));

  @Test
  void parentJoinsEachChildOnceAcrossRestarts() {
    int childCount = 40;
    runActions(
        STREAM,
        IntStream.range(0, childCount)
            .mapToObj(
                index -> "start account/c%d TERMINATE note_%d,complete".formatted(index, index))
            .toArray(String[]::new));
    restartWorker();
    waitUntil(() -> !getLog(STREAM).isEmpty());
    restartWorker();

    waitForTasks(STREAM);
    waitForLog(
        STREAM,
        IntStream.range(0, childCount)
            .mapToObj(index -> "account/c%d COMPLETED ['%d']".formatted(index, index))
            .toArray(String[]::new));
  }

  @Test
  void repeatedOutcomeIsAppliedOnce() {
    startChild("TERMINATE");
    CompletableFuture<Request> outcome = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getWorkflow().hasSignal(),
        request -> {
          outcome.complete(request);
          return partition.execute(request);
        });
    await(worker.client.cancelWorkflow(CHILD, "cancel", ""));
    waitForTasks(CHILD);
    Response retry = await(partition.execute(await(outcome)));

    assertThat(retry.getWorkflow().getSignal().getPosition()).isEqualTo(2);
    assertThat(getLog(STREAM)).containsExactly(CHILD + " CANCELLED ['running']");
  }

  @Test
  void refusedStartIsAnOutcome() {
    runActions(OTHER_STREAM, "note other");
    runActions(
        STREAM,
        "start %s TERMINATE complete".formatted(OTHER_STREAM),
        "start %s TERMINATE invalid".formatted(CHILD),
        "start account/twice TERMINATE note_first",
        "start account/twice TERMINATE note_second");

    waitForLog(
        STREAM,
        OTHER_STREAM + " START_FAILED ALREADY_EXISTS",
        CHILD + " START_FAILED invalid",
        "account/twice START_FAILED ALREADY_EXISTS");
    waitForTasks(STREAM, "child:0:4");
    assertThat(getLog(OTHER_STREAM)).containsExactly("other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeAppliesEachPolicyDownTheTree(boolean isCancelled) {
    runActions(
        STREAM,
        "start account/terminated TERMINATE note_running",
        "start account/asked REQUEST_CANCEL note_running",
        "start account/abandoned ABANDON note_running");
    waitForLog("account/terminated", "running");
    runActions("account/terminated", "start account/grandchild REQUEST_CANCEL note_running");
    if (isCancelled) {
      await(worker.client.cancelWorkflow(STREAM, "cancel", ""));
    } else {
      runActions(STREAM, "complete");
    }

    waitForLog("account/asked", "running", "compensated");
    waitForLog("account/grandchild", "running", "compensated");
    assertThat(getStatus("account/terminated")).isEqualTo(StreamStatus.STREAM_CANCELLED);
    waitForTasks(STREAM);
    runActions("account/abandoned", "complete");
    waitForTasks("account/abandoned");
    waitForTasks("account/terminated");
    waitForTasks("account/asked");
    assertThat(getLog(STREAM)).isEmpty();
    assertThat(partition.getState().getRefusedDeliveryCount()).isZero();
  }

  @Test
  void closeSparesAWorkflowThatAlreadyHadTheChildsId() {
    runActions(OTHER_STREAM, "note other");
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getWorkflow().hasSignal(),
        request -> release.thenCompose(_ -> partition.execute(request)));
    runActions(STREAM, "start %s TERMINATE note_mine".formatted(OTHER_STREAM), "complete");
    waitForTasks(STREAM, "signal:0:1", "signal:1:0");
    release.complete(true);

    waitForTasks(STREAM);
    assertThat(getStatus(OTHER_STREAM)).isEqualTo(StreamStatus.STREAM_OPEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationEndsAFailingSignalButNotTheStart(boolean failsAtStart) {
    deployActions(
        "case \"send\" -> context.sendSignal(words[1], new Run(List.of(words[2])));"
            + " case \"throw\" -> throw new IllegalStateException();");
    runActions(
        STREAM,
        "start %s TERMINATE %s".formatted(CHILD, failsAtStart ? "throw" : "note_running"),
        "send %s throw".formatted(CHILD));
    await(worker.client.cancelWorkflow(STREAM, "cancel", ""));
    if (failsAtStart) {
      waitUntil(
          () -> listTasks(STREAM).stream().anyMatch(t -> t.getAttempts().getFailedCount() > 4));
      deployActions(
          "case \"send\" -> context.sendSignal(words[1], new Run(List.of(words[2])));"
              + " case \"throw\" -> {}");
    }

    waitForTasks(STREAM);
    assertThat(getStatus(CHILD)).isEqualTo(StreamStatus.STREAM_CANCELLED);
    assertThat(partition.getState().getRefusedDeliveryCount()).isEqualTo(failsAtStart ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"TERMINATE, 5, 1000", "ABANDON, 5, 1002", "TERMINATE, 4, 1002"})
  void onlyAChainOfTerminatedChildrenHasALimit(String policy, int featureLevel, int lastLevel) {
    partition.featureLevel = featureLevel;
    deployActions(
        """
        case "chain" -> {
          int level = Integer.parseInt(words[1]) + 1;
          if (level <= 1002) context.startChild("account/" + level, new Run(List.of("chain " + level)), ParentClosePolicy.%s);
        }
        """
            .formatted(policy));
    restartWorker();
    runActions(STREAM, "chain 0");

    String lastId = "account/" + lastLevel;
    waitUntil(() -> partition.getHead(lastId).getNextPosition() > 0);
    waitForTasks(lastId, "parent:0:0");
    assertThat(getLog(lastId))
        .isEqualTo(
            lastLevel == 1000
                ? List.of("account/1001 START_FAILED TOO_MANY_ANCESTORS")
                : List.of());
  }

  /** A recursion in which each child starts several would otherwise outgrow its termination. */
  @ParameterizedTest
  @ValueSource(strings = {STREAM, "account/first", "account/second"})
  void nestedStartWaitsForAnAncestorsTerminationAndIsThenRefused(String cancelledId) {
    String parentId = startChain(STREAM, "first", "second", "third");
    // The new worker has not cached the ancestors as running.
    restartWorker();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    worker.interceptNext(
        request ->
            request.getWorkflow().getSignal().getDecisionKind() == DecisionKind.TERMINATE_CHILD,
        request -> release.thenCompose(_ -> partition.execute(request)));
    await(worker.client.cancelWorkflow(cancelledId, "cancel", ""));
    runActions(parentId, "start %s TERMINATE note_running".formatted(CHILD));
    waitUntil(
        () ->
            listTasks(parentId).stream()
                .anyMatch(
                    task ->
                        task.getAttempts().getLastFailure().getMessage().contains(cancelledId)));

    release.complete(true);

    waitForTasks(parentId);
    assertThat(getStatus(parentId)).isEqualTo(StreamStatus.STREAM_CANCELLED);
    assertThat(partition.getHead(CHILD).getNextPosition()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signalsAfterARefusedNestedStartReachOnlyAnExistingWorkflow(boolean receiverExists) {
    deployActions(
        "case \"send\" -> context.sendSignal(words[1], new Run(List.of(\"note \" + words[2])));");
    if (receiverExists) {
      runActions(CHILD, "note existing");
    }
    String parentId = startChain(STREAM, "first", "second");
    runActions(
        parentId,
        "start %s TERMINATE note_start".formatted(CHILD),
        "send %s one".formatted(CHILD),
        "send %s other".formatted(OTHER_STREAM),
        "send %s two".formatted(CHILD),
        "complete");

    waitForTasks(parentId);
    assertThat(getLog(OTHER_STREAM)).containsExactly("other");
    if (receiverExists) {
      assertThat(getLog(CHILD)).containsExactly("existing", "one", "two");
    } else {
      assertThat(partition.getHead(CHILD).getNextPosition()).isZero();
    }
  }

  /** A backup's cut includes each refusal of a delivery whose outcome it includes. */
  @Test
  void nestedStartIsRefusedAgainAfterTheSignalsBehindIt() {
    deployActions("case \"send\" -> context.sendSignal(words[1], new Run(List.of()));");
    String parentId = startChain(STREAM, "first", "second");
    List<Integer> decisionIndexes = new CopyOnWriteArrayList<>();
    RequestExecutor network = worker.network;
    worker.network =
        request -> {
          if (request.getStoreCommand().hasRefuseDelivery()) {
            decisionIndexes.add(
                request.getStoreCommand().getRefuseDelivery().getId().getDecisionIndex());
          }
          return network.execute(request);
        };

    runActions(
        parentId, "start %s TERMINATE note_start".formatted(CHILD), "send " + CHILD, "complete");
    waitForTasks(parentId);

    int startIndex = decisionIndexes.getFirst();
    assertThat(decisionIndexes).containsSubsequence(startIndex, startIndex + 1, startIndex);
  }

  /** Returns the ID of the last of the nested children. */
  private String startChain(String rootId, String... keys) {
    String parentId = rootId;
    for (String key : keys) {
      runActions(parentId, "start account/%s TERMINATE note_%1$s".formatted(key));
      parentId = "account/" + key;
      waitForLog(parentId, key);
    }
    return parentId;
  }

  @ParameterizedTest
  @CsvSource({"ABANDON, false", "TERMINATE, true"})
  void closedAncestorDelaysNoStartThatItsTerminationCannotReach(String policy, boolean detaches) {
    runActions(STREAM, "start %s %s note_running".formatted(CHILD, policy));
    waitForLog(CHILD, "running");
    if (detaches) {
      await(cancelTask(STREAM, "child:0:0"));
    }
    await(worker.client.cancelWorkflow(STREAM, "cancel", ""));

    startChain(CHILD, "first", "second", "third");
  }

  private void deployActions(String cases) {
    partition.deployVersions(
        assignVersion(
            1,
            AccountReleases.compileRelease(
                SOURCE.replace("case \"note\"", cases + " case \"note\""))));
  }

  @Test
  void failedOutcomeParksTheParentUntilAFix() {
    runActions(STREAM, "start %s TERMINATE note_poison,complete".formatted(CHILD));
    waitUntil(() -> partition.getHead(STREAM).hasParking());
    String outcomeTaskId = listTasks(CHILD).getFirst().getTaskId();
    assertFailure(cancelTask(CHILD, outcomeTaskId), ErrorCode.INVALID_ARGUMENT);

    partition.deployVersions(
        assignVersion(
            1, AccountReleases.compileRelease(SOURCE.replace("\"poison\"", "\"fixed\""))));
    waitForLog(STREAM, CHILD + " COMPLETED ['poison']");
  }

  @Test
  void cancelledLinkDetachesTheChild() {
    startChild("TERMINATE");
    assertFailure(cancelTask(CHILD, "parent:0:0"), ErrorCode.INVALID_ARGUMENT);
    await(cancelTask(STREAM, "child:0:0"));
    runActions(CHILD, "complete");

    waitForTasks(CHILD);
    assertThat(getLog(STREAM)).isEmpty();
  }

  @Test
  void takeoverMayAddAFieldToTheChildsResult() {
    String view =
        "record View(List<String> log, List<ReplyId> replies, int count) {}"
            + " public Object createView(State s) { return new View(s.log(), s.replies(), 1); }";
    startChild("TERMINATE");
    partition.deployVersions(
        assignVersion(1, AccountReleases.compileRelease(SOURCE.replace("// MIGRATION", view)))
            .setShadowRelease(FAMILY));
    runActions(CHILD, "complete");

    waitForLog(STREAM, CHILD + " COMPLETED ['running']");
    assertThat(worker.mismatches).isEmpty();
  }

  @Test
  void migrationKeepsLinksAndNeedsAHandlerForThem() {
    startChild("TERMINATE");
    partition.deployVersions(assignVersion(1, FAMILY), assignVersion(2, WITHOUT_HANDLERS));
    assertThatThrownBy(() -> migrateStream(STREAM))
        .hasMessageContaining("cannot finish the pending AWAIT_CHILD " + CHILD);
    migrateStream(CHILD);
    assertThat(
            assertFailure(requestCancellation(CHILD, "r", "complete"), ErrorCode.REJECTED)
                .getReason())
        .isEqualTo("NO_CANCELLATION_HANDLER");
    runActions(CHILD, "complete");

    waitForLog(STREAM, CHILD + " COMPLETED ['running']");
  }

  @Test
  void resetOfTheParentKeepsLinksAndReappliesOutcomes() {
    runActions(
        STREAM,
        "start %s TERMINATE note_running".formatted(CHILD),
        "start account/late TERMINATE note_late");
    waitForTasks(STREAM, "child:0:0", "child:0:2");
    runActions(STREAM, "note mistake");
    runActions(CHILD, "complete");
    waitForTasks(STREAM, "child:0:2");
    resetWorkflow(createReset(STREAM).setToPosition(0));
    runActions("account/late", "complete");

    waitForLog(STREAM, CHILD + " COMPLETED ['running']", "account/late COMPLETED ['late']");
  }

  @Test
  void resetClosesADiscardedChildOnlyAsTheOperatorSays() {
    runActions(STREAM, "note start");
    runActions(
        STREAM,
        "start %s REQUEST_CANCEL note_running".formatted(CHILD),
        "start account/kept TERMINATE note_running");
    waitForTasks(STREAM, "child:1:0", "child:1:2");
    assertThatThrownBy(() -> resetWorkflow(createReset(STREAM).setToPosition(0)))
        .hasMessageContaining("Pass --run child:1:0 or --skip child:1:0");
    resetWorkflow(
        createReset(STREAM).setToPosition(0).addRun("child:account").addSkip("child:1:2"));

    waitForLog(CHILD, "running", "compensated");
    waitForTasks(CHILD);
    runActions(STREAM, "complete");
    waitForTasks(STREAM);
    assertThat(getLog(STREAM)).containsExactly("start");
    assertThat(getStatus("account/kept")).isEqualTo(StreamStatus.STREAM_OPEN);
  }

  @Test
  void reopenedParentMustGiveUpTheChildrenThatItsCloseHasEnded() {
    startChild("TERMINATE");
    runActions(STREAM, "complete");
    waitForTasks(CHILD);

    assertThatThrownBy(
            () -> resetWorkflow(createReset(STREAM).setUndoClose(true).addRun("child:account")))
        .hasMessageContainingAll("Pass --skip child:0:0", "it will get no outcome");
    resetWorkflow(createReset(STREAM).setUndoClose(true).addSkip("child:account"));
    assertThat(getStatus(STREAM)).isEqualTo(StreamStatus.STREAM_OPEN);
  }

  @Test
  void resetRepeatsARefusedStartWithItsLink() {
    partition.deployVersions(
        assignVersion(1, FAMILY),
        assignVersion(
            2,
            AccountReleases.compileRelease(
                SECOND_SOURCE.replace("case \"note\"", "case \"other\""))));
    runActions(STREAM, "start %s TERMINATE note_retried,complete".formatted(CHILD));
    waitForLog(STREAM, CHILD + " START_FAILED note retried");
    partition.deployVersions(
        assignVersion(
            2,
            AccountReleases.compileRelease(
                SECOND_SOURCE.replace("case \"note\"", "case \"other\", \"note\""))));
    resetWorkflow(createReset(STREAM).setToPosition(0).setExact(true).addRun("child:0:0"));

    waitForLog(STREAM, CHILD + " COMPLETED ['retried']");
  }

  @Test
  void resetOfTheChildNeitherWithdrawsNorRepeatsItsOutcome() {
    startChild("TERMINATE");
    resetWorkflow(createReset(CHILD).setToPosition(0));
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getWorkflow().hasSignal(),
        request -> release.thenCompose(_ -> partition.execute(request)));
    runActions(CHILD, "note first", "complete");
    waitForTasks(CHILD, "signal:3:0");
    resetWorkflow(createReset(CHILD).setUndoClose(true));
    release.complete(true);
    runActions(CHILD, "note second", "complete");

    waitForTasks(CHILD);
    assertThat(getLog(STREAM)).containsExactly(CHILD + " COMPLETED ['running', 'first']");
  }

  @Test
  void firstCancellationRequestEndsTheRetriesOfEarlierEffectsOnly() {
    runActions(STREAM, "call booking");
    waitUntil(() -> listTasks(STREAM).getFirst().hasAttempts());
    assertThat(
            assertFailure(requestCancellation(STREAM, "declined", "late"), ErrorCode.REJECTED)
                .getFinal())
        .isTrue();
    SignalResponse accepted = await(requestCancellation(STREAM, "first", "call refund"));
    waitForLog(
        STREAM,
        "booking failed: A cancellation request ended the retries after: java.lang.IllegalStateException: attempt 1");
    waitUntil(() -> listTasks(STREAM).getFirst().hasAttempts());
    restartWorker();
    assertThat(await(requestCancellation(STREAM, "first", "call refund"))).isEqualTo(accepted);
    await(requestCancellation(STREAM, "second", "note again"));
    runActions(STREAM, "call later");
    waitUntil(() -> listTasks(STREAM).getLast().hasAttempts());

    // The refund keeps its backoff, and then its retries.
    Task refund = listTasks(STREAM).getFirst();
    assertThat(refund.getAttempts().getFailedCount()).isOne();
    await(
        worker.client.retryTask(
            RetryTaskRequest.newBuilder()
                .setStreamId(STREAM)
                .setTaskId(refund.getTaskId())
                .build()));
    waitUntil(() -> listTasks(STREAM).getFirst().getAttempts().getFailedCount() == 2);
    assertThat(getLog(STREAM)).hasSize(2);
  }

  @Test
  void startThatOnlyALaterVersionAcceptsWaitsForThatVersion() {
    ByteString narrow =
        AccountReleases.compileRelease(
            SOURCE.replace("startsOn = Run.class", "startsOn = Noted.class"));
    var type =
        StreamTypeDeployment.newBuilder()
            .addVersions(assignVersion(1, narrow))
            .addVersions(assignVersion(2, WITHOUT_HANDLERS));
    partition.deployVersions(assignVersion(1, narrow), assignVersion(2, WITHOUT_HANDLERS));
    restartWorker();
    runActions(STREAM, "note parent");
    partition.deployType(type.clone().setStartVersion(1), narrow);
    restartWorker();

    runActions(STREAM, "start %s TERMINATE note_running".formatted(CHILD));
    waitUntil(() -> listTasks(STREAM).stream().anyMatch(Task::hasAttempts));
    partition.deployType(type.clone().setStartVersion(2), WITHOUT_HANDLERS);

    waitForLog(CHILD, "running");
  }

  @Test
  void logicCanAskAnotherWorkflowToCancel() {
    startChild("TERMINATE");
    runActions(STREAM, "ask %s complete".formatted(CHILD), "ask account/absent complete");

    waitForLog(STREAM, CHILD + " COMPLETED ['running']");
    waitForTasks(STREAM);
    assertThat(partition.readRecords(CHILD).stream().map(StreamRecord::getKind))
        .startsWith(RecordKind.SIGNAL, RecordKind.CANCEL_REQUESTED, RecordKind.LINK_CLOSED);
  }

  private void startChild(String policy) {
    runActions(STREAM, "start %s %s note_running".formatted(CHILD, policy));
    waitForTasks(STREAM, "child:0:0");
  }

  private StreamStatus getStatus(String streamId) {
    return partition.getHead(streamId).getStatus();
  }

  private void resetWorkflow(ResetWorkflowRequest.Builder request) {
    await(worker.client.resetWorkflow(request.build()));
  }

  private CompletableFuture<SignalResponse> requestCancellation(
      String streamId, String requestId, String actions) {
    return worker.client.requestCancellation(streamId, requestId, actions);
  }

  private CompletableFuture<?> cancelTask(String streamId, String taskId) {
    return worker.client.cancelTask(
        CancelTaskRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(createRequestId())
            .setTaskId(taskId)
            .build());
  }
}
