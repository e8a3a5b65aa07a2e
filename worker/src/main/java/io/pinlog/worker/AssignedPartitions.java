package io.pinlog.worker;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.schedule.ScheduleRunner;
import io.pinlog.worker.task.StreamSweeper;
import io.pinlog.worker.task.TaskScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The partitions that the node leads, and the background work of each. Thread-safe. */
final class AssignedPartitions {
  record Entry(
      OwnedPartition partition,
      TaskScanner scanner,
      StreamSweeper sweeper,
      ScheduleRunner schedules) {}

  private volatile Assignment assignment = Assignment.getDefaultInstance();
  private volatile List<Entry> entries = List.of();

  /** Revokes the partitions that {@code next} lacks, and starts its new ones. */
  synchronized void applyAssignment(Assignment next, Function<LedGroup, Entry> entryFactory) {
    List<Entry> previous = entries;
    List<Entry> current = new ArrayList<>();
    for (LedGroup group : next.getGroupsList()) {
      if (group.getGroupId() != Protocol.METADATA_GROUP_ID) {
        Entry entry =
            previous.stream()
                .filter(candidate -> candidate.partition().isSameLeadership(group))
                .findAny()
                .orElseGet(() -> entryFactory.apply(group));
        entry.partition().updateGroup(group);
        current.add(entry);
      }
    }
    assignment = next;
    entries = List.copyOf(current);
    for (Entry entry : previous) {
      if (!current.contains(entry)) {
        entry.partition().revoke();
      }
    }
    for (Entry entry : current) {
      if (!previous.contains(entry)) {
        entry.partition().startReconciling();
        entry.scanner().startScanning();
        entry.sweeper().startSweeping();
      }
    }
  }

  Assignment getAssignment() {
    return assignment;
  }

  List<OwnedPartition> listPartitions() {
    return entries.stream().map(Entry::partition).toList();
  }

  Optional<Entry> findEntry(int groupId) {
    for (Entry entry : entries) {
      if (entry.partition().getGroupId() == groupId) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  OwnedPartition getPartition(int groupId) {
    return getEntry(groupId).partition();
  }

  Entry getEntry(int groupId) {
    return findEntry(groupId)
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.NOT_LEADER,
                    "Partition " + groupId + " is not assigned to this worker"));
  }

  OwnedPartition getPartitionOfSlot(int slot) {
    for (Entry entry : entries) {
      if (Slots.containsSlot(entry.partition().getSlots(), slot)) {
        return entry.partition();
      }
    }
    throw new PinlogException(
        ErrorCode.NOT_LEADER, "Slot " + slot + " is not assigned to this worker");
  }
}
