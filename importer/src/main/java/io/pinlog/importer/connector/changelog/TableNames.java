package io.pinlog.importer.connector.changelog;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.LoggedTable;
import io.pinlog.importer.config.ImportMapping;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Matches the tables of a change log with those of the configuration. */
final class TableNames {
  private TableNames() {}

  static LoggedTable readOrigin(JsonNode source) {
    return LoggedTable.newBuilder()
        .setServer(source.path("name").asText(""))
        .setDatabase(source.path("db").asText(""))
        .setSchema(source.path("schema").asText(""))
        .setTable(source.path("table").asText(""))
        .build();
  }

  /** Prefers the most qualified name, and then the exact letter case, which a quoted name needs. */
  static Optional<ImportMapping.Table> findTable(
      List<ImportMapping.Table> tables, LoggedTable origin) {
    return Stream.of(
            formatName(origin), joinParts(origin.getSchema(), origin.getTable()), origin.getTable())
        .flatMap(
            name ->
                Stream.concat(
                    tables.stream().filter(table -> removeQuotes(table.name()).equals(name)),
                    tables.stream().filter(table -> table.name().equalsIgnoreCase(name))))
        .findFirst();
  }

  /** A qualifier that one of the two lines omits distinguishes nothing. */
  static boolean isSameTable(LoggedTable first, LoggedTable second) {
    return first.getTable().equals(second.getTable())
        && isSameQualifier(first.getSchema(), second.getSchema())
        && isSameQualifier(first.getDatabase(), second.getDatabase())
        && isSameQualifier(first.getServer(), second.getServer());
  }

  static String describeTable(LoggedTable origin) {
    return formatName(origin)
        + (origin.getServer().isEmpty() ? "" : " of server " + origin.getServer());
  }

  static String removeQuotes(String name) {
    return name.replace("\"", "").replace("`", "");
  }

  static String formatName(LoggedTable origin) {
    return joinParts(origin.getDatabase(), origin.getSchema(), origin.getTable());
  }

  private static String joinParts(String... parts) {
    return Stream.of(parts).filter(part -> !part.isEmpty()).collect(joining("."));
  }

  private static boolean isSameQualifier(String first, String second) {
    return first.equals(second) || first.isEmpty() || second.isEmpty();
  }
}
