package io.pinlog.worker;

import java.time.Duration;

/**
 * The settings of a worker.
 *
 * @param nodeAddress HOST:PORT of the worker's own node
 * @param secret the credential that the node gave to its worker
 * @param stepTimeout the longest time that workflow logic may spend on one record
 * @param memoryBytes the heap from which the limits of the cache and the queues are derived
 */
public record WorkerConfig(
    String nodeAddress, String secret, Duration stepTimeout, long memoryBytes) {
  public static WorkerConfig createForProcess(
      String nodeAddress, String secret, Duration stepTimeout) {
    return new WorkerConfig(nodeAddress, secret, stepTimeout, Runtime.getRuntime().maxMemory());
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "WorkerConfig[nodeAddress=%s, stepTimeout=%s, memoryBytes=%d]"
        .formatted(nodeAddress, stepTimeout, memoryBytes);
  }
}
