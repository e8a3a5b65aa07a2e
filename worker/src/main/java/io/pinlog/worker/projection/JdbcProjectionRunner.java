package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Suppliers;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ReportedTables;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.engine.SqlStatement;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one partition's records to a PostgreSQL database, which holds the only checkpoint. Status
 * requests are answered from the last checkpoint that was read, so they work during an outage.
 */
final class JdbcProjectionRunner extends ProjectionRunner {
  /** Bounds the log entries that the next owner scans to check an idle projection's history. */
  private static final int MAX_UNREPORTED_ENTRY_COUNT = 10_000;

  /** How long status requests wait for the first checkpoint, before they report without it. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);

  private final long startNanos = context.getEnvironment().getNanoTime();
  private final JdbcCatalog catalog;
  private final JdbcProjectorClient projector;
  private final Supplier<String> clusterId = Suppliers.memoize(this::readClusterId);
  private final ReportedWatermark reportedWatermark;
  private final ReentrantLock refreshLock = new ReentrantLock();
  private final ReentrantLock rebuildLock = new ReentrantLock();
  private volatile ProjectionCheckpoint builds = ProjectionCheckpoint.getDefaultInstance();

  /** The start time of the last requested build. Any build that started earlier is replaced. */
  private final AtomicLong rebuildTimeMs = new AtomicLong();

  /** The live build when the deployed version last was known to have one. Confined to the loop. */
  private long configuredLiveId;

  /** The live build at the reported watermark, advanced over entries that had no records. */
  private volatile @Nullable ProjectionBuild reportedBuild;

  /** The live build if its watermark was reported after its last page. Confined to the loop. */
  private long reportedBuildId;

  /** The last watermark that this runner reported. Confined to the loop. */
  private long reportedIndex;

  /** Keeps the retries after an error from scanning a window again. */
  private volatile boolean hasMatchedHistory;

  JdbcProjectionRunner(
      WorkerContext context,
      OwnedApplication ownership,
      ProjectionManifest manifest,
      JdbcSession session) {
    super(context, ownership, manifest);
    catalog = new JdbcCatalog(session, ownership, manifest);
    projector =
        new JdbcProjectorClient(
            context, ownership.deployment().getApplication(), manifest.getName());
    reportedWatermark = new ReportedWatermark(store, context, ownership, manifest.getName());
    loop.start();
  }

