package io.pinlog.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.FanOuts;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BuildAction;
import io.pinlog.api.v1.BuildChange;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionRows;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.SearchState;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.internal.Partitions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads projections. Every result carries each partition's watermark and lag. Its rows are of one
 * build, and include each record at or below those watermarks exactly once, or the read fails.
 * Thread-safe and non-blocking.
 */
public final class ProjectionClient {
  /** A request passes this by its last row, or to have two rows. */
  private static final int TARGET_MERGE_BYTES = 2 * Protocol.MAX_EVENT_BYTES;

  private static final int MAX_READ_ATTEMPT_COUNT = 4;
  private static final long MIN_POLL_INTERVAL_MS = 2;
  private static final long MAX_POLL_INTERVAL_MS = 200;

  private final RequestExecutor executor;
  private final boolean allowsIncomplete;
  private final long maxCheckpointAgeMs;

  public ProjectionClient(RequestExecutor executor) {
    this(executor, false, 0);
  }

  private ProjectionClient(
      RequestExecutor executor, boolean allowsIncomplete, long maxCheckpointAgeMs) {
    this.executor = executor;
    this.allowsIncomplete = allowsIncomplete;
    this.maxCheckpointAgeMs = maxCheckpointAgeMs;
  }

  /**
   * Returns a client that also reads incomplete rows, in a view with {@code is_incomplete}. Other
   * clients fail with {@code CONFLICT} and the reason {@code PROJECTION_INCOMPLETE}.
   */
  public ProjectionClient allowIncomplete() {
    return new ProjectionClient(executor, true, maxCheckpointAgeMs);
  }

  /**
   * Returns a client for monitoring, whose status of a JDBC projection may be {@code maxAge} old.
   * Other clients wait for a new read of the database, and so does {@link #awaitRecord}.
   */
  public ProjectionClient allowCheckpointAge(Duration maxAge) {
    return new ProjectionClient(executor, allowsIncomplete, maxAge.toMillis());
  }

  /** Returns watermarks and lag without rows. Fails with {@code NOT_FOUND} for an unknown name. */
  public CompletableFuture<ProjectionView> getStatus(String name) {
    return getStatus(name, Slots.ALL);
  }

  /** Like {@link #getStatus(String)}, for at least the partitions that overlap {@code slots}. */
  public CompletableFuture<ProjectionView> getStatus(String name, SlotRange slots) {
    return readPages(createRequest(name).build(), slots)
        .thenApply(pages -> createView(name, pages).build());
  }

  /** Returns a view that has the row of {@code key}, or no row. */
  public CompletableFuture<ProjectionView> getRow(String name, String key) {
    return readRows(createRequest(name).setGetRow(key).build(), 1, 1);
  }

