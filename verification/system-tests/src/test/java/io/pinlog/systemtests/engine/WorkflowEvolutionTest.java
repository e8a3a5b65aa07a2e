package io.pinlog.systemtests.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.UpcastEvents;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.NodeHttp;
import io.pinlog.sdk.JsonValue;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.HistoryReplayer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Checks replay (P3) and immutability (P4) while an application changes on a real cluster. */
class WorkflowEvolutionTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String BOOKED =
      "{'customer':'Acme','origin':'Rotterdam','destination':'Basel','valueCents':9000}";

  @TempDir Path directory;

  @Test
  void freightRunsThroughThreeReleasesAndReplaysAfterARestart() throws IOException {
    deployRelease(Examples.getReleaseJar("freight-v1"));
    for (String streamId : List.of("shipment/early", "shipment/late")) {
      sendSignal(streamId, "Booked", 1, BOOKED);
      awaitStatus(streamId, "IN_TRANSIT");
      sendSignal(streamId, "Scanned", 1, "{'locations':['Venlo']}");
    }
    sendSignal("shipment/early", "Delivered", 1, "{'damageCents':700}");
    awaitStatus("claim/early", "OPEN");
    assertThatThrownBy(() -> sendSignal("shipment/late", "Scanned", 2, "{'location':'Mainz'}"))
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNKNOWN_VERSION));
    List<StreamRecord> originalRecords = readHistory("shipment/late");

    deployRelease(Examples.getReleaseJar("freight-v2"));
    deployRelease(Examples.getReleaseJar("freight-v3"));
    assertThat(sendSignal("shipment/late", "Scanned", 2, "{'location':'Mainz'}").getLogicVersion())
        .isEqualTo(1);
    StreamRecord downcast = readHistory("shipment/late").getLast();
    assertThat(downcast.getPayload())
        .isEqualTo(createPayload("Scanned", 2, "{'location':'Mainz'}"));
    assertThat(downcast.getDeliveredPayload())
        .isEqualTo(createPayload("Scanned", 1, "{'locations':['Mainz']}"));

    migrateStreams("shipment");
    migrateStreams("claim");
    String batch = " { 'locations' : [ 'Kehl', 'Weil' ] }\r\n";
    SignalResponse split = sendSignal("shipment/late", "Scanned", 1, batch);
    assertThat(split.getLogicVersion()).isEqualTo(2);
    assertThat(readHistory("shipment/late").getLast().getPayload())
        .isEqualTo(createPayload("Scanned", 1, batch));
    assertThat(sendSignal("shipment/late", "Scanned", 1, "{'locations':[]}").getPosition())
        .isEqualTo(split.getPosition() + 1);

    CLUSTER.getCluster().getNodes().forEach(LocalNode::kill);
    CLUSTER.getCluster().getNodes().forEach(LocalNode::start);
    CLUSTER.getCluster().waitUntilHealthy();

    assertThat(sendSignal("shipment/late", "Delivered", 1, "{'damageCents':50}").getPosition())
        .isEqualTo(split.getPosition() + 2);
    assertThat(readState("shipment/late").getField("scanCount").asInt()).isEqualTo(4);
    sendSignal("claim/early", "Approved", 1, "{'amountCents':700,'approver':'ann'}");
    awaitStatus("claim/early", "PAID");
    awaitStatus("claim/late", "OPEN");
    awaitProjectionRow("USD:PAID", "{\"amountCents\":700,\"claimCount\":1}");
    awaitProjectionRow("USD:OPEN", "{\"amountCents\":50,\"claimCount\":1}");
    for (String streamId : List.of("shipment/early", "shipment/late")) {
      await()
          .atMost(TIMEOUT)
          .until(() -> readHistory(streamId).getLast().getKind() == RecordKind.SIGNAL_SENT);
    }

    assertThat(readHistory("shipment/late").subList(0, originalRecords.size()))
        .isEqualTo(originalRecords);
    assertThat(originalRecords.getFirst().getPin().getLogicVersion()).isEqualTo(1);
    assertThat(originalRecords.getFirst().getPin().getSchemaVersion()).isEqualTo(1);
    assertReadPathsUpcastEqually("shipment/late", "Venlo", "Mainz", "Kehl", "Weil");
    assertHistoriesReplay("shipment");
    assertHistoriesReplay("claim");
  }

  @Test
  void firstReleaseOfTheManualBuildsWithJavacAndJar() throws IOException {
    Path root = Path.of(System.getProperty("pinlog.root"));
    Matcher listing =
        Pattern.compile("(?s)```java\n(.*?)```")
            .matcher(Files.readString(root.resolve("docs/reference/workflows.md")));
    assertThat(listing.find()).isTrue();
    Path source = Files.writeString(directory.resolve("Wallet.java"), listing.group(1));
    Path jar = directory.resolve("wallet.jar");
    String classes = directory.resolve("classes").toString();
    runTool(
        "javac",
        "-cp",
        root.resolve("sdk/target/classes").toString(),
        "-d",
        classes,
        source.toString());
    runTool("jar", "--create", "--file", jar.toString(), "-C", classes, ".");

    deployRelease(jar);
    sendSignal("wallet/ann", "Deposit", 1, "{'cents':250}");
    assertThatThrownBy(() -> sendSignal("wallet/ann", "Deposit", 1, "{'cents':0}"))
        .hasMessageContaining("NOT_POSITIVE");
    assertThatThrownBy(() -> sendSignal("wallet/ann", "Deposit", 1, "{'cents':2.5}"))
        .hasMessageContainingAll("wallet/ann", "/cents", "2.5");
    assertThat(readState("wallet/ann").getField("cents").asLong()).isEqualTo(250);
    assertThat(readHistory("wallet/ann")).hasSize(1);
  }

  private static void assertReadPathsUpcastEqually(String streamId, String... expectedLocations)
      throws IOException {
    ReadStreamResponse page =
        Futures.await(
            new StoreClient(CLUSTER.getClient())
                .readStream(
                    ReadStreamRequest.newBuilder().setStreamId(streamId).setUpcast(true).build()));
    assertThat(page.getRecordsList()).isEqualTo(readHistory(streamId));
    assertThat(page.getUpcastList())
        .hasSize(page.getRecordsCount())
        .flatMap(UpcastEvents::getEventsList)
        .filteredOn(event -> event.getType().equals("Scanned"))
        .containsExactlyElementsOf(
            Stream.of(expectedLocations)
                .map(location -> createPayload("Scanned", 2, "{'location':'" + location + "'}"))
                .toList());

    JsonNode records = fetchJson("/v1/streams/" + streamId + "?upcast=true").get("records");
    assertThat(records.findValues("events"))
        .flatMap(events -> events.findValuesAsText("location"))
        .containsExactly(expectedLocations);
    assertThat(fetchJson("/v1/streams/" + streamId).findValues("events")).isEmpty();
    assertThat(
            CLUSTER
                .runCommand("stream", "read", streamId, "--upcast", "--json")
                .requireSuccess()
                .parseJson()
                .get("records"))
        .isEqualTo(records);

    List<JsonNode> subscribedEvents = new ArrayList<>();
    JsonNode changes = null;
    do {
      changes =
          fetchJson(
              "/v1/changes?upcast=true&cursor="
                  + (changes == null ? "" : changes.get("cursor").asText()));
      for (JsonNode change : changes.get("changes")) {
        if (change.get("streamId").asText().equals(streamId)) {
          subscribedEvents.add(change.get("events"));
        }
      }
    } while (!changes.get("caughtUp").asBoolean());
    assertThat(subscribedEvents).isEqualTo(records.findValues("events"));
  }

  private static JsonNode fetchJson(String target) throws IOException {
    return new ObjectMapper()
        .readTree(NodeHttp.fetchText(CLUSTER.getCluster().getNode(0).getAddress(), target));
  }

  /** Replays in the cluster, and from an export in this JVM. */
  private void assertHistoriesReplay(String type) throws IOException {
    JobProgress replay =
        Futures.await(
            new DeployClient(CLUSTER.getClient())
                .replayStreams(ReplayJob.newBuilder().setStreamType(type).build(), _ -> {}));
    assertThat(replay.getStreamCount()).isEqualTo(2);
    assertThat(replay.getFailuresList()).isEmpty();

    Path export = directory.resolve(type + ".history");
    CLUSTER.runCommand("stream", "export", type, "--output", export.toString()).requireSuccess();
    Map<String, WorkflowInstance> instances =
        HistoryReplayer.replayFile(
            export,
            Release.load(Examples.getReleaseJar("freight-v3")),
            Release.load(Examples.getReleaseJar("freight-v2")),
            Release.load(Examples.getReleaseJar("freight-v1")));
    assertThat(instances)
        .hasSize(2)
        .allSatisfy(
            (streamId, instance) -> {
              GetWorkflowResponse stored = getWorkflow(streamId);
              assertThat(instance.getDigest()).isEqualTo(stored.getHead().getDigest());
              assertThat(instance.getStateJson()).isEqualTo(stored.getState());
            });
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private static void deployRelease(Path jar) {
    CLUSTER.runCommand("deploy", jar.toString()).requireSuccess();
  }

  private static void migrateStreams(String type) {
    MigrationJob job =
        MigrationJob.newBuilder()
            .setStreamType(type)
            .setMinSourceVersion(1)
            .setMaxSourceVersion(1)
            .setTargetVersion(2)
            .putMovedFields(".", type.equals("claim") ? "claim" : ".")
            .build();
    JobProgress progress =
        Futures.await(new DeployClient(CLUSTER.getClient()).migrateStreams(job, _ -> {}));
    assertThat(progress.getFailuresList()).isEmpty();
    assertThat(progress.getStreamCount()).isEqualTo(1);
  }

  private static SignalResponse sendSignal(String streamId, String type, int version, String json) {
    return Futures.await(
        new WorkflowClient(CLUSTER.getClient())
            .sendSignal(
                streamId, UUID.randomUUID().toString(), createPayload(type, version, json)));
  }

  private static Payload createPayload(String type, int version, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(version)
        .setData(ByteString.copyFromUtf8(json.replace('\'', '"')))
        .build();
  }

  private static GetWorkflowResponse getWorkflow(String streamId) {
    return Futures.await(new WorkflowClient(CLUSTER.getClient()).getWorkflow(streamId));
  }

  private static JsonValue readState(String streamId) {
    return JsonValueCodec.parseJson(getWorkflow(streamId).getState());
  }

  private static List<StreamRecord> readHistory(String streamId) {
    return new StoreClient(CLUSTER.getClient()).scanRecords(streamId, 0).toList();
  }

  /** The workflow need not exist yet. */
  private static void awaitStatus(String streamId, String status) {
    await()
        .atMost(TIMEOUT)
        .ignoreException(PinlogException.class)
        .untilAsserted(
            () -> assertThat(readState(streamId).getField("status").asString()).isEqualTo(status));
  }

  private static void awaitProjectionRow(String key, String json) {
    ProjectionClient projections = new ProjectionClient(CLUSTER.getClient());
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Futures.await(projections.getRow("claim-totals", key)).getRowsList())
                    .extracting(row -> row.getValue().toStringUtf8())
                    .containsExactly(json));
  }
}
