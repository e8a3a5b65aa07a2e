package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.LayerRange;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Table;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.MergingCursor;
import io.pinlog.storage.runs.file.PieceWriter;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.memtable.Memtable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a layer of a backup as pieces. Neither the entries nor the key at which a piece ends
 * depend on a replica's runs, so any replica can continue the layer. Not thread-safe; blocks.
 */
public final class LayerReader {
  /** Bounds the work for a piece of which the runs hold little. */
  private static final int MAX_READ_AMPLIFICATION = 16;

  private static final byte[] FIRST_STATE_KEY = {0};
  private static final byte[] END_STATE_KEY = {RunKeys.TABLE_COUNT};

  /** {@code description} has the slots and the record count. The content may be empty. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Piece(BackupPiece description, byte[] content) {}

  private final RunView view;
  private final LayerRange range;
  private final SlotRange slots;
  private final Cursor entries;
  private final byte[] endKey;
  private final PieceWriter writer;

  /** The records at which the range starts. Null for the state. */
  private final @Nullable RecordRange records;

  private boolean hasEntry;
  private long readBytes;
  private int recordCount;
  private byte[] streamKey = Bytes.EMPTY;

  /** The first position to copy of the current stream, which is unreachable if it is deleted. */
  private long startPosition;

  private LayerReader(
      RunView view,
      LayerRange range,
      SlotRange slots,
      Cursor entries,
      @Nullable RecordRange records) {
    this.view = view;
    this.range = range;
    this.slots = slots;
    this.entries = entries;
    this.records = records;
    endKey = records == null ? END_STATE_KEY : RunKeys.createSlotKey(slots.getEnd());
    writer = new PieceWriter(view.store.files.environment.options.getEntryBytes());
    advanceEntry();
  }

  /**
   * Returns null if the runs no longer separate the state at a marker of {@code range} from later
   * writes. {@code view} must have applied the range, and stay open.
   */
  public static @Nullable LayerReader openLayer(
      HistoryView view, LayerRange range, SlotRange slots) {
    RunView runs = (RunView) view;
    runs.checkOpen();
    if (range.getKind() == LayerKind.LAYER_RECORDS) {
      RecordRange records = selectRecords(range, slots);
      Cursor chunks = runs.openChunks(records, RunKeys.createSlotKey(slots.getEnd()));
      return new LayerReader(runs, range, slots, chunks, records);
    }
    Cursor changes = openStateChanges(runs, range);
    return changes == null ? null : new LayerReader(runs, range, slots, changes, null);
  }

  public boolean hasNextPiece() {
    return hasEntry;
  }

  /** Returns the size of the entries read so far, including those that the layer omits. */
  public long getReadBytes() {
    return readBytes;
  }

  /** Returns the start key of the remaining pieces, or an empty one if there are none. */
  public ByteString getNextKey() {
    if (!hasEntry || records == null) {
      return hasEntry ? ByteString.copyFrom(entries.copyKey()) : ByteString.EMPTY;
    }
    selectStream(records);
    ChunkReader chunk = new ChunkReader(entries);
    chunk.advanceRecord();
    return ByteString.copyFrom(
        RunKeys.createChunkKey(streamKey, Math.max(chunk.position, startPosition)));
  }

  /** Reads a piece, which exceeds {@code targetBytes} only if it is a single entry. */
  public Piece readPiece(int targetBytes) {
    BackupPiece.Builder piece =
        BackupPiece.newBuilder()
            .setStartSlot(
                records == null || !hasEntry ? slots.getStart() : ChunkReader.getSlot(entries));
    long readLimit = readBytes + (long) MAX_READ_AMPLIFICATION * targetBytes;
    recordCount = 0;
    while (hasEntry
        && readBytes < readLimit
        && (writer.getSizeBytes() == 0
            || writer.getSizeBytes() + entries.keyLength + entries.valueLength < targetBytes)) {
      readBytes += entries.keyLength + entries.valueLength;
      if (records != null) {
        copyRecords(records);
      } else if (isCopiedState()) {
        writer.addEntry(entries);
      }
      advanceEntry();
    }
    piece
        .setEndSlot(
            records == null || !hasEntry ? slots.getEnd() : ChunkReader.getSlot(entries) + 1)
        .setRecordCount(recordCount);
    return new Piece(piece.build(), writer.finishPiece());
  }

