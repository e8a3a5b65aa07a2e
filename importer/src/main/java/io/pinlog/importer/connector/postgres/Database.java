package io.pinlog.importer.connector.postgres;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.ImportMapping;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.util.PSQLWarning;

/** Opens connections to the source with fixed output settings, and aborts them all on close. */
final class Database implements AutoCloseable {
  /** The copy and the feed must encode a value identically, whatever the server's defaults. */
  private static final List<String> SESSION_SETTINGS =
      List.of(
          "TimeZone = 'UTC'",
          "DateStyle = 'ISO, MDY'",
          "IntervalStyle = 'postgres'",
          "extra_float_digits = 3",
          "bytea_output = 'hex'",
          "quote_all_identifiers = off",
          "jit = off",
          "standard_conforming_strings = on",
          "row_security = off",
          "statement_timeout = 0",
          "lock_timeout = 0",
          // Notices that a stalled client does not read would block a script that holds locks.
          "client_min_messages = warning",
          // A commit keeps its locks while it waits for a standby, and no timeout ends that wait.
          "synchronous_commit = local",
          "default_transaction_isolation = 'read committed'");

  /** Connection, rollback, resource, operator intervention, timeout and object-in-use errors. */
  private static final Pattern TRANSIENT_SQL_STATE =
      Pattern.compile("(08|40|53|57)...|55P03|55006|25P0[34]");

  private static final int LOGIN_TIMEOUT_SECONDS = 10;

  /** The driver converts this to milliseconds in an {@code int}. */
  private static final int MAX_HOST_RECHECK_SECONDS = Integer.MAX_VALUE / 1000;

  private static final String CONNECTION_FAILURE_SQL_STATE = "08006";
  private static final String CANNOT_CONNECT_NOW_SQL_STATE = "57P03";

  /** Raised by owner-check.sql. */
  private static final String FOREIGN_OWNER_SQL_STATE = "PL003";

  @FunctionalInterface
  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  @FunctionalInterface
  interface SqlSupplier<T extends @Nullable Object> {
    T getResult() throws SQLException;
  }

  @FunctionalInterface
  interface SqlFunction<T> {
    T useConnection(Connection connection) throws SQLException;
  }

  private final ImportMapping.Postgres settings;

  /** Also keeps each connection reachable: the driver closes one that is garbage collected. */
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;
  private @Nullable Thread monitor;

  Database(ImportMapping.Postgres settings) {
    this.settings = settings;
  }

  /** Each of {@code extraSettings} is the argument of a SET statement. */
  Session createSession(String... extraSettings) {
    return new Session(false, List.of(extraSettings));
  }

  Session createReplicationSession(List<String> extraSettings) {
    return new Session(true, extraSettings);
  }

  private PinlogException translateError(SQLException error) {
    if (FOREIGN_OWNER_SQL_STATE.equals(error.getSQLState())) {
      return createError(ErrorCode.CONFLICT, error);
    }
    boolean retryable =
        closed || TRANSIENT_SQL_STATE.matcher(String.valueOf(error.getSQLState())).matches();
    // The driver reports a missing password as a rejected connection.
    boolean rejected = "08004".equals(error.getSQLState());
    return createError(
        retryable && !rejected ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_ARGUMENT, error);
  }

  private PinlogException createError(ErrorCode code, SQLException error) {
    return new PinlogException(
        code,
        "PostgreSQL at %s: %s (SQLSTATE %s)"
            .formatted(settings.url(), error.getMessage(), error.getSQLState()),
        error);
  }

  /** Returns whether {@code error} is a lock timeout, a statement timeout or a deadlock. */
  static boolean isLockContention(PinlogException error) {
    return error.getCause() instanceof SQLException cause
        && Set.of("55P03", "57014", "40P01").contains(String.valueOf(cause.getSQLState()));
  }

