package io.pinlog.storage.runs;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.PieceCursor;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the layers of a backup as the runs of a store, without a memtable or a log. The layers of
 * the state must precede the records, so that those of deleted streams are never written. After an
 * exception, the store is incomplete. Not thread-safe; blocks.
 */
public final class LayerLoader implements AutoCloseable {
  /** The size of a run of request IDs, which is sorted in memory. */
  private static final int REQUEST_RUN_BLOCK_COUNT = 2048;

  private final RunStore store;
  private final StoreOptions options;
  private final SlotRange slots;
  private final long hashSeed;

  /** The open layer, and the state that precedes it. */
  private @Nullable DividingWriter writer;

  private RunView earlier;

  /** The hash and the location of each request ID that has not been written. */
  private long[] pairs = new long[0];

  private int pairCount;
  private long recordCount;
  private byte[] streamKey = Bytes.EMPTY;
  private long streamHash;
  private boolean isStreamIncluded;

  /** Empties {@code target}, which will hold only the keys of {@code slots}. */
  public LayerLoader(HistoryStore target, SlotRange slots) {
    store = (RunStore) target;
    options = store.files.environment.options;
    this.slots = slots;
    hashSeed = store.files.environment.drawRandomLong();
    store.replaceState(
        new Manifest(0, ByteString.EMPTY, hashSeed, slots, RunSet.EMPTY),
        /* keepsRecords= */ false);
    earlier = (RunView) store.openView();
  }

  /** Adds the next piece of {@code layer}, which must be the same until {@link #finishLayer}. */
  public void loadPiece(BackupLayer layer, byte[] content) throws IOException {
    if (!Merge.hasSpace(store, 4L * content.length + Merge.getStepBytes(store))) {
      throw new IOException("The disk of " + store.files.directory + " is full");
    }
    boolean isState = layer.getKind() == LayerKind.LAYER_STATE;
    if (writer == null) {
      // A run of the state ends at no commit of the new partition.
      writer =
          new DividingWriter(
              store.files,
              isState ? RunKind.STATE : RunKind.RECORDS,
              hashSeed,
              slots,
              slots,
              isState ? Long.MAX_VALUE : layer.getLowIndex() + 1,
              isState ? 0 : layer.getHighIndex());
    }
    writer.copyEntries(
        new PieceCursor(content, entry -> isState || indexChunk(layer, entry)),
        new EntryFilter(List.of(earlier.layout.runs.state), hashSeed, isState ? slots : null),
        Long.MAX_VALUE);
    if (pairCount * RequestIds.ITEM_BYTES >= REQUEST_RUN_BLOCK_COUNT * options.blockBytes()) {
      saveRequestIds();
    }
  }

  public void finishLayer() throws IOException {
    if (writer != null) {
      store.installMergedRuns(List.of(), writer.finishRuns(), null);
    }
    writer = null;
    earlier.close();
    earlier = (RunView) store.openView();
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Commits {@code descriptor}, which becomes durable after every run. */
  public void finishStore(ByteString descriptor) throws IOException {
    finishLayer();
    saveRequestIds();
    store.beginTransaction().commit(1, descriptor);
  }

  /** Deletes the open layer. The caller closes the store. */
  @Override
  public void close() throws IOException {
    earlier.close();
    if (writer != null) {
      writer.discardRuns();
    }
  }

  /** Returns whether the store gets {@code chunk}, and then notes its request IDs. */
  private boolean indexChunk(BackupLayer layer, Cursor chunk) {
    if (!ChunkReader.hasStreamKey(chunk, streamKey)) {
      streamKey = ChunkReader.copyStreamKey(chunk);
      streamHash = earlier.hashKey(streamKey);
      isStreamIncluded = RunKeys.containsKey(slots, chunk) && !earlier.isStreamDeleted(streamKey);
    }
    for (ChunkReader records = new ChunkReader(chunk);
        isStreamIncluded && records.advanceRecord(); ) {
      if (records.logIndex <= layer.getLowIndex() || records.logIndex > layer.getHighIndex()) {
        throw new CorruptDataException(
            "Expected a log index above %d and up to %d, found %d"
                .formatted(layer.getLowIndex(), layer.getHighIndex(), records.logIndex));
      }
      recordCount++;
      long hash = RunKeys.hashRequestId(records.readRequestId(), streamHash);
      if (hash != 0) {
        pairs = Longs.ensureCapacity(pairs, 2 * pairCount + 2, pairs.length);
        pairs[2 * pairCount] = hash;
        pairs[2 * pairCount++ + 1] =
            RequestIds.createLocation(RunKeys.decodeSlot(streamKey), records.position);
      }
    }
    return isStreamIncluded;
  }

  private void saveRequestIds() throws IOException {
    RunWriter.installRequestIds(store, hashSeed, slots, pairs, pairCount);
    pairCount = 0;
  }
}
