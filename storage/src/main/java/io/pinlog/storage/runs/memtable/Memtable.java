package io.pinlog.storage.runs.memtable;

import io.pinlog.core.history.ReferenceCount;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes since a flush, off the heap and without an object per entry. A transaction writes
 * directly into it. Everything is appended, so a {@link Snapshot} is a pair of address limits, and
 * readers take no lock.
 */
public final class Memtable {
  /**
   * The content of a memtable at one moment.
   *
   * @param inLogOrder whether log indexes never decrease, which a restore does not ensure
   */
  public record Snapshot(
      Memtable memtable,
      int valueLimit,
      int rowLimit,
      long sizeBytes,
      long minLogIndex,
      long maxLogIndex,
      boolean inLogOrder) {
    /** Above this many records, a range is read through the sorted keys of all streams. */
    private static final int MAX_COLLECTED_ROW_COUNT = 4096;

    /** Adds cursors, whose streams are disjoint, for the records in {@code range}. */
    public void openChunkCursors(RecordRange range, boolean flushing, List<Cursor> cursors) {
      if (range.overlapsIndexes(minLogIndex, maxLogIndex)) {
        for (int[] sortedKeys : findStreams(range)) {
          cursors.add(new MemtableChunkCursor(this, sortedKeys, range, flushing));
        }
      }
    }

    /** Returns the log index of the record {@code recordCount} records after {@code lowIndex}. */
    public long findLogIndex(long lowIndex, int recordCount) {
      long row =
          inLogOrder
              ? memtable.records.findRowAfter(lowIndex, rowLimit)
                  + (long) recordCount * MemtableRecords.ROW_BYTES
              : rowLimit;
      return row < rowLimit ? memtable.records.getLogIndex((int) row) : maxLogIndex;
    }

    private List<int[]> findStreams(RecordRange range) {
      if (inLogOrder) {
        int startRow = memtable.records.findRowAfter(range.lowIndex, rowLimit);
        int endRow = memtable.records.findRowAfter(range.highIndex, rowLimit);
        if (endRow - startRow <= MAX_COLLECTED_ROW_COUNT * MemtableRecords.ROW_BYTES) {
          return List.of(memtable.records.collectKeys(startRow, endRow));
        }
      }
      return memtable.keys.getSortedKeys(RunKeys.STREAM_TABLE);
    }
  }

  public final MemtableKeys keys;
  public final MemtableValues values;
  public final MemtableRecords records;
  final int maxChunkBytes;

  /** The creator holds the first reference. */
  public final ReferenceCount references = new ReferenceCount(this::releaseResources);

  /** Set by the flush. The runs stay open with the memtable, so that an export can send them. */
  public volatile @Nullable List<RunFile> flushedRuns;

  /** Whether a replay was announced, or records were scanned, while this memtable was active. */
  public volatile boolean recordReadExpected;

  /** Whether a deletion has scheduled a flush. Only the writer uses it. */
  public boolean flushScheduled;

  private final List<PagedBuffer> buffers = new ArrayList<>();

  public Memtable(PagePool pool, int maxChunkBytes) {
    this.maxChunkBytes = maxChunkBytes;
    keys = new MemtableKeys(addBuffer(pool));
    values = new MemtableValues(keys, addBuffer(pool));
    records = new MemtableRecords(keys, addBuffer(pool), addBuffer(pool));
  }

  /** Only the writer may call it. */
  public Snapshot createSnapshot() {
    return new Snapshot(
        this,
        values.getLimit(),
        records.getLimit(),
        getSizeBytes(),
        records.minLogIndex,
        records.maxLogIndex,
        records.inLogOrder);
  }

  /** Only the writer may call it. */
  public long getSizeBytes() {
    long sizeBytes = 0;
    for (PagedBuffer buffer : buffers) {
      sizeBytes += buffer.getSizeBytes();
    }
    return sizeBytes;
  }

  public void expectRecordRead() {
    if (!recordReadExpected) {
      recordReadExpected = true;
    }
  }

  private PagedBuffer addBuffer(PagePool pool) {
    buffers.add(new PagedBuffer(pool));
    return buffers.getLast();
  }

  private void releaseResources() {
    buffers.forEach(PagedBuffer::releasePages);
    List<RunFile> runs = flushedRuns;
    if (runs != null) {
      RunFile.releaseRuns(runs);
    }
  }
}
