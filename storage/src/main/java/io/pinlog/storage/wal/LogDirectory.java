package io.pinlog.storage.wal;

import java.io.IOException;
import java.util.List;

/** A flat directory. Creations, renames and deletions are durable after {@link #syncDirectory}. */
public interface LogDirectory {
  List<String> listFiles() throws IOException;

  /** Opens the file for reading and writing, and creates it if it is absent. */
  LogFile openFile(String name) throws IOException;

  /**
   * Like {@link #openFile}, but past the page cache if possible; see {@link LogFile#getBlockBytes}.
   */
  default LogFile openUncachedFile(String name) throws IOException {
    return openFile(name);
  }

  /** Renames atomically, replacing an existing {@code newName}. */
  void renameFile(String name, String newName) throws IOException;

  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;
}
