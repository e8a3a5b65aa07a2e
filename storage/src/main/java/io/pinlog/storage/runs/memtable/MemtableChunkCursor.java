package io.pinlog.storage.runs.memtable;

import static io.pinlog.storage.runs.memtable.MemtableKeys.NONE;

import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RecordRange;

/** Presents the records of some streams of a memtable as the chunks of a run. */
public final class MemtableChunkCursor extends Cursor {
  private static final int PREFETCH_ROW_COUNT = 64;

  /** See {@code AppendPrefetcher.loadedSum}. */
  long loadedSum;

  private final MemtableKeys keys;
  private final MemtableRecords records;
  private final int rowLimit;
  private final int maxChunkBytes;
  private final int[] sortedKeys;
  private final RecordRange range;

  /** Whether a flush reads the chunks. Each then overwrites the previous one. */
  private final boolean flushing;

  /** In a flush, every row in the order of the chunks. */
  private final int[] orderedRows;

  private int index;
  private long startPosition;
  private int row = NONE;
  private int copiedCount;
  private int prefetchedCount;
  private int prefetchedKeyCount;

  public MemtableChunkCursor(
      Memtable.Snapshot snapshot, int[] sortedKeys, RecordRange range, boolean flushing) {
    keys = snapshot.memtable().keys;
    records = snapshot.memtable().records;
    rowLimit = snapshot.rowLimit();
    maxChunkBytes = snapshot.memtable().maxChunkBytes;
    this.sortedKeys = sortedKeys;
    this.range = range;
    this.flushing = flushing;
    orderedRows = flushing ? records.listRows(sortedKeys, rowLimit) : new int[0];
    index = keys.findIndex(sortedKeys, range.startKey);
    if (index < sortedKeys.length && keys.compareKey(sortedKeys[index], range.startKey) == 0) {
      startPosition = range.startPosition;
    }
  }

  @Override
  public boolean advanceEntry() {
    while (!isInRange(row)) {
      if (index == sortedKeys.length) {
        return false;
      }
      if (flushing && index >= prefetchedKeyCount) {
        prefetchedKeyCount = keys.prefetchKeys(sortedKeys, index, null);
      }
      row = records.findRow(sortedKeys[index++], startPosition, range.lowIndex, rowLimit);
      startPosition = 0;
    }
    if (flushing && copiedCount >= prefetchedCount) {
      prefetchRecords();
    }
    valueLength = records.getContentLength(row);
    int endRow = records.getNextRow(row, rowLimit);
    while (isInRange(endRow) && valueLength + records.getContentLength(endRow) <= maxChunkBytes) {
      valueLength += records.getContentLength(endRow);
      endRow = records.getNextRow(endRow, rowLimit);
    }
    if (!flushing || valueLength > valueBytes.length) {
      valueBytes = new byte[valueLength];
    }
    int lastRow = row;
    for (int offset = 0; row != endRow; row = records.getNextRow(row, rowLimit)) {
      offset += records.copyContent(row, valueBytes, offset);
      lastRow = row;
      copiedCount++;
    }
    keys.loadKey(sortedKeys[index - 1], this);
    Bytes.putLong(keyBytes, keyLength, records.getPosition(lastRow));
    keyLength += Long.BYTES;
    return true;
  }

  /** The records are scattered in memory, so loading many together overlaps their cache misses. */
  private void prefetchRecords() {
    prefetchedCount = Math.min(orderedRows.length, copiedCount + PREFETCH_ROW_COUNT);
    long sum = 0;
    for (int rowIndex = copiedCount; rowIndex < prefetchedCount; rowIndex++) {
      sum +=
          records.getContentLength(orderedRows[rowIndex])
              + records.getLogIndex(orderedRows[rowIndex]);
    }
    // With one load per record, the misses of the address translation cache overlap too.
    for (int rowIndex = copiedCount; rowIndex < prefetchedCount; rowIndex++) {
      sum += records.prefetchContentStart(orderedRows[rowIndex]);
    }
    for (int rowIndex = copiedCount; rowIndex < prefetchedCount; rowIndex++) {
      sum += records.prefetchContent(orderedRows[rowIndex]);
    }
    loadedSum += sum;
  }

  private boolean isInRange(int candidate) {
    return candidate != NONE && records.getLogIndex(candidate) <= range.highIndex;
  }
}
