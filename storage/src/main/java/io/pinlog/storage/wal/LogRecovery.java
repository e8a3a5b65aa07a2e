package io.pinlog.storage.wal;

import io.pinlog.storage.wal.LogRecord.Reset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the longest valid prefix of a log, without changing any file. */
final class LogRecovery {
  private static final int READ_AHEAD_BYTES = 1 << 20;

  private final LogIndex index = new LogIndex();
  private final List<Segment> segments = new ArrayList<>();
  private final List<String> rejectedNames = new ArrayList<>();
  private List<Reset> resets = List.of();
  private long endOffset;
  private int skippedCount;
  private @Nullable String corruption;

  private LogRecovery() {}

  static LogRecovery readLog(LogDirectory directory) throws IOException {
    LogRecovery recovery = new LogRecovery();
    try {
      recovery.readHeaders(directory);
      recovery.skippedCount =
          IndexSnapshot.restoreIndex(directory, recovery.segments, recovery.index);
      recovery.readRecords();
      return recovery;
    } catch (IOException | RuntimeException e) {
      recovery.closeFiles();
      throw e;
    }
  }

  LogIndex getIndex() {
    return index;
  }

  /** Returns the open segments of the valid prefix, oldest first. */
  List<Segment> getSegments() {
    return segments;
  }

  /** Returns the names of the segments after the corruption, oldest first. */
  List<String> getRejectedNames() {
    return rejectedNames;
  }

  /** Returns the records that make the next recovery discard the same entries. */
  List<LogRecord> getRepairRecords() {
    return List.copyOf(resets);
  }

  /** Returns whether a snapshot of the index stood in for the oldest segments. */
  boolean hasSkippedSegments() {
    return skippedCount > 0;
  }

  /** Returns where the valid records of the last segment end. */
  long getEndOffset() {
    return endOffset;
  }

  /** Describes the first damage other than a torn tail, or returns null if there is none. */
  @Nullable String getCorruption() {
    return corruption;
  }

  void closeFiles() throws IOException {
    for (Segment segment : segments) {
      segment.file().close();
    }
  }

  private void readHeaders(LogDirectory directory) throws IOException {
    for (String name :
        directory.listFiles().stream().filter(Segment::isSegmentName).sorted().toList()) {
      LogFile file = directory.openUncachedFile(name);
      boolean accepted = false;
      try {
        accepted = acceptSegment(name, Segment.readHeader(file, name));
      } finally {
        if (!accepted) {
          rejectedNames.add(name);
          file.close();
        }
      }
    }
  }

  private boolean acceptSegment(String name, @Nullable Segment segment) {
    if (corruption != null) {
      return false;
    }
    if (segment == null) {
      corruption = "invalid or unreadable header in segment " + name;
    } else if (!segments.isEmpty() && segment.sequence() != segments.getLast().sequence() + 1) {
      corruption = "missing segment before " + name;
    } else {
      segments.add(segment);
    }
    return corruption == null;
  }

  private void readRecords() throws IOException {
    for (int i = skippedCount; i < segments.size(); i++) {
      boolean last = i + 1 == segments.size();
      long limit = last ? Long.MAX_VALUE : segments.get(i + 1).previousEndOffset();
      SegmentReader reader = new SegmentReader(segments.get(i), READ_AHEAD_BYTES);
      boolean readable = replaySegment(reader, limit);
      // Only the last batch of the last segment can be torn.
      if (!readable || (last ? reader.hasSyncMarkerAfter(endOffset) : endOffset != limit)) {
        corruption =
            "%s record at offset %d of segment %s"
                .formatted(
                    readable ? "invalid" : "unreadable", endOffset, segments.get(i).getFileName());
        rejectSegmentsAfter(i);
      }
    }
    resets = index.discardEntriesAfterGaps();
    if (corruption == null && !resets.isEmpty()) {
      corruption =
          "missing segment with the first entries of groups "
              + resets.stream().map(Reset::groupId).toList();
    }
  }

  /** Returns false if it stopped at an unreadable sector, which may hide any record. */
  private boolean replaySegment(SegmentReader reader, long limit) throws IOException {
    for (endOffset = reader.getEndOffset(); endOffset < limit; endOffset = reader.getEndOffset()) {
      LogRecord record;
      try {
        record = reader.readRecord(endOffset);
      } catch (UnreadableSectorException e) {
        return false;
      }
      if (record == null) {
        break;
      }
      index.applyRecord(record, Locations.createLocation(reader.getSequence(), endOffset));
    }
    return true;
  }

  private void rejectSegmentsAfter(int lastValidIndex) throws IOException {
    while (segments.size() > lastValidIndex + 1) {
      Segment segment = segments.removeLast();
      rejectedNames.addFirst(segment.getFileName());
      segment.file().close();
    }
  }
}
