package io.pinlog.benchmarks.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reads the same rows and changes with Debezium's embedded engine, which stores nothing. It runs in
 * its own JVM, from the directory that {@code PINLOG_DEBEZIUM_DIRECTORY} names. Without that
 * variable, every method does nothing.
 */
final class DebeziumBaseline {
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private final ScenarioRun run;
  private final LocalPostgres server;
  private final @Nullable String directory;

  DebeziumBaseline(ScenarioRun run, LocalPostgres server, boolean enabled) {
    this.directory = enabled ? System.getenv("PINLOG_DEBEZIUM_DIRECTORY") : null;
    this.run = run;
    this.server = server;
  }

  void measureSnapshot(int rowCount) throws IOException, InterruptedException, SQLException {
    createSlot();
    runReader("debeziumCopyRowsPerSecond", "initial", rowCount);
  }

  /** The next measurement reads the changes that follow this call. */
  void createSlot() throws SQLException {
    if (directory != null) {
      executeSql(
          "CREATE PUBLICATION debezium FOR TABLE claims, claim_items, claim_notes",
          "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')");
    }
  }

  void measureFeed(int changeCount) throws IOException, InterruptedException, SQLException {
    runReader("debeziumFeedChangesPerSecond", "no_data", changeCount);
  }

  private void runReader(String resultName, String snapshotMode, int recordCount)
      throws IOException, InterruptedException, SQLException {
    if (directory == null) {
      return;
    }
    Path logFile = run.directory().resolve("debezium-" + snapshotMode + ".log");
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx4g",
                "-cp",
                directory + "/target/dependency/*",
                directory + "/DebeziumReader.java",
                Integer.toString(server.getPort()),
                LocalPostgres.USER,
                snapshotMode,
                Integer.toString(recordCount))
            .redirectError(logFile.toFile())
            .start();
    try {
      if (!reader.waitFor(TIMEOUT) || reader.exitValue() != 0) {
        throw new IOException("Debezium failed: " + Files.readString(logFile));
      }
      run.putResult(
          resultName,
          Long.parseLong(new String(reader.getInputStream().readAllBytes(), UTF_8).strip()));
    } finally {
      reader.destroyForcibly();
    }
    executeSql(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE slot_name = 'debezium' AND active",
        "SELECT pg_drop_replication_slot('debezium')",
        "DROP PUBLICATION debezium");
  }

  private void executeSql(String... statements) throws SQLException {
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
