package io.pinlog.client;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.GroupProbe;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.internal.Partitions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that have a batch for a consumer group. Each is idle, probed, ready or taken
 * by a poll. A probe waits in the partition's leader, and is renewed only by a poll, so a consumer
 * without polls sends nothing. Thread-safe.
 */
final class ReadyPartitions {
  private static final int PROBE_WAIT_MS = 5_000;
  private static final long RETRY_DELAY_MS = 100;

  private final GroupCalls calls;

  // Guarded by this.
  private final Set<SlotRange> partitions;
  private final Set<SlotRange> unprobed;
  private final Set<SlotRange> ready = new LinkedHashSet<>();
  private final Set<SlotRange> taken = new HashSet<>();
  private final Set<SlotRange> waiting = new HashSet<>();

  /** The retryable failures of the partitions that may have had a batch ever since. */
  private final Map<SlotRange, PinlogException> outages = new LinkedHashMap<>();

  /** The last latency of each partition that is too slow to join a batch that has a page. */
  private final Map<SlotRange, Long> slowLatenciesMs = new HashMap<>();

  ReadyPartitions(GroupCalls calls, List<SlotRange> ranges) {
    this.calls = calls;
    // Consumers that start together must not all begin with the same partition.
    List<SlotRange> shuffled = new ArrayList<>(ranges);
    Collections.shuffle(shuffled);
    partitions = new LinkedHashSet<>(shuffled);
    unprobed = new LinkedHashSet<>(shuffled);
  }

  /**
   * Probes every partition without a wait, and yields once all have answered. Unlike a waiting
   * probe, that sees every record that was appended before this call.
   */
  CompletableFuture<?> probeAll() {
    List<SlotRange> ranges;
    synchronized (this) {
      ranges = List.copyOf(partitions);
    }
    CompletableFuture<?> pass = probeRanges(ranges);
    pass.thenRun(this::notifyPolls);
    return pass;
  }

  /** Waits for a partition or for the end of {@code pass}, and returns whether one is ready. */
  synchronized boolean awaitPass(CompletableFuture<?> pass, long timeoutMs)
      throws InterruptedException {
    if (ready.isEmpty() && !pass.isDone()) {
      TimeUnit.MILLISECONDS.timedWait(this, timeoutMs);
    }
    return !ready.isEmpty();
  }

  /** Waits for a partition or for a probe to renew, and returns whether one is ready. */
  boolean awaitProbes(long timeoutMs) throws InterruptedException {
    renewProbes();
    synchronized (this) {
      if (ready.isEmpty() && unprobed.isEmpty()) {
        TimeUnit.MILLISECONDS.timedWait(this, timeoutMs);
      }
      return !ready.isEmpty();
    }
  }

  /** Starts a waiting probe of each idle partition. */
  private void renewProbes() {
    List<SlotRange> ranges;
    synchronized (this) {
      unprobed.removeIf(
          slots -> ready.contains(slots) || taken.contains(slots) || !waiting.add(slots));
      ranges = List.copyOf(unprobed);
      unprobed.clear();
    }
    for (SlotRange slots : ranges) {
      calls
          .probePartition(slots, hasOutage(slots) ? 0 : PROBE_WAIT_MS)
          .whenComplete(
              (probe, error) -> {
                recordProbe(slots, probe, error);
                finishProbe(slots, probe, error);
              });
    }
  }

  private synchronized boolean hasOutage(SlotRange slots) {
    return outages.containsKey(slots);
  }

  /**
   * Throws the failure of a partition that may have a batch, if one satisfies {@code isReported}.
   */
  synchronized void checkAvailable(Predicate<PinlogException> isReported) {
    PinlogException cause = outages.values().stream().filter(isReported).findFirst().orElse(null);
    if (cause != null) {
      throw new PinlogException(
          cause.getCode(),
          "Consumer group %s: expected an answer from %d partitions, found none from %d. %s"
              .formatted(
                  calls.group().getName(), partitions.size(), outages.size(), cause.getMessage()),
          cause);
    }
  }

