package io.pinlog.experiments.rocksdb;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The numbered databases of one store. The file {@code db-N.incomplete} marks the directory {@code
 * db-N} as partly written or partly deleted. The highest database without a marker is active.
 */
final class StoreDirectory {
  private static final String MARKER_SUFFIX = ".incomplete";
  private static final String REJECTED_NAME = "REJECTED";
  private static final Pattern DATABASE_NAME =
      Pattern.compile("db-([0-9]{1,18})(?:\\.incomplete)?");

  private final Path directory;
  private final Path quarantine;
  private long lastNumber;

  StoreDirectory(Path directory) {
    this.directory = directory.toAbsolutePath();
    this.quarantine = this.directory.resolve("corrupt");
  }

  /** Deletes incomplete and replaced databases, and returns the active one, if any. */
  synchronized @Nullable Path recoverActiveDatabase() {
    TreeSet<Long> numbers = new TreeSet<>();
    try {
      DiskDirectory.open(directory);
      for (Path path : MoreFiles.listFiles(directory)) {
        Matcher name = DATABASE_NAME.matcher(directory.relativize(path).toString());
        if (name.matches()) {
          numbers.add(Long.parseLong(name.group(1)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open the store directory " + directory, e);
    }
    lastNumber = numbers.isEmpty() ? 0 : numbers.last();
    Path active = null;
    for (long number : numbers.descendingSet()) {
      Path database = directory.resolve("db-" + number);
      if (active == null && !Files.exists(getMarker(database))) {
        active = database;
      } else {
        deleteDatabase(database);
      }
    }
    return active;
  }

  /** Returns the path for a new database, which is marked incomplete. */
  synchronized Path stageDatabase() {
    Path database = directory.resolve("db-" + ++lastNumber);
    markIncomplete(database);
    return database;
  }

  synchronized void activateDatabase(Path database) {
    try {
      // The database's directory entry must be durable before the marker's removal is.
      DiskDirectory.open(directory).syncDirectory();
      Files.delete(getMarker(database));
      DiskDirectory.open(directory).syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot activate the database " + database, e);
    }
  }

  /** Deletes {@code database}, and the store's directory if that is then empty. */
  synchronized void deleteDatabase(Path database) {
    try {
      markIncomplete(database);
      if (isRejected(database)) {
        quarantineDatabase(database);
      } else {
        deleteRecursively(database);
      }
      DiskDirectory.open(directory).syncDirectory();
      Files.delete(getMarker(database));
      if (MoreFiles.listFiles(directory).isEmpty()) {
        Files.delete(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete the database " + database, e);
    }
  }

  /** Keeps {@code database} for an operator, in place of any earlier one, and returns its path. */
  synchronized Path quarantineDatabase(Path database) {
    try {
      deleteRecursively(quarantine);
      return Files.move(database, quarantine);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot move " + database + " to " + quarantine, e);
    }
  }

  synchronized void markIncomplete(Path database) {
    createMarker(getMarker(database));
  }

  /** A rejected database is never opened again, and is quarantined instead of deleted. */
  static void markRejected(Path database) {
    createMarker(database.resolve(REJECTED_NAME));
  }

  static boolean isRejected(Path database) {
    return Files.exists(database.resolve(REJECTED_NAME));
  }

  private static Path getMarker(Path database) {
    return Path.of(database + MARKER_SUFFIX);
  }

  private static void deleteRecursively(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void createMarker(Path marker) {
    Path parent = requireNonNull(marker.getParent());
    try {
      DiskDirectory markerDirectory = DiskDirectory.open(parent);
      markerDirectory.openFile(parent.relativize(marker).toString()).close();
      markerDirectory.syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create " + marker, e);
    }
  }
}
