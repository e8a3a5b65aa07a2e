package io.pinlog.worker.projection;

import com.google.common.base.Utf8;
import io.pinlog.engine.SqlStatement;
import java.net.SocketTimeoutException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/**
 * Executes a projector's statements, several per round trip. Confined to the session's transaction.
 *
 * <p>A statement that the server keeps is not planned again, but converts a parameter to the type
 * that its column had when it was prepared, which can round the value. So a page is kept only if
 * the tables that it used still have their known definitions. That is checked afterwards, when the
 * transaction's locks rule out a change between the use and the check.
 */
final class StatementExecutor {
  private static final int PIPELINE_STATEMENT_COUNT = 32;

  /**
   * The driver writes a whole pipeline before it reads, and the server stops reading while its
   * results are unread. So all that follows the first statement must fit in the socket buffers.
   */
  private static final int MAX_PIPELINE_BYTES = 64 << 10;

  /** Exceeds the framing of a statement or a parameter, and a parameter of fixed size. */
  private static final int OVERHEAD_BYTES = 64;

  private static final int MAX_DEFINITION_COUNT = 100_000;

  /**
   * Any change of a column gives its catalog row a new xmin. The entry with OID 0 changes when a
   * function is created, because a parameter also takes its type from a function's signature.
   */
  private static final String DEFINITIONS_SQL =
      """
      SELECT oid::bigint, md5(relnamespace || ' ' || relname || ' ' || (
        SELECT coalesce(string_agg(atttypid || ':' || xmin, ',' ORDER BY attnum), '')
        FROM pg_catalog.pg_attribute WHERE attrelid = used.oid AND attnum > 0))
      FROM pg_catalog.pg_class used
      WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND oid = ANY (ARRAY(
        SELECT relation FROM pg_catalog.pg_lock_status() WHERE pid = pg_backend_pid()))
      UNION ALL SELECT 0, max(oid)::text FROM pg_catalog.pg_proc
      """;

  private final JdbcSession session;

  /** By OID. Every statement that was prepared in this generation met these definitions. */
  private final Map<Long, String> definitions = new HashMap<>();

  /** Is part of each statement's text, by which the driver finds the prepared one. */
  private long generation;

  /** False after a change, so that a projector that changes tables never executes a page twice. */
  private boolean areDefinitionsStable;

  /** The socket timeout covers a whole pipeline, so slow statements lower this. */
  private int pipelineStatementCount = PIPELINE_STATEMENT_COUNT;

  StatementExecutor(JdbcSession session) {
    this.session = session;
  }

  void executeStatements(long buildId, String schema, List<SqlStatement> statements)
      throws SQLException {
    if (statements.isEmpty()) {
      return;
    }
    // The driver sets the session's time zone to the node's, and discards its prepared statements
    // when it sees another SET search_path.
    session.executeSql(
        "SET LOCAL TIME ZONE 'UTC'; SELECT set_config('search_path', ?, true); SAVEPOINT projector",
        schema);
    boolean isPrepared = areDefinitionsStable;
    areDefinitionsStable = false;
    boolean hasFailed = false;
    if (isPrepared) {
      // Two builds have equal statements for different tables.
      String comment = "/* build %d, generation %d */ ".formatted(buildId, generation);
      hasFailed = !tryPipelines(comment, statements);
      if (hasFailed) {
        // Its statements were not checked, so they must not be used again.
        generation++;
      } else if (updateDefinitions()) {
        session.executeSql("ROLLBACK TO projector");
      } else {
        areDefinitionsStable = true;
        return;
      }
    }
    if (hasFailed || !tryPipelines("", statements)) {
      // An error does not identify the statement, so they execute again one at a time.
      for (SqlStatement statement : statements) {
        try {
          executeSql("", statement.sql(), statement.parameters());
        } catch (SQLException e) {
          throw new SQLException(statement.origin() + ": " + e.getMessage(), e.getSQLState(), e);
        }
      }
    }
    areDefinitionsStable = !updateDefinitions();
  }

  /** Returns false, with the statements undone, if one has failed. */
  private boolean tryPipelines(String comment, List<SqlStatement> statements) throws SQLException {
    try {
      for (List<SqlStatement> pipeline : dividePipelines(statements, pipelineStatementCount)) {
        List<@Nullable Object> parameters = new ArrayList<>();
        pipeline.forEach(statement -> parameters.addAll(statement.parameters()));
        executeSql(
            comment,
            pipeline.stream().map(SqlStatement::sql).collect(Collectors.joining("\n;")),
            parameters);
      }
      return true;
    } catch (SQLException pipelineError) {
      if (pipelineError.getCause() instanceof SocketTimeoutException) {
        pipelineStatementCount = 1;
      }
      try {
        session.executeSql("ROLLBACK TO projector");
      } catch (SQLException e) {
        pipelineError.addSuppressed(e);
        throw pipelineError;
      }
      return false;
    }
  }

  private static List<List<SqlStatement>> dividePipelines(
      List<SqlStatement> statements, int maxCount) {
    List<List<SqlStatement>> pipelines = new ArrayList<>();
    int startIndex = 0;
    while (startIndex < statements.size()) {
      int endIndex = startIndex + 1;
      long byteCount = 0;
      while (endIndex < Math.min(statements.size(), startIndex + maxCount)) {
        byteCount += estimateMessageBytes(statements.get(endIndex));
        if (byteCount > MAX_PIPELINE_BYTES) {
          break;
        }
        endIndex++;
      }
      pipelines.add(statements.subList(startIndex, endIndex));
      startIndex = endIndex;
    }
    return pipelines;
  }

  private static long estimateMessageBytes(SqlStatement statement) {
    long byteCount = OVERHEAD_BYTES + (long) Utf8.encodedLength(statement.sql());
    for (Object parameter : statement.parameters()) {
      byteCount += OVERHEAD_BYTES;
      if (parameter instanceof String text) {
        byteCount += Utf8.encodedLength(text);
      } else if (parameter instanceof byte[] bytes) {
        byteCount += bytes.length;
      }
    }
    return byteCount;
  }

  /** Only a statement with a {@code comment} may be kept on the server. */
  private void executeSql(String comment, String sql, List<?> parameters) throws SQLException {
    try (PreparedStatement statement = session.prepareStatement(comment + sql, parameters)) {
      if (comment.isEmpty()) {
        statement.unwrap(PGStatement.class).setPrepareThreshold(0);
      }
      statement.execute();
    }
  }

  /** Returns whether a table that the transaction has used is new or has changed. */
  private boolean updateDefinitions() throws SQLException {
    List<Map.Entry<Long, String>> used =
        session.queryRows(row -> Map.entry(row.getLong(1), row.getString(2)), DEFINITIONS_SQL);
    if (definitions.entrySet().containsAll(used)) {
      return false;
    } else if (definitions.size() > MAX_DEFINITION_COUNT) {
      definitions.clear();
    }
    used.forEach(entry -> definitions.put(entry.getKey(), entry.getValue()));
    generation++;
    return true;
  }
}
