package io.pinlog.client.internal;

/** The sizes that keep a listing's memory independent of the partition count. */
public final class PartitionPages {
  /** The partitions whose full pages a listing reads at a time. */
  public static final int MIN_WINDOW_SIZE = 16;

  /** A partition's page ends at about this size. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Covers the variance of an even distribution. */
  private static final int EXTRA_ITEM_COUNT = 16;

  private PartitionPages() {}

  /** Returns the size of the pages that a listing reads at a time. */
  public static long computeWindowBytes(int partitionCount) {
    return (long) Math.max(1, Math.min(partitionCount, MIN_WINDOW_SIZE)) * PAGE_BYTES;
  }

  /** Returns the items to ask each partition for at first, for a page of {@code limit}. */
  public static int computeItemCount(int limit, int partitionCount) {
    return partitionCount <= MIN_WINDOW_SIZE
        ? limit
        : (int) Math.min(limit, 2L * limit / partitionCount + EXTRA_ITEM_COUNT);
  }
}
