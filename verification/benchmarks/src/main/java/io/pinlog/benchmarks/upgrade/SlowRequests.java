package io.pinlog.benchmarks.upgrade;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Attributes slow requests to partitions, whose IDs lead to the cause in the nodes' logs. */
final class SlowRequests implements RequestExecutor {
  private static final long MIN_DURATION_MS = 1_000;

  private final RequestExecutor executor;
  private final Map<Integer, Long> maxMsBySlot = new ConcurrentHashMap<>();

  SlowRequests(RequestExecutor executor) {
    this.executor = executor;
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    long startNanos = System.nanoTime();
    return executor
        .execute(request)
        .whenComplete(
            (_, _) -> {
              long durationMs = (System.nanoTime() - startNanos) / 1_000_000;
              if (durationMs >= MIN_DURATION_MS) {
                maxMsBySlot.merge(request.getSlot(), durationMs, Math::max);
              }
            });
  }

  /** Returns the longest duration since the last call, by the group ID in {@code partitions}. */
  Map<Integer, Long> drainMaxMs(List<GroupInfo> partitions) {
    NavigableMap<Integer, Integer> groupIdsByFirstSlot = new TreeMap<>();
    partitions.forEach(
        group -> groupIdsByFirstSlot.put(group.getSlots().getStart(), group.getGroupId()));
    Map<Integer, Long> maxMs = new TreeMap<>();
    for (int slot : List.copyOf(maxMsBySlot.keySet())) {
      maxMs.merge(
          requireNonNull(groupIdsByFirstSlot.floorEntry(slot)).getValue(),
          maxMsBySlot.remove(slot),
          Math::max);
    }
    return maxMs;
  }
}
