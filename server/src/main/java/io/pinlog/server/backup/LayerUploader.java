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
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Writes the pieces of a layer to a backup's location. Each request to the store gets one attempt,
 * because the command relays the piece after a failure. Thread-safe; blocks.
 */
final class LayerUploader {
  private static final int MAX_PIECE_BYTES = 8 << 20;

  /** The command holds one such piece for each request. */
  private static final int MAX_RELAYED_PIECE_BYTES = 2 << 20;

  private static final int PIECES_PER_HEAP = 64;

  /** A change of the leader repeats at most this much work. */
  private static final Duration REQUEST_DURATION = Duration.ofSeconds(2);

  /** Below the timeout of a connection to a bucket, so that such a failure counts as slow. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** While the node applies entries, its uploads use at most this share of its cores. */
  private static final double BUSY_CORE_SHARE = 1.0 / 3;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A piece, and the reader's position after it. */
  private record Encoding(
      LayerReader.Piece piece, ByteString nextKey, long readBytes, long cpuNanos) {}

  /** {@code failure} is empty unless the write has failed. */
  private record Upload(Encoding encoding, BackupPiece piece, String failure, long cpuNanos) {}

  /** Reads and hashes at a low priority. A write may start threads, which would inherit it. */
  private final ExecutorService encoders =
      Executors.newCachedThreadPool(
          ShortSliceThreadFactory.createBackgroundFactory("backup-encode"));

  private final ExecutorService writers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("backup-write-", 0).factory());

  private final LocationProbes probes =
      new LocationProbes(LayerUploader::probeLocation, writers, PROBE_TIMEOUT);

  private final int pieceBytes;
  private final GroupTable groups;
  private final PieceWindow window;
  private volatile boolean isClosed;

  LayerUploader(long heapBytes, GroupTable groups) {
    pieceBytes = (int) Math.min(MAX_PIECE_BYTES, heapBytes / PIECES_PER_HEAP);
    this.groups = groups;
    window = new PieceWindow(heapBytes);
  }

  /** Makes running and later requests end early. The threads end once they are idle. */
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
    LocationProbes.Result probe = probes.probeLocation(upload);
    ObjectStore store = probe.store();
    response.setRelayReason(probe.relayReason());
    int targetBytes = store == null ? Math.min(pieceBytes, MAX_RELAYED_PIECE_BYTES) : pieceBytes;
    long deadlineNanos = System.nanoTime() + REQUEST_DURATION.toNanos();
    long startIndexSum = sumLogIndexes();
    Queue<CompletableFuture<Upload>> pending = new ArrayDeque<>();
    window.startTransfer();
    try {
      boolean continues = true;
      while (response.getRelayedContent().isEmpty() && (continues || !pending.isEmpty())) {
        if (continues) {
          Encoding encoding =
              CompletableFuture.supplyAsync(() -> encodePiece(reader, targetBytes), encoders)
                  .join();
          pending.add(
              CompletableFuture.supplyAsync(() -> uploadPiece(encoding, store, request), writers));
          // A relayed piece ends the request.
          continues =
              reader.hasNextPiece()
                  && (store != null || encoding.piece().content().length == 0)
                  && System.nanoTime() - deadlineNanos < 0
                  && !isClosed;
        }
        while (pending.size() > (continues ? window.getSize() : 0)
            && response.getRelayedContent().isEmpty()) {
          Upload finished = pending.remove().join();
          addUpload(finished, response);
          long indexSum = sumLogIndexes();
          if (indexSum != startIndexSum) {
            yieldToSteps(finished.cpuNanos());
          }
          startIndexSum = indexSum;
        }
      }
    } finally {
      // Only a write to an unreachable location may outlast its request. It stores the same bytes
      // as
      // its relay. The next request reads these pieces again.
      pending.forEach(unused -> unused.handle((_, _) -> true).join());
      window.endTransfer();
    }
    return response.build();
  }

  private static Encoding encodePiece(LayerReader reader, int targetBytes) {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    LayerReader.Piece piece = reader.readPiece(targetBytes);
    return new Encoding(
        piece,
        reader.getNextKey(),
        reader.getReadBytes(),
        THREADS.getCurrentThreadCpuTime() - startCpuNanos);
  }

  private Upload uploadPiece(Encoding encoding, @Nullable ObjectStore store, Request request) {
    byte[] content = encoding.piece().content();
    Upload hashed =
        CompletableFuture.supplyAsync(() -> hashPiece(encoding, request.getGroupId()), encoders)
            .join();
    if (store == null || content.length == 0) {
      return hashed;
    }
    AtomicLong cpuNanos = new AtomicLong(hashed.cpuNanos());
    CompletableFuture<String> write =
        CompletableFuture.supplyAsync(
            () -> {
              long startCpuNanos = THREADS.getCurrentThreadCpuTime();
              String failure = writePiece(store, hashed.piece(), content);
              cpuNanos.addAndGet(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
              return failure;
            },
            writers);
    String failure = probes.awaitWrite(request.getBackupRequest().getUpload(), write);
    return new Upload(encoding, hashed.piece(), failure, cpuNanos.get());
  }

  /** Returns the relay reason, which is empty if {@code content} is durable. */
  static String writePiece(ObjectStore store, BackupPiece piece, byte[] content) {
    try {
      store.putObjectOnce(BackupPieces.formatName(piece), content);
      return "";
    } catch (IOException e) {
      return ObjectStores.describeError(e);
    }
  }

  private static Upload hashPiece(Encoding encoding, int groupId) {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    byte[] content = encoding.piece().content();
    BackupPiece piece =
        encoding.piece().description().toBuilder()
            .setGroupId(groupId)
            .setSha256(Hashes.computeSha256(content))
            .setSizeBytes(content.length)
            .build();
    return new Upload(
        encoding,
        piece,
        "",
        encoding.cpuNanos() + THREADS.getCurrentThreadCpuTime() - startCpuNanos);
  }

  private static void addUpload(Upload upload, UploadResponse.Builder response) {
    Encoding encoding = upload.encoding();
    response.setNextKey(encoding.nextKey()).setReadBytes(encoding.readBytes());
    if (upload.piece().getSizeBytes() > 0) {
      response.addPieces(upload.piece());
      if (!upload.failure().isEmpty()) {
        response.setRelayReason(upload.failure());
      }
      if (!response.getRelayReason().isEmpty()) {
        response.setRelayedContent(UnsafeByteOperations.unsafeWrap(encoding.piece().content()));
      }
    }
  }

  private void yieldToSteps(long cpuNanos) {
    double coreCount = BUSY_CORE_SHARE * Runtime.getRuntime().availableProcessors();
    LockSupport.parkNanos((long) (cpuNanos * (window.getTransferCount() / coreCount - 1)));
  }

  private long sumLogIndexes() {
    return groups.getGroups().stream()
        .map(GroupRuntime::getStatus)
        .mapToLong(status -> status.lastIndex())
        .sum();
  }

  private static LocationProbes.Result probeLocation(UploadRequest upload) {
    UploadResponse.Builder response = UploadResponse.newBuilder();
    ObjectStore store = openStore(upload, System.getenv(), response);
    return new LocationProbes.Result(store, response.getRelayReason());
  }

  /** Returns null, and sets the relay reason, unless the command could read this node's objects. */
  static @Nullable ObjectStore openStore(
      UploadRequest upload, Map<String, String> variables, UploadResponse.Builder response) {
    try {
      ObjectStore store = ObjectStores.openStore(upload.getUrl(), variables);
      if (!BackupPieces.isProbeName(upload.getProbeName())
          || store.findObjectOnce(upload.getProbeName()).isEmpty()) {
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
