package io.pinlog.importer.state;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.ReadQuarantineRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.client.internal.Partitions;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends one import's commands and queries to its buckets. Thread-safe. */
public final class BucketClient {
  private static final int CONCURRENT_DELETION_COUNT = 8;

  private final ImportEnvironment environment;
  private final RequestExecutor executor;
  private final ImportNamespace namespace;
  private final long importerEpoch;

  /** Creates a client for the commands that need no importer epoch. */
  public BucketClient(
      ImportEnvironment environment, RequestExecutor executor, ImportNamespace namespace) {
    this(environment, executor, namespace, 0);
  }

  public BucketClient(
      ImportEnvironment environment,
      RequestExecutor executor,
      ImportNamespace namespace,
      long importerEpoch) {
    this.environment = environment;
    this.executor = executor;
    this.namespace = namespace;
    this.importerEpoch = importerEpoch;
  }

  public ImportEnvironment getEnvironment() {
    return environment;
  }

  public RequestExecutor getExecutor() {
    return executor;
  }

  public ImportNamespace getNamespace() {
    return namespace;
  }

  /** Blocks. */
  public BucketPlacement readPlacement() {
    return new BucketPlacement(
        Futures.await(new ClusterClient(executor).getClusterMap()), namespace.getBucketCount());
  }

  /** Blocks. A restored cluster has its own ID, and so does not own the original's source. */
  public SourceOwner readSourceOwner() {
    return new SourceOwner(
        Futures.await(new ClusterClient(executor).getClusterMap()).getClusterId(), namespace);
  }

  /**
   * Like {@link #readSourceOwner}, for a completed import. Its fences never reopen, so a restored
   * or promoted cluster may close them in the name of the origin that {@code fence} belongs to.
   */
  public SourceOwner readCompletedOwner(Fence fence) {
    String prefix = Protocol.RESTORE_ORIGIN_KEY_PREFIX;
    return Futures.await(new MetadataClient(executor).listEntries(prefix)).stream()
        .map(entry -> new SourceOwner(entry.getKey().substring(prefix.length()), namespace))
        .filter(
            origin ->
                fence instanceof Fence.Automatic automatic
                    && automatic.readOpenFences(origin).isPresent())
        .findFirst()
        .orElseGet(this::readSourceOwner);
  }

  public CompletableFuture<ImportResponse> sendCommand(int bucket, ImportCommand.Builder command) {
    command
        .setImportName(namespace.getImportName())
        .setBucket(bucket)
        .setImporterEpoch(importerEpoch);
    return sendToBucket(bucket, Request.newBuilder().setImportCommand(command))
        .exceptionallyCompose(error -> CompletableFuture.failedFuture(addDeletionRemedy(error)));
  }

  /** The streams of an abandoned import can be deleted while the source still has their rows. */
  private static Throwable addDeletionRemedy(Throwable error) {
    Failure failure = PinlogException.from(error).getFailure();
    if (failure.getCode() != ErrorCode.STREAM_DELETED) {
      return error;
    }
    return new PinlogException(
        failure.toBuilder()
            .setMessage(
                failure.getMessage()
                    + ", but the source has rows for it. Delete those rows and run pinlog import resync, or abandon the import and use another name and streamPrefix")
            .build());
  }

  /** Sends a command and yields the bucket's state after it. */
  public CompletableFuture<BucketState> updateBucket(int bucket, ImportCommand.Builder command) {
    return sendCommand(bucket, command).thenApply(response -> response.getBuckets(0));
  }

  /** Blocks, and returns the responses in bucket order. */
  public List<ImportResponse> broadcastCommand(ImportCommand.Builder command) {
    return awaitAll(
        IntStream.range(0, namespace.getBucketCount())
            .mapToObj(bucket -> sendCommand(bucket, command)));
  }

  /** Blocks, and returns the states in bucket order, omitting partitions without the namespace. */
  public List<BucketState> listBuckets() {
    return queryPartitions(ImportQuery.newBuilder().setListBuckets(Empty.getDefaultInstance()))
        .stream()
        .flatMap(response -> response.getBucketsList().stream())
        .toList();
  }

