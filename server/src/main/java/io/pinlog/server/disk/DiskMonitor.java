package io.pinlog.server.disk;

import io.pinlog.api.v1.DiskStatus;
import io.pinlog.storage.wal.DiskDirectory;
import io.pinlog.storage.wal.LogDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks the disk of a data directory. Each update method has one calling thread. */
public final class DiskMonitor {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long MIN_RESERVE_BYTES = 64L << 20;
  private static final long MAX_RESERVE_BYTES = 1L << 30;
  private static final int PROBE_BYTES = 512;

  private record Space(long freeBytes, long reserveBytes, boolean full) {}

  private record Latency(long medianMs, boolean slow) {}

  private final File directory;
  private final LogDirectory probeDirectory;
  private final SyncTimer timer;
  private final LongSupplier largestStoreBytes;
  private final long baseReserveBytes;
  private final SlowDiskDetector detector = new SlowDiskDetector();
  private volatile Space space = new Space(0, 0, false);
  private volatile Latency latency = new Latency(0, false);
  private volatile boolean probeNeeded;

  public DiskMonitor(Path directory, SyncTimer timer, LongSupplier largestStoreBytes)
      throws IOException {
    this.directory = directory.toFile();
    this.probeDirectory = timer.wrapDirectory(DiskDirectory.open(directory));
    this.timer = timer;
    this.largestStoreBytes = largestStoreBytes;
    this.baseReserveBytes =
        Long.getLong(
            "pinlog.disk.reserveBytes",
            Math.clamp(this.directory.getTotalSpace() / 10, MIN_RESERVE_BYTES, MAX_RESERVE_BYTES));
    updateSpace();
  }

  /** Thread-safe and non-blocking. */
  public DiskStatus getStatus() {
    Space currentSpace = space;
    Latency currentLatency = latency;
    return DiskStatus.newBuilder()
        .setFreeBytes(currentSpace.freeBytes())
        .setReserveBytes(currentSpace.reserveBytes())
        .setFull(currentSpace.full())
        .setSyncLatencyMs(currentLatency.medianMs())
        .setSlow(currentLatency.slow())
        .build();
  }

  /** Blocks, and returns whether the disk became full or stopped being full. */
  public boolean updateSpace() {
    long freeBytes = directory.getUsableSpace();
    long reserveBytes = baseReserveBytes + largestStoreBytes.getAsLong();
    boolean wasFull = space.full();
    // A file system that reports no size reports no free space either.
    boolean full =
        freeBytes < reserveBytes + (wasFull ? baseReserveBytes / 4 : 0)
            && directory.getTotalSpace() > 0;
    space = new Space(freeBytes, reserveBytes, full);
    if (full != wasFull) {
      LOG.warn(
          "The disk of {} is {}: {} MiB are free, and the reserve is {} MiB",
          directory,
          full ? "full" : "no longer full",
          freeBytes >> 20,
          reserveBytes >> 20);
    }
    return full != wasFull;
  }

  /** Takes one sample without touching the disk, and returns whether the disk is slow. */
  public boolean updateLatency(Collection<DiskStatus> peers) {
    long latencyMs = timer.getLatencyMs();
    long[] peerMs = peers.stream().mapToLong(DiskStatus::getSyncLatencyMs).toArray();
    detector.addSample(latencyMs, peerMs);
    if (detector.isSlow() != latency.slow()) {
      LOG.warn(
          "The disk of {} is {}: an fsync takes {} ms, and {} ms on its peers",
          directory,
          detector.isSlow() ? "slow" : "no longer slow",
          detector.getMedianMs(),
          Arrays.toString(peerMs));
    }
    latency = new Latency(detector.getMedianMs(), detector.isSlow());
    probeNeeded = Arrays.stream(peerMs).reduce(latencyMs, Math::max) >= SlowDiskDetector.NORMAL_MS;
    return detector.isSlow();
  }

  public boolean isProbeNeeded() {
    return probeNeeded;
  }

  /**
   * Syncs a small file while this disk or a peer's seems slow, so that an idle node's latency is
   * current. Blocks. A failure must stop the node.
   */
  public void probeLatency() {
    if (probeNeeded && !space.full()) {
      try (LogFile file = probeDirectory.openFile("probe")) {
        file.writeBytes(ByteBuffer.allocate(PROBE_BYTES), 0);
        file.syncData();
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot sync a file in " + directory, e);
      }
    }
  }
}
