package io.pinlog.core.history;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads an ordered key-value database. Nobody modifies the arrays. */
public interface KeyValueReader {
  byte @Nullable [] getValue(byte[] key);

  /**
   * Visits the keys from {@code startKey} to the higher {@code endKey} (exclusive) in unsigned
   * order, and returns false if the visitor did. All keys in the range have the same first byte.
   */
  boolean scanRange(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor);
}
