package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Suppliers;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ReportedTables;
import io.pinlog.api.v1.SearchState;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.SqlStatement;
import io.pinlog.worker.deploy.builds.DeletedStreams;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.projection.BuildTargets.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one partition's records to a PostgreSQL database, which holds the only cursors. Status
 * requests are answered from the last ones that were read, so they work during an outage.
 *
 * <p>The database may lack a build that the deployment names, as after a restore, and that build
 * then starts at log index 0. The live build is <em>published</em>, under the projection's schema
 * name, once it has reached the tables that it replaces.
 */
final class JdbcProjectionRunner extends ProjectionRunner {
  /** Bounds the log entries that the next owner scans to check an idle projection's history. */
  private static final int MAX_UNREPORTED_ENTRY_COUNT = 10_000;

  /** How long status requests wait for the first checkpoint, before they report without it. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);

  /** How long status requests wait for a new read of the checkpoint, before they are stale. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

  private final long startNanos = context.getEnvironment().getNanoTime();
  private final JdbcCatalog catalog;
  private final JdbcProjectorClient projector;
  private final Supplier<String> clusterId = Suppliers.memoize(this::readClusterId);
  private final ReportedWatermark reportedWatermark;
  private final ReplicatedCheckpoints replicatedCheckpoints;
  private final RetryingStep replicationStep;
  private final HistoryCheck historyCheck;
  private final Map<Role, Integer> pageRecordCounts = new ConcurrentHashMap<>();
  private final ReentrantLock refreshLock = new ReentrantLock();
  private volatile JdbcBuilds builds = JdbcBuilds.NONE;

  /** When the last successful read of {@link #builds} began. */
  private volatile long refreshNanos = startNanos;

  /** False after a failure, which may have changed the database. Confined to the loop. */
  private boolean hasOwnership;

  /** The published build at the reported watermark, advanced over entries that had no records. */
  private volatile @Nullable ProjectionBuild reportedBuild;

  /**
   * The published build if its watermark was reported after its last page. Confined to the loop.
   */
  private long reportedBuildId;

  /** The last watermark that this runner reported. Confined to the loop. */
  private long reportedIndex;

  JdbcProjectionRunner(
      WorkerContext context,
      OwnedApplication ownership,
      ProjectionManifest manifest,
      JdbcSession session) {
    super(context, ownership, manifest);
    catalog = new JdbcCatalog(session, ownership, targets, this::isAtFourthLevel);
    replicatedCheckpoints = new ReplicatedCheckpoints(session, catalog, context.getEnvironment());
    replicationStep =
        new RetryingStep(
            context.getEnvironment(),
            "projection-%s-%d-replication".formatted(manifest.getName(), ownership.groupId()),
            replicatedCheckpoints::runCheckIfDue);
    projector =
        new JdbcProjectorClient(
            context, ownership.deployment().getApplication(), manifest.getName());
    reportedWatermark = new ReportedWatermark(store, context, ownership, manifest.getName());
    historyCheck =
        new HistoryCheck(new StoreClient(context.getExecutor()), feed, ownership.slots());
  }

  @Override
  Duration runIteration() {
    Duration delay = super.runIteration();
    // A runner that cannot write may still read which records are applied.
    replicationStep.runIfDue();
    return delay;
  }

