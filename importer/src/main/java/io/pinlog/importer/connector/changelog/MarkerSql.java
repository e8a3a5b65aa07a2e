package io.pinlog.importer.connector.changelog;

import static java.util.stream.Collectors.joining;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.Templates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Generates the SQL that prints a fence marker with the totals that {@link TableTotals} defines.
 */
public final class MarkerSql {
  public enum Dialect {
    POSTGRES,
    /** Also MariaDB. */
    MYSQL
  }

  private MarkerSql() {}

  /** {@code cutoverId} is empty for a cutover that has no ID. */
  public static String generateSql(ImportMapping mapping, Dialect dialect, String cutoverId) {
    if (!(mapping.source() instanceof ImportMapping.ChangeLog)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Import "
              + mapping.name()
              + ": expected source.type changelog, found postgres, which needs no fence marker");
    }
    return switch (dialect) {
      case POSTGRES ->
          Templates.renderResource(
              MarkerSql.class,
              "marker-postgres.sql",
              Map.of(
                  "cutoverId",
                  quoteLiteral(cutoverId),
                  "tables",
                  mapping.tables().stream()
                      .map(
                          table ->
                              "(%s, ARRAY[%s])"
                                  .formatted(
                                      quoteLiteral(table.name()),
                                      table.streamKey().stream()
                                          .map(MarkerSql::quoteLiteral)
                                          .collect(joining(", "))))
                      .collect(joining(", "))));
      case MYSQL ->
          Templates.renderResource(
              MarkerSql.class,
              "marker-mysql.sql",
              Map.of(
                  "cutoverId",
                  quoteLiteral(cutoverId),
                  "tables",
                  mapping.tables().stream()
                      .map(MarkerSql::generateMysqlTable)
                      .collect(joining("\n"))));
    };
  }

  private static String generateMysqlTable(ImportMapping.Table table) {
    List<String> parts = splitMysqlName(table);
    return Templates.renderResource(
        MarkerSql.class,
        "marker-mysql-table.sql",
        Map.of(
            "name", quoteLiteral(table.name()),
            "database", parts.size() == 1 ? "DATABASE()" : quoteLiteral(parts.getFirst()),
            "table", quoteLiteral(parts.getLast()),
            "keySelect", quoteLiteral(generateMysqlKeySelect(table)),
            "keyCondition",
                quoteLiteral(
                    table.streamKey().stream()
                        .map(MarkerSql::formatMysqlTextCondition)
                        .collect(joining(" OR ", " WHERE ", ""))),
            "keyNames",
                table.streamKey().stream()
                    .map(column -> "LOWER(" + quoteLiteral(column) + ")")
                    .collect(joining(", ")),
            "key",
                quoteLiteral(
                    table.streamKey().stream()
                        .map(MarkerSql::formatMysqlKey)
                        .collect(joining(", ")))));
  }

  /**
   * Selects each textual key's spelling, and a weight that equal keys share under their collation.
   */
  private static String generateMysqlKeySelect(ImportMapping.Table table) {
    List<String> weights = new ArrayList<>();
    for (String column : table.streamKey()) {
      // Without CONCAT, the weight of an ENUM is its index.
      weights.add(
          "IF(%s, WEIGHT_STRING(CONCAT(%s)), CAST(%s AS BINARY))"
              .formatted(
                  formatMysqlTextCondition(column),
                  quoteMysqlName(column),
                  formatMysqlKey(column)));
    }
    return "SELECT CAST(CONCAT_WS(':', %s) AS BINARY) AS spelling, SHA2(CONCAT_WS(':', %s), 256) AS weight FROM "
        .formatted(
            table.streamKey().stream().map(MarkerSql::formatMysqlKey).collect(joining(", ")),
            String.join(", ", weights));
  }

  private static List<String> splitMysqlName(ImportMapping.Table table) {
    return List.of(TableNames.removeQuotes(table.name()).split("\\.", 2));
  }

  private static String formatMysqlTextCondition(String column) {
    return "CHARSET(%s) <> 'binary'".formatted(quoteMysqlName(column));
  }

  /** A binary stream key is imported in hexadecimal. The collation of a number is binary too. */
  private static String formatMysqlKey(String column) {
    return "IF(CHARSET(%1$s) <> 'binary', CONVERT(%1$s USING utf8mb4), CONVERT(IF(COERCIBILITY(%1$s) = 2, LOWER(HEX(%1$s)), CONCAT(%1$s + 0)) USING utf8mb4))"
        .formatted(quoteMysqlName(column));
  }

  private static String quoteMysqlName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** Each script first turns backslash escapes off. */
  private static String quoteLiteral(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
