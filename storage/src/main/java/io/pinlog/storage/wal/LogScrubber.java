package io.pinlog.storage.wal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Verifies the durable records of an open log. Its methods block, and must not be interrupted. */
public final class LogScrubber {
  private static final int READ_AHEAD_BYTES = 256 << 10;

  private final LogDirectory directory;
  private final SegmentPool pool;
  private final LogWriter writer;

  LogScrubber(LogDirectory directory, SegmentPool pool, LogWriter writer) {
    this.directory = directory;
    this.pool = pool;
    this.writer = writer;
  }

  /**
   * Describes each corrupt segment, and asks the groups to compact their logs past it.
   *
   * @param throttle is told the size of each read; it may block, or throw to cancel
   */
  public List<String> findCorruptSegments(LongConsumer throttle) {
    long endLocation = writer.getDurableLocation();
    List<Segment> segments = pool.listSegments(Locations.getSequence(endLocation));
    List<String> problems = new ArrayList<>();
    long endOffset = Locations.getOffset(endLocation);
    for (Segment segment : segments.reversed()) {
      try {
        verifySegment(segment, endOffset, throttle);
      } catch (IOException e) {
        // The segment may have been deleted or recycled during the read.
        if (pool.findSegment(segment.sequence()) != null) {
          pool.retireSegments(segment.sequence());
          problems.add(
              "Log segment %s is corrupt: %s".formatted(segment.getFileName(), e.getMessage()));
        }
      }
      endOffset = segment.previousEndOffset();
    }
    return problems;
  }

  /**
   * Starts releasing the corrupt segments that no group needs, and returns whether all are gone.
   */
  public boolean releaseCorruptSegments() throws IOException {
    writer.writeBatch(List.of());
    return pool.findSegment(pool.getLastRetiredSequence()) == null;
  }

  private void verifySegment(Segment segment, long endOffset, LongConsumer throttle)
      throws IOException {
    if (!directory.listFiles().contains(segment.getFileName())) {
      throw new IOException("the file is missing");
    }
    if (!segment.equals(Segment.readHeader(segment.file(), segment.getFileName()))) {
      throw new IOException("invalid header");
    }
    SegmentReader reader = new SegmentReader(segment, READ_AHEAD_BYTES);
    for (long offset = reader.getEndOffset(); offset < endOffset; offset = reader.getEndOffset()) {
      if (reader.readRecord(offset) == null) {
        throw new IOException("invalid record at offset " + offset);
      }
      throttle.accept(reader.getEndOffset() - offset);
    }
  }
}
