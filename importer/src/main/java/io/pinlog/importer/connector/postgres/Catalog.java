package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SourceColumn;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.SourceTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/** Reads table definitions from PostgreSQL's catalog. */
final class Catalog {
  /** A subquery for the OID of the table in its parameter, and those of all its partitions. */
  static final String TABLE_TREE_SQL =
      """
      (SELECT coalesce(tree.relid, root)::oid
       FROM to_regclass(?) root LEFT JOIN pg_partition_tree(root) tree ON true)
      """;

  private static final String COLUMNS_SQL =
      """
      SELECT attname, atttypid::bigint, atttypmod FROM pg_attribute
      WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
      ORDER BY attnum
      """;

  private static final String INSTALLATION_ERRORS_SQL =
      """
      SELECT format('Table %s %s', relation::regclass, message)
      FROM unnest(?::oid[]) relation, (SELECT ?::text) object (name), LATERAL (VALUES
        (relation IN (
          SELECT to_regclass(format('%I.%I', schemaname, tablename))
          FROM pg_publication_tables JOIN pg_publication USING (pubname)
          WHERE pubname = name AND pubinsert AND pubupdate AND pubdelete AND pubtruncate),
          'is no longer fully in the publication ' || name),
        (EXISTS (SELECT FROM pg_trigger
          WHERE tgrelid = relation AND tgname = name || '_fence' AND tgenabled = 'A'),
          'no longer has its fence trigger enabled always')
      ) checks (passed, message) WHERE NOT passed
      """;

  private static final String PUBLICATION_VERSION_SQL =
      """
      SELECT md5(coalesce(string_agg(concat_ws(' ', p.oid, p.xmin, r.oid, r.xmin), ',' ORDER BY r.oid), ''))
      FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid WHERE pubname = ?
      """;

  /** FirstNormalObjectId in transam.h. Lower OIDs identify built-in objects. */
  private static final int FIRST_USER_OID = 16384;

  private Catalog() {}

  static String readPublicationVersion(Database.Session session, String publicationName) {
    return session.queryTexts(PUBLICATION_VERSION_SQL, publicationName).getFirst();
  }

  /** Returns {@code table} with its current storage and column versions. */
  static SourceTable readTableVersions(Database.Session session, SourceTable table) {
    String sql =
        """
        SELECT md5(string_agg(relfilenode::text, ',' ORDER BY attrelid, attnum)),
               md5(string_agg(a.xmin::text, ',' ORDER BY attrelid, attnum)),
               md5(string_agg(coalesce(d.xmin, a.xmin)::text, ',' ORDER BY attrelid, attnum))
        FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
          LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
        WHERE c.oid = ANY (?::oid[]) AND attnum > 0 AND NOT attisdropped
        """;
    return session
        .queryRows(
            sql,
            row ->
                table.toBuilder()
                    .setStorageVersion(row.getString(1))
                    .setColumnVersion(row.getString(2))
                    .setDefaultVersion(row.getString(3))
                    .build(),
            (Object) getRelationOids(List.of(table)))
        .getFirst();
  }

  /**
   * Returns {@code table} with the OIDs and versions of the relation that has its name now, or
   * unchanged if that is absent or has other columns.
   */
  static SourceTable resolveTable(Database.Session session, SourceTable table) {
    List<SourceColumn> columns = listColumns(session, table.getSqlName());
    List<Integer> leafOids = listLeafOids(session, table.getSqlName());
    if (leafOids.isEmpty()
        || !clearUserTypeOids(columns).equals(clearUserTypeOids(table.getColumnsList()))) {
      return table;
    }
    return readTableVersions(
        session,
        table.toBuilder()
            .clearColumns()
            .addAllColumns(columns)
            .clearRelationOids()
            .addAllRelationOids(leafOids)
            .build());
  }

  private static List<SourceColumn> clearUserTypeOids(List<SourceColumn> columns) {
    return columns.stream()
        .map(
            column ->
                Integer.toUnsignedLong(column.getTypeOid()) < FIRST_USER_OID
                    ? column
                    : column.toBuilder().clearTypeOid().build())
        .toList();
  }

  static long[] getRelationOids(List<SourceTable> tables) {
    return tables.stream()
        .flatMap(table -> table.getRelationOidsList().stream())
        .mapToLong(Integer::toUnsignedLong)
        .toArray();
  }

  /** Resolves {@code name} as SQL does, and returns it quoted and schema-qualified. */
  static Optional<String> findSqlName(Database.Session session, String name) {
    return session
        .queryTexts(
            "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = to_regclass(?)",
            name)
        .stream()
        .findFirst();
  }

  /** Returns the SQL names of the table and all its partitions. */
  static List<String> listTableTree(Database.Session session, String sqlName) {
    return session.queryTexts(
        "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid IN "
            + TABLE_TREE_SQL
            + " ORDER BY oid",
        sqlName);
  }

