package io.pinlog.storage.runs.file;

import java.util.Arrays;

/**
 * Builds a block in a frame: entries, the offset of each, and their count. An entry is the length
 * of its key with the tombstone flag, the key, and the value.
 */
public final class BlockBuilder {
  static final int DELETED_FLAG = 0x8000;

  public byte[] frame = new byte[128];

  private int[] offsets = new int[8];
  private int entryCount;
  private int end = Frames.HEADER_BYTES;

  public boolean isEmpty() {
    return entryCount == 0;
  }

  public int getSizeBytes() {
    return end + (entryCount + 1) * Integer.BYTES;
  }

  public void addEntry(Cursor entry) {
    addKey(entry.keyBytes, entry.keyOffset, entry.keyLength, entry.deleted ? DELETED_FLAG : 0);
    addBytes(entry.valueBytes, entry.valueOffset, entry.valueLength);
  }

  /** Adds an entry whose key is the last key of {@code block}. */
  public void addIndexEntry(BlockBuilder block, byte[] value, int valueLength) {
    int start = Frames.HEADER_BYTES + block.offsets[block.entryCount - 1];
    addKey(
        block.frame,
        start + Short.BYTES,
        Bytes.getUnsignedShort(block.frame, start) & ~DELETED_FLAG,
        0);
    addBytes(value, 0, valueLength);
  }

  /** Appends the offsets, and returns the size of the frame. */
  public int finishBlock() {
    frame = Bytes.ensureLength(frame, getSizeBytes());
    for (int index = 0; index < entryCount; index++) {
      Bytes.putInt(frame, end + index * Integer.BYTES, offsets[index]);
    }
    Bytes.putInt(frame, end + entryCount * Integer.BYTES, entryCount);
    return getSizeBytes();
  }

  public void clearEntries() {
    entryCount = 0;
    end = Frames.HEADER_BYTES;
  }

  private void addKey(byte[] bytes, int offset, int length, int flags) {
    if (entryCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * entryCount);
    }
    int start = end;
    offsets[entryCount++] = start - Frames.HEADER_BYTES;
    end += Short.BYTES;
    addBytes(bytes, offset, length);
    Bytes.putShort(frame, start, length | flags);
  }

  private void addBytes(byte[] bytes, int offset, int length) {
    if (end + length > frame.length) {
      frame = Bytes.ensureLength(frame, getSizeBytes() + length);
    }
    System.arraycopy(bytes, offset, frame, end, length);
    end += length;
  }
}
