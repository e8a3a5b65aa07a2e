package io.pinlog.worker;

import java.time.Duration;

/**
 * The settings of a worker.
 *
 * @param nodeAddress HOST:PORT of the worker's own node
 * @param stepTimeout the longest time that workflow logic may spend on one record
 * @param memoryBytes the heap from which the limits of the cache and the queues are derived
 */
public record WorkerConfig(String nodeAddress, Duration stepTimeout, long memoryBytes) {
  public static WorkerConfig createForProcess(String nodeAddress, Duration stepTimeout) {
    return new WorkerConfig(nodeAddress, stepTimeout, Runtime.getRuntime().maxMemory());
  }
}
