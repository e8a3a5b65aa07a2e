package io.pinlog.storage.runs.file;

import io.pinlog.core.replica.CorruptDataException;
import java.util.Arrays;

/** Reads what a {@link BlockBuilder} wrote. Immutable. */
public final class Block {
  public final int entryCount;

  private final byte[] bytes;
  private final int start;
  private final int offsetsStart;

  Block(Frames.Content content) {
    bytes = content.bytes;
    start = content.offset;
    int countStart = start + content.length - Integer.BYTES;
    entryCount = countStart < start ? -1 : Bytes.getInt(bytes, countStart);
    if (entryCount < 1 || entryCount > (countStart - start) / (Integer.BYTES + Short.BYTES)) {
      throw new CorruptDataException(
          "A block of %d bytes cannot have %d entries".formatted(content.length, entryCount));
    }
    offsetsStart = countStart - entryCount * Integer.BYTES;
  }

  /** Returns the heap that the block retains. */
  int getRetainedBytes() {
    return bytes.length;
  }

  /** Returns the index of the first entry at or above {@code key}, or the entry count. */
  public int findEntry(byte[] key) {
    return findEntry(key, 0, entryCount);
  }

  int findEntry(byte[] key, int fromIndex, int toIndex) {
    int low = fromIndex;
    int high = toIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int keyStart = getKeyStart(middle);
      if (Arrays.compareUnsigned(bytes, keyStart, getKeyEnd(keyStart), key, 0, key.length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @SuppressWarnings("ReferenceEquality") // Avoids the write barriers.
  void loadEntry(int index, Cursor target) {
    int keyStart = getKeyStart(index);
    int valueStart = getKeyEnd(keyStart);
    int valueEnd = index + 1 == entryCount ? offsetsStart : getKeyStart(index + 1) - Short.BYTES;
    checkBounds(valueStart <= valueEnd);
    if (target.keyBytes != bytes) {
      target.keyBytes = bytes;
      target.valueBytes = bytes;
    }
    target.keyOffset = keyStart;
    target.keyLength = valueStart - keyStart;
    target.valueOffset = valueStart;
    target.valueLength = valueEnd - valueStart;
    target.deleted = bytes[keyStart - Short.BYTES] < 0;
  }

  public Cursor openCursor() {
    return new Cursor() {
      private int index;

      @Override
      public boolean advanceEntry() {
        if (index == entryCount) {
          return false;
        }
        loadEntry(index++, this);
        return true;
      }
    };
  }

  /** Returns the first 8 bytes of a key, padded with zeros. */
  long getKeyPrefix(int index) {
    int keyStart = getKeyStart(index);
    return Bytes.getWord(bytes, keyStart, getKeyEnd(keyStart));
  }

  /** Returns the file offset with which the value of an index or summary entry starts. */
  public long getFrameOffset(int index) {
    return Bytes.getLong(bytes, getValueStart(index, Long.BYTES));
  }

  /** Returns one of the frame sizes that follow the file offset. */
  public int getFrameBytes(int index, int frameIndex) {
    int offset = Long.BYTES + frameIndex * Integer.BYTES;
    return Bytes.getInt(bytes, getValueStart(index, offset + Integer.BYTES) + offset);
  }

  public long getFrameEnd(int index) {
    return getFrameOffset(index) + getFrameBytes(index, 0);
  }

  private int getValueStart(int index, int minLength) {
    int valueStart = getKeyEnd(getKeyStart(index));
    checkBounds(valueStart + minLength <= offsetsStart);
    return valueStart;
  }

  private int getKeyStart(int index) {
    int offset = Bytes.getInt(bytes, offsetsStart + index * Integer.BYTES);
    checkBounds(offset >= 0 && offset < offsetsStart - start);
    return start + offset + Short.BYTES;
  }

  private int getKeyEnd(int keyStart) {
    int length = Bytes.getUnsignedShort(bytes, keyStart - Short.BYTES) & ~BlockBuilder.DELETED_FLAG;
    checkBounds(length > 0 && keyStart + length <= offsetsStart);
    return keyStart + length;
  }

  private static void checkBounds(boolean valid) {
    if (!valid) {
      throw new CorruptDataException("An entry exceeds the bounds of its block");
    }
  }
}
