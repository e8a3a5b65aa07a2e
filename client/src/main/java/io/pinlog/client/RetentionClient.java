package io.pinlog.client;

import io.pinlog.api.FanOuts;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.DeleteStreamResponse;
import io.pinlog.api.v1.DeletionHold;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ListClosedStreamsRequest;
import io.pinlog.api.v1.PreviewPage;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionPreview;
import io.pinlog.api.v1.RetentionRequest;
import io.pinlog.api.v1.RetentionResponse;
import io.pinlog.api.v1.RetentionScope;
import io.pinlog.api.v1.RetentionStatus;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.internal.Partitions;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Deletes streams and manages retention policies. Thread-safe and non-blocking. retention.proto
 * specifies each operation. {@link StoreClient} reads archived histories.
 */
public final class RetentionClient {
  private final RequestExecutor executor;

  public RetentionClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Deletes a closed workflow that has no pending tasks, also from its archive. Safe to repeat. */
  public CompletableFuture<DeleteStreamResponse> deleteWorkflow(String streamId) {
    return deleteWorkflow(DeleteStreamRequest.newBuilder().setStreamId(streamId).build());
  }

  /** With a request ID, a refusal is final. */
  public CompletableFuture<DeleteStreamResponse> deleteWorkflow(DeleteStreamRequest request) {
    return executeDeletion(request, RetentionRequest.Builder::setDeleteWorkflow);
  }

  /** Deletes a stream that belongs to no application. Safe to repeat. */
  public CompletableFuture<DeleteStreamResponse> deleteStream(String streamId) {
    return deleteStream(DeleteStreamRequest.newBuilder().setStreamId(streamId).build());
  }

  /** With a request ID, a refusal is final. */
  public CompletableFuture<DeleteStreamResponse> deleteStream(DeleteStreamRequest request) {
    return executeDeletion(request, RetentionRequest.Builder::setDeleteStream);
  }

