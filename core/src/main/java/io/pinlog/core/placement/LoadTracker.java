package io.pinlog.core.placement;

import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns the partitions' reported command rates into extra weights. A weight changes only after a
 * large and sustained deviation, so noise and bursts move nothing. Not thread-safe.
 */
final class LoadTracker {
  private static final double SMOOTHING_MS = 10_000;
  private static final long SUSTAINED_MS = 180_000;
  private static final int MAX_EXTRA_WEIGHT = 7;

  /** Below this mean rate per partition, the weights stay as the last busy period left them. */
  private static final double MIN_COMMANDS_PER_SECOND = 20;

  private final Map<Integer, Double> smoothedRates = new HashMap<>();
  private final Map<Integer, Long> deviationStartMs = new HashMap<>();
  private long lastSampleMs;

  LoadTracker(long nowMs) {
    lastSampleMs = nowMs;
  }

  void restartDeviations() {
    deviationStartMs.clear();
  }

  /** Returns, by group ID, the extra weights that differ from those in {@code map}. */
  Map<Integer, Integer> addSample(ClusterMap map, List<GroupReport> reports, long nowMs) {
    double sampleShare = 1 - Math.exp((lastSampleMs - nowMs) / SMOOTHING_MS);
    lastSampleMs = nowMs;
    for (GroupReport report : reports) {
      if (report.getGroupId() != Protocol.METADATA_GROUP_ID) {
        smoothedRates.merge(
            report.getGroupId(),
            (double) report.getCommandsPerSecond(),
            (rate, sample) -> rate + sampleShare * (sample - rate));
      }
    }
    double totalRate = smoothedRates.values().stream().mapToDouble(rate -> rate).sum();
    if (totalRate <= MIN_COMMANDS_PER_SECOND * smoothedRates.size()) {
      deviationStartMs.clear();
      return Map.of();
    }
    Map<Integer, Integer> extraWeights = new HashMap<>();
    for (GroupInfo group : map.getGroupsList()) {
      int groupId = group.getGroupId();
      Double rate = smoothedRates.get(groupId);
      if (rate == null) {
        continue;
      }
      double expectedRate = totalRate * Slots.countSlots(group.getSlots()) / Slots.COUNT;
      double extraWeight = Math.clamp(rate / expectedRate - 1, 0, MAX_EXTRA_WEIGHT);
      // Above the 0.5 at which rounding changes, and wider for higher weights.
      double tolerance = 0.75 + group.getExtraWeight() / 10.0;
      if (Math.abs(extraWeight - group.getExtraWeight()) < tolerance) {
        deviationStartMs.remove(groupId);
      } else if (nowMs - deviationStartMs.computeIfAbsent(groupId, _ -> nowMs) >= SUSTAINED_MS) {
        extraWeights.put(groupId, (int) Math.round(extraWeight));
      }
    }
    return extraWeights;
  }
}
