package io.pinlog.storage.runs;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.pinlog.storage.runs.TransferChunks.RecordCursor;
import io.pinlog.storage.runs.TransferChunks.ResumePoint;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.MergingCursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunSet;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records that a receiver lacks, and then all state entries, the unchanged ones as
 * hashes. The records go in windows of log indexes, each in key order, so any replica can continue
 * a transfer, whatever its runs.
 */
final class IncrementalExport {
  /** Bounds the work for a chunk, if the receiver has most records of a run. */
  private static final int MAX_EXAMINED_CHUNK_COUNT = 4;

  private final RunView view;
  private final byte[] resumePoint;
  private final ResumePoint receiver;
  private final int chunkBytes;
  private final byte[] endKey;
  private final TransferChunks chunks = new TransferChunks();
  private RecordCursor start;
  private byte nextType = TransferChunks.HEADER;

  // The open window, or the state entries.
  private RecordRange window = RecordRange.ALL;
  private @Nullable Cursor entries;
  private byte[] streamKey = Bytes.EMPTY;
  private boolean streamDeleted;

  /** The state entries that may have changed since the receiver's state. Null after the last. */
  private @Nullable Cursor changes;

  /** An empty {@code resumePoint} selects all records, and forbids the receiver to keep any. */
  IncrementalExport(RunView view, byte[] resumePoint, int chunkBytes) {
    this.view = view;
    this.resumePoint = resumePoint;
    this.chunkBytes = chunkBytes;
    endKey = RunKeys.createSlotKey(view.getSlots().getEnd());
    receiver = ResumePoint.decodePoint(resumePoint);
    start = receiver.records();
  }

  /** Returns null after the last chunk. */
  byte @Nullable [] readChunk() {
    if (nextType > TransferChunks.END) {
      return null;
    }
    if (nextType == TransferChunks.RECORDS && entries == null && !openWindow()) {
      nextType = TransferChunks.STATE;
      entries = view.openAllEntries(RunCursor::new);
      changes =
          view.openAllEntries(
              run ->
                  run.info.getAppliedIndex() > 0
                          && run.info.getAppliedIndex() <= receiver.stateIndex()
                      ? MergingCursor.mergeCursors(List.of())
                      : new RunCursor(run));
      advanceChanges();
    }
    chunks.addBytes(1).put(nextType);
    switch (nextType) {
      case TransferChunks.RECORDS -> addRecords(requireNonNull(entries));
      case TransferChunks.STATE -> addState(requireNonNull(entries));
      case TransferChunks.HEADER -> addHeader();
      default -> nextType++;
    }
    return chunks.finishChunk();
  }

  private void addHeader() {
    ByteBuffer header = chunks.addBytes(Integer.BYTES + Long.BYTES + resumePoint.length);
    RunInfo.encodeSlots(view.getSlots(), header);
    header.putLong(estimateBytes()).put(resumePoint);
    nextType++;
  }

  /** Assumes that a run's bytes are spread evenly over its log indexes. */
  private long estimateBytes() {
    RunSet runs = view.layout.runs;
    double recordBytes = 0;
    for (RunFile run : runs.records) {
      double missingCount = (double) (run.info.maxLogIndex() - start.lowIndex());
      recordBytes +=
          (double) run.info.sizeBytes()
              * Math.clamp(
                  missingCount / (double) (run.info.maxLogIndex() - run.info.minLogIndex() + 1),
                  0,
                  1);
    }
    double share = recordBytes / (double) Math.max(1, RunFile.sumSizes(List.of(runs.records)));
    return (long) (recordBytes + share * (double) RunFile.sumSizes(List.of(runs.requests)))
        + RunFile.sumSizes(List.of(runs.state))
        + view.layout.frozenBytes;
  }

