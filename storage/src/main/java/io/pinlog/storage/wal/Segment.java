package io.pinlog.storage.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log and its header.
 *
 * @param salt a random value that is new for each use of the file
 * @param previousEndOffset where the records of the segment before this one end
 */
record Segment(LogFile file, long sequence, long salt, long previousEndOffset) {
  static final int HEADER_BYTES = 40;

  private static final int FORMAT_VERSION = 1;
  private static final long MAGIC = 0x504c4f4757414c00L; // "PLOGWAL\0"
  private static final int CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}\\.wal");

  static boolean isSegmentName(String name) {
    return FILE_NAME.matcher(name).matches();
  }

  /**
   * Returns null if the header is corrupt or unreadable. Throws if its format version is unknown.
   */
  static @Nullable Segment readHeader(LogFile file, String name) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    try {
      file.readBytes(header, 0);
    } catch (UnreadableSectorException e) {
      return null;
    }
    header.clear();
    if (header.getLong() != MAGIC || header.getInt(CHECKSUM_OFFSET) != computeChecksum(header)) {
      return null;
    }
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "Unsupported format of log segment %s: expected version %d, found %d"
              .formatted(name, FORMAT_VERSION, version));
    }
    Segment segment = new Segment(file, header.getLong(), header.getLong(), header.getLong());
    return segment.getFileName().equals(name) ? segment : null;
  }

  String getFileName() {
    return formatFileName(sequence);
  }

  static String formatFileName(long sequence) {
    return "%016x.wal".formatted(sequence);
  }

  byte[] encodeHeader() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(MAGIC).putInt(FORMAT_VERSION);
    header.putLong(sequence).putLong(salt).putLong(previousEndOffset);
    return header.putInt(computeChecksum(header)).array();
  }

  private static int computeChecksum(ByteBuffer header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.slice(0, CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }
}