  @Override
  ProjectionResponse handleRequest(ProjectionRequest request) {
    long requestNanos = context.getEnvironment().getNanoTime();
    if (request.hasRebuild()) {
      checkOwnership();
      replaceTables(request);
      refreshBuilds();
      loop.wakeUp();
    } else if (request.getOperationCase() != ProjectionRequest.OperationCase.OPERATION_NOT_SET) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "The rows of projection %s are in SQL schema %s of database %s"
              .formatted(manifest.getName(), catalog.getLiveSchema(), manifest.getJdbcSecret()));
    }
    if (request.getRequiresReplication()) {
      awaitReplicationCheck(requestNanos);
    }
    boolean isFresh = awaitRefresh(requestNanos, request.getMaxCheckpointAgeMs());
    ProjectionResponse.Builder status = describeStatus().toBuilder();
    if (request.getRequiresReplication()) {
      // A runner whose iterations are slow answers a request from the check for an earlier one.
      replicatedCheckpoints.limitWatermarks(
          status,
          replicationStep.findFailure().isPresent()
              ? requestNanos
              : requestNanos - Duration.ofMillis(request.getMaxCheckpointAgeMs()).toNanos());
    }
    return isFresh ? status.build() : markStale(status.build());
  }

  private void awaitReplicationCheck(long requestNanos) {
    replicatedCheckpoints.requestCheck();
    while (!replicatedCheckpoints.hasCheckedSince(requestNanos)
        && replicationStep.findFailure().isEmpty()) {
      Duration remaining =
          REFRESH_TIMEOUT.minusNanos(context.getEnvironment().getNanoTime() - requestNanos);
      if (!remaining.isPositive()) {
        return;
      }
      loop.awaitIteration(remaining);
    }
  }

  /** The tables are the only copy of what deleted streams have contributed. */
  private void replaceTables(ProjectionRequest request) {
    ProjectionManifest target = targets.getLiveBuild().getManifest();
    if (!request.getAllowIncomplete()
        && !target.getForgetsDeletedStreams()
        && catalog.wouldReplaceTables(clusterId.get(), request.getRebuild())
        && new DeletedStreams(context.getExecutor()).wouldOmit(target.getStreamType())) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED,
          ProjectionBuilds.describeRefusal(target)
              + " To start incomplete tables and keep the present ones under another schema name, add --allow-incomplete.");
    }
    catalog.replaceTables(clusterId.get(), request.getRebuild(), planBuild(targets.getLiveBuild()));
  }

  /**
   * Returns whether a read of the checkpoint has succeeded that began at most {@code maxAgeMs}
   * before {@code requestNanos}. An earlier one may be of a primary that has since been replaced.
   */
  private boolean awaitRefresh(long requestNanos, long maxAgeMs) {
    while (isLoading(builds)
        || Duration.ofNanos(requestNanos - refreshNanos).compareTo(Duration.ofMillis(maxAgeMs))
            > 0) {
      Duration remaining =
          REFRESH_TIMEOUT.minusNanos(context.getEnvironment().getNanoTime() - requestNanos);
      if (!remaining.isPositive() || hasLoadingFailure()) {
        return false;
      }
      loop.awaitIteration(remaining);
    }
    return builds.published().isPresent();
  }

  private ProjectionResponse markStale(ProjectionResponse status) {
    long ageMs = Duration.ofNanos(context.getEnvironment().getNanoTime() - refreshNanos).toMillis();
    ProjectionResponse.Builder stale =
        status.toBuilder().setIsStale(true).setLagMs(Math.max(status.getLagMs(), ageMs + 1));
    if (status.getPendingStreamType().isEmpty()) {
      // Clients of release 0.3.0 confirm no record of this type.
      stale.setPendingStreamType(manifest.getStreamType());
    }
    if (status.getError().isEmpty()) {
      stale.setError(
          "Projection %s: database %s has not answered for %d ms"
              .formatted(manifest.getName(), manifest.getJdbcSecret(), ageMs));
    }
    return stale.build();
  }

  private boolean isLoading(JdbcBuilds current) {
    return current.published().isEmpty() && findFailure(Role.LIVE).isEmpty();
  }

  private ProjectionResponse describeStatus() {
    ProjectionBuild scanned = reportedBuild;
    Optional<ReportedWatermark.Report> reported = reportedWatermark.readReport();
    JdbcBuilds current = builds;
    boolean isLoading = isLoading(current);
    String loadingMessage = "Projection " + manifest.getName() + " has not read its checkpoint yet";
    if (isLoading && context.getEnvironment().getNanoTime() - startNanos < LOAD_TIMEOUT.toNanos()) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, loadingMessage);
    }
    checkOwnership();
    ReportedTables report =
        reported.map(ReportedWatermark.Report::tables).orElse(ReportedTables.getDefaultInstance());
    boolean isKnown = current.published().isPresent();
    boolean hasReportedTables = report.getBuild().getJdbcSecret().equals(manifest.getJdbcSecret());
    ProjectionBuild served =
        current.published().orElseGet(() -> guessTables(report, hasReportedTables));
    long applied = served.getCursor().getLowIndex();
    long watermark = reported.map(ReportedWatermark.Report::watermark).orElse(applied);
    if (watermark < applied || !isKnown) {
      served =
          MissedStateChanges.replaceCursor(
              served,
              SubscriptionCursor.newBuilder()
                  .setSlots(ownership.slots())
                  .setLowIndex(watermark)
                  .setHighIndex(watermark)
                  .build());
    }
    BuildProgress progress = describeBuild(Role.LIVE, served, scanned == null ? served : scanned);
    boolean isPublished = isLiveBuild(served);
    ProjectionResponse.Builder response =
        describeRows(served, progress)
            .addBuilds(isPublished ? progress : describeUnpublished(current, Role.LIVE))
            .setSqlSchema(catalog.getLiveSchema())
            .setDatabaseId(catalog.getDatabaseId());
    if (targets.findBuild(Role.PENDING).isPresent()
        || findBuild(current, Role.PENDING).isPresent()) {
      response.addBuilds(describeUnpublished(current, Role.PENDING));
    }
    if (!isKnown && targets.findDeployed().isEmpty()) {
      // The database has the only record of the search.
      response.setSearchState(SearchState.SEARCH_BLOCKED);
    }
    if (!isKnown && !hasReportedTables) {
      response.clearStreamType();
      if (!report.getBuild().getJdbcSecret().isEmpty()) {
        // The watermark is that of the previous secret, which may name another database.
        response
            .setPendingStreamType(manifest.getStreamType())
            .getBuildsBuilder(0)
            .clearWatermark();
      }
    }
    if (catalog.isLiveSchemaRefused() || (!isKnown && report.getIsReplaced())) {
      // The watermark is that of other tables, so it confirms no record.
      response.setPendingStreamType(manifest.getStreamType());
    }
    if (isAtFourthLevel()) {
      boolean isIncomplete = !response.getIncompleteReason().isEmpty();
      response.setAreTablesIncomplete(isIncomplete || current.isViewFailing());
      if (current.isViewFailing() && !isIncomplete && scanned == null) {
        // This generation's first page may restore the view, so a wait must not end before it.
        response.setPendingStreamType(manifest.getStreamType());
      }
    }
    if (response.getWarning().isEmpty()) {
      replicationStep
          .findFailure()
          .map(failure -> "Deletions wait for a check of the standbys. " + failure.getMessage())
          .or(replicatedCheckpoints::describeLaggingStandby)
          .ifPresent(response::setWarning);
    }
    if (isLoading) {
      response.setError(
          loadingMessage + ": database " + manifest.getJdbcSecret() + " does not answer");
    } else if (!isPublished
        && progress.getError().isEmpty()
        && response.getBuilds(0).getIsIncomplete()) {
      response.setError(
          ProjectionBuilds.describeRefusal(targets.getLiveBuild().getManifest())
              + " The database has only tables of another build, which do not advance.");
    } else if (served.getHasLostUnloggedRows()
        && progress.getError().isEmpty()
        && response.getBuildsCount() == 1) {
      // The lost records wait for a rebuild, since a time that is unknown.
      response.setError(response.getIncompleteReason()).setLagMs(Math.max(1, progress.getLagMs()));
    }
    return response
        .setRebuilding(response.getBuildsCount() > 1 || !isPublished || code.isWithdrawn(served))
        .build();
  }

  /** Describes the published tables while the database does not answer. Their lag has no bound. */
  private ProjectionBuild guessTables(ReportedTables report, boolean hasReportedTables) {
    DeployedBuild tables =
        hasReportedTables
            ? DeployedBuild.newBuilder()
                .setId(report.getDeployedId())
                .setManifest(report.getBuild())
                .setRelease(report.getRelease())
                .build()
            : targets.getLiveBuild();
    return BuildTargets.createBuild(tables, ownership.slots(), 0)
        .setGeneration(report.getGeneration())
        .setOmitsDeletedStreams(hasReportedTables && report.getOmitsDeletedStreams())
        .build();
  }

  private BuildProgress describeUnpublished(JdbcBuilds current, Role role) {
    ProjectionBuild build =
        findBuild(current, role)
            .orElseGet(() -> createBuild(targets.findBuild(role).orElseThrow(), ownership.slots()));
    return describeBuild(role, build, build);
  }

  private boolean isLiveBuild(ProjectionBuild stored) {
    return targets
        .findBuild(Role.LIVE)
        .map(target -> BuildTargets.matchesTarget(stored, target))
        .orElse(true);
  }

  /** At feature level 3, the database's own states give the roles. */
  private Optional<ProjectionBuild> findBuild(JdbcBuilds current, Role role) {
    if (targets.findDeployed().isPresent()) {
      return targets.findBuild(role).flatMap(current::findBuild);
    }
    return role == Role.LIVE
        ? current.published()
        : current.unpublished().stream()
            .filter(build -> BuildTargets.hasVersion(build, manifest))
            .findFirst();
  }

  /** A later owner may already have reported a higher watermark than the one that was last read. */
  private void checkOwnership() {
    await(store.getPartitionConfiguration(ownership.groupId())).getApplicationsList().stream()
        .filter(stored -> stored.getApplication().equals(ownership.deployment().getApplication()))
        .flatMap(stored -> stored.getRangesList().stream())
        .forEach(
            range -> checkEpoch(manifest.getName(), ownership, range.getOwnership().getEpoch()));
  }

  @Override
  void loadBuilds() {
    if (hasOwnership && builds.epoch() >= ownership.epoch()) {
      return;
    }
    reportedBuildId = 0;
    try {
      catalog.acquireOwnership(clusterId.get(), this::matchesHistory);
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.CONFLICT) {
        builds = JdbcBuilds.NONE;
        reportedBuild = null;
        reportedWatermark.markReplaced();
      }
      throw e;
    }
    refreshBuilds();
    long applied = builds.published().map(build -> build.getCursor().getLowIndex()).orElse(0L);
    if (catalog.isLiveSchemaRefused() || applied < reportedWatermark.readWatermark()) {
      reportedWatermark.markReplaced();
    }
    hasOwnership = true;
  }

  /** A backup that is restored on the original addresses keeps the ID of the cluster map. */
  private String readClusterId() {
    return await(new ClusterClient(context.getExecutor()).getClusterMap()).getClusterId()
        + await(new MetadataClient(context.getExecutor()).getEntry(Protocol.RESTORE_ID_KEY))
            .map(entry -> " (restore " + entry.getValue().toStringUtf8() + ")")
            .orElse("");
  }

  private boolean matchesHistory(JdbcBuilds stored) {
    // Only an owner that has passed this check reports a watermark.
    return historyCheck.matchesBuilds(
        stored.listBuilds(),
        await(store.getPartitionConfiguration(ownership.groupId())).getAppliedIndex(),
        reportedWatermark.readWatermark());
  }

  @Override
  void advanceBuild(Role role) {
    if (role == Role.PENDING && !hasPendingWork()) {
      return;
    }
    hasOwnership = false;
    if (findBuild(builds, role).isEmpty()) {
      storeBuild(role);
    }
    // A later generation may have replaced the build.
    findBuild(builds, role)
        .ifPresent(
            stored -> {
              BuildFeed.Page page =
                  applyPage(
                      role, stored, pageRecordCounts.getOrDefault(role, MAX_PAGE_RECORD_COUNT));
              if (role == Role.LIVE) {
                publishLiveBuild(page);
              }
            });
    hasOwnership = true;
  }

  @Override
  void editLiveBuild(Predicate<ProjectionBuild.Builder> editor) {
    ProjectionBuild stored = builds.published().orElse(ProjectionBuild.getDefaultInstance());
    ProjectionBuild.Builder next = stored.toBuilder();
    if (editor.test(next)) {
      hasOwnership = false;
      catalog.commitPage(stored, next.build(), List.of());
      refreshBuilds();
      hasOwnership = true;
    }
  }

  /** Only the live build can be the first, which gets the projection's schema name at once. */
  private boolean hasPendingWork() {
    return builds.published().isPresent()
        && (targets.findBuild(Role.PENDING).isPresent()
            || findBuild(builds, Role.PENDING).isPresent());
  }

  private void storeBuild(Role role) {
    refreshBuilds();
    if (findBuild(builds, role).isPresent()) {
      return;
    }
    DeployedBuild target = targets.findBuild(role).orElseGet(targets::getLiveBuild);
    Optional<ProjectionBuild> continued =
        builds.published().filter(published -> role == Role.LIVE && canContinue(published, target));
    if (continued.isPresent()) {
      catalog.renumberBuild(continued.get(), target.getId());
    } else {
      catalog.createBuild(target, role == Role.LIVE, planBuild(target));
    }
    refreshBuilds();
  }

  /**
   * A rebuild in another database says nothing about these tables. A first build finds tables only
   * after a removal that the deployment has not recorded, and other code may be their fix.
   */
  private boolean canContinue(ProjectionBuild published, DeployedBuild target) {
    return BuildTargets.hasVersion(published, target.getManifest())
        && (target.getDatabaseId().isEmpty()
            ? published.getRelease().equals(target.getRelease())
            : !target.getDatabaseId().equals(catalog.getDatabaseId()));
  }

  private void publishLiveBuild(BuildFeed.Page page) {
    if (builds.published().filter(this::isLiveBuild).isEmpty()) {
      findBuild(builds, Role.LIVE).ifPresent(catalog::publishBuild);
      refreshBuilds();
    }
    builds.published().filter(this::isLiveBuild).ifPresent(live -> reportWatermark(live, page));
  }

  /** An idle projection writes nothing to the partition: a write is a new log entry to pass. */
  private void reportWatermark(ProjectionBuild live, BuildFeed.Page page) {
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
                  .setBuild(targets.getManifest(live))
                  .setDeployedId(live.getDeployedId())
                  .setRelease(live.getRelease())
                  .setGeneration(live.getGeneration())
                  .setOmitsDeletedStreams(live.getOmitsDeletedStreams())
                  .setIsReplaced(catalog.isLiveSchemaRefused())
                  .build()));
      reportedBuildId = page.isLast() ? live.getBuildId() : 0;
    }
    reportedBuild = live;
  }

  /**
   * Also commits an empty page, so that SQL readers can tell an idle projection from a stopped one.
   */
  private BuildFeed.Page applyPage(Role role, ProjectionBuild stored, int pageRecordCount) {
    ProjectionBuild.Builder next = stored.toBuilder();
    // A deletion may have relied on commits that the database has lost.
    BuildFeed.Page page =
        readPage(
            role,
            next,
            pageRecordCount,
            () ->
                !targets.mayHaveBeenRemoved(stored)
                    && (role == Role.PENDING
                        || stored.getCursor().getLowIndex() >= reportedWatermark.readWatermark()));
    next.setLastActiveGeneration(ownership.deployment().getGeneration());
    next.setHistory(AppliedHistories.addChanges(stored, page.changes(), next.getCursor()));
    List<SqlStatement> statements;
    int halfCount = page.computeHalfCount(pageRecordCount);
    try {
      List<ProjectionStep> steps = code.createSteps(next, page.changes(), halfCount);
      pageRecordCounts.put(
          role,
          BuildCode.isNearReplayLimit(page.changes(), steps)
              ? pageRecordCount
              : MAX_PAGE_RECORD_COUNT);
      statements = projector.createStatements(steps);
    } catch (BuildCode.ReplayLimitException e) {
      return applyPage(role, stored, e.recordCount);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED || page.changes().size() <= 1) {
        throw e;
      } else if (halfCount > 0) {
        return applyPage(role, stored, halfCount);
      }
      // The last record of an archived history, and its deletion.
      statements =
          code.createSteps(next, page.changes(), /* halfCount= */ 0).stream()
              .flatMap(step -> projector.createStatements(List.of(step)).stream())
              .toList();
    }
    catalog.commitPage(stored, next.build(), statements);
    refreshBuilds();
    return page;
  }

  @Override
  boolean usesRows(List<ProjectionStep> steps) {
    return !projector.createStatements(steps).isEmpty();
  }

  @Override
  void cleanUp() {
    loadBuilds();
    List<ProjectionBuild> named =
        Stream.of(Role.values()).flatMap(role -> findBuild(builds, role).stream()).toList();
    if (targets.findDeployed().isPresent() && !named.containsAll(builds.unpublished())) {
      catalog.discardBuilds(
          builds.unpublished().stream().filter(build -> !named.contains(build)).toList());
      refreshBuilds();
    }
    // Newest first, so that a build that is kept for its dependents does not retain later ones.
    builds.obsoleteIds().stream().sorted(Comparator.reverseOrder()).forEach(catalog::dropBuild);
  }

  /** The lock keeps an older read from replacing a newer one. */
  private void refreshBuilds() {
    refreshLock.lock();
    try {
      long readNanos = context.getEnvironment().getNanoTime();
      JdbcBuilds stored = catalog.readBuilds();
      ProjectionBuild reported = reportedBuild;
      if (reported != null
          && stored
              .published()
              .filter(
                  build -> build.getCursor().getLowIndex() >= reported.getCursor().getLowIndex())
              .isEmpty()) {
        reportedBuild = null;
      }
      builds = stored;
      refreshNanos = readNanos;
    } finally {
      refreshLock.unlock();
    }
  }

  /** It may wait for a handler process to start, so it runs outside any transaction. */
  private JdbcCatalog.BuildPlan planBuild(DeployedBuild target) {
    return new JdbcCatalog.BuildPlan(
        projector.createSchemaStatements(
            code.getMainRelease(createBuild(target, ownership.slots()))),
        await(new ClusterClient(context.getExecutor()).listPartitions()).stream()
            .collect(
                Collectors.toMap(
                    GroupInfo::getGroupId,
                    partition -> createBuild(target, partition.getSlots()))));
  }

  private ProjectionBuild createBuild(DeployedBuild target, SlotRange slots) {
    return code.assignRelease(
            Role.LIVE,
            BuildTargets.createBuild(target, slots, context.getEnvironment().getTimeMs()))
        .build();
  }
}
