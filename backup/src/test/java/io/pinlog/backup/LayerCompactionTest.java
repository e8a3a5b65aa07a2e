package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LayerChain;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.PartitionProgress;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.PieceCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerCompactionTest {
  private static final GroupInfo PARTITION =
      GroupInfo.newBuilder().setGroupId(1).setSlots(Slots.ALL).build();

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {20, 5_000, 100_000})
  void layerCountFollowsTheSizeAndEachByteIsMergedFewTimes(int maxValueBytes) throws IOException {
    BackupLocation location = new BackupLocation(directory);
    LayerChain chain = LayerChain.getDefaultInstance();
    int markerCount = 200;
    long addedBytes = 0;
    for (int logIndex = 1; logIndex <= markerCount; logIndex++) {
      BackupLayer layer = writeLayer(location, logIndex, random.nextInt(maxValueBytes));
      addedBytes += layer.getPieces(0).getSizeBytes();
      chain =
          LayerCompaction.compactChain(
              location, PARTITION, chain.toBuilder().addLayers(layer).build());
    }

    assertThat((long) chain.getLayersCount()).isLessThan(30 + (addedBytes >> 21));
    assertThat(location.writtenBytes.get()).isLessThan(4 * addedBytes + (markerCount << 10));
    List<Integer> keys = new ArrayList<>();
    for (BackupLayer layer : chain.getLayersList()) {
      assertThat(layer.getLowIndex()).isEqualTo(keys.size());
      byte[] content = location.readFile(BackupPieces.describeFile(layer.getPieces(0)));
      for (Cursor entries = new PieceCursor(content, _ -> true); entries.advanceEntry(); ) {
        keys.add(Ints.fromByteArray(entries.copyKey()));
      }
      assertThat(layer.getHighIndex()).isEqualTo(keys.size());
    }
    assertThat(keys).isEqualTo(IntStream.rangeClosed(1, markerCount).boxed().toList());
  }

  @Test
  void corruptPieceMakesTheUploadCopyThePartitionAgain() throws IOException {
    BackupLocation location = new BackupLocation(directory);
    BackupLayer corrupt = writeLayer(location, 1, 20_000);
    PartitionProgress.Builder start = PartitionProgress.newBuilder();
    start.getChainBuilder().addLayers(corrupt).addLayers(writeLayer(location, 2, 20_000));
    Files.write(directory.resolve(BackupPieces.formatName(corrupt.getPieces(0))), new byte[1]);
    PartitionUpload upload =
        new PartitionUpload(
            new PartitionUpload.Context(null, location, null, "", /* isContinuous= */ true),
            PARTITION,
            start.build(),
            /* previousLogIndex= */ 2);
    List<PinlogException> errors = new ArrayList<>();

    upload.compactChain(errors::add);
    upload.compactChain(errors::add);

    assertThat(errors).singleElement().asString().contains("is damaged");
  }

  /** Returns a layer whose only key is {@code logIndex}. */
  private BackupLayer writeLayer(BackupLocation location, int logIndex, int valueBytes)
      throws IOException {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    int entryBytes = Short.BYTES + 2 * Integer.BYTES + valueBytes;
    ByteBuffer piece = ByteBuffer.allocate(2 * Integer.BYTES + entryBytes);
    piece.putInt(entryBytes).putInt(0);
    piece.putShort((short) Integer.BYTES).putInt(valueBytes).putInt(logIndex).put(value);
    BackupFile file = location.writeContent("partition-1/", piece.array(), "");
    return BackupLayer.newBuilder()
        .setKind(LayerKind.LAYER_RECORDS)
        .setLowIndex(logIndex - 1)
        .setHighIndex(logIndex)
        .addPieces(
            BackupPiece.newBuilder()
                .setGroupId(1)
                .setSha256(file.getSha256())
                .setSizeBytes(piece.capacity())
                .setEndSlot(Slots.COUNT))
        .build();
  }
}
