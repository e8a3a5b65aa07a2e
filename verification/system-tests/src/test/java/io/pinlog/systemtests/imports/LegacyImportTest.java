package io.pinlog.systemtests.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.legacy.LegacyAuditResult;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** P8: every committed legacy row and change is in its stream exactly once, in order. */
@Timeout(600)
final class LegacyImportTest {
  private static final int CLAIM_COUNT = 4_000;
  private static final String IMPORTER_ONLY_VARIABLE = "PINLOG_TEST_LEGACY_PASSWORD";
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);
  private static final String NEW_CLAIM = LegacyDatabase.STREAM_PREFIX + "new";

  @RegisterExtension final ClusterExtension cluster = new ClusterExtension();

  private final List<CliProcess> importers = new ArrayList<>();
  @TempDir Path directory;
  private Path configurationFile;
  private ImportAdministrator administrator;

  @BeforeEach
  void deployApplication() {
    Futures.await(
        new DeployClient(cluster.getClient()).deployRelease(Examples.getReleaseJar("freight-v1")));
  }

  @AfterEach
  void killImporters() {
    importers.forEach(CliProcess::close);
  }

  @Test
  void postgresImportSurvivesFaultsInEveryPhase() throws Exception {
    LocalPostgres server = LocalPostgres.start(Map.of("fsync", "off"));
    try (LegacyDatabase legacy =
        LegacyDatabase.createInPostgres(server, directory, CLAIM_COUNT, 1)) {
      configurationFile =
          legacy.writeConfiguration(
              "copy: {chunkRows: 2000, maxRowsPerSecond: 5000}",
              "feed: {maxChangesPerSecond: 500}");
      assertThat(
              cluster
                  .runCommand("import", "check", configurationFile.toString())
                  .requireSuccess()
                  .output())
          .contains("CREATE OR REPLACE TRIGGER");
      legacy.startWriters(1_000);

      startImporterUntil(status -> status.copyPercent() >= 15).close();
      assertSignalRefused();
      CliProcess staleImporter = startImporterUntil(status -> status.copyPercent() >= 40);
      Processes.sendSignal(staleImporter.getHandle(), "STOP");
      CliProcess importer = startImporterUntil(status -> status.copyPercent() >= 60);
      Processes.sendSignal(staleImporter.getHandle(), "CONT");
      assertThat(staleImporter.awaitResult(EXIT_TIMEOUT).errorOutput()).contains("STALE_EPOCH");
      int childId = cluster.splitPartition(1);
      server.crashServer();
      server.startServer();

      administrator.awaitStatus(
          status ->
              status.copyPercent() == 100
                  && status.lagMs() > 3_000
                  && status.spooledChangeCount() > 1_000);
      startCutoverAndPauseImporter(importer, server);
      administrator.awaitStatus(status -> status.fencedBucketCount() == 0);
      assertThat(countClosedFences(server))
          .as("the watchdog reopens the fences")
          .isEqualTo(administrator.getStatus().liveBucketCount());
      importer.close();

      LocalNode leader = cluster.getCluster().findLeader(1).orElseThrow();
      importer = startImporterUntil(status -> status.liveBucketCount() >= 64);
      leader.kill();
      Futures.await(
          new DeployClient(cluster.getClient())
              .deployRelease(Examples.getReleaseJar("freight-v2")));
      leader.start();
      cluster.splitPartition(childId);
      finishAndAudit(legacy, importer);
      assertThat(queryCount(server, "pg_replication_slots")).isZero();
    }
  }

  @Test
  void changeLogImportSurvivesKilledImporters() throws Exception {
    try (LegacyDatabase legacy = LegacyDatabase.createInChangeLog(directory, CLAIM_COUNT, 2)) {
      configurationFile = legacy.writeConfiguration("feed: {maxChangesPerSecond: 8000}");
      legacy.startWriters(1_000);
      startImporterUntil(status -> status.copiedRowCount() >= 5_000).close();
      assertSignalRefused();
      startImporterUntil(
              status ->
                  status.copiedRowCount() == CLAIM_COUNT * LegacyDatabase.SEEDED_ROWS_PER_CLAIM
                      && !status.watermark().equals("0"))
          .close();
      legacy.writeConfiguration("feed: {maxChangesPerSecond: 100}");
      finishAndAudit(legacy, startImporterUntil(status -> status.lagMs() > 3_000));
    }
  }

  @Test
  void cutoverWaitsForNodesWithoutThePasswordAndWorkflowsFoldAResynchronization() throws Exception {
    LocalPostgres server = LocalPostgres.start(Map.of("fsync", "off"));
    try (LegacyDatabase legacy = LegacyDatabase.createInPostgres(server, directory, 100, 3);
        Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      configurationFile = legacy.writeConfiguration();
      Files.writeString(
          configurationFile,
          Files.readString(configurationFile)
              .replace("source: {", "source: {passwordVariable: " + IMPORTER_ONLY_VARIABLE + ", "));
      CliProcess importer = startImporterUntil(status -> status.copyPercent() == 100);
      administrator.requestCutover(256);
      administrator.awaitStatus(
          status ->
              String.valueOf(status.waitingFor())
                  .contains(IMPORTER_ONLY_VARIABLE + ", which is not set"));
      assertThat(queryCount(server, "pinlog_legacy_claims.last_attempt WHERE attempt > 0"))
          .isZero();

      // The second change holds two images of 8 MB.
      statement.execute("UPDATE claim_notes SET body = repeat('x', 8000000) WHERE id = 2");
      statement.execute("UPDATE claim_notes SET author = 'editor' WHERE id = 2");
      administrator.awaitStatus(status -> status.appliedChangeCount() == 2);
      importer.close();
      statement.execute(
          "DELETE FROM claim_notes WHERE claim_id = 1; DELETE FROM claim_items WHERE id = 4; UPDATE claims SET amount_cents = 77 WHERE id = 1");
      legacy.writeConfiguration();
      cluster.runCommand("import", "resync", configurationFile.toString()).requireSuccess();
      cluster
          .runCommand("import", "start", configurationFile.toString(), "--cutover")
          .requireSuccess();

      cluster.runCommand("import", "verify").requireSuccess();
      JsonNode claim =
          cluster
              .runCommand("workflow", "query", LegacyDatabase.STREAM_PREFIX + 1, "--json")
              .requireSuccess()
              .parseJson()
              .get("state");
      assertThat(claim.get("amountCents").asLong()).isEqualTo(77);
      assertThat(claim.get("claimant").asText()).isEqualTo("Spedition Müller \"1\" GmbH");
      assertThat(claim.get("items").fieldNames()).toIterable().containsExactly("3", "5");
      assertThat(claim.get("notes")).isEmpty();
    }
  }

  private CliProcess startImporterUntil(Predicate<ImportStatus> condition)
      throws InterruptedException {
    CliProcess importer =
        cluster.startCommand(
            Map.of(IMPORTER_ONLY_VARIABLE, "unused"),
            "import",
            "start",
            configurationFile.toString());
    importers.add(importer);
    await()
        .forever()
        .until(
            () ->
                !importer.isRunning()
                    || !new ImportRegistry(cluster.getClient()).listImports().isEmpty());
    administrator = new ImportAdministrator(cluster.getClient(), LegacyDatabase.IMPORT_NAME);
    administrator.awaitStatus(condition.and(status -> status.importerEpoch() == importers.size()));
    return importer;
  }

  /** Pauses the importer inside the first fence's commit, which no statement timeout cancels. */
  private void startCutoverAndPauseImporter(CliProcess importer, LocalPostgres server)
      throws SQLException {
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          SELECT pg_advisory_lock(42);
          CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(42); RETURN NULL; END';
          CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON pinlog_legacy_claims.fence
            INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.closed) EXECUTE FUNCTION delay_commit();
          """);
      administrator.requestCutover(administrator.getStatus().bucketCount());
      await()
          .forever()
          .until(
              () ->
                  queryCount(server, "pg_locks WHERE classid = 0 AND objid = 42 AND NOT granted")
                      > 0);
      Processes.sendSignal(importer.getHandle(), "STOP");
    }
    await()
        .forever()
        .until(() -> queryCount(server, "pinlog_legacy_claims.last_attempt WHERE attempt > 0") > 0);
  }

  private void finishAndAudit(LegacyDatabase legacy, CliProcess importer) throws Exception {
    JsonNode status =
        cluster.runCommand("import", "cutover", "--json").requireSuccess().parseJson();
    assertThat(status.get("phase").asText()).isEqualTo("COMPLETED");
    importer.awaitResult(EXIT_TIMEOUT).requireSuccess();
    await().forever().until(() -> legacy.getRefusedTransactionCount() > 0);
    sendFiledSignal();

    LegacyAuditResult audit = legacy.auditImport(cluster.getClient());
    assertThat(audit.getViolationCount()).as("%s", audit).isZero();
    assertThat(audit.rowCount())
        .isEqualTo(status.get("copiedRowCount").asLong())
        .isGreaterThanOrEqualTo(CLAIM_COUNT * LegacyDatabase.SEEDED_ROWS_PER_CLAIM);
    assertThat(audit.changeCount())
        .isEqualTo(status.get("appliedChangeCount").asLong())
        .isPositive();
    cluster.runCommand("import", "verify").requireSuccess();

    StoreClient store = new StoreClient(cluster.getClient());
    String hotClaim = LegacyDatabase.STREAM_PREFIX + 0;
    await()
        .forever()
        .until(
            () ->
                store
                    .scanRecords(hotClaim, 0)
                    .anyMatch(record -> record.getKind() == RecordKind.IMPORT_COMPLETED));
    List<StreamRecord> records = store.scanRecords(hotClaim, 0).toList();
    assertThat(records.getFirst().getPin().getLogicVersion()).isEqualTo(1);
    assertThat(records)
        .filteredOn(record -> record.getKind() == RecordKind.IMPORTED)
        .allMatch(record -> record.getEpoch() < records.getLast().getEpoch());
    assertThat(cluster.runCommand("import", "rollback").errorOutput()).contains("CONFLICT");
    cluster.runCommand("replay", "--type", "claim").requireSuccess();
  }

  private void assertSignalRefused() {
    assertThatThrownBy(this::sendFiledSignal)
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_CUT_OVER));
  }

  private void sendFiledSignal() {
    Payload filed =
        Payload.newBuilder()
            .setType("Filed")
            .setSchemaVersion(1)
            .setData(
                ByteString.copyFromUtf8(
                    "{\"shipmentId\":\"s\",\"claimant\":\"c\",\"amountCents\":5}"))
            .build();
    Futures.await(new WorkflowClient(cluster.getClient()).sendSignal(NEW_CLAIM, "filed", filed));
  }

  private static int countClosedFences(LocalPostgres server) throws SQLException {
    return queryCount(server, "pinlog_legacy_claims.fence WHERE closed");
  }

  private static int queryCount(LocalPostgres server, String rows) throws SQLException {
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery("SELECT count(*) FROM " + rows);
      result.next();
      return result.getInt(1);
    }
  }
}
