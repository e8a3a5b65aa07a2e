package io.pinlog.server.cluster;

import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.NodeResources;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Measures what placement needs to know of this node. One thread updates it, and any may read it.
 */
final class ResourceMonitor {
  private final CoreSpeed coreSpeed;
  private final Supplier<Map<Integer, Long>> storedBytesByGroup;
  private final Supplier<DiskStatus> disk;
  private volatile NodeResources resources = NodeResources.getDefaultInstance();

  ResourceMonitor(
      CoreSpeed coreSpeed,
      Supplier<Map<Integer, Long>> storedBytesByGroup,
      Supplier<DiskStatus> disk) {
    this.storedBytesByGroup = storedBytesByGroup;
    this.disk = disk;
    this.coreSpeed = coreSpeed;
  }

  NodeResources getResources() {
    return resources;
  }

  void updateResources() {
    Map<Integer, Long> storedBytes = storedBytesByGroup.get();
    DiskStatus status = disk.get();
    long usableBytes =
        storedBytes.values().stream().mapToLong(bytes -> bytes).sum()
            + status.getFreeBytes()
            - status.getReserveBytes();
    int coreCount = Runtime.getRuntime().availableProcessors();
    resources =
        NodeResources.newBuilder()
            .setCpuCapacity(coreCount * coreSpeed.updateSpeed())
            .setUsableBytes(Math.max(0, usableBytes))
            .putAllStoredBytesByGroup(storedBytes)
            .build();
  }
}
