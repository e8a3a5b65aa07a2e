package io.pinlog.storage.runs;

import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.FollowerPosition;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.PieceCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Keeps a store at the end of a growing chain of layers. Each layer becomes durable together with
 * the position after it, so a crash or a failed read costs only that layer. Not thread-safe;
 * blocks.
 */
public final class LayerFollower {
  /** Returns a piece's verified content. */
  public interface PieceSource {
    byte[] readPiece(BackupPiece piece) throws IOException;
  }

  private final RunStore store;
  private final SlotRange slots;
  private final long hashSeed;
  private FollowerPosition position;

  /**
   * Empties {@code target} unless it holds the keys of {@code slots} up to at most {@code
   * maxLogIndex}, from a chain with {@code originMarkerId}. The caller closes the store.
   */
  public LayerFollower(
      HistoryStore target, SlotRange slots, long originMarkerId, long maxLogIndex) {
    store = (RunStore) target;
    this.slots = slots;
    position = readPosition(target);
    if (!store.files.getManifest().slots().equals(slots)
        || position.getOriginMarkerId() != originMarkerId
        || Math.max(position.getStateIndex(), position.getRecordsIndex()) > maxLogIndex) {
      position = FollowerPosition.newBuilder().setOriginMarkerId(originMarkerId).build();
      store.replaceState(
          new Manifest(
              1,
              position.toByteString(),
              store.files.environment.drawRandomLong(),
              slots,
              RunSet.EMPTY),
          /* keepsRecords= */ false);
    }
    hashSeed = store.files.getManifest().hashSeed();
  }

  /** Returns the ID that {@link #finishStore} has durably stored, or "". */
  public static String readBackupId(HistoryStore store) {
    return readPosition(store).getBackupId();
  }

  /**
   * Verifies the checksums of one part of {@code view}, which is of a follower's store. {@code
   * part} is within its slots. Returns how many more records the part's heads count than it has.
   * Thread-safe.
   */
  public static long countMissingRecords(HistoryView view, SlotRange part, LongConsumer throttle)
      throws IOException {
    AtomicLong missingCount =
        new AtomicLong(-new StateScrubber((RunView) view, part, throttle).countRecords());
    view.scanStreams(
        Keys.encodeSlot(part.getStart()),
        Keys.encodeSlot(part.getEnd()),
        stream -> {
          throttle.accept(0);
          missingCount.addAndGet(stream.getHead().getNextPosition());
          return true;
        });
    return missingCount.get();
  }

  public boolean hasLayers() {
    return position.getRecordsIndex() > 0;
  }

  /** Loads those of {@code layers} that end after the position. */
  public void loadLayers(List<BackupLayer> layers, PieceSource source) throws IOException {
    // In this order, the records of deleted streams are never written.
    for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
      for (BackupLayer layer : layers) {
        long loadedIndex =
            kind == LayerKind.LAYER_STATE ? position.getStateIndex() : position.getRecordsIndex();
        if (layer.getKind() == kind && layer.getHighIndex() > loadedIndex) {
          try (LayerRuns runs = new LayerRuns(layer)) {
            runs.loadLayer(source);
          }
        }
      }
    }
  }

  /** Marks the store as complete, durably once it is closed. No layer may follow. */
  public void finishStore(String backupId) {
    store
        .beginTransaction()
        .commit(
            store.getAppliedIndex() + 1,
            position.toBuilder().setBackupId(backupId).build().toByteString());
  }

  private static FollowerPosition readPosition(HistoryStore store) {
    return StoredMessages.parseMessage(
        FollowerPosition.parser(), ((RunStore) store).files.getManifest().descriptor());
  }

  /** The runs of one layer, which no manifest lists until all are written. */
  private final class LayerRuns implements AutoCloseable {
    private final BackupLayer layer;
    private final boolean isState;
    private final RunView earlier;
    private final DividingWriter writer;
    private final List<RunFile> outputs = new ArrayList<>();
    private final ChunkIndexer indexer;
    private boolean mayBeListed;

    LayerRuns(BackupLayer layer) {
      this.layer = layer;
      isState = layer.getKind() == LayerKind.LAYER_STATE;
      writer =
          new DividingWriter(
              store.files,
              isState ? RunKind.STATE : RunKind.RECORDS,
              hashSeed,
              slots,
              slots,
              isState
                  ? Long.MAX_VALUE
                  : Math.max(layer.getLowIndex(), position.getRecordsIndex()) + 1,
              isState ? 0 : layer.getHighIndex());
      indexer = new ChunkIndexer(store, slots, hashSeed, position.getRecordsIndex());
      earlier = (RunView) store.openView();
    }

    void loadLayer(PieceSource source) throws IOException {
      EntryFilter filter =
          new EntryFilter(List.of(earlier.layout.runs.state), hashSeed, isState ? slots : null);
      for (BackupPiece piece : layer.getPiecesList()) {
        if (!Merge.hasSpace(store, 4L * piece.getSizeBytes() + Merge.getStepBytes(store))) {
          throw new IOException("The disk of " + store.files.directory + " is full");
        }
        writer.copyEntries(
            new PieceCursor(
                source.readPiece(piece),
                entry -> isState || indexer.indexChunk(layer, earlier, entry)),
            filter,
            Long.MAX_VALUE);
        if (indexer.hasFullRun()) {
          outputs.addAll(indexer.writeRun());
        }
      }
      outputs.addAll(indexer.writeRun());
      outputs.addAll(writer.finishRuns());
      installRuns();
    }

    @Override
    public void close() throws IOException {
      earlier.close();
      RunFile.releaseRuns(outputs);
      if (!mayBeListed) {
        store.files.deleteRuns(outputs);
        writer.discardRuns();
      }
    }

    private void installRuns() throws IOException {
      FollowerPosition next =
          isState
              ? position.toBuilder().setStateIndex(layer.getHighIndex()).build()
              : position.toBuilder().setRecordsIndex(layer.getHighIndex()).build();
      synchronized (store.files) {
        store.state.checkUsable();
        Manifest current = store.files.getManifest();
        List<RunFile> replaced =
            isState && layer.getIsFull() ? current.runs().getRuns(RunKind.STATE) : List.of();
        List<RunFile> kept = new ArrayList<>(current.runs().all);
        kept.removeAll(replaced);
        mayBeListed = true;
        store.saveRuns(
            new Manifest(
                current.appliedIndex(),
                next.toByteString(),
                hashSeed,
                slots,
                new RunSet(kept).addRuns(outputs)),
            /* flushedCount= */ 0);
        position = next;
        store.files.deleteRuns(replaced);
      }
    }
  }
}