  /** Blocks, and returns the sums of all buckets' totals, by ID. */
  public Map<Long, Long> readTotals() {
    Map<Long, Long> totals = new HashMap<>();
    queryPartitions(ImportQuery.newBuilder().setSumTotals(Empty.getDefaultInstance()))
        .forEach(response -> Imports.addTotals(totals, response.getTotals()));
    return totals;
  }

  /** Blocks, and throws if any partition would refuse to declare the namespace. */
  public void checkNamespace() {
    queryPartitions(ImportQuery.newBuilder().setCheckNamespace(namespace));
  }

  /**
   * Yields those of the bucket's {@code streamIds} that are deleted, or none if a node of release
   * 0.4.0 answers.
   */
  public CompletableFuture<List<String>> findDeletedStreams(int bucket, List<String> streamIds) {
    ImportQuery.Builder query = ImportQuery.newBuilder().setImportName(namespace.getImportName());
    query.getFindDeletedStreamsBuilder().addAllStreamIds(streamIds);
    return sendToBucket(bucket, Request.newBuilder().setImportQuery(query))
        .handle(
            (response, error) -> {
              if (error == null) {
                return response.getDeletedStreamIdsList();
              } else if (PinlogException.from(error).getCode() == ErrorCode.INVALID_ARGUMENT) {
                return List.of();
              }
              throw PinlogException.from(error);
            });
  }

  public CompletableFuture<FeedRecord> readQuarantinedChange(int bucket, long index) {
    ImportQuery.Builder query =
        ImportQuery.newBuilder()
            .setImportName(namespace.getImportName())
            .setReadQuarantine(
                ReadQuarantineRequest.newBuilder().setBucket(bucket).setIndex(index));
    return sendToBucket(bucket, Request.newBuilder().setImportQuery(query))
        .thenApply(ImportResponse::getQuarantinedChange);
  }

  /** Yields a partition's namespaces, probes and unsettled buckets. */
  public static CompletableFuture<ImportResponse> listNamespaces(
      RequestExecutor executor, int groupId) {
    return executor
        .execute(
            Request.newBuilder()
                .setGroupId(groupId)
                .setImportQuery(
                    ImportQuery.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
                .build())
        .thenApply(Response::getImportResponse);
  }

  /** Like {@link #listNamespaces(RequestExecutor, int)}, for the partition of {@code bucket}. */
  public CompletableFuture<ImportResponse> listNamespaces(int bucket) {
    return sendToBucket(
        bucket,
        Request.newBuilder()
            .setImportQuery(
                ImportQuery.newBuilder().setListNamespaces(Empty.getDefaultInstance())));
  }

  /** Blocks until every bucket, which must be completed, has deleted its row fingerprints. */
  public void deleteFingerprints() {
    for (List<Integer> window :
        Lists.partition(readPlacement().listBuckets(_ -> true), CONCURRENT_DELETION_COUNT)) {
      awaitAll(window.stream().map(bucket -> deleteFingerprintPages(bucket, ByteString.EMPTY)));
    }
  }

  /** Starts every request before it waits for the first. */
  public static <T> List<T> awaitAll(Stream<CompletableFuture<T>> requests) {
    return requests.toList().stream().map(Futures::await).toList();
  }

  private CompletableFuture<ImportResponse> deleteFingerprintPages(int bucket, ByteString cursor) {
    return sendCommand(bucket, ImportCommand.newBuilder().setDeleteFingerprints(cursor))
        .thenCompose(
            page ->
                page.hasNextCursor()
                    ? deleteFingerprintPages(bucket, page.getNextCursor())
                    : CompletableFuture.completedFuture(page));
  }

  private CompletableFuture<ImportResponse> sendToBucket(int bucket, Request.Builder request) {
    return executor
        .execute(
            request
                .setSlot(Imports.computeSlots(namespace.getBucketCount(), bucket).getStart())
                .build())
        .thenApply(Response::getImportResponse);
  }

  private List<ImportResponse> queryPartitions(ImportQuery.Builder query) {
    Request request =
        Request.newBuilder().setImportQuery(query.setImportName(namespace.getImportName())).build();
    return Futures.await(
        Partitions.callEach(
            Futures.await(new ClusterClient(executor).listPartitions()),
            partition ->
                Partitions.requireSlots(executor, partition.getSlots())
                    .execute(request.toBuilder().setGroupId(partition.getGroupId()).build())
                    .thenApply(Response::getImportResponse)));
  }
}
