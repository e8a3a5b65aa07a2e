package io.pinlog.server.leadership;

import io.pinlog.api.v1.DiskStatus;
import java.util.List;

/** The part of a node's delay that any leader would have, because most disks are as slow. */
final class CommonDiskDelay {
  private CommonDiskDelay() {}

  /** A commit waits for the sync in progress, and then for its own. */
  static long estimateCommitMs(DiskStatus own, List<DiskStatus> peers) {
    long[] peerMs = peers.stream().mapToLong(DiskStatus::getSyncLatencyMs).sorted().toArray();
    return peerMs.length == 0
        ? 0
        : 2 * Math.min(own.getSyncLatencyMs(), peerMs[(peerMs.length - 1) / 2]);
  }
}
