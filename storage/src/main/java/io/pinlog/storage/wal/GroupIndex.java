package io.pinlog.storage.wal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.pinlog.core.replica.RecoveredGroup;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.HardState;
import io.pinlog.raft.LogMetadata;
import io.pinlog.storage.wal.LogRecord.GroupState;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One group's durable state and the locations of its entries.
 *
 * <p>During recovery the entries may start above the checkpoint: the missing ones were in deleted
 * segments, and the compaction that allowed the deletion comes later in the log.
 */
final class GroupIndex {
  /** All entries of a group that has any. */
  record Extent(
      long firstIndex, long lastIndex, long firstSequence, long lastSequence, long sizeBytes) {}

  private static final byte[] NO_DATA = new byte[0];

  /** Keyed by the first index with that term. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private final NavigableMap<Long, Entry> configurationEntries = new TreeMap<>();
  private HardState hardState = HardState.INITIAL;
  private Checkpoint checkpoint = Checkpoint.EMPTY;
  private EntrySpans spans = new EntrySpans(1);

  EntrySpans getSpans() {
    return spans;
  }

  long getCheckpointIndex() {
    return checkpoint.index();
  }

  void setHardState(HardState newHardState) {
    hardState = newHardState;
  }

  void appendEntry(Entry entry, long location) {
    long index = entry.index();
    if (index <= spans.getFirstIndex() || index > spans.getNextIndex()) {
      discardEntries(index);
    } else if (index < spans.getNextIndex()) {
      spans.discardSuffix(index);
      terms.tailMap(index).clear();
      configurationEntries.tailMap(index).clear();
    }
    spans.addEntry(
        location, RecordCodec.PREFIX_BYTES + RecordCodec.MAX_FIELD_BYTES + entry.data().length);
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
    if (newCheckpoint.index() >= checkpoint.index()) {
      checkpoint = newCheckpoint;
      discardEntriesBefore(checkpoint.index() + 1);
    }
  }

  /** Forgets the entries of the segments before {@code sequence}, which have been deleted. */
  void discardSegmentsBefore(long sequence) {
    if (spans.getNewestSequence() < sequence) {
      resetLog(checkpoint);
    } else if (spans.getOldestSequence() < sequence) {
      discardEntriesBefore(spans.findLastIndexBefore(sequence) + 1);
    }
  }

  /** Discards the entries if they do not follow the checkpoint, and returns whether it did. */
  boolean discardEntriesAfterGap() {
    boolean gapFound = spans.getFirstIndex() != checkpoint.index() + 1;
    if (gapFound) {
      resetLog(checkpoint);
    }
    return gapFound;
  }

  Extent getExtent() {
    return new Extent(
        spans.getFirstIndex(),
        spans.getNextIndex() - 1,
        spans.getOldestSequence(),
        spans.getNewestSequence(),
        spans.sumSizes());
  }

  /** {@code locations} are those of adjacent copies of all entries, and then their end. */
  void relocateEntries(long[] locations) {
    spans = new EntrySpans(spans.getFirstIndex());
    for (int i = 0; i + 1 < locations.length; i++) {
      spans.addEntry(locations[i], locations[i + 1] - locations[i]);
    }
  }

  GroupState createStateRecord(int groupId) {
    return new GroupState(groupId, hardState, checkpoint);
  }

  RecoveredGroup createRecoveredGroup() {
    LogMetadata log = new LogMetadata(checkpoint);
    for (long index = spans.getFirstIndex(); index < spans.getNextIndex(); ) {
      long term = requireNonNull(terms.floorEntry(index)).getValue();
      log.appendEntry(
          configurationEntries.getOrDefault(
              index, new Entry(index, term, EntryType.NO_OP, NO_DATA)));
      index =
          Math.min(
              requireNonNullElse(terms.higherKey(index), spans.getNextIndex()),
              requireNonNullElse(configurationEntries.higherKey(index), spans.getNextIndex()));
      log.extendLastTerm(index - 1);
    }
    return new RecoveredGroup(hardState, log);
  }

  /** Writes the group's part of an {@link IndexSnapshot}. */
  void writeGroup(DataOutput output) throws IOException {
    output.writeLong(hardState.term());
    output.writeLong(hardState.votedFor());
    output.writeLong(hardState.votedForNonce());
    writeBytes(checkpoint.toBytes(), output);
    spans.writeSpans(output);
    output.writeInt(terms.size());
    for (Map.Entry<Long, Long> term : terms.entrySet()) {
      output.writeLong(term.getKey());
      output.writeLong(term.getValue());
    }
    output.writeInt(configurationEntries.size());
    for (Entry entry : configurationEntries.values()) {
      output.writeLong(entry.index());
      output.writeLong(entry.term());
      writeBytes(entry.data(), output);
    }
  }

  static GroupIndex readGroup(ByteBuffer input) {
    GroupIndex group = new GroupIndex();
    group.hardState = new HardState(input.getLong(), input.getLong(), input.getLong());
    group.checkpoint = Checkpoint.fromBytes(readBytes(input));
    group.spans = EntrySpans.readSpans(input);
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      group.terms.put(input.getLong(), input.getLong());
    }
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      Entry entry =
          new Entry(input.getLong(), input.getLong(), EntryType.CONFIGURATION, readBytes(input));
      group.configurationEntries.put(entry.index(), entry);
    }
    return group;
  }

  private void discardEntriesBefore(long index) {
    if (index >= spans.getNextIndex()) {
      discardEntries(index);
    } else if (index > spans.getFirstIndex()) {
      spans.discardPrefix(index);
      terms.headMap(requireNonNull(terms.floorKey(index))).clear();
      configurationEntries.headMap(index).clear();
    }
  }

  private void discardEntries(long nextIndex) {
    spans = new EntrySpans(nextIndex);
    terms.clear();
    configurationEntries.clear();
  }

  private static void writeBytes(byte[] bytes, DataOutput output) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[input.getInt()];
    input.get(bytes);
    return bytes;
  }
}
