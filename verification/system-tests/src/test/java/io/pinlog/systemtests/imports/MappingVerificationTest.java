package io.pinlog.systemtests.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.api.Imports;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.Importer;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A cutover never activates a stream that the serving release cannot fold. */
@Timeout(300)
final class MappingVerificationTest {
  private static final String NEVER = "false";

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();
  private static LocalPostgres server;

  private final ExecutorService importerThreads = Executors.newCachedThreadPool();
  @TempDir Path directory;

  /** Names the test's application, stream type, table and import. */
  private String name;

  private Path configurationFile;

  @BeforeAll
  static void startServer() throws IOException {
    server = LocalPostgres.start(Map.of("fsync", "off"));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @AfterEach
  void stopImporters() {
    importerThreads.shutdownNow();
    importerThreads.close();
  }

  @Test
  void failingMappingRefusesTheCutoverUntilAFixServesAlone() throws Exception {
    createTable("broken");
    deployMapping("amount >= 0", NEVER);
    CliProcess.Result refusal =
        CLUSTER.runCommand("import", "start", configurationFile.toString(), "--cutover");
    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.errorOutput()).contains("cutover was refused", "broken/row:", "bad row");
    assertThat(queryLong("SELECT max(attempt) FROM pinlog_broken.last_attempt")).isZero();

    ImportAdministrator administrator = startImporter(CLUSTER.getClient());
    setAmount(7, 70);
    deployMapping(NEVER, NEVER, "--takeover");
    assertRefused(administrator, "shadow");
    CLUSTER.runCommand("finalize", name).requireSuccess();
    ImportStatus status = administrator.awaitStatus(ImportStatus::verified);
    assertThat(status.phase()).isEqualTo(ImportStatus.Phase.STREAMING);
    assertThat(status.mappingFailure()).isNull();

    JsonNode workflow =
        CLUSTER
            .runCommand("workflow", "query", "broken/row:7", "--json")
            .requireSuccess()
            .parseJson();
    assertThat(workflow.get("importing").asBoolean()).isTrue();
    assertThat(workflow.at("/state/amount").asLong()).isEqualTo(70);
    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      URI base =
          URI.create("http://" + CLUSTER.getCluster().getNode(0).getAddress() + "/v1/workflows/");
      assertThat(new ObjectMapper().readTree(sendGet(http, base.resolve("broken/row:7")).body()))
          .isEqualTo(workflow);
      assertThat(sendGet(http, base.resolve("broken/row:0")).statusCode()).isEqualTo(404);
    }
    // The importer still groups the buckets of both halves into one request.
    CLUSTER.runCommand("cluster", "split", "1").requireSuccess();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
  }

  @Test
  void lastChangeBeforeTheFenceIsFoldedBeforeTheActivation() throws Exception {
    createTable("late");
    deployMapping("amount < 0", NEVER);
    int bucket = Imports.computeBucket(256, Slots.computeSlot("late/row:7"));
    ImportAdministrator administrator =
        startImporter(
            request -> {
              ImportCommand command = request.getImportCommand();
              if (command.getArm().getAttempt() == 1 && command.getBucket() == bucket) {
                setAmount(7, -1);
              }
              return CLUSTER.getClient().execute(request);
            });
    assertRefused(administrator, "late/row:7 at position 1");
    administrator.awaitStatus(status -> status.fencedBucketCount() == 0);
    setAmount(7, 1);
    administrator.rollBackCutover();
    assertThat(queryLong("SELECT count(*) FROM pinlog_late.fence WHERE closed")).isZero();
  }

  @Test
  void releaseThatTakesOverAfterTheVerificationIsCheckedToo() throws Exception {
    createTable("replaced");
    deployMapping(NEVER, NEVER);
    ImportAdministrator administrator = startImporter(CLUSTER.getClient());
    administrator.awaitStatus(ImportStatus::verified);
    deployMapping(NEVER, "amount == 7", "--takeover");
    assertRefused(administrator, "replaced/row:7", "bad completion");
    assertThat(queryLong("SELECT max(attempt) FROM pinlog_replaced.last_attempt")).isZero();
  }

  @Test
  void lastLineBeforeTheMarkerOfAChangeLogIsFolded() throws Exception {
    name = "logged";
    deployMapping("amount < 0", NEVER);
    Path logFile = Files.writeString(directory.resolve("log"), formatInsert(1, 1));
    writeLogConfiguration();
    ImportAdministrator administrator = startImporter(CLUSTER.getClient());
    administrator.requestCutover(256);
    await().forever().until(() -> Files.exists(directory.resolve("request")));
    Files.writeString(logFile, formatInsert(2, -1) + formatMarker(2), StandardOpenOption.APPEND);
    ImportStatus status =
        administrator.awaitStatus(current -> current.phase() != ImportStatus.Phase.CUTTING_OVER);
    assertThat(status.liveBucketCount()).isZero();
    assertThat(status.mappingFailure().message()).contains("logged/row:2");
    assertThat(directory.resolve("request")).doesNotExist();
  }

  @Test
  void abortDuringTheLastFoldOfAChangeLogActivatesNothing() throws Exception {
    name = "aborted";
    deployMapping(NEVER, NEVER);
    String lines =
        """
        {"op":"c","after":{"id":1,"amount":1},"source":{"table":"aborted","lsn":1}}
        {"pinlog":"fence","cutoverId":"ID"}
        """;
    Path logFile = Files.writeString(directory.resolve("log"), "");
    writeLogConfiguration();
    CompletableFuture<Boolean> foldStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> aborted = new CompletableFuture<>();
    AtomicBoolean markerAppended = new AtomicBoolean();
    ImportAdministrator administrator =
        startImporter(
            request -> {
              if (markerAppended.get() && request.getStoreQuery().hasReadChanges()) {
                foldStarted.complete(true);
                return aborted.thenCompose(_ -> CLUSTER.getClient().execute(request));
              }
              return CLUSTER.getClient().execute(request);
            });
    administrator.requestCutover(256);
    await().forever().until(() -> Files.exists(directory.resolve("request")));
    markerAppended.set(true);
    Files.writeString(logFile, formatMarker(0), StandardOpenOption.APPEND);
    foldStarted.get();
    administrator.abortCutover();
    aborted.complete(true);
    await().forever().until(() -> Files.notExists(directory.resolve("request")));
    assertThat(administrator.getStatus().liveBucketCount()).isZero();

    administrator.requestCutover(256);
    Files.writeString(
        logFile,
        lines.replace("ID", administrator.getStatus().cutoverId()),
        StandardOpenOption.APPEND);
    assertThat(administrator.cutOverImport(_ -> {}).requireNoQuarantine().appliedChangeCount())
        .isEqualTo(1);
  }

  @Test
  void markerWaitsForTheCheckOfAReleaseThatWasDeployedAfterItsRequest() throws Exception {
    name = "redeployed";
    AtomicBoolean blocksListings = new AtomicBoolean();
    CompletableFuture<Boolean> listingStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> markerAppended = new CompletableFuture<>();
    ImportAdministrator administrator =
        startUntilMarkerRequest(
            request -> {
              if (blocksListings.get() && request.getStoreQuery().hasListStreams()) {
                listingStarted.complete(true);
                return markerAppended.thenCompose(_ -> CLUSTER.getClient().execute(request));
              }
              return CLUSTER.getClient().execute(request);
            });

    blocksListings.set(true);
    deployMapping(NEVER, "amount == 7", "--takeover");
    listingStarted.get();
    Files.writeString(
        directory.resolve("log"), formatInsert(2, 2) + formatMarker(2), StandardOpenOption.APPEND);
    // The feed has then reached the marker, while no stream is folded under the new release.
    administrator.awaitStatus(status -> status.appliedChangeCount() == 2);
    await()
        .during(Duration.ofSeconds(2))
        .until(() -> administrator.getStatus().liveBucketCount() == 0);
    markerAppended.complete(true);

    ImportStatus status =
        administrator.awaitStatus(current -> current.phase() != ImportStatus.Phase.CUTTING_OVER);
    assertThat(status.liveBucketCount()).isZero();
    assertThat(status.mappingFailure().message()).contains("redeployed/row:7", "bad completion");
  }

  @Test
  void faultyDeployBeforeTheMarkerOfAChangeLogRefusesTheCutover() throws Exception {
    name = "awaited";
    ImportAdministrator administrator = startUntilMarkerRequest(CLUSTER.getClient());

    deployMapping(NEVER, "amount == 7", "--takeover");

    administrator.awaitStatus(status -> status.phase() != ImportStatus.Phase.CUTTING_OVER);
    assertThat(directory.resolve("request")).doesNotExist();
    assertRefused(administrator, "awaited/row:7", "bad completion");
  }

  @Test
  void deployJustBeforeTheMarkerKeepsTheBucketsVerified() throws Exception {
    name = "rechecked";
    ImportAdministrator administrator = startUntilMarkerRequest(CLUSTER.getClient());
    deployMapping(NEVER, "amount == 8", "--takeover");

    Files.writeString(directory.resolve("log"), formatMarker(1), StandardOpenOption.APPEND);

    assertThat(awaitVerifiedBucketCount(administrator)).isEqualTo(256);
  }

  private int awaitVerifiedBucketCount(ImportAdministrator administrator)
      throws InterruptedException {
    administrator.awaitStatus(status -> status.phase() == ImportStatus.Phase.COMPLETED);
    return new ImportRegistry(CLUSTER.getClient())
        .getProgress(name)
        .getVerification()
        .getVerifiedBucketCount();
  }

  private ImportAdministrator startUntilMarkerRequest(RequestExecutor executor) throws IOException {
    deployMapping(NEVER, NEVER);
    Files.writeString(directory.resolve("log"), formatInsert(7, 7));
    writeLogConfiguration();
    ImportAdministrator administrator = startImporter(executor);
    administrator.requestCutover(256);
    await().forever().until(() -> Files.exists(directory.resolve("request")));
    return administrator;
  }

  private void writeLogConfiguration() throws IOException {
    writeConfiguration(
        "{type: changelog, path: log, fenceRequestPath: request, firstCutoverId: first}\ncutover: {allowUnverified: true}");
    Files.writeString(directory.resolve("log.trial"), formatMarker(0));
  }

  private String formatMarker(int rowCount) {
    return """
        {"pinlog":"fence","cutoverId":"first","tables":{"%s":{"rows":%d}}}
        """
        .formatted(name, rowCount);
  }

  private String formatInsert(int id, int amount) {
    return """
        {"op":"c","after":{"id":%d,"amount":%d},"source":{"table":"%s","lsn":%d}}
        """
        .formatted(id, amount, name, id);
  }

  private static HttpResponse<String> sendGet(HttpClient http, URI uri)
      throws IOException, InterruptedException {
    return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void assertRefused(ImportAdministrator administrator, String... messageParts) {
    assertThatThrownBy(() -> administrator.cutOverImport(_ -> {}))
        .hasMessageContaining("cutover was refused")
        .hasMessageContainingAll(messageParts);
    assertThat(administrator.getStatus().verified()).isFalse();
    assertThat(administrator.getStatus().importerRunning()).isTrue();
  }

  private ImportAdministrator startImporter(RequestExecutor executor) throws IOException {
    Importer importer =
        Importer.acquireImport(executor, ConfigurationParser.parseFile(configurationFile));
    var _ =
        importerThreads.submit(
            () -> {
              importer.runImport();
              return true;
            });
    return new ImportAdministrator(CLUSTER.getClient(), name);
  }

  /** The conditions are Java expressions over {@code amount} under which the logic throws. */
  private void deployMapping(String rowCondition, String completionCondition, String... options)
      throws IOException {
    String source =
        """
        import io.pinlog.sdk.*;
        @Workflow(type = "%s", version = 1, startsOn = Item.Deposit.class)
        public class Item implements ImportLogic<Item.State, Item.Deposit> {
          public record Deposit(long amount) {}
          public record State(long amount) {}
          public State createInitialState() { return new State(0); }
          public State applyEvent(State state, Deposit deposit, Context context) { return state; }
          public State applyRowChange(State state, RowChange change) {
            long amount = change.after().getField("amount").asLong();
            if (%s) throw new IllegalStateException("bad row");
            return new State(amount);
          }
          public State completeImport(State state, Context context) {
            long amount = state.amount();
            if (%s) throw new IllegalStateException("bad completion");
            return state;
          }
        }
        """
            .formatted(name, rowCondition, completionCondition);
    Path jar =
        Files.write(directory.resolve(name + ".jar"), ReleaseCompiler.compileRelease(source));
    CLUSTER
        .runCommand(
            Stream.concat(Stream.of("deploy", jar.toString()), Stream.of(options))
                .toArray(String[]::new))
        .requireSuccess();
  }

  private void createTable(String tableName) throws IOException, SQLException {
    name = tableName;
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE %1$s (id int PRIMARY KEY, amount int); INSERT INTO %1$s SELECT id, id FROM generate_series(1, 1000) id"
              .formatted(name));
    }
    writeConfiguration(
        "{type: postgres, url: \"%s\", user: %s}"
            .formatted(server.getJdbcUrl(), LocalPostgres.USER));
  }

  private void writeConfiguration(String source) throws IOException {
    configurationFile =
        Files.writeString(
            directory.resolve("import.yaml"),
            """
            name: %1$s
            streamPrefix: "%1$s/row:"
            source: %2$s
            tables: [{name: %1$s, streamKey: id}]
            """
                .formatted(name, source));
  }

  private void setAmount(int id, int amount) {
    queryLong("UPDATE %s SET amount = %d WHERE id = %d RETURNING id".formatted(name, amount, id));
  }

  private static long queryLong(String sql) {
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery(sql);
      result.next();
      return result.getLong(1);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }
}
