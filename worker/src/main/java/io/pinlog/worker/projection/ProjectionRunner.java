package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.OwnedApplication;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one partition's rows of one projection current, and answers reads of them.
 *
 * <p>Rows change only together with the checkpoint, by compare-and-set on it, so each record is
 * applied exactly once across retries, failovers and overlapping runners. While there are no
 * records, the cursor advances only in memory: a write would itself be a new log entry to pass.
 */
final class ProjectionRunner implements AutoCloseable {
  private static final int MAX_PAGE_RECORD_COUNT = 1024;
  private static final int TARGET_COMMIT_BYTES = 1 << 20;
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

  private final WorkerContext context;
  private final StoreClient store;
  private final OwnedApplication ownership;
  private final ProjectionManifest manifest;
  private final ProjectionTables tables;
  private final BackgroundLoop loop;

  /** The stored checkpoint; null while it is unknown. Guarded by this, like the next two fields. */
  private @Nullable ProjectionCheckpoint storedCheckpoint;

  private int pageRecordCount = MAX_PAGE_RECORD_COUNT;
  private Duration pollInterval = MIN_POLL_INTERVAL;

  /** A checkpoint that was stored, with cursors advanced over entries that had no records. */
  private volatile ProjectionCheckpoint checkpoint = ProjectionCheckpoint.getDefaultInstance();

  ProjectionRunner(WorkerContext context, OwnedApplication ownership, ProjectionManifest manifest) {
    this.context = context;
    this.ownership = ownership;
    this.manifest = manifest;
    store = new StoreClient(context.getExecutor());
    tables = new ProjectionTables(store, context.getOwner(), ownership, manifest.getName());
    loop =
        new BackgroundLoop(
            context.getEnvironment(),
            "projection-" + manifest.getName() + "-" + ownership.groupId(),
            MAX_POLL_INTERVAL,
            this::advanceProjection);
    loop.start();
  }

  OwnedApplication getOwnership() {
    return ownership;
  }

  ProjectionResponse handleRequest(ProjectionRequest request) {
    if (request.hasMergeRows()) {
      return ProjectionResponse.newBuilder()
          .addAllRows(mergeRows(request.getMergeRows().getRowsList()))
          .build();
    } else if (request.hasRebuild()) {
      startRebuild(request.getRebuild());
    } else if (!checkpoint.hasLive()) {
      loadCheckpoint();
    }
    // The watermark is taken before the rows are read, so the rows can only be ahead of it.
    ProjectionCheckpoint current = checkpoint;
    long buildId = current.getLive().getBuildId();
    ProjectionResponse.Builder response = describeProgress(current);
    if (request.hasGetRow()) {
      tables
          .readRows(buildId, List.of(request.getGetRow()))
          .forEach((key, value) -> response.addRowsBuilder().setKey(key).setValue(value));
    } else if (request.hasListRows()) {
      ProjectionTables.RowPage page = tables.listRows(buildId, request.getListRows());
      response.addAllRows(page.rows()).setHasMore(page.hasMore());
    }
    if (tables.readCheckpoint().getLive().getBuildId() != buildId) {
      forgetCheckpoint();
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The rows of projection " + manifest.getName() + " were replaced during the read");
    }
    return response.build();
  }

  @Override
  public void close() {
    loop.close();
  }

  private ProjectionResponse.Builder describeProgress(ProjectionCheckpoint current) {
    ProjectionBuild live = current.getLive();
    ProjectionResponse.Builder response =
        ProjectionResponse.newBuilder()
            .setGroupId(ownership.groupId())
            .setVersion(current.getVersion())
            .setRebuilding(current.hasPending())
            .setError(loop.getLastError());
    ReadChangesResponse unapplied = readChanges(live, 1);
    if (unapplied.getChangesCount() == 0 && unapplied.getCaughtUp()) {
      return response.setWatermark(unapplied.getCursor().getLowIndex());
    }
    loop.wakeUp();
    return response
        .setWatermark(live.getCursor().getLowIndex())
        .setLagMs(Math.max(1, context.getEnvironment().getTimeMs() - live.getWatermarkTimeMs()));
  }

