package io.pinlog.server.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.LayerRange;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.StandbyReport;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.StandbyLocation;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.storage.runs.BackgroundThreads;
import io.pinlog.storage.runs.LayerReader;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreOptions;
import io.pinlog.storage.runs.file.RunKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowedStoreTest {
  private static final StreamKey STREAM = new StreamKey("order/1");

  private final BackgroundThreads threads = new BackgroundThreads();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final RunEnvironment stores =
      new RunEnvironment(
          StoreOptions.createForHeap(64 << 20), threads, new SplittableRandom(1), fatalErrors::add);

  @TempDir Path directory;
  private FollowedStore followed;
  private StandbyLocation location;
  private BackupManifest cut;
  private StreamRecord record;

  @BeforeEach
  void createStore() {
    followed = new FollowedStore(directory.resolve("followed"), stores);
    location = new StandbyLocation(new BackupLocation(directory));
  }

  @AfterEach
  void closeStore() {
    followed.closeStore();
    threads.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsACorruptStoreAgain(boolean isPromoted) throws IOException {
    writeCut(/* nextPosition= */ 1, /* lastDeletionIndex= */ 0);
    long loadedBytes = loadCut(/* isPromoted= */ false).getLoadedBytes();
    followed.scrubStore(_ -> {});
    assertThat(loadCut(/* isPromoted= */ false).getLoadedBytes()).isEqualTo(loadedBytes);
    corruptRecord();

    if (isPromoted) {
      assertThat(loadCut(/* isPromoted= */ true).getIsStaged()).isFalse();
    } else {
      followed.scrubStore(_ -> {});
    }

    assertThat(loadCut(isPromoted).getLoadedBytes()).isEqualTo(2 * loadedBytes);
    assertThat(loadCut(/* isPromoted= */ true).getIsStaged()).isTrue();
    followed.useCompleteStore(
        cut.getBackupId(),
        store -> {
          try (HistoryView view = store.openView()) {
            assertThat(view.getRecord(STREAM, 0)).isEqualTo(record);
          }
        });
  }

  @Test
  void reportsACutThatLacksARecord() throws IOException {
    writeCut(/* nextPosition= */ 2, /* lastDeletionIndex= */ 0);
    loadCut(/* isPromoted= */ false);
    followed.scrubStore(_ -> {});

    assertThat(loadCut(/* isPromoted= */ false).getProblem()).contains("lack 1 records");
  }

  @Test
  void comparesAChainThatADeletionFollowsOnlyAtThePromotion() throws IOException {
    writeCut(/* nextPosition= */ 2, /* lastDeletionIndex= */ 2);
    loadCut(/* isPromoted= */ false);
    followed.scrubStore(_ -> {});
    assertThat(loadCut(/* isPromoted= */ false).getProblem()).isEmpty();

    StandbyReport report = loadCut(/* isPromoted= */ true);

    assertThat(report.getIsStaged()).isFalse();
    assertThat(report.getProblem()).contains("lack 1 records");
  }

  @Test
  void failedFsyncOfALoadIsFatal() throws IOException {
    writeCut(/* nextPosition= */ 1, /* lastDeletionIndex= */ 0);
    Path storeDirectory = Files.createDirectories(directory.resolve("followed"));
    assertThat(followed.useCompleteStore(cut.getBackupId(), _ -> {})).isFalse();
    // The store is open. Its next runs accept writes, and their fsync fails with EINVAL.
    for (int fileNumber = 1; fileNumber <= 4; fileNumber++) {
      for (RunKind kind : RunKind.values()) {
        Files.createSymbolicLink(
            storeDirectory.resolve(fileNumber + "." + kind.getExtension() + ".run"),
            Path.of("/dev/null"));
      }
    }

    assertThat(loadCut(/* isPromoted= */ false).getProblem()).contains("Cannot sync");
    assertThat(fatalErrors).anyMatch(DurableFiles::isSyncFailure);
  }

  private StandbyReport loadCut(boolean isPromoted) {
    long deadlineNanos = isPromoted ? System.nanoTime() + Duration.ofHours(1).toNanos() : 0;
    followed.startLoading(
        new FollowedStore.Target(location, cut, Slots.ALL, isPromoted, deadlineNanos),
        Runnable::run);
    return followed.createReport(Slots.ALL).build();
  }

  private void corruptRecord() throws IOException {
    String pattern = record.getDigest().substring(100, 120).toString(ISO_8859_1);
    for (Path file : MoreFiles.listFiles(directory.resolve("followed"))) {
      byte[] content = Files.readAllBytes(file);
      int offset = new String(content, ISO_8859_1).indexOf(pattern);
      if (offset >= 0) {
        content[offset]++;
        Files.write(file, content);
        return;
      }
    }
    throw new AssertionError("Expected a file with the record, found none");
  }

  /** The cut has one record, and a head with {@code nextPosition}. */
  private void writeCut(long nextPosition, long lastDeletionIndex) throws IOException {
    byte[] digest = new byte[1000];
    new SplittableRandom(1).nextBytes(digest);
    record =
        StreamRecord.newBuilder().setLogIndex(1).setDigest(ByteString.copyFrom(digest)).build();
    PartitionIndex.Builder index = PartitionIndex.newBuilder();
    index.getActivationBuilder().setLastDeletionIndex(lastDeletionIndex);
    index.getChainBuilder().setOriginMarkerId(1).getMarkerBuilder().setLogIndex(1);
    try (HistoryStore source = stores.openStore(directory.resolve("source"))) {
      HistoryTransaction transaction = source.beginTransaction();
      transaction.appendRecord(STREAM, record);
      StoredStream.Builder stream = StoredStream.newBuilder();
      stream.getHeadBuilder().setNextPosition(nextPosition);
      transaction.putStream(STREAM, stream.build());
      transaction.commit(1, ByteString.EMPTY);
      for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
        index.getChainBuilder().addLayers(writeLayer(source, kind));
      }
    }
    byte[] content = index.build().toByteArray();
    Files.write(directory.resolve("cut.index"), content);
    BackupManifest.Builder manifest = BackupManifest.newBuilder().setBackupId("cut");
    manifest
        .addPartitionsBuilder()
        .setSlots(Slots.ALL)
        .setLogIndex(1)
        .getIndexFileBuilder()
        .setName("cut.index")
        .setSha256(Hashes.computeSha256(content));
    cut = manifest.build();
  }

  private BackupLayer.Builder writeLayer(HistoryStore source, LayerKind kind) throws IOException {
    LayerRange.Builder range = LayerRange.newBuilder().setKind(kind);
    range.getEndBuilder().setLogIndex(1);
    try (HistoryView view = source.openView()) {
      byte[] content =
          requireNonNull(LayerReader.openLayer(view, range.build(), Slots.ALL))
              .readPiece(1 << 20)
              .content();
      BackupPiece piece =
          BackupPiece.newBuilder()
              .setSha256(Hashes.computeSha256(content))
              .setSizeBytes(content.length)
              .setEndSlot(Slots.COUNT)
              .build();
      Path file = directory.resolve(BackupPieces.formatName(piece));
      MoreFiles.createParentDirectories(file);
      Files.write(file, content);
      return BackupLayer.newBuilder()
          .setKind(kind)
          .setIsFull(true)
          .setHighIndex(1)
          .addPieces(piece);
    }
  }
}
