package io.pinlog.storage.wal;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.raft.Entry;
import io.pinlog.storage.wal.LogRecord.Append;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads entries by their locations. Not thread-safe. */
final class EntryReader {
  private static final int READ_AHEAD_BYTES = 128 << 10;

  private final SegmentPool pool;
  private @Nullable SegmentReader reader;

  EntryReader(SegmentPool pool) {
    this.pool = pool;
  }

  /** Reads as {@code WriteAheadLog.readEntries} does, and retires a corrupt segment. */
  List<Entry> readEntries(int groupId, long firstIndex, long[] locations, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (long location : locations) {
      Segment segment = pool.findSegment(Locations.getSequence(location));
      if (segment == null) {
        return List.of();
      }
      try {
        if (reader == null || reader.getSequence() != segment.sequence()) {
          reader = new SegmentReader(segment, READ_AHEAD_BYTES);
        }
        if (!(reader.readRecord(Locations.getOffset(location)) instanceof Append append)) {
          throw new IOException("checksum mismatch");
        }
        entries.add(append.entry());
      } catch (IOException e) {
        if (pool.findSegment(segment.sequence()) == null) {
          return List.of(); // The segment was deleted or recycled during the read.
        }
        pool.retireSegments(segment.sequence());
        throw new CorruptDataException(
            "Cannot read entry %d of group %d from log segment %s: %s"
                .formatted(
                    firstIndex + entries.size(), groupId, segment.getFileName(), e.getMessage()),
            e);
      }
      sizeBytes += entries.getLast().getSizeBytes();
      if (sizeBytes >= maxBytes) {
        break;
      }
    }
    return entries;
  }
}
