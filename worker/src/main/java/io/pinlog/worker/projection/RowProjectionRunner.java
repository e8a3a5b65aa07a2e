package io.pinlog.worker.projection;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.ProjectionClient;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.extension.OwnedApplication;
import io.pinlog.worker.extension.WorkerContext;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one partition's rows of one projection current, and answers reads of them.
 *
 * <p>Rows change only together with the checkpoint, by compare-and-set on it, so each record is
 * applied exactly once across retries, failovers and overlapping runners. While there are no
 * records, the cursor advances only in memory: a write would itself be a new log entry to pass.
 */
final class RowProjectionRunner extends ProjectionRunner {
  private static final int TARGET_COMMIT_BYTES = 1 << 20;

  private final ProjectionTables tables;
  private final ReentrantLock lock = new ReentrantLock();

  /**
   * The stored checkpoint; null while it is unknown. Guarded by lock, like the next three fields.
   */
  private @Nullable ProjectionCheckpoint storedCheckpoint;

  private int pageRecordCount = MAX_PAGE_RECORD_COUNT;
  private long nextReadinessCheckNanos;
  private int replacedPollCount;

  /** A checkpoint that was stored, with cursors advanced over entries that had no records. */
  private volatile ProjectionCheckpoint checkpoint = ProjectionCheckpoint.getDefaultInstance();

  RowProjectionRunner(
      WorkerContext context, OwnedApplication ownership, ProjectionManifest manifest) {
    super(context, ownership, manifest);
    tables = new ProjectionTables(store, context.getOwner(), ownership, manifest.getName());
    nextReadinessCheckNanos = context.getEnvironment().getNanoTime();
    loop.start();
  }

  @Override
  ProjectionResponse handleRequest(ProjectionRequest request) {
    if (request.hasRebuild()) {
      runLocked(() -> startRebuild(request.getRebuild()));
    } else if (!checkpoint.hasLive()) {
      runLocked(this::loadBuilds);
    }
    // The watermark is taken before the rows are read, so the rows can only be ahead of it.
    ProjectionCheckpoint current = checkpoint;
    ProjectionBuild build = selectBuild(current, request.getVersion());
    if (request.hasMergeRows()) {
      return ProjectionResponse.newBuilder()
          .addAllRows(mergeRows(build, request.getMergeRows().getRowsList()))
          .build();
    }
    long buildId = build.getBuildId();
    ProjectionResponse.Builder response = describeProgress(current, build);
    addRows(request, buildId, response);
    ProjectionBuild inherited = current.getInherited();
    if (inherited.getVersion() == build.getVersion()) {
      addRows(
          request,
          inherited.getBuildId(),
          response
              .getInheritedBuilder()
              .setSlots(inherited.getCursor().getSlots())
              .setWatermark(inherited.getCursor().getLowIndex())
              .setLagMs(
                  Math.max(
                      1, context.getEnvironment().getTimeMs() - inherited.getWatermarkTimeMs())));
    }
    ProjectionCheckpoint stored = tables.readCheckpoint();
    if ((stored.getLive().getBuildId() != buildId && stored.getPending().getBuildId() != buildId)
        || (response.hasInherited() && !stored.getInherited().equals(inherited))) {
      runLocked(() -> storedCheckpoint = null);
      loop.wakeUp();
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The rows of projection " + manifest.getName() + " were replaced during the read");
    }
    return response.build();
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
    if (version == 0 || version == current.getLive().getVersion()) {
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
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder().setRebuildRequestId(requestId);
      ProjectionTables.discardPendingBuild(next);
      commitRows(next.setPending(createNextBuild(checkpoint)), 0, Map.of());
      loop.wakeUp();
    }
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
    if (checkpoint.hasInherited() && canDiscardInheritedBuild()) {
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
      ProjectionTables.discardInheritedBuild(next);
      commitRows(next, 0, Map.of());
    }
    if (checkpoint.getObsoleteBuildIdsCount() > 0) {
      ProjectionCheckpoint.Builder next = checkpoint.toBuilder();
      commitRows(next, checkpoint.getObsoleteBuildIds(0), tables.planDeletion(next));
      loop.wakeUp();
    }
    if (!checkpoint.hasPending()) {
      return Optional.empty();
    }
    applyPage(ProjectionCheckpoint.Builder::getPendingBuilder, Optional.empty());
    if (!isPendingReady(checkpoint) || !canSwitchBuilds()) {
      return Optional.of(checkpoint.getPending());
    }
    ProjectionCheckpoint.Builder next = checkpoint.toBuilder().clearPending();
    ProjectionTables.replaceLiveBuild(next, checkpoint.getPending());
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
    if (version == checkpoint.getLive().getVersion()) {
      return true;
    } else if (firstSlot == 0) {
      return pollPartitions(
          Slots.ALL,
          partition -> partition.getVersion() == version || partition.getReadyVersion() == version);
    }
    int parentSlot = firstSlot - Integer.lowestOneBit(firstSlot);
    return pollPartitions(
        Slots.createRange(parentSlot, parentSlot + 1), parent -> parent.getVersion() == version);
  }

