package io.pinlog.storage.wal;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.raft.Entry;
import io.pinlog.storage.wal.LogRecord.Append;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the entries of spans. Not thread-safe. */
final class EntryReader {
  private static final int READ_AHEAD_BYTES = 128 << 10;

  /** Bounds the duration of one read of a group whose entries are far apart. */
  private static final int MAX_SCANNED_BYTES = 32 << 20;

  private final SegmentPool pool;
  private @Nullable SegmentReader reader;

  EntryReader(SegmentPool pool) {
    this.pool = pool;
  }

  /** Reads as {@code WriteAheadLog.readEntries} does, and retires a corrupt segment. */
  List<Entry> readEntries(int groupId, long firstIndex, List<EntrySpans.Span> spans, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long sizeBytes = 0;
    long scannedBytes = 0;
    for (EntrySpans.Span span : spans) {
      Segment segment = pool.findSegment(Locations.getSequence(span.location()));
      if (segment == null) {
        return List.of();
      }
      long offset = Locations.getOffset(span.location());
      try {
        if (reader == null || reader.getSequence() != segment.sequence()) {
          reader = new SegmentReader(segment, READ_AHEAD_BYTES);
          scannedBytes += READ_AHEAD_BYTES;
        }
        for (long index = span.firstIndex(); index <= span.lastIndex(); index++) {
          offset = reader.findAppend(offset, groupId);
          if (index >= firstIndex) {
            entries.add(readEntry(reader, offset, index));
            sizeBytes += entries.getLast().getSizeBytes();
            if (sizeBytes >= maxBytes) {
              return entries;
            }
          }
          offset = reader.skipRecord(offset);
        }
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
      scannedBytes += offset - Locations.getOffset(span.location());
      if (scannedBytes >= MAX_SCANNED_BYTES) {
        break;
      }
    }
    return entries;
  }

  private static Entry readEntry(SegmentReader reader, long offset, long index) throws IOException {
    if (reader.readRecord(offset) instanceof Append append && append.entry().index() == index) {
      return append.entry();
    }
    throw new IOException("checksum mismatch");
  }
}
