package io.pinlog.systemtests.monitoring;

import static io.pinlog.api.v1.TokenRole.ROLE_READ;
import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.security.SecuredCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Observes one secured cluster with known contents through its console, metrics and logs. */
class MonitoringTest {
  private static final SecuredCluster CLUSTER =
      new SecuredCluster(
          options ->
              options.setPartitionCount(2).putEnvironmentVariable("PINLOG_LOG_FORMAT", "JSON"));
  @RegisterExtension static final ClusterExtension EXTENSION = CLUSTER.extension;

  private static final Path ROOT = Path.of(System.getProperty("pinlog.root"));
  private static final String MARKUP =
      "<img src=x onerror='window.injected=1'></td>/../?a=%2F&b+#é";
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(pinlog|jvm|process)_\\w+");

  @BeforeAll
  static void populateCluster() {
    CLUSTER.deployExample("counter-v1");
    CLUSTER.deployExample("freight-v1");
    IntStream.range(0, 30).forEach(MonitoringTest::incrementCounter);
    IntStream.range(0, 26).forEach(_ -> incrementCounter(0));
    await(
        new DeployClient(EXTENSION.getClient())
            .deployTakeover(Examples.getReleaseJar("counter-v2")));
    incrementCounter(0);
    sendSignal(
        "shipment/S-1042",
        "Booked",
        Map.of(
            "customer", "Acme", "origin", "Rotterdam", "destination", "Milan", "valueCents", 900));
    String configuration = ROOT.resolve("examples/freight/import-changelog.yaml").toString();
    CLUSTER
        .runCommand(CLUSTER.adminToken, "import", "start", configuration, "--cutover")
        .requireSuccess();
    CLUSTER.deployExample("freight-v2");
    sendSignal("shipment/S-1042", "Scanned", Map.of("locations", List.of("Cologne", "Basel")));
    createParkedStream();
  }

  @Test
  void consolePassesItsBrowserTests() throws Exception {
    BrowserTests.runFiles(
        "cluster.test.js scale.test.js states.test.js",
        Map.of(
            "CONSOLE_URL",
            "https://" + EXTENSION.getCluster().getNode(1).getAddress() + "/",
            "READ_TOKEN",
            CLUSTER.createToken("reader", ROLE_READ),
            "COUNTER_TOKEN",
            CLUSTER.createToken("counter-reader", ROLE_READ, "counter"),
            "MARKUP",
            MARKUP));
  }

  @Test
  void sumsOverNodesCountEverythingOnce() {
    // The closed stream is the imported claim that was rejected.
    waitUntilAsserted(
        () ->
            assertThat(sumSeries())
                .containsEntry("pinlog_streams{status=\"open\"}", 33.0)
                .containsEntry("pinlog_streams{status=\"closed\"}", 1.0)
                .containsEntry("pinlog_streams{status=\"parked\"}", 1.0)
                .containsEntry("pinlog_application_generation{application=\"counter\"}", 2.0)
                .containsEntry("pinlog_rollout_age_seconds{application=\"counter\"}", 0.0)
                .containsEntry("pinlog_takeover_age_seconds{application=\"freight\"}", 0.0)
                .hasEntrySatisfying(
                    "pinlog_takeover_age_seconds{application=\"counter\"}",
                    age -> assertThat(age).isPositive())
                .containsEntry("pinlog_import_live_ratio{import=\"logged-claims\"}", 1.0)
                .containsEntry("pinlog_import_stopped{import=\"logged-claims\"}", 0.0)
                .containsEntry("pinlog_projection_lag_seconds{projection=\"claim-totals\"}", 0.0));
  }

  @Test
  void countsStaleAppends() throws Exception {
    String series = "pinlog_request_failures_total{code=\"STALE_EPOCH\"}";
    double initialCount = sumSeries().get(series);
    StoreClient store = new StoreClient(EXTENSION.getClient());
    long epoch = await(store.acquireStream("ledger/fenced", "first"));
    await(store.acquireStream("ledger/fenced", "second"));

    assertThatThrownBy(() -> appendRecord(store, "ledger/fenced", epoch))
        .hasMessageContaining("epoch");
    waitUntilAsserted(() -> assertThat(sumSeries().get(series)).isGreaterThan(initialCount));
  }

