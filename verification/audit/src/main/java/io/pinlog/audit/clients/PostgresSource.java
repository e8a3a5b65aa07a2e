package io.pinlog.audit.clients;

import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.testsupport.postgres.PostgresCrash;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** A table in a PostgreSQL server of its own. */
final class PostgresSource implements LegacySource {
  private static final String FENCED_SQL_STATE = "PL001";

  private static final int MAX_CONNECTION_COUNT = 32;
  private static final Duration WAL_STALL_DURATION = Duration.ofMillis(500);
  private static final Duration RECONNECT_TIMEOUT = Duration.ofMinutes(2);

  private final LocalPostgres server = LocalPostgres.start(Map.of());
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT, /* fair= */ true);
  private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();

  PostgresSource() throws IOException {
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
  public void restartServer() throws IOException {
    try (PostgresCrash crash =
        PostgresCrash.startRollbacks(server, "INSERT INTO accounts VALUES (%d, 0)")) {
      crash.stallWal(WAL_STALL_DURATION);
      crash.restartServer();
    }
  }

  @Override
  public void close() throws IOException {
    try (server) {
      closeIdleConnections();
    }
  }

  /**
   * Returns the first value of the result, or 0 if there is none. A statement that a crash
   * interrupts is repeated, so it may commit twice.
   */
  private long executeSql(String sql) throws IOException {
    long deadlineNanos = System.nanoTime() + RECONNECT_TIMEOUT.toNanos();
    while (true) {
      connectionPermits.acquireUninterruptibly();
      try {
        return executeOnce(sql);
      } catch (SQLException e) {
        if (!LocalPostgres.isDisconnection(e) || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(sql, e);
        }
      } finally {
        connectionPermits.release();
      }
      closeIdleConnections();
      sleepFor(Duration.ofMillis(50));
    }
  }

  private long executeOnce(String sql) throws SQLException {
    Connection idle = idleConnections.poll();
    Connection connection = idle == null ? server.openConnection() : idle;
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getLong(1)
          : 0;
    } finally {
      idleConnections.add(connection);
    }
  }

  private void closeIdleConnections() throws IOException {
    try {
      for (Connection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
        idle.close();
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }
}
