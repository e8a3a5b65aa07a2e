package io.pinlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FetchBlobRequest;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.ReadChunkRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.WriteChunkRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Transfers release JARs, which are identified by their SHA-256. Thread-safe. */
public final class ReleaseClient {
  public static final int CHUNK_BYTES = 1 << 20;

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int RETRY_DELAY_MS = 500;
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(2);

  private final PinlogClient client;

  public ReleaseClient(PinlogClient client) {
    this.client = client;
  }

  /** Stores {@code jar} on one node and returns its SHA-256. {@code jar} must not be modified. */
  public CompletableFuture<ByteString> uploadRelease(byte[] jar) {
    return uploadRelease(ByteBuffer.wrap(jar));
  }

  /** Uploads the bytes of {@code jar} from index 0 to its limit. */
  public CompletableFuture<ByteString> uploadRelease(ByteBuffer jar) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(jar.slice(0, jar.limit()));
    ByteString release = ByteString.copyFrom(digest.digest());
    return retryOperation(
            () ->
                runOnNodeWithSpace(
                    release,
                    status ->
                        writeChunks(
                            status, release, jar, ThreadLocalRandom.current().nextLong(), 0)),
            1)
        .thenApply(response -> release);
  }

  /** Returns the verified JAR. The answering node fetches it from a peer if necessary. */
  public CompletableFuture<byte[]> downloadRelease(ByteString release) {
    return retryOperation(
        () -> readChunks(release, ByteString.EMPTY).thenApplyAsync(jar -> verifyJar(release, jar)),
        1);
  }

  /** Returns the JAR's size in bytes. The answering node fetches it from a peer if necessary. */
  public CompletableFuture<Long> fetchReleaseSize(ByteString release) {
    // A read at offset 0 would make the node hash the whole file.
    ReadChunkRequest.Builder chunk = ReadChunkRequest.newBuilder().setOffset(1);
    Request request = createRequest(release, BlobRequest.newBuilder().setReadChunk(chunk));
    return retryOperation(() -> client.execute(request), 1)
        .thenApply(response -> response.getBlob().getTotalSize());
  }

  /** Writes the verified JAR to {@code target}, replacing any file there, and returns it. */
  public CompletableFuture<Path> downloadRelease(ByteString release, Path target) {
    return downloadRelease(release)
        .thenApplyAsync(
            jar -> {
              try {
                return Files.write(target, jar);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  /**
   * Makes the nodes copy an uploaded JAR to every replica. Completes when a majority of each group
   * has synced it.
   */
  public CompletableFuture<@Nullable Void> replicateRelease(ByteString release) {
    Request fetch =
        createRequest(
            release, BlobRequest.newBuilder().setFetch(FetchBlobRequest.getDefaultInstance()));
    Request replicate =
        createRequest(release, BlobRequest.newBuilder().setReplicate(Empty.getDefaultInstance()));
    return retryOperation(
            () ->
                runOnNodeWithSpace(
                        release,
                        status ->
                            client.executeOnNode(
                                status.getBlob().getAddress(), fetch, CHUNK_TIMEOUT))
                    .exceptionallyCompose(ignored -> client.execute(fetch, FETCH_TIMEOUT))
                    .thenCompose(
                        source ->
                            client.executeOnNode(
                                source.getBlob().getAddress(), replicate, FETCH_TIMEOUT)),
            1)
        .<@Nullable Void>thenApply(response -> null);
  }

  /** Passes any node's status of the release to {@code operation}, or another's if it is full. */
  private CompletableFuture<Response> runOnNodeWithSpace(
      ByteString release, Function<Response, CompletableFuture<Response>> operation) {
    Request status =
        createRequest(release, BlobRequest.newBuilder().setGetStatus(Empty.getDefaultInstance()));
    Function<NodeInfo, CompletableFuture<Response>> attempt =
        node ->
            client.executeOnNode(node.getAddress(), status, CHUNK_TIMEOUT).thenCompose(operation);
    return client
        .execute(status)
        .thenCompose(operation)
        .exceptionallyCompose(
            error ->
                PinlogException.from(error).getCode() == ErrorCode.DISK_FULL
                    ? client
                        .getClusterMap()
                        .thenCompose(map -> tryNodes(map.getNodesList().iterator(), attempt, error))
                    : CompletableFuture.failedFuture(error));
  }

  private static CompletableFuture<Response> tryNodes(
      Iterator<NodeInfo> nodes,
      Function<NodeInfo, CompletableFuture<Response>> attempt,
      Throwable firstError) {
    return nodes.hasNext()
        ? attempt
            .apply(nodes.next())
            .exceptionallyCompose(ignored -> tryNodes(nodes, attempt, firstError))
        : CompletableFuture.failedFuture(firstError);
  }

  private CompletableFuture<Response> writeChunks(
      Response previous, ByteString release, ByteBuffer jar, long uploadId, int offset) {
    if (previous.getBlob().getStored()) {
      return completedFuture(previous);
    }
    int length = Math.min(CHUNK_BYTES, jar.limit() - offset);
    WriteChunkRequest.Builder chunk =
        WriteChunkRequest.newBuilder()
            .setUploadId(uploadId)
            .setOffset(offset)
            .setTotalSize(jar.limit())
            .setData(ByteString.copyFrom(jar.slice(offset, length)));
    Request request = createRequest(release, BlobRequest.newBuilder().setWriteChunk(chunk));
    return client
        .executeOnNode(previous.getBlob().getAddress(), request, CHUNK_TIMEOUT)
        .thenCompose(response -> writeChunks(response, release, jar, uploadId, offset + length));
  }

  private CompletableFuture<ByteString> readChunks(ByteString release, ByteString prefix) {
    ReadChunkRequest.Builder chunk = ReadChunkRequest.newBuilder().setOffset(prefix.size());
    return client
        .execute(createRequest(release, BlobRequest.newBuilder().setReadChunk(chunk)))
        .thenCompose(
            response -> {
              ByteString jar = prefix.concat(response.getBlob().getData());
              return jar.size() >= response.getBlob().getTotalSize()
                  ? completedFuture(jar)
                  : readChunks(release, jar);
            });
  }

  private static byte[] verifyJar(ByteString release, ByteString jar) {
    byte[] bytes = jar.toByteArray();
    ByteString hash = Hashes.computeSha256(bytes);
    if (!hash.equals(release)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Expected a download with SHA-256 %s, found %s"
              .formatted(Hashes.formatHex(release), Hashes.formatHex(hash)));
    }
    return bytes;
  }

  private static <T> CompletableFuture<T> retryOperation(
      Supplier<CompletableFuture<T>> operation, int attempt) {
    return operation
        .get()
        .exceptionallyCompose(
            error -> {
              PinlogException failure = PinlogException.from(error);
              if (!failure.isRetryable() || attempt == MAX_ATTEMPT_COUNT) {
                throw failure;
              }
              return completedFuture(attempt + 1)
                  .thenComposeAsync(
                      next -> retryOperation(operation, next),
                      delayedExecutor(RETRY_DELAY_MS, MILLISECONDS));
            });
  }

  private static Request createRequest(ByteString release, BlobRequest.Builder operation) {
    return Request.newBuilder().setBlob(operation.setRelease(release)).build();
  }
}
