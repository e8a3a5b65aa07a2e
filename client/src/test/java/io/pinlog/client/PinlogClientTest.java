package io.pinlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.BlobResponse;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.WorkflowRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PinlogClientTest {
  private static final int NO_LEADER = -1;
  private static final Request SIGNAL =
      Request.newBuilder()
          .setSlot(0)
          .setWorkflow(WorkflowRequest.newBuilder().setSignal(SignalRequest.getDefaultInstance()))
          .build();
  private static final Response REJECTION =
      Failures.createResponse(ErrorCode.REJECTED, "overdraft");

  private final List<ScriptedNode> nodes = new ArrayList<>();
  private volatile IntUnaryOperator leaderBySlot = slot -> 0;
  private PinlogClient client;

  @BeforeEach
  void startNodes() throws IOException {
    for (int index = 0; index < 3; index++) {
      ScriptedNode node = new ScriptedNode();
      node.handler = request -> completedFuture(answerAsReplica(node, request));
      nodes.add(node);
    }
    publishMap(1, createGroup(1, 0, Slots.COUNT, 1L, 2L, 3L));
    client = PinlogClient.connect(nodes.get(0).address);
    assertAnsweredBy(0, sendRequests(1));
  }

  @AfterEach
  void stopNodes() throws InterruptedException {
    client.close();
    for (ScriptedNode node : nodes) {
      node.stopNode();
    }
  }

  @Test
  void batchesConcurrentRequestsAndMatchesTheirResponses() {
    List<CompletableFuture<Response>> responses =
        IntStream.range(0, Slots.COUNT)
            .parallel()
            .mapToObj(slot -> client.execute(createRequest(slot)))
            .toList();
    assertAnsweredBy(0, responses);
    assertThat(nodes.get(0).batchCount).hasValueLessThan(Slots.COUNT / 2);
  }

  @Test
  void optionThatAnEarlierNodeWouldIgnoreIsSentOnlyAtItsLevel() {
    Request.Builder request = Request.newBuilder().setSlot(0);
    request.getDeployBuilder().getRolloutBuilder().getRollbackBuilder().setKeep(true);
    ScriptedNode node = nodes.get(0);
    node.requestCount.set(0);

    assertThatThrownBy(() -> Futures.await(client.execute(request.build())))
        .hasMessageContaining("RollbackOptions.keep: expected feature level 4");
    assertThat(node.requestCount).hasValue(0);

    nodes.forEach(each -> each.map = each.map.toBuilder().setVersion(2).setFeatureLevel(4).build());
    Futures.await(client.execute(request.build()));
    assertThat(node.requestCount).hasValue(1);
  }

  @Test
  void busyClientKeepsTheNodesBatchInterval() throws InterruptedException {
    ScriptedNode node = nodes.get(0);
    node.batchIntervalMs = 100;
    assertAnsweredBy(0, sendRequests(1));
    node.handler = request -> new CompletableFuture<>();
    sendRequests(200);
    await().until(() -> node.requestCount.get() >= 202);

    node.batchCount.set(0);
    long startNanos = System.nanoTime();
    for (int count = 0; count < 100; count++) {
      sendRequests(1);
      Thread.sleep(2);
    }
    await().until(() -> node.requestCount.get() >= 302);

    // Each interval may also have a ping.
    assertThat((long) node.batchCount.get())
        .isLessThanOrEqualTo(4 + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 50);
  }

  @Test
  void clientAboveItsMessageRateBatchesCallsAndStillFailsOver() throws InterruptedException {
    client.close();
    client = PinlogClient.newBuilder(nodes.get(0).address).setMessageRate(1).build();
    sendRequestsSlowly(100);

    nodes.get(0).batchCount.set(0);
    long startNanos = System.nanoTime();
    sendRequestsSlowly(100);
    assertThat((long) nodes.get(0).batchCount.get())
        .isLessThanOrEqualTo(2 + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 100);

    nodes.get(0).pauseNode();
    leaderBySlot = slot -> 1;
    assertAnsweredBy(1, sendRequests(10));
  }

  @Test
  void relaysThroughAReplicaOnlyWhileTheLeaderIsUnreachable() {
    ScriptedNode leader = nodes.get(0);
    AtomicInteger relayedCount = new AtomicInteger();
    nodes.get(2).relayHandler =
        request -> {
          relayedCount.incrementAndGet();
          return completedFuture(createSuccess(leader, request));
        };
    leader.pauseNode();

    assertAnsweredBy(0, sendRequests(100));
    assertThat(relayedCount).hasValue(100);
    assertThat(client.executeWithoutRelay(createRequest(0).toBuilder().setTimeoutMs(1_500).build()))
        .failsWithin(Duration.ofMinutes(1));
    assertThat(relayedCount).hasValue(100);

    leader.resumeNode();
    await()
        .until(
            () -> {
              relayedCount.set(0);
              assertAnsweredBy(0, sendRequests(10));
              return relayedCount.get() == 0;
            });
  }

  @Test
  void connectsToTheFollowersOfABusyGroupWithoutSendingRequests() {
    assertThat(nodes.get(2).openedStreamCount).hasValue(0);

    await()
        .until(
            () -> {
              assertAnsweredBy(0, sendRequests(20));
              return nodes.stream().allMatch(node -> node.openedStreamCount.get() == 1);
            });

    assertThat(nodes.get(2).requestCount).hasValue(0);
  }

  @Test
  void followsLeaderChange() {
    leaderBySlot = slot -> 2;
    assertAnsweredBy(2, sendRequests(100));
  }

  @Test
  void failsOverFromStoppedLeaderAndReturnsToIt() throws Exception {
    nodes.get(0).stopNode();
    leaderBySlot = slot -> 1;
    assertAnsweredBy(1, sendRequests(100));
    nodes.get(0).restartNode();
    leaderBySlot = slot -> 0;
    assertAnsweredBy(0, sendRequests(100));
  }

  @Test
  void resendsRequestsThatAPausedLeaderHolds() {
    nodes.get(0).pauseNode();
    List<CompletableFuture<Response>> responses = sendRequests(100);
    // Until the election, followers still name the paused node as their leader.
    await().until(() -> nodes.get(1).requestCount.get() > 2);
    leaderBySlot = slot -> 2;
    assertAnsweredBy(2, responses);
    nodes.get(0).resumeNode();
    leaderBySlot = slot -> 0;
    assertAnsweredBy(0, sendRequests(100));
  }

  @Test
  void replacesAStalledConnectionWhenLeadershipReturns() {
    nodes.get(0).stallOpenStreams();
    leaderBySlot = slot -> 1;
    assertAnsweredBy(1, sendRequests(100));

    leaderBySlot = slot -> 0;
    // Silence alone replaces a connection only after 10 s.
    assertAnsweredBy(
        0, List.of(client.withTimeout(Duration.ofSeconds(6)).execute(createRequest(0))));
  }

  @Test
  void replacesAProbeThatStalledBeforeLeadershipReturned() throws Exception {
    ScriptedNode node = nodes.get(0);
    node.stopNode();
    leaderBySlot = slot -> 1;
    assertAnsweredBy(1, sendRequests(1));
    node.stallNextStream();
    int streamCount = node.openedStreamCount.get();
    node.restartNode();
    // One report of the leader starts a probe, which gets no further ticks.
    AtomicInteger reportCount = new AtomicInteger();
    leaderBySlot = slot -> reportCount.getAndIncrement() == 0 ? 0 : 1;
    assertAnsweredBy(1, sendRequests(1));
    await().until(() -> node.openedStreamCount.get() > streamCount);
    Thread.sleep(1_200);

    leaderBySlot = slot -> 0;
    // Silence alone replaces a connection only after 10 s.
    assertAnsweredBy(
        0, List.of(client.withTimeout(Duration.ofSeconds(6)).execute(createRequest(0))));
  }

  @Test
  void keepsANewConnectionToALeaderThatAnswersSlowly() throws Exception {
    ScriptedNode node = nodes.get(0);
    node.stopNode();
    leaderBySlot = slot -> 1;
    assertAnsweredBy(1, sendRequests(1));
    node.pauseNode();
    node.restartNode();
    int streamCount = node.openedStreamCount.get();

    leaderBySlot = slot -> 0;
    List<CompletableFuture<Response>> responses = sendRequests(1);
    Thread.sleep(2_000);
    node.resumeNode();

    assertAnsweredBy(0, responses);
    assertThat(node.openedStreamCount).hasValue(streamCount + 1);
  }

  @Test
  void lateRejectionDoesNotFailACallWhoseRetrySucceeds() {
    CompletableFuture<Response> retryResponse = new CompletableFuture<>();
    CompletableFuture<Response> response = sendSignalToPausedLeader(retryResponse);
    deliverLateResponses();
    retryResponse.complete(createSuccess(nodes.get(1), SIGNAL));
    assertAnsweredBy(1, List.of(response));
  }

  @Test
  void rejectionIsReportedOnceEveryAttemptHasBeenRefused() {
    CompletableFuture<Response> retryResponse = new CompletableFuture<>();
    CompletableFuture<Response> response = sendSignalToPausedLeader(retryResponse);
    deliverLateResponses();
    retryResponse.complete(REJECTION);
    assertFailure(response, ErrorCode.REJECTED, "overdraft");
  }

  @Test
  void rejectionIsInconclusiveWhileAnEarlierAttemptCanExecute() {
    assertFailure(
        sendSignalToPausedLeader(completedFuture(REJECTION)),
        ErrorCode.UNAVAILABLE,
        "REJECTED: overdraft");
  }

  @Test
  void refusedDeletionIsInconclusiveWhileAnEarlierAttemptCanExecute() {
    Request.Builder deletion = Request.newBuilder().setSlot(0);
    deletion.getRetentionBuilder().getDeleteWorkflowBuilder().setStreamId("account/a");
    assertFailure(
        sendToPausedLeader(deletion.build(), completedFuture(REJECTION)),
        ErrorCode.UNAVAILABLE,
        "earlier attempt");
  }

  @Test
  void refusesIdsWithUnpairedSurrogates() {
    String text = "account/" + Character.MIN_HIGH_SURROGATE;
    Payload payload = Payload.getDefaultInstance();
    WorkflowClient workflows = new WorkflowClient(client);
    StoreClient store = new StoreClient(client);
    AppendRequest.Builder append = AppendRequest.newBuilder().setStreamId("log/a");
    append.addRecordsBuilder().setRequestId(text);

    for (CompletableFuture<?> call :
        List.of(
            workflows.sendSignal(text, "request", payload),
            workflows.sendSignal("account/a", text, payload),
            workflows.cancelWorkflow(text, "request", ""),
            workflows.getWorkflow(text),
            store.readStream(text, 0),
            store.appendRecords(append.build()))) {
      assertFailure(call.thenApply(result -> REJECTION), ErrorCode.INVALID_ARGUMENT, "surrogate");
    }
    Futures.await(workflows.getWorkflow("account/" + Character.toString(0x1F600)));
  }

  @Test
  void oldestRequestStaysFirstAfterAFailedProbe() {
    AtomicInteger oldestProbeCount = new AtomicInteger();
    leaderBySlot =
        slot -> {
          oldestProbeCount.addAndGet(slot == 0 ? 1 : 0);
          return 0;
        };
    nodes.get(0).pauseNode();
    List<CompletableFuture<Response>> responses = sendRequests(5_000);

    // At the end of the queue, the request would probe only once in 50 s.
    await().atMost(Duration.ofSeconds(25)).until(() -> oldestProbeCount.get() > 10);
    leaderBySlot = slot -> 2;
    assertAnsweredBy(2, responses);
  }

  @Test
  void doesNotResendSlowRequestToResponsiveNode() {
    ScriptedNode leader = nodes.get(0);
    CompletableFuture<Response> slowResponse = new CompletableFuture<>();
    leader.handler = request -> slowResponse;
    leader.requestCount.set(0);
    leader.batchCount.set(0);
    List<CompletableFuture<Response>> responses = sendRequests(1);
    // 15 pings take three times as long as the silence after which a request is sent again.
    await().atMost(Duration.ofSeconds(25)).until(() -> leader.batchCount.get() > 15);
    slowResponse.complete(answerAsReplica(leader, createRequest(0)));
    assertAnsweredBy(0, responses);
    assertThat(leader.requestCount).hasValue(1);
  }

  @Test
  void sendsTheBacklogToAnAnnouncedLeaderBeforeItsFirstAnswer() throws InterruptedException {
    ScriptedNode successor = nodes.get(1);
    CompletableFuture<Boolean> execution = new CompletableFuture<>();
    successor.handler = request -> execution.thenApply(done -> createSuccess(successor, request));
    nodes.get(0).stopNode();
    // Probes alone would take minutes to send these.
    List<CompletableFuture<Response>> responses = sendRequests(2_000);
    successor.announcedGroupIds = List.of(1);
    await().until(() -> successor.requestCount.get() >= responses.size());
    execution.complete(true);
    assertAnsweredBy(1, responses);
  }

  @Test
  void takesSentCallsFromAFormerLeaderThatAnswersOnlyPings() {
    nodes.get(0).handler = request -> new CompletableFuture<>();
    nodes.get(0).requestCount.set(0);
    leaderBySlot = slot -> 1;
    List<CompletableFuture<Response>> responses = sendRequests(10);
    await().until(() -> nodes.get(0).requestCount.get() == responses.size());

    nodes.get(1).announcedGroupIds = List.of(1);
    // Further requests make the group busy, so that the client pings its followers.
    await().until(() -> !sendRequests(20).isEmpty() && nodes.get(1).requestCount.get() > 0);

    assertAnsweredBy(1, responses);
  }

  @Test
  void leaseRequestWaitsForTheFormerLeader() {
    ScriptedNode former = nodes.get(0);
    CompletableFuture<Response> leases = new CompletableFuture<>();
    former.handler = request -> request.hasEffect() ? leases : new CompletableFuture<>();
    former.requestCount.set(0);
    leaderBySlot = slot -> 1;
    Request.Builder request = Request.newBuilder().setSlot(0);
    request.getEffectBuilder().getLeaseBuilder().setWorker("broker-1");
    CompletableFuture<Response> response = client.execute(request.build());
    List<CompletableFuture<Response>> laterResponses = sendRequests(10);
    await().until(() -> former.requestCount.get() == 1 + laterResponses.size());

    nodes.get(1).announcedGroupIds = List.of(1);
    await().until(() -> !sendRequests(20).isEmpty() && nodes.get(1).requestCount.get() > 0);
    assertAnsweredBy(1, laterResponses);

    leases.complete(createSuccess(former, request.build()));
    assertAnsweredBy(0, List.of(response));
  }

  @Test
  void doesNotResendToALeaderThatWasOnlySilent() {
    ScriptedNode leader = nodes.get(0);
    CompletableFuture<Boolean> execution = new CompletableFuture<>();
    leader.handler = request -> execution.thenApply(done -> createSuccess(leader, request));
    leader.requestCount.set(0);
    leader.pauseNode();
    List<CompletableFuture<Response>> responses = sendRequests(100);
    // The followers are probed only after the client has routed the calls again.
    await().until(() -> nodes.get(1).requestCount.get() > 2);
    leader.resumeNode();
    leader.batchCount.set(0);
    await().atMost(Duration.ofSeconds(25)).until(() -> leader.batchCount.get() > 15);
    execution.complete(true);
    assertAnsweredBy(0, responses);
    assertThat(leader.requestCount).hasValue(100);
  }

  @Test
  void electionCausesNoRetryStorm() {
    int count = 10_000;
    leaderBySlot = slot -> NO_LEADER;
    List<CompletableFuture<Response>> responses = sendRequests(count);
    await().pollDelay(Duration.ofSeconds(1)).until(() -> nodes.get(1).requestCount.get() > 10);
    leaderBySlot = slot -> 1;
    assertAnsweredBy(1, responses);
    assertThat(nodes.stream().mapToInt(node -> node.requestCount.get()).sum())
        .isLessThan(3 * count);
  }

  @Test
  void refreshesMapAfterSplitToUnknownNode() throws IOException {
    ScriptedNode added = new ScriptedNode();
    nodes.add(added);
    added.handler = request -> completedFuture(createSuccess(added, request));
    leaderBySlot = slot -> slot < 100 ? NO_LEADER : 0;
    publishMap(2, createGroup(2, 0, 100, 4L), createGroup(1, 100, Slots.COUNT, 1L, 2L, 3L));
    assertAnsweredBy(3, sendRequests(100));
  }

  @Test
  void reroutesRequestThatIsRefusedAfterTheMapChanged() {
    CompletableFuture<Response> refusal = new CompletableFuture<>();
    nodes.get(0).handler = request -> refusal;
    List<CompletableFuture<Response>> responses = sendRequests(1);
    leaderBySlot = slot -> 2;
    publishMap(2, createGroup(2, 0, 100, 3L), createGroup(1, 100, Slots.COUNT, 1L));
    Futures.await(client.getClusterMap());
    refusal.complete(Failures.createResponse(ErrorCode.NOT_LEADER, "split"));
    assertAnsweredBy(2, responses);
  }

  @Test
  void usesSuggestedLeaderWithoutContactingThePreviousOne() {
    leaderBySlot = slot -> 2;
    client.suggestLeader(1, nodes.get(2).address);
    // The map is applied on the same event loop, and therefore after the suggestion.
    Futures.await(client.getClusterMap());
    nodes.get(0).requestCount.set(0);
    assertAnsweredBy(2, sendRequests(10));
    assertThat(nodes.get(0).requestCount).hasValue(0);
  }

  @Test
  void retriesOverloadedAndUnavailableButNoOtherFailure() {
    List<ErrorCode> codes =
        List.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.STALE_EPOCH);
    failRequests(attempt -> codes.get(attempt - 1).getNumber());
    assertFailure(client.execute(createRequest(0)), ErrorCode.STALE_EPOCH, "attempt 3");
  }

  @Test
  void timeoutIsOverloadedOnlyIfNoAttemptCanHaveExecuted() {
    Duration timeout = Duration.ofSeconds(1);
    failRequests(attempt -> ErrorCode.OVERLOADED_VALUE);
    assertFailure(client.execute(createRequest(0), timeout), ErrorCode.OVERLOADED, "timed out");
    failRequests(
        attempt -> attempt == 1 ? ErrorCode.UNAVAILABLE_VALUE : ErrorCode.OVERLOADED_VALUE);
    assertFailure(client.execute(createRequest(0), timeout), ErrorCode.UNAVAILABLE, "timed out");
  }

  @Test
  void failureIsDiskFullOnlyIfNoAttemptCanHaveExecuted() {
    failRequests(attempt -> ErrorCode.DISK_FULL_VALUE);
    assertFailure(client.execute(createRequest(0)), ErrorCode.DISK_FULL, "");

    failRequests(attempt -> attempt == 1 ? ErrorCode.UNAVAILABLE_VALUE : ErrorCode.DISK_FULL_VALUE);
    assertFailure(client.execute(createRequest(0)), ErrorCode.UNAVAILABLE, "earlier attempt");
  }

  @Test
  void unansweredRequestTimesOut() {
    nodes.get(0).handler = request -> new CompletableFuture<>();
    assertFailure(
        client.execute(createRequest(0), Duration.ofMillis(200)),
        ErrorCode.UNAVAILABLE,
        nodes.get(0).address);
  }

  @Test
  void timeoutOnAReachableNodeKeepsTheEarlierFailureAndReportsNoSilence() {
    ScriptedNode node = nodes.get(0);
    node.handler =
        request ->
            node.requestCount.get() == 1
                ? completedFuture(Failures.createResponse(ErrorCode.UNAVAILABLE, "no quorum"))
                : new CompletableFuture<>();

    // On a starved machine, the node can really miss its pings.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              node.requestCount.set(0);
              assertThatThrownBy(
                      () -> Futures.await(client.execute(createRequest(0), Duration.ofMillis(500))))
                  .hasMessageContainingAll("has not completed", "no quorum")
                  .hasMessageNotContaining("did not respond");
            });
  }

  @Test
  void boundsPendingRequestsAndFailsThemOnClose() {
    nodes.get(0).handler = request -> new CompletableFuture<>();
    client.close();
    client = PinlogClient.newBuilder(nodes.get(0).address).setMaxInFlightRequests(5).build();
    List<CompletableFuture<Response>> responses = sendRequests(5);
    assertFailure(client.execute(createRequest(0)), ErrorCode.OVERLOADED, "maxInFlightRequests");
    client.close();
    responses.forEach(response -> assertFailure(response, ErrorCode.UNAVAILABLE, "closed"));
    assertFailure(client.execute(createRequest(0)), ErrorCode.UNAVAILABLE, "closed");
  }

  @Test
  void finishedRequestDoesNotCountAsInFlightInItsCallback() {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    nodes.get(0).handler = request -> answer;
    client.close();
    client = PinlogClient.newBuilder(nodes.get(0).address).setMaxInFlightRequests(1).build();
    CompletableFuture<Response> chained =
        client.execute(createRequest(0)).thenCompose(first -> client.execute(createRequest(0)));
    answer.complete(answerAsReplica(nodes.get(0), createRequest(0)));
    assertAnsweredBy(0, List.of(chained));
  }

  @Test
  void cancelledRequestDoesNotCountAsInFlight() {
    nodes.get(0).pauseNode();
    client.close();
    client = PinlogClient.newBuilder(nodes.get(0).address).setMaxInFlightRequests(1).build();
    assertThat(client.execute(createRequest(0)).cancel(false)).isTrue();
    List<CompletableFuture<Response>> responses = sendRequests(1);
    nodes.get(0).resumeNode();
    assertAnsweredBy(0, responses);
  }

  @Test
  void buildsChannelForHostWithUnderscore() {
    // An idle channel resolves no name.
    assertThat(Addresses.createChannelBuilder("db_1:7400").build().shutdownNow().authority())
        .isEqualTo("db_1:7400");
  }

  @Test
  void splitsLargeRequestsAcrossMessagesAndRefusesOversizedOne() {
    ByteString data = ByteString.copyFrom(new byte[Protocol.MAX_APPEND_BYTES]);
    List<CompletableFuture<Response>> responses =
        IntStream.range(0, 4).mapToObj(slot -> client.execute(createRequest(slot, data))).toList();
    assertFailure(
        client.execute(createRequest(0, data.concat(data))), ErrorCode.LIMIT_EXCEEDED, "bytes");
    assertFailure(client.execute(createRequest(Slots.COUNT)), ErrorCode.INVALID_ARGUMENT, "slot");
    assertAnsweredBy(0, responses);
  }

  @Test
  void skipsStoppedSeedAndNamesItWhenNoneIsLeft() throws InterruptedException {
    String stopped = nodes.get(2).address;
    nodes.get(2).stopNode();
    assertFailure(client.executeOnNode(stopped, createRequest(0)), ErrorCode.UNAVAILABLE, stopped);
    try (PinlogClient other = PinlogClient.connect(stopped + ", " + nodes.get(1).address)) {
      assertAnsweredBy(0, List.of(other.execute(createRequest(0))));
    }
    try (PinlogClient other =
        PinlogClient.newBuilder(stopped).setConnectTimeout(Duration.ofSeconds(1)).build()) {
      assertFailure(other.execute(createRequest(0)), ErrorCode.UNAVAILABLE, stopped);
    }
  }

  @Test
  void connectTimeoutDoesNotExpireBeforeEverySeedWasTried() throws InterruptedException {
    nodes.get(1).stopNode();
    nodes.get(2).stopNode();
    String seeds =
        String.join(",", nodes.get(2).address, nodes.get(1).address, nodes.get(0).address);
    try (PinlogClient other =
        PinlogClient.newBuilder(seeds).setConnectTimeout(Duration.ZERO).build()) {
      assertAnsweredBy(0, List.of(other.execute(createRequest(0))));
    }
  }

  /** Node 0 will reject the signal. Returns once another node has received the retry. */
  private CompletableFuture<Response> sendSignalToPausedLeader(
      CompletableFuture<Response> retryResponse) {
    return sendToPausedLeader(SIGNAL, retryResponse);
  }

  private CompletableFuture<Response> sendToPausedLeader(
      Request sent, CompletableFuture<Response> retryResponse) {
    CompletableFuture<Boolean> retryReceived = new CompletableFuture<>();
    for (ScriptedNode node : nodes.subList(1, nodes.size())) {
      node.handler =
          request -> {
            retryReceived.complete(true);
            return retryResponse;
          };
    }
    nodes.get(0).handler =
        request ->
            completedFuture(
                request.hasWorkflow() ? REJECTION : createSuccess(nodes.get(0), request));
    nodes.get(0).pauseNode();
    CompletableFuture<Response> response = client.execute(sent);
    retryReceived.join();
    return response;
  }

  private void deliverLateResponses() {
    nodes.get(0).resumeNode();
    Futures.await(
        client.executeOnNode(nodes.get(0).address, createRequest(0), Duration.ofMinutes(1)));
  }

  private void failRequests(IntUnaryOperator codeByAttempt) {
    ScriptedNode leader = nodes.get(0);
    leader.requestCount.set(0);
    leader.handler =
        request -> {
          int attempt = leader.requestCount.get();
          ErrorCode code = ErrorCode.forNumber(codeByAttempt.applyAsInt(attempt));
          return completedFuture(Failures.createResponse(code, "attempt " + attempt));
        };
  }

  private Response answerAsReplica(ScriptedNode node, Request request) {
    int leaderIndex = leaderBySlot.applyAsInt(request.getSlot());
    String leaderAddress = leaderIndex == NO_LEADER ? "" : nodes.get(leaderIndex).address;
    if (leaderAddress.equals(node.address)) {
      return createSuccess(node, request);
    }
    return Response.newBuilder()
        .setFailure(
            Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setLeaderAddress(leaderAddress))
        .build();
  }

  /** The response identifies the node and echoes the request's slot. */
  private static Response createSuccess(ScriptedNode node, Request request) {
    return Response.newBuilder()
        .setBlob(BlobResponse.newBuilder().setAddress(node.address).setTotalSize(request.getSlot()))
        .build();
  }

  private void publishMap(long version, GroupInfo... groups) {
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setClusterId("test")
            .setVersion(version)
            .addAllGroups(List.of(groups));
    for (ScriptedNode node : nodes) {
      map.addNodes(
          NodeInfo.newBuilder().setNodeId(map.getNodesCount() + 1L).setAddress(node.address));
    }
    nodes.forEach(node -> node.map = map.build());
  }

  private static GroupInfo createGroup(int groupId, int start, int end, Long... nodeIds) {
    return GroupInfo.newBuilder()
        .setGroupId(groupId)
        .setSlots(Slots.createRange(start, end))
        .addAllReplicaNodeIds(List.of(nodeIds))
        .build();
  }

  private List<CompletableFuture<Response>> sendRequests(int count) {
    return IntStream.range(0, count).mapToObj(slot -> client.execute(createRequest(slot))).toList();
  }

  private void sendRequestsSlowly(int count) throws InterruptedException {
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int slot = 0; slot < count; slot++) {
      responses.add(client.execute(createRequest(slot)));
      Thread.sleep(4);
    }
    assertAnsweredBy(0, responses);
  }

  private static Request createRequest(int slot) {
    return createRequest(slot, ByteString.EMPTY);
  }

  private static Request createRequest(int slot, ByteString data) {
    return Request.newBuilder()
        .setSlot(slot)
        .setBlob(BlobRequest.newBuilder().setRelease(data))
        .build();
  }

  private void assertAnsweredBy(int nodeIndex, List<CompletableFuture<Response>> responses) {
    for (int slot = 0; slot < responses.size(); slot++) {
      assertThat(Futures.await(responses.get(slot)).getBlob())
          .isEqualTo(createSuccess(nodes.get(nodeIndex), createRequest(slot)).getBlob());
    }
  }

  private static void assertFailure(
      CompletableFuture<Response> response, ErrorCode code, String messagePart) {
    PinlogException error =
        catchThrowableOfType(PinlogException.class, () -> Futures.await(response));
    assertThat(error).hasMessageContaining(messagePart);
    assertThat(error.getCode()).isEqualTo(code);
  }
}
