package io.pinlog.storage.wal;

import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.HardState;

/** One operation in a segment. Recovery repeats the operations in order. */
sealed interface LogRecord {
  /** States that every earlier byte of the segment is durable. Starts each batch. */
  record SyncMarker(long salt) implements LogRecord {}

  /** Repeats a group's state at the start of a segment, so that older segments can be deleted. */
  record GroupState(int groupId, HardState hardState, Checkpoint checkpoint) implements LogRecord {}

  record Append(int groupId, Entry entry) implements LogRecord {}

  record SaveHardState(int groupId, HardState hardState) implements LogRecord {}

  record Compact(int groupId, Checkpoint checkpoint) implements LogRecord {}

  record Reset(int groupId, Checkpoint checkpoint) implements LogRecord {}

  record DeleteGroup(int groupId) implements LogRecord {}
}
