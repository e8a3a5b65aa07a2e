package io.pinlog.storage.wal;

import io.pinlog.core.replica.CorruptDataException;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of a long log at the start of one segment. Recovery reads only the segments from that
 * one on. The file is optional: without it, recovery reads them all.
 */
final class IndexSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(IndexSnapshot.class);
  private static final int FORMAT_VERSION = 1;

  private final byte[] content;

  private IndexSnapshot(byte[] content) {
    this.content = content;
  }

  /** {@code index} must have all records before {@code segment}, and none of it. */
  static IndexSnapshot createSnapshot(LogIndex index, Segment segment) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeLong(segment.sequence());
    output.writeLong(segment.salt());
    index.writeGroups(output);
    return new IndexSnapshot(bytes.toByteArray());
  }

  /**
   * Fills an empty {@code index} from the stored snapshot, if that belongs to one of {@code
   * segments}. Returns how many of them it covers.
   */
  static int restoreIndex(LogDirectory directory, List<Segment> segments, LogIndex index) {
    byte[] content;
    try {
      content = openFile(directory).loadContent();
    } catch (CorruptDataException e) {
      LOG.warn("Reading the whole log: {}", e.getMessage());
      return 0;
    }
    if (content == null || segments.isEmpty()) {
      return 0;
    }
    ByteBuffer input = ByteBuffer.wrap(content);
    long coveredCount = input.getLong() - segments.getFirst().sequence();
    if (coveredCount <= 0
        || coveredCount >= segments.size()
        || segments.get((int) coveredCount).salt() != input.getLong()) {
      return 0;
    }
    index.readGroups(input, segments.getFirst().sequence());
    return (int) coveredCount;
  }

  void saveSnapshot(LogDirectory directory) throws IOException {
    try {
      openFile(directory).saveContent(content);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static ChecksummedFile openFile(LogDirectory directory) {
    return new ChecksummedFile(directory, "index", FORMAT_VERSION);
  }
}
