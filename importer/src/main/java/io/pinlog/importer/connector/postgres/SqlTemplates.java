package io.pinlog.importer.connector.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Renders this package's SQL resources. Each {@code relationsSql} is a subquery of table OIDs. */
final class SqlTemplates {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");

  private SqlTemplates() {}

  static String renderTemplate(String resourceName, Map<String, String> values) {
    try (InputStream input = requireNonNull(SqlTemplates.class.getResourceAsStream(resourceName))) {
      return PLACEHOLDER
          .matcher(new String(input.readAllBytes(), UTF_8))
          .replaceAll(
              match -> Matcher.quoteReplacement(requireNonNull(values.get(match.group(1)))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a subquery of (relation, column_name, type_oid) for every type in an imported column,
   * including those inside arrays, domains, ranges and composite types.
   */
  static String renderColumnTypes(String relationsSql) {
    return renderTemplate("column-types.sql", Map.of("relations", relationsSql));
  }

  /** Returns a query for one message per publication that excludes REPLICA IDENTITY FULL. */
  static String renderPublicationConflicts(String objectName, String relationsSql) {
    return renderTemplate(
        "publication-conflicts.sql", Map.of("name", objectName, "relations", relationsSql));
  }
}
