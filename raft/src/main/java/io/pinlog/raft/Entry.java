package io.pinlog.raft;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One log entry. Nobody modifies {@code data} after construction. */
@SuppressWarnings("ArrayRecordComponent") // Payloads are shared to avoid copies.
public record Entry(long index, long term, EntryType type, byte[] data) {
  /** The largest accepted {@code data} length. */
  public static final int MAX_DATA_BYTES = 32 << 20;

  private static final int OVERHEAD_BYTES = 64;

  /** Returns the size that counts against cache, batch and in-flight limits. */
  public int getSizeBytes() {
    return data.length + OVERHEAD_BYTES;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Entry entry
        && index == entry.index
        && term == entry.term
        && type == entry.type
        && Arrays.equals(data, entry.data);
  }

  @Override
  public int hashCode() {
    return Objects.hash(index, term, type, Arrays.hashCode(data));
  }

  @Override
  public String toString() {
    return type + "(index=" + index + ", term=" + term + ", bytes=" + data.length + ")";
  }
}
