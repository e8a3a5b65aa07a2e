package io.pinlog.storage.runs.memtable;

import static io.pinlog.storage.runs.memtable.MemtableKeys.FIRST_ROW;
import static io.pinlog.storage.runs.memtable.MemtableKeys.LAST_ROW;
import static io.pinlog.storage.runs.memtable.MemtableKeys.LAST_SKIP_ROW;
import static io.pinlog.storage.runs.memtable.MemtableKeys.NONE;

import com.google.protobuf.ByteString;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RequestIds;
import java.util.Arrays;

/**
 * The records of a memtable. Each has a row of a fixed size, in the order of the appends, and a
 * stream's rows are linked. A reader ignores the rows at or above its address limit.
 */
public final class MemtableRecords {
  static final int ROW_BYTES = 48;

  private static final int NEXT = 0;
  private static final int CONTENT_ADDRESS = 4;
  private static final int CONTENT_LENGTH = 8;

  /** {@code NONE} once the row has been rolled back. */
  private static final int KEY = 12;

  private static final int LOCATION = 16;
  private static final int LOG_INDEX = 24;
  private static final int REQUEST_HASH = 32;
  private static final int PREVIOUS = 40;

  /** The stream's latest earlier row whose position is a multiple of {@link #SKIP_INTERVAL}. */
  private static final int SKIP = 44;

  private static final int SKIP_INTERVAL = 32;

  public final HashIndex requestIndex = new HashIndex();

  private final MemtableKeys keys;
  private final PagedBuffer rows;
  private final PagedBuffer contents;
  private final byte[] header = new byte[ChunkReader.MAX_HEADER_BYTES];

  // These include the rows that were rolled back. Only the writer reads them.
  long minLogIndex = Long.MAX_VALUE;
  long maxLogIndex;
  boolean inLogOrder = true;
  private boolean hasRolledBack;

  MemtableRecords(MemtableKeys keys, PagedBuffer rows, PagedBuffer contents) {
    this.keys = keys;
    this.rows = rows;
    this.contents = contents;
  }

  /** Returns the limit that includes everything written so far. */
  public int getLimit() {
    return rows.getSizeBytes();
  }

  /** Adds a record to the stream {@code key}. {@code requestHash} is 0 without a request ID. */
  public void addRecord(
      int key, long location, long epoch, long logIndex, long requestHash, ByteString body) {
    int headerLength =
        ChunkReader.encodeHeader(
            header, RequestIds.getPosition(location), epoch, logIndex, body.size());
    int length = headerLength + body.size();
    int address = contents.allocateBytes(length);
    contents.putBytes(address, header, headerLength);
    contents.putBytes(address + headerLength, body);

    int previous = keys.getLink(key, LAST_ROW);
    int row = rows.allocateBytes(ROW_BYTES);
    rows.putInt(row + NEXT, NONE);
    rows.putInt(row + CONTENT_ADDRESS, address);
    rows.putInt(row + CONTENT_LENGTH, length);
    rows.putInt(row + KEY, key);
    rows.putLong(row + LOCATION, location);
    rows.putLong(row + LOG_INDEX, logIndex);
    rows.putLong(row + REQUEST_HASH, requestHash);
    rows.putInt(row + PREVIOUS, previous);
    rows.putInt(row + SKIP, keys.getLink(key, LAST_SKIP_ROW));
    linkSuccessor(key, previous, row);
    keys.setLink(key, LAST_ROW, row);
    if (location % SKIP_INTERVAL == 0) {
      keys.setLink(key, LAST_SKIP_ROW, row);
    }
    if (requestHash != 0) {
      requestIndex.addAddress(
          requestHash, row, hasRolledBack ? findRolledBackRow(requestHash) : NONE);
    }
    inLogOrder &= logIndex >= maxLogIndex;
    minLogIndex = Math.min(minLogIndex, logIndex);
    maxLogIndex = Math.max(maxLogIndex, logIndex);
  }

  /** Unlinks the rows from {@code limit}. They keep their space, as a reader may be at one. */
  public void rollBack(int limit) {
    for (int row = getLimit() - ROW_BYTES; row >= limit; row -= ROW_BYTES) {
      int key = rows.getInt(row + KEY);
      if (key != NONE) {
        int previous = rows.getInt(row + PREVIOUS);
        linkSuccessor(key, previous, NONE);
        keys.setLink(key, LAST_ROW, previous);
        keys.setLink(key, LAST_SKIP_ROW, rows.getInt(row + SKIP));
        rows.putInt(row + KEY, NONE);
        hasRolledBack = true;
      }
    }
  }

  /** Returns the first row above {@code previous} whose request ID has {@code hash}, or NONE. */
  public int findRequest(long hash, int previous, int limit) {
    int row = previous;
    do {
      row = limitRow(requestIndex.findAddress(hash, row), limit);
    } while (row != NONE && (rows.getLong(row + REQUEST_HASH) != hash || isRolledBack(row)));
    return row;
  }

