package io.pinlog.server.release;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.BlobResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChunkRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.WriteChunkRequest;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.cluster.ReleaseMonitor;
import io.pinlog.server.scrub.ScrubTarget;
import io.pinlog.server.scrub.ScrubThrottle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers blob requests. A JAR that is missing or corrupt is fetched from a peer, on demand, and in
 * the background if an application retains it. Thread-safe.
 */
public final class ReleaseStore implements ScrubTarget, ReleaseMonitor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReleaseStore.class);
  private static final int HASH_BYTES = 32;
  private static final int COLLECTION_INTERVAL_SECONDS = 3_600;
  private static final int MAINTENANCE_INTERVAL_SECONDS = 3;
  private static final int PLACEMENT_POLL_INTERVAL_MS = 200;
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(10);

  private record PeerAnswer(String address, CompletableFuture<BlobResponse> response) {}

  private final ReleaseFiles files;
  private final ReleaseCollector collector;
  private final ReleaseReplicator replicator;
  private final RetainedReleases retainedReleases;
  private final ClusterNode node;
  private final String address;
  private final PinlogClient client;

  /** Never waits for a peer, so two nodes that fetch from each other cannot deadlock. */
  private final ExecutorService diskExecutor =
      Executors.newFixedThreadPool(4, Thread.ofVirtual().name("release-disk").factory());

  private final ExecutorService fetchExecutor =
      Executors.newFixedThreadPool(8, Thread.ofVirtual().name("release-fetch").factory());
  private final ScheduledExecutorService maintenanceExecutor =
      Executors.newScheduledThreadPool(2, Thread.ofVirtual().name("release-maintenance").factory());
  private final Map<ByteString, CompletableFuture<Boolean>> fetches = new ConcurrentHashMap<>();
  private final Map<ByteString, CompletableFuture<Boolean>> stores = new ConcurrentHashMap<>();

  public ReleaseStore(
      Path directory,
      ClusterNode node,
      String address,
      PinlogClient client,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    // Queries can depend on a fetched release, so releases may use half of the reserve.
    this.files =
        new ReleaseFiles(
            directory,
            () -> node.getNodeStatus().getDisk().getReserveBytes() / 2,
            fatalErrorHandler);
    this.node = node;
    this.address = address;
    this.client = client;
    collector = new ReleaseCollector(files);
    replicator = new ReleaseReplicator(node, client, this::storeRelease);
    retainedReleases =
        new RetainedReleases(
            node,
            new MetadataClient(client),
            release ->
                files.containsRelease(release)
                    ? CompletableFuture.completedFuture(true)
                    : fetchRelease(release, ""));
  }

  /** Call it once the node's port is open. */
  public void startTasks() {
    maintenanceExecutor.scheduleWithFixedDelay(
        retainedReleases::fetchIfDue, 0, PLACEMENT_POLL_INTERVAL_MS, MILLISECONDS);
    // The random phase keeps nodes that started together from querying the metadata group at once.
    maintenanceExecutor.scheduleWithFixedDelay(
        this::collectReleases,
        COLLECTION_INTERVAL_SECONDS
            + ThreadLocalRandom.current().nextLong(COLLECTION_INTERVAL_SECONDS),
        COLLECTION_INTERVAL_SECONDS,
        SECONDS);
    maintenanceExecutor.scheduleWithFixedDelay(
        this::maintainReleases,
        MAINTENANCE_INTERVAL_SECONDS,
        MAINTENANCE_INTERVAL_SECONDS,
        SECONDS);
    maintenanceExecutor.scheduleWithFixedDelay(
        new StandbyReleases(node, files, collector, new MetadataClient(client))::fetchReleases,
        StandbyReleases.INTERVAL_SECONDS,
        StandbyReleases.INTERVAL_SECONDS,
        SECONDS);
  }

  /** The future never fails: an error is a failure response. */
  public CompletableFuture<Response> handleRequest(BlobRequest request) {
    return executeOperation(request)
        .thenApply(blob -> blob.setAddress(address).setNodeId(node.getNodeId()))
        .thenApply(blob -> Response.newBuilder().setBlob(blob).build())
        .exceptionally(error -> PinlogException.from(error).toResponse());
  }

  /**
   * Stores the JAR, and yields the address from which other nodes should fetch it: this node's or,
   * if it has no space, {@code sourceAddress}. A full node thus blocks no replication.
   */
  public CompletableFuture<String> obtainSource(ByteString release, String sourceAddress) {
    return storeRelease(release, sourceAddress)
        .thenApply(_ -> address)
        .exceptionallyCompose(
            error ->
                files.isOutOfSpace() && PinlogException.from(error).getCode() != ErrorCode.NOT_FOUND
                    ? CompletableFuture.completedFuture(sourceAddress)
                    : CompletableFuture.failedFuture(error));
  }

  /**
   * Completes when the JAR is durable here, after fetching it if necessary. A deploy asks once for
   * each of the node's groups, so concurrent calls share the verification.
   */
  private CompletableFuture<Boolean> storeRelease(ByteString release, String sourceAddress) {
    collector.markUsed(release);
    return shareTask(
        stores,
        release,
        () ->
            ensureStored(release, sourceAddress)
                .thenCompose(_ -> runTask(diskExecutor, this::confirmDurable)));
  }

  @Override
  public boolean isFetching() {
    return retainedReleases.isFetching();
  }

  @Override
  public Set<String> getAwaitedSources() {
    return retainedReleases.getAwaitedSources();
  }

  @Override
  public boolean isOutOfSpace() {
    return files.isOutOfSpace();
  }

  /** Includes the unreferenced releases, which a rollback or a replay may need. */
  @Override
  public void scrubFiles(ScrubThrottle throttle, ScrubReport.Builder report) throws IOException {
    for (ByteString release : files.listReleases()) {
      files.evictRelease(release);
      if (files.verifyRelease(release)) {
        throttle.acquireBytes(files.getSize(release));
        continue;
      }
      String problem = "Release " + Hashes.formatHex(release) + " is corrupt";
      try {
        throttle.awaitResult(fetchRelease(release, ""));
        report.addRepairs(problem);
      } catch (PinlogException e) {
        if (isUnused(release)) {
          files.deleteCorruptCopy(release);
          report.addRepairs(problem + ", and is deleted because no application uses it");
        } else {
          report.addUnrepairedProblems(problem + ": " + e.getMessage());
        }
      }
    }
  }

  /** Returns false if that is unknown. A later deploy verifies its JAR, and uploads it again. */
  private boolean isUnused(ByteString release) throws IOException {
    try {
      Set<ByteString> retained = retainedReleases.listReleases();
      // Metadata that lacks a release in use is not evidence that any other release is unused.
      return !retained.contains(release) && retained.containsAll(node.getReferencedReleases());
    } catch (PinlogException e) {
      LOG.warn("Cannot list the retained releases: {}", e.getMessage());
      return false;
    }
  }

  @Override
  public void close() {
    maintenanceExecutor.shutdownNow();
    fetchExecutor.shutdownNow();
    diskExecutor.close();
  }

  private CompletableFuture<BlobResponse.Builder> executeOperation(BlobRequest request) {
    ByteString release = request.getRelease();
    if (release.size() != HASH_BYTES) {
      return refuseRequest(
          "Expected a release ID of %d bytes, found %d".formatted(HASH_BYTES, release.size()));
    }
    collector.markUsed(release);
    BlobResponse.Builder response = BlobResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case GET_STATUS -> verifyRelease(release).thenApply(response::setStored);
      case WRITE_CHUNK ->
          runTask(diskExecutor, () -> files.writeChunk(release, request.getWriteChunk()))
              .thenApply(response::setStored);
      case READ_CHUNK -> readChunk(release, request.getReadChunk());
      case FETCH ->
          storeRelease(release, request.getFetch().getSourceAddress())
              .thenApply(response::setStored);
      case REPLICATE ->
          obtainSource(release, "")
              .thenCompose(source -> replicator.replicateInAllGroups(release, source))
              .thenApply(_ -> response);
      case REPLICATE_IN_GROUP ->
          obtainSource(release, request.getReplicateInGroup().getSourceAddress())
              .thenCompose(
                  source ->
                      replicator.replicateInGroup(
                          release, source, request.getReplicateInGroup().getReplicaNodeIdsList()));
      case OPERATION_NOT_SET -> refuseRequest("The blob request has no known operation");
    };
  }

  /** Another thread, or an earlier process, may have renamed the JAR without syncing yet. */
  private boolean confirmDurable() throws IOException {
    files.syncDirectory();
    return true;
  }

  private CompletableFuture<BlobResponse.Builder> readChunk(
      ByteString release, ReadChunkRequest chunk) {
    Callable<Boolean> check =
        () ->
            chunk.getOffset() == 0 ? files.verifyRelease(release) : files.containsRelease(release);
    Callable<BlobResponse.Builder> read =
        () ->
            BlobResponse.newBuilder()
                .setStored(true)
                .setTotalSize(files.getSize(release))
                .setData(files.readChunk(release, chunk.getOffset()));
    return runTask(diskExecutor, check)
        .thenCompose(
            stored -> {
              if (!stored && chunk.getLocalOnly()) {
                throw createNotFound(release, "node " + address);
              }
              return stored ? CompletableFuture.completedFuture(true) : fetchRelease(release, "");
            })
        .thenCompose(stored -> runTask(diskExecutor, read));
  }

  private CompletableFuture<Boolean> verifyRelease(ByteString release) {
    return runTask(diskExecutor, () -> files.verifyRelease(release));
  }

  private CompletableFuture<Boolean> ensureStored(ByteString release, String sourceAddress) {
    return verifyRelease(release)
        .thenCompose(
            stored ->
                stored
                    ? CompletableFuture.completedFuture(true)
                    : fetchRelease(release, sourceAddress));
  }

  /** Concurrent fetches of one release share a transfer. */
  private CompletableFuture<Boolean> fetchRelease(ByteString release, String sourceAddress) {
    return shareTask(
        fetches,
        release,
        () -> runTask(fetchExecutor, () -> copyFromAnyPeer(release, sourceAddress)));
  }

  private static CompletableFuture<Boolean> shareTask(
      Map<ByteString, CompletableFuture<Boolean>> tasks,
      ByteString release,
      Supplier<CompletableFuture<Boolean>> starter) {
    CompletableFuture<Boolean> task = tasks.computeIfAbsent(release, _ -> starter.get());
    return task.whenComplete((_, _) -> tasks.remove(release, task));
  }

  private boolean copyFromAnyPeer(ByteString release, String sourceAddress)
      throws IOException, InterruptedException {

    BlobRequest.Builder status = BlobRequest.newBuilder().setGetStatus(Empty.getDefaultInstance());
    PinlogException failure = createNotFound(release, "any node");
    Set<String> silentPeers = new HashSet<>();
    boolean copyFailed = false;
    for (List<String> candidates :
        ReleaseSources.listSearchRounds(node.getClusterMap(), node.getNodeId(), sourceAddress)) {
      // Answers are taken in order of arrival, so a paused peer delays nothing.
      BlockingQueue<PeerAnswer> answers = new ArrayBlockingQueue<>(candidates.size());
      for (String peer : candidates) {
        CompletableFuture<BlobResponse> answer = callPeer(peer, release, status);
        answer.whenComplete((_, _) -> answers.add(new PeerAnswer(peer, answer)));
      }
      for (int index = 0; index < candidates.size(); index++) {
        PeerAnswer answer = answers.take();
        try {
          BlobResponse response = Futures.await(answer.response());
          if (response.getStored()) {
            copyFromPeer(release, response.getAddress());
            return true;
          }
        } catch (PinlogException e) {
          if (answer.response().isCompletedExceptionally()) {
            silentPeers.add(answer.address());
          } else {
            copyFailed = true;
          }
          failure =
              new PinlogException(
                  ErrorCode.UNAVAILABLE,
                  "Node %s cannot fetch release %s: %s"
                      .formatted(address, Hashes.formatHex(release), e.getMessage()),
                  copyFailed ? e : new UnansweredSearch(silentPeers));
        }
      }
    }
    throw failure;
  }

  private void copyFromPeer(ByteString release, String peer) throws IOException {
    WriteChunkRequest.Builder write =
        WriteChunkRequest.newBuilder().setUploadId(ThreadLocalRandom.current().nextLong());
    do {
      long offset = write.getOffset() + write.getData().size();
      var read = ReadChunkRequest.newBuilder().setOffset(offset).setLocalOnly(true);
      BlobResponse chunk =
          Futures.await(callPeer(peer, release, BlobRequest.newBuilder().setReadChunk(read)));
      write.setOffset(offset).setTotalSize(chunk.getTotalSize()).setData(chunk.getData());
    } while (!files.writeFetchedChunk(release, write.build()));
  }

  private CompletableFuture<BlobResponse> callPeer(
      String peer, ByteString release, BlobRequest.Builder operation) {
    Request request = Request.newBuilder().setBlob(operation.setRelease(release)).build();
    return client.executeOnNode(peer, request, PEER_TIMEOUT).thenApply(Response::getBlob);
  }

  /** Fetches every referenced release that is missing. */
  private void maintainReleases() {
    try {
      files.deleteUploads(Instant.now().minus(UPLOAD_TIMEOUT));
      files.recheckSpace();
      for (ByteString release : node.getReferencedReleases()) {
        fetchIfMissing(release);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Release maintenance failed", e);
    }
  }

  /** Also fetches the releases whose deploy this node has missed. */
  private void collectReleases() {
    try {
      Set<ByteString> retained = retainedReleases.listReleases();
      collector.runPass(retained, node.getReferencedReleases());
      retained.forEach(this::fetchIfMissing);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Release collection failed: {}", e.toString());
    }
  }

  private void fetchIfMissing(ByteString release) {
    if (!files.containsRelease(release) && !fetches.containsKey(release)) {
      fetchRelease(release, "").exceptionally(ReleaseStore::logFetchFailure);
    }
  }

  private static boolean logFetchFailure(Throwable error) {
    LOG.warn("{}", PinlogException.from(error).getMessage());
    return false;
  }

  private <T> CompletableFuture<T> runTask(Executor executor, Callable<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.call();
          } catch (IOException | InterruptedException e) {
            throw new PinlogException(
                ErrorCode.UNAVAILABLE, "Release store of node %s: %s".formatted(address, e), e);
          } catch (Exception e) {
            throw PinlogException.from(e);
          }
        },
        executor);
  }

  private static CompletableFuture<BlobResponse.Builder> refuseRequest(String message) {
    return CompletableFuture.failedFuture(new PinlogException(ErrorCode.INVALID_ARGUMENT, message));
  }

  private static PinlogException createNotFound(ByteString release, String location) {
    return new PinlogException(
        ErrorCode.NOT_FOUND,
        "Release %s is not stored on %s".formatted(Hashes.formatHex(release), location));
  }
}
