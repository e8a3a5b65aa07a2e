package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The tables stay exact when the database fails over to a standby that lacks its last commits. */
class JdbcFailoverTest {
  private static final int STREAM_COUNT = 10;

  @AutoClose
  private static final LocalPostgres PRIMARY =
      startPostgres(server -> server.initializeDatabase(Map.of("wal_level", "replica"), 1));

  @AutoClose
  private static final LocalPostgres STANDBY =
      startPostgres(server -> server.initializeStandby(PRIMARY, "standby"));

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(1)
                  .setPartitionCount(2)
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_REPORTS",
                      "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres?targetServerType=primary&hostRecheckSeconds=0&user=%s"
                          .formatted(PRIMARY.getPort(), STANDBY.getPort(), LocalPostgres.USER)));

  private final SampleApplication application = new SampleApplication(CLUSTER, "promoted");
  private final SqlLedger standbyLedger = new SqlLedger(STANDBY, application.name);

  @Test
  void promotedStandbyGetsTheLostRecordsAndTheLostVersion() throws IOException {
    deployLedger(1, "?");
    application.incrementStreams(STREAM_COUNT);
    waitForRows(standbyLedger, 1, 1);
    STANDBY.crashServer();

    application.incrementStreams(STREAM_COUNT);
    deployLedger(2, "10 * ?");
    waitForRows(new SqlLedger(PRIMARY, application.name), 2, 10);
    ProjectionClient projections = new ProjectionClient(CLUSTER.getClient());
    String streamId = application.name + "/0";
    await(projections.awaitRecord(application.name, streamId, 1, SampleApplication.TIMEOUT));
    // The postmaster is paused first, so that it starts no other process.
    Processes.sendSignal(PRIMARY.getPostmaster(), "STOP");
    PRIMARY.getPostmaster().children().forEach(process -> Processes.sendSignal(process, "STOP"));
    STANDBY.startServer();
    assertThat(standbyLedger.readTotal()).isLessThanOrEqualTo(STREAM_COUNT);

    standbyLedger.queryColumn("SELECT pg_promote()");
    try {
      assertThatThrownBy(
              () -> await(projections.awaitRecord(application.name, streamId, 1, Duration.ZERO)))
          .hasMessageContaining("Timed out");
      assertThat(await(projections.getStatus(application.name)).getPartitionsList())
          .allMatch(status -> status.getIsStale() && status.getLagMs() > 0);
    } finally {
      // Queued while it is paused, so that the postmaster restarts no process.
      ProcessHandle postmaster = PRIMARY.getPostmaster();
      Processes.sendSignal(postmaster, "QUIT");
      postmaster.children().forEach(ProcessHandle::destroyForcibly);
      Processes.sendSignal(postmaster, "CONT");
    }

    application.incrementStreams(STREAM_COUNT);
    waitForRows(standbyLedger, 3, 10);
    await(projections.awaitRecord(application.name, streamId, 2, SampleApplication.TIMEOUT));
  }

  private void deployLedger(int version, String amountSql) throws IOException {
    Path jar =
        standbyLedger.buildRelease(
            CLUSTER.getCluster().getDirectory(), version, "reports", amountSql);
    await(new DeployClient(CLUSTER.getClient()).deployRelease(jar));
  }

  /** Waits until the tables have exactly {@code recordCount} records of each stream. */
  private void waitForRows(SqlLedger ledger, int recordCount, long amount) {
    List<String> expectedEntries =
        IntStream.range(0, STREAM_COUNT * recordCount)
            .mapToObj(
                index ->
                    "%s/%d@%d"
                        .formatted(application.name, index / recordCount, index % recordCount))
            .toList();
    // The tables do not exist at first.
    Awaitility.await()
        .atMost(SampleApplication.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              assertThat(ledger.readTotal()).isEqualTo(amount * expectedEntries.size());
              assertThat(ledger.readEntries()).containsExactlyInAnyOrderElementsOf(expectedEntries);
            });
  }

  private static LocalPostgres startPostgres(LocalPostgres.Initializer initializer) {
    try {
      return LocalPostgres.start(
          Path.of(System.getProperty("java.io.tmpdir")), List.of(), initializer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