  @Override
  ProjectionResponse handleRequest(ProjectionRequest request) {
    if (request.hasRebuild()) {
      if (request.getReplaceTables()) {
        checkOwnership();
        catalog.replaceTables(clusterId.get(), request.getRebuild(), planBuild());
        refreshBuilds();
      } else {
        checkRebuild();
      }
      loadBuilds();
      startRebuild(request.getRebuild());
      loop.wakeUp();
    } else if (request.getOperationCase() != ProjectionRequest.OperationCase.OPERATION_NOT_SET) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "The rows of projection %s are in SQL schema %s of database %s"
              .formatted(manifest.getName(), catalog.getLiveSchema(), manifest.getJdbcSecret()));
    } else if (!builds.hasLive() && loop.getLastError().isEmpty()) {
      loop.awaitIteration(MAX_POLL_INTERVAL);
    }
    ProjectionBuild scanned = reportedBuild;
    Optional<ReportedWatermark.Report> reported = reportedWatermark.readReport();
    ProjectionCheckpoint current = builds;
    boolean isLoading = !current.hasLive() && loop.getLastError().isEmpty();
    String loadingMessage = "Projection " + manifest.getName() + " has not read its checkpoint yet";
    if (isLoading && context.getEnvironment().getNanoTime() - startNanos < LOAD_TIMEOUT.toNanos()) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, loadingMessage);
    }
    checkOwnership();
    ReportedTables report =
        reported.map(ReportedWatermark.Report::tables).orElse(ReportedTables.getDefaultInstance());
    ProjectionManifest reportedTables = report.getBuild();
    boolean hasKnownTables = reportedTables.getJdbcSecret().equals(manifest.getJdbcSecret());
    ProjectionBuild live = current.getLive();
    if (!current.hasLive()) {
      // Without a checkpoint, the lag has no tighter bound.
      ProjectionManifest tables = hasKnownTables ? reportedTables : manifest;
      live =
          createBuild(ownership.slots())
              .setVersion(tables.getVersion())
              .setStreamType(tables.getStreamType())
              .clearWatermarkTimeMs()
              .build();
    }
    long applied = live.getCursor().getLowIndex();
    long watermark = reported.map(ReportedWatermark.Report::watermark).orElse(applied);
    if (watermark < applied || !current.hasLive()) {
      live =
          live.toBuilder()
              .setCursor(
                  SubscriptionCursor.newBuilder()
                      .setSlots(ownership.slots())
                      .setLowIndex(watermark)
                      .setHighIndex(watermark))
              .build();
    }
    ProjectionResponse.Builder response =
        describeProgress(current, live, scanned == null ? live : scanned);
    if (!current.hasLive() && !hasKnownTables) {
      response.clearStreamType();
      if (!reportedTables.getJdbcSecret().isEmpty()) {
        // The watermark is that of the previous secret, which may name another database.
        response.setPendingStreamType(manifest.getStreamType());
      }
    }
    if (catalog.isLiveSchemaRefused() || (!current.hasLive() && report.getIsReplaced())) {
      // The watermark is that of other tables, so it confirms no record.
      response.setPendingStreamType(manifest.getStreamType());
    }
    // A patch needs this release even if the pending build is unknown, or could not be created.
    ProjectionBuild lastKnown = current.hasLive() ? live : convertToBuild(report);
    if (!matchesManifest(lastKnown)) {
      response.setLiveRelease(lastKnown.getRelease());
    }
    if (isLoading) {
      response.setError(
          loadingMessage + ": database " + manifest.getJdbcSecret() + " does not answer");
    }
    // During a rebuild, an error means that the rebuild has stalled.
    if (live.getHasLostUnloggedRows() && !current.hasPending() && response.getError().isEmpty()) {
      response.setError(
          "The rows of projection %1$s may be incomplete: schema %2$s had UNLOGGED tables or sequences when database %3$s crashed, failed over or reset its statistics. Run `pinlog projection rebuild %1$s`"
              .formatted(manifest.getName(), catalog.getLiveSchema(), manifest.getJdbcSecret()));
    }
    return response
        .setRebuilding(current.hasPending() || needsReplacement(current.getLive()))
        .setSqlSchema(catalog.getLiveSchema())
        .build();
  }

  private static ProjectionBuild convertToBuild(ReportedTables tables) {
    return ProjectionBuild.newBuilder()
        .setVersion(tables.getBuild().getVersion())
        .setStreamType(tables.getBuild().getStreamType())
        .setRelease(tables.getRelease())
        .setGeneration(tables.getGeneration())
        .build();
  }

  /** The lock keeps an earlier request from overwriting the time of a later one. */
  private void startRebuild(String requestId) {
    rebuildLock.lock();
    try {
      configureBuilds(requestId);
      long startTimeMs = getNewestBuild().getStartTimeMs();
      if (startTimeMs > rebuildTimeMs.get()) {
        storeRebuildTime(startTimeMs);
        rebuildTimeMs.accumulateAndGet(startTimeMs, Math::max);
      }
    } finally {
      rebuildLock.unlock();
    }
  }

  /** Release 0.2.0 gives a build no start time, so its later builds would seem to precede this. */
  private void storeRebuildTime(long startTimeMs) {
    if (await(store.getPartitionState(ownership.groupId())).getFeatureLevel()
        < FeatureLevels.THIRD_LEVEL) {
      return;
    }
    try {
      reportedWatermark.writeRebuildTimeMs(manifest, startTimeMs);
    } catch (PinlogException e) {
      // The build has started, and needs no space on the nodes.
      if (e.getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
    }
  }

  private ProjectionBuild getNewestBuild() {
    ProjectionCheckpoint current = builds;
    return current.hasPending() ? current.getPending() : current.getLive();
  }

  private boolean precedesRebuild(ProjectionBuild build) {
    return build.getStartTimeMs() < rebuildTimeMs.get();
  }

  private boolean needsReplacement(ProjectionBuild build) {
    return !matchesManifest(build) || precedesRebuild(build);
  }

  /** A later owner may already have reported a higher watermark than the one that was last read. */
  private void checkOwnership() {
    await(store.getPartitionState(ownership.groupId())).getApplicationsList().stream()
        .filter(stored -> stored.getApplication().equals(ownership.deployment().getApplication()))
        .flatMap(stored -> stored.getRangesList().stream())
        .forEach(
            range -> checkEpoch(manifest.getName(), ownership, range.getOwnership().getEpoch()));
  }

  @Override
  void loadBuilds() {
    if (builds.getEpoch() >= ownership.epoch() && loop.getLastError().isEmpty()) {
      refreshBuilds();
      return;
    }
    reportedBuildId = 0;
    rebuildTimeMs.accumulateAndGet(reportedWatermark.readRebuildTimeMs(manifest), Math::max);
    try {
      catalog.acquireOwnership(clusterId.get(), this::matchesHistory);
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.CONFLICT) {
        builds = ProjectionCheckpoint.getDefaultInstance();
        reportedBuild = null;
        reportedWatermark.markReplaced();
      }
      throw e;
    }
    refreshBuilds();
    if (catalog.isLiveSchemaRefused()
        || builds.getLive().getCursor().getLowIndex() < reportedWatermark.readWatermark()) {
      reportedWatermark.markReplaced();
    }
  }

  /** A backup that is restored on the original addresses keeps the ID of the cluster map. */
  private String readClusterId() {
    return await(new ClusterClient(context.getExecutor()).getClusterMap()).getClusterId()
        + await(new MetadataClient(context.getExecutor()).getEntry(Protocol.RESTORE_ID_KEY))
            .map(entry -> " (restore " + entry.getValue().toStringUtf8() + ")")
            .orElse("");
  }

  /**
   * Returns false if the tables may include records that this cluster lacks, or have passed records
   * that it has. A cluster that is restored from disk snapshots keeps its ID.
   */
  private boolean matchesHistory(ProjectionCheckpoint stored) {
    long appliedIndex = await(store.getPartitionState(ownership.groupId())).getAppliedIndex();
    // Only an owner that has passed this check reports a watermark.
    long confirmedIndex = reportedWatermark.readWatermark();
    // After a split, the last applied record may be in the other half.
    StoreClient clusterStore = new StoreClient(context.getExecutor());
    hasMatchedHistory =
        Stream.of(stored.getLive(), stored.getPending())
            .filter(ProjectionBuild::hasCursor)
            .allMatch(
                build ->
                    getHighestIndex(build.getCursor()) <= appliedIndex
                        && !isAheadOfBackup(build)
                        && AppliedHistories.matchesCluster(
                            clusterStore, ownership.slots(), build, confirmedIndex)
                        && (hasMatchedHistory
                            || !AppliedHistories.hasPassedUnappliedRecord(
                                clusterStore, ownership.slots(), build, confirmedIndex)));
    return hasMatchedHistory;
  }

  private boolean isAheadOfBackup(ProjectionBuild build) {
    // The partition has these slots now, so a narrower cursor is from a split after the backup.
    if (!Slots.containsRange(build.getCursor().getSlots(), ownership.slots())) {
      return true;
    }
    try {
      readChanges(
          build.getStreamType(),
          build.getCursor().toBuilder().setSlots(ownership.slots()).build(),
          getHighestIndex(build.getCursor()),
          1);
      return false;
    } catch (PinlogException e) {
      if (e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
        // To continue would keep the rows of those streams, because applyDeletion never runs.
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "The tables of projection %1$s have missed deletions whose notice period has ended. To compute them from the remaining streams, run `pinlog projection rebuild %1$s --replace-tables`"
                .formatted(manifest.getName()),
            e);
      } else if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      return true;
    }
  }

  @Override
  Optional<ProjectionBuild> maintainBuilds() {
    ProjectionCheckpoint previous = builds;
    if (mustCancelRebuild(previous)) {
      catalog.cancelRebuild(previous.getPending());
      refreshBuilds();
    }
    // A database that went back in time may have lost the pending build.
    if (builds.getLive().getBuildId() != configuredLiveId
        || needsReplacement(getNewestBuild())
        || mustRestartRebuild(builds)) {
      configureBuilds("");
      configuredLiveId = builds.getLive().getBuildId();
    }
    ProjectionCheckpoint current = builds;
    if (!current.hasPending()) {
      // Newest first, so that a build that is kept for its dependents does not retain later ones.
      current.getObsoleteBuildIdsList().stream()
          .sorted(Comparator.reverseOrder())
          .forEach(catalog::dropBuild);
      return Optional.empty();
    }
    if (mustRestartRebuild(current)) {
      // A later generation has configured the builds, and its runner will replace this one.
      return Optional.of(current.getPending());
    }
    applyPage(current.getPending(), Optional.empty());
    if (isPendingReady(builds)) {
      catalog.switchBuilds();
      refreshBuilds();
    }
    return Optional.of(builds)
        .filter(ProjectionCheckpoint::hasPending)
        .map(ProjectionCheckpoint::getPending);
  }

  @Override
  void advanceLiveBuild(Optional<ProjectionBuild> pending) {
    ProjectionCheckpoint current = builds;
    if (current.hasLive()) {
      Page page = applyPage(current.getLive(), pending);
      ProjectionBuild live = builds.getLive();
      // An idle projection writes nothing to the partition: a write is a new log entry to pass.
      if (!page.changes().isEmpty()
          || !page.isLast()
          || live.getBuildId() != reportedBuildId
          || live.getCursor().getLowIndex() - reportedIndex > MAX_UNREPORTED_ENTRY_COUNT) {
        reportedBuildId = 0;
        reportedIndex = live.getCursor().getLowIndex();
        reportedWatermark.writeReport(
            new ReportedWatermark.Report(
                reportedIndex,
                ReportedTables.newBuilder()
                    .setBuild(
                        manifest.toBuilder()
                            .setVersion(live.getVersion())
                            .setStreamType(live.getStreamType()))
                    .setRelease(live.getRelease())
                    .setGeneration(live.getGeneration())
                    .setIsReplaced(catalog.isLiveSchemaRefused())
                    .build()));
        reportedBuildId = page.isLast() ? live.getBuildId() : 0;
      }
      reportedBuild = builds.hasLive() ? live : null;
    }
  }

  /**
   * Also commits an empty page, so that SQL readers can tell an idle projection from a stopped one.
   */
  private Page applyPage(ProjectionBuild stored, Optional<ProjectionBuild> pending) {
    return applyPage(stored, pending, MAX_PAGE_RECORD_COUNT);
  }

  private Page applyPage(
      ProjectionBuild stored, Optional<ProjectionBuild> pending, int pageRecordCount) {
    ProjectionBuild.Builder next = adoptRelease(stored).toBuilder();
    catalog.detectUnloggedReset(next);
    Page page = readPage(next, pending, pageRecordCount);
    if (mayHaveBeenRemoved(stored)
        && page.changes().stream().anyMatch(ProjectionRunner::isDeletion)) {
      next.setOmitsDeletedStreams(true);
    }
    next.setLastActiveGeneration(ownership.deployment().getGeneration());
    if (stored.getBuildId() == builds.getPending().getBuildId()) {
      checkPendingPage(builds, next, page);
      // A pending build also falls behind when it fails, so only the live one shows lost commits.
      ProjectionBuild live = builds.getLive();
      if (meetsDeletionBehindReport(stored, page)
          && (live.getOmitsDeletedStreams() || meetsDeletionBehindReport(live, page))) {
        next.setHasLostDeletedStreams(true);
      }
    } else if (meetsDeletionBehindReport(stored, page)) {
      // The database has lost commits, on which the deletion may have relied.
      next.setOmitsDeletedStreams(true);
    }
    next.setHistory(AppliedHistories.addChanges(stored, page.changes(), next.getCursor()));
    List<SqlStatement> statements;
    try {
      statements = projector.createStatements(createSteps(next.build(), page.changes()));
    } catch (PinlogException e) {
      int halfCount = Math.min(pageRecordCount, page.changes().size()) / 2;
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED || halfCount == 0) {
        throw e;
      }
      return applyPage(stored, pending, halfCount);
    }
    catalog.commitPage(stored, next.build(), statements);
    refreshBuilds();
    return page;
  }

  @Override
  void markPendingIncomplete(ProjectionBuild stored) {
    catalog.commitPage(stored, stored.toBuilder().setOmitsDeletedStreams(true).build(), List.of());
    refreshBuilds();
  }

  private boolean meetsDeletionBehindReport(ProjectionBuild build, Page page) {
    return page.changes().stream().anyMatch(ProjectionRunner::isDeletion)
        && build.getCursor().getLowIndex() < reportedWatermark.readWatermark();
  }

  /** Tables outlive the removal of their projection, and no deletion waits for them meanwhile. */
  private boolean mayHaveBeenRemoved(ProjectionBuild build) {
    long retentionGeneration = getRetentionGeneration();
    // A pending build may read a stream type for which no deletion has waited.
    long changeGeneration =
        build.getBuildId() == builds.getLive().getBuildId()
            ? retentionGeneration
            : Math.max(retentionGeneration, getChangeGeneration());
    return build.getLastActiveGeneration() > 0
        && build.getLastActiveGeneration() < changeGeneration - 1;
  }

  /** The lock keeps an older read from replacing a newer one. */
  private void refreshBuilds() {
    refreshLock.lock();
    try {
      ProjectionCheckpoint stored = catalog.readBuilds();
      ProjectionBuild reported = reportedBuild;
      if (reported != null
          && stored.getLive().getCursor().getLowIndex() < reported.getCursor().getLowIndex()) {
        reportedBuild = null;
      }
      builds = stored;
    } finally {
      refreshLock.unlock();
    }
  }

  private void configureBuilds(String rebuildRequestId) {
    ProjectionCheckpoint current = builds;
    catalog.configureBuilds(
        rebuildRequestId,
        Stream.of(current.getLive(), current.getPending())
            .filter(
                build ->
                    isWithdrawn(build) || precedesRebuild(build) || mustRestartRebuild(current))
            .mapToLong(ProjectionBuild::getBuildId)
            .toArray(),
        this::planBuild);
    refreshBuilds();
  }

  private JdbcCatalog.BuildPlan planBuild() {
    long startTimeMs =
        Math.max(
            context.getEnvironment().getTimeMs(),
            Math.max(getNewestBuild().getStartTimeMs(), rebuildTimeMs.get()) + 1);
    return new JdbcCatalog.BuildPlan(
        projector.createSchemaStatements(createBuild(ownership.slots()).getRelease()),
        await(new ClusterClient(context.getExecutor()).listPartitions()).stream()
            .collect(
                Collectors.toMap(
                    GroupInfo::getGroupId,
                    partition ->
                        createReplacement(builds, partition.getSlots())
                            .setStartTimeMs(startTimeMs)
                            .build())));
  }
}
