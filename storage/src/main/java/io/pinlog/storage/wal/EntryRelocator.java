package io.pinlog.storage.wal;

import static com.google.common.base.Preconditions.checkState;

import io.pinlog.raft.Entry;
import io.pinlog.storage.wal.GroupIndex.Extent;
import io.pinlog.storage.wal.LogRecord.Append;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Copies the entries of a group that neither appends nor compacts, such as one without a quorum,
 * into a new segment. Segments are released in order, so those entries would keep all later ones.
 *
 * <p>An append discards the entries after it, so a copy is safe only if it is complete. A segment
 * gets its name only after that.
 */
final class EntryRelocator {
  /** Bounds the delay of a commit. */
  private static final long MAX_GROUP_BYTES = 256 << 20;

  private static final int READ_BYTES = 1 << 20;

  private final SegmentPool pool;
  private final LogIndex index;

  EntryRelocator(SegmentPool pool, LogIndex index) {
    this.pool = pool;
    this.index = index;
  }

  /**
   * Returns by group ID the new locations, and then their end. After a {@code
   * CorruptDataException}, the caller must discard what was written.
   */
  Map<Integer, long[]> copyStalledGroups(SegmentWriter writer) throws IOException {
    Map<Integer, long[]> locations = new TreeMap<>();
    for (int groupId : index.listGroupsEndingBefore(pool.findFirstOverdueSequence())) {
      Extent extent = index.getExtent(groupId);
      // A purge must erase the entries of retired segments.
      if (extent.firstSequence() > pool.getLastRetiredSequence()
          && extent.sizeBytes() <= MAX_GROUP_BYTES
          && 2 * extent.sizeBytes() <= pool.sumBytesAfter(extent.lastSequence())
          && writer.getEndOffset() < writer.getCapacityBytes()) {
        locations.put(groupId, copyEntries(groupId, extent, writer));
      }
    }
    return locations;
  }

  private long[] copyEntries(int groupId, Extent extent, SegmentWriter writer) throws IOException {
    EntryReader reader = new EntryReader(pool);
    long[] locations = new long[Math.toIntExact(extent.lastIndex() - extent.firstIndex() + 2)];
    for (int count = 0; count + 1 < locations.length; ) {
      long firstIndex = extent.firstIndex() + count;
      List<EntrySpans.Span> spans = index.findSpans(groupId, firstIndex, extent.lastIndex());
      List<Entry> entries = reader.readEntries(groupId, firstIndex, spans, READ_BYTES);
      checkState(!entries.isEmpty(), "Entry %s of group %s is missing", firstIndex, groupId);
      for (Entry entry : entries) {
        locations[count++] = writer.writeRecord(new Append(groupId, entry));
      }
    }
    locations[locations.length - 1] =
        Locations.createLocation(writer.getSegment().sequence(), writer.getEndOffset());
    return locations;
  }
}