  /**
   * Records the outcome of a request after which the partition has no batch left, or has failed.
   */
  synchronized void recordOutcome(SlotRange slots, @Nullable Throwable error) {
    if (error != null && isRetryable(error) && partitions.contains(slots)) {
      outages.put(slots, PinlogException.from(error));
    } else {
      outages.remove(slots);
    }
  }

  /** A ready partition may still fail to return its batch. */
  private void recordProbe(SlotRange slots, @Nullable GroupProbe probe, @Nullable Throwable error) {
    if (probe == null || !probe.getIsReady()) {
      recordOutcome(slots, error);
    }
  }

  /** {@code latencyMs} is 0 for a partition that is not slow. */
  synchronized void setSlowLatencyMs(SlotRange slots, long latencyMs) {
    slowLatenciesMs.compute(slots, (key, previous) -> latencyMs == 0 ? null : latencyMs);
  }

  synchronized long getSlowLatencyMs(SlotRange slots) {
    return slowLatenciesMs.getOrDefault(slots, 0L);
  }

  /**
   * The caller must return each with {@link #returnPartition}. A slow partition that is skipped
   * keeps its position in the queue, and so starts a later batch.
   */
  synchronized List<SlotRange> takePartitions(int maxCount, boolean skipsSlow) {
    List<SlotRange> ranges =
        ready.stream()
            .filter(slots -> !skipsSlow || !slowLatenciesMs.containsKey(slots))
            .limit(maxCount)
            .toList();
    ranges.forEach(ready::remove);
    taken.addAll(ranges);
    return ranges;
  }

  /** {@code error} is that of the last request to the partition. */
  synchronized void returnPartition(SlotRange slots, @Nullable Throwable error) {
    taken.remove(slots);
    if (error != null) {
      recordOutcome(slots, error);
    }
    if (error != null && Partitions.hasSplit(error, slots)) {
      splitPartition(slots).forEach(this::markReady);
    } else if (partitions.contains(slots)) {
      unprobed.add(slots);
      notifyAll();
    }
  }

  private CompletableFuture<?> probeRanges(List<SlotRange> ranges) {
    return CompletableFuture.allOf(
        ranges.stream()
            .map(
                slots ->
                    calls
                        .probePartition(slots, 0)
                        .handle(
                            (probe, error) -> {
                              recordProbe(slots, probe, error);
                              if (error == null ? probe.getIsReady() : !isRetryable(error)) {
                                markReady(slots);
                              }
                              return slots;
                            }))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A lasting failure makes the partition ready, so that a poll meets and reports it. */
  private void finishProbe(SlotRange slots, @Nullable GroupProbe probe, @Nullable Throwable error) {
    if (error != null && isRetryable(error)) {
      CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS)
          .execute(() -> finishProbe(slots, GroupProbe.getDefaultInstance(), null));
      return;
    }
    synchronized (this) {
      waiting.remove(slots);
      if (probe == null || probe.getIsReady()) {
        markReady(slots);
      } else if (partitions.contains(slots)) {
        unprobed.add(slots);
        notifyAll();
      }
    }
  }

  private synchronized void markReady(SlotRange slots) {
    if (partitions.contains(slots) && !taken.contains(slots)) {
      ready.add(slots);
      notifyAll();
    }
  }

  private synchronized void notifyPolls() {
    notifyAll();
  }

  private List<SlotRange> splitPartition(SlotRange slots) {
    if (!partitions.remove(slots)) {
      return List.of();
    }
    List<SlotRange> halves = List.of(Splits.getLowerHalf(slots), Splits.getUpperHalf(slots));
    partitions.addAll(halves);
    return halves;
  }

  private static boolean isRetryable(Throwable error) {
    return PinlogException.from(error).isRetryable();
  }
}
