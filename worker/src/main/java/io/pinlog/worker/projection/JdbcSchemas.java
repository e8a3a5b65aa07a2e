package io.pinlog.worker.projection;

import java.sql.SQLException;
import java.util.List;

/** Alters or drops the schema of a build, and nothing outside it. */
final class JdbcSchemas {
  /**
   * A schema's members are the objects in it, and their parts: whatever depends on a member other
   * than normally ('n') and is in no other schema. {@code CASCADE} also drops all other dependents.
   */
  private static final String DEPENDENTS_SQL =
      """
      WITH RECURSIVE members (classid, objid) AS (
        SELECT classid, objid FROM pg_depend
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace(?)
        UNION
        SELECT part.classid, part.objid FROM members
        JOIN pg_depend part ON (part.refclassid, part.refobjid) = (members.classid, members.objid)
        WHERE part.deptype <> 'n'
          AND coalesce((pg_identify_object(part.classid, part.objid, 0)).schema IN (?, 'pg_toast'), true))
      SELECT DISTINCT regexp_replace(
        pg_describe_object(dependent.classid, dependent.objid, dependent.objsubid), '^rule _RETURN on ', '')
      FROM members JOIN pg_depend dependent
        ON (dependent.refclassid, dependent.refobjid) = (members.classid, members.objid)
      WHERE (dependent.classid, dependent.objid) NOT IN (SELECT classid, objid FROM members)
      ORDER BY 1
      """;

  /** A logged table cannot reference an unlogged one, so referenced tables sort first. */
  private static final String NEXT_UNLOGGED_SQL =
      """
      SELECT member.oid::regclass::text FROM pg_class member
      WHERE relnamespace = to_regnamespace(?) AND relpersistence = 'u' AND relkind IN ('r', 'S')
      ORDER BY EXISTS (
        SELECT FROM pg_constraint JOIN pg_class referenced ON referenced.oid = confrelid
        WHERE conrelid = member.oid AND confrelid <> conrelid AND referenced.relpersistence = 'u')
      LIMIT 1
      """;

  private JdbcSchemas() {}

  static boolean hasUnloggedTables(JdbcSession session, String schema) throws SQLException {
    return !session.queryRows(row -> row.getString(1), NEXT_UNLOGGED_SQL, schema).isEmpty();
  }

  /** A crash resets unlogged tables and sequences, but not the checkpoint that describes them. */
  static void setTablesLogged(JdbcSession session, String schema) throws SQLException {
    while (true) {
      List<String> names = session.queryRows(row -> row.getString(1), NEXT_UNLOGGED_SQL, schema);
      if (names.isEmpty()) {
        return;
      }
      // ALTER TABLE fails while the check of a deferred constraint is pending.
      session.executeSql("SET CONSTRAINTS ALL IMMEDIATE");
      session.executeSql("ALTER TABLE " + names.getFirst() + " SET LOGGED");
    }
  }

  /**
   * Returns false if a reader of the tables postpones the drop, which must not delay the live
   * build.
   *
   * @throws SQLException if an object outside {@code schema} depends on it
   */
  static boolean tryDropSchema(JdbcSession session, String schema) throws SQLException {
    checkNoDependents(session, schema);
    session.executeSql("SET LOCAL lock_timeout = '10ms'; SAVEPOINT drop_schema");
    try {
      session.executeSql(
          """
          DO $$ DECLARE member regclass; BEGIN
            FOR member IN SELECT oid FROM pg_class
              WHERE relnamespace = to_regnamespace('%s') AND relkind IN ('r', 'p')
            LOOP EXECUTE 'LOCK TABLE ' || member; END LOOP;
          END $$
          """
              .formatted(schema));
      // With the tables locked, they get no further dependents.
      checkNoDependents(session, schema);
      session.executeSql("DROP SCHEMA IF EXISTS " + schema + " CASCADE");
      return true;
    } catch (SQLException e) {
      if (!JdbcSession.LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
        throw e;
      }
      session.executeSql("ROLLBACK TO drop_schema");
      return false;
    }
  }

  private static void checkNoDependents(JdbcSession session, String schema) throws SQLException {
    List<String> dependents =
        session.queryRows(row -> row.getString(1), DEPENDENTS_SQL, schema, schema);
    if (!dependents.isEmpty()) {
      throw new SQLException(
          "the objects %s depend on the replaced schema %s; recreate or drop them"
              .formatted(dependents, schema));
    }
  }
}
