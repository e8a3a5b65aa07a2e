package io.pinlog.audit.clients;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.Supplier;

/** A legacy table {@code accounts(id, revision)}, whose rows start at revision 0. Thread-safe. */
interface LegacySource extends Closeable {
  int ROW_COUNT = 200;

  /** Returns the {@code source} setting of the import configuration, as inline YAML. */
  String getSettings();

  /** Increments the revision of a row. Returns false if the fence refused the write. */
  boolean incrementRevision(int rowId) throws IOException;

  long getRevision(int rowId) throws IOException;

  /** Closes the fence if the importer has requested that, and cannot do it itself. */
  default void answerFenceRequest(Supplier<String> cutoverIdReader) throws IOException {}

  /** Crashes and restarts the source's server, if it has one. */
  default void restartServer() throws IOException {}

  /** Makes committed changes unreadable, while no importer runs. */
  void createGap() throws IOException;
}
