package io.pinlog.storage.runs.file;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An array of longs off the heap, unless it is small. An access after {@link #freeMemory} throws
 * {@link IllegalStateException} or reads the old values, but never other memory.
 */
final class NativeLongs {
  /** Closing a shared arena interrupts every thread, which a small array does not justify. */
  private static final int MAX_HEAP_LENGTH = 1 << 10;

  final LongBuffer values;
  private final @Nullable Arena arena;

  @SuppressWarnings("MustBeClosedChecker") // The owner calls freeMemory.
  NativeLongs(int length) {
    arena = length > MAX_HEAP_LENGTH ? Arena.ofShared() : null;
    ByteBuffer bytes =
        arena == null
            ? ByteBuffer.allocate(length * Long.BYTES)
            : arena.allocate((long) length * Long.BYTES, Long.BYTES).asByteBuffer();
    values = bytes.order(ByteOrder.nativeOrder()).asLongBuffer();
  }

  void freeMemory() {
    if (arena != null) {
      arena.close();
    }
  }
}
