package io.pinlog.storage.wal;

import io.pinlog.storage.wal.LogRecord.SyncMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the records of one segment through a read-ahead buffer. Not thread-safe. */
final class SegmentReader {
  private final Segment segment;
  private final long fileSize;
  private int readAheadBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferOffset;
  private long endOffset = Segment.HEADER_BYTES;

  SegmentReader(Segment segment, int readAheadBytes) throws IOException {
    this.segment = segment;
    this.fileSize = segment.file().getSize();
    this.readAheadBytes = readAheadBytes;
  }

  long getSequence() {
    return segment.sequence();
  }

  /** Returns the end of the last valid record read, or of the header. */
  long getEndOffset() {
    return endOffset;
  }

  /** Returns null unless a valid record starts at {@code offset}. */
  @Nullable LogRecord readRecord(long offset) throws IOException {
    long bodyOffset = offset + RecordCodec.PREFIX_BYTES;
    if (bodyOffset > fileSize) {
      return null;
    }
    ByteBuffer prefix = readRange(offset, RecordCodec.PREFIX_BYTES);
    int length = prefix.getInt();
    int expectedChecksum = prefix.getInt();
    if (length <= 0 || length > Math.min(RecordCodec.MAX_BODY_BYTES, fileSize - bodyOffset)) {
      return null;
    }
    ByteBuffer body = readRange(bodyOffset, length);
    CRC32C checksum = RecordCodec.startChecksum(segment.salt(), offset);
    checksum.update(body.duplicate());
    if ((int) checksum.getValue() != expectedChecksum) {
      return null;
    }
    endOffset = bodyOffset + length;
    return RecordCodec.decodeRecord(body);
  }

  /**
   * Returns the offset of the group's first append at or after the record at {@code startOffset}.
   * Verifies no checksum, so damage to the content of another group's record has no effect.
   */
  long findAppend(long startOffset, int groupId) throws IOException {
    long offset = startOffset;
    while (!RecordCodec.isAppend(readHead(offset), groupId)) {
      offset = skipRecord(offset);
    }
    return offset;
  }

  /** Returns the unverified end of the record at {@code offset}. */
  long skipRecord(long offset) throws IOException {
    return offset + RecordCodec.PREFIX_BYTES + readHead(offset).getInt(0);
  }

  /** Returns whether a later sync marker proves that the bytes at {@code offset} were durable. */
  boolean hasSyncMarkerAfter(long offset) throws IOException {
    long scanOffset = offset + 1 + RecordCodec.MARKER_SALT_OFFSET;
    while (scanOffset + Long.BYTES <= fileSize) {
      int length = (int) Math.min(readAheadBytes, fileSize - scanOffset);
      try {
        int saltIndex = findSalt(readRange(scanOffset, length));
        if (saltIndex < 0) {
          scanOffset += length - Long.BYTES + 1;
        } else if (readRecord(scanOffset + saltIndex - RecordCodec.MARKER_SALT_OFFSET)
            instanceof SyncMarker) {
          return true;
        } else {
          scanOffset += saltIndex + 1;
        }
      } catch (UnreadableSectorException e) {
        // A larger range is repeated in smaller steps.
        if (length <= readAheadBytes) {
          scanOffset += length - Long.BYTES + 1;
        }
      }
    }
    return false;
  }

  private ByteBuffer readHead(long offset) throws IOException {
    if (offset + RecordCodec.HEAD_BYTES <= fileSize) {
      ByteBuffer head = readRange(offset, RecordCodec.HEAD_BYTES);
      if (head.getInt(0) > 0) {
        return head;
      }
    }
    throw new IOException("invalid record at offset " + offset);
  }

  private int findSalt(ByteBuffer range) {
    long window = 0;
    for (int i = 0; i < range.limit(); i++) {
      window = window << Byte.SIZE | (range.get(i) & 0xff);
      if (window == segment.salt() && i + 1 >= Long.BYTES) {
        return i + 1 - Long.BYTES;
      }
    }
    return -1;
  }

  /** Returns a view that is valid until the next call. The range must be within the file. */
  private ByteBuffer readRange(long offset, int length) throws IOException {
    if (offset < bufferOffset || offset + length > bufferOffset + buffer.limit()) {
      int size = (int) Math.min(Math.max(length, readAheadBytes), fileSize - offset);
      try {
        fillBuffer(offset, size);
      } catch (UnreadableSectorException e) {
        // The sector may be in the read-ahead only. Each attempt to read it can take seconds.
        readAheadBytes = Math.min(readAheadBytes, DiskDirectory.DIRECT_BLOCK_BYTES);
        if (size == length) {
          throw e;
        }
        fillBuffer(offset, length);
      }
    }
    return buffer.slice((int) (offset - bufferOffset), length);
  }

  private void fillBuffer(long offset, int size) throws IOException {
    if (size > buffer.capacity()) {
      buffer = ByteBuffer.allocate(size);
    }
    // The buffer stays empty if the read fails.
    segment.file().readBytes(buffer.limit(0).duplicate().limit(size), offset);
    buffer.limit(size);
    bufferOffset = offset;
  }
}