  private Collection<ProjectionRow> mergeRows(List<ProjectionRow> rows) {
    ProjectionDefinition definition = getDefinition();
    return context.runLogic(
        () -> {
          Map<String, ProjectionRow> merged = new LinkedHashMap<>();
          rows.forEach(
              row ->
                  merged.merge(
                      row.getKey(),
                      row,
                      (left, right) ->
                          left.toBuilder()
                              .setValue(definition.mergeRows(left.getValue(), right.getValue()))
                              .build()));
          return merged.values();
        });
  }

  private synchronized void startRebuild(String requestId) {
    loadCheckpoint();
    if (!checkpoint.getRebuildRequestId().equals(requestId)) {
      ProjectionCheckpoint.Builder next =
          checkpoint.toBuilder().setPending(createBuild(checkpoint)).setRebuildRequestId(requestId);
      if (checkpoint.hasPending()) {
        next.addObsoleteBuildIds(checkpoint.getPending().getBuildId());
      }
      commitRows(next, 0, Map.of());
      loop.wakeUp();
    }
  }

  private synchronized Duration advanceProjection() {
    loadCheckpoint();
    // The rebuild goes first, so that it can replace live rows on which the projector fails.
    boolean maintaining = checkpoint.hasPending() || checkpoint.getObsoleteBuildIdsCount() > 0;
    if (checkpoint.hasPending()) {
      advanceRebuild();
    } else if (maintaining) {
      deleteObsoleteRows();
    }
    ReadChangesResponse page = applyPage(ProjectionCheckpoint.Builder::getLiveBuilder);
    pollInterval =
        page.getChangesCount() > 0
            ? MIN_POLL_INTERVAL
            : Collections.min(List.of(pollInterval.multipliedBy(2), MAX_POLL_INTERVAL));
    return maintaining || !page.getCaughtUp() ? Duration.ZERO : pollInterval;
  }

  private void advanceRebuild() {
    applyPage(ProjectionCheckpoint.Builder::getPendingBuilder);
    ProjectionBuild live = checkpoint.getLive();
    ProjectionBuild pending = checkpoint.getPending();
    if (pending.getCursor().getLowIndex()
        >= Math.max(live.getCursor().getLowIndex(), live.getCursor().getHighIndex())) {
      commitRows(
          checkpoint.toBuilder()
              .setLive(pending)
              .clearPending()
              .addObsoleteBuildIds(live.getBuildId()),
          0,
          Map.of());
    }
  }

  private ReadChangesResponse applyPage(
      Function<ProjectionCheckpoint.Builder, ProjectionBuild.Builder> selectBuild) {
    ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
    ProjectionBuild.Builder build = selectBuild.apply(next);
    SubscriptionCursor cursor = build.getCursor();
    if (cursor.getHighIndex() <= cursor.getLowIndex()) {
      build.setWindowTimeMs(context.getEnvironment().getTimeMs());
    }
    ReadChangesResponse page = readChanges(build.build(), pageRecordCount);
    if (page.getCursor().getLowIndex() > cursor.getLowIndex() || page.getCaughtUp()) {
      build.setWatermarkTimeMs(build.getWindowTimeMs());
    }
    build.setCursor(page.getCursor());
    if (page.getChangesCount() == 0) {
      checkpoint = next.build();
      return page;
    }
    long buildId = build.getBuildId();
    ProjectionDefinition definition = getDefinition();
    Map<String, Optional<ByteString>> rows =
        new RowBatch(context, definition)
            .applyChanges(page.getChangesList(), keys -> tables.readRows(buildId, keys));
    long rowBytes =
        rows.entrySet().stream()
            .mapToLong(
                row -> row.getKey().length() + row.getValue().map(ByteString::size).orElse(0))
            .sum();
    if (rowBytes > TARGET_COMMIT_BYTES && page.getChangesCount() > 1) {
      pageRecordCount = page.getChangesCount() / 2;
      return applyPage(selectBuild);
    } else if (rowBytes < TARGET_COMMIT_BYTES / 2) {
      pageRecordCount = Math.min(2 * pageRecordCount, MAX_PAGE_RECORD_COUNT);
    }
    commitRows(next, buildId, rows);
    return page;
  }

