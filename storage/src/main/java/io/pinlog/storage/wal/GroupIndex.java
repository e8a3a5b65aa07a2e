package io.pinlog.storage.wal;

import static java.util.Objects.requireNonNull;

import io.pinlog.core.replica.RecoveredGroup;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.HardState;
import io.pinlog.raft.LogMetadata;
import io.pinlog.storage.wal.LogRecord.GroupState;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One group's durable state and the location of each of its entries.
 *
 * <p>During recovery the entries may start above the checkpoint: the missing ones were in deleted
 * segments, and the compaction that allowed the deletion comes later in the log.
 */
final class GroupIndex {
  /** All entries of a group that has any. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared, and owns its array.
  record Extent(long firstIndex, long[] locations, long lastSequence, long sizeBytes) {}

  private static final byte[] NO_DATA = new byte[0];

  /** Keyed by the first index with that term. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private final NavigableMap<Long, Entry> configurationEntries = new TreeMap<>();
  private HardState hardState = HardState.INITIAL;
  private Checkpoint checkpoint = Checkpoint.EMPTY;
  private long[] locations = new long[0];
  private int[] entrySizes = new int[0];
  private long firstIndex = 1;
  private int entryCount;

  void setHardState(HardState newHardState) {
    hardState = newHardState;
  }

  void appendEntry(Entry entry, long location) {
    long index = entry.index();
    if (index < firstIndex || index > firstIndex + entryCount) {
      discardEntries(index);
    } else if (index < firstIndex + entryCount) {
      entryCount = (int) (index - firstIndex);
      terms.tailMap(index).clear();
      configurationEntries.tailMap(index).clear();
    }
    if (entryCount == locations.length) {
      locations = Arrays.copyOf(locations, Math.max(16, 2 * entryCount));
      entrySizes = Arrays.copyOf(entrySizes, locations.length);
    }
    entrySizes[entryCount] =
        RecordCodec.PREFIX_BYTES + RecordCodec.MAX_FIELD_BYTES + entry.data().length;
    locations[entryCount++] = location;
    if (terms.isEmpty() || requireNonNull(terms.lastEntry()).getValue() != entry.term()) {
      terms.put(index, entry.term());
    }
    if (entry.type() == EntryType.CONFIGURATION) {
      configurationEntries.put(index, entry);
    }
  }

  void resetLog(Checkpoint newCheckpoint) {
    checkpoint = newCheckpoint;
    discardEntries(checkpoint.index() + 1);
  }

  void compactLog(Checkpoint newCheckpoint) {
    if (newCheckpoint.index() < checkpoint.index()) {
      return;
    }
    checkpoint = newCheckpoint;
    long discardedCount = checkpoint.index() + 1 - firstIndex;
    if (discardedCount >= entryCount) {
      discardEntries(checkpoint.index() + 1);
    } else if (discardedCount > 0) {
      locations = Arrays.copyOfRange(locations, (int) discardedCount, entryCount);
      entrySizes = Arrays.copyOfRange(entrySizes, (int) discardedCount, entryCount);
      entryCount = locations.length;
      firstIndex += discardedCount;
      terms.headMap(requireNonNull(terms.floorKey(firstIndex))).clear();
      configurationEntries.headMap(firstIndex).clear();
    }
  }

  /** Discards the entries if they do not follow the checkpoint, and returns whether it did. */
  boolean discardEntriesAfterGap() {
    boolean gapFound = firstIndex != checkpoint.index() + 1;
    if (gapFound) {
      resetLog(checkpoint);
    }
    return gapFound;
  }

  /** Returns the locations that exist from {@code fromIndex} to {@code toIndex}, inclusive. */
  long[] findLocations(long fromIndex, long toIndex) {
    if (fromIndex < firstIndex || fromIndex >= firstIndex + entryCount) {
      return new long[0];
    }
    return Arrays.copyOfRange(
        locations,
        (int) (fromIndex - firstIndex),
        (int) Math.min(entryCount, toIndex - firstIndex + 1));
  }

  /** Returns the sequence of the segment with the first entry, or the maximum if there is none. */
  long getOldestSequence() {
    return entryCount == 0 ? Long.MAX_VALUE : Locations.getSequence(locations[0]);
  }

  /** Returns the sequence of the segment with the last entry, or the maximum if there is none. */
  long getNewestSequence() {
    return entryCount == 0 ? Long.MAX_VALUE : Locations.getSequence(locations[entryCount - 1]);
  }

  Extent getExtent() {
    return new Extent(
        firstIndex,
        Arrays.copyOf(locations, entryCount),
        getNewestSequence(),
        Arrays.stream(entrySizes, 0, entryCount).asLongStream().sum());
  }

  void relocateEntries(long[] newLocations) {
    System.arraycopy(newLocations, 0, locations, 0, entryCount);
  }

  /** Returns the highest index that is stored in a segment before {@code sequence}. */
  long findLastIndexBefore(long sequence) {
    // No record is at offset 0, so the search always yields an insertion point.
    long segmentStart = Locations.createLocation(sequence, 0);
    int earlierCount = -Arrays.binarySearch(locations, 0, entryCount, segmentStart) - 1;
    return firstIndex + earlierCount - 1;
  }

  GroupState createStateRecord(int groupId) {
    return new GroupState(groupId, hardState, checkpoint);
  }

  RecoveredGroup createRecoveredGroup() {
    LogMetadata log = new LogMetadata(checkpoint);
    for (long index = firstIndex; index < firstIndex + entryCount; index++) {
      long term = requireNonNull(terms.floorEntry(index)).getValue();
      log.appendEntry(
          configurationEntries.getOrDefault(
              index, new Entry(index, term, EntryType.NO_OP, NO_DATA)));
    }
    return new RecoveredGroup(hardState, log);
  }

  private void discardEntries(long nextIndex) {
    firstIndex = nextIndex;
    entryCount = 0;
    locations = new long[0];
    entrySizes = new int[0];
    terms.clear();
    configurationEntries.clear();
  }
}
