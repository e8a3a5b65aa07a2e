package io.pinlog.storage.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.pinlog.api.DurableFiles;
import io.pinlog.api.PrivateFiles;
import io.pinlog.storage.DiskSpace;
import io.pinlog.storage.PageCache;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of the real file system, whose writes wait while the disk is full. Interrupting a
 * thread that uses a file closes that file.
 */
public final class DiskDirectory implements LogDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDirectory.class);
  static final int DIRECT_BLOCK_BYTES = 4096;

  private final Path path;
  private final Consumer<Throwable> syncFailureHandler;

  private DiskDirectory(Path path, Consumer<Throwable> syncFailureHandler) {
    this.path = path;
    this.syncFailureHandler = syncFailureHandler;
  }

  /**
   * Opens {@code path}, after durably creating it and its missing parents. An existing directory
   * and its entries are made durable too, because a process may have died before it synced them.
   */
  public static DiskDirectory open(Path path) throws IOException {
    return open(path, _ -> {});
  }

  /** Like {@link #open(Path)}. Each failed fsync reaches the handler before it is thrown. */
  public static DiskDirectory open(Path path, Consumer<Throwable> syncFailureHandler)
      throws IOException {
    DiskDirectory directory = new DiskDirectory(path, syncFailureHandler);
    Path parent = path.toAbsolutePath().getParent();
    if (Files.isDirectory(path)) {
      directory.syncIfWritable(path);
      directory.syncIfWritable(parent);
    } else if (parent != null) {
      DiskDirectory parentDirectory = open(parent, syncFailureHandler);
      DiskSpace.retryWhileFull(parent, () -> PrivateFiles.createDirectories(path));
      parentDirectory.syncDirectory();
    }
    return directory;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public LogFile openFile(String name) throws IOException {
    return new DiskFile(path, openChannel(name, CREATE, READ, WRITE), 1, syncFailureHandler);
  }

  @Override
  public LogFile openUncachedFile(String name) throws IOException {
    LogFile file = findDirectFile(name, CREATE, READ, WRITE);
    if (file != null) {
      return file;
    }
    // After a failed fsync, the cache can hold pages as clean that the disk has never stored.
    PageCache.evictFile(path.resolve(name));
    return openFile(name);
  }

  /**
   * Opens an existing file for reads that bypass the page cache, if its file system allows that.
   */
  public static LogFile openUncachedReader(Path file) throws IOException {
    DiskDirectory parent =
        new DiskDirectory(requireNonNull(file.toAbsolutePath().getParent()), _ -> {});
    LogFile direct = parent.findDirectFile(file.toFile().getName(), READ);
    return direct == null ? new DiskFile(parent.path, FileChannel.open(file), 1, _ -> {}) : direct;
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    DiskSpace.retryWhileFull(
        path,
        () ->
            Files.move(path.resolve(name), path.resolve(newName), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    syncPath(path);
  }

  /** Durably deletes the directory, which must be empty. */
  public void deleteDirectory() throws IOException {
    Files.delete(path);
    syncPath(requireNonNull(path.toAbsolutePath().getParent()));
  }

  @Override
  public String toString() {
    return path.toString();
  }

  /** Without write access, no earlier process has changed {@code directory}, and fsync may fail. */
  private void syncIfWritable(@Nullable Path directory) throws IOException {
    if (directory != null && Files.isWritable(directory) && Files.isReadable(directory)) {
      syncPath(directory);
    }
  }

  private void syncPath(Path directory) throws IOException {
    try {
      DurableFiles.syncPath(directory);
    } catch (SyncFailedException e) {
      syncFailureHandler.accept(e);
      throw e;
    }
  }

  /** Returns null if the file cannot be opened with O_DIRECT. */
  private @Nullable LogFile findDirectFile(String name, OpenOption... options) {
    try {
      if (DIRECT_BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        // jdk.unsupported exports this option, but javac's warning about it cannot be suppressed.
        OpenOption direct =
            (OpenOption)
                Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
        OpenOption[] allOptions =
            Stream.concat(Stream.of(options), Stream.of(direct)).toArray(OpenOption[]::new);
        // A reader needs no space, so it must not wait for any.
        FileChannel channel =
            List.of(options).contains(WRITE)
                ? openChannel(name, allOptions)
                : FileChannel.open(path.resolve(name), allOptions);
        return new DiskFile(path, channel, DIRECT_BLOCK_BYTES, syncFailureHandler);
      }
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      LOG.debug("Cannot open {} in {} with O_DIRECT", name, path, e);
    }
    return null;
  }

  private FileChannel openChannel(String name, OpenOption... options) throws IOException {
    return DiskSpace.retryWhileFull(
        path, () -> PrivateFiles.openChannel(path.resolve(name), options));
  }
}
