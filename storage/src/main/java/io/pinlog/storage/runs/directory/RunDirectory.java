package io.pinlog.storage.runs.directory;

import io.pinlog.storage.wal.LogDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.IOException;

/** The directory of one store. */
public interface RunDirectory extends LogDirectory {
  /** Opens an existing file for concurrent reads, which an interrupt does not affect. */
  LogFile openReadOnlyFile(String name) throws IOException;

  /** Creates {@code name} as a hard link to a file of {@code source}, which has the same class. */
  void linkFile(RunDirectory source, String sourceName, String name) throws IOException;

  /**
   * Returns whether recent reads have waited for the disk, so that prefetching is worth its cost.
   */
  default boolean isDiskBound() {
    return false;
  }

  /** Returns the free space of the file system. */
  long getUsableBytes();

  /** Deletes the directory, which must be empty. */
  void deleteDirectory() throws IOException;
}