  private void deleteObsoleteRows() {
    List<Long> buildIds = checkpoint.getObsoleteBuildIdsList();
    ProjectionTables.RowPage page =
        tables.listRows(buildIds.getFirst(), ListRowsRequest.getDefaultInstance());
    ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
    if (!page.hasMore()) {
      next.clearObsoleteBuildIds().addAllObsoleteBuildIds(buildIds.subList(1, buildIds.size()));
    }
    commitRows(
        next,
        buildIds.getFirst(),
        page.rows().stream()
            .collect(Collectors.toMap(ProjectionRow::getKey, row -> Optional.empty())));
  }

  /** Starts again with no rows if the stored ones have another version, source or slot range. */
  private synchronized void loadCheckpoint() {
    if (storedCheckpoint != null) {
      return;
    }
    ProjectionCheckpoint stored = tables.readCheckpoint();
    if (stored.getEpoch() > ownership.epoch()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Projection %s has moved from epoch %d to %d"
              .formatted(manifest.getName(), ownership.epoch(), stored.getEpoch()));
    }
    storedCheckpoint = stored;
    ProjectionCheckpoint.Builder next =
        stored.toBuilder()
            .setFormatVersion(ProjectionTables.FORMAT_VERSION)
            .setEpoch(ownership.epoch());
    if (stored.getVersion() != manifest.getVersion()
        || !stored.getStreamType().equals(manifest.getStreamType())
        || !stored.getLive().getCursor().getSlots().equals(ownership.slots())) {
      next.setVersion(manifest.getVersion())
          .setStreamType(manifest.getStreamType())
          .setLive(createBuild(stored))
          .clearPending();
      Stream.of(stored.getLive(), stored.getPending())
          .map(ProjectionBuild::getBuildId)
          .filter(buildId -> buildId != 0)
          .forEach(next::addObsoleteBuildIds);
    }
    // Storing the epoch fences an earlier runner of this same worker, which has the same owner.
    if (next.build().equals(stored)) {
      checkpoint = stored;
    } else {
      commitRows(next, 0, Map.of());
    }
  }

  private synchronized void forgetCheckpoint() {
    storedCheckpoint = null;
    loop.wakeUp();
  }

  private void commitRows(
      ProjectionCheckpoint.Builder next, long buildId, Map<String, Optional<ByteString>> rows) {
    ProjectionCheckpoint expected = requireNonNull(storedCheckpoint);
    storedCheckpoint = null;
    try {
      tables.commitRows(expected, next.build(), buildId, rows);
    } catch (PinlogException e) {
      // The write lost to a new owner or to its own earlier attempt. Reloading resolves both.
      boolean superseded =
          e.getCode() == ErrorCode.CONFLICT || e.getCode() == ErrorCode.STALE_EPOCH;
      throw superseded
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
    storedCheckpoint = next.build();
    checkpoint = storedCheckpoint;
  }

  private ProjectionBuild createBuild(ProjectionCheckpoint previous) {
    return ProjectionBuild.newBuilder()
        .setBuildId(
            Math.max(previous.getLive().getBuildId(), previous.getPending().getBuildId()) + 1)
        .setCursor(SubscriptionCursor.newBuilder().setSlots(ownership.slots()))
        .setWatermarkTimeMs(context.getEnvironment().getTimeMs())
        .build();
  }

  private ReadChangesResponse readChanges(ProjectionBuild build, int maxRecordCount) {
    return await(
        store.readChanges(
            ReadChangesRequest.newBuilder()
                .setCursor(build.getCursor())
                .addStreamTypes(manifest.getStreamType())
                .setMaxRecordCount(maxRecordCount)
                .build()));
  }

  private ProjectionDefinition getDefinition() {
    return context
        .getRelease(ownership.deployment().getCurrentRelease())
        .findProjection(manifest.getName())
        .orElseThrow();
  }
}
