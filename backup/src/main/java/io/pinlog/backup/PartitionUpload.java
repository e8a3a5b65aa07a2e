package io.pinlog.backup;

import io.pinlog.api.BackupPieces;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupMarker;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.LayerRange;
import io.pinlog.api.v1.LayerUpload;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.PartitionProgress;
import io.pinlog.api.v1.UploadRequest;
import io.pinlog.api.v1.UploadResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Directs the leaders of one partition through the layers of a backup. Its progress is valid on
 * every replica, and in both halves of a split. Not thread-safe; blocks.
 */
final class PartitionUpload {
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MARK_TIMEOUT = Duration.ofMinutes(1);

  /**
   * What the partitions of a backup share.
   *
   * @param probeName see {@link UploadRequest}
   * @param isContinuous whether each backup replaces the previous one, and so must contain it
   */
  record Context(
      NodeRequests nodes,
      BackupLocation location,
      ProgressFiles progressFiles,
      String probeName,
      boolean isContinuous) {}

  final GroupInfo partition;
  private final Context context;
  private final PartitionProgress.Builder progress;

  /** The log index of the previous backup's cut, or 0. */
  private long previousLogIndex;

  /** Whether the progress file lacks the chain's marker. */
  private boolean isChainUnsaved;

  private long saveNanos = System.nanoTime();
  private boolean isRelayed;

  /** False while the last cut has needed nothing but the chain. */
  private boolean hasTail = true;

  /** {@code start} may be that of a larger partition. */
  PartitionUpload(
      Context context, GroupInfo partition, PartitionProgress start, long previousLogIndex) {
    this.context = context;
    this.partition = partition;
    this.previousLogIndex = previousLogIndex;
    progress = start.toBuilder();
    progress
        .getChainBuilder()
        .setSlots(partition.getSlots())
        .clearLayers()
        .addAllLayers(
            start.getChain().getLayersList().stream()
                .map(layer -> LayerChains.restrictLayer(layer, partition.getSlots()))
                .toList());
  }

  PartitionUpload createHalf(GroupInfo half) {
    PartitionUpload upload = new PartitionUpload(context, half, progress.build(), previousLogIndex);
    upload.isChainUnsaved = isChainUnsaved;
    return upload;
  }

  void setPreviousLogIndex(long logIndex) {
    previousLogIndex = logIndex;
  }

  /** Makes the next marker start a full copy. The chain's marker still proves the history. */
  void discardLayers() {
    progress.clearTarget().clearWitness().clearState().clearRecords();
    progress.getChainBuilder().clearLayers();
  }

  boolean hasOpenLayers() {
    return progress.hasTarget();
  }

  /** Returns false for an idle partition, which a marker would only make flush. */
  boolean needsMarker() {
    return hasTail
        || hasOpenLayers()
        || !LayerChains.hasKind(progress.getChain(), LayerKind.LAYER_STATE);
  }

  /** Replaces the chain's layers with equivalent ones, or discards them if a piece is damaged. */
  void compactChain(Consumer<PinlogException> damageHandler) throws IOException {
    if (hasOpenLayers()) {
      return;
    }
    try {
      progress.setChain(
          LayerCompaction.compactChain(context.location(), partition, progress.getChain()));
    } catch (PinlogException e) {
      if (!BackupLocation.isDamageError(e)) {
        throw e;
      }
      damageHandler.accept(e);
      discardLayers();
    }
  }

  /** Finishes the layers that an interrupted run has begun, or adds ones up to a new marker. */
  void extendChain() throws IOException {
    if (isChainUnsaved) {
      saveProgress();
    }
    if (!hasOpenLayers()) {
      startLayers();
    }
    try {
      uploadLayers();
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      // The open layers are of another history.
      startLayers();
      uploadLayers();
    }
  }

