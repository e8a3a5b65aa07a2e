package io.pinlog.audit.clients;

import static io.pinlog.harness.cluster.Polling.sleepFor;

import io.pinlog.harness.postgres.LocalPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;

/** A table in a PostgreSQL server of its own. */
final class PostgresSource implements LegacySource {
  private static final String FENCED_SQL_STATE = "PL001";

  private final LocalPostgres server;
  private Connection connection;

  PostgresSource() throws IOException {
    server = LocalPostgres.start(Map.of());
    try {
      connection = server.openConnection();
    } catch (SQLException e) {
      server.close();
      throw new IOException(e);
    }
    executeSql("CREATE TABLE accounts (id integer PRIMARY KEY, revision bigint NOT NULL)");
    executeSql("INSERT INTO accounts SELECT generate_series(0, " + (ROW_COUNT - 1) + "), 0");
  }

  @Override
  public String getSettings() {
    return "{type: postgres, url: \"%s\", user: %s}"
        .formatted(server.getJdbcUrl(), LocalPostgres.USER);
  }

  @Override
  public boolean incrementRevision(int rowId) throws IOException {
    try {
      executeSql("UPDATE accounts SET revision = revision + 1 WHERE id = " + rowId);
      return true;
    } catch (IOException e) {
      if (e.getCause() instanceof SQLException cause
          && FENCED_SQL_STATE.equals(cause.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public long getRevision(int rowId) throws IOException {
    return executeSql("SELECT revision FROM accounts WHERE id = " + rowId);
  }

  /** Advances the replication slot past a change that no importer has read. */
  @Override
  public void createGap() throws IOException {
    while (executeSql("SELECT count(*) FROM pg_replication_slots WHERE active") > 0) {
      sleepFor(Duration.ofMillis(50));
    }
    incrementRevision(0);
    executeSql(
        "SELECT count(pg_replication_slot_advance(slot_name, pg_current_wal_lsn())) FROM pg_replication_slots");
  }

  @Override
  public synchronized void restartServer() throws IOException {
    try {
      connection.close();
      server.crashServer();
      server.startServer();
      connection = server.openConnection();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (server) {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** Returns the first value of the result, or 0 if there is none. */
  private synchronized long executeSql(String sql) throws IOException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getLong(1)
          : 0;
    } catch (SQLException e) {
      throw new IOException(sql, e);
    }
  }
}
