package io.pinlog.storage.runs.file;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of decoded frames. Thread-safe.
 *
 * <p>Summaries, filters and the indexes of state runs are referenced by their runs, so that a hit
 * costs one load. This class only evicts them, in insertion order. Other blocks are left to the
 * operating system's cache, except for a few recent ones: many short-lived blocks would lengthen GC
 * pauses.
 */
public final class BlockCache {
  private static final int ENTRY_OVERHEAD_BYTES = 80;
  private static final int MAX_RECENT_BLOCK_BYTES = 16 << 10;
  private static final int MAX_RECENT_BLOCK_COUNT = 2048;

  private record Registration(
      RunFile run, AtomicReferenceArray<?> holder, int index, int sizeBytes) {}

  private record RecentBlock(RunFile run, long offset, Block block) {}

  private final long capacityBytes;
  private final Deque<Registration> registrations = new ArrayDeque<>();
  private final AtomicReferenceArray<@Nullable RecentBlock> recentBlocks;
  private long sizeBytes;

  public BlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    recentBlocks =
        new AtomicReferenceArray<>(
            Math.clamp(capacityBytes / 4 / MAX_RECENT_BLOCK_BYTES, 2, MAX_RECENT_BLOCK_COUNT));
  }

  /** Stores {@code value} in {@code holder} until it is evicted. */
  synchronized <T> T cacheValue(
      RunFile run, AtomicReferenceArray<@Nullable T> holder, int index, T value, int valueBytes) {
    if (holder.compareAndSet(index, null, value)) {
      // The new value stays even if it alone exceeds the capacity.
      sizeBytes += valueBytes + ENTRY_OVERHEAD_BYTES;
      while (sizeBytes > capacityBytes && !registrations.isEmpty()) {
        evictValue(registrations.removeFirst());
      }
      registrations.add(new Registration(run, holder, index, valueBytes + ENTRY_OVERHEAD_BYTES));
    }
    return value;
  }

  synchronized void evictRun(RunFile run) {
    for (int remaining = registrations.size(); remaining > 0; remaining--) {
      Registration registration = registrations.removeFirst();
      if (registration.run().equals(run)) {
        evictValue(registration);
      } else {
        registrations.add(registration);
      }
    }
  }

  @Nullable Block findRecentBlock(RunFile run, long offset) {
    RecentBlock recent = recentBlocks.get(getRecentIndex(run, offset));
    return recent != null && recent.offset() == offset && recent.run().equals(run)
        ? recent.block()
        : null;
  }

  void addRecentBlock(RunFile run, long offset, Block block) {
    if (block.getRetainedBytes() <= MAX_RECENT_BLOCK_BYTES) {
      recentBlocks.setRelease(getRecentIndex(run, offset), new RecentBlock(run, offset, block));
    }
  }

  private int getRecentIndex(RunFile run, long offset) {
    return Math.floorMod(
        Long.hashCode((run.info.salt() + offset) * 0x9E3779B97F4A7C15L), recentBlocks.length());
  }

  private void evictValue(Registration registration) {
    registration.holder().set(registration.index(), null);
    sizeBytes -= registration.sizeBytes();
  }
}
