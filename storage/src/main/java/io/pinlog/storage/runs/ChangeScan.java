package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunKeys;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves a subscription without an index in log order. It reads one window of log indexes at a
 * time, in the order of streams and positions. A new window ends where the oldest unread run does,
 * so catching up reads each run once and sequentially. Any replica can continue a window, whatever
 * its runs: the cursor's key is the stream and the position at which to resume.
 */
final class ChangeScan {
  /** Bounds the work of a scan that selects few records. */
  private static final int MAX_EXAMINED_BYTES = 16 << 20;

  /** The size of a window in a memtable, whose records are sorted for each page. */
  private static final int TAIL_WINDOW_RECORD_COUNT = 256;

  private final RunView view;
  private final SubscriptionCursor start;
  private final long lastLogIndex;
  private final Predicate<String> streamFilter;
  private final BiPredicate<String, ByteString> visitor;
  private final byte[] firstKey;
  private final byte[] endKey;
  private long examinedBytes;

  ChangeScan(
      RunView view,
      SubscriptionCursor start,
      long lastLogIndex,
      Predicate<String> streamFilter,
      BiPredicate<String, ByteString> visitor) {
    ByteString key = start.getLastKey();
    if (!key.isEmpty()
        && (key.size() < RunKeys.MIN_CHUNK_KEY_BYTES
            || key.byteAt(0) != RunKeys.STREAM_TABLE
            || key.byteAt(key.size() - Long.BYTES) < 0
            || start.getHighIndex() <= start.getLowIndex()
            || start.getHighIndex() > lastLogIndex)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a subscription cursor from an earlier response, found a malformed last_key or high_index");
    }
    this.view = view;
    this.start = start;
    this.lastLogIndex = lastLogIndex;
    this.streamFilter = streamFilter;
    this.visitor = visitor;
    firstKey =
        RunKeys.createSlotKey(Math.max(start.getSlots().getStart(), view.getSlots().getStart()));
    endKey = RunKeys.createSlotKey(Math.min(start.getSlots().getEnd(), view.getSlots().getEnd()));
  }

  SubscriptionCursor scanWindows() {
    long lowIndex = start.getLowIndex();
    for (boolean resumed = !start.getLastKey().isEmpty();
        lowIndex < lastLogIndex;
        resumed = false) {
      RecordRange window =
          resumed
              ? resumeWindow()
              : new RecordRange(firstKey, 0, lowIndex, selectHighIndex(lowIndex));
      SubscriptionCursor next = scanWindow(window, resumed);
      if (next != null) {
        return next;
      }
      lowIndex = window.highIndex;
    }
    return createCursor(lowIndex, lowIndex, Bytes.EMPTY);
  }

  private RecordRange resumeWindow() {
    byte[] key = start.getLastKey().toByteArray();
    int streamKeyLength = key.length - Long.BYTES;
    return Arrays.compareUnsigned(key, firstKey) < 0
        ? new RecordRange(firstKey, 0, start.getLowIndex(), start.getHighIndex())
        : new RecordRange(
            Arrays.copyOf(key, streamKeyLength),
            Bytes.getLong(key, streamKeyLength),
            start.getLowIndex(),
            start.getHighIndex());
  }

  private long selectHighIndex(long lowIndex) {
    long highIndex = view.findWindowEnd(lowIndex, TAIL_WINDOW_RECORD_COUNT);
    return highIndex == lowIndex ? lastLogIndex : Math.min(highIndex, lastLogIndex);
  }

  /** Returns null if the window is complete. */
  private @Nullable SubscriptionCursor scanWindow(RecordRange window, boolean resumed) {
    Cursor chunks = view.openChunks(window, endKey);
    boolean started = resumed;
    byte[] streamKey = Bytes.EMPTY;
    String streamId = null;
    long startPosition = 0;
    while (chunks.advanceEntry() && chunks.compareKey(endKey) < 0) {
      if (!ChunkReader.hasStreamKey(chunks, streamKey)) {
        streamKey = ChunkReader.copyStreamKey(chunks);
        streamId = RunKeys.decodeStreamId(streamKey);
        streamId = streamFilter.test(streamId) ? streamId : null;
        if (streamId != null && view.isStreamDeleted(streamKey)) {
          streamId = null;
          examinedBytes += view.store.files.environment.options.blockBytes();
        }
        startPosition = Arrays.equals(streamKey, window.startKey) ? window.startPosition : 0;
      }
      ChunkReader records = new ChunkReader(chunks);
      while (records.advanceRecord()) {
        if (records.position < startPosition) {
          continue;
        }
        if (examinedBytes > MAX_EXAMINED_BYTES) {
          return createCursor(window, streamKey, records.position);
        }
        if (streamId != null && window.overlapsIndexes(records.logIndex, records.logIndex)) {
          if (!visitor.test(streamId, records.wrapRecord())) {
            return started
                ? createCursor(window, streamKey, records.position)
                : createCursor(window.lowIndex, window.lowIndex, Bytes.EMPTY);
          }
          started = true;
        }
      }
      examinedBytes += chunks.keyLength + chunks.valueLength;
    }
    return null;
  }

  private SubscriptionCursor createCursor(RecordRange window, byte[] streamKey, long position) {
    return createCursor(
        window.lowIndex, window.highIndex, RunKeys.createChunkKey(streamKey, position));
  }

  private SubscriptionCursor createCursor(long lowIndex, long highIndex, byte[] resumeKey) {
    return SubscriptionCursor.newBuilder()
        .setSlots(start.getSlots())
        .setLowIndex(lowIndex)
        .setHighIndex(highIndex)
        .setLastKey(ByteString.copyFrom(resumeKey))
        .build();
  }
}
