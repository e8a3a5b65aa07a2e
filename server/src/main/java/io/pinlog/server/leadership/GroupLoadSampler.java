package io.pinlog.server.leadership;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.placement.NodeObservation;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;

/** Measures the load of one replica, and how far it lags in applying entries. Not thread-safe. */
final class GroupLoadSampler {
  private static final long SAMPLE_MILLIS = 500;

  private long sampleMillis;
  private long sampledIndex;
  private long sampledBytes;
  private boolean sampling;
  private long entriesPerSecond = NodeObservation.UNKNOWN_RATE;
  private long bytesPerSecond;
  private long awaitedIndex;
  private long awaitedIndexMillis;

  /** Rates fall slowly, so that a stall does not hide a load. */
  HostedGroup sampleGroup(
      GroupInfo info,
      ReplicaStatus status,
      long acceptedBytes,
      long standbyLagMillis,
      long nowMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (status.leaderId() == 0 || status.recovering()) {
      sampling = false;
      entriesPerSecond = NodeObservation.UNKNOWN_RATE;
    } else if (!sampling || elapsedMillis >= SAMPLE_MILLIS) {
      if (sampling) {
        entriesPerSecond =
            Math.max(
                Math.max(0, entriesPerSecond) * 3 / 4,
                (status.lastIndex() - sampledIndex) * 1_000 / elapsedMillis);
        bytesPerSecond =
            Math.max(
                bytesPerSecond * 3 / 4, (acceptedBytes - sampledBytes) * 1_000 / elapsedMillis);
      }
      sampling = true;
      sampleMillis = nowMillis;
      sampledIndex = status.lastIndex();
      sampledBytes = acceptedBytes;
    }
    return new HostedGroup(info, status, entriesPerSecond, bytesPerSecond, standbyLagMillis);
  }

  /** Returns how long a committed entry has waited to be applied. */
  long sampleApplyLagMillis(ReplicaStatus status, long nowMillis) {
    if (status.appliedIndex() >= Math.min(awaitedIndex, status.commitIndex())) {
      awaitedIndex = status.commitIndex();
      awaitedIndexMillis = nowMillis;
    }
    return nowMillis - awaitedIndexMillis;
  }
}
