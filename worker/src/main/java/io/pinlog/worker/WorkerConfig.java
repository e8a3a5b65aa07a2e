package io.pinlog.worker;

import java.time.Duration;

/**
 * The settings of a worker.
 *
 * @param nodeAddress HOST:PORT of the worker's own node
 * @param stepTimeout the longest time that workflow logic may spend on one record
 * @param memoryBytes the heap from which the limits of the cache and the queues are derived
 * @param startsHandlerProcesses if false, effect handlers and JDBC projectors run in the worker
 */
public record WorkerConfig(
    String nodeAddress, Duration stepTimeout, long memoryBytes, boolean startsHandlerProcesses) {
  public WorkerConfig(String nodeAddress, Duration stepTimeout, long memoryBytes) {
    this(nodeAddress, stepTimeout, memoryBytes, false);
  }

  public static WorkerConfig createForProcess(String nodeAddress, Duration stepTimeout) {
    return new WorkerConfig(nodeAddress, stepTimeout, Runtime.getRuntime().maxMemory(), true);
  }
}
