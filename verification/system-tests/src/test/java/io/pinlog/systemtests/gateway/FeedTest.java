package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BatchRequest;
import io.pinlog.api.v1.ConsumerBatch;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupServiceGrpc;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PollGroupRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.Addresses;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.GroupConsumer;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Subscriptions from the latest record, server-sent events and consumer groups. */
@Timeout(180)
class FeedTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String GROUP_PATH = "/v1/consumer-groups/";

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setPartitionCount(4).addNodeArguments("--in-process-worker"));

  private final WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());
  private final ConsumerGroupClient groups = new ConsumerGroupClient(CLUSTER.getClient());
  private final HttpTester http = new HttpTester(CLUSTER.getCluster().getNode(0).getAddress());

  @BeforeAll
  static void deployCounter() {
    await(
        new DeployClient(CLUSTER.getClient()).deployRelease(Examples.getReleaseJar("counter-v1")));
  }

  @Test
  void changesStartAfterTheExistingRecords() throws Exception {
    long epoch = http.acquireStream("news/a");
    http.appendRecord("news/a", epoch, 0, "'data': 0").expectSuccess();
    JsonNode first = http.sendGet("/v1/changes?types=news&from=latest").expectSuccess();
    assertThat(first.get("changes")).isEmpty();

    http.appendRecord("news/a", epoch, 1, "'data': 1").expectSuccess();

    assertThat(
            http.sendGet(
                    "/v1/changes?from=latest&waitMs=30000&cursor=" + first.get("cursor").asText())
                .expectSuccess()
                .get("changes")
                .findValuesAsText("position"))
        .containsExactly("1");
    http.sendGet("/v1/changes?from=now").expectError(400, "INVALID_ARGUMENT", "earliest or latest");
  }

  @Test
  void eventsResumeAtTheLastIdAndEndWithTheDeletion() throws Exception {
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
        Stream<String> early = openEvents(client, "?from=latest", "")) {
      Iterator<String> earlyLines = early.iterator();
      assertThat(earlyLines.next()).isEqualTo("id: -1");
      await(addAmount("counter/events-1", "r0"));
      assertThat(earlyLines.next()).isEqualTo("id: 0");
      assertThat(earlyLines.next())
          .startsWith("data: {")
          .contains("\"requestId\":\"r0\"")
          .doesNotContain("caller");
      await(addAmount("counter/events-1", "r1"));

      try (Stream<String> resumed = openEvents(client, "?from=latest&upcast", "0");
          Stream<String> late = openEvents(client, "?from=latest", "")) {
        await(workflows.cancelWorkflow("counter/events-1", "r2", ""));
        assertThat(resumed.limit(5).toList())
            .satisfiesExactly(
                line -> assertThat(line).isEqualTo("id: 0"),
                line -> assertThat(line).isEqualTo("id: 1"),
                line -> assertThat(line).contains("\"events\":[{"),
                line -> assertThat(line).isEqualTo("id: 2"),
                line -> assertThat(line).contains("CANCELLED"));
        assertThat(late.limit(2).toList()).containsExactly("id: 1", "id: 2");
      }
      assertThat(runCommand("stream", "follow", "counter/events-1", "--from=1", "--limit=1"))
          .contains("\"r1\"")
          .doesNotContain("\"r2\"");
      http.sendGet("/v1/streams/counter/events-1/events?from=9")
          .expectError(400, "INVALID_ARGUMENT", "record count 3");
      await(new RetentionClient(CLUSTER.getClient()).deleteWorkflow("counter/events-1"));
      assertThat(String.join("\n", ImmutableList.copyOf(earlyLines)))
          .contains("event: failure\ndata: {\"code\":\"STREAM_DELETED\"");
    }
    http.sendGet("/v1/streams/counter/events-1/events?from=latest")
        .expectError(410, "STREAM_DELETED", "events-1");
  }

  @Test
  void streamWhoseKeyEndsWithEventsStaysReadable() throws Exception {
    http.appendRecord("log/a/events", http.acquireStream("log/a/events"), 0, "'data': 7")
        .expectSuccess();

    assertThat(http.sendGet("/v1/streams/log/a/events?from=0").expectSuccess().get("records"))
        .hasSize(1);
    http.sendGet("/v1/streams/log/b/events").expectError(404, "NOT_FOUND", "log/b/events");
  }

  @Test
  void leaseFencesItsFormerHolder() throws Exception {
    long epoch = http.acquireStream("ledger/a");
    http.appendRecord("ledger/a", epoch, 0, "'data': 0").expectSuccess();
    putGroup("fenced", "{'types': ['ledger'], 'from': 'latest', 'ackTimeoutMs': 3600000}")
        .expectSuccess();
    putGroup("fenced", "{'types': ['claim'], 'from': 'latest'}")
        .expectError(409, "CONFLICT", "other stream types");
    putGroup("fenced", "{'types': ['ledger']}").expectError(409, "CONFLICT", "another start");
    http.sendPost(GROUP_PATH + "absent/poll", "").expectError(404, "NOT_FOUND", "absent");
    updateBatch("fenced", "ack", "x").expectError(400, "INVALID_ARGUMENT", "receipt");
    assertThat(pollBatch("fenced", 0).get("changes")).isEmpty();

    // A poll whose client has left must not take the lease.
    http.sendRawText(
        "POST " + GROUP_PATH + "fenced/poll?waitMs=60000 HTTP/1.1\r\n\r\n", /* halfClose= */ true);
    http.appendRecord("ledger/a", epoch, 1, "'data': 1").expectSuccess();
    String released = pollBatch("fenced", 0).get("receipt").asText();
    http.appendRecord("ledger/a", epoch, 2, "'data': 2").expectSuccess();
    assertThat(pollBatch("fenced", 0).get("changes")).isEmpty();
    updateBatch("fenced", "extend", released).expectSuccess();
    runCommand("consumer-group", "update", "fenced", "--ack-timeout=1s");
    updateBatch("fenced", "release", released).expectSuccess();
    String expired = pollBatch("fenced", 0).get("receipt").asText();
    JsonNode batch = pollBatch("fenced", 60_000);

    assertThat(batch.get("changes").findValuesAsText("position")).containsExactly("1", "2");
    assertThat(batch.get("attempt").asInt()).isEqualTo(3);
    updateBatch("fenced", "ack", expired).expectError(409, "STALE_EPOCH", "fenced");
    runCommand("consumer-group", "ack", "fenced", batch.get("receipt").asText());
    updateBatch("fenced", "ack", batch.get("receipt").asText()).expectSuccess();
    assertThat(runCommand("consumer-group", "list")).containsPattern("fenced +ledger .*caught up");

    runCommand("consumer-group", "delete", "fenced");
    runCommand("consumer-group", "create", "fenced", "--types=ledger");
    assertThat(pollBatch("fenced", 60_000).get("changes")).hasSize(3);
    updateBatch("fenced", "ack", expired).expectError(404, "NOT_FOUND", "another group");
  }

  @Test
  void expiryAndDeletionWaitForTheGroup() throws Exception {
    RetentionClient retention = new RetentionClient(CLUSTER.getClient());
    groups.putGroup(createGroup("archiver").build());
    groups.putGroup(createGroup("bystander").setHoldsDeletions(false).build());
    await(addAmount("counter/held", "r0"));
    await(workflows.cancelWorkflow("counter/held", "r1", ""));
    assertThatThrownBy(
            () ->
                await(
                    new RetentionClient(CLUSTER.getClient().withTimeout(Duration.ofSeconds(3)))
                        .deleteWorkflow("counter/held")))
        .hasMessageContaining("consumer group archiver");
    runCommand("retention", "set", "counter", "--closed-after=1s");
    Awaitility.await()
        .atMost(TIMEOUT)
        .until(() -> await(retention.getPolicy("counter")).getProblem().contains("archiver"));

    ManagedChannel channel = Addresses.createChannelBuilder(http.address()).build();
    List<RecordKind> kinds = new ArrayList<>();
    try {
      var stub = ConsumerGroupServiceGrpc.newBlockingStub(channel);
      while (!kinds.contains(RecordKind.DELETED)) {
        ConsumerBatch batch =
            stub.pollBatch(
                PollGroupRequest.newBuilder().setName("archiver").setWaitMs(60_000).build());
        batch.getChangesList().stream()
            .filter(change -> change.getStreamId().equals("counter/held"))
            .forEach(change -> kinds.add(change.getRecord().getKind()));
        var _ =
            stub.acknowledgeBatch(
                BatchRequest.newBuilder()
                    .setName("archiver")
                    .setReceipt(batch.getReceipt())
                    .build());
      }
    } finally {
      channel.shutdownNow();
      await(retention.removePolicy("counter"));
      groups.deleteGroup("archiver");
    }
    // A slow test may repeat a batch.
    assertThat(kinds.stream().distinct())
        .containsExactly(RecordKind.SIGNAL, RecordKind.CANCELLED, RecordKind.DELETED);
  }

  @Test
  void consumersGetEveryRecordInOrderAcrossFailoversAndASplit() throws Exception {
    groups.putGroup(createGroup("workers").setHoldsDeletions(false).setAckTimeoutMs(1_000).build());
    Map<String, Long> sentCounts = new ConcurrentHashMap<>();
    Map<String, Long> processedCounts = new ConcurrentHashMap<>();
    Map<String, Long> acknowledgedCounts = new ConcurrentHashMap<>();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<?>> consumers = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        Random random = new Random(index);
        consumers.add(
            threads.submit(
                () -> runConsumer(random, isRunning, processedCounts, acknowledgedCounts)));
      }
      List<Runnable> faults =
          List.of(() -> restartLeader(1), () -> CLUSTER.splitPartition(2), () -> restartLeader(2));
      Random random = new Random(1);
      for (Runnable fault : faults) {
        Future<?> injection = threads.submit(fault);
        while (!injection.isDone()) {
          String streamId = "counter/load-" + random.nextInt(40);
          String requestId = "r" + sentCounts.merge(streamId, 1L, Long::sum);
          await(addAmount(streamId, requestId));
        }
        injection.get();
      }
      Awaitility.await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  consumers.stream().anyMatch(Future::isDone)
                      || groups.getGroup("workers").getPendingPartitionCount() == 0);
      isRunning.set(false);
      for (Future<?> consumer : consumers) {
        consumer.get();
      }
    } finally {
      isRunning.set(false);
      threads.close();
    }
    assertThat(processedCounts).isNotEmpty().isEqualTo(sentCounts);
  }

  /** Drops some batches. A batch must neither skip a record nor repeat an acknowledged one. */
  private boolean runConsumer(
      Random random,
      AtomicBoolean isRunning,
      Map<String, Long> processedCounts,
      Map<String, Long> acknowledgedCounts)
      throws InterruptedException {
    GroupConsumer consumer = groups.openConsumer("workers");
    while (isRunning.get()) {
      Map<String, Long> minPositions = Map.copyOf(acknowledgedCounts);
      ConsumerBatch batch = consumer.pollBatch(Duration.ofSeconds(random.nextInt(2)));
      if (batch.getChangesCount() == 0 || random.nextInt(20) == 0) {
        continue;
      }
      Map<String, Long> endPositions = new HashMap<>();
      for (StreamChange change : batch.getChangesList()) {
        String streamId = change.getStreamId();
        long position = change.getRecord().getPosition();
        if (streamId.startsWith("counter/load-")) {
          assertThat(position)
              .as(streamId)
              .isBetween(
                  minPositions.getOrDefault(streamId, 0L),
                  processedCounts.getOrDefault(streamId, 0L));
          processedCounts.merge(streamId, position + 1, Math::max);
          endPositions.put(streamId, position + 1);
        }
      }
      try {
        consumer.acknowledgeBatch(batch.getReceipt());
        endPositions.forEach((streamId, end) -> acknowledgedCounts.merge(streamId, end, Math::max));
      } catch (PinlogException e) {
        assertThat(e.getCode()).isIn(ErrorCode.STALE_EPOCH, ErrorCode.UNAVAILABLE);
      }
    }
    return true;
  }

  private static void restartLeader(int groupId) {
    LocalNode leader = CLUSTER.getCluster().findLeader(groupId).orElseThrow();
    leader.kill();
    leader.start();
    CLUSTER.getCluster().waitUntilHealthy();
  }

  private static ConsumerGroup.Builder createGroup(String name) {
    return ConsumerGroup.newBuilder().setName(name).addStreamTypes("counter").setFromLatest(true);
  }

  private Stream<String> openEvents(HttpClient client, String query, String lastId)
      throws Exception {
    var request =
        HttpRequest.newBuilder(
            URI.create("http://" + http.address() + "/v1/streams/counter/events-1/events" + query));
    if (!lastId.isEmpty()) {
      request.header("Last-Event-ID", lastId);
    }
    var response = client.send(request.build(), BodyHandlers.ofLines());
    assertThat(response.headers().firstValue("Content-Type")).hasValue("text/event-stream");
    return response.body().filter(line -> !line.isEmpty() && !line.equals(":"));
  }

  private HttpTester.Result putGroup(String name, String json) throws Exception {
    return http.sendRequest(
        "PUT", GROUP_PATH + name, BodyPublishers.ofString(json.replace('\'', '"'), UTF_8));
  }

  private JsonNode pollBatch(String name, int waitMs) throws Exception {
    return http.sendPost(GROUP_PATH + name + "/poll", "{'waitMs': " + waitMs + "}").expectSuccess();
  }

  private HttpTester.Result updateBatch(String name, String operation, String receipt)
      throws Exception {
    return http.sendPost(GROUP_PATH + name + "/" + operation, "{'receipt': '" + receipt + "'}");
  }

  private CompletableFuture<?> addAmount(String streamId, String requestId) {
    var add =
        Payload.newBuilder()
            .setType("Add")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8("{\"amount\": 1}"));
    return workflows.sendSignal(streamId, requestId, add.build());
  }

  private static String runCommand(String... arguments) {
    return CLUSTER.runCommand(arguments).requireSuccess().output();
  }
}
