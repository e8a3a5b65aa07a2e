package io.pinlog.server.backup;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HoldRequest;
import io.pinlog.api.v1.HoldResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.partition.CutHold;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.server.group.GroupRuntime;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The holds of the backups that are choosing a cut or uploading its tail. A hold keeps memtables
 * and replaced runs, so it expires soon after its command has died. Thread-safe; blocks.
 */
final class CutHolds {
  private static final Duration CHOICE_TIMEOUT = Duration.ofSeconds(15);

  /** A tail's upload may wait for those of the node's other partitions. */
  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(2);

  private record Key(int groupId, long holdId) {}

  /** The lock covers the other fields, and each use of a view. */
  private static final class Lease {
    final ReentrantLock lock = new ReentrantLock();
    final CutHold hold;
    final long term;
    @Nullable HistoryView selected;
    long deadlineNanos = System.nanoTime() + CHOICE_TIMEOUT.toNanos();

    Lease(CutHold hold, long term) {
      this.hold = hold;
      this.term = term;
    }
  }

  private final Map<Key, Lease> leases = new ConcurrentHashMap<>();

  /** Must follow a read barrier, so that the hold has every acknowledged commit. */
  HoldResponse runStep(GroupRuntime group, Request request) {
    HoldRequest step = request.getBackupRequest().getHold();
    Key key = new Key(group.getGroupId(), step.getHoldId());
    if (step.getStep() == HoldRequest.Step.OPEN) {
      PartitionStateMachine machine = BackupService.getStateMachine(group);
      leases.computeIfAbsent(
          key, _ -> new Lease(machine.getBackups().openHold(), group.getStatus().term()));
      // A later split invalidates the hold.
      Slots.checkPartitionSlots(machine.getSlots(), request.getPartitionSlots());
    }
    return useLease(
        key,
        lease ->
            switch (step.getStep()) {
              case OPEN, POLL, SEAL -> describeCommits(group, lease, step.getStep());
              case SELECT -> {
                lease.selected = lease.hold.selectView(step.getLogIndex());
                yield HoldResponse.newBuilder()
                    .setPartition(CutHold.describeView(lease.selected))
                    .build();
              }
              case RELEASE, UNRECOGNIZED -> {
                releaseLease(key, lease);
                yield HoldResponse.getDefaultInstance();
              }
            });
  }

  <T> T useSelectedView(Request upload, Function<HistoryView, T> reader) {
    Key key = new Key(upload.getGroupId(), upload.getBackupRequest().getUpload().getHoldId());
    return useLease(
        key,
        lease -> {
          if (lease.selected == null) {
            throw createLossError(key);
          }
          return reader.apply(lease.selected);
        });
  }

  void releaseExpiredHolds() {
    leases.forEach(
        (key, lease) -> {
          if (lease.lock.tryLock()) {
            try {
              if (System.nanoTime() - lease.deadlineNanos > 0) {
                releaseLease(key, lease);
              }
            } finally {
              lease.lock.unlock();
            }
          }
        });
  }

  /** No request may be running. */
  void close() {
    leases.forEach(this::releaseLease);
  }

  /** The cut relies on commits that were visible to clients, which only one leader's are. */
  private static HoldResponse describeCommits(
      GroupRuntime group, Lease lease, HoldRequest.Step step) {
    if (group.getStatus().term() != lease.term || lease.selected != null) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "The hold of partition " + group.getGroupId() + " is outdated");
    }
    return lease.hold.describeCommits(step == HoldRequest.Step.SEAL);
  }

  private <T> T useLease(Key key, Function<Lease, T> action) {
    Lease lease = leases.get(key);
    if (lease == null) {
      throw createLossError(key);
    }
    lease.lock.lock();
    try {
      if (!lease.equals(leases.get(key))) {
        throw createLossError(key);
      }
      return action.apply(lease);
    } finally {
      lease.deadlineNanos =
          System.nanoTime() + (lease.selected == null ? CHOICE_TIMEOUT : UPLOAD_TIMEOUT).toNanos();
      lease.lock.unlock();
    }
  }

  private void releaseLease(Key key, Lease lease) {
    leases.remove(key);
    lease.hold.close();
  }

  private static PinlogException createLossError(Key key) {
    return new PinlogException(
        ErrorCode.NOT_FOUND, "The leader of partition " + key.groupId() + " lacks the hold");
  }
}