  /** Waits for a second poll, so that a read that saw a half still behind gets the old rows. */
  private boolean canDiscardInheritedBuild() {
    SlotRange slots = checkpoint.getInherited().getCursor().getSlots();
    return pollPartitions(slots, partition -> !partition.hasInherited()) && ++replacedPollCount > 1;
  }

  /** Returns whether a poll was due, and found that the partitions in {@code slots} are ready. */
  private boolean pollPartitions(SlotRange slots, Predicate<ProjectionResponse> isReady) {
    long nowNanos = context.getEnvironment().getNanoTime();
    if (nowNanos - nextReadinessCheckNanos < 0) {
      return false;
    }
    nextReadinessCheckNanos = nowNanos + MAX_POLL_INTERVAL.toNanos();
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
    List<StreamChange> changes = readPage(build, pending, pageRecordCount);
    if (changes.isEmpty()) {
      checkpoint = next.build();
      return;
    }
    long buildId = build.getBuildId();
    ProjectionDefinition definition = getDefinition(build.build());
    Map<String, Optional<ByteString>> rows =
        new RowBatch(context, definition)
            .applyChanges(changes, keys -> tables.readRows(buildId, keys));
    long rowBytes =
        rows.entrySet().stream()
            .mapToLong(
                row -> row.getKey().length() + row.getValue().map(ByteString::size).orElse(0))
            .sum();
    if (rowBytes > TARGET_COMMIT_BYTES && changes.size() > 1) {
      pageRecordCount = changes.size() / 2;
      applyPage(selectBuild, pending);
      return;
    } else if (rowBytes < TARGET_COMMIT_BYTES / 2) {
      pageRecordCount = Math.min(2 * pageRecordCount, MAX_PAGE_RECORD_COUNT);
    }
    commitRows(next, buildId, rows);
  }

  /**
   * Another version or stream type gets a pending build. Rows cannot be divided, so after a split
   * both halves start with none, and the parent keeps the old ones for readers meanwhile.
   */
  @Override
  void loadBuilds() {
    if (storedCheckpoint != null) {
      return;
    }
    ProjectionCheckpoint stored = tables.readOwnedCheckpoint();
    ProjectionCheckpoint.Builder next =
        stored.toBuilder()
            .setFormatVersion(ProjectionTables.FORMAT_VERSION)
            .setEpoch(ownership.epoch())
            .setVersion(manifest.getVersion())
            .setStreamType(manifest.getStreamType());
    if (stored.getLive().getRelease().isEmpty()
        || !stored.getLive().getCursor().getSlots().equals(ownership.slots())) {
      tables.registerName();
      ProjectionTables.discardPendingBuild(next);
      if (!stored.hasInherited() && matchesManifest(stored.getLive())) {
        next.setInherited(stored.getLive()).clearLive();
      }
      ProjectionTables.replaceLiveBuild(next, createNextBuild(stored));
    } else if (matchesManifest(stored.getPending())) {
      next.setPending(adoptRelease(stored.getPending()));
    } else {
      ProjectionTables.discardPendingBuild(next);
      if (!matchesManifest(stored.getLive())) {
        next.setPending(createNextBuild(stored));
      }
    }
    next.setLive(adoptRelease(next.getLive()));
    storedCheckpoint = stored;
    // Storing the epoch fences an earlier runner of this same worker, which has the same owner.
    if (next.build().equals(stored)) {
      checkpoint = stored;
    } else {
      commitRows(next, 0, Map.of());
    }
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

  private ProjectionBuild createNextBuild(ProjectionCheckpoint previous) {
    return createBuild(ownership.slots())
        .setBuildId(ProjectionTables.getNextBuildId(previous))
        .build();
  }
}