  /** Finds the table by its name, because a restore or a migration tool may have replaced it. */
  static List<String> listUnfencedTables(
      Database.Session session, String sqlName, String objectName) {
    return session.queryTexts(
        "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class c WHERE relkind = 'r' AND oid IN "
            + TABLE_TREE_SQL
            + " AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = ? AND tgenabled = 'A') ORDER BY oid",
        sqlName,
        objectName + "_fence");
  }

  /** Omits generated columns, which the feed does not carry. */
  static List<SourceColumn> listColumns(Database.Session session, String sqlName) {
    return session.queryRows(
        COLUMNS_SQL,
        row ->
            SourceColumn.newBuilder()
                .setName(row.getString(1))
                .setTypeOid((int) row.getLong(2))
                .setTypeModifier(row.getInt(3))
                .build(),
        sqlName);
  }

  static List<Integer> listLeafOids(Database.Session session, String sqlName) {
    return session.queryRows(
        "SELECT oid::bigint FROM pg_class WHERE relkind <> 'p' AND oid IN "
            + TABLE_TREE_SQL
            + " ORDER BY 1",
        row -> (int) row.getLong(1),
        sqlName);
  }

  /** DDL is not in the feed, so a change to a table's definition may have changed rows silently. */
  static void requireUnchangedTables(Database.Session session, SourceDescription description) {
    for (SourceTable table : description.getTablesList()) {
      List<Integer> leafOids = listLeafOids(session, table.getSqlName());
      if (!leafOids.equals(table.getRelationOidsList())) {
        throw new PinlogException(
            ErrorCode.IMPORT_GAP,
            "Table %s was replaced or repartitioned: expected the relation OIDs %s, found %s"
                .formatted(table.getName(), table.getRelationOidsList(), leafOids));
      }
      requireSameColumns(table, listColumns(session, table.getSqlName()), "in the catalog");
    }
  }

  /**
   * Lists the tables that ALTER COLUMN ... TYPE may have rewritten, with their storage versions.
   * SET STATISTICS changes only the columns, and VACUUM FULL only the storage, but together they
   * look the same. Only the rows tell them apart.
   */
  static String readRewriteVersion(Database.Session session, SourceDescription description) {
    StringJoiner version = new StringJoiner(", ");
    for (SourceTable table : description.getTablesList()) {
      // VACUUM FULL also changes the columns from ADD COLUMN ... DEFAULT, but not their defaults.
      SourceTable current = readTableVersions(session, table);
      if (!current.getStorageVersion().equals(table.getStorageVersion())
          && !current.getColumnVersion().equals(table.getColumnVersion())
          && !current.getDefaultVersion().equals(table.getDefaultVersion())) {
        version.add("%s (storage %s)".formatted(table.getName(), current.getStorageVersion()));
      }
    }
    return version.toString();
  }

  static void requirePublishedAndFenced(
      Database.Session session, SourceDescription description, String objectName) {
    List<String> errors =
        session.queryTexts(
            INSTALLATION_ERRORS_SQL, getRelationOids(description.getTablesList()), objectName);
    if (!errors.isEmpty()) {
      throw new PinlogException(ErrorCode.IMPORT_GAP, String.join("; ", errors));
    }
    if (!readPublicationVersion(session, objectName).equals(description.getPublicationVersion())) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "The publication " + objectName + " was altered, so the feed may have omitted changes");
    }
  }

  /** Returns false for an import of release 0.1.0 that no later importer has resumed. */
  static boolean hasTrackingTables(Database.Session session, String schema) {
    return session.queryLong("SELECT count(to_regclass(?))", schema + ".definition") > 0;
  }

  /** Finds the DDL that keeps the names and types of the columns, but changes their values. */
  static void requireUnchangedDefinitions(Database.Session session, String schema) {
    List<String> changed =
        session.queryTexts(
            "SELECT entry FROM "
                + schema
                + ".find_changed_definition() entry WHERE entry IS NOT NULL");
    if (!changed.isEmpty()) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          changed.getFirst()
              + " was altered or replaced, and the feed does not carry the new values. To start over, run pinlog import resync");
    }
  }

  /** Ignores the order of {@code columns}, which may differ between partitions. */
  static void requireSameColumns(SourceTable table, List<SourceColumn> columns, String location) {
    if (!Set.copyOf(columns).equals(Set.copyOf(table.getColumnsList()))) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Table %s has an unknown schema %s: expected the columns (name:type OID:modifier) %s, found %s"
              .formatted(
                  table.getName(),
                  location,
                  formatColumns(table.getColumnsList()),
                  formatColumns(columns)));
    }
  }

  private static List<String> formatColumns(List<SourceColumn> columns) {
    return columns.stream()
        .map(
            column -> column.getName() + ":" + column.getTypeOid() + ":" + column.getTypeModifier())
        .toList();
  }
}
