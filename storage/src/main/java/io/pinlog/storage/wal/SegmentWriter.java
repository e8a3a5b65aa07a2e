package io.pinlog.storage.wal;

import io.pinlog.storage.wal.LogRecord.SyncMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Appends records to a new segment through a fixed-size buffer. It writes whole blocks, as the page
 * cache would: a partial block is padded with zeros, and written again with the next records. Not
 * thread-safe.
 */
final class SegmentWriter {
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  private final Segment segment;
  private final long capacityBytes;
  private final ByteBuffer buffer;
  private final byte[] head = new byte[RecordCodec.PREFIX_BYTES + RecordCodec.MAX_FIELD_BYTES];
  private long bufferOffset;

  SegmentWriter(Segment segment, long capacityBytes) throws IOException {
    this.segment = segment;
    this.capacityBytes = capacityBytes;
    this.buffer =
        ByteBuffer.allocate(
            segment.file().roundUpToBlock((int) Math.min(capacityBytes, MAX_BUFFER_BYTES)));
    bufferBytes(segment.encodeHeader(), Segment.HEADER_BYTES);
  }

  Segment getSegment() {
    return segment;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getEndOffset() {
    return bufferOffset + buffer.position();
  }

  void writeSyncMarker() throws IOException {
    writeRecord(new SyncMarker(segment.salt()));
  }

  /** Returns the record's location. */
  long writeRecord(LogRecord record) throws IOException {
    long offset = getEndOffset();
    ByteBuffer fields = ByteBuffer.wrap(head).position(RecordCodec.PREFIX_BYTES);
    byte[] payload = RecordCodec.encodeRecord(record, fields);
    int fieldBytes = fields.position() - RecordCodec.PREFIX_BYTES;
    CRC32C checksum = RecordCodec.startChecksum(segment.salt(), offset);
    checksum.update(head, RecordCodec.PREFIX_BYTES, fieldBytes);
    checksum.update(payload);
    fields.putInt(0, fieldBytes + payload.length).putInt(Integer.BYTES, (int) checksum.getValue());
    bufferBytes(head, fields.position());
    bufferBytes(payload, payload.length);
    return Locations.createLocation(segment.sequence(), offset);
  }

  void syncRecords() throws IOException {
    flushBuffer();
    segment.file().syncData();
  }

  private void bufferBytes(byte[] bytes, int length) throws IOException {
    int copiedBytes = 0;
    while (copiedBytes < length) {
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
      int count = Math.min(length - copiedBytes, buffer.remaining());
      buffer.put(bytes, copiedBytes, count);
      copiedBytes += count;
    }
  }

  private void flushBuffer() throws IOException {
    int length = buffer.position();
    int paddedLength = segment.file().roundUpToBlock(length);
    Arrays.fill(buffer.array(), length, paddedLength, (byte) 0);
    segment.file().writeBytes(buffer.slice(0, paddedLength), bufferOffset);
    int completeBytes = length - length % segment.file().getBlockBytes();
    buffer.flip().position(completeBytes).compact();
    bufferOffset += completeBytes;
  }
}
