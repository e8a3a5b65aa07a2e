package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import com.google.protobuf.ByteString;
import io.pinlog.core.history.Table;
import io.pinlog.core.imports.ImportBackup;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A new table must be declared here, with what a backup, a split and a deletion do to it. */
class TableCoverageTest {
  private enum Backup {
    COPIED,
    /** As catalog, metadata or {@link WorkerStateBackup}. The rest is derived or dropped. */
    COPIED_AS_MESSAGES,
    DERIVED_FROM_RECORDS,
    DROPPED
  }

  /** Splits divide every table except the shared ones. */
  private enum Scope {
    /** A deletion removes the keys that start with the stream's key. */
    STREAM_PREFIX,
    /** {@link StreamDeletion#removeStream} has code for the table. */
    STREAM,
    SLOT,
    SHARED
  }

  private record Declaration(Backup backup, Scope scope, List<Integer> tableIds) {}

  private static final List<Declaration> DECLARATIONS =
      List.of(
          // Refused deliveries.
          new Declaration(Backup.COPIED, Scope.STREAM_PREFIX, List.of(26)),
          // Tombstones, deletion notices, quarantined changes.
          new Declaration(Backup.COPIED, Scope.STREAM, List.of(15, 29, 37)),
          // Refusal counts, import buckets.
          new Declaration(Backup.COPIED, Scope.SLOT, List.of(27, 33)),
          // Import namespaces, retention state.
          new Declaration(Backup.COPIED, Scope.SHARED, List.of(40, 52)),
          // Tasks, values.
          new Declaration(Backup.COPIED_AS_MESSAGES, Scope.STREAM, List.of(17, 19)),
          // The catalog, metadata entries.
          new Declaration(Backup.COPIED_AS_MESSAGES, Scope.SHARED, List.of(41, 48)),
          // Previous pins, last deliveries.
          new Declaration(Backup.DERIVED_FROM_RECORDS, Scope.STREAM_PREFIX, List.of(22, 25)),
          // Due tasks, version counts, close times.
          new Declaration(Backup.DERIVED_FROM_RECORDS, Scope.STREAM, List.of(16, 20, 23, 28)),
          // Snapshots are a cache.
          new Declaration(Backup.DROPPED, Scope.STREAM_PREFIX, List.of(18)),
          // A restore fences every owner, so handoffs and stale appends are of the old cluster.
          new Declaration(Backup.DROPPED, Scope.SLOT, List.of(21, 24)),
          new Declaration(Backup.DROPPED, Scope.SHARED, List.of(42)),
          // A restore ends every import, and these belong to a running generation.
          new Declaration(Backup.DROPPED, Scope.SLOT, List.of(30, 34, 35, 36, 38, 39)),
          // Metadata revisions and responses, and the feature level, are of the new cluster.
          new Declaration(Backup.DROPPED, Scope.SHARED, List.of(43, 49, 50, 51, 63)));

  @Test
  void everyTableIsDeclaredOnce() throws Exception {
    Set<Table> tables = new HashSet<>();
    for (ClassPath.ClassInfo type :
        ClassPath.from(Table.class.getClassLoader())
            .getTopLevelClassesRecursive("io.pinlog.core")) {
      Class<?> loaded = type.load();
      if (loaded.getProtectionDomain().equals(Table.class.getProtectionDomain())) {
        for (Field field : loaded.getDeclaredFields()) {
          if (field.getType() == Table.class && Modifier.isStatic(field.getModifiers())) {
            tables.add((Table) readField(field));
          }
        }
      }
    }

    assertThat(listTables(_ -> true)).containsExactlyInAnyOrderElementsOf(tables);
  }

  @Test
  void backupsCopyTheDeclaredTables() throws Exception {
    List<Table> copied = new ArrayList<>(RetentionTables.BACKUP_TABLES);
    copied.addAll(readTables(ImportBackup.class, "TABLES"));

    assertThat(listTables(declaration -> declaration.backup() == Backup.COPIED))
        .containsExactlyInAnyOrderElementsOf(copied);
  }

  @Test
  void deletionsClearTheDeclaredTables() throws Exception {
    assertThat(listTables(declaration -> declaration.scope() == Scope.STREAM_PREFIX))
        .containsExactlyInAnyOrderElementsOf(readTables(StreamDeletion.class, "STREAM_TABLES"));
  }

  @Test
  void bothHalvesOfASplitKeepOnlyTheSharedTables() {
    ByteString key = ByteString.copyFrom(new byte[16]);

    assertThat(listTables(_ -> true))
        .filteredOn(table -> Table.getSlot(table.id(), key) == Table.NO_SLOT)
        .isEqualTo(listTables(declaration -> declaration.scope() == Scope.SHARED));
  }

  private static List<Table> listTables(Predicate<Declaration> filter) {
    return DECLARATIONS.stream()
        .filter(filter)
        .flatMap(declaration -> declaration.tableIds().stream())
        .map(Table::new)
        .toList();
  }

  private static List<Table> readTables(Class<?> type, String fieldName)
      throws ReflectiveOperationException {
    return ((List<?>) readField(type.getDeclaredField(fieldName)))
        .stream().map(Table.class::cast).toList();
  }

  private static Object readField(Field field) throws IllegalAccessException {
    field.setAccessible(true);
    return field.get(null);
  }
}
