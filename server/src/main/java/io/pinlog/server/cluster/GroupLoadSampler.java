package io.pinlog.server.cluster;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.pinlog.core.replica.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Samples the load of a node's groups, to pace leadership transfers. Not thread-safe. */
final class GroupLoadSampler {
  private static final long RATE_SAMPLE_MILLIS = 1_000;
  private static final long MAX_APPLY_LAG_MILLIS = 300;

  /** A node with cold code can serve this rate. */
  private static final long MIN_HOT_BYTES_PER_SECOND = 2 << 20;

  private static final int MIN_HOT_PERCENT_OF_MEAN = 120;

  private final GroupTable groups;
  private final long nodeId;

  private long sampleMillis;
  private long sampledCommandCount;
  private Map<Integer, Long> sampledBytes = Map.of();
  private long groupCommandsPerSecond;
  private Set<Integer> hotGroupIds = Set.of();

  private long nextLagSampleMillis = Long.MIN_VALUE;
  private Map<Integer, Long> sampledCommitIndexes = Map.of();
  private boolean applyLagging;

  GroupLoadSampler(GroupTable groups, long nodeId) {
    this.groups = groups;
    this.nodeId = nodeId;
  }

  /** Returns the busy groups whose rate is well above the mean. */
  static Set<Integer> selectHotGroups(Map<Integer, Long> bytesPerSecond) {
    double mean = bytesPerSecond.values().stream().mapToLong(rate -> rate).average().orElse(0);
    double minRate = Math.max(MIN_HOT_BYTES_PER_SECOND, mean * MIN_HOT_PERCENT_OF_MEAN / 100);
    return bytesPerSecond.entrySet().stream()
        .filter(entry -> entry.getValue() >= minRate)
        .map(Map.Entry::getKey)
        .collect(toUnmodifiableSet());
  }

  void sampleGroups(long nowMillis) {
    if (sampleMillis == 0 || nowMillis - sampleMillis >= RATE_SAMPLE_MILLIS) {
      long intervalMillis = Math.max(RATE_SAMPLE_MILLIS, nowMillis - sampleMillis);
      sampleMillis = nowMillis;
      sampleCommandRate(intervalMillis);
      sampleByteRates(intervalMillis);
    }
    if (nowMillis >= nextLagSampleMillis) {
      nextLagSampleMillis = nowMillis + MAX_APPLY_LAG_MILLIS;
      sampleApplyLag();
    }
  }

  /**
   * Returns the mean rate of the led groups. It decays slowly, so that a stall does not hide it.
   */
  long getGroupCommandsPerSecond() {
    return groupCommandsPerSecond;
  }

  boolean isHot(int groupId) {
    return hotGroupIds.contains(groupId);
  }

  /** Returns whether a local voter has not applied what was committed at the previous sample. */
  boolean isApplyLagging() {
    return applyLagging;
  }

  private void sampleCommandRate(long intervalMillis) {
    long commandCount =
        groups.getGroups().stream().mapToLong(GroupRuntime::getAcceptedCommandCount).sum();
    long groupMillis = Math.max(1, groups.getLedGroups().size()) * intervalMillis;
    groupCommandsPerSecond =
        Math.max(
            groupCommandsPerSecond * 3 / 4,
            (commandCount - sampledCommandCount) * 1_000 / groupMillis);
    sampledCommandCount = commandCount;
  }

  /** Counts bytes, because one command of a hot stream holds many steps. */
  private void sampleByteRates(long intervalMillis) {
    Map<Integer, Long> totalBytes = new HashMap<>();
    Map<Integer, Long> bytesPerSecond = new HashMap<>();
    for (GroupRuntime group : groups.getGroups()) {
      long acceptedBytes = group.getAcceptedBytes();
      totalBytes.put(group.getGroupId(), acceptedBytes);
      long addedBytes = acceptedBytes - sampledBytes.getOrDefault(group.getGroupId(), 0L);
      if (addedBytes > 0) {
        bytesPerSecond.put(group.getGroupId(), addedBytes * 1_000 / intervalMillis);
      }
    }
    sampledBytes = totalBytes;
    hotGroupIds = selectHotGroups(bytesPerSecond);
  }

  private void sampleApplyLag() {
    Map<Integer, Long> commitIndexes = new HashMap<>();
    applyLagging = false;
    for (GroupRuntime group : groups.getGroups()) {
      ReplicaStatus status = group.getStatus();
      if (status.configuration().isVoter(nodeId)) {
        commitIndexes.put(group.getGroupId(), status.commitIndex());
        applyLagging |=
            status.appliedIndex() < sampledCommitIndexes.getOrDefault(group.getGroupId(), 0L);
      }
    }
    sampledCommitIndexes = commitIndexes;
  }
}
