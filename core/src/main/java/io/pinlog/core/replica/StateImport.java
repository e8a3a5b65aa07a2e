package io.pinlog.core.replica;

import org.jspecify.annotations.Nullable;

/** Receives every chunk of one {@link StateExport} once and in order. */
public interface StateImport {
  /** Describes what the receiver already has, or returns null if it needs the whole export. */
  default byte @Nullable [] getResumePoint() {
    return null;
  }

  /** After a {@link TransferRefusedException}, from here or from the commit, the caller aborts. */
  void writeChunk(byte[] chunk);

  /**
   * Makes the imported state, its index and its descriptor visible and durable before returning.
   */
  void commitImport();

  /**
   * Ends the import. A later one may resume it. The state is then either the previous one or empty.
   */
  void abortImport();
}
