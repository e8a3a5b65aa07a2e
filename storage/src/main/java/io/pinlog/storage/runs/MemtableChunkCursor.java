package io.pinlog.storage.runs;

import static io.pinlog.storage.runs.MemtableKeys.NONE;

/** Presents the records of some streams of a memtable as the chunks of a run. */
final class MemtableChunkCursor extends Cursor {
  private final MemtableKeys keys;
  private final MemtableRecords records;
  private final int rowLimit;
  private final int maxChunkBytes;
  private final int[] sortedKeys;
  private final RecordRange range;

  /** Whether each chunk overwrites the previous one. */
  private final boolean reusing;

  private int index;
  private long startPosition;
  private int row = NONE;

  MemtableChunkCursor(
      Memtable.Snapshot snapshot, int[] sortedKeys, RecordRange range, boolean reusing) {
    keys = snapshot.memtable().keys;
    records = snapshot.memtable().records;
    rowLimit = snapshot.rowLimit();
    maxChunkBytes = snapshot.memtable().maxChunkBytes;
    this.sortedKeys = sortedKeys;
    this.range = range;
    this.reusing = reusing;
    index = keys.findIndex(sortedKeys, range.startKey);
    if (index < sortedKeys.length && keys.compareKey(sortedKeys[index], range.startKey) == 0) {
      startPosition = range.startPosition;
    }
  }

  @Override
  boolean advanceEntry() {
    while (!isInRange(row)) {
      if (index == sortedKeys.length) {
        return false;
      }
      row = records.findRow(sortedKeys[index++], startPosition, range.lowIndex, rowLimit);
      startPosition = 0;
    }
    valueLength = records.getContentLength(row);
    int endRow = records.getNextRow(row, rowLimit);
    while (isInRange(endRow) && valueLength + records.getContentLength(endRow) <= maxChunkBytes) {
      valueLength += records.getContentLength(endRow);
      endRow = records.getNextRow(endRow, rowLimit);
    }
    if (!reusing || valueLength > valueBytes.length) {
      valueBytes = new byte[valueLength];
    }
    int lastRow = row;
    for (int offset = 0; row != endRow; row = records.getNextRow(row, rowLimit)) {
      offset += records.copyContent(row, valueBytes, offset);
      lastRow = row;
    }
    keys.loadKey(sortedKeys[index - 1], this);
    Bytes.putLong(keyBytes, keyLength, records.getPosition(lastRow));
    keyLength += Long.BYTES;
    return true;
  }

  private boolean isInRange(int candidate) {
    return candidate != NONE && records.getLogIndex(candidate) <= range.highIndex;
  }
}
