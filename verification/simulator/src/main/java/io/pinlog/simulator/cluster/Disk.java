package io.pinlog.simulator.cluster;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.raft.RestartToken;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A node's data directory: its log files, and its state machine stores by group ID.
 *
 * @param movedGroupIds the groups that have moved according to the node's possibly outdated map
 * @param splitMap the part of that map that describes splits
 * @param heldGroupIds the groups whose state the node has had, and has not given up
 * @param restartTokens what the last graceful stop has stored, by group ID
 */
record Disk(
    SimulatedDirectory logDirectory,
    Map<Integer, SimulatedDirectory> stores,
    Set<Integer> movedGroupIds,
    AtomicReference<ClusterMap> splitMap,
    Set<Integer> heldGroupIds,
    Map<Integer, RestartToken> restartTokens) {
  static Disk createEmpty() {
    return new Disk(
        new SimulatedDirectory(),
        new TreeMap<>(),
        new TreeSet<>(),
        new AtomicReference<>(ClusterMap.getDefaultInstance()),
        new TreeSet<>(),
        new TreeMap<>());
  }

  Disk createBackup() {
    Disk backup = copyNodeFile(logDirectory.copyDirectory());
    stores.forEach(
        (groupId, store) ->
            backup.stores.put(groupId, store.copyDirectory().shareDevice(backup.logDirectory)));
    return backup;
  }

  /** Returns a disk with only the node file. */
  Disk copyWithoutReplicas() {
    return copyNodeFile(new SimulatedDirectory());
  }

  private Disk copyNodeFile(SimulatedDirectory log) {
    return new Disk(
        log,
        new TreeMap<>(),
        new TreeSet<>(movedGroupIds),
        new AtomicReference<>(splitMap.get()),
        new TreeSet<>(heldGroupIds),
        new TreeMap<>(restartTokens));
  }

  boolean hasState(int groupId) {
    SimulatedDirectory store = stores.get(groupId);
    return store != null
        && !NodeStores.openPassiveStore(store.copyDirectory()).getDescriptor().isEmpty();
  }

  SimulatedDirectory getStoreDirectory(int groupId) {
    return stores.computeIfAbsent(groupId, _ -> new SimulatedDirectory().shareDevice(logDirectory));
  }

  void losePower(Scheduler scheduler, Coverage coverage) {
    logDirectory.losePower(scheduler, coverage);
    stores.values().forEach(store -> store.losePower(scheduler, coverage));
  }

  ClusterMap getSplitMap() {
    return Objects.requireNonNull(splitMap.get());
  }
}
