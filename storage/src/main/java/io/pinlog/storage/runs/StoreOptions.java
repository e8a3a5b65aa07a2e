package io.pinlog.storage.runs;

import static com.google.common.base.Preconditions.checkArgument;

import io.pinlog.storage.wal.LogOptions;

/**
 * The settings of a node's stores. The first four are totals over all stores.
 *
 * @param memtableBytes the off-heap memory for writes that have not been flushed
 * @param filterBytes the off-heap memory for the filters of request IDs
 * @param indexCacheBytes the heap for the indexes and the other filters of runs
 * @param headCacheBytes the heap for recently written stream states
 * @param blockBytes the size of a block of a state run; other blocks are a multiple of it
 * @param recordFanIn how many record runs of one size are merged into one
 */
public record StoreOptions(
    long memtableBytes,
    long filterBytes,
    long indexCacheBytes,
    long headCacheBytes,
    int blockBytes,
    int recordFanIn) {
  /** More would stay unused, because the write-ahead log asks for a flush at this size. */
  private static final long MAX_MEMTABLE_BYTES = LogOptions.DEFAULT_RETENTION_BYTES;

  private static final long MIN_MEMTABLE_BYTES = 8 << 20;

  /** Gives the filters three times the memory of the indexes. */
  public StoreOptions(
      long memtableBytes,
      long indexCacheBytes,
      long headCacheBytes,
      int blockBytes,
      int recordFanIn) {
    this(
        memtableBytes,
        3 * indexCacheBytes,
        indexCacheBytes,
        headCacheBytes,
        blockBytes,
        recordFanIn);
  }

  /** Scales the memory with the heap, which is the operator's one setting. */
  public static StoreOptions createForHeap(long heapBytes) {
    return new StoreOptions(
        Math.clamp(heapBytes / 4, MIN_MEMTABLE_BYTES, MAX_MEMTABLE_BYTES),
        heapBytes / 6,
        heapBytes / 6,
        /* blockBytes= */ 2048,
        /* recordFanIn= */ 32);
  }

  public StoreOptions withFilterBytes(long newFilterBytes) {
    checkArgument(
        newFilterBytes >= 0, "Expected filterBytes of at least 0, found %s", newFilterBytes);
    return new StoreOptions(
        memtableBytes, newFilterBytes, indexCacheBytes, headCacheBytes, blockBytes, recordFanIn);
  }

  /** Returns the size up to which records, or request ID items, share one entry of a run. */
  int getEntryBytes() {
    return 2 * blockBytes;
  }
}
