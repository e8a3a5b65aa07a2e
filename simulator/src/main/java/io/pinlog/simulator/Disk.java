package io.pinlog.simulator;

import io.pinlog.core.history.InMemoryHistoryStore;
import java.util.Map;
import java.util.TreeMap;

/** A node's data directory: its log files, and its state machine stores by group ID. */
record Disk(SimulatedDirectory logDirectory, Map<Integer, InMemoryHistoryStore> stores) {
  static Disk createEmpty() {
    return new Disk(new SimulatedDirectory(), new TreeMap<>());
  }

  Disk createBackup() {
    Disk backup = new Disk(logDirectory.copyDirectory(), new TreeMap<>(stores));
    backup.discardUnflushedState();
    return backup;
  }

  void discardUnflushedState() {
    stores.replaceAll((_, store) -> store.copyDurableState());
  }
}
