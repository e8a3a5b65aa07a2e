package io.pinlog.importer.connector.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.source.StreamKeys;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates the SQL that installs an import's fence and publication, as one transaction. */
final class InstallScript {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");

  private InstallScript() {}

  /**
   * Returns the script.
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
    values.put("lock_class", Integer.toString(name.hashCode() & Integer.MAX_VALUE));
    values.put("bucket_count", Integer.toString(bucketCount));
    values.put(
        "max_id_length",
        Integer.toString(StreamIds.getType(streamPrefix).length() + 1 + Protocol.MAX_KEY_LENGTH));
    values.put(
        "tables",
        preconditions.getTables().stream().map(SourceTable::getSqlName).collect(joining(", ")));
    StringJoiner sql =
        new StringJoiner("\n", "BEGIN;\n", "COMMIT;\n").add(renderTemplate("fence.sql", values));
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
    if (preconditions.isSuperuser()) {
      sql.add(renderTemplate("ddl-guard.sql", values));
    }
    return sql.toString();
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

  private static String renderTemplate(String resourceName, Map<String, String> values) {
    try (InputStream input =
        requireNonNull(InstallScript.class.getResourceAsStream(resourceName))) {
      return PLACEHOLDER
          .matcher(new String(input.readAllBytes(), UTF_8))
          .replaceAll(
              match -> Matcher.quoteReplacement(requireNonNull(values.get(match.group(1)))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
