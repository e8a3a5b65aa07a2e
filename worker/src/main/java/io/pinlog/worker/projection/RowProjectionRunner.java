package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
  /** Each has its own interval: the inherited rows may be needed until the switch. */
  private enum Poll {
    SWITCH,
    INHERITED_ROWS
  }

  private final ProjectionTables tables;
  private final ReentrantLock lock = new ReentrantLock();

  /**
   * The stored checkpoint; null while it is unknown. Guarded by lock, like the next five fields.
   */
  private @Nullable ProjectionCheckpoint storedCheckpoint;

  /** By build ID, because a page at the end of the log says nothing about the size of a backlog. */
  private final Map<Long, Integer> pageRecordCounts = new HashMap<>();

  private final Map<Poll, Long> nextPollNanos = new EnumMap<>(Poll.class);
  private int replacedPollCount;

  /** A checkpoint that was stored, with cursors advanced over entries that had no records. */
  private ProjectionCheckpoint checkpoint = ProjectionCheckpoint.getDefaultInstance();

  /** The builds whose last stored page was the last available one. */
  private final Set<Long> caughtUpBuildIds = new HashSet<>();

  /** Maps a stored build to its advanced copy, from which a read computes the lag. */
  private volatile Map<ProjectionBuild, ProjectionBuild> scannedBuilds = Map.of();

  RowProjectionRunner(
      WorkerContext context, OwnedApplication ownership, ProjectionManifest manifest) {
    super(context, ownership, manifest);
    tables = new ProjectionTables(store, context.getOwner(), ownership, manifest.getName());
    loop.start();
  }

  @Override
  ProjectionResponse handleRequest(ProjectionRequest request) {
    if (request.hasRebuild()) {
      runLocked(() -> startRebuild(request.getRebuild()));
    }
    // The watermark is read before the rows, so the rows can only be ahead of it.
    ProjectionCheckpoint current = planBuilds(tables.readOwnedCheckpoint());
    if (request.hasMergeRows()) {
      ProjectionBuild merger =
          streamBuilds(current)
              .filter(build -> build.hasCursor() && build.getVersion() == request.getVersion())
              .map(this::adoptRelease)
              .max(Comparator.comparing(build -> build.getRelease().equals(request.getRelease())))
              .orElseGet(() -> selectBuild(current, request.getVersion()));
      return ProjectionResponse.newBuilder()
          .addAllRows(mergeRows(merger, request.getMergeRows().getRowsList()))
          .build();
    }
    // A rebuild may have replaced the pending build since the reader saw it ready.
    ProjectionBuild build =
        selectBuild(
            isPendingReady(current) ? current : current.toBuilder().clearPending().build(),
            request.getVersion());
    ProjectionResponse.Builder response =
        describeProgress(current, build, scannedBuilds.getOrDefault(build, build))
            .addAllReachedCursors(current.getReachedCursorsList());
    addRows(request, build.getBuildId(), response);
    List<Long> readBuildIds = new ArrayList<>(List.of(build.getBuildId()));
    for (ProjectionBuild inherited : Checkpoints.listInheritedBuilds(current)) {
      // A client of release 0.1.0 reads only the first field, and ignores its version.
      boolean isFirst = readBuildIds.size() == 1 && inherited.getVersion() == build.getVersion();
      ProjectionResponse.Builder page =
          isFirst ? response.getInheritedBuilder() : response.addLaterInheritedBuilder();
      page.mergeFrom(describeBuild(adoptRelease(inherited)).build())
          .setSlots(inherited.getCursor().getSlots())
          .setHighestIndex(getHighestIndex(inherited.getCursor()))
          .setLagMs(computeLagMs(inherited));
      addRows(request, inherited.getBuildId(), page);
      readBuildIds.add(inherited.getBuildId());
    }
    if (request.hasGetRow() || request.hasListRows()) {
      checkBuildsExist(readBuildIds);
    }
    return response.build();
  }

  private static Stream<ProjectionBuild> streamBuilds(ProjectionCheckpoint current) {
    return Stream.concat(
        Stream.of(current.getLive(), current.getPending()),
        Checkpoints.listInheritedBuilds(current).stream());
  }

  private void checkBuildsExist(List<Long> buildIds) {
    ProjectionCheckpoint current = planBuilds(tables.readOwnedCheckpoint());
    if (!streamBuilds(current).map(ProjectionBuild::getBuildId).toList().containsAll(buildIds)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The rows of projection " + manifest.getName() + " were replaced during the read");
    }
  }

  private void addRows(
      ProjectionRequest request, long buildId, ProjectionResponse.Builder response) {
    if (request.hasGetRow()) {
      tables
          .readRows(buildId, List.of(request.getGetRow()))
          .forEach((key, value) -> response.addRowsBuilder().setKey(key).setValue(value));
    } else if (request.hasListRows()) {
      ProjectionTables.RowPage page = tables.listRows(buildId, request.getListRows());
      response.addAllRows(page.rows()).setHasMore(page.hasMore());
    }
  }

  private ProjectionBuild selectBuild(ProjectionCheckpoint current, int version) {
    // A reader names a version only after it has seen a partition that has switched.
    boolean isReplaced =
        version == current.getPending().getVersion() && isWithdrawn(current.getLive());
    if (version == 0 || (version == current.getLive().getVersion() && !isReplaced)) {
      return current.getLive();
    } else if (version == current.getPending().getVersion()) {
      return current.getPending();
    }
    throw new PinlogException(
        ErrorCode.CONFLICT,
        "Expected version %d of projection %s in partition %d, found %d"
            .formatted(
                version, manifest.getName(), ownership.groupId(), current.getLive().getVersion()));
  }

  private Collection<ProjectionRow> mergeRows(ProjectionBuild build, List<ProjectionRow> rows) {
    ProjectionDefinition definition = getDefinition(build);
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

  private void startRebuild(String requestId) {
    loadBuilds();
    if (!checkpoint.getRebuildRequestId().equals(requestId)) {
      checkRebuild();
      // A full disk refuses this write. It would admit the checkpoint, but never the build's rows.
      tables.registerName();
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder().setRebuildRequestId(requestId);
      if (matchesManifest(next.getLive())) {
        next.getLiveBuilder().setNeedsRebuild(true);
      }
      replacePendingBuild(next);
    }
  }

  private void replacePendingBuild(ProjectionCheckpoint.Builder next) {
    Checkpoints.discardPendingBuild(next);
    commitRows(next.setPending(createNextBuild(checkpoint)), 0, Map.of());
    // The live build must store a watermark at or above that of the discarded one.
    caughtUpBuildIds.clear();
    loop.wakeUp();
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  @Override
  void advanceBuilds() {
    runLocked(super::advanceBuilds);
  }

  @Override
  Optional<ProjectionBuild> maintainBuilds() {
    if (!Checkpoints.listInheritedBuilds(checkpoint).isEmpty() && canDiscardInheritedBuilds()) {
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
      Checkpoints.discardInheritedBuilds(next);
      commitRows(next, 0, Map.of());
    }
    if (checkpoint.getObsoleteBuildIdsCount() > 0) {
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
      commitRows(next, checkpoint.getObsoleteBuildIds(0), tables.planDeletion(next));
      loop.wakeUp();
    }
    if (mustCancelRebuild(checkpoint)) {
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
      Checkpoints.discardPendingBuild(next);
      next.getLiveBuilder().clearNeedsRebuild();
      commitRows(next, 0, Map.of());
    }
    if (!checkpoint.hasPending()) {
      return Optional.empty();
    }
    if (isPendingRefused(checkpoint) && !isAtStart(checkpoint.getPending().getCursor())) {
      // Its rows get no more deletions.
      replacePendingBuild(checkpoint.toBuilder());
    }
    applyPage(ProjectionCheckpoint.Builder::getPendingBuilder, Optional.empty());
    if (!isPendingReady(checkpoint) || !canSwitchBuilds()) {
      return Optional.of(checkpoint.getPending());
    }
    ProjectionCheckpoint.Builder next = checkpoint.toBuilder().clearPending();
    Checkpoints.replaceLiveBuild(next, checkpoint.getPending());
    commitRows(next, 0, Map.of());
    loop.wakeUp();
    return Optional.empty();
  }

  /**
   * Rows of two versions cannot be merged, so every partition must first have the new version. Only
   * the first partition polls them all. Each other one follows its parent in a binomial tree of the
   * slots: once any partition has switched, reads need the new version anyway.
   */
  private boolean canSwitchBuilds() {
    int version = checkpoint.getPending().getVersion();
    int firstSlot = ownership.slots().getStart();
    Predicate<ProjectionResponse> hasSwitched =
        partition -> partition.getVersion() == version && !partition.getIsWithdrawn();
    if (version == checkpoint.getLive().getVersion() && !isWithdrawn(checkpoint.getLive())) {
      return true;
    } else if (firstSlot == 0) {
      return pollPartitions(
          Poll.SWITCH,
          Slots.ALL,
          hasSwitched.or(partition -> partition.getReadyVersion() == version));
    }
    int parentSlot = firstSlot - Integer.lowestOneBit(firstSlot);
    return pollPartitions(Poll.SWITCH, Slots.createRange(parentSlot, parentSlot + 1), hasSwitched);
  }

  /** Waits for a second poll, so that a read that saw a half still behind gets the old rows. */
  private boolean canDiscardInheritedBuilds() {
    SlotRange slots = checkpoint.getInherited().getCursor().getSlots();
    return pollPartitions(Poll.INHERITED_ROWS, slots, partition -> !partition.hasInherited())
        && ++replacedPollCount > 1;
  }

  /** Returns whether a poll was due, and found that the partitions in {@code slots} are ready. */
  private boolean pollPartitions(
      Poll poll, SlotRange slots, Predicate<ProjectionResponse> isReady) {
    long nowNanos = context.getEnvironment().getNanoTime();
    if (nowNanos - nextPollNanos.getOrDefault(poll, nowNanos) < 0) {
      return false;
    }
    nextPollNanos.put(poll, nowNanos + MAX_POLL_INTERVAL.toNanos());
    // The wait is bounded, because this runner's own answer may need the lock.
    CompletableFuture<ProjectionView> status =
        new ProjectionClient(context.getExecutor()).getStatus(manifest.getName(), slots);
    Waits.awaitCompletion(context.getEnvironment(), status, STATUS_TIMEOUT);
    return status.state() == Future.State.SUCCESS
        && status.resultNow().getPartitionsList().stream().allMatch(isReady);
  }

  @Override
  void advanceLiveBuild(Optional<ProjectionBuild> pending) {
    loadBuilds();
    applyPage(ProjectionCheckpoint.Builder::getLiveBuilder, pending);
  }

  private void applyPage(
      Function<ProjectionCheckpoint.Builder, ProjectionBuild.Builder> selectBuild,
      Optional<ProjectionBuild> pending) {
    ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
    ProjectionBuild.Builder build = selectBuild.apply(next);
    long buildId = build.getBuildId();
    int pageRecordCount = pageRecordCounts.getOrDefault(buildId, MAX_PAGE_RECORD_COUNT);
    Page page = readPage(build, pending, pageRecordCount);
    List<StreamChange> changes = page.changes();
    if (buildId == checkpoint.getPending().getBuildId()) {
      checkPendingPage(checkpoint, build, page);
    }
    if (changes.isEmpty() && page.isLast() && caughtUpBuildIds.contains(buildId)) {
      ProjectionCheckpoint stored = requireNonNull(storedCheckpoint);
      checkpoint = next.build();
      scannedBuilds =
          Map.of(
              stored.getLive(), checkpoint.getLive(), stored.getPending(), checkpoint.getPending());
      return;
    }
    RowBatch batch =
        new RowBatch(
            context,
            createSteps(build.build(), changes),
            new RowTables(context, ownership, manifest.getName())
                .createReader(RowTables.getRowSet(build)));
    Map<String, Optional<ByteString>> rows = new HashMap<>();
    try {
      batch.applySteps().forEach((key, row) -> rows.put(key.key(), row));
    } catch (RowBatch.PageSizeException _) {
      pageRecordCounts.put(buildId, changes.size() / 2);
      loop.wakeUp();
      return;
    }
    if (batch.isSmall()) {
      pageRecordCounts.put(buildId, Math.min(2 * pageRecordCount, MAX_PAGE_RECORD_COUNT));
    }
    ProjectionCheckpoint expected = storedCheckpoint;
    try {
      commitRows(next, buildId, rows);
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.DISK_FULL) {
        // Nothing was stored. After a reload, the other build would store its checkpoint again.
        storedCheckpoint = expected;
      }
      throw e;
    }
    if (page.isLast()) {
      caughtUpBuildIds.add(buildId);
    } else {
      caughtUpBuildIds.remove(buildId);
    }
  }

  @Override
  void markPendingIncomplete(ProjectionBuild stored) {
    commitRows(
        checkpoint.toBuilder().setPending(stored.toBuilder().setOmitsDeletedStreams(true)),
        0,
        Map.of());
  }

  @Override
  void loadBuilds() {
    if (storedCheckpoint != null) {
      return;
    }
    ProjectionCheckpoint stored = tables.readOwnedCheckpoint();
    ProjectionCheckpoint next = planBuilds(clearUnreadProgress(stored));
    if (!stored.hasLive() && getChangeGeneration() > 0) {
      next = planFirstBuilds(next);
    }
    if (next.getLive().getBuildId() != stored.getLive().getBuildId()) {
      tables.registerName();
    }
    storedCheckpoint = stored;
    caughtUpBuildIds.clear();
    // Storing the epoch fences an earlier runner of this same worker, which has the same owner.
    if (next.equals(stored)) {
      checkpoint = stored;
    } else {
      commitRows(next.toBuilder(), 0, Map.of());
    }
  }

  /**
   * Returns the checkpoint that this owner stores first. Another version or stream type gets a
   * pending build. Rows cannot be divided, so after a split both halves start with none, and the
   * parent keeps the old ones for readers meanwhile.
   */
  private ProjectionCheckpoint planBuilds(ProjectionCheckpoint stored) {
    ProjectionCheckpoint.Builder next =
        stored.toBuilder()
            .setFormatVersion(ProjectionTables.FORMAT_VERSION)
            .setEpoch(ownership.epoch())
            .setVersion(manifest.getVersion())
            .setStreamType(manifest.getStreamType());
    if (stored.getLive().getRelease().isEmpty()
        || !stored.getLive().getCursor().getSlots().equals(ownership.slots())) {
      if (!stored.getLive().getRelease().isEmpty()) {
        Checkpoints.inheritLiveBuild(next);
      }
      Checkpoints.discardPendingBuild(next);
      Checkpoints.replaceLiveBuild(next, createNextBuild(stored));
      if (mustRecomputeLiveVersion(stored.getLive())) {
        addLiveBuild(next, stored.getLive());
      }
    } else if (matchesManifest(stored.getPending()) && !mustRestartRebuild(stored)) {
      next.setPending(adoptRelease(stored.getPending()));
    } else {
      Checkpoints.discardPendingBuild(next);
      if (!matchesManifest(stored.getLive())
          || stored.getLive().getNeedsRebuild()
          || mustRestartRebuild(stored)) {
        next.setPending(createNextBuild(stored));
      }
    }
    return next.setLive(adoptRelease(next.getLive())).build();
  }

  /**
   * The new half of a split has no checkpoint that names the live version. It asks the first
   * partition, which switches before all others.
   */
  private ProjectionCheckpoint planFirstBuilds(ProjectionCheckpoint planned) {
    List<GroupInfo> partitions = await(new ClusterClient(context.getExecutor()).listPartitions());
    if (partitions.stream()
        .anyMatch(group -> group.getGroupId() == ownership.groupId() && !group.hasOrigin())) {
      return planned;
    }
    ProjectionResponse first = readFirstPartitionStatus();
    ProjectionBuild live =
        ProjectionBuild.newBuilder()
            .setVersion(first.getVersion())
            .setStreamType(first.getStreamType())
            .setRelease(first.getRelease())
            .setGeneration(first.getGeneration())
            .build();
    if (!mustRecomputeLiveVersion(live)) {
      return planned;
    }
    ProjectionCheckpoint.Builder next = planned.toBuilder();
    addLiveBuild(next, live);
    return next.build();
  }

  /**
   * Clears the cursor of a pending build that a split discards, if no reader can have seen it: none
   * has before the first partition switches. The live version may be unable to reach that cursor.
   */
  private ProjectionCheckpoint clearUnreadProgress(ProjectionCheckpoint stored) {
    ProjectionBuild pending = stored.getPending();
    if (stored.getLive().getCursor().getSlots().equals(ownership.slots())
        || !matchesManifest(pending)
        || pending.getVersion() == stored.getLive().getVersion()
        || pending.getGeneration() < getChangeGeneration()
        || readFirstPartitionStatus().getVersion() == pending.getVersion()) {
      return stored;
    }
    return stored.toBuilder().setPending(pending.toBuilder().clearCursor()).build();
  }

  private ProjectionResponse readFirstPartitionStatus() {
    GroupInfo first = await(new ClusterClient(context.getExecutor()).listPartitions()).getFirst();
    return await(
        new ProjectionClient(context.getExecutor())
            .getPartitionStatus(manifest.getName(), first.getGroupId()));
  }

  /**
   * Another partition may refuse the deployed version, and then reads need that of {@code live}.
   * That build must not omit deleted streams, unless both versions forget them.
   */
  private boolean mustRecomputeLiveVersion(ProjectionBuild live) {
    return !live.getRelease().isEmpty()
        && getChangeGeneration() > 0
        && !matchesManifest(live)
        && (!hasDeletedStreams(live.getStreamType())
            || (manifest.getForgetsDeletedStreams()
                && getDefinition(live).getManifest().getForgetsDeletedStreams()));
  }

  /** Makes the new live build of {@code next} pending, behind one with the code of {@code live}. */
  private void addLiveBuild(ProjectionCheckpoint.Builder next, ProjectionBuild live) {
    next.setPending(next.getLive());
    next.setLive(
        createNextBuild(next.build()).toBuilder()
            .setVersion(live.getVersion())
            .setStreamType(live.getStreamType())
            .setRelease(live.getRelease())
            .setGeneration(live.getGeneration()));
  }

  private void commitRows(
      ProjectionCheckpoint.Builder next, long buildId, Map<String, Optional<ByteString>> rows) {
    ProjectionCheckpoint expected = requireNonNull(storedCheckpoint);
    storedCheckpoint = null;
    tables.commitRows(expected, next.build(), buildId, rows);
    storedCheckpoint = next.build();
    checkpoint = storedCheckpoint;
  }

  private ProjectionBuild createNextBuild(ProjectionCheckpoint previous) {
    return createReplacement(previous, ownership.slots())
        .setBuildId(Checkpoints.getNextBuildId(previous))
        .build();
  }
}
