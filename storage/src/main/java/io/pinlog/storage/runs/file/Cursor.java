package io.pinlog.storage.runs.file;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/**
 * Iterates over entries in key order, starting before the first. The fields describe the current
 * entry. Unless a subclass says otherwise, the arrays are never modified and may be retained.
 */
public abstract class Cursor {
  public byte[] keyBytes = Bytes.EMPTY;
  public int keyOffset;
  public int keyLength;
  public byte[] valueBytes = Bytes.EMPTY;
  public int valueOffset;
  public int valueLength;

  /** Whether the entry is a tombstone, which hides the key's entries in older runs. */
  public boolean deleted;

  /** Moves to the next entry, and returns false if there is none. */
  public abstract boolean advanceEntry();

  public final int compareKey(byte[] key) {
    return Arrays.compareUnsigned(keyBytes, keyOffset, keyOffset + keyLength, key, 0, key.length);
  }

  final int compareKey(Cursor other) {
    return Arrays.compareUnsigned(
        keyBytes,
        keyOffset,
        keyOffset + keyLength,
        other.keyBytes,
        other.keyOffset,
        other.keyOffset + other.keyLength);
  }

  public final byte[] copyKey() {
    return Arrays.copyOfRange(keyBytes, keyOffset, keyOffset + keyLength);
  }

  /** Returns the key without its table ID. */
  final ByteString wrapTableKey() {
    return UnsafeByteOperations.unsafeWrap(keyBytes, keyOffset + 1, keyLength - 1);
  }

  public final byte[] copyValue() {
    return Arrays.copyOfRange(valueBytes, valueOffset, valueOffset + valueLength);
  }

  @SuppressWarnings("ReferenceEquality")
  final void setEntry(Cursor source) {
    // A store of a reference costs a write barrier, and the arrays rarely change.
    if (keyBytes != source.keyBytes || valueBytes != source.valueBytes) {
      keyBytes = source.keyBytes;
      valueBytes = source.valueBytes;
    }
    keyOffset = source.keyOffset;
    keyLength = source.keyLength;
    valueOffset = source.valueOffset;
    valueLength = source.valueLength;
    deleted = source.deleted;
  }
}
