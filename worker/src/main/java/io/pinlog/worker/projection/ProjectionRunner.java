package io.pinlog.worker.projection;

import com.google.common.collect.Comparators;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.SearchState;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.Partitions;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.projection.BuildTargets.Role;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Feeds one partition's records to the builds of one projection that its generation names, and
 * reports their progress. It starts, cancels and switches none. A subclass stores the rows and the
 * cursors.
 */
abstract class ProjectionRunner implements AutoCloseable {
  static final int MAX_PAGE_RECORD_COUNT = 1024;
  static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);

  final WorkerContext context;
  final StoreClient store;
  final OwnedApplication ownership;
  final ProjectionManifest manifest;
  final BuildTargets targets;
  final BuildFeed feed;
  private final ArchiveFeed archive;
  private final MissedStateChanges missedChanges;
  final BuildCode code;
  final BackgroundLoop loop;

  private final RetryingStep loading;
  private final RetryingStep searchStep;
  private final RetryingStep liveStep;
  private final RetryingStep pendingStep;
  private final RetryingStep cleanup;

  /** Whether records follow the last page. Confined to the loop, like the next field. */
  private boolean hasBacklog;

  private Duration pollInterval = MIN_POLL_INTERVAL;

  ProjectionRunner(WorkerContext context, OwnedApplication ownership, ProjectionManifest manifest) {
    this.context = context;
    this.ownership = ownership;
    this.manifest = manifest;
    store = new StoreClient(Partitions.requireSlots(context.getExecutor(), ownership.slots()));
    targets = new BuildTargets(ownership.deployment(), manifest);
    feed = new BuildFeed(store, context.getEnvironment());
    archive = new ArchiveFeed(store, ownership.groupId(), context.getEnvironment());
    code = new BuildCode(context, targets, archive);
    missedChanges =
        new MissedStateChanges(store, ownership.groupId(), archive, code, this::usesRows);
    String name = "projection-" + manifest.getName() + "-" + ownership.groupId();
    loading = new RetryingStep(context.getEnvironment(), name, this::loadBuilds);
    searchStep = new RetryingStep(context.getEnvironment(), name + "-search", this::runSearch);
    liveStep = new RetryingStep(context.getEnvironment(), name, () -> runBuild(Role.LIVE));
    pendingStep =
        new RetryingStep(context.getEnvironment(), name + "-pending", () -> runBuild(Role.PENDING));
    cleanup = new RetryingStep(context.getEnvironment(), name + "-cleanup", this::cleanUp);
    loop =
        new BackgroundLoop(context.getEnvironment(), name, MAX_POLL_INTERVAL, this::runIteration);
  }

  abstract ProjectionResponse handleRequest(ProjectionRequest request);

  /** Fences earlier owners and reads the cursors, if that is needed, as after a failure. */
  abstract void loadBuilds();

  /** Applies a page to the build that has {@code role}, if there is one. */
  abstract void advanceBuild(Role role);

  /** Stores the live build, with its rows unchanged, if {@code editor} returns true. */
  abstract void editLiveBuild(Predicate<ProjectionBuild.Builder> editor);

  /** Does the work on which no read depends, such as deleting rows. */
  abstract void cleanUp();

  /** Returns whether any of {@code steps} would read or write a row. It changes none. */
  abstract boolean usesRows(List<ProjectionStep> steps);

  @Override
  public void close() {
    loop.close();
  }

  /** Applies a page to each build, and returns the delay until the next pages. */
  Duration runIteration() {
    context.yieldToFailoverBacklog();
    pollInterval = Comparators.min(pollInterval.multipliedBy(2), MAX_POLL_INTERVAL);
    if (loading.runIfDue()) {
      for (RetryingStep step : List.of(searchStep, liveStep, pendingStep, cleanup)) {
        hasBacklog = false;
        if (step.runIfDue() && hasBacklog) {
          loop.wakeUp();
        }
      }
    }
    return pollInterval;
  }

  private void runSearch() {
    editLiveBuild(
        live -> {
          hasBacklog = missedChanges.advanceSearch(live, isAtFourthLevel());
          return hasBacklog;
        });
  }

  /** From feature level 4, refuses a read of rows that may have missed a state change. */
  void checkSearched(ProjectionBuild live) {
    if (MissedStateChanges.getState(live) != SearchState.SEARCH_IDLE && isAtFourthLevel()) {
      loop.wakeUp();
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          (targets.describeIncompleteness(BuildTargets.UNSEARCHED_CAUSE)
              + searchStep.findFailure().map(failure -> " " + failure.getMessage()).orElse("")));
    }
  }

  final boolean isAtFourthLevel() {
    return targets.findDeployed().isPresent() || isFinalized();
  }

  private void runBuild(Role role) {
    loadBuilds();
    advanceBuild(role);
  }

  /** Like {@link BuildFeed#readPage}. It also gives {@code build} the release that applies them. */
  BuildFeed.Page readPage(
      Role role, ProjectionBuild.Builder build, int maxRecordCount, BooleanSupplier wasAwaited) {
    code.assignRelease(role, build);
    boolean isAwaited = isAwaited(role, build);
    if (build.getDeployedId() == 0) {
      MissedStateChanges.startPage(build);
    }
    if (BuildFeed.hasReadNothing(build) && isAtFourthLevel()) {
      archive.startReading(build);
    }
    BuildFeed.Page page =
        ArchiveFeed.isReading(build)
            ? new BuildFeed.Page(
                archive.readPage(
                    build, maxRecordCount, targets.getManifest(build).getForgetsDeletedStreams()),
                /* isLast= */ false)
            : readRecords(
                role, build, maxRecordCount, () -> isAwaited && wasAwaited.getAsBoolean());
    if (build.getDeployedId() == 0) {
      missedChanges.finishPage(build, page.changes());
    }
    if (isAtFourthLevel()) {
      missedChanges.checkDeclaration(build, page.changes());
    }
    if (role == Role.PENDING && build.getDeployedId() == 0 && page.isLast()) {
      build.setHasCaughtUp(true);
    }
    hasBacklog = !page.isLast();
    if (!page.changes().isEmpty()) {
      pollInterval = getBusyPollInterval();
    }
    return page;
  }

  /** Reads the partition's own records, like {@link BuildFeed#readPage}. */
  BuildFeed.Page readRecords(
      Role role, ProjectionBuild.Builder build, int maxRecordCount, BooleanSupplier wasAwaited) {
    return feed.readPage(build, maxRecordCount, wasAwaited);
  }

  /** Returns the delay after a page with records. A read that finds a lag ends it. */
  Duration getBusyPollInterval() {
    return MIN_POLL_INTERVAL;
  }

  /** A restored backup of level 3 has no runner of that level, before it names its builds. */
  private boolean isFinalized() {
    return context.getAssignment().getGroupsList().stream()
        .anyMatch(group -> group.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL);
  }

  /** At feature level 3, a pending build is complete only if no deletion precedes its catch-up. */
  private static boolean isAwaited(Role role, ProjectionBuildOrBuilder build) {
    return role == Role.LIVE || build.getDeployedId() != 0 || build.getHasCaughtUp();
  }

  /** Returns whether the cursors cannot be read, for longer than a failover takes. */
  boolean hasLoadingFailure() {
    return loading.findFailure().isPresent();
  }

  /** Returns why the build that has {@code role} does not advance. */
  Optional<Failure> findFailure(Role role) {
    return loading.findFailure().or((role == Role.LIVE ? liveStep : pendingStep)::findFailure);
  }

  /**
   * The watermark is the stored one, which no later answer or owner can fall below.
   *
   * @param scanned {@code build}, advanced over any entries that are known to have no records
   */
  BuildProgress describeBuild(Role role, ProjectionBuild build, ProjectionBuild scanned) {
    Failure failure = findFailure(role).orElse(Failure.getDefaultInstance());
    ProjectionManifest running = targets.getManifest(build);
    String incompleteness = targets.explainIncompleteness(build);
    BuildProgress.Builder progress =
        BuildProgress.newBuilder()
            .setId(build.getDeployedId())
            .setVersion(build.getVersion())
            .setStreamType(build.getStreamType())
            .setForgetsDeletedStreams(running.getForgetsDeletedStreams())
            .setWatermark(isAwaited(role, build) ? build.getCursor().getLowIndex() : 0)
            .setLagMs(feed.readLagMs(scanned))
            .setIsIncomplete(!incompleteness.isEmpty())
            .setIsDiskFull(failure.getCode() == ErrorCode.DISK_FULL)
            .setError(failure.getMessage());
    progress.setHasAppliedDeletions(progress.getIsDiskFull() && feed.hasAppliedDeletions(scanned));
    if (progress.getError().isEmpty() && progress.getLagMs() > 0) {
      loop.wakeUp();
    }
    if (role == Role.PENDING && progress.getError().isEmpty() && progress.getIsIncomplete()) {
      progress.setError(
          build.getOmitsDeletedStreams() && !running.getForgetsDeletedStreams()
              ? ProjectionBuilds.describeRefusal(running)
              : incompleteness);
    }
    return progress.build();
  }

  /** Describes the rows that reads get, which {@code served} and {@code progress} belong to. */
  ProjectionResponse.Builder describeRows(ProjectionBuild served, BuildProgress progress) {
    String declaredType = manifest.getStreamType();
    SearchState searchState = MissedStateChanges.getState(served);
    return ProjectionResponse.newBuilder()
        .setApplication(ownership.deployment().getApplication())
        .setGeneration(ownership.deployment().getGeneration())
        .setGroupId(ownership.groupId())
        .setSlots(ownership.slots())
        .setBuildId(served.getDeployedId())
        .setVersion(served.getVersion())
        .setStreamType(served.getStreamType())
        .setRelease(served.getRelease())
        .setIsWithdrawn(code.isWithdrawn(served))
        .setPendingStreamType(served.getStreamType().equals(declaredType) ? "" : declaredType)
        .setWatermark(progress.getWatermark())
        .setLagMs(progress.getLagMs())
        .setError(progress.getError())
        .setIncompleteReason(targets.explainIncompleteness(served))
        .setSearchState(
            searchState == SearchState.SEARCH_RUNNING
                    && loading.findFailure().or(searchStep::findFailure).isPresent()
                ? SearchState.SEARCH_BLOCKED
                : searchState)
        .setWarning(
            cleanup.findFailure().or(searchStep::findFailure).map(Failure::getMessage).orElse(""));
  }

  static void checkEpoch(String name, OwnedApplication ownership, long storedEpoch) {
    if (storedEpoch > ownership.epoch()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Projection %s has moved from epoch %d to %d"
              .formatted(name, ownership.epoch(), storedEpoch));
    }
  }
}
