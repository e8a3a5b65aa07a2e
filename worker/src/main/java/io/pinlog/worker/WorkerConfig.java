package io.pinlog.worker;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of a worker.
 *
 * @param nodeAddress HOST:PORT of the worker's own node
 * @param workDirectory a directory for this worker alone, which holds its copies of release JARs
 * @param stepTimeout the longest time that workflow logic may spend on one record
 * @param memoryBytes the heap from which the limits of the cache and the queues are derived
 */
public record WorkerConfig(
    String nodeAddress, Path workDirectory, Duration stepTimeout, long memoryBytes) {
  public static WorkerConfig createDefault(String nodeAddress, Path workDirectory) {
    return new WorkerConfig(
        nodeAddress, workDirectory, Duration.ofSeconds(5), Runtime.getRuntime().maxMemory());
  }

  public WorkerConfig withStepTimeout(Duration timeout) {
    return new WorkerConfig(nodeAddress, workDirectory, timeout, memoryBytes);
  }

  public WorkerConfig withMemoryBytes(long byteCount) {
    return new WorkerConfig(nodeAddress, workDirectory, stepTimeout, byteCount);
  }
}
