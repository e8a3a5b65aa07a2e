package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.Imports;
import io.pinlog.api.Slots;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a database with 200 claims, each with one item, and its configuration. */
abstract class PostgresTestBase extends ImportTestBase {
  static LocalPostgres server;

  private final List<Connection> connections = new ArrayList<>();

  @BeforeAll
  static void startServer() throws IOException {
    // The importer must override these output, isolation and commit settings.
    server =
        LocalPostgres.start(
            Map.of(
                "fsync",
                "off",
                "max_prepared_transactions",
                "4",
                "bytea_output",
                "escape",
                "intervalstyle",
                "sql_standard",
                "default_transaction_isolation",
                "repeatable read",
                "synchronous_commit",
                "local"));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createDatabase() throws IOException, SQLException {
    try (Connection connection = server.openConnection()) {
      executeSql(
          connection,
          "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = 'legacy'");
      executeSql(connection, "DROP DATABASE IF EXISTS legacy");
      executeSql(connection, "CREATE DATABASE legacy");
    }
    executeSql(
        """
        CREATE TABLE claims (id int PRIMARY KEY, note text, amount int DEFAULT 0);
        CREATE TABLE items (id int PRIMARY KEY, claim_id bigint, note text);
        CREATE INDEX ON items (claim_id);
        INSERT INTO claims SELECT id, 'initial' FROM generate_series(1, 200) id;
        INSERT INTO items SELECT id, id, 'initial' FROM generate_series(1, 200) id;
        """);
    writeConfiguration("");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }

  void writeConfiguration(String extraYaml) throws IOException {
    writeConfiguration(
        "[{name: claims, streamKey: id}, {name: items, streamKey: claim_id}]", extraYaml);
  }

  void writeConfiguration(String tables, String extraYaml) throws IOException {
    Files.writeString(
        directory.resolve("import.yaml"),
        """
        name: test
        streamPrefix: "%s"
        source: {type: postgres, url: "%s", user: %s}
        copy: {chunkRows: 50}
        cutover: {bucketsPerWave: 128}
        tables: %s
        %s
        """
            .formatted(PREFIX, server.getJdbcUrl("legacy"), LocalPostgres.USER, tables, extraYaml));
  }

  /** Opens a connection and runs {@code sql} on it, which typically leaves a transaction open. */
  Connection openSession(String sql) throws SQLException {
    Connection connection =
        DriverManager.getConnection(server.getJdbcUrl("legacy"), LocalPostgres.USER, "");
    connections.add(connection);
    executeSql(connection, "SET default_transaction_isolation = 'read committed'");
    executeSql(connection, sql);
    return connection;
  }

  void executeSql(String sql) throws SQLException {
    openSession(sql).close();
  }

  static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  long queryLong(String sql) throws SQLException {
    try (Connection connection = openSession("SELECT");
        Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery(sql);
      result.next();
      return result.getLong(1);
    }
  }

  void stopAndDropSlot(RunningImporter importer) throws InterruptedException, SQLException {
    importer.stopImporter();
    executeSql(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE active");
    executeSql("SELECT pg_drop_replication_slot('pinlog_test')");
  }

  void setSystemSetting(String name, String value) throws SQLException {
    executeSql("ALTER SYSTEM SET " + name + " = '" + value + "'");
    executeSql("SELECT pg_reload_conf()");
    await()
        .forever()
        .until(
            () ->
                queryLong(
                        "SELECT count(*) FROM pg_settings WHERE name = '%s' AND setting = '%s'"
                            .formatted(name, value))
                    == 1);
  }

  /** Waits until the SQL expression {@code condition} is true. */
  void awaitCondition(String condition) {
    await().forever().until(() -> queryLong("SELECT count(*) WHERE " + condition) == 1);
  }

  void removeDdlGuard() throws SQLException {
    executeSql("DROP EVENT TRIGGER pinlog_test_ddl, pinlog_test_drop");
  }

  /** Returns a claim whose bucket satisfies {@code condition}. */
  static int findClaim(IntPredicate condition) {
    return IntStream.rangeClosed(1, 200)
        .filter(id -> condition.test(Imports.computeBucket(256, Slots.computeSlot(PREFIX + id))))
        .findFirst()
        .orElseThrow();
  }

  static String formatUpdate(int claimId, String note) {
    return "UPDATE claims SET note = '" + note + "' WHERE id = " + claimId + ";";
  }

  static void assertSqlState(String sqlState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState));
  }

  static JsonNode computeMarker(Connection session, String sql) throws Exception {
    try (Statement statement = session.createStatement()) {
      boolean hasRows = statement.execute(sql);
      while (!hasRows) {
        hasRows = statement.getMoreResults();
      }
      ResultSet result = statement.getResultSet();
      result.next();
      return parseJson(result.getString(1));
    }
  }

  static void createSnapshot() throws IOException {
    server.crashServer();
    server.createSnapshot();
    server.startServer();
  }

  static void restoreSnapshot() throws IOException {
    server.crashServer();
    server.restoreSnapshot();
    server.startServer();
  }
}
