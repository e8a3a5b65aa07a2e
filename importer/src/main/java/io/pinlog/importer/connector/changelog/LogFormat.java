package io.pinlog.importer.connector.changelog;

import com.google.common.collect.Maps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ImportDefinition;
import java.util.List;
import java.util.Map;

/**
 * How lines become request IDs, fingerprints and totals. It is fixed for an import's generation,
 * because a change must subtract what an earlier one has added.
 *
 * @param hasRowChecksums the totals cover arrays and whole rows, as they do from feature level 4
 * @param identifiesByGtid a GTID replaces the binlog position in a request ID, from feature level 5
 * @param excludedColumns those that are in neither a fingerprint nor a row checksum, by table name
 */
record LogFormat(
    boolean hasRowChecksums, boolean identifiesByGtid, Map<String, List<String>> excludedColumns) {
  static final LogFormat THIRD_LEVEL = new LogFormat(false, false, Map.of());

  static LogFormat selectFormat(ImportDefinition definition) {
    return definition.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL
        ? THIRD_LEVEL
        : new LogFormat(
            true,
            definition.getFeatureLevel() >= FeatureLevels.FIFTH_LEVEL,
            Map.copyOf(
                Maps.transformValues(
                    definition.getExcludedColumnsMap(),
                    columns -> List.copyOf(columns.getNamesList()))));
  }

  List<String> listExcludedColumns(String table) {
    return excludedColumns.getOrDefault(table, List.of());
  }
}