  /** Returns the rows after {@code afterKey}, or from the start if it is null. */
  public CompletableFuture<ProjectionView> listRows(
      String name, @Nullable String afterKey, int maxRowCount) {
    if (maxRowCount <= 0) {
      return CompletableFuture.failedFuture(
          new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "Expected a positive row limit, found " + maxRowCount));
    }
    ListRowsRequest.Builder page = ListRowsRequest.newBuilder().setMaxRowCount(maxRowCount);
    if (afterKey != null) {
      page.setAfterKey(afterKey);
    }
    return readRows(createRequest(name).setListRows(page).build(), maxRowCount, 1);
  }

  /**
   * Starts a pending build, and returns the status. The rebuild has ended once no partition reports
   * {@code rebuilding}; if it was cancelled, {@code build_id} is still the previous one. Fails with
   * {@code LOGIC_FAILED} if it would omit deleted streams that the projection must not forget.
   */
  public CompletableFuture<ProjectionView> startRebuild(String name) {
    return changeBuild(name, BuildAction.BUILD_REBUILD);
  }

  /** Discards the pending build of a rebuild, if there is one, and returns the status. */
  public CompletableFuture<ProjectionView> cancelRebuild(String name) {
    return changeBuild(name, BuildAction.BUILD_CANCEL);
  }

  /**
   * Like {@link #startRebuild}, but a JDBC projection starts again from empty tables, even if
   * another cluster or a lost history wrote them. Any other cluster is refused afterwards. With
   * {@link #allowIncomplete}, the new tables may omit deleted streams, and the previous ones then
   * stay in another schema.
   */
  public CompletableFuture<ProjectionView> replaceTables(String name) {
    ProjectionRequest request =
        createRequest(name).setRebuild(UUID.randomUUID().toString()).setReplaceTables(true).build();
    return getStatus(name)
        .thenCompose(
            status ->
                status.getPartitions(0).getSqlSchema().isEmpty()
                    ? startRebuild(name)
                    // Only the first partition that gets the request checks all for deleted
                    // streams.
                    : readPages(request, Slots.createRange(0, 1))
                        .thenCompose(first -> readPages(request, Slots.ALL))
                        .thenApply(pages -> createView(name, pages).build()));
  }

  private CompletableFuture<ProjectionView> changeBuild(String name, BuildAction action) {
    return getStatus(name, Slots.createRange(0, 1))
        .thenCombine(
            new ClusterClient(executor).getClusterMap(),
            (status, map) -> {
              if (FeatureLevels.getActiveLevel(map) < FeatureLevels.FOURTH_LEVEL) {
                throw new PinlogException(
                    ErrorCode.CONFLICT,
                    "A rebuild needs feature level 4: run `pinlog cluster finalize-upgrade`");
              }
              return status.getPartitions(0).getApplication();
            })
        .thenCompose(
            application -> {
              return runRollout(
                  RolloutRequest.newBuilder()
                      .setApplication(application)
                      .setRequestId(UUID.randomUUID().toString())
                      .setChangeBuild(
                          BuildChange.newBuilder().setProjection(name).setAction(action))
                      .build());
            })
        .thenCompose(
            rollout ->
                readPages(
                    createRequest(name).setMinGeneration(rollout.getGeneration()).build(),
                    Slots.ALL))
        .thenApply(pages -> createView(name, pages).build());
  }

  /** Completes once the generation is committed, which a later rollback does not undo. */
  private CompletableFuture<Rollout> runRollout(RolloutRequest request) {
    return executor
        .execute(
            Request.newBuilder()
                .setGroupId(Protocol.METADATA_GROUP_ID)
                .setDeploy(DeployRequest.newBuilder().setRollout(request))
                .build())
        .thenCompose(
            response -> {
              Rollout rollout = response.getDeploy().getRollout();
              // Only a refused request has no generation.
              if (rollout.getGeneration() == 0) {
                throw new PinlogException(rollout.getFailure());
              }
              // The coordinator delays each answer until the rollout has advanced.
              return rollout.hasFailure() || rollout.getPhase() == RolloutPhase.ROLLOUT_COMPLETED
                  ? CompletableFuture.completedFuture(rollout)
                  : runRollout(request);
            });
  }

  private ProjectionRequest.Builder createRequest(String name) {
    return ProjectionRequest.newBuilder()
        .setName(name)
        .setAllowIncomplete(allowsIncomplete)
        .setMaxCheckpointAgeMs(maxCheckpointAgeMs);
  }

  /** Returns the watermark and the lag in one partition. */
  public CompletableFuture<ProjectionResponse> getPartitionStatus(String name, int groupId) {
    return callPartition(groupId, createRequest(name).build())
        .thenApply(ProjectionClient::convertThirdLevelError);
  }

  /**
   * Waits until the projection has applied the stream's record at {@code position}. The view has
   * only that stream's partition. Fails with {@code NOT_FOUND} if there is no such record, and with
   * {@code UNAVAILABLE} if the watermark is still behind it after {@code timeout}. SQL readers may
   * bypass the watermark view, so incomplete tables fail it like a read of incomplete rows.
   */
  public CompletableFuture<ProjectionView> awaitRecord(
      String name, String streamId, long position, Duration timeout) {
    if (position < 0 || timeout.isNegative()) {
      return CompletableFuture.failedFuture(
          new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected a position and a timeout of at least 0, found %d and %d ms"
                  .formatted(position, timeout.toMillis())));
    }
    long startNanos = System.nanoTime();
    return new StoreClient(executor)
        .readStream(
            ReadStreamRequest.newBuilder()
                .setStreamId(streamId)
                .setFromPosition(position)
                .setMaxRecordCount(1)
                .build())
        .thenCombine(
            new ClusterClient(executor).listPartitions(),
            (page, partitions) -> {
              if (page.getRecordsCount() == 0) {
                throw new PinlogException(
                    ErrorCode.NOT_FOUND,
                    "Stream " + streamId + " has no record at position " + position);
              }
              int slot = Slots.computeSlot(streamId);
              GroupInfo target =
                  partitions.stream()
                      .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
                      .findFirst()
                      .orElseThrow();
              return new WatermarkTarget(
                  name,
                  target,
                  StreamIds.getType(streamId),
                  slot,
                  page.getRecords(0).getLogIndex(),
                  startNanos);
            })
        .thenCompose(target -> pollWatermark(target, timeout, MIN_POLL_INTERVAL_MS));
  }

  private record WatermarkTarget(
      String name,
      GroupInfo partition,
      String streamType,
      int slot,
      long logIndex,
      long startNanos) {
    Duration measureElapsed() {
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** A watermark does not pass the records of other stream types while there is no lag. */
    boolean isReached(ProjectionResponse status) {
      if (!status.getStreamType().isEmpty()
          && !status.getStreamType().equals(streamType)
          && !status.getPendingStreamType().equals(streamType)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Projection %s: expected a stream of type %s, found one of type %s"
                .formatted(name, status.getStreamType(), streamType));
      }
      return !status.getIsStale()
          && !status.getPendingStreamType().equals(streamType)
          && (status.getWatermark() >= logIndex || status.getLagMs() == 0);
    }
  }

  private CompletableFuture<ProjectionResponse> readTargetStatus(WatermarkTarget target) {
    // Any read of the database since the start of the wait can confirm the record.
    ProjectionRequest request =
        createRequest(target.name())
            .setMaxCheckpointAgeMs(target.measureElapsed().toMillis())
            .build();
    return readPages(request, List.of(target.partition()))
        .thenApply(
            pages ->
                pages.stream()
                    .filter(page -> Slots.containsSlot(page.getSlots(), target.slot()))
                    .findAny()
                    .orElseThrow());
  }

  private CompletableFuture<ProjectionView> pollWatermark(
      WatermarkTarget target, Duration timeout, long intervalMs) {
    return readTargetStatus(target)
        .thenCompose(
            status -> {
              boolean isIncomplete = status.getAreTablesIncomplete() && !allowsIncomplete;
              boolean isUndecided =
                  isIncomplete && status.getSearchState() != SearchState.SEARCH_IDLE;
              if (target.isReached(status) && !isUndecided) {
                if (isIncomplete) {
                  ProjectionBuilds.checkComplete(
                      createRequest(target.name()).build(), explainIncompleteness(target, status));
                }
                return CompletableFuture.completedFuture(
                    createView(target.name(), List.of(status)).build());
              } else if (target.measureElapsed().compareTo(timeout) >= 0) {
                throw new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "Timed out waiting for projection %s: expected watermark %d in partition %d, found %d%s"
                        .formatted(
                            target.name(),
                            target.logIndex(),
                            status.getGroupId(),
                            status.getWatermark(),
                            status.getError().isEmpty() ? "" : ". " + status.getError()));
              }
              return new CompletableFuture<Long>()
                  .completeOnTimeout(
                      Math.min(2 * intervalMs, MAX_POLL_INTERVAL_MS),
                      intervalMs,
                      TimeUnit.MILLISECONDS)
                  .thenCompose(nextIntervalMs -> pollWatermark(target, timeout, nextIntervalMs));
            });
  }

  private static String explainIncompleteness(WatermarkTarget target, ProjectionResponse status) {
    return status.getIncompleteReason().isEmpty()
        ? "The rows of projection %s %s in another partition; `pinlog projection list` gives the cause."
            .formatted(target.name(), ProjectionBuilds.INCOMPLETE_PHRASE)
        : status.getIncompleteReason();
  }

  /**
   * Repeats the read if the partitions switch builds or split meanwhile. It then names the latest
   * build, so a partition that is behind answers {@code UNAVAILABLE}, which the executor retries.
   */
  private CompletableFuture<ProjectionView> readRows(
      ProjectionRequest request, int maxRowCount, int attempt) {
    ProjectionRequest.Builder retry = request.toBuilder();
    Consumer<List<ProjectionResponse>> checker =
        pages -> {
          retry.setBuildId(
              pages.stream().mapToLong(ProjectionResponse::getBuildId).max().orElseThrow());
          checkPages(request, pages);
        };
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions ->
                readWindows(
                    request,
                    partitions,
                    0,
                    new RowAccumulator(maxRowCount, partitions.size()),
                    checker))
        .exceptionallyCompose(
            error -> {
              PinlogException failure = PinlogException.from(error);
              if ((failure.getCode() != ErrorCode.CONFLICT
                      && failure.getCode() != ErrorCode.WRONG_PARTITION)
                  || failure.getFailure().getReason().equals(ProjectionBuilds.INCOMPLETE_REASON)) {
                throw failure;
              } else if (attempt == MAX_READ_ATTEMPT_COUNT) {
                throw new PinlogException(
                    ErrorCode.UNAVAILABLE, failure.getFailure().getMessage(), failure);
              }
              return readRows(retry.build(), maxRowCount, attempt + 1);
            });
  }

  /**
   * Reads the partitions from {@code startIndex}, a few at a time. If the page is short because
   * they were asked for too few rows, it starts again, so that each partition has one watermark.
   */
  private CompletableFuture<ProjectionView> readWindows(
      ProjectionRequest request,
      List<GroupInfo> partitions,
      int startIndex,
      RowAccumulator rows,
      Consumer<List<ProjectionResponse>> checker) {
    int endIndex = rows.computeWindowEnd(startIndex);
    List<CompletableFuture<List<ProjectionResponse>>> reads = new ArrayList<>();
    for (int index = startIndex; index < endIndex; index++) {
      ProjectionRequest.Builder read = request.toBuilder();
      if (request.hasListRows()) {
        read.getListRowsBuilder().setMaxRowCount(rows.getRowCount(index));
      }
      reads.add(readPages(read.build(), List.of(partitions.get(index))));
    }
    return Futures.collectResults(reads)
        .thenCompose(
            results -> {
              for (int index = startIndex; index < endIndex; index++) {
                for (ProjectionResponse page : results.get(index - startIndex)) {
                  rows.addPage(index, page);
                }
              }
              boolean isLast = endIndex == partitions.size();
              if (isLast && rows.isShort()) {
                return readWindows(request, partitions, 0, rows.createLargerAccumulator(), checker);
              } else if (!isLast && !rows.isFull()) {
                return readWindows(request, partitions, endIndex, rows, checker);
              }
              checker.accept(rows.statuses);
              return mergeRows(request.getName(), rows.statuses.get(0), rows.sharesByKey)
                  .thenCompose(
                      merged -> {
                        rows.limitPageBytes();
                        return isLast
                            ? CompletableFuture.completedFuture(createPage(request.getName(), rows))
                            : readWindows(request, partitions, endIndex, rows, checker);
                      });
            });
  }

  private static void checkPages(ProjectionRequest request, List<ProjectionResponse> pages) {
    ProjectionResponse first = pages.get(0);
    boolean hasWithdrawnRows = pages.stream().anyMatch(ProjectionResponse::getIsWithdrawn);
    List<SubscriptionCursor> reachedCursors =
        pages.stream()
            .flatMap(
                page ->
                    page.getReachedCursorsList().stream()
                        .filter(reached -> !reached.getSlots().equals(page.getSlots())))
            .distinct()
            .toList();
    for (ProjectionResponse page : pages) {
      ProjectionBuilds.checkComplete(request, page.getIncompleteReason());
      if (page.getBuildId() != first.getBuildId()
          || page.getVersion() != first.getVersion()
          || (hasWithdrawnRows && !page.getRelease().equals(first.getRelease()))) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Projection %s has different builds in partitions %d and %d"
                .formatted(request.getName(), first.getGroupId(), page.getGroupId()));
      } else if (page.hasInherited()
          || page.getLaterInheritedCount() > 0
          || isBehind(page, page.getReachedCursorsList())
          || isBehind(page, reachedCursors)) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Projection %s in partition %d has not caught up with its previous rows"
                .formatted(request.getName(), page.getGroupId()));
      }
    }
  }

  /** At feature level 3, only the lower half of a split knows what earlier reads have had. */
  private static boolean isBehind(
      ProjectionResponse page, List<SubscriptionCursor> reachedCursors) {
    return reachedCursors.stream()
        .anyMatch(
            reached ->
                page.getWatermark() < reached.getLowIndex()
                    && Slots.overlapsRange(reached.getSlots(), page.getSlots()));
  }

  /** A worker of release 0.3.0 lists no builds, and reports incomplete rows as an error. */
  private static ProjectionResponse convertThirdLevelError(ProjectionResponse page) {
    return page.getBuildsCount() == 0
            && page.getError().contains(ProjectionBuilds.INCOMPLETE_PHRASE)
        ? page.toBuilder().setIncompleteReason(page.getError() + ".").clearError().build()
        : page;
  }

  private CompletableFuture<List<ProjectionResponse>> readPages(
      ProjectionRequest request, SlotRange slots) {
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions ->
                readPages(
                    request,
                    partitions.stream()
                        .filter(partition -> Slots.overlapsRange(partition.getSlots(), slots))
                        .toList()));
  }

  private CompletableFuture<List<ProjectionResponse>> readPages(
      ProjectionRequest request, List<GroupInfo> partitions) {
    return Partitions.callAll(partitions, targets -> callPartitions(targets, request))
        .thenApply(
            responses ->
                responses.stream()
                    .map(response -> convertThirdLevelError(response.getProjection()))
                    .toList());
  }

  private List<CompletableFuture<Response>> callPartitions(
      List<GroupInfo> partitions, ProjectionRequest request) {
    FanOutRequest fanOut =
        FanOuts.createForGroups(Request.newBuilder().setProjection(request), partitions).build();
    // The rows of several partitions may not fit in a relay's response.
    return request.hasListRows() || request.hasGetRow()
        ? FanOuts.listRequests(fanOut).stream().map(executor::execute).toList()
        : executor.executeAll(fanOut);
  }

  private static ProjectionView.Builder createView(String name, List<ProjectionResponse> pages) {
    ProjectionView.Builder view = ProjectionView.newBuilder().setName(name);
    for (ProjectionResponse page : pages) {
      view.addPartitions(
              page.toBuilder()
                  .clearRows()
                  .clearHasMore()
                  .clearInherited()
                  .clearLaterInherited()
                  .clearReachedCursors())
          .setIsIncomplete(view.getIsIncomplete() || !page.getIncompleteReason().isEmpty())
          .setLagMs(Math.max(view.getLagMs(), page.getLagMs()));
    }
    return view;
  }

  private static ProjectionView createPage(String name, RowAccumulator rows) {
    ProjectionView.Builder view = createView(name, rows.statuses);
    rows.sharesByKey.values().forEach(view::addAllRows);
    if (rows.hasMore()) {
      view.setNextKeyBytes(rows.sharesByKey.lastKey());
    }
    return view.build();
  }

  /** Has {@code merger} combine the rows of equal keys, in as many requests as their size needs. */
  private CompletableFuture<Void> mergeRows(
      String name, ProjectionResponse merger, Map<ByteString, List<ProjectionRow>> rowsByKey) {
    ProjectionRows.Builder batch = ProjectionRows.newBuilder();
    long batchBytes = 0;
    for (List<ProjectionRow> shares : rowsByKey.values()) {
      int count = 0;
      while (shares.size() > 1
          && count < shares.size()
          && (batchBytes < TARGET_MERGE_BYTES || batch.getRowsCount() < 2)) {
        batchBytes += shares.get(count).getSerializedSize();
        batch.addRows(shares.get(count++));
      }
      shares.subList(0, count).clear();
    }
    if (batch.getRowsCount() == 0) {
      return CompletableFuture.allOf();
    }
    ProjectionRequest merge =
        ProjectionRequest.newBuilder()
            .setName(name)
            .setBuildId(merger.getBuildId())
            .setVersion(merger.getVersion())
            .setRelease(merger.getRelease())
            .setMergeRows(batch)
            .build();
    return callPartition(merger.getGroupId(), merge)
        .thenCompose(
            merged -> {
              for (ProjectionRow row : merged.getRowsList()) {
                requireNonNull(rowsByKey.get(row.getKeyBytes())).add(0, row);
              }
              return mergeRows(name, merger, rowsByKey);
            });
  }

  private CompletableFuture<ProjectionResponse> callPartition(
      int groupId, ProjectionRequest request) {
    return executor
        .execute(Request.newBuilder().setGroupId(groupId).setProjection(request).build())
        .thenApply(Response::getProjection);
  }
}
