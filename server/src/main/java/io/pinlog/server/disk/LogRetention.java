package io.pinlog.server.disk;

import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.api.v1.PeerIndexes;
import io.pinlog.core.replica.host.ReplicaHost;
import io.pinlog.storage.wal.SegmentedLog;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Lets the log grow for replicas that are down or behind, as far as the free space allows. Leaders
 * know which entries are needed, and tell their followers in the heartbeats.
 */
public final class LogRetention {
  public static final Duration INTERVAL = Duration.ofSeconds(1);
  public static final String RETENTION_PROPERTY = "pinlog.wal.retentionBytes";

  /** Bounds the open files, at 32 MiB each, and the index, at about 100 bytes per MiB. */
  private static final long DEFAULT_MAX_BYTES = 64L << 30;

  /** The stores grow by as much as the log, and their merges need space too. */
  private static final int SPACE_DIVISOR = 4;

  private final SegmentedLog log;
  private final ReplicaHost host;
  private final DiskMonitor disk;
  private final Supplier<Map<Long, PeerHeartbeat>> heartbeatReader;

  /** An explicit retention size is also the limit, unless that is set too. */
  private final long maxBytes =
      Long.getLong(
          "pinlog.wal.maxRetentionBytes", Long.getLong(RETENTION_PROPERTY, DEFAULT_MAX_BYTES));

  private volatile PeerIndexes peerIndexes = PeerIndexes.getDefaultInstance();

  public LogRetention(
      SegmentedLog log,
      ReplicaHost host,
      DiskMonitor disk,
      Supplier<Map<Long, PeerHeartbeat>> heartbeatReader) {
    this.log = log;
    this.host = host;
    this.disk = disk;
    this.heartbeatReader = heartbeatReader;
    updateLimit();
  }

  /** Returns this node's part of a heartbeat. Thread-safe. */
  public PeerIndexes getPeerIndexes() {
    return peerIndexes;
  }

  /** Runs on the event loop, once in each {@link #INTERVAL}. */
  public void updateRetention() {
    updateLimit();
    heartbeatReader
        .get()
        .forEach(
            (peerId, heartbeat) -> {
              // A new connection has no heartbeat yet.
              if (heartbeat.hasDisk()) {
                host.adoptPeerIndexes(
                    peerId,
                    heartbeat.hasPeerIndexes() ? heartbeat.getPeerIndexes().getIndexesMap() : null);
              }
            });
    peerIndexes = PeerIndexes.newBuilder().putAllIndexes(host.getPeerIndexes()).build();
  }

  private void updateLimit() {
    DiskStatus status = disk.getStatus();
    long availableBytes = log.getSizeBytes() + status.getFreeBytes() - status.getReserveBytes();
    log.setMaxRetentionBytes(Math.min(maxBytes, availableBytes / SPACE_DIVISOR));
  }
}
