package io.pinlog.importer.config;

import java.util.List;
import java.util.Map;

/**
 * The exceptions to an import's checks that its configuration names. No other exception exists.
 *
 * @param excludedColumns {@code verification.excludeColumns}, by table name
 * @param firstCutoverId the ID of a marker that may precede the first start; empty for none
 */
public record Exemptions(
    Map<String, List<String>> excludedColumns,
    boolean allowUnverified,
    String firstCutoverId,
    List<String> ignoredStandbys) {
  public static final Exemptions NONE = new Exemptions(Map.of(), false, "", List.of());

  public List<String> listExcludedColumns(String table) {
    return excludedColumns.getOrDefault(table, List.of());
  }

  /** Ignores the letter case of {@code column}. */
  public boolean isExcluded(String table, String column) {
    return listExcludedColumns(table).stream().anyMatch(column::equalsIgnoreCase);
  }
}
