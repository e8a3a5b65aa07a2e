package io.pinlog.server.backup;

import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AdoptRequest;
import io.pinlog.api.v1.BackupReply;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HoldRequest;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.LayerRange;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.UploadRequest;
import io.pinlog.api.v1.UploadResponse;
import io.pinlog.core.history.BackupMarkerTable;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.partition.PartitionBackups;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.Membership;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Answers the backup requests for this node's replicas. The command directs the work, and a node
 * keeps nothing that it cannot lose. Thread-safe; no method blocks, except {@link #close}.
 */
public final class BackupService implements AutoCloseable {
  private final Membership membership;
  private final GroupTable groups;
  private final StagingArea staging;
  private final CutHolds holds = new CutHolds();
  private final LayerUploader uploader;
  private final Executor controlExecutor;

  /** See {@code HistoryWitness}. */
  private final long processId = new SecureRandom().nextLong(1, Long.MAX_VALUE);

  /** Runs the uploads and the staging, which take seconds. */
  private final ExecutorService transferExecutor;

  public BackupService(
      Membership membership,
      GroupTable groups,
      StagingArea staging,
      long heapBytes,
      Executor controlExecutor) {
    this.membership = membership;
    this.groups = groups;
    this.staging = staging;
    this.controlExecutor = controlExecutor;
    uploader = new LayerUploader(heapBytes, groups);
    // With two threads for a core, one encodes while the other waits for the disk or the network.
    int threadCount =
        Math.clamp(
            heapBytes / PieceWindow.HEAP_BYTES_PER_TRANSFER,
            1,
            2 * Runtime.getRuntime().availableProcessors());
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            /* keepAliveTime= */ 10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("backup-", 0).factory());
    pool.allowCoreThreadTimeOut(true);
    transferExecutor = pool;
  }

  /** The future never fails: an error is a failure response. */
  public CompletableFuture<Response> handleRequest(Request request) {
    GroupRuntime group = groups.findGroup(request.getGroupId());
    boolean isMetadata = request.getGroupId() == Protocol.METADATA_GROUP_ID;
    boolean isFence =
        request.getBackupRequest().hasWatchFence() || request.getBackupRequest().hasFence();
    int requiredLevel = isMetadata ? FeatureLevels.FIFTH_LEVEL : FeatureLevels.FOURTH_LEVEL;
    if (isMetadata ? !isFence : !request.hasPartitionSlots()) {
      return refuseRequest(
          ErrorCode.INVALID_ARGUMENT, "A backup request needs a partition's group_id and slots");
    } else if (group == null) {
      return refuseRequest(
          ErrorCode.NOT_LEADER, "The node has no replica of group " + request.getGroupId());
    } else if (FeatureLevels.getActiveLevel(membership.getMap()) < requiredLevel) {
      return refuseRequest(
          ErrorCode.UNAVAILABLE, "The node has not reached feature level " + requiredLevel);
    }
    return routeRequest(group, request).exceptionally(error -> convertError(group, error));
  }

  /** Ends the holds that have expired, and deletes the staged states that are no longer needed. */
  public void releaseResources() {
    holds.releaseExpiredHolds();
    staging.deleteUnusedStates(groups);
  }

  @Override
  public void close() {
    uploader.close();
    staging.stopLoading();
    // An interrupt would close the channels that a transfer shares with the store.
    transferExecutor.close();
    holds.close();
  }

  /**
   * Every cut opens a hold, so the level check also stops a shipper that started before a
   * finalization. It follows the step, whose refusal on a standby names the better remedy.
   */
  private BackupReply.Builder runHoldStep(GroupRuntime group, Request request) {
    BackupReply.Builder reply = BackupReply.newBuilder().setHold(holds.runStep(group, request));
    HoldRequest hold = request.getBackupRequest().getHold();
    int level = FeatureLevels.getActiveLevel(membership.getMap());
    if (level >= FeatureLevels.FIFTH_LEVEL
        && hold.getStep() == HoldRequest.Step.OPEN
        && hold.getClientFeatureLevel() < level) {
      // The command releases the hold, which otherwise expires.
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Expected `pinlog backup create` of release %s or later, found an older one; restart it with the new build"
              .formatted(FeatureLevels.getFirstRelease(level)));
    }
    return reply;
  }

  private CompletableFuture<Response> routeRequest(GroupRuntime group, Request request) {
    BackupRequest backup = request.getBackupRequest();
    return switch (backup.getOperationCase()) {
      case MARK, WATCH_FENCE, FENCE -> proposeCommand(group, request);
      case HOLD ->
          group
              .getReplica()
              .awaitReadBarrier()
              .thenApplyAsync(_ -> createResponse(runHoldStep(group, request)), controlExecutor);
      case UPLOAD ->
          group
              .getReplica()
              .awaitReadBarrier()
              .thenApplyAsync(
                  _ -> createResponse(BackupReply.newBuilder().setUpload(upload(group, request))),
                  transferExecutor);
      case STAGE ->
          CompletableFuture.completedFuture(backup.getStage())
              .thenApplyAsync(
                  _ ->
                      createResponse(
                          BackupReply.newBuilder().setStage(staging.stagePieces(group, request))),
                  transferExecutor);
      case ADOPT ->
          group
              .getReplica()
              .awaitReadBarrier()
              .thenAcceptAsync(_ -> checkStaged(group, backup.getAdopt()), controlExecutor)
              .thenCompose(_ -> proposeCommand(group, request));
      case WITNESS, OPERATION_NOT_SET ->
          refuseRequest(ErrorCode.INVALID_ARGUMENT, "The backup request has no known operation");
    };
  }

  /** A marker is small, so a full disk does not refuse it. */
  private static CompletableFuture<Response> proposeCommand(GroupRuntime group, Request request) {
    return group
        .replicateCommands(List.of(request.toBuilder().clearTokenName().build()))
        .thenApply(List::getFirst);
  }

  private UploadResponse upload(GroupRuntime group, Request request) {
    UploadRequest upload = request.getBackupRequest().getUpload();
    if (upload.getHoldId() != 0) {
      UploadResponse tail = holds.useSelectedView(request, view -> uploadPieces(view, request));
      return upload.getNeedsWitness() ? addWitness(group, request, tail) : tail;
    }
    UploadResponse response;
    try (HistoryView view = getStateMachine(group).getBackups().openView()) {
      response = uploadPieces(view, request);
      LayerRange range = upload.getRange();
      if (range.getKind() != LayerKind.LAYER_RECORDS
          || !PartitionBackups.hasLaterDeletion(view, range.getEnd().getLogIndex())) {
        return response;
      }
    }
    return addWitness(group, request, response);
  }

  private UploadResponse addWitness(GroupRuntime group, Request request, UploadResponse response) {
    Response witness =
        proposeCommand(
                group,
                request.toBuilder()
                    .setBackupRequest(BackupRequest.newBuilder().setWitness(processId))
                    .build())
            .join();
    if (witness.hasFailure()) {
      throw new PinlogException(witness.getFailure());
    }
    return response.toBuilder().setWitness(witness.getBackupReply().getWitness()).build();
  }

  private UploadResponse uploadPieces(HistoryView view, Request request) {
    UploadRequest upload = request.getBackupRequest().getUpload();
    Slots.checkPartitionSlots(view.getSlots(), request.getPartitionSlots());
    // The disks may have returned to a snapshot since the earlier pieces were written.
    if (BackupMarkerTable.findMarker(view, upload.getRequiredMarkerId()).isEmpty()
        || !BackupMarkerTable.hasWitness(view, upload.getRequiredWitness())) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Partition " + request.getGroupId() + " lacks the history that the backup has copied");
    }
    return uploader.uploadPieces(view, request);
  }

  /** A replica without the staged state needs a peer's, so a majority must have it. */
  private void checkStaged(GroupRuntime group, AdoptRequest adopt) {
    List<Long> voters = group.getStatus().configuration().voters();
    long stagedCount = voters.stream().filter(adopt.getNodeIdsList()::contains).count();
    if (StagingArea.needsState(getStateMachine(group).getCatalog())
        && (2 * stagedCount <= voters.size()
            || !staging.useStore(group.getGroupId(), adopt.getBackupId(), _ -> {}))) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Partition %d: expected backup %s on its leader and on most of its %d voters, found it on %d"
              .formatted(group.getGroupId(), adopt.getBackupId(), voters.size(), stagedCount));
    }
  }

  static PartitionStateMachine getStateMachine(GroupRuntime group) {
    return (PartitionStateMachine) group.getStateMachine();
  }

  private static Response convertError(GroupRuntime group, Throwable error) {
    Throwable cause = error.getCause() == null ? error : error.getCause();
    if (cause instanceof CorruptDataException corruption) {
      group.getReplica().reportCorruption(corruption);
    } else if (!(cause instanceof UncheckedIOException)) {
      return group.convertError(error);
    }
    return Failures.createResponse(
        ErrorCode.UNAVAILABLE,
        "The replica of group %d is unreadable: %s"
            .formatted(group.getGroupId(), cause.getMessage()));
  }

  private static Response createResponse(BackupReply.Builder reply) {
    return Response.newBuilder().setBackupReply(reply).build();
  }

  private static CompletableFuture<Response> refuseRequest(ErrorCode code, String message) {
    return CompletableFuture.completedFuture(Failures.createResponse(code, message));
  }
}
