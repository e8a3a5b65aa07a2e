package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.EffectClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What polls, batches and waits hold, on a node whose budgets have 16 MiB each. */
@Timeout(240)
class RequestAdmissionTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setNodeCount(1).setPartitionCount(8).addJavaOptions("-Xmx256m"));

  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      @Workflow(type = "job", version = 1, startsOn = {Job.Ask.class, Job.Start.class})
      public final class Job implements Logic<Job.State, Job.Event> {
        public record State(ReplyId reply) {}
        public record Work(String text) {}
        public sealed interface Event {}
        public record Ask(String text) implements Event {}
        public record Start(int count) implements Event {}
        public State applyEvent(State state, Event event, Context context) {
          if (event instanceof Start start) {
            for (int index = 0; index < start.count(); index++) {
              context.scheduleEffect("process", new Work("x".repeat(80_000)));
            }
            return new State(null);
          }
          return new State(context.deferReply());
        }
        @Effect(type = "job", name = "process", timeoutMs = 3_600_000)
        public static final class Handler implements RemoteEffectHandler<Work, Start> {
          public Start createFailureEvent(Work request, String message) { return new Start(0); }
        }
        public abstract static class Counts implements Projector<Start, Long> {
          public void applyEvent(Start start, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", 1L); }
          public Long mergeRows(Long left, Long right) { return left + right; }
        }
        @Projection(type = "job", name = "counts0") public static final class Counts0 extends Counts {}
        @Projection(type = "job", name = "counts1") public static final class Counts1 extends Counts {}
        @Projection(type = "job", name = "counts2") public static final class Counts2 extends Counts {}
      }
      """;
  private static final String SIGNAL =
      "{'requestId': '%s', 'type': '%s', 'schemaVersion': 1, 'data': %s}";

  private final LocalNode node = CLUSTER.getCluster().getNode(0);
  private final HttpTester http = new HttpTester(node.getAddress());
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void deployJob(@TempDir Path directory) throws IOException {
    Path jar = Files.write(directory.resolve("job.jar"), ReleaseCompiler.compileRelease(SOURCE));
    await(new DeployClient(CLUSTER.getClient()).deployRelease(jar));
  }

  @AfterEach
  void checkBuffersAreReleased() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    for (String buffer : List.of("forwarding", "reservations", "leases", "waits")) {
      waitUntil(() -> readBufferBytes(buffer) == 0);
    }
    assertThat(node.getLogFile()).content().doesNotContain("OutOfMemoryError");
  }

  @Test
  void everyLeaseReachesAPoller() throws Exception {
    int effectCount = 800;
    for (int index = 0; index < effectCount / 20; index++) {
      startJob("job/effects" + index, 20);
    }
    EffectClient effects = new EffectClient(CLUSTER.getClient(), "job", "process");
    Set<String> tokens = ConcurrentHashMap.newKeySet();
    Callable<Boolean> httpPoll =
        () -> {
          var result =
              http.sendPost("/v1/effects/job/process/poll", "{'maxCount': 100, 'waitMs': 200}");
          return result.status() != 429
              && tokens.addAll(result.expectSuccess().findValuesAsText("leaseToken"));
        };
    Callable<Boolean> javaPoll =
        () ->
            tokens.addAll(
                await(effects.pollEffects("java", 100, Duration.ofMillis(200))).stream()
                    .map(lease -> lease.getLeaseToken())
                    .toList());
    List<Callable<Boolean>> polls = new ArrayList<>(Collections.nCopies(12, httpPoll));
    polls.addAll(Collections.nCopies(12, javaPoll));

    // A lost lease would last an hour.
    Awaitility.await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              callConcurrently(polls);
              assertThat(tokens.size()).isEqualTo(effectCount);
            });
  }

  /** Two listings of 8 MiB fill the reservations, and the others wait for each release. */
  @Test
  void listingsDoNotKeepEffectsFromTheirPollers() throws Exception {
    startJob("job/listed", 10);
    EffectClient effects = new EffectClient(CLUSTER.getClient(), "job", "process");
    AtomicInteger leaseCount = new AtomicInteger();
    AtomicBoolean isFinished = new AtomicBoolean();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < 12; index++) {
          String path = "/v1/projections/counts" + index % 3 + "/rows";
          var _ =
              executor.submit(
                  () -> {
                    while (!isFinished.get()) {
                      http.sendGet(path);
                    }
                    return true;
                  });
        }
        waitUntil(() -> readBufferBytes("reservations") >= 16_000_000);
        waitUntil(
            () ->
                leaseCount.addAndGet(
                        await(effects.pollEffects("java", 1, Duration.ofMillis(200))).size())
                    == 10);
      } finally {
        isFinished.set(true);
      }
    }
  }

  @Test
  void batchReservesMemoryForEachSignal() throws Exception {
    String batch =
        IntStream.range(0, 1000)
            .mapToObj(key -> "{'key': 'batch" + key + "', " + formatStart(0).substring(1))
            .collect(Collectors.joining(",", "{'signals': [", "]}"));
    Callable<HttpTester.Result> send = () -> http.sendPost("/v1/signals/job", batch);

    // Four batches fill the type's share of 8 MiB.
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<HttpTester.Result>> results =
          executor.submit(() -> callConcurrently(Collections.nCopies(16, send)));
      long maxReservedBytes = 0;
      while (!results.isDone()) {
        maxReservedBytes = Math.max(maxReservedBytes, readBufferBytes("reservations"));
      }
      assertThat(maxReservedBytes).isBetween(2_000_000L, 8L << 20);
      assertThat(results.get())
          .extracting(HttpTester.Result::status)
          .contains(200)
          .isSubsetOf(200, 429);
    }
  }

  @Test
  void waitingSignalsHoldNoBodyOrTurn() throws Exception {
    // The large ones exceed all turns, and their type's share of the buffer.
    int signalCount = 0;
    for (int textBytes : List.of(100, 50_000, 1_000_000)) {
      for (int index = 0; index < 10; index++) {
        String body = SIGNAL.formatted("ask", "Ask", "{'text': '" + "x".repeat(textBytes) + "'}");
        openRequest(
            "POST", "/v1/workflows/job/ask" + signalCount++ + "/signals?waitMs=300000", body);
        awaitWaits(signalCount);
      }
    }
    for (Socket socket : sockets) {
      socket.shutdownOutput();
    }
    for (Socket socket : sockets) {
      assertThat(readResponse(socket)).startsWith("HTTP/1.1 200").contains("PENDING");
    }
  }

  @Test
  void grpcWaitHoldsNoBodyAndEndsWithItsCall() {
    ManagedChannel channel = Addresses.createChannelBuilder(node.getAddress()).build();
    try {
      ByteString data = ByteString.copyFromUtf8("{\"text\": \"" + "x".repeat(1_000_000) + "\"}");
      var response =
          WorkflowServiceGrpc.newFutureStub(channel)
              .signal(
                  SignalRequest.newBuilder()
                      .setStreamId("job/grpc")
                      .setRequestId("ask")
                      .setWaitMs(300_000)
                      .setPayload(
                          Payload.newBuilder().setType("Ask").setSchemaVersion(1).setData(data))
                      .build());
      awaitWaits(1);
      response.cancel(true);
      awaitWaits(0);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void resultWaitsHoldNoReadTurnAndEndWithTheirConnections() throws Exception {
    startJob("job/result", 0);
    http.sendPost(
            "/v1/workflows/job/page/signals",
            SIGNAL.formatted("ask", "Ask", "{'text': '" + "x".repeat(4_000_000) + "'}"))
        .expectSuccess();
    JsonNode page = http.sendGet("/v1/streams/job/page").expectSuccess();
    assertThat(page.toString().length()).isGreaterThan(4_000_000);

    // With a turn of 5 s each, they would not all start within the timeout.
    for (int index = 0; index < 100; index++) {
      openRequest("GET", "/v1/workflows/job/result/result?waitMs=300000", "");
    }
    awaitWaits(sockets.size());
    http.sendGet("/v1/workflows/job/result").expectSuccess();
    for (Socket socket : sockets) {
      socket.shutdownOutput();
    }
    for (Socket socket : sockets) {
      assertThat(readResponse(socket)).startsWith("HTTP/1.1 202");
    }
  }

  @Test
  void onlyTheStoreExitsOnOutOfMemoryError() throws IOException {
    ProcessHandle worker = node.findWorkerProcess().orElseThrow();
    assertThat(listExitOptions(worker.parent().orElseThrow()))
        .endsWith("-XX:+ExitOnOutOfMemoryError");
    assertThat(listExitOptions(worker)).endsWith("-XX:-ExitOnOutOfMemoryError");
  }

  private static List<String> listExitOptions(ProcessHandle process) throws IOException {
    return Splitter.on('\0')
        .splitToStream(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")))
        .filter(option -> option.endsWith("ExitOnOutOfMemoryError"))
        .toList();
  }

  /** Waits until the node holds {@code waitCount} waits, and no body but that of the scrape. */
  private void awaitWaits(int waitCount) {
    waitUntil(
        () ->
            readBufferBytes("waits") == waitCount * 2048L
                && readBufferBytes("forwarding") == 0
                && readBufferBytes("forwarding_small") == 1024);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(condition);
  }

  private long readBufferBytes(String buffer) throws IOException, InterruptedException {
    return http.sendGet("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("pinlog_buffer_bytes") && line.contains('"' + buffer + '"'))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static String formatStart(int effectCount) {
    return SIGNAL.formatted("start", "Start", "{'count': " + effectCount + "}");
  }

  private void startJob(String streamId, int effectCount) throws Exception {
    http.sendPost("/v1/workflows/" + streamId + "/signals", formatStart(effectCount))
        .expectSuccess();
  }

  private void openRequest(String method, String path, String json) throws IOException {
    HostAndPort address = HostAndPort.fromString(node.getAddress());
    Socket socket = new Socket(address.getHost(), address.getPort());
    sockets.add(socket);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    String request =
        "%s %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(method, path, json.length(), json.replace('\'', '"'));
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }

  private static String readResponse(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private static <T> List<T> callConcurrently(List<Callable<T>> calls) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<T> results = new ArrayList<>();
      for (Future<T> result : executor.invokeAll(calls)) {
        results.add(result.get());
      }
      return results;
    }
  }
}
