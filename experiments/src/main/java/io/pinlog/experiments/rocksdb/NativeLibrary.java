package io.pinlog.experiments.rocksdb;

import io.pinlog.storage.DiskSpace;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native library from a fixed path. RocksDB's own loader writes a new 17 MB
 * temporary file at each start, which a killed process never deletes.
 */
final class NativeLibrary {
  private static boolean loaded;

  private NativeLibrary() {}

  /** Extracts the library into {@code directory}, unless an identical copy is already there. */
  static synchronized void loadLibrary(Path directory) {
    if (loaded) {
      return;
    }
    String resourceName = Environment.getJniLibraryFileName("rocksdb");
    URL resource = RocksDB.class.getResource("/" + resourceName);
    // RocksDB.loadLibrary(paths) looks for a different file name from the one in its JAR.
    Path library = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    try {
      if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
        throw new IllegalStateException(
            "Expected " + resourceName + " in the RocksDB JAR; this platform is not supported");
      }
      if (!Files.exists(library) || computeCrc32(library) != connection.getJarEntry().getCrc()) {
        DiskSpace.retryWhileFull(directory, () -> extractLibrary(connection, directory, library));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot extract the RocksDB library to " + library, e);
    }
    RocksDB.loadLibrary(List.of(directory.toAbsolutePath().toString()));
    loaded = true;
  }

  private static Path extractLibrary(JarURLConnection connection, Path directory, Path library)
      throws IOException {
    Path temporary = Files.createTempFile(Files.createDirectories(directory), "rocksdb", ".tmp");
    try (InputStream input = connection.getInputStream()) {
      Files.copy(input, temporary, StandardCopyOption.REPLACE_EXISTING);
      return Files.move(temporary, library, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private static long computeCrc32(Path file) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(file), new CRC32())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue();
    }
  }
}
