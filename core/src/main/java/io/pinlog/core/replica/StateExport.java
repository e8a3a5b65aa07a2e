package io.pinlog.core.replica;

import org.jspecify.annotations.Nullable;

/** A consistent view of a state machine, read as opaque chunks. */
public interface StateExport extends AutoCloseable {
  /**
   * Omits what the receiver has, given its {@link StateImport#getResumePoint}. Precedes all reads.
   */
  default void resumeFrom(byte[] resumePoint) {
    throw new UnsupportedOperationException("This kind of state has no resume points");
  }

  /** Returns the next chunk (ideally about 1 MiB, at most 40 MiB), or null after the last one. */
  byte @Nullable [] readChunk();

  @Override
  void close();
}
