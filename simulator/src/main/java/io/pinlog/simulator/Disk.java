package io.pinlog.simulator;

import io.pinlog.core.history.InMemoryHistoryStore;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A node's data directory: its log files, and its state machine stores by group ID.
 *
 * @param movedGroupIds the groups that have moved according to the node's possibly outdated map
 */
record Disk(
    SimulatedDirectory logDirectory,
    Map<Integer, InMemoryHistoryStore> stores,
    Set<Integer> movedGroupIds) {
  static Disk createEmpty() {
    return new Disk(new SimulatedDirectory(), new TreeMap<>(), new TreeSet<>());
  }

  Disk createBackup() {
    Disk backup =
        new Disk(logDirectory.copyDirectory(), new TreeMap<>(stores), new TreeSet<>(movedGroupIds));
    backup.discardUnflushedState();
    return backup;
  }

  /** Returns a disk with only the node file. */
  Disk copyWithoutReplicas() {
    return new Disk(new SimulatedDirectory(), new TreeMap<>(), new TreeSet<>(movedGroupIds));
  }

  boolean hasState(int groupId) {
    InMemoryHistoryStore store = stores.get(groupId);
    return store != null && !store.getDescriptor().isEmpty();
  }

  void discardUnflushedState() {
    stores.replaceAll((_, store) -> store.copyDurableState());
  }
}
