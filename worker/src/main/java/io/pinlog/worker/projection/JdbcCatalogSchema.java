package io.pinlog.worker.projection;

import java.sql.SQLException;
import java.util.List;

/**
 * The schema that holds a database user's checkpoints: {@code pinlog_projections}, or one with a
 * suffix if another user owns that. Statements name the first, and run in the selected one.
 *
 * <p>Two catalogs cannot both write a projection, because only one can create its live schema.
 * Thread-safe.
 */
final class JdbcCatalogSchema {
  private static final String SHARED_NAME = "pinlog_projections";

  /** A user keeps its own schema even if it is later granted the shared one. */
  private static final String SUFFIX_SQL =
      """
      SELECT CASE
        WHEN to_regnamespace('pinlog_projections' || suffix) IS NULL
          AND coalesce(has_schema_privilege(to_regnamespace('pinlog_projections'), 'CREATE'), true)
        THEN '' ELSE suffix END
      FROM (SELECT '_' || left(encode(sha256(convert_to(current_user::text, 'UTF8')), 'hex'), 8)) AS own (suffix)
      """;

  private static final String USABLE_SUFFIXES_SQL =
      """
      SELECT substr(nspname, length('pinlog_projections') + 1) FROM pg_namespace
      JOIN pg_class ON relnamespace = pg_namespace.oid AND relname = 'builds'
      WHERE nspname ~ '^pinlog_projections(_[0-9a-f]{8})?$'
        AND has_schema_privilege(pg_namespace.oid, 'USAGE')
        AND has_table_privilege(pg_class.oid, 'SELECT')
      ORDER BY 1
      """;

  private static final String CATALOG_DDL =
      """
      CREATE TABLE IF NOT EXISTS pinlog_projections.projections (
        name text PRIMARY KEY, format_version int NOT NULL, cluster_id text NOT NULL,
        generation bigint NOT NULL DEFAULT 0, rebuild_request_id text NOT NULL DEFAULT '');
      CREATE TABLE IF NOT EXISTS pinlog_projections.owners (
        name text REFERENCES pinlog_projections.projections ON DELETE CASCADE,
        group_id int, epoch bigint NOT NULL, PRIMARY KEY (name, group_id));
      CREATE TABLE IF NOT EXISTS pinlog_projections.builds (
        build_id bigserial PRIMARY KEY,
        name text NOT NULL REFERENCES pinlog_projections.projections ON DELETE CASCADE,
        state text NOT NULL, version int NOT NULL, stream_type text NOT NULL);
      CREATE TABLE IF NOT EXISTS pinlog_projections.checkpoints (
        build_id bigint REFERENCES pinlog_projections.builds ON DELETE CASCADE, group_id int,
        slots int4range NOT NULL,
        watermark bigint NOT NULL DEFAULT 0, highest_index bigint NOT NULL DEFAULT 0,
        watermark_time timestamptz, progress bytea NOT NULL, PRIMARY KEY (build_id, group_id))
      """;

  private final JdbcSession session;
  private volatile String suffix = "";

  JdbcCatalogSchema(JdbcSession session) {
    this.session = session;
  }

  /** Selects the schema of a projection, and creates it and its tables if needed. */
  void selectAndCreate(String projectionName) {
    session.runInTransaction(
        () -> {
          session.executeSql("SELECT pg_advisory_xact_lock(hashtext('pinlog_projections'))");
          suffix = selectSuffix(projectionName);
          session.executeSql("CREATE SCHEMA IF NOT EXISTS " + SHARED_NAME + suffix);
          executeSql(CATALOG_DDL);
        });
  }

  /** A projection stays in its schema when its user is renamed, or replaced by a member role. */
  private String selectSuffix(String projectionName) throws SQLException {
    for (String candidate : session.queryRows(row -> row.getString(1), USABLE_SUFFIXES_SQL)) {
      String sql = "SELECT build_id FROM " + SHARED_NAME + candidate + ".builds WHERE name = ?";
      if (!session.queryLongs(sql, projectionName).isEmpty()) {
        return candidate;
      }
    }
    return session.queryRows(row -> row.getString(1), SUFFIX_SQL).getFirst();
  }

  /** Build IDs are unique only within one catalog. */
  String getBuildSchema(long buildId) {
    return "pinlog_build_" + buildId + suffix;
  }

  int executeSql(String sql, Object... parameters) throws SQLException {
    return session.executeSql(qualifyTables(sql), parameters);
  }

  <T> List<T> queryRows(JdbcSession.RowMapper<T> mapper, String sql, Object... parameters)
      throws SQLException {
    return session.queryRows(mapper, qualifyTables(sql), parameters);
  }

  List<Long> queryLongs(String sql, Object... parameters) throws SQLException {
    return session.queryLongs(qualifyTables(sql), parameters);
  }

  private String qualifyTables(String sql) {
    return sql.replace(SHARED_NAME + ".", SHARED_NAME + suffix + ".");
  }
}
