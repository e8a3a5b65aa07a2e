package io.pinlog.engine.check;

import io.pinlog.api.v1.FieldChange;
import io.pinlog.engine.FieldUsage;
import io.pinlog.engine.StateComparison;
import io.pinlog.engine.WorkflowInstance;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks a migration of one stream by executing it and by reading its bytecode. Thread-safe. */
public final class MigrationChecks {
  /** The paths inside a {@code JsonValue} are data, so their number has no other bound. */
  private static final int MAX_CACHED_PATH_COUNT = 10_000;

  private record MigratedField(Method migration, String path) {}

  /** By the class that declares a migration, so that the entries are unloaded with it. */
  private static final ClassValue<Map<MigratedField, FieldUsage>> USAGES =
      new ClassValue<>() {
        @Override
        protected Map<MigratedField, FieldUsage> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private MigrationChecks() {}

  /** Compares the states before and after a migration, and finds the fields that it drops. */
  public static List<FieldChange> compareMigration(
      WorkflowInstance source, WorkflowInstance migrated) {
    return StateComparison.compareMigration(source, migrated, MigrationChecks::getUsage);
  }

  private static FieldUsage getUsage(Method migration, String path) {
    Class<?> owner = migration.getDeclaringClass();
    Map<MigratedField, FieldUsage> usages = USAGES.get(owner);
    if (usages.size() > MAX_CACHED_PATH_COUNT) {
      usages.clear();
    }
    return usages.computeIfAbsent(
        new MigratedField(migration, path),
        key ->
            new FieldUsageAnalysis(
                    new ClassHierarchy(file -> readClassFile(owner, file), file -> true), path)
                .analyzeMigration(migration));
  }

  /** Reads through the class loader, because a release of the test kit may have no JAR. */
  private static byte @Nullable [] readClassFile(Class<?> owner, String name) {
    try (InputStream input = owner.getResourceAsStream("/" + name)) {
      return input == null ? null : input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + name, e);
    }
  }
}
