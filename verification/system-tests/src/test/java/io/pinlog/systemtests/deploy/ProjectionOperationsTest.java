package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.DirectoryCopies.copyDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Projections and secrets under restores, full disks and the settings of a node or a database. */
class ProjectionOperationsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String PASSWORD = "confidential-7319";
  private static LocalPostgres postgres;

  @RegisterExtension
  final ClusterExtension cluster = new ClusterExtension(ProjectionOperationsTest::configureCluster);

  @BeforeAll
  static void startPostgres() throws IOException {
    postgres = LocalPostgres.start(Map.of());
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    postgres.close();
  }

  @Test
  void rebuildKeepsDependentObjectsOfOtherSchemas() throws IOException {
    SqlLedger ledger = deployLedger("depended", "reports", "?");
    sendAndAwait("depended", 1);
    ledger.queryColumn(
        """
        CREATE TYPE depended.grade AS ENUM ('A');
        CREATE TABLE depended.parent (id int PRIMARY KEY, note text DEFAULT '') PARTITION BY HASH (id);
        CREATE TABLE public.part PARTITION OF depended.parent FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE TABLE public.reviews (grade depended.grade, id int REFERENCES depended.parent);
        INSERT INTO public.reviews VALUES ('A');
        CREATE POLICY listed ON public.reviews USING (EXISTS (SELECT FROM depended.total))
        """);
    await(new ProjectionClient(cluster.getClient()).startRebuild("depended"));
    waitUntil(
        () ->
            readStatus(cluster.getClient(), "depended")
                .getWarning()
                .contains("depend on the replaced schema"));
    assertThat(readStatus(cluster.getClient(), "depended").getWarning())
        .contains(
            "column grade of table reviews", "policy listed", "reviews_id_fkey", "table part");
    assertThat(ledger.queryColumn("SELECT grade FROM public.reviews")).containsExactly("A");
    sendAndAwait("depended", 1);
    assertThat(ledger.readTotal()).isEqualTo(2);

    String schema =
        ledger
            .queryColumn("SELECT typnamespace::regnamespace FROM pg_type WHERE typname = 'grade'")
            .getFirst();
    ledger.queryColumn("DROP TABLE public.reviews; DROP TABLE public.part");
    waitUntil(
        () ->
            ledger
                .queryColumn("SELECT 1 FROM pg_namespace WHERE nspname = '" + schema + "'")
                .isEmpty());
  }

  @Test
  void watermarkDoesNotFallWhenANewOwnerCannotReachTheDatabase() throws IOException {
    deployLedger("unreachable", "reports", "?");
    sendAndAwait("unreachable", 1);
    ProjectionClient projections = new ProjectionClient(cluster.getClient());
    long watermark = await(projections.getPartitionStatus("unreachable", 1)).getWatermark();
    deployLedger("unreachable", "absent", "?");
    waitUntil(() -> !readError(cluster.getClient(), "unreachable").isEmpty());
    assertThat(await(projections.getPartitionStatus("unreachable", 1)).getWatermark())
        .isPositive()
        .isGreaterThanOrEqualTo(watermark);
  }

  @Test
  void statementsIgnoreTheTimeZoneOfTheNode() throws IOException {
    SqlLedger ledger = deployLedger("zoned", "reports", "? + extract(hour FROM to_timestamp(0))");
    sendAndAwait("zoned", 1);
    assertThat(ledger.readTotal()).isEqualTo(1);
  }

  @Test
  void restoredClusterReplacesTheTablesOnlyOnRequest(@TempDir Path directory) throws IOException {
    SqlLedger ledger = deployLedger("restored", "reports", "?");
    sendAndAwait("restored", 1);
    Path backup = directory.resolve("backup");
    cluster.runCommand("backup", "create", backup.toString()).requireSuccess();
    sendAndAwait("restored", 10);
    Payload add =
        await(new StoreClient(cluster.getClient()).readStream("restored/a", 1))
            .getRecords(0)
            .getPayload();
    cluster.getCluster().getNodes().forEach(LocalNode::kill);

    // The second restore has the address of the first, and therefore the same cluster map.
    Path dataDirectory = directory.resolve("data");
    LocalClusterOptions options = configureCluster(new LocalClusterOptions(dataDirectory));
    for (int round = 0; round < 2; round++) {
      try (LocalCluster restored = LocalCluster.start(options);
          PinlogClient client = restored.connectClient()) {
        runCommand(restored, "backup", "restore", backup.toString()).requireSuccess();
        waitUntil(() -> readError(client, "restored").contains("expected checkpoints of cluster"));
        assertThat(runCommand(restored, "projection", "rebuild", "restored").errorOutput())
            .contains("--replace-tables");
        assertThat(ledger.readTotal()).isEqualTo(11);

        runCommand(restored, "projection", "rebuild", "restored", "--replace-tables")
            .requireSuccess();
        waitUntil(() -> ledger.readTotal() == 1);
        await(new WorkflowClient(client).sendSignal("restored/a", "lost", add));
        waitUntil(() -> ledger.readTotal() == 11);
        options.setBasePort(Integer.parseInt(restored.getAddresses().replaceAll(".*:", "")));
      }
      MoreFiles.deleteRecursively(dataDirectory);
    }
  }

  @Test
  void tablesWithDeletedStreamsAreReplacedOnlyWithAFlagAndThenKept() throws IOException {
    String source =
        """
        import io.pinlog.sdk.*;
        record Add(long amount) {}
        @Workflow(type = "replaced", version = 1, startsOn = Add.class)
        class Payment implements Logic<Add, Add> {
          public Add applyEvent(Add state, Add add, Context context) { return context.completeWorkflow(add); }
        }
        @Projection(type = "replaced", name = "replaced", jdbcSecret = "reports")
        class Revenue implements JdbcProjector<Add> {
          public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE total AS SELECT 0::bigint AS amount"); }
          public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
            sql.addStatement("UPDATE total SET amount = amount + ?", add.amount());
          }
        }
        """;
    Path jar = cluster.getCluster().getDirectory().resolve("replaced.jar");
    await(
        new DeployClient(cluster.getClient())
            .deployRelease(Files.write(jar, ReleaseCompiler.compileRelease(source))));
    SqlLedger ledger = new SqlLedger(postgres, "replaced");
    sendAndAwait("replaced", 7);
    cluster.runCommand("workflow", "delete", "replaced/a", "--yes").requireSuccess();

    assertThat(
            cluster
                .runCommand("projection", "rebuild", "replaced", "--replace-tables")
                .errorOutput())
        .contains("would omit the deleted streams", "--allow-incomplete");
    assertThat(ledger.readTotal()).isEqualTo(7);

    String tableId = ledger.queryColumn("SELECT 'replaced.total'::regclass::oid").getFirst();
    cluster
        .runCommand("projection", "rebuild", "replaced", "--replace-tables", "--allow-incomplete")
        .requireSuccess();
    waitUntil(
        () ->
            readStatus(cluster.getClient(), "replaced")
                .getWarning()
                .contains("keeps the previous tables"));
    assertThat(ledger.queryColumn("SELECT relname FROM pg_class WHERE oid = " + tableId))
        .containsExactly("total");
  }

  @Test
  void restoredDisksDoNotContinueFromACheckpointOfTheLostHistory(@TempDir Path directory)
      throws IOException {
    // One projection has a lost record. The other has only passed the log indexes of a new one.
    List<String> names = List.of("lost", "skipped");
    for (String name : names) {
      deployLedger(name, "reports", "?");
      sendAndAwait(name, 1);
    }
    LocalNode node = cluster.getCluster().getNodes().getFirst();
    node.kill();
    copyDirectory(node.getDataDirectory(), directory.resolve("snapshot"));
    node.start();
    for (int index = 0; index < 40; index++) {
      await(new SampleApplication(cluster, "lost").sendAdd("a", 0));
    }
    sendAndAwait("lost", 10);
    long watermark = readSqlWatermark("lost");
    waitUntil(() -> readSqlWatermark("skipped") >= watermark);
    node.kill();
    MoreFiles.deleteRecursively(node.getDataDirectory());
    copyDirectory(directory.resolve("snapshot"), node.getDataDirectory());

    // The new log outgrows the checkpoints before a worker reads them.
    postgres.crashServer();
    try {
      node.start();
      await(new SampleApplication(cluster, "skipped").sendAdd("a", 100));
      for (int index = 0; index < 100; index++) {
        await(new SampleApplication(cluster, "lost").sendAdd("a", 1));
      }
    } finally {
      postgres.startServer();
    }

    for (String name : names) {
      waitUntil(() -> readError(cluster.getClient(), name).contains("restore of disk snapshots"));
      SqlLedger ledger = new SqlLedger(postgres, name);
      assertThat(ledger.readTotal()).isEqualTo(name.equals("lost") ? 11 : 1);
      cluster.runCommand("projection", "rebuild", name, "--replace-tables").requireSuccess();
      sendAndAwait(name, 1);
      assertThat(ledger.readTotal()).isEqualTo(102);
    }
  }

  @Test
  void keyedRowsAreReadableOnAFullDiskAfterAHandoff() {
    SampleApplication application = new SampleApplication(cluster, "full");
    await(
        new DeployClient(cluster.getClient())
            .deployRelease(application.buildProjectionRelease(1, "amount")));
    sendAndAwait("full", 7);
    LocalNode node = cluster.getCluster().getNodes().getFirst();
    node.kill();
    node.start(List.of("-Dpinlog.disk.reserveBytes=" + (1L << 50)));
    waitUntil(() -> await(application.sendAdd("a", 0).handle((_, error) -> error != null)));
    ProcessHandle worker = node.findWorkerProcess().orElseThrow();
    worker.destroyForcibly();
    await(worker.onExit());

    ProjectionView view =
        await(new ProjectionClient(cluster.getClient().withTimeout(TIMEOUT)).getRow("full", "all"));
    assertThat(view.getRows(0).getValue().toStringUtf8()).isEqualTo("{\"value\":7}");
    assertThat(view.getPartitions(0).getWatermark()).isPositive();
  }

  @Test
  void secretsReachNoLogStatusOrFailureEvent() throws IOException {
    for (String secret : List.of("pathless", "misjoined")) {
      deployLedger(secret, secret, "?");
      waitUntil(() -> !readError(cluster.getClient(), secret).isEmpty());
      assertThat(readError(cluster.getClient(), secret)).doesNotContain(PASSWORD);
    }
    String source =
        """
        import io.pinlog.sdk.*;
        sealed interface Event {}
        record Add(long amount) implements Event {}
        record Failed(String message) implements Event {}
        @Workflow(type = "caller", version = 1, startsOn = Add.class)
        class Caller implements Logic<Add, Event> {
          public Add applyEvent(Add state, Event event, Context context) {
            if (event instanceof Add) { context.scheduleEffect("call", event); }
            return new Add(0);
          }
        }
        @Effect(type = "caller", name = "call", maxAttempts = 1)
        class Call implements EffectHandler<Add, Failed> {
          public Failed runEffect(Add request, EffectContext context) {
            System.out.println("Calling " + context.getSecret("pathless"));
            throw new IllegalStateException("Cannot reach " + context.getSecret("pathless"));
          }
          public Failed createFailureEvent(Add request, String message) { return new Failed(message); }
        }
        """;
    Path jar = cluster.getCluster().getDirectory().resolve("caller.jar");
    await(
        new DeployClient(cluster.getClient())
            .deployRelease(Files.write(jar, ReleaseCompiler.compileRelease(source))));
    await(new SampleApplication(cluster, "caller").sendAdd("a", 1));
    StoreClient store = new StoreClient(cluster.getClient());
    waitUntil(() -> await(store.readStream("caller/a", 0)).getRecordsCount() == 2);
    assertThat(
            await(store.readStream("caller/a", 1))
                .getRecords(0)
                .getPayload()
                .getData()
                .toStringUtf8())
        .isEqualTo("{\"message\":\"Cannot reach [redacted]\"}");
    assertThat(Files.readString(cluster.getCluster().getNodes().getFirst().getLogFile()))
        .contains("Calling [redacted]")
        .doesNotContain(PASSWORD);
  }

  private static LocalClusterOptions configureCluster(LocalClusterOptions options) {
    String url = postgres.getJdbcUrl();
    String user = "?user=" + LocalPostgres.USER;
    return options
        .setNodeCount(1)
        .setPartitionCount(1)
        .setSmallJvms(true)
        .putEnvironmentVariable("TZ", "Asia/Tokyo")
        .putEnvironmentVariable("PINLOG_SECRET_REPORTS", url + user)
        .putEnvironmentVariable("PINLOG_SECRET_MISJOINED", url + user + ";password=" + PASSWORD)
        .putEnvironmentVariable(
            "PINLOG_SECRET_PATHLESS",
            url.substring(0, url.lastIndexOf('/')) + user + "&password=" + PASSWORD);
  }

  private static long readSqlWatermark(String name) {
    return Long.parseLong(
        new SqlLedger(postgres, name)
            .queryColumn("SELECT watermark FROM " + name + ".pinlog_watermarks")
            .getFirst());
  }

  private CliProcess.Result runCommand(LocalCluster target, String... arguments) {
    return cluster
        .startCommand(Map.of("PINLOG_ADDRESS", target.getAddresses()), arguments)
        .awaitResult(TIMEOUT);
  }

  private SqlLedger deployLedger(String name, String secret, String amountSql) throws IOException {
    SqlLedger ledger = new SqlLedger(postgres, name);
    await(
        new DeployClient(cluster.getClient())
            .deployRelease(
                ledger.buildRelease(cluster.getCluster().getDirectory(), 1, secret, amountSql)));
    return ledger;
  }

  private void sendAndAwait(String name, long amount) {
    long position = await(new SampleApplication(cluster, name).sendAdd("a", amount)).getPosition();
    await(
        new ProjectionClient(cluster.getClient())
            .awaitRecord(name, name + "/a", position, TIMEOUT));
  }

  private static String readError(PinlogClient client, String name) {
    return readStatus(client, name).getError();
  }

  private static ProjectionResponse readStatus(PinlogClient client, String name) {
    return await(new ProjectionClient(client).getStatus(name)).getPartitions(0);
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, TIMEOUT)).isTrue();
  }
}
