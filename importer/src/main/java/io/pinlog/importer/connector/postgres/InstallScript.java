package io.pinlog.importer.connector.postgres;

import static io.pinlog.importer.connector.postgres.SqlTemplates.renderTemplate;
import static java.util.stream.Collectors.joining;

import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.source.StreamKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Generates the SQL that installs an import's objects in the source, and that restores its tables.
 */
final class InstallScript {
  private InstallScript() {}

  /**
   * The import that a script acts for.
   *
   * @param comment the schema's comment, which identifies the import
   */
  record Owner(String comment, int bucketCount, int generation) {}

  /**
   * Returns the installation script, which is one transaction.
   *
   * @param name the name of the import's schema, publication and slot, which needs no quoting
   */
  static String generateSql(
      Database.Session session,
      Preconditions preconditions,
      String name,
      Owner owner,
      String streamPrefix) {
    StringJoiner sql = startFenceSql(session, preconditions.getTables(), name, owner, streamPrefix);
    // From version 18, a table is not updatable unless its whole replica identity is published.
    sql.add(
        "CREATE PUBLICATION %s FOR TABLE %s%s;"
            .formatted(
                name,
                formatNames(preconditions.getTables()),
                session.queryLong("SHOW server_version_num") >= 180000
                    ? " WITH (publish_generated_columns = stored)"
                    : ""));
    sql.add(renderIdentityTemplate("set-identity.sql", name, owner)).add(generateTrackingSql(name));
    if (preconditions.isSuperuser()) {
      String conflictsSql =
          SqlTemplates.renderPublicationConflicts(
              name, "(SELECT tgrelid FROM pg_trigger WHERE tgname = '" + name + "_fence')");
      sql.add(
          renderTemplate(
              "ddl-guard.sql", Map.of("name", name, "publication_conflicts", conflictsSql)));
    }
    return sql.toString();
  }

  /** Like {@link #generateSql}, without what only the feed needs. Skips the dropped tables. */
  static String generateFenceSql(
      Database.Session session,
      List<SourceTable> tables,
      String name,
      Owner owner,
      String streamPrefix) {
    return startFenceSql(session, tables, name, owner, streamPrefix)
        .add(generateTrackingSql(name))
        .toString();
  }

  private static StringJoiner startFenceSql(
      Database.Session session,
      List<SourceTable> tables,
      String name,
      Owner owner,
      String streamPrefix) {
    List<SourceTable> existingTables =
        tables.stream()
            .filter(table -> !Catalog.listTableTree(session, table.getSqlName()).isEmpty())
            .toList();
    Map<String, String> values = new HashMap<>();
    values.put("name", name);
    values.put("owner", Database.quoteLiteral(owner.comment()));
    values.put("lock_class", formatLockClass(name));
    values.put("bucket_count", Integer.toString(owner.bucketCount()));
    values.put(
        "max_id_length",
        Integer.toString(StreamIds.getType(streamPrefix).length() + 1 + Protocol.MAX_KEY_LENGTH));
    values.put("tables", formatNames(existingTables));
    StringJoiner sql =
        new StringJoiner("\n", generateBeginSql(name, owner), "COMMIT;\n")
            .add(renderTemplate("fence.sql", values));
    for (SourceTable table : existingTables) {
      values.put("table", table.getSqlName());
      values.put("table_index", Integer.toString(tables.indexOf(table)));
      values.put("old_stream_id", formatStreamId(streamPrefix, table, "OLD"));
      values.put("new_stream_id", formatStreamId(streamPrefix, table, "NEW"));
      // A literal, because a column name or the prefix could end a dollar-quoted string.
      values.put("body", Database.quoteLiteral(renderTemplate("row-trigger-body.sql", values)));
      sql.add(renderTemplate("table.sql", values));
      for (String relation : Catalog.listTableTree(session, table.getSqlName())) {
        values.put("relation", relation);
        sql.add(renderTemplate("relation.sql", values));
      }
    }
    return sql;
  }

  private static String formatNames(List<SourceTable> tables) {
    return tables.stream().map(SourceTable::getSqlName).collect(joining(", "));
  }

  /**
   * Returns a transaction that records the owner's generation. The schema's comment cannot hold it,
   * because earlier releases compare that, and a new table would stop the subscribers of a
   * publication FOR ALL TABLES.
   */
  static String generateGenerationSql(String name, Owner owner) {
    return generateBeginSql(name, owner)
        + "DO $$ BEGIN IF to_regclass('%1$s.fence') IS NOT NULL AND %2$s < %3$d THEN COMMENT ON TABLE %1$s.fence IS 'Generation %3$d'; END IF; END $$; COMMIT"
            .formatted(name, formatRecordedGeneration(name), owner.generation());
  }

  private static String formatRecordedGeneration(String name) {
    return "coalesce(substring(obj_description(to_regclass('%s.fence'), 'pg_class') FROM '^Generation ([0-9]+)')::integer, 0)"
        .formatted(name);
  }

  /** Returns the part of the installation that an import of release 0.1.0 lacks. */
  static String generateTrackingSql(String name) {
    return renderTemplate(
        "tracking.sql",
        Map.of(
            "name",
            name,
            "column_types",
            SqlTemplates.renderColumnTypes("(SELECT tgrelid FROM mapped)")));
  }

  /** Returns a statement that restores the replica identities. It commits after each table. */
  static String generateRestoreSql(String name, Owner owner) {
    return renderIdentityTemplate("restore-identity.sql", name, owner);
  }

  /**
   * Returns the start of a transaction that fails if the objects belong to another owner, or to a
   * later generation.
   */
  static String generateBeginSql(String name, Owner owner) {
    return "BEGIN;\nDO $$ BEGIN\n" + renderOwnerCheck(name, owner) + "END $$;\n";
  }

  private static String renderOwnerCheck(String name, Owner owner) {
    return renderTemplate(
        "owner-check.sql",
        Map.of(
            "name",
            name,
            "owner",
            Database.quoteLiteral(owner.comment()),
            "generation",
            Integer.toString(owner.generation()),
            "recorded_generation",
            formatRecordedGeneration(name),
            "lock_class",
            formatLockClass(name)));
  }

  static String formatLockClass(String name) {
    return Integer.toString(name.hashCode() & Integer.MAX_VALUE);
  }

  private static String renderIdentityTemplate(String resourceName, String name, Owner owner) {
    return renderTemplate(
        resourceName,
        Map.of(
            "name",
            name,
            "owner_check",
            renderOwnerCheck(name, owner),
            "identity_prefix",
            "Replica identity before the import into Pinlog: ",
            "probe_writes",
            renderTemplate("probe-writes.sql", Map.of())));
  }

  /** The SQL equivalent of {@link StreamKeys#formatKey}. */
  static String formatStreamId(String streamPrefix, SourceTable table, String row) {
    return Database.quoteLiteral(streamPrefix)
        + " || "
        + table.getStreamKeyList().stream()
            .map(column -> row + "." + Database.quoteIdentifier(column) + "::text COLLATE \"C\"")
            .map(
                value ->
                    table.getStreamKeyCount() == 1
                        ? value
                        : "replace(replace(" + value + ", '%', '%25'), ':', '%3A')")
            .collect(joining(" || ':' || "));
  }
}
