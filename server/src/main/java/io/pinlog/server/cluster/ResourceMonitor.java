package io.pinlog.server.cluster;

import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.NodeResources;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.zip.Deflater;

/**
 * Measures what placement needs to know of this node. One thread updates it, and any may read it.
 *
 * <p>A core's speed is that of the fastest of several compressions. They run in native code, so
 * they do not depend on what the JVM has compiled, and the fastest was not preempted.
 */
final class ResourceMonitor {
  private static final int SAMPLE_BYTES = 32 << 10;
  private static final int RUNS_PER_UPDATE = 4;

  /** A node's cores are busiest just after its start. */
  private static final int MIN_UPDATE_COUNT = 10;

  private static final int MAX_UPDATE_COUNT = 60;

  private final Supplier<Map<Integer, Long>> storedBytesByGroup;
  private final Supplier<DiskStatus> disk;
  private long minDurationNanos = Long.MAX_VALUE;
  private int updateCount;
  private volatile NodeResources resources = NodeResources.getDefaultInstance();

  ResourceMonitor(Supplier<Map<Integer, Long>> storedBytesByGroup, Supplier<DiskStatus> disk) {
    this.storedBytesByGroup = storedBytesByGroup;
    this.disk = disk;
  }

  NodeResources getResources() {
    return resources;
  }

  void updateResources() {
    if (updateCount < MAX_UPDATE_COUNT) {
      updateCount++;
      timeCompressions();
    }
    Map<Integer, Long> storedBytes = storedBytesByGroup.get();
    DiskStatus status = disk.get();
    long usableBytes =
        storedBytes.values().stream().mapToLong(bytes -> bytes).sum()
            + status.getFreeBytes()
            - status.getReserveBytes();
    int coreCount = Runtime.getRuntime().availableProcessors();
    resources =
        NodeResources.newBuilder()
            .setCpuCapacity(
                updateCount < MIN_UPDATE_COUNT ? 0 : coreCount * 1_000_000_000L / minDurationNanos)
            .setUsableBytes(Math.max(0, usableBytes))
            .putAllStoredBytesByGroup(storedBytes)
            .build();
  }

  private void timeCompressions() {
    byte[] input = new byte[SAMPLE_BYTES];
    byte[] output = new byte[2 * SAMPLE_BYTES];
    new Random(0).nextBytes(input);
    for (int run = 0; run < RUNS_PER_UPDATE; run++) {
      try (Deflater deflater = new Deflater()) {
        deflater.setInput(input);
        deflater.finish();
        long startNanos = System.nanoTime();
        deflater.deflate(output);
        minDurationNanos = Math.clamp(System.nanoTime() - startNanos, 1, minDurationNanos);
      }
    }
  }
}
