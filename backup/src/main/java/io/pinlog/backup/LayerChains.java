package io.pinlog.backup;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.LayerChain;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StagedPiece;
import java.util.ArrayList;
import java.util.List;

/** Computes which pieces a partition's backup consists of. */
final class LayerChains {
  private LayerChains() {}

  static boolean hasKind(LayerChain chain, LayerKind kind) {
    return chain.getLayersList().stream().anyMatch(layer -> layer.getKind() == kind);
  }

  /** Keeps an empty full layer, which shows that later ones of its kind may be changes. */
  static void addLayer(List<BackupLayer> layers, BackupLayer layer) {
    if (layer.getIsFull()) {
      layers.removeIf(earlier -> earlier.getKind() == layer.getKind());
    }
    if (layer.getIsFull() || layer.getPiecesCount() > 0) {
      layers.add(layer);
    }
  }

  /** Returns the layers up to the cut. */
  static List<BackupLayer> listLayers(PartitionIndex index) {
    List<BackupLayer> layers = new ArrayList<>(index.getChain().getLayersList());
    index.getTailLayersList().forEach(layer -> addLayer(layers, layer));
    return layers;
  }

  /** Omits the pieces that have no key of {@code slots}. */
  static BackupLayer restrictLayer(BackupLayer layer, SlotRange slots) {
    return layer.toBuilder()
        .clearPieces()
        .addAllPieces(
            layer.getPiecesList().stream()
                .filter(
                    piece ->
                        piece.getStartSlot() < slots.getEnd()
                            && slots.getStart() < piece.getEndSlot())
                .toList())
        .build();
  }

  /** Returns the pieces that start in {@code slots}, so that two halves count none twice. */
  static List<BackupPiece> listOwnPieces(PartitionIndex index, SlotRange slots) {
    return listLayers(index).stream()
        .flatMap(layer -> layer.getPiecesList().stream())
        .filter(piece -> Slots.containsSlot(slots, piece.getStartSlot()))
        .toList();
  }

  /** Returns the pieces that a partition with {@code slots} loads, in order. */
  static List<StagedPiece> listStagedPieces(PartitionIndex index, SlotRange slots) {
    List<StagedPiece> staged = new ArrayList<>();
    for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
      for (BackupLayer layer : listLayers(index)) {
        List<BackupPiece> pieces =
            layer.getKind() == kind ? restrictLayer(layer, slots).getPiecesList() : List.of();
        BackupLayer header = layer.toBuilder().clearPieces().build();
        for (int pieceIndex = 0; pieceIndex < pieces.size(); pieceIndex++) {
          staged.add(
              StagedPiece.newBuilder()
                  .setLayer(header)
                  .setPiece(pieces.get(pieceIndex))
                  .setEndsLayer(pieceIndex == pieces.size() - 1)
                  .build());
        }
      }
    }
    return staged;
  }
}
