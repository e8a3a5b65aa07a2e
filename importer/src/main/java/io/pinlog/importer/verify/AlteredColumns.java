package io.pinlog.importer.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import io.pinlog.api.Imports;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ColumnNames;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.SourceColumn;
import io.pinlog.api.v1.SourceTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The columns that DDL has changed since a live bucket was copied. A resynchronization does not
 * copy that bucket again, so its rows are compared without them.
 */
public final class AlteredColumns {
  private final ImportNamespace namespace;
  private final Set<Integer> inheritedBuckets;
  private final Map<String, List<String>> columnsByTable;

  AlteredColumns(ImportDefinition definition) {
    this.namespace = definition.getNamespace();
    this.inheritedBuckets = Set.copyOf(definition.getInheritedBucketsList());
    this.columnsByTable =
        definition.getSource().getTablesList().stream()
            .filter(table -> table.getAlteredColumnsCount() > 0)
            .collect(Collectors.toMap(SourceTable::getName, SourceTable::getAlteredColumnsList));
  }

  /** Returns {@code next} with the live buckets of {@code states} and their altered columns. */
  public static ImportDefinition recordChanges(
      ImportDefinition previous, ImportDefinition next, List<BucketState> states) {
    ImportDefinition.Builder result = next.toBuilder();
    states.stream()
        .filter(state -> Imports.isLive(state.getPhase()))
        .forEach(state -> result.addInheritedBuckets(state.getBucket()));
    if (result.getInheritedBucketsCount() == 0) {
      return next;
    }
    for (SourceTable.Builder table : result.getSourceBuilder().getTablesBuilderList()) {
      for (SourceTable previousTable : previous.getSource().getTablesList()) {
        if (previousTable.getName().equals(table.getName())) {
          Set<String> names = new TreeSet<>(previousTable.getAlteredColumnsList());
          for (SourceColumn column :
              Sets.symmetricDifference(
                  Set.copyOf(previousTable.getColumnsList()), Set.copyOf(table.getColumnsList()))) {
            names.add(column.getName());
          }
          // No catalog shows that DDL has rewritten a column's values, so the operator names it.
          List<String> excluded =
              next.getExcludedColumnsOrDefault(table.getName(), ColumnNames.getDefaultInstance())
                  .getNamesList();
          table.getColumnsList().stream()
              .map(SourceColumn::getName)
              .filter(name -> excluded.stream().anyMatch(name::equalsIgnoreCase))
              .forEach(names::add);
          table.addAllAlteredColumns(names);
        }
      }
    }
    return result.build();
  }

  boolean affectsBucket(int bucket) {
    return !columnsByTable.isEmpty() && inheritedBuckets.contains(bucket);
  }

  boolean affectsRow(String key, String table) {
    return columnsByTable.containsKey(table)
        && affectsBucket(Imports.computeBucket(namespace, key));
  }

  /** Removes the columns that are not compared from {@code row}, and returns it. */
  JsonNode removeFromRow(String key, String table, JsonNode row) {
    if (affectsRow(key, table) && row instanceof ObjectNode values) {
      values.remove(columnsByTable.getOrDefault(table, List.of()));
    }
    return row;
  }

  /** Returns a baseline or a change without the columns that are not compared. */
  JsonNode omitFromEvent(String key, JsonNode event) {
    if (columnsByTable.isEmpty()) {
      return event;
    }
    JsonNode copy = event.deepCopy();
    removeFromRow(key, copy.path("table").asText(), copy.path("before"));
    removeFromRow(key, copy.path("table").asText(), copy.path("after"));
    copy.path("tables")
        .forEachEntry((table, rows) -> rows.forEach(row -> removeFromRow(key, table, row)));
    return copy;
  }
}