  /** Returns false if no record follows {@code start}. */
  private boolean openWindow() {
    byte[] firstKey = RunKeys.createSlotKey(view.getSlots().getStart());
    byte[] lastKey = start.lastKey().toByteArray();
    long highIndex =
        lastKey.length > 0
            ? start.highIndex()
            : view.findWindowEnd(start.lowIndex(), Integer.MAX_VALUE);
    if (highIndex == start.lowIndex()) {
      return false;
    }
    int keyLength = lastKey.length - Long.BYTES;
    window =
        Arrays.compareUnsigned(lastKey, firstKey) < 0
            ? new RecordRange(firstKey, 0, start.lowIndex(), highIndex)
            : new RecordRange(
                Arrays.copyOf(lastKey, keyLength),
                Bytes.getLong(lastKey, keyLength) + 1,
                start.lowIndex(),
                highIndex);
    entries = view.openChunks(window, endKey);
    return true;
  }

  private void addRecords(Cursor source) {
    chunks.addBytes(2 * Long.BYTES).putLong(window.lowIndex).putLong(window.highIndex);
    for (long examinedBytes = 0;
        chunks.getSizeBytes() < chunkBytes
            && examinedBytes < (long) MAX_EXAMINED_CHUNK_COUNT * chunkBytes;
        examinedBytes += source.keyLength + source.valueLength) {
      if (!source.advanceEntry() || source.compareKey(endKey) >= 0) {
        entries = null;
        start = RecordCursor.createAfter(window.highIndex);
        return;
      }
      if (!ChunkReader.hasStreamKey(source, streamKey)) {
        streamKey = ChunkReader.copyStreamKey(source);
        streamDeleted = view.isStreamDeleted(streamKey);
      }
      if (!streamDeleted) {
        addSelectedRecords(source);
      }
    }
  }

  /** A stream's log indexes never decrease, so the selected records of a chunk are adjacent. */
  private void addSelectedRecords(Cursor chunk) {
    long startPosition = Arrays.equals(streamKey, window.startKey) ? window.startPosition : 0;
    int startOffset = chunk.valueOffset;
    int endOffset = startOffset;
    long lastPosition = -1;
    for (ChunkReader records = new ChunkReader(chunk);
        records.advanceRecord() && records.logIndex <= window.highIndex; ) {
      endOffset = records.getEndOffset();
      if (records.logIndex <= window.lowIndex || records.position < startPosition) {
        startOffset = endOffset;
      }
      lastPosition = records.position;
    }
    if (startOffset < endOffset) {
      chunks.addEntry(
          RunKeys.createChunkKey(streamKey, lastPosition),
          chunk.valueBytes,
          startOffset,
          endOffset - startOffset);
    }
  }

  private void addState(Cursor source) {
    ByteArrayOutputStream hashes = new ByteArrayOutputStream();
    for (long examinedBytes = 0;
        examinedBytes < chunkBytes;
        examinedBytes += source.keyLength + source.valueLength) {
      if (!source.advanceEntry()) {
        nextType++;
        break;
      }
      byte[] key = source.copyKey();
      // The keys of the changes are a subset.
      boolean changed = changes != null && changes.compareKey(key) == 0;
      if (changed) {
        advanceChanges();
      }
      if (source.deleted || !RunKeys.containsKey(view.getSlots(), source)) {
        continue;
      }
      if (changed) {
        addHashes(hashes);
        chunks.addEntry(key, source.valueBytes, source.valueOffset, source.valueLength);
      } else {
        hashes.writeBytes(Longs.toByteArray(receiver.hashEntry(source)));
      }
    }
    addHashes(hashes);
  }

  private void addHashes(ByteArrayOutputStream hashes) {
    if (hashes.size() > 0) {
      chunks.addEntry(TransferChunks.HASHES_KEY, hashes.toByteArray(), 0, hashes.size());
      hashes.reset();
    }
  }

  private void advanceChanges() {
    if (changes != null && !changes.advanceEntry()) {
      changes = null;
    }
  }
}