  /** Returns the rows of streams in order. It follows a copy of the links that fits in a cache. */
  int[] listRows(int[] sortedKeys, int limit) {
    int[] nextRows = new int[limit / ROW_BYTES];
    for (int index = 0; index < nextRows.length; index++) {
      nextRows[index] = getNextRow(index * ROW_BYTES, limit);
    }
    int[] firstRows = new int[sortedKeys.length];
    for (int index = 0; index < firstRows.length; index++) {
      firstRows[index] = keys.getLink(sortedKeys[index], FIRST_ROW);
    }
    int[] ordered = new int[nextRows.length];
    int count = 0;
    for (int firstRow : firstRows) {
      for (int row = limitRow(firstRow, limit); row != NONE; row = nextRows[row / ROW_BYTES]) {
        ordered[count++] = row;
      }
    }
    return Arrays.copyOf(ordered, count);
  }

  public Cursor openRequestCursor(int limit, int entryBytes) {
    long[] pairs = new long[2 * (limit / ROW_BYTES)];
    int length = 0;
    for (int row = 0; row < limit; row += ROW_BYTES) {
      if (rows.getLong(row + REQUEST_HASH) != 0 && !isRolledBack(row)) {
        pairs[length++] = rows.getLong(row + REQUEST_HASH);
        pairs[length++] = rows.getLong(row + LOCATION);
      }
    }
    return RequestIds.sortItems(pairs, length / 2, entryBytes);
  }

  /** Returns the first row above {@code logIndex}, or {@code limit}. Rows must be in log order. */
  int findRowAfter(long logIndex, int limit) {
    int low = 0;
    int high = limit / ROW_BYTES;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getLogIndex(middle * ROW_BYTES) <= logIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * ROW_BYTES;
  }

  /** Returns the sorted keys of the streams with a row in a range. */
  int[] collectKeys(int startRow, int endRow) {
    int[] found = new int[(endRow - startRow) / ROW_BYTES];
    Arrays.setAll(found, index -> rows.getInt(startRow + index * ROW_BYTES + KEY));
    Arrays.sort(found);
    int count = 0;
    for (int key : found) {
      if (key != NONE && (count == 0 || key != found[count - 1])) {
        found[count++] = key;
      }
    }
    return keys.sortKeys(Arrays.copyOf(found, count));
  }

  /** Returns a stream's first row from {@code position} and above {@code lowIndex}, or NONE. */
  int findRow(int key, long position, long lowIndex, int limit) {
    int row = limitRow(keys.getLink(key, FIRST_ROW), limit);
    if (row == NONE || !isBefore(row, position, lowIndex)) {
      return row;
    }
    int skipRow = keys.getLink(key, LAST_SKIP_ROW);
    while (skipRow != NONE && (skipRow >= limit || !isBefore(skipRow, position, lowIndex))) {
      skipRow = rows.getInt(skipRow + SKIP);
    }
    row = Math.max(row, skipRow);
    while (row != NONE && isBefore(row, position, lowIndex)) {
      row = getNextRow(row, limit);
    }
    return row;
  }

  int getNextRow(int row, int limit) {
    return limitRow(rows.acquireInt(row + NEXT), limit);
  }

  public long getPosition(int row) {
    return RequestIds.getPosition(rows.getLong(row + LOCATION));
  }

  long getLogIndex(int row) {
    return rows.getLong(row + LOG_INDEX);
  }

  /** Returns the size of the record in a chunk. */
  public int getContentLength(int row) {
    return rows.getInt(row + CONTENT_LENGTH);
  }

  int prefetchContentStart(int row) {
    return contents.getInt(rows.getInt(row + CONTENT_ADDRESS));
  }

  long prefetchContent(int row) {
    return contents.prefetchBytes(rows.getInt(row + CONTENT_ADDRESS), getContentLength(row));
  }

  /** Copies the record as it is stored in a chunk, and returns its size. */
  int copyContent(int row, byte[] target, int offset) {
    int length = getContentLength(row);
    contents.getBytes(rows.getInt(row + CONTENT_ADDRESS), target, offset, length);
    return length;
  }

  private boolean isBefore(int row, long position, long lowIndex) {
    return getPosition(row) < position || getLogIndex(row) <= lowIndex;
  }

  /** Its slot is reused, so that a request that fails repeatedly does not lengthen the probes. */
  private int findRolledBackRow(long requestHash) {
    int row = NONE;
    do {
      row = requestIndex.findAddress(requestHash, row);
    } while (row != NONE && !isRolledBack(row));
    return row;
  }

  private boolean isRolledBack(int row) {
    return rows.getInt(row + KEY) == NONE;
  }

  private void linkSuccessor(int key, int previous, int successor) {
    if (previous == NONE) {
      keys.setLink(key, FIRST_ROW, successor);
    } else {
      rows.publishInt(previous + NEXT, successor);
    }
  }

  private static int limitRow(int row, int limit) {
    return row < limit ? row : NONE;
  }
}
