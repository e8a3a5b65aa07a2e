package io.pinlog.importer.connector.postgres;

import static io.pinlog.importer.connector.postgres.SqlTemplates.renderTemplate;
import static java.util.stream.Collectors.joining;

import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.source.StreamKeys;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Generates the SQL that installs an import's objects in the source, and that restores its tables.
 */
final class InstallScript {
  private InstallScript() {}

  /**
   * Returns the installation script, which is one transaction.
   *
   * @param name the name of the import's schema, publication and slot, which needs no quoting
   * @param owner the schema's comment, which identifies the import
   */
  static String generateSql(
      Database.Session session,
      Preconditions preconditions,
      String name,
      String owner,
      String streamPrefix,
      int bucketCount) {
    Map<String, String> values = new HashMap<>();
    values.put("name", name);
    values.put("owner", Database.quoteLiteral(owner));
    values.put("lock_class", formatLockClass(name));
    values.put("bucket_count", Integer.toString(bucketCount));
    values.put(
        "max_id_length",
        Integer.toString(StreamIds.getType(streamPrefix).length() + 1 + Protocol.MAX_KEY_LENGTH));
    values.put(
        "tables",
        preconditions.getTables().stream().map(SourceTable::getSqlName).collect(joining(", ")));
    // From version 18, a table is not updatable unless its whole replica identity is published.
    values.put(
        "publication_options",
        session.queryLong("SHOW server_version_num") >= 180000
            ? " WITH (publish_generated_columns = stored)"
            : "");
    StringJoiner sql =
        new StringJoiner("\n", generateBeginSql(name, owner), "COMMIT;\n")
            .add(renderTemplate("fence.sql", values));
    for (SourceTable table : preconditions.getTables()) {
      values.put("table", table.getSqlName());
      values.put("table_index", Integer.toString(preconditions.getTables().indexOf(table)));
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
    sql.add(renderIdentityTemplate("set-identity.sql", name, owner)).add(generateTrackingSql(name));
    if (preconditions.isSuperuser()) {
      values.put(
          "publication_conflicts",
          SqlTemplates.renderPublicationConflicts(
              name, "(SELECT tgrelid FROM pg_trigger WHERE tgname = '" + name + "_fence')"));
      sql.add(renderTemplate("ddl-guard.sql", values));
    }
    return sql.toString();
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
  static String generateRestoreSql(String name, String owner) {
    return renderIdentityTemplate("restore-identity.sql", name, owner);
  }

  /** Returns the start of a transaction that fails if the objects belong to another owner. */
  static String generateBeginSql(String name, String owner) {
    return "BEGIN;\nDO $$ BEGIN\n" + renderOwnerCheck(name, owner) + "END $$;\n";
  }

  private static String renderOwnerCheck(String name, String owner) {
    return renderTemplate(
        "owner-check.sql",
        Map.of(
            "name",
            name,
            "owner",
            Database.quoteLiteral(owner),
            "lock_class",
            formatLockClass(name)));
  }

  static String formatLockClass(String name) {
    return Integer.toString(name.hashCode() & Integer.MAX_VALUE);
  }

  private static String renderIdentityTemplate(String resourceName, String name, String owner) {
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
  private static String formatStreamId(String streamPrefix, SourceTable table, String row) {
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
