package io.pinlog.simulator.cluster;

import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine: its disk, its running process if any, and its current slowdowns. */
final class Node {
  final long nodeId;
  Disk disk = Disk.createEmpty();
  @Nullable NodeProcess process;

  /** Whether the disk was wiped. The machine then continues as another node with a new ID. */
  boolean wiped;

  /** The groups for which a restored disk had no state. Cleared once the node is repaired. */
  final Set<Integer> lostGroupIds = new HashSet<>();

  /** The groups whose store was deleted, but not their log. Cleared likewise. */
  final Set<Integer> deletedStoreGroupIds = new HashSet<>();

  /** Whether a store has ever had a bit flipped. No other node's store may be found corrupt. */
  boolean storeBitFlipped;

  final RestartChecker restartChecker;

  long clockOffsetMs;
  long pausedUntilMs;
  long congestedUntilMs;
  long diskStalledUntilMs;
  long logDelayMs;
  long stateMachineStalledUntilMs;

  private final Cluster cluster;
  private boolean powerFailing;

  Node(Cluster cluster, long nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    restartChecker = new RestartChecker(cluster, this);
  }

  /** Starts a process unless one is running. The start fails if the disk does. */
  void startProcess() {
    if (process == null && !wiped) {
      cluster.scheduler.writeTrace(() -> "node " + nodeId + " starts");
      try {
        NodeProcess started = new NodeProcess(cluster, this);
        process = started.isRunning() ? started : null;
      } catch (IOException e) {
        onFatalError(e);
      }
    }
  }

  /** Stops the process after {@code operationCount} more disk operations, or after 100 ms. */
  void scheduleStop(int operationCount, boolean powerFailure) {
    NodeProcess target = process;
    if (target != null) {
      powerFailing |= powerFailure;
      disk.logDirectory().remainingOperations =
          Math.min(operationCount, disk.logDirectory().remainingOperations);
      cluster.scheduler.scheduleTask(
          100,
          () -> {
            if (target.isRunning()) {
              stopProcess(powerFailing);
            }
          });
    }
  }

  /** Stores the restart tokens that the process has obtained, and stops it. */
  void stopGracefully() {
    if (process != null) {
      disk.restartTokens().clear();
      disk.restartTokens().putAll(process.host.sealReplicas());
      restartChecker.onSealed();
      stopProcess(/* powerFailure= */ false);
    }
  }

  void stopProcess(boolean powerFailure) {
    cluster.scheduler.writeTrace(() -> "node " + nodeId + " stops, powerFailure=" + powerFailure);
    if (process != null) {
      process.markStopped();
      process = null;
    }
    powerFailing = false;
    disk.logDirectory().remainingOperations = Long.MAX_VALUE;
    disk.logDirectory().syncFailing = false;
    if (powerFailure) {
      disk.losePower(cluster.scheduler, cluster.coverage);
    }
  }

  /** Stops the process and replaces the disk with a copy of {@code backup}. */
  void restoreDisk(Disk backup) {
    stopProcess(/* powerFailure= */ false);
    disk = backup.createBackup();
    cluster.groups.stream()
        .map(group -> group.groupId)
        .filter(groupId -> !disk.hasState(groupId))
        .forEach(lostGroupIds::add);
  }

  /** Returns whether faults can have removed both the store and the log of the group. */
  boolean hasLostReplica(int groupId) {
    return lostGroupIds.contains(groupId)
        || (deletedStoreGroupIds.contains(groupId) && cluster.corruptedNodeIds.contains(nodeId));
  }

  void onFatalError(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof SimulatedDirectory.InjectedException) {
        cluster.coverage.incrementCount(Path.STOPPED_ON_IO_ERROR);
        // The kernel may drop the dirty pages after a failed fsync.
        stopProcess(powerFailing || disk.logDirectory().syncFailing);
        return;
      }
    }
    cluster.reportFailure(error);
  }

  /** Returns whether the node has an open replica whose status satisfies {@code condition}. */
  boolean matchesStatus(int groupId, Predicate<ReplicaStatus> condition) {
    ReplicaStatus status = findStatus(groupId);
    return status != null && condition.test(status);
  }

  @Nullable ReplicaStatus findStatus(int groupId) {
    NodeProcess.LocalReplica local = findReplica(groupId);
    return local == null ? null : local.replica().getStatus();
  }

  NodeProcess.@Nullable LocalReplica findReplica(int groupId) {
    return process == null ? null : process.replicas.get(groupId);
  }
}
