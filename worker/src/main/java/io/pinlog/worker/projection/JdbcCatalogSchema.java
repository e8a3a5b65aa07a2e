package io.pinlog.worker.projection;

import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The schema that holds a database user's checkpoints: {@code pinlog_projections}, or one with a
 * suffix if another user owns that. Statements name the first, and run in the selected one.
 *
 * <p>Several catalogs can have builds of a projection, if its live schema was dropped and created
 * again. Only the catalog that the schema's watermark view reads may write it. Thread-safe.
 */
final class JdbcCatalogSchema {
  private static final String SHARED_NAME = "pinlog_projections";
  private static final String BUILD_PREFIX = "pinlog_build_";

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
        AND has_schema_privilege(pg_namespace.oid, 'CREATE')
        AND has_table_privilege(pg_class.oid, 'SELECT')
      ORDER BY 1
      """;

  /** Needs no privilege on either schema. */
  private static final String VIEW_CATALOG_SQL =
      """
      SELECT nspname FROM pg_namespace
      JOIN pg_class ON relnamespace = pg_namespace.oid AND relname = 'checkpoints'
      WHERE pg_class.oid = ANY (ARRAY(
        SELECT refobjid FROM pg_depend
        WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass AND objid = (
          SELECT oid FROM pg_rewrite WHERE rulename = '_RETURN' AND ev_class = (
            SELECT oid FROM pg_class WHERE relname = 'pinlog_watermarks' AND relnamespace = (
              SELECT oid FROM pg_namespace WHERE nspname = ?::name)))))
      """;

  /** The watermark view of every release has its build's ID as a constant. */
  private static final String VIEW_BUILD_SQL =
      """
      SELECT captures[1]::bigint
      FROM regexp_matches(pg_get_viewdef((
        SELECT oid FROM pg_class WHERE relname = 'pinlog_watermarks' AND relkind = 'v'
          AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = ?::name))),
        'build_id = [^0-9a-z]*([0-9]+)') AS captures
      """;

  private static final String CHECK_FUNCTION = "pinlog_refuse_read";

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
  void selectAndCreate(String projectionName, String liveSchema) {
    session.runInTransaction(
        () -> {
          session.executeSql("SELECT pg_advisory_xact_lock(hashtext('pinlog_projections'))");
          suffix = selectSuffix(projectionName, liveSchema);
          session.executeSql("CREATE SCHEMA IF NOT EXISTS " + SHARED_NAME + suffix);
          executeSql(CATALOG_DDL);
          executeSql(UnloggedTables.MARKER_DDL);
        });
  }

  /** A projection stays in its schema when its user is renamed, or replaced by a member role. */
  private String selectSuffix(String projectionName, String liveSchema) throws SQLException {
    Optional<String> liveCatalog = findCatalog(liveSchema);
    List<String> candidates = session.queryRows(row -> row.getString(1), USABLE_SUFFIXES_SQL);
    // The catalog of the live schema sorts first.
    candidates.sort(
        Comparator.comparing(
            candidate -> !liveCatalog.equals(Optional.of(SHARED_NAME + candidate))));
    for (String candidate : candidates) {
      String sql = "SELECT build_id FROM " + SHARED_NAME + candidate + ".builds WHERE name = ?";
      if (!session.queryLongs(sql, projectionName).isEmpty()) {
        return candidate;
      }
    }
    return session.queryRows(row -> row.getString(1), SUFFIX_SQL).getFirst();
  }

  /** Throws if another catalog created {@code liveSchema}, which makes these checkpoints stale. */
  void checkLiveSchema(String liveSchema) throws SQLException {
    String selected = SHARED_NAME + suffix;
    String actual = findCatalog(liveSchema).orElse(selected);
    if (!actual.equals(selected)) {
      throw new SQLException(
          "expected schema %s to have its checkpoints in %s, found them in %s; connect as a member of the role that owns it"
              .formatted(liveSchema, selected, actual));
    }
  }

  /** Throws if {@code liveSchema} is that of another build, as after an undone rename. */
  void checkLiveBuild(String liveSchema, long buildId) throws SQLException {
    for (long actualId : session.queryLongs(VIEW_BUILD_SQL, liveSchema)) {
      if (actualId != buildId) {
        throw new SQLException(
            "expected schema %s to have the tables of build %d, found those of build %d; drop or rename it to start again"
                .formatted(liveSchema, buildId, actualId));
      }
    }
  }

  /** Returns whether {@link #checkLiveBuild} would throw. */
  boolean hasOtherBuild(String liveSchema, long buildId) throws SQLException {
    return session.queryLongs(VIEW_BUILD_SQL, liveSchema).stream().anyMatch(id -> id != buildId);
  }

  /** Returns the catalog that the watermark view of {@code liveSchema} reads, if it has one. */
  private Optional<String> findCatalog(String liveSchema) throws SQLException {
    return session.queryRows(row -> row.getString(1), VIEW_CATALOG_SQL, liveSchema).stream()
        .findFirst();
  }

  /** Build IDs are unique only within one catalog. */
  String getBuildSchema(long buildId) {
    return BUILD_PREFIX + buildId + suffix;
  }

  /**
   * A switch can fall between a statement's lookups of a table and of this view. The statement then
   * holds a lock in the replaced schema, and gets no higher watermark than that build's. CASE
   * avoids listing the locks unless such a build exists. The owner may lack SELECT on pg_locks.
   *
   * @param incompleteReason unless it is empty, the view fails with it. Replacing the view waits
   *     for its readers, so none gets the earlier definition with later rows
   */
  void createWatermarkView(String buildSchema, long buildId, String incompleteReason)
      throws SQLException {
    String check = "";
    if (!incompleteReason.isEmpty()) {
      session.executeSql(
          """
      CREATE OR REPLACE FUNCTION %1$s.%2$s(reason text) RETURNS boolean STABLE LANGUAGE plpgsql AS $$
      BEGIN
        IF nullif(current_setting('pinlog.allow_incomplete', true), '')::boolean THEN RETURN true; END IF;
        RAISE EXCEPTION USING MESSAGE = reason, ERRCODE = 'object_not_in_prerequisite_state',
          HINT = 'To read the rows as they are, SET pinlog.allow_incomplete = on.';
      END $$;
      GRANT EXECUTE ON FUNCTION %1$s.%2$s TO PUBLIC
      """
              .formatted(buildSchema, CHECK_FUNCTION));
      check =
          "AND %s.%s('%s')"
              .formatted(buildSchema, CHECK_FUNCTION, incompleteReason.replace("'", "''"));
    }
    executeSql(
        """
        CREATE OR REPLACE VIEW %1$s.pinlog_watermarks AS
        WITH replaced AS (
          SELECT slots, watermark, watermark_time FROM pinlog_projections.checkpoints
          WHERE build_id = ANY (ARRAY(
            SELECT build_id FROM pinlog_projections.builds
            WHERE CASE WHEN build_id < %2$d
              AND name = (SELECT name FROM pinlog_projections.builds WHERE build_id = %2$d)
            THEN to_regnamespace('%3$s' || build_id || '%4$s')::oid = ANY (ARRAY(
              SELECT relnamespace FROM pg_catalog.pg_class WHERE oid = ANY (ARRAY(
                SELECT relation FROM pg_catalog.pg_lock_status() WHERE pid = pg_backend_pid())))) END)))
        SELECT own.group_id, own.slots, lowest.watermark, lowest.watermark_time,
          (extract(epoch FROM clock_timestamp() - lowest.watermark_time) * 1000)::bigint AS lag_ms
        FROM pinlog_projections.checkpoints own, LATERAL (
          SELECT own.watermark, own.watermark_time
          UNION ALL SELECT watermark, watermark_time FROM replaced WHERE replaced.slots && own.slots
          ORDER BY 1, 2 LIMIT 1) lowest
        WHERE own.build_id = %2$d %5$s
        """
            .formatted(buildSchema, buildId, BUILD_PREFIX, suffix, check));
  }

  /** Returns whether the watermark view of {@code buildSchema} reports incomplete rows. */
  boolean isViewFailing(String buildSchema) throws SQLException {
    return !session
        .queryLongs(
            "SELECT 1 WHERE strpos(pg_get_viewdef(to_regclass(?)), ?) > 0",
            buildSchema + ".pinlog_watermarks",
            CHECK_FUNCTION + "(")
        .isEmpty();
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
