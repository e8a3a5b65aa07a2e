package io.pinlog.core.replica;

import org.jspecify.annotations.Nullable;

/** A consistent view of a state machine, read as opaque chunks. */
public interface StateExport extends AutoCloseable {
  /** Returns the next chunk (ideally about 1 MiB, at most 40 MiB), or null after the last one. */
  byte @Nullable [] readChunk();

  @Override
  void close();
}
