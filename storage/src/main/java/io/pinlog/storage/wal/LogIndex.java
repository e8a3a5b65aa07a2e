package io.pinlog.storage.wal;

import static java.util.Objects.requireNonNull;

import io.pinlog.core.replica.RecoveredGroup;
import io.pinlog.storage.wal.LogRecord.Append;
import io.pinlog.storage.wal.LogRecord.Compact;
import io.pinlog.storage.wal.LogRecord.DeleteGroup;
import io.pinlog.storage.wal.LogRecord.GroupState;
import io.pinlog.storage.wal.LogRecord.Reset;
import io.pinlog.storage.wal.LogRecord.SaveHardState;
import io.pinlog.storage.wal.LogRecord.SyncMarker;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The state of every group after all synced records. Thread-safe; does no I/O under its lock. */
final class LogIndex {
  private static final int MAX_SPANS_PER_READ = 1_024;
  private static final int OLD_SPAN_BYTES_PER_GROUP = 256 << 10;

  private final Map<Integer, GroupIndex> groups = new TreeMap<>();

  synchronized void applyRecords(List<LogRecord> records, long[] locations) {
    for (int i = 0; i < locations.length; i++) {
      applyRecord(records.get(i), locations[i]);
    }
  }

  synchronized void applyRecord(LogRecord record, long location) {
    switch (record) {
      case SyncMarker _ -> {}
      case GroupState state -> {
        getOrCreateGroup(state.groupId()).setHardState(state.hardState());
        getOrCreateGroup(state.groupId()).compactLog(state.checkpoint());
      }
      case Append append ->
          getOrCreateGroup(append.groupId()).appendEntry(append.entry(), location);
      case SaveHardState save -> getOrCreateGroup(save.groupId()).setHardState(save.hardState());
      case Compact compact -> getOrCreateGroup(compact.groupId()).compactLog(compact.checkpoint());
      case Reset reset -> getOrCreateGroup(reset.groupId()).resetLog(reset.checkpoint());
      case DeleteGroup delete -> groups.remove(delete.groupId());
    }
  }

  /** Ends recovery. Returns a record for each group whose first entries are missing. */
  synchronized List<Reset> discardEntriesAfterGaps() {
    List<Reset> resets = new ArrayList<>();
    groups.forEach(
        (groupId, group) -> {
          if (group.discardEntriesAfterGap()) {
            resets.add(new Reset(groupId, group.createStateRecord(groupId).checkpoint()));
          }
        });
    return resets;
  }

  synchronized Map<Integer, RecoveredGroup> createRecoveredGroups() {
    Map<Integer, RecoveredGroup> recovered = new TreeMap<>();
    groups.forEach((groupId, group) -> recovered.put(groupId, group.createRecoveredGroup()));
    return recovered;
  }

  synchronized List<GroupState> createStateRecords() {
    return groups.entrySet().stream()
        .map(group -> group.getValue().createStateRecord(group.getKey()))
        .toList();
  }

  /** Returns spans that cover a prefix of the range, or none if its start is not in the log. */
  synchronized List<EntrySpans.Span> findSpans(int groupId, long fromIndex, long toIndex) {
    GroupIndex group = groups.get(groupId);
    return group == null
        ? List.of()
        : group.getSpans().findSpans(fromIndex, toIndex, MAX_SPANS_PER_READ);
  }

  /** Bounds the memory for the segments before {@code sequence}, whatever the number of groups. */
  synchronized void joinSpansBefore(long sequence) {
    long spanBytes = (long) OLD_SPAN_BYTES_PER_GROUP * groups.size();
    groups.values().forEach(group -> group.getSpans().joinSpans(sequence, spanBytes));
  }

  synchronized int countSpans() {
    return groups.values().stream().mapToInt(group -> group.getSpans().getSpanCount()).sum();
  }

  /** Returns whether the log has the group's entry after {@code index}, or will have it. */
  synchronized boolean continuesFrom(int groupId, long index) {
    GroupIndex group = groups.get(groupId);
    return group != null && group.getCheckpointIndex() <= index;
  }

  synchronized void writeGroups(DataOutputStream output) throws IOException {
    for (Map.Entry<Integer, GroupIndex> group : groups.entrySet()) {
      output.writeInt(group.getKey());
      group.getValue().writeGroup(output);
    }
  }

  /**
   * Reads what {@link #writeGroups} wrote, except for the segments before {@code firstSequence}.
   */
  synchronized void readGroups(ByteBuffer input, long firstSequence) {
    while (input.hasRemaining()) {
      groups.put(input.getInt(), GroupIndex.readGroup(input));
    }
    groups.values().forEach(group -> group.discardSegmentsBefore(firstSequence));
  }

  /** Returns the sequence of the oldest segment with an entry, or the maximum if there is none. */
  synchronized long getOldestSequence() {
    return groups.values().stream()
        .mapToLong(group -> group.getSpans().getOldestSequence())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns, by group ID, the highest index in the segments before {@code sequence}. */
  synchronized Map<Integer, Long> findLastIndexesBefore(long sequence) {
    Map<Integer, Long> indexes = new TreeMap<>();
    groups.forEach(
        (groupId, group) -> {
          if (group.getSpans().getOldestSequence() < sequence) {
            indexes.put(groupId, group.getSpans().findLastIndexBefore(sequence));
          }
        });
    return indexes;
  }

  /** Returns the groups whose entries all precede {@code sequence}, the oldest entries first. */
  synchronized List<Integer> listGroupsEndingBefore(long sequence) {
    return groups.entrySet().stream()
        .filter(group -> group.getValue().getSpans().getNewestSequence() < sequence)
        .sorted(Comparator.comparingLong(group -> group.getValue().getSpans().getOldestSequence()))
        .map(Map.Entry::getKey)
        .toList();
  }

  synchronized GroupIndex.Extent getExtent(int groupId) {
    return requireNonNull(groups.get(groupId)).getExtent();
  }

  /** Records where all entries of the group have been copied to. */
  synchronized void relocateEntries(int groupId, long[] locations) {
    requireNonNull(groups.get(groupId)).relocateEntries(locations);
  }

  private GroupIndex getOrCreateGroup(int groupId) {
    return groups.computeIfAbsent(groupId, _ -> new GroupIndex());
  }
}
