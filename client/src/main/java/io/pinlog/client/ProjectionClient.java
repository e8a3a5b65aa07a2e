package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionRows;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads projections. Every result carries each partition's watermark and lag, and its rows include
 * at least the records at or below those watermarks. Thread-safe and non-blocking.
 */
public final class ProjectionClient {
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  private final RequestExecutor executor;

  public ProjectionClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Returns watermarks and lag without rows. Fails with {@code NOT_FOUND} for an unknown name. */
  public CompletableFuture<ProjectionView> getStatus(String name) {
    return readView(ProjectionRequest.newBuilder().setName(name).build(), 0);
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

  /** Starts a rebuild. It has finished once no partition reports {@code rebuilding}. */
  public CompletableFuture<ProjectionView> startRebuild(String name) {
    return readView(
        ProjectionRequest.newBuilder()
            .setName(name)
            .setRebuild(UUID.randomUUID().toString())
            .build(),
        0);
  }

  /** Returns the watermark and the lag in one partition. */
  public CompletableFuture<ProjectionResponse> getPartitionStatus(String name, int groupId) {
    return callPartition(groupId, ProjectionRequest.newBuilder().setName(name).build());
  }

  private CompletableFuture<ProjectionView> readView(ProjectionRequest request, int maxRowCount) {
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions -> {
              List<CompletableFuture<ProjectionResponse>> pages =
                  partitions.stream()
                      .map(partition -> callPartition(partition.getGroupId(), request))
                      .toList();
              return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
                  .thenCompose(
                      unused ->
                          combinePages(
                              request.getName(),
                              pages.stream().map(CompletableFuture::join).toList(),
                              maxRowCount));
            });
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
    if (!rowsByKey.isEmpty()
        && pages.stream().map(ProjectionResponse::getVersion).distinct().count() > 1) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Projection " + name + " has different versions on its partitions during a deploy");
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
    List<ProjectionRow> rows = rowsByKey.values().stream().flatMap(List::stream).toList();
    if (rows.size() == rowsByKey.size()) {
      return CompletableFuture.completedFuture(view.addAllRows(rows).build());
    }
    ProjectionRequest merge =
        ProjectionRequest.newBuilder()
            .setName(name)
            .setMergeRows(ProjectionRows.newBuilder().addAllRows(rows))
            .build();
    return callPartition(pages.get(0).getGroupId(), merge)
        .thenApply(merged -> view.addAllRows(merged.getRowsList()).build());
  }

  private CompletableFuture<ProjectionResponse> callPartition(
      int groupId, ProjectionRequest request) {
    return executor
        .execute(Request.newBuilder().setGroupId(groupId).setProjection(request).build())
        .thenApply(Response::getProjection);
  }
}
