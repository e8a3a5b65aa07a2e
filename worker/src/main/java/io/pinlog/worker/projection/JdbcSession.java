package io.pinlog.worker.projection;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.engine.SqlStatement;
import io.pinlog.worker.environment.NodeSecrets;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A PostgreSQL connection that opens on demand and runs one transaction at a time. Any failure
 * closes it, which rolls the transaction back. Statements execute only inside {@link
 * #callInTransaction}. Thread-safe; blocks.
 */
final class JdbcSession implements AutoCloseable {
  private static final String APPLICATION_NAME = "pinlog-projection";
  static final String LOCK_NOT_AVAILABLE = "55P03";

  /** How long a transaction may wait for its worker before the database ends it. */
  private static final String IDLE_TIMEOUT = "10s";

  /**
   * Skips sessions that the current role may not terminate, which would fail the statement. Only a
   * superuser can update pg_class, whatever its grants, and that test needs no SELECT on pg_roles.
   */
  private static final String TERMINATE_SQL =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE application_name = ? AND datname = current_database()
        AND xact_start IS NOT NULL AND wait_event_type = 'Client'
        AND state_change < clock_timestamp() - ?::interval
        AND (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
        AND (NOT has_table_privilege(usesysid, 'pg_catalog.pg_class', 'UPDATE')
          OR current_setting('is_superuser')::boolean)
      """;

  /** The driver logs malformed URLs and their parts. The field keeps the level from being reset. */
  private static final Logger DRIVER_LOGGER = Logger.getLogger("org.postgresql");

  static {
    DRIVER_LOGGER.setLevel(Level.OFF);
  }

  interface Transaction<T> {
    T call() throws SQLException;
  }

  interface Action {
    void run() throws SQLException;
  }

  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private final String secretName;
  private final Supplier<Optional<String>> urlFinder;
  private final ReentrantLock lock = new ReentrantLock(true);
  private volatile @Nullable Connection connection;
  private volatile boolean closed;

  private final StatementExecutor executor = new StatementExecutor(this);

  JdbcSession(String secretName) {
    this(secretName, () -> NodeSecrets.findSecret(secretName));
  }

  JdbcSession(String secretName, Supplier<Optional<String>> urlFinder) {
    this.secretName = secretName;
    this.urlFinder = urlFinder;
  }

  /** After a failure, the transaction may or may not have committed. */
  <T> T callInTransaction(Transaction<T> transaction) {
    lock.lock();
    try {
      if (closed || Thread.currentThread().isInterrupted()) {
        throw new PinlogException(ErrorCode.UNAVAILABLE, "The projection is changing its owner");
      }
      return commitTransaction(transaction);
    } finally {
      lock.unlock();
    }
  }

  void runInTransaction(Action action) {
    callInTransaction(
        () -> {
          action.run();
          return true;
        });
  }

  private <T> T commitTransaction(Transaction<T> transaction) {
    boolean committed = false;
    try {
      if (connection == null) {
        openConnection();
      }
      T result = transaction.call();
      getConnection().commit();
      committed = true;
      return result;
    } catch (SQLException e) {
      if (LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
        terminateStalledSessions(e);
      }
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Database " + secretName + ": " + NodeSecrets.redactText(String.valueOf(e.getMessage())));
    } finally {
      if (!committed || closed) {
        abortConnection();
        connection = null;
      }
    }
  }

  /** Returns the count of changed rows, or -1 for a query. */
  int executeSql(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, Arrays.asList(parameters))) {
      statement.execute();
      return statement.getUpdateCount();
    }
  }

  <T> List<T> queryRows(RowMapper<T> mapper, String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, Arrays.asList(parameters));
        ResultSet result = statement.executeQuery()) {
      List<T> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
      return rows;
    }
  }

  List<Long> queryLongs(String sql, Object... parameters) throws SQLException {
    return queryRows(row -> row.getLong(1), sql, parameters);
  }

  /** Executes a projector's statements in {@code schema}. */
  void executeStatements(long buildId, String schema, List<SqlStatement> statements)
      throws SQLException {
    executor.executeStatements(buildId, schema, statements);
  }

  @Override
  public void close() {
    closed = true;
    abortConnection();
  }

  PreparedStatement prepareStatement(String sql, List<?> parameters) throws SQLException {
    PreparedStatement statement = getConnection().prepareStatement(sql);
    for (int index = 0; index < parameters.size(); index++) {
      statement.setObject(index + 1, parameters.get(index));
    }
    return statement;
  }

  private void openConnection() throws SQLException {
    String variable = NodeSecrets.getVariableName(secretName);
    String url =
        urlFinder
            .get()
            .orElseThrow(() -> new SQLException(variable + " is not set on this node"))
            .strip();
    Driver driver;
    try {
      // The errors of DriverManager.getConnection would quote the URL, with its password.
      driver = DriverManager.getDriver(url);
    } catch (SQLException e) {
      throw new SQLException("expected jdbc:postgresql://HOST:PORT/DATABASE in " + variable, e);
    }
    Properties defaults = new Properties();
    defaults.setProperty("connectTimeout", "5");
    defaults.setProperty("socketTimeout", "60");
    defaults.setProperty("socketFactory", WriteTimeoutSocketFactory.class.getName());
    // Lets a String parameter fill a jsonb or enum column.
    defaults.setProperty("stringtype", "unspecified");
    try {
      connection = driver.connect(url, defaults);
    } catch (SQLException | RuntimeException e) {
      // After a wrong separator the password is part of a name, which the server may truncate.
      throw new SQLException(
          String.valueOf(e.getMessage()).replaceAll("(?i)(password=)[^\"]*", "$1[redacted]"), e);
    }
    executeSql(
        """
        SET application_name = '%s';
        SET idle_in_transaction_session_timeout = '%s';
        SET tcp_keepalives_idle = 10;
        SET tcp_keepalives_interval = 5;
        SET tcp_keepalives_count = 3;
        SET lock_timeout = '5s';
        SET statement_timeout = '50s';
        SET default_transaction_isolation = 'read committed';
        SELECT set_config('synchronous_commit', 'on', false)
        WHERE current_setting('synchronous_commit') = 'off'
        """
            .formatted(APPLICATION_NAME, IDLE_TIMEOUT));
    getConnection().setAutoCommit(false);
  }

  /**
   * A worker that stops in the middle of a pipeline leaves its session active, not idle, so no
   * server timeout releases its locks.
   */
  private void terminateStalledSessions(SQLException lockTimeout) {
    try {
      getConnection().rollback();
      executeSql(TERMINATE_SQL, APPLICATION_NAME, IDLE_TIMEOUT);
      // A session belongs to its login role, whose privileges SET ROLE gives up.
      executeSql("SET LOCAL ROLE NONE");
      executeSql(TERMINATE_SQL, APPLICATION_NAME, IDLE_TIMEOUT);
    } catch (SQLException e) {
      lockTimeout.addSuppressed(e);
    }
  }

  private Connection getConnection() {
    return requireNonNull(connection);
  }

  private void abortConnection() {
    Connection current = connection;
    if (current != null) {
      try {
        current.abort(Runnable::run);
      } catch (SQLException e) {
        LoggerFactory.getLogger(JdbcSession.class)
            .warn("Cannot close the connection to database {}", secretName, e);
      }
    }
  }
}