  private void advanceEntry() {
    hasEntry = entries.advanceEntry() && entries.compareKey(endKey) < 0;
  }

  private boolean isCopiedState() {
    Table table = Table.findTable(entries.keyBytes[entries.keyOffset]);
    return (table == null || table.isInLayers())
        && (range.hasStart() || !entries.deleted)
        && RunKeys.containsKey(slots, entries);
  }

  /** Log indexes ascend within a stream, so the selected records of a chunk are adjacent. */
  private void copyRecords(RecordRange selection) {
    selectStream(selection);
    int startOffset = -1;
    int endOffset = 0;
    long lastPosition = 0;
    for (ChunkReader chunk = new ChunkReader(entries); chunk.advanceRecord(); ) {
      if (chunk.position >= startPosition
          && selection.overlapsIndexes(chunk.logIndex, chunk.logIndex)) {
        startOffset = startOffset < 0 ? chunk.getStartOffset() : startOffset;
        endOffset = chunk.getEndOffset();
        lastPosition = chunk.position;
        recordCount++;
      }
    }
    if (startOffset >= 0) {
      writer.addRecords(entries, startOffset, endOffset, lastPosition);
    }
  }

  private void selectStream(RecordRange selection) {
    if (ChunkReader.hasStreamKey(entries, streamKey)) {
      return;
    }
    streamKey = ChunkReader.copyStreamKey(entries);
    if (view.isStreamDeleted(streamKey)) {
      startPosition = Long.MAX_VALUE;
    } else {
      startPosition = Arrays.equals(streamKey, selection.startKey) ? selection.startPosition : 0;
    }
  }

  private static RecordRange selectRecords(LayerRange range, SlotRange slots) {
    byte[] firstKey = RunKeys.createSlotKey(slots.getStart());
    byte[] key = range.getStartKey().toByteArray();
    long lowIndex = range.hasStart() ? range.getStart().getLogIndex() : -1;
    long highIndex = range.getEnd().getLogIndex();
    // After a split, the key may be in the other half.
    if (key.length < RunKeys.MIN_CHUNK_KEY_BYTES || Arrays.compareUnsigned(key, firstKey) < 0) {
      return new RecordRange(firstKey, 0, lowIndex, highIndex);
    }
    int streamKeyLength = key.length - Long.BYTES;
    return new RecordRange(
        Arrays.copyOf(key, streamKeyLength),
        Bytes.getLong(key, streamKeyLength),
        lowIndex,
        highIndex);
  }

  /**
   * A merge drops a tombstone only with the entries that it hides. So the sources that follow a
   * marker have every change since, as long as one source ends exactly at that marker.
   */
  private static @Nullable Cursor openStateChanges(RunView view, LayerRange range) {
    RunFile[] runs = view.layout.runs.state;
    List<Long> appliedIndexes = new ArrayList<>();
    Arrays.stream(runs).forEach(run -> appliedIndexes.add(run.info.getAppliedIndex()));
    view.layout.frozen.forEach(frozen -> appliedIndexes.add(frozen.appliedIndex()));
    appliedIndexes.add(view.getAppliedIndex());
    int start =
        range.hasStart() ? appliedIndexes.indexOf(range.getStart().getAppliedIndex()) + 1 : 0;
    int end =
        range.getEnd().getId() == 0
            ? appliedIndexes.size()
            : appliedIndexes.indexOf(range.getEnd().getAppliedIndex()) + 1;
    if ((range.hasStart() && start == 0) || end == 0) {
      return null;
    }
    byte[] startKey =
        range.getStartKey().isEmpty() ? FIRST_STATE_KEY : range.getStartKey().toByteArray();
    List<Memtable.Snapshot> memtables = view.getSnapshots();
    List<Cursor> cursors = new ArrayList<>();
    for (int index = start; index < end; index++) {
      if (index < runs.length) {
        cursors.add(new RunCursor(runs[index], startKey, null));
      } else {
        Memtable.Snapshot content = memtables.get(index - runs.length);
        content
            .memtable()
            .values
            .openCursors(startKey, END_STATE_KEY, content.valueLimit(), cursors);
      }
    }
    return MergingCursor.mergeCursors(cursors);
  }
}
