package io.pinlog.server.backup;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StageRequest;
import io.pinlog.api.v1.StageResponse;
import io.pinlog.api.v1.StagedPiece;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.objectstore.ObjectStores;
import io.pinlog.storage.runs.LayerLoader;
import io.pinlog.storage.runs.RunEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The staged state of one replica. Its descriptor is the backup's ID once it is complete. A restart
 * keeps a complete state, and an incomplete one is built again. Thread-safe; blocks.
 */
final class StagedStore {
  private static final Duration REQUEST_DURATION = Duration.ofSeconds(2);

  /** The content is null, and the command must relay it, if a piece is unreadable or damaged. */
  @SuppressWarnings("ArrayRecordComponent")
  record Download(byte @Nullable [] content, String relayReason) {}

  private static final class Session {
    final String backupId;

    /** With the backup, they determine the pieces that {@code loadedCount} counts. */
    final SlotRange slots;

    final HistoryStore store;
    final LayerLoader loader;
    int loadedCount;

    Session(String backupId, HistoryStore store, SlotRange slots) {
      this.backupId = backupId;
      this.slots = slots;
      this.store = store;
      loader = new LayerLoader(store, slots);
    }
  }

  private final Path path;
  private final RunEnvironment stores;
  private final Executor readers;
  private final PieceWindow window;

  /** Null unless pieces are being loaded. */
  private @Nullable Session session;

  /** False once the directory is known to be absent. */
  private boolean mayExist = true;

  StagedStore(Path path, RunEnvironment stores, Executor readers, PieceWindow window) {
    this.path = path;
    this.stores = stores;
    this.readers = readers;
    this.window = window;
  }

  synchronized boolean useCompleteStore(String backupId, Consumer<HistoryStore> consumer) {
    if (session != null || Files.notExists(path)) {
      return false;
    }
    try (HistoryStore store = stores.openStore(path)) {
      boolean isComplete = store.getDescriptor().toStringUtf8().equals(backupId);
      if (isComplete) {
        consumer.accept(store);
      }
      return isComplete;
    }
  }

  synchronized StageResponse.Builder loadPieces(StageRequest request, SlotRange slots) {
    StageResponse.Builder response = StageResponse.newBuilder();
    if (useCompleteStore(request.getBackupId(), _ -> {})) {
      return response.setIsComplete(true);
    }
    try {
      Session current = session;
      if (current == null
          || !current.backupId.equals(request.getBackupId())
          || !current.slots.equals(slots)) {
        deleteState();
        mayExist = true;
        current = new Session(request.getBackupId(), stores.openStore(path), slots);
        session = current;
      }
      if (current.loadedCount == request.getFirstIndex()
          && loadPieces(current, request, response)
          && request.getIsLast()) {
        checkRecordCount(current);
        current.loader.finishStore(ByteString.copyFromUtf8(current.backupId));
        closeSession();
        response.setIsComplete(useCompleteStore(current.backupId, _ -> {}));
      }
      return response.setLoadedCount(current.loadedCount);
    } catch (IOException | UncheckedIOException | CorruptDataException e) {
      deleteState();
      // The replica is intact, so this is not reported as its corruption.
      throw new PinlogException(
          ErrorCode.INTERNAL, "Cannot stage the backup in " + path + ": " + e.getMessage(), e);
    } catch (RuntimeException | OutOfMemoryError e) {
      deleteState();
      throw e;
    }
  }

  synchronized void deleteState() {
    closeSession();
    try {
      if (mayExist && Files.exists(path)) {
        MoreFiles.deleteRecursively(path);
      }
      mayExist = false;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete " + path + ": " + e.getMessage(), e);
    }
  }

  /** Makes what was committed durable. */
  synchronized void closeSession() {
    Session current = session;
    session = null;
    if (current != null) {
      try (HistoryStore _ = current.store) {
        current.loader.close();
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot close " + path + ": " + e.getMessage(), e);
      }
    }
  }

  /** Checksums cannot show that the layers belong together. A missing record would stop nodes. */
  private static void checkRecordCount(Session session) {
    AtomicLong expectedCount = new AtomicLong();
    try (HistoryView view = session.store.openView()) {
      view.scanStreams(
          ByteString.EMPTY,
          null,
          stream -> expectedCount.addAndGet(stream.getHead().getNextPosition()) >= 0);
    }
    if (expectedCount.get() != session.loader.getRecordCount()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Backup %s is incomplete: expected %d records for the streams of a partition, found %d"
              .formatted(session.backupId, expectedCount.get(), session.loader.getRecordCount()));
    }
  }

  /** Returns whether it has loaded all pieces. The next ones are read while one is written. */
  private boolean loadPieces(Session session, StageRequest request, StageResponse.Builder response)
      throws IOException {
    long deadlineNanos = System.nanoTime() + REQUEST_DURATION.toNanos();
    Queue<CompletableFuture<Download>> downloads = new ArrayDeque<>();
    window.startTransfer();
    try {
      for (int index = 0; index < request.getPiecesCount(); index++) {
        if (index == 0) {
          downloads.add(startDownload(request, 0));
        } else if (downloads.isEmpty()) {
          return false;
        }
        Download download = downloads.remove().join();
        byte[] content = download.content();
        if (content == null) {
          response.setRelayReason(download.relayReason());
          return false;
        }
        int endIndex = Math.min(request.getPiecesCount(), index + 1 + window.getSize());
        while (index + 1 + downloads.size() < endIndex && System.nanoTime() - deadlineNanos < 0) {
          downloads.add(startDownload(request, index + 1 + downloads.size()));
        }
        StagedPiece staged = request.getPieces(index);
        session.loader.loadPiece(staged.getLayer(), content);
        if (staged.getEndsLayer()) {
          session.loader.finishLayer();
        }
        session.loadedCount++;
      }
      return true;
    } finally {
      window.endTransfer();
    }
  }

  private CompletableFuture<Download> startDownload(StageRequest request, int index) {
    ByteString relayed = index == 0 ? request.getRelayedContent() : ByteString.EMPTY;
    return CompletableFuture.supplyAsync(
        () ->
            readPiece(
                request.getUrl(), System.getenv(), request.getPieces(index).getPiece(), relayed),
        readers);
  }

  /** Makes one attempt, because the command relays the piece after a failure. */
  static Download readPiece(
      String url, Map<String, String> variables, BackupPiece piece, ByteString relayed) {
    String name = BackupPieces.formatName(piece);
    String relayReason;
    try {
      byte[] content =
          relayed.isEmpty()
              ? ObjectStores.openStore(url, variables)
                  .findObjectOnce(name)
                  .orElseThrow(() -> new IOException("it does not see the files in " + url))
              : relayed.toByteArray();
      if (Hashes.computeSha256(content).equals(piece.getSha256())) {
        return new Download(content, "");
      }
      relayReason = "it finds " + name + " damaged";
    } catch (IOException e) {
      relayReason = ObjectStores.describeError(e);
    } catch (PinlogException e) {
      relayReason = e.getFailure().getMessage();
    }
    return new Download(null, relayReason);
  }
}
