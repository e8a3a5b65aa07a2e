package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.PieceCursor;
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
  private final RunStore store;
  private final ChunkIndexer indexer;
  private final SlotRange slots;
  private final long hashSeed;

  /** The open layer, and the state that precedes it. */
  private @Nullable DividingWriter writer;

  private RunView earlier;

  /** Empties {@code target}, which will hold only the keys of {@code slots}. */
  public LayerLoader(HistoryStore target, SlotRange slots) {
    store = (RunStore) target;
    this.slots = slots;
    hashSeed = store.files.environment.drawRandomLong();
    indexer = new ChunkIndexer(store, slots, hashSeed, /* loadedIndex= */ 0);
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
        new PieceCursor(content, entry -> isState || indexer.indexChunk(layer, earlier, entry)),
        new EntryFilter(List.of(earlier.layout.runs.state), hashSeed, isState ? slots : null),
        Long.MAX_VALUE);
    if (indexer.hasFullRun()) {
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
    return indexer.getRecordCount();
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

  private void saveRequestIds() throws IOException {
    store.installMergedRuns(List.of(), indexer.writeRun(), null);
  }
}
