package io.pinlog.storage.runs;

/**
 * Totals over a node's stores. The last three count from the start of the process.
 *
 * @param filterBytes the memory that the filters of request IDs take
 * @param mergeBacklogBytes the size of the runs whose merge is due or running
 * @param garbageBytes the estimated size of the deleted data in the runs
 * @param throttledNanos the time for which commits waited for flushes or merges
 */
public record StoreStatistics(
    long storedBytes,
    long largestStoreBytes,
    long runCount,
    long memtableBytes,
    long filterBytes,
    long mergeBacklogBytes,
    long garbageBytes,
    long flushedBytes,
    long mergedBytes,
    long throttledNanos) {}
