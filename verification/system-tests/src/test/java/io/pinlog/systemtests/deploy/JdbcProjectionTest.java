package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.RevertingDeploys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class JdbcProjectionTest {
  private static final int STREAM_COUNT = 30;
  private static final int BLOCKING_AMOUNT = 7;
  private static final String BLOCKED_SESSIONS_SQL =
      "SELECT pid FROM pg_stat_activity WHERE wait_event = 'advisory' AND query LIKE '%total%'";

  @AutoClose private static final LocalPostgres POSTGRES = startPostgres();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_REPORTS",
                      POSTGRES.getJdbcUrl() + "?user=" + LocalPostgres.USER)
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_OTHER", POSTGRES.getJdbcUrl() + "?user=other")
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_MEMBER", POSTGRES.getJdbcUrl() + "?user=member")
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_FORMER", POSTGRES.getJdbcUrl() + "?user=former")
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_SUCCESSOR", POSTGRES.getJdbcUrl() + "?user=successor")
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_ROTATED", POSTGRES.getJdbcUrl() + "?user=rotated")
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_SIBLING", POSTGRES.getJdbcUrl() + "?user=sibling_2")
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_READER", POSTGRES.getJdbcUrl() + "?user=reader")
                  .putEnvironmentVariable("PINLOG_SECRET_MALFORMED", "password=confidential"));

  private final ProjectionClient projections = new ProjectionClient(CLUSTER.getClient());
  private final StoreClient store = new StoreClient(CLUSTER.getClient());
  private final AtomicInteger roundCount = new AtomicInteger();
  private volatile boolean stopped;
  private SampleApplication application;
  private SqlLedger ledger;

  /** No projection may depend on these, which hardened databases revoke. */
  @BeforeAll
  static void revokeSystemViews() throws SQLException {
    try (Connection connection = POSTGRES.openConnection()) {
      connection
          .createStatement()
          .execute("REVOKE SELECT ON pg_views, pg_locks, pg_roles FROM PUBLIC");
    }
  }

  @Test
  void staysExactThroughKillsPausesCrashesAndRebuilds() throws Exception {
    selectApplication("faults");
    // The statement waits while the test holds the advisory lock whose key is the amount.
    deployLedger(
        1,
        "reports",
        "(SELECT value FROM (SELECT ? AS value) input, pg_advisory_xact_lock_shared(value))");
    application.incrementStreams(STREAM_COUNT);
    waitUntilCaughtUp();
    List<SqlLedger.Sample> samples = new ArrayList<>();
    List<SqlLedger.Sample> apiSamples = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> tasks =
          List.of(
              executor.submit(
                  () ->
                      repeatUntilStopped(
                          () -> {
                            application.incrementStreams(STREAM_COUNT);
                            roundCount.incrementAndGet();
                          })),
              executor.submit(() -> repeatUntilStopped(() -> samples.addAll(trySampling()))),
              executor.submit(
                  () -> repeatUntilStopped(() -> apiSamples.addAll(sampleApiWatermarks()))));
      try {
        injectFaults();
      } finally {
        stopped = true;
      }
      tasks.forEach(Futures::await);
    }
    waitUntilCaughtUp();

    Map<String, List<StreamRecord>> histories =
        IntStream.range(0, STREAM_COUNT)
            .mapToObj(index -> "faults/" + index)
            .collect(
                Collectors.toMap(
                    streamId -> streamId, streamId -> store.scanRecords(streamId, 0).toList()));
    assertThat(ledger.readTotal())
        .isEqualTo((roundCount.get() + 1L) * STREAM_COUNT + BLOCKING_AMOUNT);
    List<String> expectedEntries = new ArrayList<>();
    histories.forEach(
        (streamId, records) ->
            records.forEach(record -> expectedEntries.add(streamId + "@" + record.getPosition())));
    assertThat(ledger.readEntries().stream().sorted().toList())
        .isEqualTo(expectedEntries.stream().sorted().toList());
    verifyWatermarks(samples, histories);
    verifyWatermarks(apiSamples, histories);
    samples.stream()
        .collect(Collectors.groupingBy(SqlLedger.Sample::groupId))
        .values()
        .forEach(series -> assertThat(series).extracting(SqlLedger.Sample::watermark).isSorted());
    System.out.printf(
        "%d records, %d SQL and %d API watermark samples%n",
        expectedEntries.size(), samples.size(), apiSamples.size());
  }

  @Test
  void bothHalvesOfASplitContinueFromTheCheckpoint() throws IOException {
    selectApplication("halves");
    deployLedger(1, "reports", "?");
    int streamCount = 200;
    application.incrementStreams(streamCount);
    waitUntilCaughtUp();

    CompletableFuture<Integer> split =
        CompletableFuture.supplyAsync(() -> CLUSTER.splitPartition(CLUSTER.splitPartition(1)));
    long expectedTotal = streamCount;
    for (boolean finished = false; !finished; expectedTotal += streamCount) {
      finished = split.isDone();
      application.incrementStreams(streamCount);
      Polling.sleepFor(Duration.ofMillis(200));
    }
    waitUntilCaughtUp();
    assertThat(ledger.readTotal()).isEqualTo(expectedTotal);
    assertThat(ledger.queryColumn("SELECT group_id FROM halves.pinlog_watermarks"))
        .contains(String.valueOf(await(split)));
    assertThat(
            ledger.queryColumn(
                "SELECT sum(upper(slots) - lower(slots)) FROM halves.pinlog_watermarks"))
        .containsExactly(String.valueOf(Slots.COUNT));

    await(projections.startRebuild(application.name));
    waitUntilCaughtUp();
    assertThat(ledger.readTotal()).isEqualTo(expectedTotal);
  }

  @Test
  void newHalfKeepsTheWatermarkWhileTheDatabaseIsUnreachable() throws IOException {
    selectApplication("inherited");
    deployLedger(1, "reports", "?");
    sendAndAwait("a", 1);
    int groupId = findGroupId("inherited/a");
    long watermark = await(projections.getPartitionStatus("inherited", groupId)).getWatermark();
    deployLedger(1, "absent", "?");

    int childId = CLUSTER.splitPartition(groupId);
    waitUntil(
        () ->
            getStatus().getPartitionsList().stream()
                .anyMatch(page -> page.getGroupId() == childId));
    assertThat(await(projections.getPartitionStatus("inherited", childId)).getWatermark())
        .isPositive()
        .isGreaterThanOrEqualTo(watermark);
  }

  @Test
  void newVersionBuildsBesideTheLiveSchema() throws IOException {
    selectApplication("versions");
    String buildSchemasSql = "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'pinlog_build%'";
    List<String> otherSchemas = ledger.queryColumn(buildSchemasSql);
    deployLedger(1, "reports", "?");
    application.incrementStreams(STREAM_COUNT);
    String key = "x'); DROP TABLE total; --";
    sendAndAwait(key, 0);
    assertThat(ledger.readEntries()).contains("versions/" + key + "@0");

    deployLedger(2, "reports", "10 / ?");
    waitForError("Stream versions/" + key + " at position 0: ERROR: division by zero");
    waitUntil(() -> getStatus().getLagMs() == 0);
    sendAndAwait("0", 1);
    assertThat(ledger.readTotal()).isEqualTo(STREAM_COUNT + 1);

    ledger.queryColumn("CREATE VIEW public.report AS SELECT * FROM versions.total");
    deployLedger(2, "reports", "10 * ?");
    waitUntilCaughtUp();
    assertThat(ledger.readTotal()).isEqualTo(10L * (STREAM_COUNT + 1));
    waitForError("the objects [view report] depend on the replaced schema");
    ledger.queryColumn("DROP VIEW public.report");
    waitUntil(() -> otherSchemas.containsAll(ledger.queryColumn(buildSchemasSql)));
    assertThat(CLUSTER.runCommand("projection", "show", "versions").requireSuccess().output())
        .contains("SQL schema versions");
  }

  @Test
  void pageWhoseStatementsExceedAMessageIsDivided() throws IOException {
    selectApplication("wide");
    deployLedger(1, "reports", "?");
    int recordCount = 70;
    IntStream.range(0, recordCount).forEach(_ -> await(application.sendAdd("a", 1)));

    deployLedger(
        2,
        "reports",
        "2 * ?",
        "sql.addStatement(\"DELETE FROM entries WHERE stream = ?\", \"x\".repeat(1 << 20));");

    waitUntilCaughtUp();
    assertThat(ledger.readTotal()).isEqualTo(2L * recordCount);
  }

  @Test
  void parameterGetsTheTypeOfAnAlteredColumn() throws IOException {
    selectApplication("altered");
    ledger.queryColumn("CREATE TABLE public.price AS SELECT 0::real AS amount");
    deployLedger(
        1,
        "reports",
        "?",
        "sql.addStatement(\"UPDATE public.price SET amount = ?\", \"1234567.89\");");
    // The driver prepares a statement on the server from its fifth execution.
    IntStream.range(0, 12).forEach(_ -> sendAndAwait("a", 1));

    ledger.queryColumn("ALTER TABLE public.price ALTER amount TYPE numeric");
    sendAndAwait("a", 1);

    assertThat(ledger.queryColumn("SELECT amount FROM public.price")).containsExactly("1234567.89");
  }

  @Test
  void reportsMisconfigurationAndKeepsForeignData() throws IOException {
    selectApplication("misconfigured");
    deployLedger(1, "absent", "?");
    await(application.sendAdd("0", 1));
    waitForError("PINLOG_SECRET_ABSENT is not set");
    deployLedger(1, "malformed", "?");
    waitForError("expected jdbc:postgresql://HOST:PORT/DATABASE in PINLOG_SECRET_MALFORMED");
    assertThat(getStatus().toString()).doesNotContain("confidential");

    ledger.queryColumn("CREATE SCHEMA misconfigured");
    deployLedger(1, "reports", "?");
    waitForError("schema \"misconfigured\" already exists");
    ledger.queryColumn("DROP SCHEMA misconfigured");
    sendAndAwait("0", 1);

    // A higher epoch in the database makes every running worker a stale owner.
    ledger.queryColumn(
        "SELECT 1 FROM pinlog_projections.projections WHERE name = 'misconfigured' FOR UPDATE;"
            + " UPDATE pinlog_projections.owners SET epoch = 1e15 WHERE name = 'misconfigured'");
    waitForError("has moved from epoch");
    long position = await(application.sendAdd("0", 1)).getPosition();
    assertThatThrownBy(
            () ->
                await(
                    projections.awaitRecord(
                        "misconfigured", "misconfigured/0", position, Duration.ofSeconds(3))))
        .hasMessageContaining("Timed out");
    assertThat(ledger.readTotal()).isEqualTo(2);

    // The documented removal.
    ledger.queryColumn(
        "DELETE FROM pinlog_projections.projections WHERE name = 'misconfigured'; DROP SCHEMA misconfigured CASCADE");
    sendAndAwait("0", 1);
    assertThat(ledger.readTotal()).isEqualTo(4);
  }

  @Test
  void userWithoutAccessToTheCatalogRunsAndRebuildsItsProjection() throws IOException {
    selectApplication("firstuser");
    deployLedger(1, "reports", "?");
    sendAndAwait("0", 1);
    SqlLedger firstLedger = ledger;
    ledger.queryColumn("CREATE ROLE other LOGIN; GRANT CREATE ON DATABASE postgres TO other");

    selectApplication("otheruser");
    deployLedger(1, "other", "?");
    sendAndAwait("0", 5);
    await(projections.startRebuild(application.name));
    sendAndAwait("0", 5);
    waitUntilCaughtUp();

    assertThat(ledger.readTotal()).isEqualTo(10);
    assertThat(firstLedger.readTotal()).isEqualTo(1);
    assertThat(
            ledger.queryColumn(
                "SELECT has_schema_privilege('other', 'pinlog_projections', 'USAGE')::text"))
        .containsExactly("false");

    ledger.queryColumn("CREATE ROLE member LOGIN IN ROLE other");
    deployLedger(1, "member", "?");
    sendAndAwait("0", 5);
    assertThat(ledger.readTotal()).isEqualTo(15);
  }

  @Test
  void staleCatalogDoesNotWriteTheTablesOfAnotherCatalog() throws IOException {
    selectApplication("moved");
    ledger.queryColumn(
        "CREATE ROLE former LOGIN; CREATE ROLE successor LOGIN;"
            + " GRANT CREATE ON DATABASE postgres TO former, successor");
    deployLedger(1, "former", "?");
    sendAndAwait("0", 1);
    deployLedger(1, "successor", "?");
    waitForError("schema \"moved\" already exists");
    ledger.queryColumn("DROP SCHEMA moved CASCADE");
    sendAndAwait("0", 10);

    ledger.queryColumn(
        "GRANT ALL ON SCHEMA moved TO former;"
            + " GRANT ALL ON ALL TABLES IN SCHEMA moved TO former;"
            + " GRANT ALL ON ALL SEQUENCES IN SCHEMA moved TO former");
    RevertingDeploys.deployRevert(
        CLUSTER.getClient(),
        ledger.buildRelease(CLUSTER.getCluster().getDirectory(), 1, "former", "?", ""),
        DeployOptions.newBuilder());
    waitForError("expected schema moved to have its checkpoints in");
    assertThat(ledger.readTotal()).isEqualTo(11);

    // Both catalogs are now usable, and the name of the stale one sorts first.
    ledger.queryColumn("GRANT successor TO former");
    sendAndAwait("0", 100);
    assertThat(ledger.readTotal()).isEqualTo(111);

    // Both catalogs have a live build, whose schema no longer exists.
    ledger.queryColumn("DROP SCHEMA moved CASCADE");
    sendAndAwait("0", 1000);
    assertThat(ledger.readTotal()).isEqualTo(1111);

    ledger.queryColumn(
        "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data;"
            + " GRANT CREATE ON DATABASE postgres TO reader");
    deployLedger(1, "reader", "?");
    waitUntil(
        () ->
            getStatus().getPartitionsList().stream()
                .allMatch(partition -> partition.getError().contains("already exists")));
    ledger.queryColumn("DROP SCHEMA moved CASCADE");
    sendAndAwait("0", 1);
    assertThat(ledger.readTotal()).isEqualTo(1112);

    // The renamed tables lack a record that the checkpoint of the next build includes.
    ledger.queryColumn("ALTER SCHEMA moved RENAME TO moved_old");
    long missingPosition = await(application.sendAdd("0", 1)).getPosition();
    awaitRecord("0", missingPosition);
    ledger.queryColumn(
        "ALTER SCHEMA moved RENAME TO moved_new; ALTER SCHEMA moved_old RENAME TO moved");
    await(application.sendAdd("0", 1));
    waitUntil(
        () ->
            getStatus().getPartitionsList().stream()
                .anyMatch(partition -> partition.getError().contains("found those of build")));
    assertThat(ledger.readTotal()).isEqualTo(1112);
    waitUntil(
        () ->
            getStatus().getPartitionsList().stream()
                .noneMatch(partition -> partition.getPendingStreamType().isEmpty()));
    assertThatThrownBy(
            () ->
                await(
                    projections.awaitRecord(
                        application.name,
                        application.name + "/0",
                        missingPosition,
                        Duration.ofSeconds(1))))
        .isInstanceOf(PinlogException.class);

    ledger.queryColumn("DROP SCHEMA moved CASCADE");
    sendAndAwait("0", 1);
    assertThat(ledger.readTotal()).isEqualTo(1115);
  }

  @Test
  void loginWithSetRoleTerminatesStalledSessionsOfBothRoles() throws IOException, SQLException {
    selectApplication("stalled");
    ledger.queryColumn(
        "CREATE ROLE original LOGIN; GRANT CREATE ON DATABASE postgres TO original;"
            + " CREATE ROLE rotated LOGIN NOINHERIT IN ROLE original;"
            + " ALTER ROLE rotated SET role = original");
    deployLedger(1, "rotated", "?");
    sendAndAwait("0", 1);

    String urlPrefix = POSTGRES.getJdbcUrl() + "?ApplicationName=pinlog-projection&user=";
    try (Connection original = DriverManager.getConnection(urlPrefix + "original");
        Connection rotated = DriverManager.getConnection(urlPrefix + "rotated")) {
      for (Connection stalled : List.of(original, rotated)) {
        stalled.setAutoCommit(false);
        stalled.createStatement().execute("LOCK TABLE stalled.total IN SHARE MODE");
      }
      sendAndAwait("0", 1);
    }
    assertThat(ledger.readTotal()).isEqualTo(2);
  }

  @Test
  @KnownIssue(symptom = "the stalled session has ended")
  void stalledSessionOfAnotherLoginOfTheGroupIsTerminated() throws IOException, SQLException {
    selectApplication("siblings");
    ledger.queryColumn(
        "CREATE ROLE billing; GRANT CREATE ON DATABASE postgres TO billing;"
            + " CREATE ROLE sibling_1 LOGIN IN ROLE billing; ALTER ROLE sibling_1 SET role = billing;"
            + " CREATE ROLE sibling_2 LOGIN IN ROLE billing; ALTER ROLE sibling_2 SET role = billing");
    deployLedger(1, "sibling", "?");
    sendAndAwait("0", 1);

    try (Connection stalled =
        DriverManager.getConnection(
            POSTGRES.getJdbcUrl() + "?ApplicationName=pinlog-projection&user=sibling_1")) {
      stalled.setAutoCommit(false);
      stalled.createStatement().execute("LOCK TABLE siblings.total IN SHARE MODE");
      await(application.sendAdd("0", 1));

      Awaitility.await("the stalled session has ended")
          .atMost(Duration.ofSeconds(20))
          .until(() -> ledger.readTotal() == 2);
    }
  }

  private void injectFaults() throws IOException, SQLException {
    waitForProgress();
    findOwnerNode().findWorkerProcess().orElseThrow().destroyForcibly();
    waitForProgress();

    await(projections.startRebuild(application.name));
    LocalNode killedNode = findOwnerNode();
    killedNode.kill();
    waitForProgress();
    killedNode.start();
    CLUSTER.getCluster().waitUntilHealthy();

    pauseOwnerInsideTransaction();

    await(projections.startRebuild(application.name));
    POSTGRES.crashServer();
    try {
      waitForError("Database reports");
      waitForWrites();
      assertThat(getStatus().getLagMs()).isPositive();
    } finally {
      POSTGRES.startServer();
    }
    waitForProgress();
  }

  /** The paused owner holds the projection's lock, and has executed statements without a commit. */
  private void pauseOwnerInsideTransaction() throws SQLException {
    LocalNode owner;
    try (Connection blocker = POSTGRES.openConnection()) {
      blocker.createStatement().execute("SELECT pg_advisory_lock(" + BLOCKING_AMOUNT + ")");
      await(application.sendAdd("0", BLOCKING_AMOUNT));
      owner = findOwnerNode();
      waitUntil(() -> !ledger.queryColumn(BLOCKED_SESSIONS_SQL).isEmpty());
      owner.pause();
    }
    try {
      waitForProgress();
    } finally {
      owner.resume();
    }
    CLUSTER.getCluster().waitUntilHealthy();
    waitForProgress();
  }

  private static void verifyWatermarks(
      List<SqlLedger.Sample> samples, Map<String, List<StreamRecord>> histories) {
    assertThat(samples).anyMatch(sample -> sample.watermark() > 0);
    histories.forEach(
        (streamId, records) -> {
          int groupId = findGroupId(streamId);
          samples.stream()
              .filter(sample -> sample.groupId() == groupId)
              .forEach(
                  sample ->
                      assertThat(sample.countsByStream().getOrDefault(streamId, 0L))
                          .as("rows of %s at watermark %d", streamId, sample.watermark())
                          .isGreaterThanOrEqualTo(
                              records.stream()
                                  .filter(record -> record.getLogIndex() <= sample.watermark())
                                  .count()));
        });
  }

  /** Pairs the watermarks of the API with the rows that the database has afterwards. */
  private List<SqlLedger.Sample> sampleApiWatermarks() {
    ProjectionView status;
    try {
      status = getStatus();
    } catch (PinlogException e) {
      assertThat(e.isRetryable()).as(e.getMessage()).isTrue();
      return List.of();
    }
    return trySampling().stream()
        .limit(1)
        .flatMap(
            rows ->
                status.getPartitionsList().stream()
                    .map(
                        partition ->
                            new SqlLedger.Sample(
                                partition.getGroupId(),
                                partition.getWatermark(),
                                rows.countsByStream())))
        .toList();
  }

  private List<SqlLedger.Sample> trySampling() {
    try {
      return ledger.readSamples();
    } catch (SQLException e) {
      // Only the crash may fail a reader: class 08 is a connection error, and 57 a shutdown.
      assertThat(e.getSQLState()).as(e.getMessage()).matches("(08|57)...");
      return List.of();
    }
  }

  private void repeatUntilStopped(Runnable action) {
    while (!stopped) {
      action.run();
      Polling.sleepFor(Duration.ofMillis(50));
    }
  }

  private void selectApplication(String name) {
    application = new SampleApplication(CLUSTER, name);
    ledger = new SqlLedger(POSTGRES, name);
  }

  private void deployLedger(int version, String secret, String amountSql) throws IOException {
    deployLedger(version, secret, amountSql, "");
  }

  private void deployLedger(int version, String secret, String amountSql, String extraCode)
      throws IOException {
    await(
        new DeployClient(CLUSTER.getClient())
            .deployRelease(
                ledger.buildRelease(
                    CLUSTER.getCluster().getDirectory(), version, secret, amountSql, extraCode)));
  }

  private void sendAndAwait(String key, long amount) {
    awaitRecord(key, await(application.sendAdd(key, amount)).getPosition());
  }

  private void awaitRecord(String key, long position) {
    await(
        projections.awaitRecord(
            application.name, application.name + "/" + key, position, SampleApplication.TIMEOUT));
  }

  /** Waits until the projection has applied, in every stream, a record sent after this call. */
  private void waitForProgress() {
    waitForWrites();
    int position = roundCount.get();
    IntStream.range(0, STREAM_COUNT).forEach(index -> awaitRecord(String.valueOf(index), position));
  }

  private void waitForWrites() {
    int targetRoundCount = roundCount.get() + 3;
    waitUntil(() -> roundCount.get() >= targetRoundCount);
  }

  private void waitUntilCaughtUp() {
    waitUntil(
        () ->
            getStatus().getPartitionsList().stream()
                .allMatch(partition -> partition.getLagMs() == 0 && !partition.getRebuilding()));
  }

  private void waitForError(String expectedText) {
    waitUntil(
        () ->
            getStatus().getPartitionsList().stream()
                .flatMap(
                    partition ->
                        Stream.of(
                            partition.getError(),
                            partition.getWarning(),
                            partition.getBuildsList().getLast().getError()))
                .anyMatch(error -> error.contains(expectedText)));
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, SampleApplication.TIMEOUT))
        .withFailMessage(() -> "Timed out with status " + getStatus())
        .isTrue();
  }

  private ProjectionView getStatus() {
    return await(projections.getStatus(application.name));
  }

  private LocalNode findOwnerNode() {
    int groupId = findGroupId(application.name + "/0");
    List<LocalNode> leaders = new ArrayList<>();
    waitUntil(() -> CLUSTER.getCluster().findLeader(groupId).map(leaders::add).isPresent());
    return leaders.getFirst();
  }

  private static int findGroupId(String streamId) {
    return await(new ClusterClient(CLUSTER.getClient()).listPartitions()).stream()
        .filter(partition -> Slots.containsSlot(partition.getSlots(), Slots.computeSlot(streamId)))
        .findFirst()
        .orElseThrow()
        .getGroupId();
  }

  private static LocalPostgres startPostgres() {
    try {
      return LocalPostgres.start(Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
