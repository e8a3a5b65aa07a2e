package io.pinlog.core.replica;

/** Receives every chunk of one {@link StateExport} once and in order. */
public interface StateImport {
  void writeChunk(byte[] chunk);

  /**
   * Makes the imported state, its index and its descriptor visible and durable before returning.
   */
  void commitImport();

  /** Discards the chunks. The state is then either the previous one or empty. */
  void abortImport();
}
