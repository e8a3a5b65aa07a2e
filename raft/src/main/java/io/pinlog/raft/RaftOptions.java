package io.pinlog.raft;

/**
 * Timeouts and flow-control limits of one group.
 *
 * @param maxBatchBytes an append request or a log read ends with the entry that reaches this size
 * @param maxInFlightBytes the leader stops sending to a follower at this many unacknowledged bytes
 */
public record RaftOptions(
    int heartbeatMs,
    int minElectionMs,
    int maxElectionMs,
    int maxBatchBytes,
    int maxInFlightBytes) {
  public static final RaftOptions DEFAULT = new RaftOptions(100, 600, 900, 1 << 20, 4 << 20);

  public RaftOptions {
    if (heartbeatMs <= 0 || minElectionMs <= 2 * heartbeatMs || maxElectionMs <= minElectionMs) {
      throw new IllegalArgumentException(
          "Expected 0 < 2 * heartbeatMs < minElectionMs < maxElectionMs, found %d, %d and %d"
              .formatted(heartbeatMs, minElectionMs, maxElectionMs));
    }
    if (maxBatchBytes <= 0 || maxInFlightBytes <= 0) {
      throw new IllegalArgumentException(
          "Expected positive maxBatchBytes and maxInFlightBytes, found %d and %d"
              .formatted(maxBatchBytes, maxInFlightBytes));
    }
  }
}
