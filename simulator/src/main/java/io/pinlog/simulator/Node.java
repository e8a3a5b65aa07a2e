package io.pinlog.simulator;

import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.simulator.Coverage.Path;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine: its disk, its running process if any, and its current slowdowns. */
final class Node {
  final long nodeId;
  Disk disk = Disk.createEmpty();
  @Nullable NodeProcess process;

  /** Whether the disk was wiped. The machine then continues as another node with a new ID. */
  boolean wiped;

  /** Whether a restore or the loss of a store may have left a voter without any state. */
  boolean stateLost;

  long clockOffsetMillis;
  long pausedUntilMillis;
  long congestedUntilMillis;
  long diskStalledUntilMillis;
  long stateMachineStalledUntilMillis;

  private final Cluster cluster;
  private boolean powerFailing;

  Node(Cluster cluster, long nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
  }

  /** Starts a process unless one is running. The start fails if the disk does. */
  void startProcess() {
    if (process == null && !wiped) {
      cluster.scheduler.writeTrace(() -> "node " + nodeId + " starts");
      try {
        process = new NodeProcess(cluster, this);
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

  void stopProcess(boolean powerFailure) {
    cluster.scheduler.writeTrace(() -> "node " + nodeId + " stops, powerFailure=" + powerFailure);
    if (process != null) {
      process.markStopped();
      process = null;
    }
    powerFailing = false;
    disk.discardUnflushedState();
    disk.logDirectory().remainingOperations = Long.MAX_VALUE;
    disk.logDirectory().syncFailing = false;
    if (powerFailure) {
      disk.logDirectory().losePower(cluster.scheduler, cluster.coverage);
    }
  }

  /** Stops the process and replaces the disk with a copy of {@code backup}. */
  void restoreDisk(Disk backup) {
    stopProcess(/* powerFailure= */ false);
    disk = backup.createBackup();
    stateLost = true;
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
