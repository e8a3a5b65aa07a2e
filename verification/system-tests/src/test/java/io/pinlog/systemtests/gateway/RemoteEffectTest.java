package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.CompleteEffectResponse;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectServiceGrpc;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PollEffectsRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.EffectClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Remote effects and rate limits on three nodes: each interface, each repair, and faults. */
@Timeout(240)
class RemoteEffectTest {
  private static final Duration WAIT = Duration.ofSeconds(90);
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      @Workflow(type = "TYPE", version = 1, startsOn = Job.Start.class)
      public final class Job implements Logic<Job.State, Job.Event> {
        public record State(List<String> results) {}
        public record Work(String text) {}
        public sealed interface Event {}
        public record Start(int count) implements Event {}
        @Internal public record Done(String text) implements Event {}
        public State createInitialState() { return new State(List.of()); }
        // MIGRATION
        public State applyEvent(State state, Event event, Context context) {
          if (event instanceof Start start) {
            for (int index = 0; index < start.count(); index++) context.scheduleEffect("process", new Work("w" + index));
            return state;
          }
          String text = ((Done) event).text();
          if (text.equals("poison")) throw new IllegalStateException(text);
          List<String> results = new ArrayList<>(state.results());
          results.add(text);
          return new State(results);
        }
        @Effect(type = "TYPE", name = "process", initialBackoffMs = 10, maxBackoffMs = 10, POLICY)
        public static final class Handler implements RemoteEffectHandler<Work, Done> {
          // RUN
          public Done createFailureEvent(Work request, String message) { return new Done("failed: " + message); }
        }
      }
      """;
  private static final String LONG_LEASES = "timeoutMs = 3_600_000";

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setPartitionCount(4).addNodeArguments("--in-process-worker"));

  @TempDir Path directory;
  private final HttpTester http = new HttpTester(CLUSTER.getCluster().getNode(0).getAddress());
  private final WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());

  @Test
  void eachInterfaceRunsTheFreightExample() throws Exception {
    await(
        new DeployClient(CLUSTER.getClient()).deployRelease(Examples.getReleaseJar("freight-v4")));
    String path = "/v1/effects/leg/clear-customs";
    assertThat(http.sendPost(path + "/poll", "{'waitMs': 0}").expectSuccess().get("effects"))
        .isEmpty();
    http.sendPost("/v1/effects/leg/customs/poll", "{}").expectError(404, "NOT_FOUND", "found none");
    http.sendPost("/v1/effects/leg/reserve-leg/poll", "{}")
        .expectError(404, "NOT_FOUND", "runs in the cluster");
    http.sendPost(path + "/poll", "{'maxCount': 101}")
        .expectError(400, "INVALID_ARGUMENT", "maxCount");
    http.sendPost(path + "/heartbeat", "{'leaseToken': 'x'}")
        .expectError(400, "INVALID_ARGUMENT", "leaseToken");
    sendSignal(
        "leg/a",
        "LegOrdered",
        "{'transportId': 'transport/a', 'origin': 'Kiel', 'destination': 'Basel'}");
    sendSignal("leg/a", "CustomsRequested", "{'goods': 'watches'}");

    JsonNode first =
        http.sendPost(path + "/poll", "{'worker': 'broker'}").expectSuccess().at("/effects/0");
    assertThat(first.at("/data/goods").asText()).isEqualTo("watches");
    String lease = "'leaseToken': '" + first.get("leaseToken").asText() + "'";
    JsonNode heartbeat =
        http.sendPost(
                path + "/heartbeat",
                "{" + lease + ", 'extendMs': 86400000, 'progress': {'page': 2}}")
            .expectSuccess();
    assertThat(heartbeat.get("leaseMs").asLong()).isBetween(86_000_000L, 86_400_000L);
    assertThat(runCommand("workflow", "query", "leg/a")).contains("leased by broker until");
    http.sendPost(path + "/complete", "{" + lease + "}")
        .expectError(400, "INVALID_ARGUMENT", "neither");
    for (String event :
        List.of(
            "'type': 'Arrived', 'schemaVersion': 1, 'data': {}",
            "'type': 'CustomsCleared', 'schemaVersion': 2, 'data': {'reference': 'MRN-7'}",
            "'type': 'CustomsCleared', 'schemaVersion': 1, 'data': {'mrn': 'MRN-7'}")) {
      http.sendPost(path + "/complete", "{" + lease + ", " + event + "}")
          .expectError(400, "INVALID_ARGUMENT", "CustomsCleared");
    }
    for (int count = 0; count < 2; count++) {
      JsonNode failure =
          http.sendPost(path + "/fail", "{" + lease + ", 'message': 'down', 'retryAfterMs': 0}")
              .expectSuccess();
      assertThat(failure.get("willRetry").asBoolean()).isTrue();
    }
    JsonNode fenced =
        http.sendPost(path + "/complete", "{" + lease + ", 'noEvent': true}")
            .expectError(409, "CONFLICT", "leg/a");
    assertThat(fenced.get("reason").asText()).isEqualTo("LEASE_LOST");

    ManagedChannel channel = Addresses.createChannelBuilder(http.address()).build();
    try {
      var service = EffectServiceGrpc.newBlockingStub(channel);
      EffectName name = EffectRequests.createName("leg", "clear-customs");
      LeasedEffect second =
          service
              .pollEffects(
                  PollEffectsRequest.newBuilder().setEffect(name).setWaitMs(60_000).build())
              .getEffects(0);
      assertThat(second.getAttempt()).isEqualTo(2);
      assertThat(second.getProgress().toStringUtf8()).isEqualTo("{\"page\": 2}");
      assertThat(second.getIdempotencyKey()).isEqualTo(first.get("idempotencyKey").asText());
      String token = second.getLeaseToken();
      String[] completion = {
        "effect",
        "complete",
        "leg",
        "clear-customs",
        token,
        "CustomsCleared",
        "{\"reference\": \"MRN-7\"}"
      };
      assertThat(runCommand(completion)).contains("at position").isEqualTo(runCommand(completion));
      assertThat(getState("leg/a")).contains("cleared as MRN-7");
      var other =
          CompleteEffectRequest.newBuilder().setEffect(name).setLeaseToken(token).setNoEvent(true);
      assertThatThrownBy(() -> service.completeEffect(other.build()))
          .hasMessageContaining("another outcome");
      assertThat(service.getEffectStatus(name).getMaxAttemptsPerSecond()).isEqualTo(20);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void pollWhoseCallerHasLeftTakesNoLease() throws Exception {
    EffectClient effects = deploySource("left", createSource("left", LONG_LEASES));
    HostAndPort node = HostAndPort.fromString(http.address());
    try (Socket socket = new Socket(node.getHost(), node.getPort())) {
      String poll =
          "POST /v1/effects/left/process/poll?waitMs=60000 HTTP/1.1\r\nHost: %s\r\n\r\n"
              .formatted(node);
      socket.getOutputStream().write(poll.getBytes(UTF_8));
      waitUntil(() -> await(effects.getStatus()).getWaitingPollCount() == 1);
    }
    startJob("left/a", 1);
    waitUntil(() -> await(effects.getStatus()).getWaitingPollCount() == 0);

    assertThat(pollEffects(effects, 1).getFirst().getAttempt()).isEqualTo(1);
  }

  @Test
  void leasesAndQueuesSurviveRolloutsAndRepairs() throws Exception {
    String source = createSource("repair", LONG_LEASES);
    EffectClient effects = deploySource("repair", source);
    startJob("repair/a", 5);
    List<LeasedEffect> leases = pollEffects(effects, 4);

    // A result that the logic cannot apply parks the workflow, which keeps later results too.
    assertThat(completeEffect(effects, leases.get(0), "poison").hasPosition()).isFalse();
    assertThat(completeEffect(effects, leases.get(1), "parked").hasPosition()).isFalse();
    assertThat(await(effects.pollEffects("test", 1, Duration.ofSeconds(1)))).isEmpty();
    String fixed = source.replace("\"poison\"", "\"other\"");
    await(new DeployClient(CLUSTER.getClient()).deployTakeover(compileJar(fixed)));
    runCommand("finalize", "repair");
    waitUntil(() -> listTasks("repair/a").size() == 3);
    assertThat(completeEffect(effects, leases.get(1), "parked").hasPosition()).isTrue();

    String second =
        fixed
            .replace("version = 1", "version = 2")
            .replace(
                "// MIGRATION",
                "@Migration(from = 1) static State migrate(State state) { return state; }");
    deploySource("repair", second);
    runCommand("workflow", "migrate", "repair", "--from", "1", "--to", "2");
    assertThat(completeEffect(effects, leases.get(2), "migrated").hasPosition()).isTrue();

    // A local handler takes the queued effect without any poll, and leaves the lease alone.
    waitUntil(() -> listTasks("repair/a").stream().anyMatch(Tasks::isQueued));
    deploySource("repair", makeLocal(second.replace("version = 2", "version = 3"), "\"local\""));
    waitUntil(() -> listTasks("repair/a").size() == 1);
    assertThat(getState("repair/a")).contains("poison", "parked", "migrated", "local");
    runCommand("rollback", "repair");
    await(effects.sendHeartbeat(leases.get(3).getLeaseToken()));

    startJob("repair/b", 0);
    startJob("repair/b", 2);
    LeasedEffect discarded = pollEffects(effects, 1).getFirst();
    runCommand("workflow", "reset", "repair/b", "--to", "0");
    assertLeaseLost(() -> completeEffect(effects, discarded, "discarded"));
    assertThat(await(effects.pollEffects("test", 1, Duration.ofSeconds(1)))).isEmpty();

    await(workflows.cancelWorkflow("repair/a", "cancel", ""));
    assertThat(completeEffect(effects, leases.get(3), "closed").hasPosition()).isTrue();
    runCommand("workflow", "delete", "repair/a", "--yes");
    assertLeaseLost(() -> completeEffect(effects, leases.get(3), "closed"));
  }

  @Test
  void restoredClusterHonorsOnlyTheLeasesInItsBackup() throws Exception {
    EffectClient effects = deploySource("backup", createSource("backup", LONG_LEASES));
    startJob("backup/a", 2);
    LeasedEffect earlier = pollEffects(effects, 1).getFirst();
    waitUntil(() -> listTasks("backup/a").stream().anyMatch(Tasks::isQueued));
    String backup = directory.resolve("backup").toString();
    runCommand("backup", "create", backup);
    LeasedEffect later = pollEffects(effects, 1).getFirst();

    LocalClusterOptions options =
        new LocalClusterOptions(directory.resolve("restored"))
            .setNodeCount(1)
            .setPartitionCount(8)
            .setSmallJvms(true)
            .addNodeArguments("--in-process-worker");
    try (LocalCluster restored = LocalCluster.start(options);
        PinlogClient client = restored.connectClient()) {
      runCommand("backup", "restore", backup, "--address", restored.getAddresses());
      EffectClient successor = new EffectClient(client, "backup", "process");
      LeasedEffect repeated = pollEffects(successor, 1).getFirst();
      assertThat(repeated.getIdempotencyKey()).isEqualTo(later.getIdempotencyKey());
      assertLeaseLost(() -> completeEffect(successor, later, "later"));
      assertThat(completeEffect(successor, earlier, "earlier").hasPosition()).isTrue();
      assertThat(completeEffect(successor, repeated, "repeated").hasPosition()).isTrue();
    }
  }

  /** The bound is on the whole duration, so a slow machine cannot fail it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rateLimitHoldsAcrossNodes(boolean isRemote) throws Exception {
    String type = isRemote ? "remote-rate" : "local-rate";
    String source = createSource(type, LONG_LEASES + ", maxAttemptsPerSecond = 20");
    EffectClient effects = deploySource(type, isRemote ? source : makeLocal(source, "\"local\""));
    long startNanos = System.nanoTime();
    IntStream.range(0, 16).forEach(index -> startJob(type + "/" + index, 5));
    if (isRemote) {
      pollEffects(effects, 80);
    } else {
      IntStream.range(0, 16)
          .forEach(index -> waitUntil(() -> listTasks(type + "/" + index).isEmpty()));
    }
    // The burst is 3 attempts.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(77 * 50));
  }

  /**
   * Services outlive their leases and fail attempts, while nodes are killed and paused and a
   * partition splits. Each history must hold exactly the completions that were acknowledged.
   */
  @Test
  void eachEffectHasTheOneAcknowledgedOutcomeUnderFaults() throws Exception {
    EffectClient effects =
        deploySource(
            "faults", createSource("faults", "heartbeatTimeoutMs = 1_000, maxAttempts = 1_000"));
    Set<String> attempts = ConcurrentHashMap.newKeySet();
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    AtomicInteger fencedCount = new AtomicInteger();
    AtomicBoolean isStopped = new AtomicBoolean();
    List<Future<?>> services = new ArrayList<>();
    List<String> streamIds = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 16; index++) {
        Random random = new Random(index);
        services.add(
            threads.submit(
                () -> {
                  while (!isStopped.get()) {
                    for (LeasedEffect lease :
                        retryRequest(
                            () -> await(effects.pollEffects("test", 2, Duration.ofSeconds(1))))) {
                      String text =
                          "%s %s %d"
                              .formatted(
                                  lease.getStreamId(), lease.getTaskId(), lease.getAttempt());
                      assertThat(attempts.add(text)).as("one lease for %s", text).isTrue();
                      try {
                        if (runAttempt(effects, lease, text, random)) {
                          acknowledged.add(text);
                        }
                      } catch (PinlogException e) {
                        assertThat(EffectClient.isLeaseLost(e)).as("%s", e).isTrue();
                        fencedCount.incrementAndGet();
                      }
                    }
                  }
                  return null;
                }));
      }
      try {
        for (int round = 0; round < 4; round++) {
          for (int count = 0; count < 20; count++) {
            streamIds.add("faults/" + streamIds.size());
            startJob(streamIds.getLast(), 5);
          }
          injectFault(round);
        }
        streamIds.forEach(streamId -> waitUntil(() -> listTasks(streamId).isEmpty()));
      } finally {
        isStopped.set(true);
      }
    }
    services.forEach(Futures::await);

    List<String> applied = new ArrayList<>();
    for (String streamId : streamIds) {
      new ObjectMapper()
          .readTree(getState(streamId))
          .get("results")
          .forEach(result -> applied.add(result.asText()));
    }
    assertThat(applied)
        .hasSize(5 * streamIds.size())
        .containsExactlyInAnyOrderElementsOf(acknowledged);
    assertThat(fencedCount).hasPositiveValue();
  }

  /** Returns whether the attempt has completed its effect. */
  private static boolean runAttempt(
      EffectClient effects, LeasedEffect lease, String text, Random random)
      throws InterruptedException {
    switch (random.nextInt(10)) {
      case 0 -> Thread.sleep(random.nextInt(900, 1_500));
      case 1 -> retryRequest(() -> await(effects.sendHeartbeat(lease.getLeaseToken())));
      case 2 -> {
        retryRequest(() -> await(effects.failEffect(lease.getLeaseToken(), "down")));
        return false;
      }
      default -> Thread.sleep(random.nextInt(100));
    }
    return retryRequest(() -> completeEffect(effects, lease, text)).hasPosition();
  }

  private static void injectFault(int round) throws InterruptedException {
    LocalNode node = CLUSTER.getCluster().getNode(round % 3);
    switch (round) {
      case 1 -> CLUSTER.splitPartition(1);
      case 2 -> {
        node.pause();
        Thread.sleep(3_000);
        node.resume();
      }
      default -> {
        node.kill();
        node.start();
      }
    }
    CLUSTER.getCluster().waitUntilHealthy();
  }

  private static <T> T retryRequest(Supplier<T> request) throws InterruptedException {
    while (true) {
      try {
        return request.get();
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        Thread.sleep(50);
      }
    }
  }

  private static String createSource(String type, String policy) {
    return SOURCE.replace("TYPE", type).replace("POLICY", policy);
  }

  private static String makeLocal(String source, String result) {
    return source
        .replace("RemoteEffectHandler", "EffectHandler")
        .replace(
            "// RUN",
            "public Done runEffect(Work request, EffectContext context) { return new Done("
                + result
                + "); }");
  }

  private Path compileJar(String source) throws IOException {
    return Files.write(
        Files.createTempFile(directory, "release", ".jar"), ReleaseCompiler.compileRelease(source));
  }

  private EffectClient deploySource(String type, String source) throws IOException {
    await(new DeployClient(CLUSTER.getClient()).deployRelease(compileJar(source)));
    return new EffectClient(CLUSTER.getClient(), type, "process");
  }

  private void startJob(String streamId, int effectCount) {
    sendSignal(streamId, "Start", "{'count': " + effectCount + "}");
  }

  private void sendSignal(String streamId, String type, String json) {
    await(workflows.sendSignal(streamId, UUID.randomUUID().toString(), createPayload(type, json)));
  }

  private static List<LeasedEffect> pollEffects(EffectClient effects, int count) {
    List<LeasedEffect> leases = new ArrayList<>();
    while (leases.size() < count) {
      List<LeasedEffect> polled = await(effects.pollEffects("test", count - leases.size(), WAIT));
      assertThat(polled).isNotEmpty();
      leases.addAll(polled);
    }
    return leases;
  }

  private static CompleteEffectResponse completeEffect(
      EffectClient effects, LeasedEffect lease, String text) {
    return await(
        effects.completeEffect(
            lease.getLeaseToken(), createPayload("Done", "{'text': '" + text + "'}")));
  }

  private static void assertLeaseLost(Runnable request) {
    assertThatThrownBy(request::run).matches(EffectClient::isLeaseLost);
  }

  private String getState(String streamId) {
    return await(workflows.getWorkflow(streamId)).getState().toStringUtf8();
  }

  private List<Task> listTasks(String streamId) {
    var request = GetWorkflowRequest.newBuilder().setStreamId(streamId).setIncludeTasks(true);
    return await(workflows.getWorkflow(request.build())).getTasks().getTasksList();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(WAIT).pollDelay(Duration.ZERO).until(condition);
  }

  private static Payload createPayload(String type, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8(json.replace('\'', '"')))
        .build();
  }

  private static String runCommand(String... arguments) {
    return CLUSTER.runCommand(arguments).requireSuccess().output();
  }
}
