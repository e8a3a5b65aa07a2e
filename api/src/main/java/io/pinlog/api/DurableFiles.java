package io.pinlog.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes files and their names survive a power failure. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Syncs the content of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      syncChannel(channel, /* withMetadata= */ true, path);
    }
  }

  /** Throws {@link SyncFailedException}, which names {@code location}, if the fsync fails. */
  public static void syncChannel(FileChannel channel, boolean withMetadata, Path location)
      throws IOException {
    try {
      channel.force(withMetadata);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      IOException failure =
          new SyncFailedException("Cannot sync " + location + ": " + e.getMessage());
      failure.initCause(e);
      throw failure;
    }
  }

  /** Renames a complete file, so that after a power failure {@code target} is never partial. */
  public static void moveFile(Path source, Path target, CopyOption... options) throws IOException {
    syncPath(source);
    Files.move(source, target, options);
    Path directory = requireNonNull(target.toAbsolutePath().getParent());
    // A directory without read access cannot be opened for an fsync.
    if (Files.isReadable(directory)) {
      syncPath(directory);
    }
  }

  /**
   * Returns whether an fsync caused {@code error}. A node must then stop, because a repeated fsync
   * can succeed without writing anything.
   */
  public static boolean isSyncFailure(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(SyncFailedException.class::isInstance);
  }
}
