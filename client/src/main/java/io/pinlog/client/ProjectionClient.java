package io.pinlog.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.FanOuts;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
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
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.internal.Partitions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads projections. Every result carries each partition's watermark and lag, and its rows include
 * at least the records at or below those watermarks. Thread-safe and non-blocking.
 */
public final class ProjectionClient {
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  /** A request passes this by its last row, or to have two rows. */
  private static final int TARGET_MERGE_BYTES = 2 * Protocol.MAX_EVENT_BYTES;

  private static final int MAX_READ_ATTEMPT_COUNT = 4;
  private static final long MIN_POLL_INTERVAL_MS = 2;
  private static final long MAX_POLL_INTERVAL_MS = 200;

  private final RequestExecutor executor;

  public ProjectionClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Returns watermarks and lag without rows. Fails with {@code NOT_FOUND} for an unknown name. */
  public CompletableFuture<ProjectionView> getStatus(String name) {
    return getStatus(name, Slots.ALL);
  }

  /** Like {@link #getStatus(String)}, for at least the partitions that overlap {@code slots}. */
  public CompletableFuture<ProjectionView> getStatus(String name, SlotRange slots) {
    return readPartitions(ProjectionRequest.newBuilder().setName(name).build(), slots, 0);
  }

  /** Returns a view that has the row of {@code key}, or no row. */
  public CompletableFuture<ProjectionView> getRow(String name, String key) {
    return readView(ProjectionRequest.newBuilder().setName(name).setGetRow(key).build(), 1);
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
    return readView(
        ProjectionRequest.newBuilder().setName(name).setListRows(page).build(), maxRowCount);
  }

  /**
   * Starts a rebuild. It has finished once no partition reports {@code rebuilding}. If a rollout
   * has cancelled it, {@code live_build_id} is then still the previous one. Fails with {@code
   * LOGIC_FAILED} if it would omit deleted streams that the projection must not forget.
   */
  public CompletableFuture<ProjectionView> startRebuild(String name) {
    // No partition starts unless all can.
    return readView(ProjectionRequest.newBuilder().setName(name).setCheckRebuild(true).build(), 0)
        .thenCompose(checked -> readView(createRebuild(name).build(), 0));
  }

  /**
   * Like {@link #startRebuild}, but a JDBC projection starts again from empty tables, even if
   * another cluster or a lost history wrote them. Any other cluster is refused afterwards.
   */
  public CompletableFuture<ProjectionView> replaceTables(String name) {
    return readView(createRebuild(name).setReplaceTables(true).build(), 0);
  }

  private static ProjectionRequest.Builder createRebuild(String name) {
    return ProjectionRequest.newBuilder().setName(name).setRebuild(UUID.randomUUID().toString());
  }

  /** Returns the watermark and the lag in one partition. */
  public CompletableFuture<ProjectionResponse> getPartitionStatus(String name, int groupId) {
    return callPartition(groupId, ProjectionRequest.newBuilder().setName(name).build());
  }

  /**
   * Waits until the projection has applied the stream's record at {@code position}. The view has
   * only that stream's partition. Fails with {@code NOT_FOUND} if there is no such record, and with
   * {@code UNAVAILABLE} if the watermark is still behind it after {@code timeout}.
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
    BooleanSupplier isExpired =
        () -> Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0;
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
                  target.hasOrigin(),
                  StreamIds.getType(streamId),
                  slot,
                  page.getRecords(0).getLogIndex());
            })
        .thenCompose(target -> pollWatermark(target, isExpired, MIN_POLL_INTERVAL_MS));
  }

  /** The rows of a partition that {@code isChild} may still be served by an ancestor. */
  private record WatermarkTarget(
      String name,
      GroupInfo partition,
      boolean isChild,
      String streamType,
      int slot,
      long logIndex) {
    /** A watermark does not pass the records of other stream types while there is no lag. */
    boolean isReached(ProjectionResponse status) {
      return !status.getPendingStreamType().equals(streamType)
          && (status.getWatermark() >= logIndex || status.getLagMs() == 0);
    }
  }

  /** Returns the status of the target's partition, as a read of all partitions would show it. */
  private CompletableFuture<ProjectionResponse> readTargetStatus(WatermarkTarget target) {
    ProjectionRequest request = ProjectionRequest.newBuilder().setName(target.name()).build();
    return Partitions.callAll(
            List.of(target.partition()), targets -> callPartitions(targets, request))
        .thenCompose(
            responses -> {
              ProjectionResponse status = responses.get(0).getProjection();
              if (responses.size() == 1
                  && (!target.isReached(status)
                      || (!target.isChild()
                          && InheritedRows.listInheritedPages(status).isEmpty()))) {
                return CompletableFuture.completedFuture(
                    InheritedRows.removeInheritedPages(status));
              }
              return getStatus(target.name())
                  .thenApply(
                      view ->
                          view.getPartitionsList().stream()
                              .filter(page -> Slots.containsSlot(page.getSlots(), target.slot()))
                              .findAny()
                              .orElseThrow());
            });
  }

