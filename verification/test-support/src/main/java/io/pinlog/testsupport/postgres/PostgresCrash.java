package io.pinlog.testsupport.postgres;

import io.pinlog.local.cluster.Polling;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * One crash of a server while many connections write and roll back. A rollback does not flush the
 * WAL, so the restarted server reuses the transaction IDs that were assigned after the last commit.
 */
public final class PostgresCrash implements AutoCloseable {
  private static final int CONNECTION_COUNT = 16;
  private static final Duration ROLLBACK_INTERVAL = Duration.ofMillis(20);
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(60);

  /** Selects the processes that flush the WAL periodically. An importer's copy keeps running. */
  private static final String FLUSHING_PROCESSES_SQL =
      """
      SELECT pid FROM pg_stat_activity
      WHERE pid <> pg_backend_pid() AND (application_name NOT IN ('rollbacks', 'pinlog-import')
        OR query LIKE 'SELECT pg_logical_emit_message%')
      """;

  private final LocalPostgres server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<ProcessHandle> pausedProcesses = new ArrayList<>();
  private final LongAdder rollbackCount = new LongAdder();
  private final AtomicLong lastTransactionId = new AtomicLong();
  private volatile boolean closed;

  private PostgresCrash(LocalPostgres server) {
    this.server = server;
  }

  /**
   * Starts connections that repeat a write and roll it back, until the crash.
   *
   * @param writeFormat an SQL statement in which %d is a negative number unique to the connection
   */
  public static PostgresCrash startRollbacks(LocalPostgres server, String writeFormat)
      throws IOException {
    PostgresCrash crash = new PostgresCrash(server);
    for (int index = 1; index <= CONNECTION_COUNT; index++) {
      String sql = writeFormat.formatted(-index);
      crash.threads.execute(() -> crash.repeatRollbacks(sql));
    }
    if (!Polling.waitUntil(() -> crash.rollbackCount.sum() >= 2 * CONNECTION_COUNT, LOAD_TIMEOUT)) {
      crash.close();
      throw new IOException(
          "Expected rollbacks of \"%s\" within %s, found %d"
              .formatted(writeFormat, LOAD_TIMEOUT, crash.rollbackCount.sum()));
    }
    return crash;
  }

  /**
   * Pauses the processes that flush the WAL, as a stalled disk would, and waits {@code duration}.
   */
  public void stallWal(Duration duration) throws IOException {
    for (long pid : queryLongs(FLUSHING_PROCESSES_SQL)) {
      ProcessHandle.of(pid).ifPresent(pausedProcesses::add);
    }
    pausedProcesses.forEach(process -> Processes.sendSignal(process, "STOP"));
    Polling.sleepFor(duration);
  }

  /**
   * Kills and restarts the server. Returns a lower bound on the count of reused transaction IDs.
   */
  public long restartServer() throws IOException {
    // A query could block until the kill, because a paused process may hold any lock.
    server.killServer();
    close();
    server.startServer();
    // The checkpoint that ends the recovery precedes every new transaction.
    return Math.max(
        0,
        lastTransactionId.get()
            + 1
            - queryLongs("SELECT split_part(next_xid, ':', 2) FROM pg_control_checkpoint()")
                .getFirst());
  }

  @Override
  public void close() {
    closed = true;
    pausedProcesses.forEach(process -> Processes.sendSignal(process, "CONT"));
    threads.close();
  }

  private void repeatRollbacks(String sql) {
    // A write that the fence refuses is a rollback too.
    String transaction =
        "BEGIN; DO $$ BEGIN "
            + sql
            + "; EXCEPTION WHEN SQLSTATE 'PL001' THEN END $$; SELECT pg_current_xact_id()::text::bigint; ROLLBACK";
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET application_name = 'rollbacks'");
      while (!closed) {
        boolean hasRows = statement.execute(transaction);
        while (!hasRows) {
          hasRows = statement.getMoreResults();
        }
        ResultSet result = statement.getResultSet();
        result.next();
        lastTransactionId.accumulateAndGet(result.getLong(1), Math::max);
        rollbackCount.increment();
        Polling.sleepFor(ROLLBACK_INTERVAL);
      }
    } catch (SQLException e) {
      if (!LocalPostgres.isDisconnection(e)) {
        throw new IllegalStateException("Cannot execute " + transaction, e);
      }
    }
  }

  private List<Long> queryLongs(String sql) throws IOException {
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      List<Long> values = new ArrayList<>();
      ResultSet result = statement.executeQuery(sql);
      while (result.next()) {
        values.add(result.getLong(1));
      }
      return values;
    } catch (SQLException e) {
      throw new IOException("Cannot execute " + sql, e);
    }
  }
}