  static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The result has the same meaning under either value of standard_conforming_strings. */
  static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (monitor != null) {
        monitor.interrupt();
      }
    }
    sessions.forEach(Session::abortConnection);
  }

  List<ResponseMonitor.Call> listCalls() {
    return sessions.stream().flatMap(session -> Stream.ofNullable(session.call)).toList();
  }

  private synchronized void startMonitor() {
    if (monitor == null && !closed) {
      monitor = Thread.ofVirtual().name("source-monitor").start(new ResponseMonitor(this));
    }
  }

  /** Returns an empty text if the URL is invalid, which the login reports. */
  private String getUrlProperty(PGProperty property) {
    Properties parsed = Driver.parseURL(settings.url(), null);
    return parsed == null ? "" : parsed.getProperty(property.getName(), "");
  }

  private int countHosts() {
    return 1 + CharMatcher.is(',').countIn(getUrlProperty(PGProperty.PG_HOST));
  }

  private boolean selectsPrimary() {
    return countHosts() > 1
        && Set.of("primary", "master").contains(getUrlProperty(PGProperty.TARGET_SERVER_TYPE));
  }

  private Properties createProperties(boolean replication) {
    Properties properties = new Properties();
    PGProperty.USER.set(properties, settings.user());
    PGProperty.APPLICATION_NAME.set(properties, "pinlog-import");
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    // A host that does not answer must leave time for the next one.
    PGProperty.LOGIN_TIMEOUT.set(properties, LOGIN_TIMEOUT_SECONDS * countHosts());
    // Also ends the thread of a login that has timed out. Each session replaces it.
    PGProperty.SOCKET_TIMEOUT.set(properties, LOGIN_TIMEOUT_SECONDS);
    // A script is then one message, so the server never waits for the rest of it under a lock.
    PGProperty.PREFER_QUERY_MODE.set(properties, "extendedForPrepared");
    String variable = settings.passwordVariable();
    if (variable != null) {
      String password = System.getenv(variable);
      if (password == null) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected the source's password in the environment variable "
                + variable
                + ", which is not set");
      }
      PGProperty.PASSWORD.set(properties, password);
    }
    if (replication) {
      PGProperty.REPLICATION.set(properties, "database");
      PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "14");
      PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
      PGProperty.SOCKET_FACTORY.set(properties, FeedSocketFactory.class.getName());
    }
    return properties;
  }

  /** One connection, opened on first use and again after an error. Thread-safe. */
  final class Session implements AutoCloseable {
    private final boolean replication;
    private final List<String> extraSettings;
    private volatile @Nullable Connection connection;
    private volatile ResponseMonitor.@Nullable Call call;
    private volatile @Nullable String abortCause;
    private volatile long backendPid;
    private int networkTimeoutMs;
    private boolean acceptsStandby;
    private boolean prefersKnownPrimary;

    private Session(boolean replication, List<String> extraSettings) {
      this.replication = replication;
      this.extraSettings = extraSettings;
    }

    /** Makes a call fail if the server sends nothing for {@code timeout}, even while it works. */
    Session withNetworkTimeout(Duration timeout) {
      networkTimeoutMs = Math.toIntExact(timeout.toMillis());
      return this;
    }

    /** By default a standby is unavailable, because it may be about to be promoted. */
    Session acceptStandby() {
      acceptsStandby = true;
      return this;
    }

    /**
     * Makes a login skip each host that this process last knew as a standby or as unreachable,
     * unless the others fail. By default the driver tries such a host again after 10 s, and a
     * frozen one delays that login.
     */
    Session preferKnownPrimary() {
      prefersKnownPrimary = true;
      return this;
    }

    private Connection openConnection() throws SQLException {
      if (prefersKnownPrimary && selectsPrimary()) {
        Properties properties = createProperties(replication);
        PGProperty.HOST_RECHECK_SECONDS.set(properties, MAX_HOST_RECHECK_SECONDS);
        try {
          return DriverManager.getConnection(settings.url(), properties);
        } catch (SQLException e) {
          // After a failover, a skipped host is the primary.
          if (!translateError(e).isRetryable() || closed) {
            throw e;
          }
        }
      }
      return DriverManager.getConnection(settings.url(), createProperties(replication));
    }

    private Connection getConnection() throws SQLException {
      Connection current = connection;
      if (current == null) {
        current = openConnection();
        connection = current;
        sessions.add(this);
        if (closed) {
          current.close();
        }

        if (!acceptsStandby
            && "on"
                .equals(current.unwrap(PGConnection.class).getParameterStatus("in_hot_standby"))) {
          abortConnection();
          throw new SQLException(
              "Expected a primary server, found a standby", CANNOT_CONNECT_NOW_SQL_STATE);
        }
        try (Statement statement = current.createStatement()) {
          statement.execute(
              Stream.concat(SESSION_SETTINGS.stream(), extraSettings.stream())
                  .collect(joining("; SET ", "SELECT pg_backend_pid(); SET ", "")));
          ResultSet result = statement.getResultSet();
          result.next();
          // A connection pooler reports another process ID at the login.
          backendPid = result.getLong(1);
        }
        current.setNetworkTimeout(Runnable::run, networkTimeoutMs);
        startMonitor();
      }
      return current;
    }

    /** Connects if necessary. Like {@link #awaitResponse}, it may time out. */
    synchronized <T> T callConnection(SqlFunction<T> function) {
      Connection current;
      try {
        current = getConnection();
      } catch (SQLException e) {
        abortConnection();
        throw translateError(e);
      }
      return awaitResponse(() -> function.useConnection(current));
    }

    /** Runs a call that blocks on the open connection, and fails if the network loses its bytes. */
    <T extends @Nullable Object> T awaitResponse(SqlSupplier<T> supplier) {
      abortCause = null;
      call = new ResponseMonitor.Call(this, backendPid, System.nanoTime());
      try {
        return supplier.getResult();
      } catch (SQLException e) {
        abortConnection();
        String cause = abortCause;
        if (cause == null && e.getCause() instanceof SocketTimeoutException) {
          cause = "no response within " + networkTimeoutMs + " ms";
        }
        throw translateError(
            cause == null ? e : new SQLException(cause, CONNECTION_FAILURE_SQL_STATE, e));
      } finally {
        call = null;
      }
    }

    /** Makes {@code expected} fail with {@code cause}, unless it has ended. */
    void abortCall(ResponseMonitor.Call expected, String cause) {
      if (expected.equals(call)) {
        abortCause = cause;
        abortConnection();
      }
    }

    void executeScript(String sql) {
      executeAndDetectCancellation(sql);
    }

    /** Returns whether the server cancelled the commit's wait for its synchronous standbys. */
    boolean executeAndDetectCancellation(String sql) {
      return callConnection(
          current -> {
            try (Statement statement = current.createStatement()) {
              statement.setEscapeProcessing(false);
              statement.execute(sql);
              return Stream.iterate(
                      statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
                  .anyMatch(
                      warning ->
                          warning instanceof PSQLWarning server
                              && "SyncRepWaitForLSN"
                                  .equals(server.getServerErrorMessage().getRoutine()));
            }
          });
    }

    <T> List<T> queryRows(String sql, RowMapper<T> mapper, Object... parameters) {
      return callConnection(
          current -> {
            try (PreparedStatement statement = current.prepareStatement(sql)) {
              for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
              }
              List<T> rows = new ArrayList<>();
              ResultSet result = statement.executeQuery();
              while (result.next()) {
                rows.add(mapper.mapRow(result));
              }
              return rows;
            }
          });
    }

    /** Returns the first column, which must not be NULL. */
    List<String> queryTexts(String sql, Object... parameters) {
      return queryRows(sql, row -> row.getString(1), parameters);
    }

    long queryLong(String sql, Object... parameters) {
      return queryRows(sql, row -> row.getLong(1), parameters).getFirst();
    }

    /** Must not be called while another thread uses the session. */
    @Override
    public void close() {
      Connection current = connection;
      try {
        if (current != null) {
          current.close();
        }
      } catch (SQLException e) {
        throw translateError(e);
      } finally {
        abortConnection();
      }
    }

    private void abortConnection() {
      Connection current = connection;
      connection = null;
      sessions.remove(this);
      try {
        if (current != null) {
          current.abort(Runnable::run);
        }
      } catch (SQLException e) {
        throw translateError(e);
      }
    }
  }
}