  private CompletableFuture<ProjectionView> pollWatermark(
      WatermarkTarget target, BooleanSupplier isExpired, long intervalMs) {
    return readTargetStatus(target)
        .thenCompose(
            status -> {
              if (target.isReached(status)) {
                return combinePages(target.name(), List.of(status), 0);
              } else if (isExpired.getAsBoolean()) {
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
                  .thenCompose(nextIntervalMs -> pollWatermark(target, isExpired, nextIntervalMs));
            });
  }

  private CompletableFuture<ProjectionView> readView(ProjectionRequest request, int maxRowCount) {
    return readView(request, maxRowCount, 1);
  }

  /** Repeats the read if a partition switched versions or split between two of its requests. */
  private CompletableFuture<ProjectionView> readView(
      ProjectionRequest request, int maxRowCount, int attempt) {
    return readPartitions(request, Slots.ALL, maxRowCount)
        .exceptionallyCompose(
            error -> {
              PinlogException failure = PinlogException.from(error);
              if (failure.getCode() != ErrorCode.CONFLICT
                  && failure.getCode() != ErrorCode.WRONG_PARTITION) {
                throw failure;
              } else if (attempt == MAX_READ_ATTEMPT_COUNT) {
                throw new PinlogException(
                    ErrorCode.UNAVAILABLE, failure.getFailure().getMessage(), failure);
              }
              return readView(request, maxRowCount, attempt + 1);
            });
  }

  private CompletableFuture<ProjectionView> readPartitions(
      ProjectionRequest request, SlotRange slots, int maxRowCount) {
    return readPages(request, slots)
        .thenCompose(
            pages ->
                InheritedRows.hasOutdatedPage(pages)
                    ? readPages(request, slots)
                    : CompletableFuture.completedFuture(pages))
        .thenCompose(pages -> unifyVersions(request, pages, maxRowCount));
  }

  private CompletableFuture<List<ProjectionResponse>> readPages(
      ProjectionRequest request, SlotRange slots) {
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions ->
                Partitions.callAll(
                    partitions.stream()
                        .filter(partition -> Slots.overlapsRange(partition.getSlots(), slots))
                        .toList(),
                    targets -> callPartitions(targets, request)))
        .thenApply(responses -> responses.stream().map(Response::getProjection).toList());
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

  /**
   * While partitions switch versions, the ones that have not yet switched serve their pending rows.
   */
  private CompletableFuture<ProjectionView> unifyVersions(
      ProjectionRequest request, List<ProjectionResponse> responses, int maxRowCount) {
    List<ProjectionResponse> pages = InheritedRows.selectPages(responses);
    // Partitions learn of a deploy one by one, so not all report the same release as withdrawn.
    List<ByteString> withdrawnReleases =
        pages.stream()
            .filter(ProjectionResponse::getIsWithdrawn)
            .map(ProjectionResponse::getRelease)
            .distinct()
            .toList();
    Predicate<ProjectionResponse> isWithdrawn =
        page -> withdrawnReleases.contains(page.getRelease());
    if (maxRowCount == 0
        || (pages.stream().map(ProjectionResponse::getVersion).distinct().count() == 1
            && pages.stream().map(isWithdrawn::test).distinct().count() == 1)) {
      if (maxRowCount > 0 && InheritedRows.hasOutdatedPage(responses)) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Projection "
                + request.getName()
                + " has not caught up with the rows of an interrupted change of version or storage");
      }
      return combinePages(request.getName(), pages, maxRowCount);
    }
    int version =
        pages.stream()
            .map(ProjectionResponse::getVersion)
            .filter(
                candidate ->
                    request.getVersion() == 0
                        && pages.stream()
                            .allMatch(
                                page ->
                                    (page.getVersion() == candidate && !isWithdrawn.test(page))
                                        || page.getReadyVersion() == candidate))
            .findFirst()
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.CONFLICT,
                        "Projection "
                            + request.getName()
                            + " has different versions on its partitions during a deploy"));
    return readPartitions(request.toBuilder().setVersion(version).build(), Slots.ALL, maxRowCount);
  }

  private CompletableFuture<ProjectionView> combinePages(
      String name, List<ProjectionResponse> pages, int maxRowCount) {
    ProjectionView.Builder view = ProjectionView.newBuilder().setName(name);
    NavigableMap<String, List<ProjectionRow>> rowsByKey = new TreeMap<>(KEY_ORDER);
    for (ProjectionResponse page : pages) {
      view.addPartitions(page.toBuilder().clearRows().clearHasMore())
          .setLagMs(Math.max(view.getLagMs(), page.getLagMs()));
      for (ProjectionRow row : page.getRowsList()) {
        rowsByKey.computeIfAbsent(row.getKey(), key -> new ArrayList<>()).add(row);
      }
    }
    // A key beyond the end of a truncated page may lack that partition's share.
    boolean truncated = rowsByKey.size() > maxRowCount;
    for (ProjectionResponse page : pages) {
      if (page.getHasMore()) {
        rowsByKey.tailMap(page.getRows(page.getRowsCount() - 1).getKey(), false).clear();
        truncated = true;
      }
    }
    while (rowsByKey.size() > maxRowCount) {
      rowsByKey.pollLastEntry();
    }
    if (truncated) {
      view.setNextKey(rowsByKey.lastKey());
    }
    return mergeRows(name, pages.get(0), rowsByKey)
        .thenApply(rows -> view.addAllRows(rows).build());
  }

  /** Has {@code merger} combine the rows of equal keys, in as many requests as their size needs. */
  private CompletableFuture<List<ProjectionRow>> mergeRows(
      String name, ProjectionResponse merger, Map<String, List<ProjectionRow>> rowsByKey) {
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
      return CompletableFuture.completedFuture(
          rowsByKey.values().stream().flatMap(List::stream).toList());
    }
    ProjectionRequest merge =
        ProjectionRequest.newBuilder()
            .setName(name)
            .setVersion(merger.getVersion())
            .setRelease(merger.getRelease())
            .setMergeRows(batch)
            .build();
    return callPartition(merger.getGroupId(), merge)
        .thenCompose(
            merged -> {
              for (ProjectionRow row : merged.getRowsList()) {
                requireNonNull(rowsByKey.get(row.getKey())).add(0, row);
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
