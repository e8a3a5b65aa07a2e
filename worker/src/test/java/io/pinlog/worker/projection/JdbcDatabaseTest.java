package io.pinlog.worker.projection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.engine.SqlStatement;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.ownership.OwnedApplication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The session and the catalog against a real database, as a user without special privileges. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JdbcDatabaseTest {
  /** Eight of these exceed the socket buffers of both directions. */
  private static final String DOCUMENT = "x".repeat(3_000_000);

  @AutoClose
  private static final LocalPostgres POSTGRES =
      startPostgres(server -> server.initializeDatabase(Map.of("wal_level", "replica"), 1));

  /** Without a socket timeout, which would end a deadlock. */
  @AutoClose private final JdbcSession session = openSession("socketTimeout=0");

  private boolean isAtFourthLevel = true;

  @BeforeAll
  static void createUser() throws SQLException {
    executeSql(
        """
        CREATE ROLE reporter LOGIN; GRANT CREATE ON DATABASE postgres TO reporter;
        REVOKE SELECT ON pg_stat_activity, pg_stat_replication, pg_replication_slots FROM PUBLIC
        """);
  }

  @Test
  void pipelineWithLargeParametersAndResultsDoesNotDeadlock() {
    SqlStatement statement = new SqlStatement("SELECT ?::text", List.of(DOCUMENT), "origin");

    session.runInTransaction(
        () -> session.executeStatements(1, "public", Collections.nCopies(8, statement)));
  }

  @Test
  void writeThatTheDatabaseDoesNotReadTimesOut() {
    try (JdbcSession brief = openSession("socketTimeout=3")) {
      assertThatThrownBy(
              () ->
                  brief.runInTransaction(
                      () ->
                          brief.executeSql(
                              "SELECT ?::text;".repeat(8),
                              Collections.nCopies(8, DOCUMENT).toArray())))
          .hasMessageContaining("I/O error");
    }
  }

  @Test
  void viewReportsIncompleteRowsOnlyFromFeatureLevelFour() throws SQLException {
    isAtFourthLevel = false;
    JdbcCatalog catalog = createCatalog("upgraded");
    String query = "SELECT * FROM upgraded.pinlog_watermarks";

    commitPage(catalog, 10, /* isIncomplete= */ true);
    executeSql(query);
    assertThat(catalog.readBuilds().isViewFailing()).isFalse();

    isAtFourthLevel = true;
    commitPage(catalog, 11, /* isIncomplete= */ true);
    assertThatThrownBy(() -> executeSql(query)).hasMessageContaining("may be incomplete");
    assertThat(catalog.readBuilds().isViewFailing()).isTrue();

    commitPage(catalog, 12, /* isIncomplete= */ false);
    assertThat(catalog.readBuilds().isViewFailing()).isFalse();
  }

  @Test
  void checkpointCountsOnceEveryStandbyHasFlushedIt() throws IOException, SQLException {
    JdbcCatalog catalog = createCatalog("replicated");
    var checkpoints = new ReplicatedCheckpoints(session, catalog, new SystemEnvironment());
    commitPage(catalog, 10, /* isIncomplete= */ false);
    assertThat(readReplicatedIndex(checkpoints)).isEqualTo(10);

    try (LocalPostgres standby =
        startPostgres(server -> server.initializeStandby(POSTGRES, "replica"))) {
      commitPage(catalog, 20, /* isIncomplete= */ false);
      waitForReplicatedIndex(checkpoints, 20);

      standby.crashServer();
      commitPage(catalog, 30, /* isIncomplete= */ false);
      Awaitility.await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () -> {
                assertThat(readReplicatedIndex(checkpoints)).isEqualTo(20);
                return checkpoints.describeLaggingStandby().orElse("").contains("'replica'");
              });
      try (JdbcSession ignoring = openSession("options=-c%20pinlog.ignored_standbys=a,replica")) {
        JdbcCatalog other = createCatalog("replicated", ignoring);
        assertThat(
                readReplicatedIndex(
                    new ReplicatedCheckpoints(ignoring, other, new SystemEnvironment())))
            .isEqualTo(30);
      }

      standby.startServer();
      waitForReplicatedIndex(checkpoints, 30);
    }
  }

  private static void waitForReplicatedIndex(ReplicatedCheckpoints checkpoints, long logIndex) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> readReplicatedIndex(checkpoints) == logIndex);
  }

  private static long readReplicatedIndex(ReplicatedCheckpoints checkpoints) {
    long startNanos = new SystemEnvironment().getNanoTime();
    checkpoints.requestCheck();
    checkpoints.runCheckIfDue();
    ProjectionResponse.Builder status = ProjectionResponse.newBuilder();
    status.addBuildsBuilder().setVersion(1).setWatermark(Long.MAX_VALUE);
    checkpoints.limitWatermarks(status, startNanos);
    return status.getBuilds(0).getWatermark();
  }

  private static void commitPage(JdbcCatalog catalog, long logIndex, boolean isIncomplete) {
    ProjectionBuild stored = catalog.readBuilds().published().orElseThrow();
    ProjectionBuild.Builder next = stored.toBuilder().setOmitsDeletedStreams(isIncomplete);
    next.getCursorBuilder().setLowIndex(logIndex);
    catalog.commitPage(stored, next.build(), List.of());
  }

  private JdbcCatalog createCatalog(String name) {
    return createCatalog(name, session);
  }

  private JdbcCatalog createCatalog(String name, JdbcSession catalogSession) {
    ProjectionManifest manifest =
        ProjectionManifest.newBuilder().setName(name).setStreamType("order").setVersion(1).build();
    Deployment deployment = Deployment.newBuilder().setGeneration(1).build();
    BuildTargets targets = new BuildTargets(deployment, manifest);
    JdbcCatalog catalog =
        new JdbcCatalog(
            catalogSession,
            new OwnedApplication(1, Slots.ALL, 1, deployment),
            targets,
            () -> isAtFourthLevel);
    catalog.acquireOwnership("cluster", _ -> true);
    DeployedBuild target = targets.getLiveBuild();
    catalog.createBuild(
        target,
        /* isLive= */ true,
        new JdbcCatalog.BuildPlan(
            List.of(), Map.of(1, BuildTargets.createBuild(target, Slots.ALL, 0).build())));
    return catalog;
  }

  private static JdbcSession openSession(String parameter) {
    return new JdbcSession(
        "reports", () -> Optional.of(POSTGRES.getJdbcUrl() + "?user=reporter&" + parameter));
  }

  private static void executeSql(String sql) throws SQLException {
    try (Connection connection = POSTGRES.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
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
