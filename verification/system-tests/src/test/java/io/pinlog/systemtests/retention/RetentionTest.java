package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.retention.TicketApplication.waitUntilEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.HistoryFile;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.LocalMinio;
import io.pinlog.worker.archive.Archive;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RetentionTest {
  @AutoClose private static final LocalPostgres POSTGRES = startPostgres();
  @AutoClose private static final LocalMinio MINIO = new LocalMinio();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              MINIO.configureNodes(
                  options
                      .setPartitionCount(2)
                      .putEnvironmentVariable(
                          "PINLOG_SECRET_REPORTS",
                          POSTGRES.getJdbcUrl() + "?user=" + LocalPostgres.USER)));

  private final RetentionClient retention = new RetentionClient(CLUSTER.getClient());
  private final StoreClient store = new StoreClient(CLUSTER.getClient());
  private final WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());
  @TempDir Path directory;

  @Test
  void deletedWorkflowLeavesEveryConsumerAndCannotBeRevived() throws Exception {
    var tickets = new TicketApplication(CLUSTER, "erased");
    tickets.deployVersion(1, TicketApplication.ROW_PROJECTION + TicketApplication.JDBC_PROJECTION);
    await(tickets.startTicket("open"));
    String streamId = tickets.closeTicket("a");
    for (String id : List.of(streamId, "erased/open")) {
      await(
          new ProjectionClient(CLUSTER.getClient())
              .awaitRecord("erased-sql", id, 0, Duration.ofMinutes(1)));
    }
    waitUntilEqual(tickets::readRows, List.of("note of a", "note of open"));
    assertThat(readSqlIds()).isEqualTo("erased/a,erased/open");
    tickets.assertCommandFails("--yes", "workflow", "delete", streamId);
    assertThat(sendHttp("DELETE", "workflows/erased/open", ""))
        .startsWith("409")
        .contains("WORKFLOW_OPEN");
    assertThat(sendHttp("DELETE", "workflows/erased/absent", "")).startsWith("404");
    assertThat(sendHttp("DELETE", "streams/" + streamId, "")).startsWith("400");
    assertThat(sendHttp("DELETE", "workflows/" + streamId, "{\"dryRun\":true}"))
        .startsWith("400")
        .contains("dryRun");
    assertThat(tickets.readDeletionReason("a")).isEmpty();

    CLUSTER.runCommand("workflow", "delete", streamId, "--yes").requireSuccess();

    // The worker still has the workflow in its cache.
    assertDeleted(tickets.startTicket("a"));
    assertDeleted(tickets.startSignal("a", "new", "Note", "{'text':''}"));
    assertDeleted(
        workflows.resetWorkflow(
            ResetWorkflowRequest.newBuilder()
                .setStreamId(streamId)
                .setRequestId("reset")
                .setUndoClose(true)
                .build()));
    assertThat(sendHttp("GET", "workflows/" + streamId, "")).startsWith("410");
    assertThat(sendHttp("GET", "streams/" + streamId, "")).startsWith("410");
    assertThat(sendHttp("DELETE", "workflows/" + streamId, ""))
        .startsWith("200")
        .contains("\"recordCount\":2");
    assertThat(sendHttp("GET", "changes?types=erased&upcast", ""))
        .contains("\"kind\":\"DELETED\"")
        .doesNotContain("note of a");
    await(tickets.startSignal("open", "send", "Send", "{'target':'erased/a'}"));
    waitUntilEqual(() -> store.scanRecords("erased/open", 0).count(), 3L);
    assertThat(await(store.readRecord("erased/open", 2)).getPayload().getType())
        .isEqualTo("SignalFailed");
    assertThat(tickets.readDeletionReason("a")).isEqualTo("DELETED");
    waitUntilEqual(tickets::readRows, List.of("note of open"));
    waitUntilEqual(RetentionTest::readSqlIds, "erased/open");
  }

  @Test
  void deletedPlainStreamRefusesItsWriterAndANewOne() {
    AppendRequest append =
        AppendRequest.newBuilder()
            .setStreamId("plain/a")
            .setEpoch(await(store.acquireStream("plain/a", "writer")))
            .addRecords(
                StreamRecord.newBuilder()
                    .setRequestId("r")
                    .setPayload(Payload.newBuilder().setType("T")))
            .build();
    await(store.appendRecords(append));
    CLUSTER.runCommand("stream", "delete", "plain/a", "--yes").requireSuccess();
    assertDeleted(store.appendRecords(append));
    assertDeleted(store.acquireStream("plain/a", "other"));
    assertThatThrownBy(() -> await(retention.setPolicy(createPolicy("plain", ""))))
        .hasMessageContaining("plain streams never close");
  }

  @Test
  void cursorGetsTheRecordsOfAnArchivedStream(@TempDir Path archive) throws Exception {
    var tickets = new TicketApplication(CLUSTER, "paused");
    tickets.deployVersion(1, "");
    String page = sendHttp("GET", "changes?types=paused", "");
    String cursor = page.replaceFirst("(?s).*\"cursor\":\"([^\"]+)\".*", "$1");
    tickets.closeTicket("a");
    await(retention.setPolicy(createPolicy("paused", archive.toUri().toString())));
    tickets.waitUntilDeleted("a", "ARCHIVED");
    await(retention.removePolicy("paused"));

    String changes = sendHttp("GET", "changes?types=paused&cursor=" + cursor, "");

    assertThat(changes).contains("\"kind\":\"DELETED\"", "\"archived\":true");
    assertThat(changes).as("the archived records").contains("note of a");
    assertThat(changes).containsSubsequence("\"position\":0", "\"position\":1", "DELETED");
    assertThat(sendHttp("GET", "changes?types=paused&upcast&cursor=" + cursor, ""))
        .containsSubsequence("note of a", "\"events\":[{", "note of a", "DELETED");
    assertThat(sendHttp("GET", "changes?types=paused", ""))
        .as("a subscription that starts after the expiry")
        .contains("DELETED")
        .doesNotContain("note of a");
  }

  @Test
  void removedPolicyKeepsItsNoticePeriod() throws Exception {
    new TicketApplication(CLUSTER, "removed").deployVersion(1, "");
    await(
        retention.setPolicy(
            createPolicy("removed", "").toBuilder().setNoticePeriodMs(90_000).build()));
    await(retention.removePolicy("removed"));

    Request.Builder request =
        Request.newBuilder().setSlot(0).setPartitionSlots(Slots.createRange(0, 1));
    request.getRetentionBuilder().getGetStatusBuilder().setStreamType("removed");
    RetentionPolicy stored =
        await(CLUSTER.getClient().execute(request.build()))
            .getRetention()
            .getStatuses()
            .getPolicies(0)
            .getPolicy();
    assertThat(stored.getClosedAfterMs()).isZero();
    assertThat(stored.getNoticePeriodMs()).isEqualTo(90_000);
  }

  @Test
  void policyWaitsForProjectionsSurvivesASplitAndEndsWithItsRemoval() throws Exception {
    var tickets = new TicketApplication(CLUSTER, "expiring");
    tickets.deployVersion(
        1, TicketApplication.ROW_PROJECTION.replace("note.text()", "note.text().substring(100)"));
    await(tickets.startTicket("open"));
    await(tickets.startTicket("pending"));
    await(tickets.startSignal("pending", "send", "Send", "{'target':'undeployed/a'}"));
    tickets.closeTicket("pending");
    List<String> keys = IntStream.range(0, 10).mapToObj(String::valueOf).toList();
    long byteCount =
        keys.stream()
            .flatMap(key -> store.scanRecords(tickets.closeTicket(key), 0))
            .mapToLong(StreamRecord::getSerializedSize)
            .sum();
    waitUntilEqual(
        () -> await(retention.previewPolicy(createPolicy("expiring", ""))).getStreamCount(), 10L);
    JsonNode preview =
        CLUSTER
            .runCommand(
                "retention", "set", "expiring", "--closed-after", "1s", "--dry-run", "--json")
            .requireSuccess()
            .parseJson();
    assertThat(preview.get("byteCount").asLong())
        .isBetween(byteCount, byteCount + 2L * keys.size());
    assertThat(preview.get("blockedCount").asLong()).isEqualTo(1);
    assertThat(sendHttp("POST", "retention/expiring/preview", "{\"closedAfterMs\":3600000}"))
        .contains("\"streamCount\":0");
    assertThat(sendHttp("GET", "retention/expiring", "")).startsWith("404");
    tickets.assertCommandFails(
        "s, min, h or d", "retention", "set", "expiring", "--closed-after", "3m");

    CLUSTER
        .runCommand("retention", "set", "expiring", "--closed-after", "1s", "--notice-period", "1s")
        .requireSuccess();
    tickets.waitForProblem("Projection expiring");
    assertThat(keys).allMatch(key -> tickets.readDeletionReason(key).isEmpty());
    tickets.deployVersion(
        2, TicketApplication.ROW_PROJECTION.replace("Streams = true", "Streams = false"));
    keys.forEach(key -> tickets.waitUntilDeleted(key, "EXPIRED"));
    waitUntilEqual(
        () -> tickets.readRows().stream().filter(row -> row.startsWith("expired note")).count(),
        10L);
    waitUntilEqual(() -> sendHttp("GET", "changes?types=expiring", "").contains("DELETED"), false);

    CLUSTER.splitPartition(1);
    assertThat(tickets.readRows()).hasSize(keys.size() + 2);
    keys.forEach(key -> tickets.closeTicket("late-" + key));
    keys.forEach(key -> tickets.waitUntilDeleted("late-" + key, "EXPIRED"));
    keys.forEach(key -> assertDeleted(tickets.startTicket(key)));
    tickets.waitForProblem("pending tasks");
    assertThat(CLUSTER.runCommand("retention", "list").requireSuccess().output())
        .contains("expiring/pending");
    await(
        workflows.cancelTask(
            CancelTaskRequest.newBuilder()
                .setStreamId("expiring/pending")
                .setRequestId("cancel")
                .setTaskId("signal:1:0")
                .build()));
    tickets.waitUntilDeleted("pending", "EXPIRED");

    CLUSTER.runCommand("retention", "remove", "expiring").requireSuccess();
    tickets.closeTicket("open");
    waitUntilEqual(
        () ->
            await(
                    retention.previewPolicy(
                        createPolicy("expiring", "").toBuilder().setClosedAfterMs(2000).build()))
                .getStreamCount(),
        1L);
  }

  @Test
  void directoryArchiveOutlivesItsReleaseAndDelaysExpiryWhileItIsMissing() throws Exception {
    var tickets = new TicketApplication(CLUSTER, "filed");
    String release = tickets.deployVersion(1, "");
    Path archive = directory.resolve("old tickets");
    String[] setCommand = {
      "retention", "set", "filed", "--closed-after", "1s", "--archive", archive.toString()
    };
    tickets.assertCommandFails("expected an existing directory", setCommand);
    Files.createDirectory(archive);
    CLUSTER.runCommand(setCommand).requireSuccess();
    assertThatThrownBy(() -> await(retention.setPolicy(createPolicy("filed", ""))))
        .hasMessageContaining("remove the policy first");

    Path unmounted = Files.move(archive, directory.resolve("unmounted"));
    List<StreamRecord> records = createLongHistory(tickets);
    tickets.waitForProblem("every node must reach the same archive");
    Files.createDirectory(archive); // The empty mount point.
    tickets.assertCommandFails("every node must reach the same archive", setCommand);
    assertThat(archive).isEmptyDirectory();
    assertThat(tickets.readDeletionReason("a")).isEmpty();
    Files.delete(archive);
    Files.move(unmounted, archive);
    tickets.waitUntilDeleted("a", "ARCHIVED");

    tickets.deployVersion(2, "");
    CLUSTER.runCommand("release", "retire", release).requireSuccess();
    assertThat(CLUSTER.runCommand("replay", "filed/a", "--archived").requireSuccess().output())
        .contains("6 archived records");
    Path export = directory.resolve("export");
    CLUSTER
        .runCommand("stream", "export", "filed/a", "--archived", "--output", export.toString())
        .requireSuccess();
    List<StreamRecord> exported = new ArrayList<>();
    HistoryFile.readChanges(export, change -> exported.add(change.getRecord()));
    assertThat(exported).isEqualTo(records);
    assertThat(sendHttp("GET", "streams/filed/a?archived&limit=1", ""))
        .startsWith("200")
        .contains("note of a");

    List<Path> parts = listFiles(archive, ".gz.aes");
    Files.copy(parts.get(0), parts.get(1), StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> await(retention.replayArchivedStream("filed/a")))
        .hasMessageContaining("is damaged");
    await(retention.deleteWorkflow("filed/a"));
    assertThat(listFiles(archive, ".gz.aes")).isEmpty();
    assertThat(sendHttp("GET", "streams/filed/a?archived", "")).startsWith("410");
  }

  @Test
  void s3ArchiveIsReadReplayedAndErasedWithEveryVersion() throws Exception {
    assumeTrue(LocalMinio.isInstalled(), "minio is not on the PATH");
    var tickets = new TicketApplication(CLUSTER, "uploaded");
    tickets.deployVersion(1, "");
    RetentionPolicy policy = createPolicy("uploaded", "s3://" + LocalMinio.BUCKET + "/pinlog/prod");
    assertThatThrownBy(() -> await(retention.setPolicy(policy)))
        .hasMessageContaining("Connection refused");
    MINIO.startServer(CLUSTER.getCluster().getDirectory().toAbsolutePath());
    assertThatThrownBy(() -> await(retention.setPolicy(createPolicy("uploaded", "s3://absent"))))
        .hasMessageContaining("NoSuchBucket");
    List<StreamRecord> records = createLongHistory(tickets);
    tickets.closeTicket("b");

    await(retention.setPolicy(policy));
    tickets.waitUntilDeleted("a", "ARCHIVED");
    tickets.waitUntilDeleted("b", "ARCHIVED");
    assertThat(store.scanArchivedRecords("uploaded/a", 0).toList()).isEqualTo(records);
    assertThat(await(retention.replayArchivedStream("uploaded/a")).getDigest())
        .isEqualTo(records.getLast().getDigest());
    tickets.deployVersion(2, TicketApplication.ROW_PROJECTION);
    waitUntilEqual(
        () -> tickets.readRows().stream().filter(row -> row.startsWith("expired ")).count(), 2L);
    await(retention.deleteWorkflow("uploaded/a"));
    MINIO.enableVersioning();
    tickets.closeTicket("c");
    tickets.waitUntilDeleted("c", "ARCHIVED");
    await(retention.deleteWorkflow("uploaded/c"));
    assertThat(MINIO.listKeys())
        .filteredOn(key -> key.endsWith(".gz.aes"))
        .singleElement()
        .asString()
        .startsWith("pinlog/prod/");
    assertThat(store.scanArchivedRecords("uploaded/b", 0)).hasSize(2);
    String clusterId = await(new ClusterClient(CLUSTER.getClient()).getClusterMap()).getClusterId();
    Archive archive = new Archive(policy.getArchiveUrl(), clusterId, MINIO.getVariables());
    assertThat(Stream.of("uploaded/a", "uploaded/b", "uploaded/c").filter(archive::hasHistory))
        .containsExactly("uploaded/b");

    MINIO.close();
    assertThatThrownBy(() -> await(retention.deleteWorkflow("uploaded/b")))
        .hasMessageContaining("Connection refused");
    assertThat(tickets.readDeletionReason("b")).isEqualTo("ARCHIVED");
  }

  /** Closes the ticket "a" with a history that needs two parts in an archive. */
  private List<StreamRecord> createLongHistory(TicketApplication tickets) {
    await(tickets.startTicket("a"));
    for (int index = 0; index < 4; index++) {
      await(
          tickets.startSignal(
              "a", "long-" + index, "Note", "{'text':'" + "x".repeat(400_000) + "'}"));
    }
    return store.scanRecords(tickets.closeTicket("a"), 0).toList();
  }

  private static RetentionPolicy createPolicy(String streamType, String archiveUrl) {
    return RetentionPolicy.newBuilder()
        .setStreamType(streamType)
        .setClosedAfterMs(1000)
        .setArchiveUrl(archiveUrl)
        .build();
  }

  private static void assertDeleted(CompletableFuture<?> request) {
    assertThatThrownBy(() -> await(request))
        .isInstanceOfSatisfying(
            PinlogException.class,
            e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.STREAM_DELETED));
  }

  /** Returns the status code, then the body. */
  private static String sendHttp(String method, String path, String body)
      throws IOException, InterruptedException {
    URI uri = URI.create("http://" + CLUSTER.getCluster().getNode(0).getAddress() + "/v1/" + path);
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(uri)
                  .method(method, HttpRequest.BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }

  private static List<Path> listFiles(Path root, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private static String readSqlIds() throws SQLException {
    try (Connection connection = POSTGRES.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT string_agg(id, ',' ORDER BY id) FROM erased_sql.notes")) {
      return rows.next() ? rows.getString(1) : "";
    }
  }

  private static LocalPostgres startPostgres() {
    try {
      return LocalPostgres.start(Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
