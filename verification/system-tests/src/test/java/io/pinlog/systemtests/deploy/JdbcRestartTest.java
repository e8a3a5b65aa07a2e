package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A JDBC projection whose runner, node or database starts again. */
class JdbcRestartTest {
  @AutoClose private static final LocalPostgres POSTGRES = startPostgres();

  private static final String REPORTS_URL = POSTGRES.getJdbcUrl() + "?user=" + LocalPostgres.USER;

  private static final String SWAPPED_URL = REPORTS_URL.replace("/postgres?", "/swapped?");

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(1)
                  .setPartitionCount(1)
                  .putEnvironmentVariable("PINLOG_SECRET_REPORTS", REPORTS_URL)
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_WAREHOUSE", REPORTS_URL.replace("/postgres?", "/warehouse?"))
                  .putEnvironmentVariable("PINLOG_SECRET_SWAPPED", SWAPPED_URL));

  /** The records sum to 1, so only tables that were not rebuilt have this total. */
  private static final long EDITED_TOTAL = 7;

  private ProjectionClient projections;
  private SampleApplication application;
  private SqlLedger ledger;

  @Test
  void newOwnerOfAnIdleProjectionStartsNoHandlerProcess() throws IOException {
    startProjection("idle");
    long processCount = countHandlerProcessStarts();
    assertThat(processCount).isPositive();

    restartNode(List.of());
    waitForCommit();

    assertThat(countHandlerProcessStarts()).isEqualTo(processCount);
  }

  @Test
  void rebuildIsNotRepeatedInAnotherDatabase() throws IOException {
    startProjection("moved");
    editTotal();
    ledger.queryColumn("CREATE DATABASE warehouse");
    deployLedger("warehouse");
    waitForStatus(status -> status.getWatermark() > 0 && !status.getRebuilding());
    rebuildProjection();
    long generation = getStatus().getGeneration();

    await(new DeployClient(CLUSTER.getClient()).rollBackApplication(application.name));

    waitForStatus(status -> status.getGeneration() > generation && !status.getRebuilding());
    assertThat(ledger.readTotal()).isEqualTo(EDITED_TOTAL);
  }

  @Test
  void rebuildIsNotRepeatedWhenTheUrlNamesAnEarlierDatabase() throws IOException, SQLException {
    startProjection("returned");
    ledger.queryColumn("CREATE DATABASE swapped");
    deployLedger("swapped");
    applyRecord();
    querySwappedTotal("UPDATE returned.total SET amount = " + EDITED_TOTAL + " RETURNING amount");
    swapDatabase("ALTER DATABASE swapped RENAME TO earlier", "CREATE DATABASE swapped");
    rebuildProjection();

    swapDatabase("DROP DATABASE swapped", "ALTER DATABASE earlier RENAME TO swapped");

    applyRecord();
    waitForStatus(status -> !status.getRebuilding());
    assertThat(querySwappedTotal("SELECT amount FROM returned.total")).isEqualTo(EDITED_TOTAL + 1);
  }

  @Test
  void rebuildSucceedsOnAFullDisk() throws IOException {
    startProjection("fulldisk");
    editTotal();
    try {
      restartNode(List.of("-Dpinlog.disk.reserveBytes=" + (1L << 50)));

      await(projections.startRebuild(application.name));

      waitUntil(() -> ledger.readTotal() == 1);
      Awaitility.await()
          .during(Duration.ofSeconds(3))
          .atMost(SampleApplication.TIMEOUT)
          .until(this::getStatus, status -> status.getError().isEmpty() && !status.getRebuilding());
    } finally {
      restartNode(List.of());
    }
  }

  @Test
  void switchoverThatEmptiesAnUnloggedTableIsReported() throws IOException {
    startProjection("switched");
    ledger.queryColumn("ALTER TABLE switched.entries SET UNLOGGED");

    POSTGRES.restartByPromotion();

    waitForStatus(status -> status.getError().contains("UNLOGGED") && status.getLagMs() > 0);
  }

  @Test
  void onlyACrashWithAnUnloggedTableIsReportedUntilARebuild() throws IOException {
    startProjection("crashed");
    POSTGRES.crashServer();
    POSTGRES.startServer();
    applyRecord();
    ledger.queryColumn(
        "ALTER TABLE crashed.entries SET UNLOGGED;"
            + " SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pinlog-projection'");
    applyRecord();
    waitForStatus(status -> status.getError().isEmpty() && status.getIncompleteReason().isEmpty());

    POSTGRES.crashServer();
    POSTGRES.startServer();

    waitForStatus(status -> status.getIncompleteReason().contains("UNLOGGED"));
    assertThat(ledger.readEntries()).isEmpty();
    ledger.queryColumn("ALTER TABLE crashed.entries SET LOGGED");
    restartNode(List.of());
    // The wait fails only once the record is applied.
    assertThatThrownBy(this::applyRecord).hasMessageContaining("UNLOGGED");
    waitForStatus(status -> status.getIncompleteReason().contains("UNLOGGED"));
    assertThatThrownBy(this::waitForCommit).hasStackTraceContaining("may be incomplete");

    rebuildProjection();
    waitForStatus(status -> status.getError().isEmpty() && status.getIncompleteReason().isEmpty());
    assertThat(ledger.readEntries()).hasSize(4);
  }

  private void startProjection(String name) throws IOException {
    projections = new ProjectionClient(CLUSTER.getClient().withTimeout(SampleApplication.TIMEOUT));
    application = new SampleApplication(CLUSTER, name);
    ledger = new SqlLedger(POSTGRES, name);
    deployLedger("reports");
    applyRecord();
  }

  private void deployLedger(String secret) throws IOException {
    Path release = ledger.buildRelease(CLUSTER.getCluster().getDirectory(), 1, secret, "?", "");
    await(new DeployClient(CLUSTER.getClient()).deployRelease(release));
  }

  private void applyRecord() {
    long position = await(application.sendAdd("0", 1)).getPosition();
    await(
        projections.awaitRecord(
            application.name, application.name + "/0", position, SampleApplication.TIMEOUT));
  }

  private void swapDatabase(String... statements) {
    getNode().stop();
    List.of(statements).forEach(ledger::queryColumn);
    getNode().start();
    CLUSTER.getCluster().waitUntilHealthy();
  }

  private static long querySwappedTotal(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(SWAPPED_URL);
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    }
  }

  private void editTotal() {
    ledger.queryColumn("UPDATE %s.total SET amount = %d".formatted(application.name, EDITED_TOTAL));
  }

  private void rebuildProjection() {
    await(projections.startRebuild(application.name));
    waitForStatus(status -> !status.getRebuilding());
  }

  private LocalNode getNode() {
    return CLUSTER.getCluster().getNode(0);
  }

  private void restartNode(List<String> javaOptions) {
    getNode().stop();
    getNode().start(javaOptions);
    CLUSTER.getCluster().waitUntilHealthy();
  }

  private long countHandlerProcessStarts() throws IOException {
    return Files.readAllLines(getNode().getLogFile()).stream()
        .filter(line -> line.matches(".*Started handler process \\d+ of " + application.name))
        .count();
  }

  /** A runner configures its builds before it commits a page, which may be empty. */
  private void waitForCommit() {
    String sql = "SELECT watermark_time FROM " + application.name + ".pinlog_watermarks";
    List<String> previousTimes = ledger.queryColumn(sql);
    waitUntil(() -> !ledger.queryColumn(sql).equals(previousTimes));
  }

  private void waitForStatus(Predicate<ProjectionResponse> condition) {
    waitUntil(() -> condition.test(getStatus()));
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, SampleApplication.TIMEOUT))
        .withFailMessage(() -> "Timed out with status " + getStatus())
        .isTrue();
  }

  private ProjectionResponse getStatus() {
    return await(projections.getStatus(application.name)).getPartitions(0);
  }

  private static LocalPostgres startPostgres() {
    try {
      return LocalPostgres.start(Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
