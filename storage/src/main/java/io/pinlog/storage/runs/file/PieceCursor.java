package io.pinlog.storage.runs.file;

import io.pinlog.core.replica.CorruptDataException;
import java.util.function.Predicate;
import net.jpountz.lz4.LZ4Exception;

/** Reads what {@link PieceWriter} wrote. An entry's arrays are valid until the next one. */
public final class PieceCursor extends Cursor {
  /** Above the size of any block. It bounds the allocation that a malformed length causes. */
  private static final int MAX_BLOCK_BYTES = 64 << 20;

  private final byte[] piece;
  private final Predicate<Cursor> filter;
  private byte[] decompressed = Bytes.EMPTY;
  private int nextBlock;
  private int nextEntry;
  private int blockEnd;

  /** Skips the entries that {@code filter} rejects. */
  public PieceCursor(byte[] piece, Predicate<Cursor> filter) {
    this.piece = piece;
    this.filter = filter;
  }

  @Override
  public boolean advanceEntry() {
    while (nextEntry < blockEnd || nextBlock < piece.length) {
      if (nextEntry == blockEnd) {
        readBlock();
      }
      readEntry();
      if (filter.test(this)) {
        return true;
      }
    }
    return false;
  }

  private void readEntry() {
    keyOffset = nextEntry + PieceWriter.ENTRY_HEADER_BYTES;
    checkFormat(keyOffset <= blockEnd);
    int header = Bytes.getUnsignedShort(keyBytes, nextEntry);
    deleted = (header & PieceWriter.TOMBSTONE_FLAG) != 0;
    keyLength = header & ~PieceWriter.TOMBSTONE_FLAG;
    valueOffset = keyOffset + keyLength;
    valueLength = Bytes.getInt(keyBytes, nextEntry + Short.BYTES);
    checkFormat(keyLength > 0 && valueLength >= 0 && valueLength <= blockEnd - valueOffset);
    nextEntry = valueOffset + valueLength;
  }

  private void readBlock() {
    int start = nextBlock + PieceWriter.BLOCK_HEADER_BYTES;
    checkFormat(start <= piece.length);
    int storedLength = Bytes.getInt(piece, nextBlock);
    int rawLength = Bytes.getInt(piece, nextBlock + Integer.BYTES);
    checkFormat(storedLength > 0 && storedLength <= piece.length - start);
    checkFormat(rawLength >= 0 && rawLength <= MAX_BLOCK_BYTES);
    if (rawLength > 0) {
      decompressBlock(start, storedLength, rawLength);
    }
    nextBlock = start + storedLength;
    keyBytes = rawLength == 0 ? piece : decompressed;
    valueBytes = keyBytes;
    nextEntry = rawLength == 0 ? start : 0;
    blockEnd = rawLength == 0 ? nextBlock : rawLength;
  }

  private void decompressBlock(int start, int storedLength, int rawLength) {
    decompressed = Bytes.ensureLength(decompressed, rawLength);
    try {
      checkFormat(
          Frames.LZ4.safeDecompressor().decompress(piece, start, storedLength, decompressed, 0)
              == rawLength);
    } catch (LZ4Exception | IndexOutOfBoundsException e) {
      throw new CorruptDataException("Malformed LZ4 data in a piece at byte " + start, e);
    }
  }

  private void checkFormat(boolean isValid) {
    if (!isValid) {
      throw new CorruptDataException("Malformed block in a piece, near byte " + nextBlock);
    }
  }
}