  @Test
  void exportsEveryMetricThatAnAlertOrTheManualNames() throws IOException {
    JsonNode rules =
        new YAMLMapper().readTree(ROOT.resolve("examples/prometheus/alerts.yaml").toFile());
    Set<String> alertMetrics = findMetricNames(String.join(" ", rules.findValuesAsText("expr")));
    Set<String> documentedMetrics =
        findMetricNames(Files.readString(ROOT.resolve("docs/reference/monitoring.md")));
    assertThat(alertMetrics).hasSizeGreaterThan(15);

    waitUntilAsserted(
        () ->
            assertThat(findMetricNames(String.join(" ", sumSeries().keySet())))
                .containsAll(alertMetrics)
                .containsAll(documentedMetrics));
  }

  @Test
  void everyMetricHasHelp() throws Exception {
    for (LocalNode node : EXTENSION.getCluster().getNodes()) {
      String scrape = CLUSTER.scrapeMetrics(node);
      assertThat(
              Pattern.compile("(?m)^# TYPE (\\S+)")
                  .matcher(scrape)
                  .results()
                  .map(type -> type.group(1)))
          .isNotEmpty()
          .allMatch(name -> Pattern.compile("# HELP " + name + " +\\S").matcher(scrape).find());
    }
  }

  @Test
  void storeAndWorkerLogJson() throws IOException {
    List<String> loggerNames = new ArrayList<>();
    for (LocalNode node : EXTENSION.getCluster().getNodes()) {
      String log = Files.readString(node.getLogFile());
      assertThat(log).doesNotContainPattern("(?m)^\\S+Z (INFO|WARN|ERROR) ");
      // The JVM's own warnings are text, and the last line may be incomplete.
      for (MatchResult line : Pattern.compile("(?m)^\\{.*\n").matcher(log).results().toList()) {
        JsonNode entry = new ObjectMapper().readTree(line.group());
        assertThat(entry.fieldNames())
            .toIterable()
            .contains("timestamp", "level", "threadName", "formattedMessage");
        loggerNames.add(entry.get("loggerName").asText());
      }
    }
    assertThat(loggerNames)
        .anyMatch(name -> name.startsWith("io.pinlog.server."))
        .anyMatch(name -> name.startsWith("io.pinlog.worker."));
  }

  private static void createParkedStream() {
    try (PinlogClient client = CLUSTER.connectAsNode()) {
      StoreClient store = new StoreClient(client);
      String streamId = "ledger/" + MARKUP;
      long epoch = await(store.acquireStream(streamId, "test"));
      appendRecord(store, streamId, epoch);
      await(
          store.setParking(
              SetParkingRequest.newBuilder()
                  .setStreamId(streamId)
                  .setEpoch(epoch)
                  .setExpectedPosition(1)
                  .setParking(
                      Parking.newBuilder()
                          .setReason("Reason " + MARKUP)
                          .setTimeMs(System.currentTimeMillis()))
                  .build()));
    }
  }

  private static void appendRecord(StoreClient store, String streamId, long epoch) {
    Payload payload =
        createPayload(
            "Note", Map.of("note", MARKUP, "id", (1L << 53) + 1, "padding", "x".repeat(200)));
    await(
        store.appendRecords(
            AppendRequest.newBuilder()
                .setStreamId(streamId)
                .setEpoch(epoch)
                .addRecords(StreamRecord.newBuilder().setRequestId(MARKUP).setPayload(payload))
                .build()));
  }

  private static void incrementCounter(int key) {
    sendSignal("counter/" + key, "Add", Map.of("amount", 1));
  }

  private static void sendSignal(String streamId, String type, Map<String, Object> data) {
    await(
        new WorkflowClient(EXTENSION.getClient())
            .sendSignal(streamId, UUID.randomUUID().toString(), createPayload(type, data)));
  }

  private static Payload createPayload(String type, Map<String, Object> data) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8(new ObjectMapper().valueToTree(data).toString()))
        .build();
  }

  /** Scrapes every node, and sums the values by metric name and labels. */
  private static Map<String, Double> sumSeries() throws IOException, InterruptedException {
    Map<String, Double> sums = new HashMap<>();
    for (LocalNode node : EXTENSION.getCluster().getNodes()) {
      Pattern.compile("(?m)^(\\w.*) (\\S+)$")
          .matcher(CLUSTER.scrapeMetrics(node))
          .results()
          .forEach(
              sample -> sums.merge(sample.group(1), Double.valueOf(sample.group(2)), Double::sum));
    }
    return sums;
  }

  private static Set<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofMillis(500))
        .untilAsserted(assertion);
  }
}
