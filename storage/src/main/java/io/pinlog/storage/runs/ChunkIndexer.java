package io.pinlog.storage.runs;

import com.google.common.primitives.Longs;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import java.io.IOException;
import java.util.List;

/** Selects the chunks of a backup's layers that a store gets, and indexes their request IDs. */
final class ChunkIndexer {
  /** The size of a run of request IDs, which is sorted in memory. */
  private static final int REQUEST_RUN_BLOCK_COUNT = 2048;

  private final RunStore store;
  private final SlotRange slots;
  private final long hashSeed;

  /** The store has the records up to this log index. */
  private final long loadedIndex;

  /** The hash and the location of each request ID that has not been written. */
  private long[] pairs = new long[0];

  private int pairCount;
  private long recordCount;
  private byte[] streamKey = Bytes.EMPTY;
  private long streamHash;
  private boolean isStreamIncluded;

  ChunkIndexer(RunStore store, SlotRange slots, long hashSeed, long loadedIndex) {
    this.store = store;
    this.slots = slots;
    this.hashSeed = hashSeed;
    this.loadedIndex = loadedIndex;
  }

  long getRecordCount() {
    return recordCount;
  }

  /**
   * Returns whether the store gets {@code chunk}, and then notes its request IDs. It omits the
   * streams that {@code state} has as deleted, and the loaded chunks of a merged layer.
   */
  boolean indexChunk(BackupLayer layer, RunView state, Cursor chunk) {
    if (!ChunkReader.hasStreamKey(chunk, streamKey)) {
      streamKey = ChunkReader.copyStreamKey(chunk);
      streamHash = state.hashKey(streamKey);
      isStreamIncluded = RunKeys.containsKey(slots, chunk) && !state.isStreamDeleted(streamKey);
    }
    ChunkReader records = new ChunkReader(chunk);
    if (!isStreamIncluded || !records.advanceRecord()) {
      return false;
    }
    boolean isNew = layer.getLowIndex() >= loadedIndex || records.logIndex > loadedIndex;
    long highIndex = isNew ? layer.getHighIndex() : loadedIndex;
    do {
      if (records.logIndex <= layer.getLowIndex() || records.logIndex > highIndex) {
        throw new CorruptDataException(
            "Expected a log index above %d and up to %d, found %d"
                .formatted(layer.getLowIndex(), highIndex, records.logIndex));
      } else if (isNew) {
        addRecord(records);
      }
    } while (records.advanceRecord());
    return isNew;
  }

  boolean hasFullRun() {
    return pairCount * RequestIds.ITEM_BYTES
        >= REQUEST_RUN_BLOCK_COUNT * store.files.environment.options.blockBytes();
  }

  /** Returns the run of the request IDs since the last call, if there are any. */
  List<RunFile> writeRun() throws IOException {
    List<RunFile> run = RunWriter.writeRequestIds(store, hashSeed, slots, pairs, pairCount);
    pairCount = 0;
    return run;
  }

  private void addRecord(ChunkReader record) {
    recordCount++;
    long hash = RunKeys.hashRequestId(record.readRequestId(), streamHash);
    if (hash != 0) {
      pairs = Longs.ensureCapacity(pairs, 2 * pairCount + 2, pairs.length);
      pairs[2 * pairCount] = hash;
      pairs[2 * pairCount++ + 1] =
          RequestIds.createLocation(RunKeys.decodeSlot(streamKey), record.position);
    }
  }
}
