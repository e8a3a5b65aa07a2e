package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.memtable.Memtable;
import io.pinlog.storage.runs.memtable.MemtableChunkCursor;
import io.pinlog.storage.runs.memtable.MemtableKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads one stream from a position. It searches from the newest source backwards until one holds
 * that position, so a read of the tail never touches the older runs.
 */
final class RecordScan {
  private final RunReader reader;
  private final boolean prefetching;
  private final byte[] streamKey;
  private final long streamHash;
  private final long fromPosition;

  /** The sources with records to read, from newest to oldest, each at its first such chunk. */
  private final List<Cursor> sources = new ArrayList<>();

  /**
   * Prepares to read the stream that {@code reader} has selected.
   *
   * @param prefetching whether to prefetch the history once a read has waited for the disk
   */
  RecordScan(RunReader reader, long fromPosition, boolean prefetching) {
    this.reader = reader;
    this.prefetching = prefetching;
    streamKey = reader.streamKey;
    streamHash = reader.streamHash;
    this.fromPosition = Math.max(0, fromPosition);
  }

  boolean scanRecords(Predicate<ByteString> visitor) {
    findSources(reader.getSnapshots(), reader.layout.runs.records);
    long nextPosition = fromPosition;
    for (Cursor chunks : sources.reversed()) {
      do {
        ChunkReader records = new ChunkReader(chunks);
        while (records.advanceRecord()) {
          if (records.position >= fromPosition) {
            checkPosition(nextPosition++, records.position);
            if (!visitor.test(records.wrapRecord())) {
              return false;
            }
          }
        }
      } while (advanceChunk(chunks));
    }
    return true;
  }

  private void findSources(List<Memtable.Snapshot> memtables, RunFile[] runs) {
    RecordRange range = new RecordRange(streamKey, fromPosition);
    for (Memtable.Snapshot content : memtables.reversed()) {
      int key = content.memtable().keys.findKey(streamKey, streamHash);
      if (key != MemtableKeys.NONE
          && addSource(
              new MemtableChunkCursor(content, new int[] {key}, range, /* flushing= */ false))) {
        return;
      }
    }
    byte[] startKey = range.createChunkKey();
    byte[] lastKey = RunKeys.createChunkKey(streamKey, Long.MAX_VALUE);
    boolean prefetched = false;
    for (int index = runs.length - 1; index >= 0; index--) {
      if (prefetching && !prefetched && reader.store.files.directory.isDiskBound()) {
        LookupPrefetcher.prefetchHistory(runs, streamKey, streamHash);
        prefetched = true;
      }
      if (runs[index].mayContainStream(startKey, streamHash)
          && addSource(new RunCursor(runs[index], startKey, lastKey))) {
        return;
      }
    }
  }

  /** Returns whether {@code chunks} holds the first position. */
  private boolean addSource(Cursor chunks) {
    if (!advanceChunk(chunks)) {
      return false;
    }
    sources.add(chunks);
    ChunkReader records = new ChunkReader(chunks);
    return records.advanceRecord() && records.position <= fromPosition;
  }

  private boolean advanceChunk(Cursor chunks) {
    return chunks.advanceEntry() && ChunkReader.hasStreamKey(chunks, streamKey);
  }

  private void checkPosition(long expected, long found) {
    if (found != expected) {
      throw new CorruptDataException(
          "Stream %s: expected a record at position %d, found position %d"
              .formatted(RunKeys.decodeStreamId(streamKey), expected, found));
    }
  }
}
