package io.pinlog.importer.connector.changelog;

import static java.util.stream.Collectors.joining;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.Exemptions;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.Templates;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /** {@code cutoverId} may be empty for a trial marker. */
  public static String generateSql(
      ImportConfiguration configuration, Dialect dialect, String cutoverId) {
    ImportMapping mapping = configuration.mapping();
    Exemptions exemptions = configuration.exemptions();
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
                              "(%s, ARRAY[%s], ARRAY[%s])"
                                  .formatted(
                                      quoteLiteral(table.name()),
                                      table.streamKey().stream()
                                          .map(MarkerSql::quoteLiteral)
                                          .collect(joining(", ")),
                                      formatLowerCaseNames(listUnhashedColumns(table, exemptions))))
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
                      .map(table -> generateMysqlTable(table, exemptions))
                      .collect(joining("\n"))));
    };
  }

  /** Returns the columns that a row checksum does not list by name. */
  private static List<String> listUnhashedColumns(
      ImportMapping.Table table, Exemptions exemptions) {
    return Stream.concat(
            table.streamKey().stream(), exemptions.listExcludedColumns(table.name()).stream())
        .toList();
  }

  private static String formatLowerCaseNames(List<String> columns) {
    return columns.stream()
        .map(column -> "LOWER(" + quoteLiteral(column) + ")")
        .collect(joining(", "));
  }

  private static String generateMysqlTable(ImportMapping.Table table, Exemptions exemptions) {
    List<String> parts = splitMysqlName(table);
    return Templates.renderResource(
        MarkerSql.class,
        "marker-mysql-table.sql",
        Map.of(
            "name",
            quoteLiteral(table.name()),
            "database",
            parts.size() == 1 ? "DATABASE()" : quoteLiteral(parts.getFirst()),
            "table",
            quoteLiteral(parts.getLast()),
            "keySelect",
            quoteLiteral(generateMysqlKeySelect(table)),
            "keyNames",
            formatLowerCaseNames(table.streamKey()),
            "unhashedNames",
            formatLowerCaseNames(listUnhashedColumns(table, exemptions)),
            "key",
            quoteLiteral(
                table.streamKey().stream().map(MarkerSql::formatMysqlKey).collect(joining(", ")))));
  }

  /**
   * Selects each key's spelling, its parts, and the character set of each part with a _bin
   * collation.
   */
  private static String generateMysqlKeySelect(ImportMapping.Table table) {
    List<String> parts = table.streamKey().stream().map(MarkerSql::formatMysqlKey).toList();
    return "SELECT CAST(CONCAT_WS(':', %s) AS BINARY) AS spelling, %s"
        .formatted(
            String.join(", ", parts),
            IntStream.range(0, parts.size())
                .mapToObj(
                    index ->
                        "%1$s AS part_%2$d, CAST(IF(RIGHT(COLLATION(%3$s), 4) = '_bin', CHARSET(%3$s), '') AS BINARY) AS part_%2$d_bin_charset, "
                            .formatted(
                                parts.get(index),
                                index + 1,
                                quoteMysqlName(table.streamKey().get(index))))
                .collect(joining()));
  }

  private static List<String> splitMysqlName(ImportMapping.Table table) {
    return List.of(TableNames.removeQuotes(table.name()).split("\\.", 2));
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
