package io.pinlog.backup;

import io.pinlog.api.BackupPieces;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LayerChain;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.PieceWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the chain of a continuous backup short, so that its number of pieces follows its size
 * instead of its age. Thread-safe; blocks.
 */
final class LayerCompaction {
  /** The newest layers below one of these sizes are merged once they reach it together. */
  private static final List<Long> TIER_BYTES = List.of(32L << 10, 256L << 10, 2L << 20);

  /** This many layers of the smallest tier are merged, whatever their size. */
  private static final int MAX_TINY_LAYER_COUNT = 16;

  /** No cut is chosen while a state is copied again, so only a small one is. */
  private static final long MAX_RECOPIED_STATE_BYTES = 32 << 20;

  private static final long MIN_REPLACED_CHANGE_BYTES = 16 << 20;

  private LayerCompaction() {}

  /** Returns a chain with the same content, or one without the state, which is then copied. */
  static LayerChain compactChain(BackupLocation location, GroupInfo partition, LayerChain chain)
      throws IOException {
    LayerChain.Builder compacted = chain.toBuilder().clearLayers();
    for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
      List<BackupLayer> layers =
          new ArrayList<>(
              chain.getLayersList().stream().filter(layer -> layer.getKind() == kind).toList());
      if (kind == LayerKind.LAYER_STATE && isMostlyOutdated(layers)) {
        continue;
      }
      for (long tierBytes : TIER_BYTES) {
        List<BackupLayer> due = selectDueLayers(layers, partition.getSlots(), tierBytes);
        if (!due.isEmpty()) {
          BackupLayer merged = mergeLayers(location, partition.getGroupId(), due);
          due.clear();
          layers.add(merged);
        }
      }
      compacted.addAllLayers(layers);
    }
    return compacted.build();
  }

  private static boolean isMostlyOutdated(List<BackupLayer> stateLayers) {
    long fullBytes = sumSizes(stateLayers.stream().filter(BackupLayer::getIsFull).toList());
    return fullBytes <= MAX_RECOPIED_STATE_BYTES
        && sumSizes(stateLayers) - fullBytes > Math.max(MIN_REPLACED_CHANGE_BYTES, 2 * fullBytes);
  }

  /** Returns a view of the newest layers. Those of a split's parent belong to both halves. */
  private static List<BackupLayer> selectDueLayers(
      List<BackupLayer> layers, SlotRange slots, long tierBytes) {
    int start = layers.size();
    while (start > 0 && isMergeable(layers.get(start - 1), slots, tierBytes)) {
      start--;
    }
    List<BackupLayer> newest = layers.subList(start, layers.size());
    return sumSizes(newest) >= tierBytes
            || (tierBytes == TIER_BYTES.getFirst() && newest.size() >= MAX_TINY_LAYER_COUNT)
        ? newest
        : List.of();
  }

  private static boolean isMergeable(BackupLayer layer, SlotRange slots, long tierBytes) {
    return !layer.getIsFull()
        && sumSizes(List.of(layer)) < tierBytes
        && layer.getPiecesList().stream()
            .allMatch(
                piece ->
                    slots.getStart() <= piece.getStartSlot()
                        && piece.getEndSlot() <= slots.getEnd());
  }

  private static BackupLayer mergeLayers(
      BackupLocation location, int groupId, List<BackupLayer> layers) throws IOException {
    List<BackupPiece> pieces =
        layers.stream().flatMap(layer -> layer.getPiecesList().stream()).toList();
    BackupLayer.Builder merged =
        layers.getFirst().toBuilder().clearPieces().setHighIndex(layers.getLast().getHighIndex());
    if (pieces.isEmpty()) {
      return merged.build();
    }
    byte[] content =
        PieceWriter.mergePieces(
            Parallel.mapConcurrently(
                pieces, piece -> location.readFile(BackupPieces.describeFile(piece))));
    BackupFile file =
        location.writeContent(BackupPieces.formatDirectory(groupId) + "/", content, "");
    return merged
        .addPieces(
            BackupPiece.newBuilder()
                .setGroupId(groupId)
                .setSha256(file.getSha256())
                .setSizeBytes(Math.toIntExact(file.getSizeBytes()))
                .setStartSlot(
                    pieces.stream().mapToInt(BackupPiece::getStartSlot).min().orElseThrow())
                .setEndSlot(pieces.stream().mapToInt(BackupPiece::getEndSlot).max().orElseThrow())
                .setRecordCount(pieces.stream().mapToInt(BackupPiece::getRecordCount).sum()))
        .build();
  }

  private static long sumSizes(List<BackupLayer> layers) {
    return layers.stream()
        .flatMap(layer -> layer.getPiecesList().stream())
        .mapToLong(BackupPiece::getSizeBytes)
        .sum();
  }
}
