package io.pinlog.worker.projection;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.RowFragments;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.RowSet;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.Partitions;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.projection.BuildTargets.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one partition's rows of one projection current, and answers reads of them.
 *
 * <p>Rows change only together with the checkpoint, by compare-and-set on it, so each record is
 * applied exactly once across retries, failovers and overlapping runners. While there are no
 * records, the cursor advances only in memory: a write would itself be a new log entry to pass.
 * Reads use only the stored checkpoint and write nothing, so they work on full disks.
 */
final class RowProjectionRunner extends ProjectionRunner {
  /** How long a status waits for a build that has just gone live to pass the previous one. */
  private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A longer page writes a shared row less often, and shares its round trips among more records.
   */
  private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * The limit of a page of committed records, which are in memory anyway. A page takes two round
   * trips, during which a saturated partition commits more than {@link #MAX_PAGE_RECORD_COUNT}.
   */
  static final int MAX_COMMITTED_RECORD_COUNT = 8 * MAX_PAGE_RECORD_COUNT;

  /** Only a page that is computed within this time lets the next exceed the size of a scan. */
  private static final Duration MAX_FAST_PAGE_DURATION = Duration.ofMillis(500);

  private static final long MAX_CACHED_ROW_BYTES = 1 << 20;

  /** After a shorter pause in the traffic, the rows are still cached. */
  private static final Duration ROW_CACHE_TIMEOUT = Duration.ofMinutes(1);

  private record CachedRows(Map<RowKey, Optional<ByteString>> rows, long writeNanos) {}

  private final long startNanos = context.getEnvironment().getNanoTime();
  private final RowTables tables;
  private final CommittedPages committedPages;

  /**
   * By build ID, the stored fragments that the last pages have used. They are current as long as
   * each write finds {@link #storedCheckpoint}. Confined to the loop.
   */
  private final Map<Long, CachedRows> cachedRows = new HashMap<>();

  /** Null while it is unknown. Confined to the loop, like the next three fields. */
  private @Nullable ProjectionCheckpoint storedCheckpoint;

  /** A checkpoint that was stored, with cursors advanced over entries that had no records. */
  private ProjectionCheckpoint checkpoint = ProjectionCheckpoint.getDefaultInstance();

  /** By build ID, because a page at the end of the log says nothing about the size of a backlog. */
  private final Map<Long, Integer> pageRecordCounts = new HashMap<>();

  /** The records of the live build that fit in a page, judging by its last one. */
  private int committedRecordLimit;

  /** The builds whose last stored page was the last available one. */
  private final Set<Long> caughtUpBuildIds = new HashSet<>();

  /** Maps a stored build to its advanced copy, from which a read computes the lag. */
  private volatile Map<ProjectionBuild, ProjectionBuild> scannedBuilds = Map.of();

  RowProjectionRunner(
      WorkerContext context, OwnedApplication ownership, ProjectionManifest manifest) {
    super(context, ownership, manifest);
    tables = new RowTables(context, ownership, manifest.getName());
    committedPages =
        new CommittedPages(
            new StoreClient(
                Partitions.requireSlots(context.getLinkedExecutor(), ownership.slots())),
            manifest.getStreamType(),
            context
                .getCommitFeeds()
                .openFeed(manifest.getStreamType(), ownership.slots(), loop::wakeUp));
  }

  @Override
  public void close() {
    super.close();
    committedPages.close();
  }

  @Override
  BuildFeed.Page readRecords(
      Role role, ProjectionBuild.Builder build, int maxRecordCount, BooleanSupplier wasAwaited) {
    if (role == Role.PENDING) {
      return super.readRecords(role, build, maxRecordCount, wasAwaited);
    }
    int maxCommittedCount =
        maxRecordCount < MAX_PAGE_RECORD_COUNT
            ? maxRecordCount
            : Math.max(maxRecordCount, committedRecordLimit);
    BuildFeed.Page page =
        committedPages.findPage(build, maxCommittedCount, context.getEnvironment().getTimeMs());
    if (page == null) {
      page = super.readRecords(role, build, maxRecordCount, wasAwaited);
      committedPages.noteScan(page);
    }
    return page;
  }

  @Override
  Duration getBusyPollInterval() {
    return BUSY_POLL_INTERVAL;
  }

  @Override
  ProjectionResponse handleRequest(ProjectionRequest request) {
    if (request.hasRebuild()) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "has keyed rows, and no tables to replace");
    }
    // The watermark is read before the rows, so the rows can only be ahead of it.
    ProjectionCheckpoint current = assignBuilds(tables.readCheckpoint());
    ProjectionBuild live = current.getLive();
    checkRequestedBuild(request, live);
    if (request.hasMergeRows()) {
      return mergeRows(live, request.getMergeRows().getRowsList());
    }
    BuildProgress progress = describeBuild(Role.LIVE, live);
    boolean readsRows = request.hasGetRow() || request.hasListRows();
    checkWatermarkReached(current, progress, readsRows);
    ProjectionResponse.Builder response =
        describeRows(code.assignRelease(Role.LIVE, live.toBuilder()).build(), progress)
            .addBuilds(progress)
            .setRebuilding(isRebuilding(current))
            .setHasStaleRows(current.getObsoleteBuildIdsCount() > 0)
            .addAllReachedCursors(current.getReachedCursorsList());
    if (hasPendingBuild(current)) {
      response.addBuilds(describeBuild(Role.PENDING, current.getPending()));
    }
    if (readsRows) {
      addRows(request, live, response);
    }
    return response.build();
  }

  private BuildProgress describeBuild(Role role, ProjectionBuild stored) {
    return describeBuild(role, stored, scannedBuilds.getOrDefault(stored, stored));
  }

  /** At feature level 3, the checkpoint may have a build that a rollback has withdrawn. */
  private boolean hasPendingBuild(ProjectionCheckpoint current) {
    return BuildTargets.hasVersion(current.getPending(), manifest);
  }

  private boolean isRebuilding(ProjectionCheckpoint current) {
    return hasPendingBuild(current)
        || !BuildTargets.hasVersion(current.getLive(), manifest)
        || code.isWithdrawn(current.getLive());
  }

  private void checkRequestedBuild(ProjectionRequest request, ProjectionBuild live) {
    if (live.getDeployedId() < request.getBuildId()) {
      throw createError(
          ErrorCode.UNAVAILABLE,
          "is switching from build %d to %d".formatted(live.getDeployedId(), request.getBuildId()));
    } else if ((request.hasMergeRows()
            && live.getDeployedId() != request.getBuildId()
            && request.hasBuildId())
        || (request.getVersion() != 0 && request.getVersion() != live.getVersion())) {
      throw createError(
          ErrorCode.CONFLICT,
          "has switched to build %d, of version %d"
              .formatted(live.getDeployedId(), live.getVersion()));
    }
  }

  /** The previous live build has advanced until this partition learned of the switch. */
  private void checkWatermarkReached(
      ProjectionCheckpoint current, BuildProgress live, boolean readsRows) {
    long reachedIndex = Checkpoints.getReachedIndex(current, ownership.slots());
    boolean isAboutToReach =
        live.getError().isEmpty()
            && context.getEnvironment().getNanoTime() - startNanos < SWITCH_TIMEOUT.toNanos();
    if (live.getWatermark() < reachedIndex && (readsRows || isAboutToReach)) {
      // The client gives up sooner after a conflict.
      throw createError(
          isAboutToReach ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
          "has not caught up with its previous rows: expected watermark %d, found %d. %s"
              .formatted(reachedIndex, live.getWatermark(), live.getError())
              .strip());
    }
  }

  private void addRows(
      ProjectionRequest request, ProjectionBuild live, ProjectionResponse.Builder response) {
    if (!request.getAllowIncomplete()) {
      checkSearched(live);
    }
    RowSet rows = RowFragments.getRowSet(live);
    RowTables.RowPage page =
        request.hasGetRow()
            ? tables.getRow(rows, request.getGetRow(), createMerger(live))
            : tables.listRows(rows, request.getListRows(), live.getRelease(), createMerger(live));
    ProjectionBuild after = assignBuilds(page.checkpoint()).getLive();
    if (after.getBuildId() != live.getBuildId()) {
      throw createError(ErrorCode.UNAVAILABLE, "has replaced its rows during the read");
    }
    response
        .addAllRows(page.rows())
        .setHasMore(page.hasMore())
        .setIncompleteReason(targets.explainIncompleteness(after));
    ProjectionBuilds.checkComplete(request, response.getIncompleteReason());
  }

  private ProjectionResponse mergeRows(ProjectionBuild live, List<ProjectionRow> rows) {
    Map<String, List<ByteString>> valuesByKey = new LinkedHashMap<>();
    rows.forEach(
        row ->
            valuesByKey.computeIfAbsent(row.getKey(), _ -> new ArrayList<>()).add(row.getValue()));
    Function<List<ByteString>, ByteString> merger = createMerger(live);
    ProjectionResponse.Builder response = ProjectionResponse.newBuilder();
    valuesByKey.forEach(
        (key, values) -> response.addRowsBuilder().setKey(key).setValue(merger.apply(values)));
    return response.build();
  }

  /** Loads no release until there is something to merge. */
  private Function<List<ByteString>, ByteString> createMerger(ProjectionBuild build) {
    return values -> {
      ProjectionDefinition definition = code.getDefinition(build);
      return context.runLogic(() -> definition.mergeRows(values));
    };
  }

  private PinlogException createError(ErrorCode errorCode, String predicate) {
    return new PinlogException(
        errorCode,
        "Projection %s in partition %d %s"
            .formatted(manifest.getName(), ownership.groupId(), predicate));
  }

  private ProjectionCheckpoint assignBuilds(ProjectionCheckpoint stored) {
    checkEpoch(manifest.getName(), ownership, stored.getEpoch());
    return Checkpoints.assignBuilds(
        stored, ownership, targets, context.getEnvironment().getTimeMs());
  }

  @Override
  void loadBuilds() {
    if (storedCheckpoint != null) {
      return;
    }
    ProjectionCheckpoint stored = tables.readCheckpoint();
    ProjectionCheckpoint.Builder next = assignBuilds(stored).toBuilder();
    code.assignRelease(Role.LIVE, next.getLiveBuilder());
    storedCheckpoint = stored;
    checkpoint = stored;
    caughtUpBuildIds.clear();
    cachedRows.clear();
    // Storing the epoch fences an earlier runner of this same worker, which has the same owner.
    if (!next.build().equals(stored)) {
      commitRows(next, RowSet.getDefaultInstance(), Map.of());
    }
  }

  @Override
  void advanceBuild(Role role) {
    if (role == Role.PENDING && !hasPendingBuild(checkpoint)) {
      return;
    }
    ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
    ProjectionBuild.Builder build =
        role == Role.LIVE ? next.getLiveBuilder() : next.getPendingBuilder();
    long buildId = build.getBuildId();
    int pageRecordCount = pageRecordCounts.getOrDefault(buildId, MAX_PAGE_RECORD_COUNT);
    String incompleteness = targets.explainIncompleteness(build.build());
    // A failure drops them.
    CachedRows cached = cachedRows.remove(buildId);
    Map<RowKey, Optional<ByteString>> knownRows = cached == null ? new HashMap<>() : cached.rows();
    long nowNanos = context.getEnvironment().getNanoTime();
    BuildFeed.Page page = readPage(role, build, pageRecordCount, () -> true);
    if (page.changes().isEmpty()
        && page.isLast()
        && caughtUpBuildIds.contains(buildId)
        && incompleteness.equals(targets.explainIncompleteness(build.build()))) {
      ProjectionCheckpoint stored = requireNonNull(storedCheckpoint);
      checkpoint = next.build();
      scannedBuilds =
          Map.of(
              stored.getLive(), checkpoint.getLive(), stored.getPending(), checkpoint.getPending());
      if (cached != null && nowNanos - cached.writeNanos() < ROW_CACHE_TIMEOUT.toNanos()) {
        cachedRows.put(buildId, cached);
      }
      return;
    }
    long pageStartNanos = context.getEnvironment().getNanoTime();
    RowSet rowSet = RowFragments.getRowSet(build);
    int halfCount = page.computeHalfCount(pageRecordCount);
    List<ProjectionStep> steps;
    try {
      steps = code.createSteps(build, page.changes(), halfCount);
    } catch (BuildCode.ReplayLimitException e) {
      pageRecordCounts.put(buildId, e.recordCount);
      loop.wakeUp();
      return;
    }
    RowBatch batch =
        new RowBatch(
            context,
            steps,
            /* isDivisible= */ halfCount > 0,
            tables.createReader(rowSet, requireNonNull(storedCheckpoint)),
            knownRows);
    Map<RowKey, Optional<ByteString>> rows;
    try {
      rows = batch.applySteps();
    } catch (RowBatch.PageSizeException _) {
      pageRecordCounts.put(buildId, halfCount);
      loop.wakeUp();
      return;
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        storedCheckpoint = null;
      }
      throw e;
    }
    boolean isSmall = batch.isSmall() && !BuildCode.isNearReplayLimit(page.changes(), steps);
    if (isSmall) {
      pageRecordCounts.put(buildId, Math.min(2 * pageRecordCount, MAX_PAGE_RECORD_COUNT));
    }
    if (role == Role.LIVE) {
      long pageNanos = context.getEnvironment().getNanoTime() - pageStartNanos;
      committedRecordLimit =
          isSmall && pageNanos < MAX_FAST_PAGE_DURATION.toNanos()
              ? Math.min(batch.estimateGrowthFactor() * steps.size(), MAX_COMMITTED_RECORD_COUNT)
              : 0;
    }
    ProjectionCheckpoint expected = storedCheckpoint;
    try {
      commitRows(next, rowSet, rows);
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.DISK_FULL) {
        // Nothing was stored. After a reload, the other build would store its checkpoint again.
        storedCheckpoint = expected;
        // A page of one is a deletion if any waits, and a full disk accepts the removal of rows.
        pageRecordCounts.put(buildId, 1);
      }
      throw e;
    }
    knownRows.putAll(rows);
    if (RowBatch.estimateWeight(knownRows) <= MAX_CACHED_ROW_BYTES) {
      cachedRows.put(buildId, new CachedRows(knownRows, nowNanos));
    }
    if (page.isLast()) {
      caughtUpBuildIds.add(buildId);
    } else {
      caughtUpBuildIds.remove(buildId);
    }
  }

  @Override
  void editLiveBuild(Predicate<ProjectionBuild.Builder> editor) {
    ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
    if (editor.test(next.getLiveBuilder())) {
      commitRows(next, RowSet.getDefaultInstance(), Map.of());
    }
  }

  @Override
  boolean usesRows(List<ProjectionStep> steps) {
    return RowBatch.usesRows(context, steps);
  }

  @Override
  void cleanUp() {
    if (storedCheckpoint != null && checkpoint.getObsoleteBuildIdsCount() > 0) {
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
      RowTables.DeletionPage page = RowCleaner.planDeletion(tables, next);
      commitRows(next, page.rowSet(), page.rows());
      loop.wakeUp();
    }
  }

  private void commitRows(
      ProjectionCheckpoint.Builder next, RowSet rowSet, Map<RowKey, Optional<ByteString>> rows) {
    ProjectionCheckpoint expected = requireNonNull(storedCheckpoint);
    storedCheckpoint = null;
    tables.commitRows(expected, next.build(), rowSet, rows);
    storedCheckpoint = next.build();
    checkpoint = storedCheckpoint;
  }
}
