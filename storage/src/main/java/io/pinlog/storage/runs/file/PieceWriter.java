package io.pinlog.storage.runs.file;

import java.util.Arrays;
import java.util.List;

/**
 * Encodes entries, which arrive in key order, as a piece of a backup
 * (docs/internals/formats/backup.md).
 */
public final class PieceWriter {
  /** The stored length, and the uncompressed length or 0. */
  static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

  /** The key's length, whose top bit marks a tombstone, and the value's. */
  static final int ENTRY_HEADER_BYTES = Short.BYTES + Integer.BYTES;

  static final int TOMBSTONE_FLAG = 1 << 15;

  private static final int BLOCK_BYTES = 60 << 10;
  private static final int MAX_SKIPPED_BLOCK_COUNT = 64;

  private final int maxChunkBytes;
  private byte[] bytes = Bytes.EMPTY;
  private byte[] compressed = Bytes.EMPTY;
  private int blockStart;
  private int length = BLOCK_HEADER_BYTES;

  /** The offset of the open block's last entry, or -1. */
  private int lastEntry = -1;

  /** After a block that did not compress, this many are not tried. */
  private int backoffBlockCount;

  private int skippedBlockCount;

  /** Adjacent records of a stream share a chunk of up to {@code maxChunkBytes}. */
  public PieceWriter(int maxChunkBytes) {
    this.maxChunkBytes = maxChunkBytes;
  }

  /**
   * Merges {@code pieces}, which are from oldest to newest. It keeps every deletion of a key and
   * joins no chunks, so a follower that has loaded some of them can continue with the result.
   */
  public static byte[] mergePieces(List<byte[]> pieces) {
    PieceWriter writer = new PieceWriter(/* maxChunkBytes= */ 0);
    Cursor entries =
        MergingCursor.mergeCursors(
            pieces.stream().map(piece -> new PieceCursor(piece, _ -> true)).toList());
    while (entries.advanceEntry()) {
      writer.addEntry(entries);
    }
    return writer.finishPiece();
  }

  public int getSizeBytes() {
    return length - BLOCK_HEADER_BYTES;
  }

  public void addEntry(Cursor entry) {
    addEntry(entry, entry.valueOffset, entry.valueLength);
  }

  /** Adds the records of {@code chunk} between two offsets, which end at {@code lastPosition}. */
  public void addRecords(Cursor chunk, int startOffset, int endOffset, long lastPosition) {
    int valueLength = endOffset - startOffset;
    if (canExtendChunk(chunk, valueLength)) {
      int lengthOffset = lastEntry + Short.BYTES;
      Bytes.putInt(bytes, lengthOffset, Bytes.getInt(bytes, lengthOffset) + valueLength);
      appendBytes(chunk.valueBytes, startOffset, valueLength);
    } else {
      addEntry(chunk, startOffset, valueLength);
    }
    Bytes.putLong(
        bytes,
        lastEntry + ENTRY_HEADER_BYTES + ChunkReader.getStreamKeyLength(chunk),
        lastPosition);
  }

  /** Returns the piece, which is empty without entries, and starts the next. */
  public byte[] finishPiece() {
    finishBlock();
    byte[] piece = Arrays.copyOf(bytes, blockStart);
    blockStart = 0;
    length = BLOCK_HEADER_BYTES;
    return piece;
  }

  private boolean canExtendChunk(Cursor chunk, int valueLength) {
    int keyStart = lastEntry + ENTRY_HEADER_BYTES;
    int streamKeyLength = ChunkReader.getStreamKeyLength(chunk);
    return lastEntry >= 0
        && Bytes.getUnsignedShort(bytes, lastEntry) == chunk.keyLength
        && Bytes.getInt(bytes, lastEntry + Short.BYTES) + valueLength <= maxChunkBytes
        && Arrays.equals(
            bytes,
            keyStart,
            keyStart + streamKeyLength,
            chunk.keyBytes,
            chunk.keyOffset,
            chunk.keyOffset + streamKeyLength);
  }

  private void addEntry(Cursor entry, int valueOffset, int valueLength) {
    if (length - blockStart >= BLOCK_BYTES) {
      finishBlock();
    }
    lastEntry = length;
    length += ENTRY_HEADER_BYTES;
    appendBytes(entry.keyBytes, entry.keyOffset, entry.keyLength);
    appendBytes(entry.valueBytes, valueOffset, valueLength);
    Bytes.putShort(bytes, lastEntry, entry.keyLength | (entry.deleted ? TOMBSTONE_FLAG : 0));
    Bytes.putInt(bytes, lastEntry + Short.BYTES, valueLength);
  }

  private void appendBytes(byte[] source, int offset, int count) {
    bytes = Bytes.ensureLength(bytes, length + count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
  }

  private void finishBlock() {
    if (lastEntry < 0) {
      return;
    }
    int start = blockStart + BLOCK_HEADER_BYTES;
    int rawLength = length - start;
    int storedLength =
        skippedBlockCount++ >= backoffBlockCount ? compressBlock(start, rawLength) : rawLength;
    Bytes.putInt(bytes, blockStart, storedLength);
    Bytes.putInt(bytes, blockStart + Integer.BYTES, storedLength == rawLength ? 0 : rawLength);
    blockStart = start + storedLength;
    length = blockStart + BLOCK_HEADER_BYTES;
    lastEntry = -1;
  }

  /** Replaces the block if that saves a quarter, and returns its length. */
  private int compressBlock(int start, int rawLength) {
    compressed =
        Bytes.ensureLength(compressed, Frames.LZ4.fastCompressor().maxCompressedLength(rawLength));
    int compressedLength =
        Frames.LZ4.fastCompressor().compress(bytes, start, rawLength, compressed, 0);
    skippedBlockCount = 0;
    if (compressedLength >= rawLength - rawLength / 4) {
      backoffBlockCount = Math.min(MAX_SKIPPED_BLOCK_COUNT, 2 * backoffBlockCount + 1);
      return rawLength;
    }
    backoffBlockCount = 0;
    System.arraycopy(compressed, 0, bytes, start, compressedLength);
    return compressedLength;
  }
}
