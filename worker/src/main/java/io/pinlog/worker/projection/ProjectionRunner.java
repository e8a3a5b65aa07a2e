package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.Supplier;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.Partitions;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Feeds one partition's records to the live and the pending build of one projection, and reports
 * their progress. A subclass stores the rows and the checkpoints, and starts {@link #loop}.
 */
abstract class ProjectionRunner implements AutoCloseable {
  static final int MAX_PAGE_RECORD_COUNT = 1024;
  static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final String FORGETTING_ADVICE =
      "To accept that, deploy it with @Projection(forgetsDeletedStreams = true)";

  /** {@code isLast} means that the build cannot advance further at present. */
  record Page(List<StreamChange> changes, boolean isLast) {}

  final WorkerContext context;
  final StoreClient store;
  final OwnedApplication ownership;
  final ProjectionManifest manifest;
  final BackgroundLoop loop;

  /** Whether records follow the last page. Confined to the loop, like the next field. */
  private boolean hasBacklog;

  private Duration pollInterval = MIN_POLL_INTERVAL;

  /** The last pending build that was found to omit deleted streams. */
  private volatile long refusedBuildId;

  /** The results of {@link #hasDeployedCode}, by release. */
  private final Map<ByteString, Boolean> codeMatches = new ConcurrentHashMap<>();

  ProjectionRunner(WorkerContext context, OwnedApplication ownership, ProjectionManifest manifest) {
    this.context = context;
    this.ownership = ownership;
    this.manifest = manifest;
    store = new StoreClient(Partitions.requireSlots(context.getExecutor(), ownership.slots()));
    loop =
        new BackgroundLoop(
            context.getEnvironment(),
            "projection-" + manifest.getName() + "-" + ownership.groupId(),
            MAX_POLL_INTERVAL,
            this::runIteration);
  }

  abstract ProjectionResponse handleRequest(ProjectionRequest request);

  /** Fences earlier owners and reads the checkpoints, as far as that is still needed. */
  abstract void loadBuilds();

  /** Advances, switches or deletes the builds that are not live. Returns the one still pending. */
  abstract Optional<ProjectionBuild> maintainBuilds();

  abstract void advanceLiveBuild(Optional<ProjectionBuild> pending);

  /** Sets {@code omits_deleted_streams} in the checkpoint of the {@code stored} pending build. */
  abstract void markPendingIncomplete(ProjectionBuild stored);

  OwnedApplication getOwnership() {
    return ownership;
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration runIteration() {
    context.yieldToFailoverBacklog();
    pollInterval = Collections.min(List.of(pollInterval.multipliedBy(2), MAX_POLL_INTERVAL));
    hasBacklog = false;
    advanceBuilds();
    return pollInterval;
  }

  /** Applies a page to each build. A projector that fails in one does not stop the other. */
  void advanceBuilds() {
    loadBuilds();
    Optional<ProjectionBuild> pending = Optional.empty();
    try {
      pending = maintainBuilds();
      skipDelayOnBacklog();
    } finally {
      hasBacklog = false;
      advanceLiveBuild(pending);
      skipDelayOnBacklog();
    }
  }

  private void skipDelayOnBacklog() {
    if (hasBacklog) {
      loop.wakeUp();
    }
  }

  /**
   * Reads the records after the cursor of {@code build}, and moves that cursor past them. It does
   * not overtake a {@code pending} build that has caught up, so a switch never lowers a watermark.
   */
  Page readPage(
      ProjectionBuild.Builder build, Optional<ProjectionBuild> pending, int maxRecordCount) {
    SubscriptionCursor cursor = build.getCursor();
    long readTimeMs = context.getEnvironment().getTimeMs();
    long maxIndex =
        pending
            .filter(other -> hasCaughtUp(other, cursor))
            .map(other -> other.getCursor().getLowIndex())
            .orElse(Long.MAX_VALUE);
    ReadChangesResponse page = readChanges(build.getStreamType(), cursor, maxIndex, maxRecordCount);
    long watermark = page.getCursor().getLowIndex();
    build.setCursor(page.getCursor());
    List<StreamChange> changes = page.getChangesList();
    if (isAtStart(cursor)) {
      // The build has applied no record yet, so a stream that is already deleted is unknown to it.
      build.setOmitsDeletedStreams(page.getCursor().getDeletionIndex() > 0);
      changes = changes.stream().filter(change -> !isDeletion(change)).toList();
    }
    if (page.getCaughtUp()) {
      build.setWatermarkTimeMs(readTimeMs);
    } else if (watermark == maxIndex) {
      build.setWatermarkTimeMs(pending.orElseThrow().getWatermarkTimeMs());
    } else {
      // A record gets its time before it commits, and those above the watermark commit no earlier.
      build.setWatermarkTimeMs(
          page.getChangesList().stream()
              .map(StreamChange::getRecord)
              .filter(
                  record -> record.getLogIndex() <= watermark && record.getTimeMs() <= readTimeMs)
              .mapToLong(StreamRecord::getTimeMs)
              .reduce(build.getWatermarkTimeMs(), Math::max));
    }
    hasBacklog = !page.getCaughtUp();
    if (page.getChangesCount() > 0) {
      pollInterval = MIN_POLL_INTERVAL;
    }
    return new Page(changes, page.getCaughtUp() || watermark == maxIndex);
  }

  static boolean isDeletion(StreamChange change) {
    return change.getRecord().getKind() == RecordKind.DELETED;
  }

  /** Throws if a build that starts now could not replace the live one. */
  void checkRebuild() {
    checkPendingBuild(
        createBuild(ownership.slots())
            .setOmitsDeletedStreams(hasDeletedStreams(manifest.getStreamType())));
  }

  /** Returns whether the partition has deleted a stream of {@code streamType}. */
  boolean hasDeletedStreams(String streamType) {
    SubscriptionCursor start = SubscriptionCursor.newBuilder().setSlots(ownership.slots()).build();
    ReadChangesResponse page = readChanges(streamType, start, Long.MAX_VALUE, 1);
    return page.getCursor().getDeletionIndex() > 0;
  }

  /** Checks {@code pending}, which has read {@code page} since it was stored in {@code builds}. */
  void checkPendingPage(ProjectionCheckpoint builds, ProjectionBuild.Builder pending, Page page) {
    // A deletion waits until the build has caught up, unless its check preceded the build's start.
    boolean wasReady = pending.getHasCaughtUp() || isPendingReady(builds);
    if (!wasReady && page.changes().stream().anyMatch(ProjectionRunner::isDeletion)) {
      pending.setOmitsDeletedStreams(true);
    }
    pending.setHasCaughtUp(wasReady || hasCaughtUp(pending.build(), builds.getLive().getCursor()));
    if (isIncomplete(pending)) {
      refusedBuildId = pending.getBuildId();
      if (!builds.getPending().getOmitsDeletedStreams()) {
        // An owner of release 0.2.0 completes the build, but preserves the field for later owners.
        markPendingIncomplete(builds.getPending());
      }
    }
    checkPendingBuild(pending);
  }

  boolean isPendingRefused(ProjectionCheckpoint builds) {
    return builds.hasPending() && builds.getPending().getBuildId() == refusedBuildId;
  }

  /** Returns whether other code began the pending build, which recomputes the live version. */
  boolean mustRestartRebuild(ProjectionCheckpoint builds) {
    return isRebuildingLiveVersion(builds)
        && builds.getPending().getGeneration() < ownership.deployment().getGeneration()
        && !hasDeployedCode(builds.getPending());
  }

  /** Returns whether a rebuild needs the {@code forgetsDeletedStreams} that has been withdrawn. */
  boolean mustCancelRebuild(ProjectionCheckpoint builds) {
    return isPendingRefused(builds)
        && isRebuildingLiveVersion(builds)
        && builds.getPending().getStartedWithForgetsDeletedStreams();
  }

  private boolean isRebuildingLiveVersion(ProjectionCheckpoint builds) {
    return matchesManifest(builds.getPending()) && matchesManifest(builds.getLive());
  }

  static boolean isAtStart(SubscriptionCursor cursor) {
    return cursor.getLowIndex() == 0 && cursor.getLastKey().isEmpty();
  }

  /** The live rows are the only copy of what deleted streams contributed. */
  private void checkPendingBuild(ProjectionBuildOrBuilder pending) {
    if (isIncomplete(pending)) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED,
          "Projection %s keeps its rows, because a rebuild would omit the deleted streams of type %s. %s"
              .formatted(manifest.getName(), pending.getStreamType(), FORGETTING_ADVICE));
    }
  }

  private boolean isIncomplete(ProjectionBuildOrBuilder build) {
    return build.getOmitsDeletedStreams() && !manifest.getForgetsDeletedStreams();
  }

  /**
   * Describes {@code build}, which is the live or the pending build of {@code builds}. The
   * watermark is the stored one, which no later answer or owner can fall below.
   *
   * @param scanned {@code build}, advanced over any entries that are known to have no records
   */
  ProjectionResponse.Builder describeProgress(
      ProjectionCheckpoint builds, ProjectionBuild build, ProjectionBuild scanned) {
    ProjectionResponse.Builder response =
        describeBuild(build)
            .setGroupId(ownership.groupId())
            .setSlots(ownership.slots())
            .setRebuilding(builds.hasPending())
            .setLiveBuildId(builds.getLive().getBuildId())
            .setIsRebuildRefused(isPendingRefused(builds))
            .setHasStaleRows(
                builds.getObsoleteBuildIdsCount() > 0
                    || (isPendingRefused(builds) && !isAtStart(builds.getPending().getCursor()))
                    || !Checkpoints.listInheritedBuilds(builds).isEmpty())
            .setReadyVersion(isPendingReady(builds) ? builds.getPending().getVersion() : 0)
            .setReadyWatermark(
                isPendingReady(builds) ? builds.getPending().getCursor().getLowIndex() : 0)
            .setError(loop.getLastError());
    boolean isRunning = response.getError().isEmpty();
    boolean hasLostStreams =
        build.getHasLostDeletedStreams() && !manifest.getForgetsDeletedStreams();
    if (isRunning && (isIncomplete(build) || hasLostStreams)) {
      response.setError(
          "The rows of projection %s may be incomplete: streams were deleted before it applied their records. %s"
              .formatted(manifest.getName(), FORGETTING_ADVICE));
    }
    if (builds.hasPending()) {
      response.setLiveRelease(builds.getLive().getRelease());
    }
    if (!hasUnappliedRecords(scanned)) {
      return response;
    }
    if (isRunning) {
      loop.wakeUp();
    }
    return response.setLagMs(computeLagMs(scanned));
  }

  ProjectionResponse.Builder describeBuild(ProjectionBuild build) {
    String deployedType = manifest.getStreamType();
    return ProjectionResponse.newBuilder()
        .setVersion(build.getVersion())
        .setWatermark(build.getCursor().getLowIndex())
        .setRelease(build.getRelease())
        .setGeneration(build.getGeneration())
        .setStreamType(build.getStreamType())
        .setIsWithdrawn(isWithdrawn(build))
        .setPendingStreamType(build.getStreamType().equals(deployedType) ? "" : deployedType);
  }

  private boolean hasUnappliedRecords(ProjectionBuild build) {
    try {
      ReadChangesResponse page =
          readChanges(build.getStreamType(), build.getCursor(), Long.MAX_VALUE, 1);
      return page.getChangesCount() > 0 || !page.getCaughtUp();
    } catch (PinlogException e) {
      if (!e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
        throw e;
      }
      return true;
    }
  }

  long computeLagMs(ProjectionBuild build) {
    return Math.max(1, context.getEnvironment().getTimeMs() - build.getWatermarkTimeMs());
  }

  /** Converts each record, and selects the projector that applies it to {@code build}. */
  List<ProjectionStep> createSteps(ProjectionBuild build, List<StreamChange> changes) {
    if (changes.isEmpty()) {
      return List.of();
    }
    String streamType = build.getStreamType();
    // The stream type may belong to another application, or to none.
    Deployment suppliers =
        RecordConverter.findDeployment(context, streamType).orElse(ownership.deployment());
    List<Supplier> fallbackSuppliers = listFallbackSuppliers(build);
    RecordConverter converter =
        new RecordConverter(
            context,
            suppliers,
            streamType,
            Suppliers.listFallbackVersions(suppliers, streamType, fallbackSuppliers));
    ProjectionDefinition preferred = getDefinition(build);
    Map<ByteString, ProjectionDefinition> fallbacks =
        findFallbackProjectors(build, fallbackSuppliers);
    List<ProjectionStep> steps = new ArrayList<>(changes.size());
    for (StreamChange change : changes) {
      try {
        steps.add(converter.createProjectionStep(change, preferred, fallbacks));
      } catch (PinlogException e) {
        throw RecordConverter.addLocation(change, e);
      }
    }
    return steps;
  }

  /** A build of an earlier version keeps the fallbacks that it had. */
  private List<Supplier> listFallbackSuppliers(ProjectionBuild build) {
    if (matchesManifest(build)) {
      return Suppliers.listFallbackProjectors(ownership.deployment(), manifest.getName());
    }
    ProjectorManifest own = getProjectorManifest(getRunningRelease(build));
    return Suppliers.getProjectionChange(ownership.deployment(), manifest.getName())
        .getEarlierFallbacksList()
        .stream()
        .map(
            fallback ->
                fallback.toBuilder().setRelease(applyPatches(fallback.getRelease())).build())
        .filter(
            fallback -> Suppliers.canShareRows(own, getProjectorManifest(fallback.getRelease())))
        .toList();
  }

  private ProjectorManifest getProjectorManifest(ByteString release) {
    return SchemaCheck.findProjector(context.getRelease(release).getManifest(), manifest.getName())
        .orElseThrow();
  }

  private Map<ByteString, ProjectionDefinition> findFallbackProjectors(
      ProjectionBuild build, List<Supplier> suppliers) {
    ProjectionManifest expected = getDefinition(build).getManifest();
    Map<ByteString, ProjectionDefinition> fallbacks = new LinkedHashMap<>();
    // A suspended projector comes last. It never runs, but identifies the records that must wait.
    for (ByteString release :
        Iterables.concat(
            suppliers.stream().map(Supplier::getRelease).toList(),
            Suppliers.listProjectorReleases(
                ownership.deployment(), build.getStreamType(), manifest.getName()),
            Suppliers.listSuspendedReleases(ownership.deployment(), build.getStreamType()))) {
      context
          .getRelease(release)
          .findProjection(manifest.getName())
          .filter(projector -> Deployments.haveSameRows(projector.getManifest(), expected))
          .ifPresent(projector -> fallbacks.put(release, projector));
    }
    fallbacks.remove(getRunningRelease(build));
    return fallbacks;
  }

  /** Returns a build of the deployed version at log index 0, without an ID. */
  ProjectionBuild.Builder createBuild(SlotRange slots) {
    return ProjectionBuild.newBuilder()
        .setVersion(manifest.getVersion())
        .setStreamType(manifest.getStreamType())
        .setRelease(getProjectorRelease())
        .setGeneration(ownership.deployment().getGeneration())
        .setCursor(SubscriptionCursor.newBuilder().setSlots(slots))
        .setWatermarkTimeMs(context.getEnvironment().getTimeMs());
  }

  /** Like {@link #createBuild}, for a build that replaces any pending one of {@code builds}. */
  ProjectionBuild.Builder createReplacement(ProjectionCheckpoint builds, SlotRange slots) {
    return createBuild(slots)
        .setStartedWithForgetsDeletedStreams(
            manifest.getForgetsDeletedStreams()
                || (isRebuildingLiveVersion(builds)
                    && builds.getPending().getStartedWithForgetsDeletedStreams()));
  }

  boolean matchesManifest(ProjectionBuild build) {
    return hasDeployedVersion(build) && !isWithdrawn(build);
  }

  private boolean hasDeployedVersion(ProjectionBuild build) {
    return build.getVersion() == manifest.getVersion()
        && build.getStreamType().equals(manifest.getStreamType());
  }

  /** Returns whether other code computed {@code build} before the last change of version. */
  boolean isWithdrawn(ProjectionBuild build) {
    return build.getGeneration() > 0
        && build.getGeneration() < getChangeGeneration()
        && !(hasDeployedVersion(build) && hasDeployedCode(build));
  }

  private boolean hasDeployedCode(ProjectionBuild build) {
    ByteString release = build.getRelease();
    if (release.equals(getProjectorRelease())) {
      return true;
    }
    Boolean isEqual = codeMatches.get(release);
    if (isEqual == null) {
      String name = manifest.getName();
      Optional<ProjectorCode> code = ProjectorCode.findCode(context, release, name);
      isEqual =
          code.isPresent()
              && code.equals(ProjectorCode.findCode(context, getProjectorRelease(), name));
      codeMatches.put(release, isEqual);
    }
    return isEqual;
  }

  /** Returns the last generation that added the projection or changed its rows, or 0. */
  long getChangeGeneration() {
    return Suppliers.getProjectionChange(ownership.deployment(), manifest.getName())
        .getGeneration();
  }

  long getRetentionGeneration() {
    return Suppliers.getRetentionGeneration(ownership.deployment(), manifest.getName());
  }

  /** Moves a build of the deployed version to its supplier. Any other keeps its release. */
  ProjectionBuild adoptRelease(ProjectionBuild build) {
    long generation = ownership.deployment().getGeneration();
    return matchesManifest(build) && build.getGeneration() <= generation
        ? build.toBuilder().setRelease(getProjectorRelease()).setGeneration(generation).build()
        : build;
  }

  private ByteString getProjectorRelease() {
    return Suppliers.getProjectorRelease(ownership.deployment(), manifest.getName());
  }

  ProjectionDefinition getDefinition(ProjectionBuild build) {
    return context
        .getRelease(getRunningRelease(build))
        .findProjection(manifest.getName())
        .orElseThrow();
  }

  /** A build does not store a patch of an earlier version, so a rollback also undoes it there. */
  private ByteString getRunningRelease(ProjectionBuild build) {
    return matchesManifest(build) ? build.getRelease() : applyPatches(build.getRelease());
  }

  private ByteString applyPatches(ByteString release) {
    return Suppliers.applyReplacements(ownership.deployment().getPatchedProjectorsList(), release);
  }

  static boolean isPendingReady(ProjectionCheckpoint builds) {
    return builds.hasPending() && hasCaughtUp(builds.getPending(), builds.getLive().getCursor());
  }

  /** Returns the highest log index of which {@code cursor} may have delivered a record. */
  static long getHighestIndex(SubscriptionCursor cursor) {
    return Longs.max(cursor.getLowIndex(), cursor.getHighIndex(), cursor.getDeletionIndex());
  }

  static void checkEpoch(String name, OwnedApplication ownership, long storedEpoch) {
    if (storedEpoch > ownership.epoch()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Projection %s has moved from epoch %d to %d"
              .formatted(name, ownership.epoch(), storedEpoch));
    }
  }

  private static boolean hasCaughtUp(ProjectionBuild pending, SubscriptionCursor liveCursor) {
    return pending.getCursor().getLowIndex() >= getHighestIndex(liveCursor);
  }

  ReadChangesResponse readChanges(
      String streamType, SubscriptionCursor cursor, long maxLogIndex, int maxRecordCount) {
    return await(
        store.readChanges(
            ReadChangesRequest.newBuilder()
                .setCursor(cursor)
                .setMaxLogIndex(maxLogIndex)
                .addStreamTypes(streamType)
                .setMaxRecordCount(maxRecordCount)
                .build()));
  }
}
