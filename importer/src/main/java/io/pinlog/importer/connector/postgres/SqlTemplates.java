package io.pinlog.importer.connector.postgres;

import io.pinlog.importer.source.Templates;
import java.util.Map;

/** Renders this package's SQL resources. Each {@code relationsSql} is a subquery of table OIDs. */
final class SqlTemplates {
  private SqlTemplates() {}

  static String renderTemplate(String resourceName, Map<String, String> values) {
    return Templates.renderResource(SqlTemplates.class, resourceName, values);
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
