package io.pinlog.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.UploadRequest;
import io.pinlog.api.v1.UploadResponse;
import io.pinlog.core.history.HistoryView;
import io.pinlog.objectstore.ObjectStore;
import io.pinlog.objectstore.ObjectStores;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.transport.ShortSliceThreadFactory;
import io.pinlog.storage.runs.LayerReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Writes the pieces of a layer to a backup's location. Thread-safe; blocks. */
final class LayerUploader {
  private static final int MAX_PIECE_BYTES = 8 << 20;

  /** The command holds one such piece for each request. */
  private static final int MAX_RELAYED_PIECE_BYTES = 2 << 20;

  private static final int PIECES_PER_HEAP = 64;

  /** A change of the leader repeats at most this much work. */
  private static final Duration REQUEST_DURATION = Duration.ofSeconds(2);

  /** While the node applies entries, its uploads use at most this share of its cores. */
  private static final double BUSY_CORE_SHARE = 1.0 / 3;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Encoding(LayerReader.Piece piece, ByteString sha256, long cpuNanos) {}

  /** Reads and hashes at a low priority. A write may start threads, so its caller does that. */
  private final ExecutorService encoders =
      Executors.newCachedThreadPool(
          ShortSliceThreadFactory.createBackgroundFactory("backup-encode"));

  private final int pieceBytes;
  private final GroupTable groups;
  private final AtomicInteger activeCount = new AtomicInteger();
  private volatile boolean isClosed;

  LayerUploader(long heapBytes, GroupTable groups) {
    pieceBytes = (int) Math.min(MAX_PIECE_BYTES, heapBytes / PIECES_PER_HEAP);
    this.groups = groups;
  }

  /** Makes running and later requests end early. The encoding threads end once they are idle. */
  void close() {
    isClosed = true;
  }

  UploadResponse uploadPieces(HistoryView view, Request request) {
    if (isClosed) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The node is stopping");
    }
    UploadRequest upload = request.getBackupRequest().getUpload();
    UploadResponse.Builder response = UploadResponse.newBuilder();
    LayerReader reader =
        LayerReader.openLayer(view, upload.getRange(), request.getPartitionSlots());
    if (reader == null || !reader.hasNextPiece()) {
      return response.setIsBoundaryLost(reader == null).build();
    }
    ObjectStore store = openStore(upload, response);
    int targetBytes = store == null ? Math.min(pieceBytes, MAX_RELAYED_PIECE_BYTES) : pieceBytes;
    long deadlineNanos = System.nanoTime() + REQUEST_DURATION.toNanos();
    long startIndexSum = sumLogIndexes();
    CompletableFuture<Encoding> next = startEncoding(reader, targetBytes);
    activeCount.incrementAndGet();
    try {
      while (next != null && response.getRelayedContent().isEmpty()) {
        Encoding encoding = next.join();
        response.setNextKey(reader.getNextKey()).setReadBytes(reader.getReadBytes());
        // The next piece is encoded while this one is written. A relayed piece ends the request.
        boolean continues =
            reader.hasNextPiece()
                && (store != null || encoding.piece().content().length == 0)
                && System.nanoTime() - deadlineNanos < 0
                && !isClosed;
        next = continues ? startEncoding(reader, targetBytes) : null;
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        uploadPiece(encoding, store, request.getGroupId(), response);
        long indexSum = sumLogIndexes();
        if (indexSum != startIndexSum) {
          yieldToSteps(encoding.cpuNanos() + THREADS.getCurrentThreadCpuTime() - startCpuNanos);
        }
        startIndexSum = indexSum;
      }
    } finally {
      activeCount.decrementAndGet();
      if (next != null) {
        // The caller closes the view. The next request reads this piece again.
        next.handle((_, _) -> true).join();
      }
    }
    return response.build();
  }

  private CompletableFuture<Encoding> startEncoding(LayerReader reader, int targetBytes) {
    return CompletableFuture.supplyAsync(() -> encodePiece(reader, targetBytes), encoders);
  }

  private static void uploadPiece(
      Encoding encoding,
      @Nullable ObjectStore store,
      int groupId,
      UploadResponse.Builder response) {
    LayerReader.Piece read = encoding.piece();
    byte[] content = read.content();
    if (content.length > 0) {
      BackupPiece piece =
          read.description().toBuilder()
              .setGroupId(groupId)
              .setSha256(encoding.sha256())
              .setSizeBytes(content.length)
              .build();
      response.addPieces(piece);
      try {
        if (store != null) {
          store.putObject(BackupPieces.formatName(piece), content);
        }
      } catch (IOException e) {
        response.setRelayReason(ObjectStores.describeError(e));
      }
      if (!response.getRelayReason().isEmpty()) {
        response.setRelayedContent(UnsafeByteOperations.unsafeWrap(content));
      }
    }
  }

  private static Encoding encodePiece(LayerReader reader, int targetBytes) {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    LayerReader.Piece piece = reader.readPiece(targetBytes);
    ByteString sha256 = Hashes.computeSha256(piece.content());
    return new Encoding(piece, sha256, THREADS.getCurrentThreadCpuTime() - startCpuNanos);
  }

  private void yieldToSteps(long cpuNanos) {
    double coreCount = BUSY_CORE_SHARE * Runtime.getRuntime().availableProcessors();
    LockSupport.parkNanos((long) (cpuNanos * (activeCount.get() / coreCount - 1)));
  }

  private long sumLogIndexes() {
    return groups.getGroups().stream()
        .map(GroupRuntime::getStatus)
        .mapToLong(status -> status.lastIndex())
        .sum();
  }

  /** Returns null, and sets the relay reason, unless the command could read this node's objects. */
  private static @Nullable ObjectStore openStore(
      UploadRequest upload, UploadResponse.Builder response) {
    try {
      ObjectStore store = ObjectStores.openStore(upload.getUrl(), System.getenv());
      if (!BackupPieces.isProbeName(upload.getProbeName())
          || store.findObject(upload.getProbeName()).isEmpty()) {
        throw new IOException("it does not see the command's files in " + upload.getUrl());
      }
      Optional<Path> probe =
          ObjectStores.findDirectory(upload.getUrl())
              .map(directory -> directory.resolve(upload.getProbeName()));
      if (probe.isPresent()
          && !Files.getOwner(probe.get()).getName().equals(System.getProperty("user.name"))) {
        throw new IOException("it runs as another user than the command");
      }
      return store;
    } catch (IOException e) {
      response.setRelayReason(ObjectStores.describeError(e));
    } catch (PinlogException e) {
      response.setRelayReason(e.getFailure().getMessage());
    }
    return null;
  }
}
