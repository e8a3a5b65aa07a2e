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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The state of every group after all synced records. Thread-safe; does no I/O under its lock. */
final class LogIndex {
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

  synchronized long[] findLocations(int groupId, long fromIndex, long toIndex) {
    GroupIndex group = groups.get(groupId);
    return group == null ? new long[0] : group.findLocations(fromIndex, toIndex);
  }

  /** Returns the sequence of the oldest segment with an entry, or the maximum if there is none. */
  synchronized long getOldestSequence() {
    return groups.values().stream()
        .mapToLong(GroupIndex::getOldestSequence)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns, by group ID, the highest index in the segments before {@code sequence}. */
  synchronized Map<Integer, Long> findLastIndexesBefore(long sequence) {
    Map<Integer, Long> indexes = new TreeMap<>();
    groups.forEach(
        (groupId, group) -> {
          if (group.getOldestSequence() < sequence) {
            indexes.put(groupId, group.findLastIndexBefore(sequence));
          }
        });
    return indexes;
  }

  /** Returns the groups whose entries all precede {@code sequence}, the oldest entries first. */
  synchronized List<Integer> listGroupsEndingBefore(long sequence) {
    return groups.entrySet().stream()
        .filter(group -> group.getValue().getNewestSequence() < sequence)
        .sorted(Comparator.comparingLong(group -> group.getValue().getOldestSequence()))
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
