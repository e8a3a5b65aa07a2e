package io.pinlog.worker.projection;

import java.sql.SQLException;

/**
 * Detects that the database has emptied its unlogged tables, as a crash, a switchover or a restore
 * does, by keeping a token in one. Its methods run in a transaction that has locked the projection.
 */
final class UnloggedTables {
  /** Every user of the catalog needs the table, whichever of them has created it. */
  static final String MARKER_DDL =
      """
      DO $$ BEGIN
        IF to_regclass('pinlog_projections.unlogged_markers') IS NULL THEN
          CREATE UNLOGGED TABLE pinlog_projections.unlogged_markers (
            name text PRIMARY KEY, token text NOT NULL DEFAULT gen_random_uuid());
          GRANT SELECT, INSERT ON pinlog_projections.unlogged_markers TO PUBLIC;
        END IF;
      END $$
      """;

  private static final String TOKEN_SQL =
      """
      WITH inserted AS (
        INSERT INTO pinlog_projections.unlogged_markers VALUES (?) ON CONFLICT DO NOTHING RETURNING token)
      SELECT token FROM inserted
      UNION ALL SELECT token FROM pinlog_projections.unlogged_markers WHERE name = ?
      """;

  private UnloggedTables() {}

  /** Returns a value that changes whenever the unlogged tables have been emptied. */
  static String readToken(JdbcCatalogSchema schema, String projection) throws SQLException {
    return schema.queryRows(row -> row.getString(1), TOKEN_SQL, projection, projection).getFirst();
  }
}
