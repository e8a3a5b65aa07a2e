package io.pinlog.importer.connector.changelog;

import com.google.common.collect.Maps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ImportDefinition;
import java.util.List;
import java.util.Map;

/**
 * How lines become fingerprints and totals. It is fixed for an import's generation, because a
 * change must subtract what an earlier one has added.
 *
 * @param hasRowChecksums the totals cover arrays and whole rows, as they do from feature level 4
 * @param excludedColumns those that are in neither a fingerprint nor a row checksum, by table name
 */
record LogFormat(boolean hasRowChecksums, Map<String, List<String>> excludedColumns) {
  static final LogFormat THIRD_LEVEL = new LogFormat(false, Map.of());

  static LogFormat selectFormat(ImportDefinition definition) {
    return definition.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL
        ? THIRD_LEVEL
        : new LogFormat(
            true,
            Map.copyOf(
                Maps.transformValues(
                    definition.getExcludedColumnsMap(),
                    columns -> List.copyOf(columns.getNamesList()))));
  }

  List<String> listExcludedColumns(String table) {
    return excludedColumns.getOrDefault(table, List.of());
  }
}