  /** Returns the partition's backup, up to the commit that the hold has selected. */
  PartitionIndex uploadTail(long holdId, BackupResponse activation) throws IOException {
    // After a failure, only a new marker shows whether the partition has another history.
    hasTail = true;
    PartitionIndex.Builder index = PartitionIndex.newBuilder().setActivation(activation);
    BackupMarker end = BackupMarker.newBuilder().setLogIndex(activation.getLogIndex()).build();
    for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
      LayerUpload.Builder upload = createUpload(kind);
      while (!upload.getIsFinished()) {
        uploadPieces(upload, end, holdId);
      }
      index.addTailLayers(upload.getLayer());
    }
    checkNotBehind(activation.getLogIndex());
    hasTail =
        activation.getLogIndex() != progress.getChain().getMarker().getLogIndex()
            || index.getTailLayersList().stream().anyMatch(BackupLayer::getIsFull);
    return index.setChain(progress.getChain()).build();
  }

  private void startLayers() {
    BackupMarker.Builder requested =
        BackupMarker.newBuilder()
            .setId(NodeRequests.createId())
            .setIsContinuous(context.isContinuous())
            .setParentId(progress.getChain().getMarker().getId())
            .setParentWitness(progress.getChain().getWitness());
    BackupMarker marker =
        context
            .nodes()
            .callLeader(partition, BackupRequest.newBuilder().setMark(requested), MARK_TIMEOUT)
            .getMarker();
    if (marker.getParentId() == 0 && context.isContinuous() && previousLogIndex > 0) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          ("Partition %d lacks the history of the latest cut, as after a return to disk snapshots. %s may have"
                  + " the only copy of acknowledged writes: promote its standby, restore it, or ship to a new location")
              .formatted(partition.getGroupId(), context.location()));
    }
    checkNotBehind(marker.getLogIndex());
    if (marker.getParentId() == 0 || progress.getChain().getLayersCount() == 0) {
      // After all nodes have returned to old disks, the same log indexes hold other records.
      progress.getChainBuilder().clearLayers().setOriginMarkerId(marker.getId());
    }
    if (marker.getParentId() == 0) {
      progress.getChainBuilder().clearMarker().clearWitness();
    }
    progress
        .setTarget(marker)
        .clearWitness()
        .setState(createUpload(LayerKind.LAYER_STATE))
        .setRecords(createUpload(LayerKind.LAYER_RECORDS));
  }

  private void checkNotBehind(long logIndex) {
    if (logIndex < previousLogIndex) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Partition %d is behind the previous backup: expected a log index of at least %d, found %d"
              .formatted(partition.getGroupId(), previousLogIndex, logIndex));
    }
  }

  /** The state comes first, because only it needs the marker's boundary. */
  private void uploadLayers() throws IOException {
    for (LayerUpload.Builder upload :
        List.of(progress.getStateBuilder(), progress.getRecordsBuilder())) {
      while (!upload.getIsFinished()) {
        uploadPieces(upload, progress.getTarget(), /* holdId= */ 0);
        if (System.nanoTime() - saveNanos > SAVE_INTERVAL.toNanos()) {
          saveProgress();
        }
      }
    }
    List<BackupLayer> layers = new ArrayList<>(progress.getChain().getLayersList());
    if (progress.getState().hasLayer()) {
      LayerChains.addLayer(layers, progress.getState().getLayer());
    } else {
      layers.removeIf(layer -> layer.getKind() == LayerKind.LAYER_STATE);
    }
    LayerChains.addLayer(layers, progress.getRecords().getLayer());
    progress
        .getChainBuilder()
        .setMarker(progress.getTarget())
        .setWitness(progress.getWitness())
        .clearLayers()
        .addAllLayers(layers);
    progress.clearTarget().clearWitness().clearState().clearRecords();
    // The next marker removes this one's parent, which the previous backup ends at.
    isChainUnsaved = true;
    saveProgress();
  }

  private void saveProgress() throws IOException {
    context.progressFiles().saveProgress(progress.build());
    saveNanos = System.nanoTime();
    isChainUnsaved = false;
  }

  private LayerUpload.Builder createUpload(LayerKind kind) {
    return LayerUpload.newBuilder()
        .setLayer(
            BackupLayer.newBuilder()
                .setKind(kind)
                .setIsFull(!LayerChains.hasKind(progress.getChain(), kind)));
  }

  private void uploadPieces(LayerUpload.Builder upload, BackupMarker end, long holdId)
      throws IOException {
    BackupLayer.Builder layer = upload.getLayerBuilder();
    LayerRange.Builder range =
        LayerRange.newBuilder()
            .setKind(layer.getKind())
            .setEnd(end)
            .setStartKey(upload.getNextKey());
    if (!layer.getIsFull()) {
      range.setStart(progress.getChain().getMarker());
    }
    UploadRequest.Builder request =
        UploadRequest.newBuilder()
            .setRange(range)
            .setHoldId(holdId)
            .setUrl(context.location().getUrl())
            .setProbeName(context.probeName())
            .setRequiredMarkerId(
                holdId == 0 ? end.getId() : progress.getChain().getMarker().getId())
            .setRequiredWitness(
                holdId == 0 ? progress.getWitness() : progress.getChain().getWitness())
            // A disk snapshot can have the marker and lack the tail.
            .setNeedsWitness(
                holdId != 0
                    && context.isContinuous()
                    && layer.getKind() == LayerKind.LAYER_RECORDS
                    && end.getLogIndex() != progress.getChain().getMarker().getLogIndex());
    UploadResponse response = context.nodes().limitRelays(isRelayed, request, this::sendUpload);
    if (response.hasWitness() && holdId != 0) {
      progress.getChainBuilder().setWitness(response.getWitness());
    } else if (response.hasWitness()) {
      progress.setWitness(response.getWitness());
    }
    if (!response.getIsBoundaryLost()) {
      layer
          .setLowIndex(range.getStart().getLogIndex())
          .setHighIndex(end.getLogIndex())
          .addAllPieces(response.getPiecesList());
      upload.setNextKey(response.getNextKey()).setIsFinished(response.getNextKey().isEmpty());
    } else if (layer.getIsFull()) {
      // The state at the end marker is gone. A later layer, or the tail, copies all of it.
      upload.clear().setIsFinished(true);
    } else {
      layer.clearPieces().setIsFull(true);
      upload.clearNextKey();
    }
  }

  /** Returns a response whose pieces are all durable. */
  private UploadResponse sendUpload(UploadRequest.Builder request) throws IOException {
    UploadResponse response =
        context
            .nodes()
            .callLeader(
                partition,
                BackupRequest.newBuilder().setUpload(request),
                NodeRequests.TRANSFER_TIMEOUT)
            .getUpload();
    BackupLocation location = context.location();
    location.readBytes.addAndGet(response.getReadBytes());
    location.writtenBytes.addAndGet(
        response.getPiecesList().stream().mapToLong(BackupPiece::getSizeBytes).sum()
            - response.getRelayedContent().size());
    isRelayed = !response.getRelayedContent().isEmpty();
    if (isRelayed) {
      context.nodes().reportRelay(partition, response.getRelayReason());
      BackupPiece piece = response.getPiecesList().getLast();
      byte[] content = response.getRelayedContent().toByteArray();
      location.checkHash(
          BackupPieces.describeFile(piece), Hashes.formatHex(Hashes.computeSha256(content)));
      location.writeObject(BackupPieces.formatName(piece), content);
    }
    return response;
  }
}