  private CompletableFuture<DeleteStreamResponse> executeDeletion(
      DeleteStreamRequest request,
      BiFunction<RetentionRequest.Builder, DeleteStreamRequest, RetentionRequest.Builder> wrapper) {
    Function<DeleteStreamRequest.Builder, CompletableFuture<DeleteStreamResponse>> sender =
        attempt ->
            executeForStream(
                    request.getStreamId(),
                    wrapper.apply(RetentionRequest.newBuilder(), attempt.build()))
                .thenApply(RetentionResponse::getDeletion);
    if (request.getDryRun() || request.hasExpectedRecordCount()) {
      return CompletableFuture.failedFuture(
          new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected only stream_id and request_id in a deletion, found an internal field"));
    }
    return request.getRequestId().isEmpty()
        ? sender
            .apply(request.toBuilder().setDryRun(true))
            .thenCompose(
                found ->
                    sender.apply(
                        request.toBuilder().setExpectedRecordCount(found.getRecordCount())))
        : sender.apply(request.toBuilder());
  }

  /**
   * Replays an archived history on its archived releases, and yields its head if every digest
   * matches.
   */
  public CompletableFuture<StreamHead> replayArchivedStream(String streamId) {
    return executeForStream(
            streamId,
            RetentionRequest.newBuilder()
                .setReplayArchive(ReadStreamRequest.newBuilder().setStreamId(streamId)))
        .thenApply(response -> response.getRecords().getHead());
  }

  /**
   * Replaces the type's policy in every partition, once each of their leaders has reached the
   * archive. After a failure, some partitions may have it; repeat the call.
   */
  public CompletableFuture<RetentionStatus> setPolicy(RetentionPolicy policy) {
    return validatePolicy(policy)
        .thenCompose(valid -> prepareArchive(policy.getArchiveUrl()))
        .thenCompose(prepared -> installPolicy(policy))
        .thenApply(installed -> RetentionStatus.newBuilder().setPolicy(installed).build());
  }

  /**
   * No workflow of the type expires after this has completed. It also succeeds without a policy.
   */
  public CompletableFuture<Empty> removePolicy(String streamType) {
    return installPolicy(RetentionPolicy.newBuilder().setStreamType(streamType).build())
        .thenApply(installed -> Empty.getDefaultInstance());
  }

  /** Fails with {@code NOT_FOUND} if the type has no policy. */
  public CompletableFuture<RetentionStatus> getPolicy(String streamType) {
    return listPolicies(streamType)
        .thenApply(
            statuses ->
                statuses.stream()
                    .filter(status -> status.getPolicy().getStreamType().equals(streamType))
                    .findAny()
                    .orElseThrow(
                        () ->
                            new PinlogException(
                                ErrorCode.NOT_FOUND,
                                "Stream type %.200s has no retention policy"
                                    .formatted(streamType))));
  }

  public CompletableFuture<List<RetentionStatus>> listPolicies() {
    return listPolicies("");
  }

  /**
   * An empty {@code streamType} selects every type. Includes a removal that some partitions lack.
   */
  public CompletableFuture<List<RetentionStatus>> listPolicies(String streamType) {
    return readStatuses(streamType)
        .thenApply(
            statuses ->
                statuses.stream()
                    .filter(
                        status ->
                            RetentionPolicies.isActive(status.getPolicy())
                                || status.getOutdatedPartitionCount() > 0)
                    .toList());
  }

  /** Counts what {@code policy} would delete now, which reads those histories. Changes nothing. */
  public CompletableFuture<RetentionPreview> previewPolicy(RetentionPolicy policy) {
    ListClosedStreamsRequest request =
        ListClosedStreamsRequest.newBuilder()
            .setStreamType(policy.getStreamType())
            .setMaxCloseTimeMs(System.currentTimeMillis() - policy.getClosedAfterMs())
            .build();
    return validatePolicy(policy)
        .thenCompose(valid -> new ClusterClient(executor).listPartitions())
        .thenCompose(
            partitions ->
                Partitions.callEach(
                    partitions,
                    partition -> {
                      CompletableFuture<RetentionPreview> result = new CompletableFuture<>();
                      previewPages(
                          partition, request, RetentionPreview.getDefaultInstance(), result);
                      return result;
                    }))
        .thenApply(
            counts ->
                counts.stream()
                    .reduce(RetentionPreview.getDefaultInstance(), RetentionClient::addCounts));
  }

  /**
   * Pauses deletions for at most a minute, as far as no leader changes. A zero duration ends the
   * hold.
   */
  public CompletableFuture<?> holdDeletions(String holdId, Duration duration) {
    return executeOnPartitions(
        RetentionRequest.newBuilder()
            .setHoldDeletions(
                DeletionHold.newBuilder().setHoldId(holdId).setDurationMs(duration.toMillis())));
  }

  private static CompletableFuture<?> validatePolicy(RetentionPolicy policy) {
    return CompletableFuture.completedFuture(policy).thenAccept(RetentionPolicies::validatePolicy);
  }

  private CompletableFuture<List<Response>> prepareArchive(String url) {
    if (url.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return executor
        .execute(
            Request.newBuilder()
                .setSlot(0)
                .setRetention(RetentionRequest.newBuilder().setCreateArchive(url))
                .build())
        .thenCompose(
            created -> executeOnPartitions(RetentionRequest.newBuilder().setCheckArchive(url)));
  }

  /**
   * The first partition goes first, so that of two concurrent changes, one fails without an effect.
   */
  private CompletableFuture<RetentionPolicy> installPolicy(RetentionPolicy policy) {
    return readStatuses(policy.getStreamType())
        .thenCompose(
            statuses -> {
              RetentionPolicy stored =
                  statuses.isEmpty()
                      ? RetentionPolicy.getDefaultInstance()
                      : statuses.get(0).getPolicy();
              // The notices of earlier deletions keep their period after a removal.
              RetentionPolicy next =
                  policy.toBuilder()
                      .setRevision(stored.getRevision() + 1)
                      .setNoticePeriodMs(
                          (RetentionPolicies.isActive(policy) ? policy : stored)
                              .getNoticePeriodMs())
                      .build();
              RetentionRequest.Builder request = RetentionRequest.newBuilder().setSetPolicy(next);
              return executor
                  .execute(
                      Request.newBuilder()
                          .setSlot(0)
                          .setPartitionSlots(Slots.createRange(0, 1))
                          .setRetention(request)
                          .build())
                  .thenCompose(first -> executeOnPartitions(request))
                  .thenApply(all -> next);
            });
  }

  private CompletableFuture<List<RetentionStatus>> readStatuses(String streamType) {
    return executeOnPartitions(
            RetentionRequest.newBuilder()
                .setGetStatus(RetentionScope.newBuilder().setStreamType(streamType)))
        .thenApply(
            responses ->
                responses.stream()
                    .flatMap(
                        response ->
                            response.getRetention().getStatuses().getPoliciesList().stream())
                    .filter(status -> status.getPolicy().getRevision() > 0)
                    .collect(
                        Collectors.groupingBy(
                            status -> status.getPolicy().getStreamType(),
                            TreeMap::new,
                            Collectors.toList()))
                    .values()
                    .stream()
                    .map(statuses -> mergeStatuses(statuses, responses.size()))
                    .toList());
  }

  private static RetentionStatus mergeStatuses(List<RetentionStatus> statuses, int partitionCount) {
    List<RetentionPolicy> policies = statuses.stream().map(RetentionStatus::getPolicy).toList();
    RetentionPolicy newest =
        Collections.max(policies, Comparator.comparingLong(RetentionPolicy::getRevision));
    return RetentionStatus.newBuilder()
        .setPolicy(newest)
        .setOutdatedPartitionCount(partitionCount - Collections.frequency(policies, newest))
        .setLagMs(statuses.stream().mapToLong(RetentionStatus::getLagMs).max().orElseThrow())
        .setProblem(
            statuses.stream()
                .map(RetentionStatus::getProblem)
                .filter(problem -> !problem.isEmpty())
                .findFirst()
                .orElse(""))
        .build();
  }

  private void previewPages(
      GroupInfo partition,
      ListClosedStreamsRequest request,
      RetentionPreview counted,
      CompletableFuture<RetentionPreview> result) {
    executor
        .execute(
            Request.newBuilder()
                .setGroupId(partition.getGroupId())
                .setPartitionSlots(partition.getSlots())
                .setRetention(RetentionRequest.newBuilder().setPreview(request))
                .build())
        .whenComplete(
            (response, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
                return;
              }
              PreviewPage page = response.getRetention().getPreview();
              RetentionPreview total = addCounts(counted, page.getCounts());
              if (page.hasNext()) {
                previewPages(
                    partition, request.toBuilder().setStart(page.getNext()).build(), total, result);
              } else {
                result.complete(total);
              }
            });
  }

  private static RetentionPreview addCounts(RetentionPreview left, RetentionPreview right) {
    return RetentionPreview.newBuilder()
        .setStreamCount(left.getStreamCount() + right.getStreamCount())
        .setRecordCount(left.getRecordCount() + right.getRecordCount())
        .setByteCount(left.getByteCount() + right.getByteCount())
        .setBlockedCount(left.getBlockedCount() + right.getBlockedCount())
        .build();
  }

  private CompletableFuture<List<Response>> executeOnPartitions(RetentionRequest.Builder request) {
    RetentionRequest built = request.build();
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions ->
                Partitions.callAll(
                    partitions,
                    targets ->
                        executor.executeAll(
                            FanOuts.createForGroups(
                                    Request.newBuilder().setRetention(built), targets)
                                .build())));
  }

  private CompletableFuture<RetentionResponse> executeForStream(
      String streamId, RetentionRequest.Builder request) {
    return executor
        .execute(
            Request.newBuilder().setSlot(Slots.computeSlot(streamId)).setRetention(request).build())
        .thenApply(Response::getRetention);
  }
}
