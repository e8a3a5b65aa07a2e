package io.pinlog.server.leadership;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.placement.NodeObservation;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;

/** Measures the load of one replica, and how far it lags in applying entries. Not thread-safe. */
final class GroupLoadSampler {
  private static final long SAMPLE_MS = 500;

  private long sampleMs;
  private long sampledIndex;
  private long sampledBytes;
  private boolean sampling;
  private long entriesPerSecond = NodeObservation.UNKNOWN_RATE;
  private long bytesPerSecond;
  private long awaitedIndex;
  private long awaitedIndexMs;

  /** Rates fall slowly, so that a stall does not hide a load. */
  HostedGroup sampleGroup(
      GroupInfo info, ReplicaStatus status, long acceptedBytes, long standbyLagMs, long nowMs) {
    long elapsedMs = nowMs - sampleMs;
    if (status.leaderId() == 0 || status.recovering()) {
      sampling = false;
      entriesPerSecond = NodeObservation.UNKNOWN_RATE;
    } else if (!sampling || elapsedMs >= SAMPLE_MS) {
      if (sampling) {
        entriesPerSecond =
            Math.max(
                Math.max(0, entriesPerSecond) * 3 / 4,
                (status.lastIndex() - sampledIndex) * 1_000 / elapsedMs);
        bytesPerSecond =
            Math.max(bytesPerSecond * 3 / 4, (acceptedBytes - sampledBytes) * 1_000 / elapsedMs);
      }
      sampling = true;
      sampleMs = nowMs;
      sampledIndex = status.lastIndex();
      sampledBytes = acceptedBytes;
    }
    return new HostedGroup(info, status, entriesPerSecond, bytesPerSecond, standbyLagMs);
  }

  /** Returns how long a committed entry has waited to be applied. */
  long sampleApplyLagMs(ReplicaStatus status, long nowMs) {
    if (status.appliedIndex() >= Math.min(awaitedIndex, status.commitIndex())) {
      awaitedIndex = status.commitIndex();
      awaitedIndexMs = nowMs;
    }
    return nowMs - awaitedIndexMs;
  }
}
