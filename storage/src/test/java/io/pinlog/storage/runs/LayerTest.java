package io.pinlog.storage.runs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupMarker;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.LayerRange;
import io.pinlog.api.v1.LayerRangeOrBuilder;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.BackupMarkerTable;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.storage.runs.file.PieceWriter;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two replicas that flush and merge independently take turns to write the pieces of a backup. */
class LayerTest {
  private static final int PIECE_BYTES = 700;
  private static final Table TABLE = Table.TASKS;
  private static final ByteString COMPLETE = ByteString.copyFromUtf8("complete");

  private record Layer(LayerRangeOrBuilder range, List<byte[]> pieces) {
    LayerKind kind() {
      return range.getKind();
    }

    BackupLayer describeLayer() {
      return BackupLayer.newBuilder()
          .setKind(kind())
          .setLowIndex(range.getStart().getLogIndex())
          .setHighIndex(range.getEnd().getLogIndex())
          .build();
    }
  }

  private final StoreFixture fixture = new StoreFixture();
  private final List<PowerLossDirectory> directories =
      List.of(new PowerLossDirectory(), new PowerLossDirectory());
  private final List<HistoryStore> replicas =
      new ArrayList<>(directories.stream().map(fixture.environment::openStore).toList());
  private final Map<StreamKey, Long> recordCounts = new HashMap<>();
  private final List<StreamKey> streams = new ArrayList<>();
  private final List<Layer> layers = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(1);
  private SlotRange slots = Slots.ALL;
  private BackupMarker marker = BackupMarker.getDefaultInstance();
  private int streamCount;

  /** What was written since the last marker. */
  private long newBytes;

  private long readBytes;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void layersRestoreTheStateOfAnyCommit(int seed) throws IOException {
    random = new SplittableRandom(seed);
    for (int round = 0; round < 6; round++) {
      applyEntries(random.nextInt(150), /* deletes= */ true);
      if (round == 3 && seed % 2 == 0) {
        slots = Splits.getLowerHalf(slots);
        applyEntry(transaction -> transaction.restrictSlots(slots));
        streams.removeIf(stream -> !Slots.containsSlot(slots, stream.getSlot()));
      }
      addLayers();
    }
    applyEntries(random.nextInt(30), /* deletes= */ true);
    try (HistoryView cut = replicas.getFirst().openView()) {
      Map<StreamKey, Long> countsAtCut = new HashMap<>(recordCounts);
      countsAtCut.keySet().retainAll(streams);
      applyEntries(50, /* deletes= */ true);
      addTails(cut);

      HistoryStore restored = loadLayers();

      try (HistoryView view = restored.openView()) {
        assertThat(view.computeHash(_ -> {})).isEqualTo(hashWithoutMarkers(cut));
        countsAtCut.forEach(
            (stream, count) ->
                LongStream.range(0, count)
                    .forEach(
                        position ->
                            assertThat(view.findRecord(stream, "request-" + position))
                                .isEqualTo(cut.getRecord(stream, position))));
      }
    }
    assertThat(fixture.fatalErrors).isEmpty();
  }

  /** The follower skips rounds, finds their layers merged, and loses power at any operation. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void followerOfAGrowingChainEndsWithTheStateOfTheCut(int seed) throws IOException {
    random = new SplittableRandom(seed);
    PowerLossDirectory directory = new PowerLossDirectory();
    for (int round = 0; round < 10; round++) {
      applyEntries(random.nextInt(80), /* deletes= */ true);
      if (random.nextInt(5) == 0) {
        layers.removeIf(layer -> layer.kind() == LayerKind.LAYER_STATE);
      }
      addLayers();
      if (random.nextBoolean()) {
        mergeNewestLayers(random.nextBoolean() ? LayerKind.LAYER_STATE : LayerKind.LAYER_RECORDS);
      }
      directory.operationsUntilFailure = random.nextInt(60);
      try {
        followLayers(directory, "");
      } catch (IOException | UncheckedIOException e) {
        assertThat(directory.operationsUntilFailure).as(e.toString()).isNegative();
      }
      directory.operationsUntilFailure = -1;
      directory.losePower(random);
    }
    applyEntries(random.nextInt(30), /* deletes= */ true);
    try (HistoryView cut = replicas.getFirst().openView()) {
      addTails(cut);

      followLayers(directory, "promoted");

      directory.losePower(random);
      try (HistoryStore store = new StoreFixture().environment.openStore(directory);
          HistoryView view = store.openView()) {
        assertThat(LayerFollower.readBackupId(store)).isEqualTo("promoted");
        assertThat(view.computeHash(_ -> {})).isEqualTo(hashWithoutMarkers(cut));
        for (StreamKey stream : streams) {
          for (long position = 0; position < recordCounts.getOrDefault(stream, 0L); position++) {
            assertThat(view.findRecord(stream, "request-" + position))
                .isEqualTo(cut.getRecord(stream, position));
          }
        }
      }
    }
  }

  private void followLayers(PowerLossDirectory directory, String backupId) throws IOException {
    StoreFixture target = new StoreFixture();
    List<byte[]> contents = new ArrayList<>();
    List<BackupLayer> described = new ArrayList<>();
    for (Layer layer : layers) {
      BackupLayer.Builder description =
          layer.describeLayer().toBuilder().setIsFull(!layer.range().hasStart());
      for (byte[] piece : layer.pieces()) {
        description.addPiecesBuilder().setGroupId(contents.size());
        contents.add(piece);
      }
      described.add(description.build());
    }
    try (HistoryStore store = target.environment.openStore(directory)) {
      LayerFollower follower = new LayerFollower(store, slots, 1, Long.MAX_VALUE);
      follower.loadLayers(
          described,
          piece -> {
            target.runRandomTask(random);
            return contents.get(piece.getGroupId());
          });
      if (!backupId.isEmpty()) {
        follower.finishStore(backupId);
      }
    }
  }

  private void mergeNewestLayers(LayerKind kind) {
    List<Layer> inputs =
        layers.reversed().stream()
            .filter(layer -> layer.kind() == kind && layer.range().hasStart())
            .limit(3)
            .toList()
            .reversed();
    if (!inputs.isEmpty()) {
      layers.removeAll(inputs);
      layers.add(
          new Layer(
              createRange(kind)
                  .setStart(inputs.getFirst().range().getStart())
                  .setEnd(
                      marker.toBuilder()
                          .setLogIndex(inputs.getLast().range().getEnd().getLogIndex())),
              List.of(
                  PieceWriter.mergePieces(
                      inputs.stream().flatMap(layer -> layer.pieces().stream()).toList()))));
    }
  }

  @Test
  void powerFailureAtAnyOperationOfARestoreLeavesTheWholeStateOrARepeatableRestore()
      throws IOException {
    for (int round = 0; round < 2; round++) {
      applyEntries(60, /* deletes= */ true);
      addLayers();
    }
    try (HistoryView cut = replicas.getFirst().openView()) {
      addTails(cut);
      ByteString expectedHash = hashWithoutMarkers(cut);
      int attemptCount = 0;
      for (boolean hasFailed = true; hasFailed; ) {
        PowerLossDirectory directory = new PowerLossDirectory();
        directory.operationsUntilFailure = attemptCount++ / 3;
        StoreFixture target = new StoreFixture();
        try {
          loadLayers(target, directory);
        } catch (IOException | UncheckedIOException e) {
          target.fatalErrors.add(e);
        }
        hasFailed = directory.operationsUntilFailure < 0;
        assertThat(target.fatalErrors.isEmpty())
            .as("no failure is ignored")
            .isNotEqualTo(hasFailed);
        directory.operationsUntilFailure = -1;
        directory.losePower(random);
        if (!isComplete(directory)) {
          assertThat(hasFailed).isTrue();
          loadLayers(new StoreFixture(), directory);
        }
        try (HistoryStore restored = new StoreFixture().environment.openStore(directory);
            HistoryView view = restored.openView()) {
          assertThat(view.computeHash(_ -> {})).isEqualTo(expectedHash);
          for (StreamKey stream : streams) {
            assertThat(view.findRecord(stream, "request-0"))
                .isEqualTo(cut.findRecord(stream, "request-0"));
          }
        }
      }
      assertThat(attemptCount).isGreaterThan(50);
    }
  }

  private static boolean isComplete(PowerLossDirectory directory) {
    try (HistoryStore store = new StoreFixture().environment.openStore(directory)) {
      return store.getDescriptor().equals(COMPLETE);
    }
  }

  @Test
  void incrementReadsAtMostTwiceTheNewBytesAfterMergesAndARestart() {
    applyEntries(3000, /* deletes= */ false);
    addLayers();
    for (int round = 0; round < 30; round++) {
      readBytes = 0;
      applyEntries(60, /* deletes= */ false);
      replicas.getLast().close();
      replicas.set(1, fixture.environment.openStore(directories.getLast()));
      fixture.runTasks();

      long expectedBytes = newBytes;
      addLayers();

      assertThat(readBytes).isBetween(expectedBytes / 2, 2 * expectedBytes);
    }
  }

  private void applyEntries(int count, boolean deletes) {
    for (int index = 0; index < count; index++) {
      if (streams.isEmpty() || random.nextInt(4) == 0) {
        addStream();
      }
      StreamKey stream = streams.get(random.nextInt(streams.size()));
      ByteString key = stream.startKey().addInt(random.nextInt(3)).build();
      int choice = deletes ? random.nextInt(20) : 19;
      if (choice == 0) {
        streams.remove(stream);
        applyEntry(transaction -> transaction.deleteStream(stream, Keys.encodeLong(1)));
      } else if (choice < 5) {
        applyEntry(transaction -> transaction.deleteValue(TABLE, key));
      } else {
        appendRecord(stream, key);
      }
    }
  }

  private void addStream() {
    StreamKey stream = new StreamKey("order/" + streamCount++);
    if (Slots.containsSlot(slots, stream.getSlot())) {
      streams.add(stream);
    } else {
      addStream();
    }
  }

  private void appendRecord(StreamKey stream, ByteString key) {
    long position = recordCounts.merge(stream, 1L, Long::sum) - 1;
    long logIndex = replicas.getFirst().getAppliedIndex() + 1;
    StreamRecord record =
        StreamRecord.newBuilder()
            .setPosition(position)
            .setLogIndex(logIndex)
            .setRequestId("request-" + position)
            .setDigest(ByteString.copyFromUtf8("content ".repeat(random.nextInt(30))))
            .build();
    newBytes += record.getSerializedSize() + 3L * key.size() + 2 * Long.BYTES;
    applyEntry(
        transaction -> {
          transaction.appendRecord(stream, record);
          transaction.putStreamState(stream, Keys.encodeLong(logIndex));
          transaction.putValue(TABLE, key, Keys.encodeLong(logIndex));
        });
  }

  private void applyEntry(Consumer<HistoryTransaction> writer) {
    for (HistoryStore replica : replicas) {
      commitEntry(replica, writer);
      if (random.nextInt(15) == 0) {
        replica.requestFlush();
      }
      fixture.runRandomTask(random);
    }
  }

  private static void commitEntry(HistoryStore store, Consumer<HistoryTransaction> writer) {
    HistoryTransaction transaction = store.beginTransaction();
    writer.accept(transaction);
    transaction.commit(store.getAppliedIndex() + 1, ByteString.EMPTY);
  }

  /** Adds a marker, and the layers up to it while the replicas continue. */
  private void addLayers() {
    long index = replicas.getFirst().getAppliedIndex() + 1;
    newBytes = 0;
    BackupMarker end =
        BackupMarker.newBuilder()
            .setId(index)
            .setParentId(marker.getId())
            .setAppliedIndex(index)
            .setLogIndex(index)
            .build();
    for (HistoryStore replica : replicas) {
      commitEntry(replica, transaction -> BackupMarkerTable.addMarker(transaction, end));
      replica.markBackupBoundary();
    }
    for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
      LayerRange range = createRange(kind).setEnd(end).build();
      if (!tryAddLayer(range)) {
        layers.removeIf(layer -> layer.kind() == kind);
        tryAddLayer(range.toBuilder().clearStart().build());
      }
    }
    marker = end;
  }

  private LayerRange.Builder createRange(LayerKind kind) {
    LayerRange.Builder range = LayerRange.newBuilder().setKind(kind);
    return layers.stream().anyMatch(layer -> layer.kind() == kind) ? range.setStart(marker) : range;
  }

  private boolean tryAddLayer(LayerRange range) {
    List<byte[]> pieces = new ArrayList<>();
    ByteString key = ByteString.EMPTY;
    do {
      try (HistoryView view = replicas.get(random.nextInt(2)).openView()) {
        LayerReader reader =
            LayerReader.openLayer(view, range.toBuilder().setStartKey(key).build(), slots);
        if (reader == null) {
          return false;
        }
        pieces.add(reader.readPiece(PIECE_BYTES).content());
        key = reader.getNextKey();
        readBytes += reader.getReadBytes();
      }
      applyEntries(random.nextInt(8) == 0 ? 1 : 0, /* deletes= */ false);
    } while (!key.isEmpty());
    layers.add(new Layer(range, pieces));
    return true;
  }

  private void addTails(HistoryView cut) {
    for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
      LayerRange.Builder range = createRange(kind);
      range.getEndBuilder().setLogIndex(cut.getAppliedIndex());
      LayerReader reader = LayerReader.openLayer(cut, range.build(), slots);
      if (reader == null) {
        layers.removeIf(layer -> layer.kind() == kind);
        reader = requireNonNull(LayerReader.openLayer(cut, range.clearStart().build(), slots));
      }
      List<byte[]> pieces = new ArrayList<>();
      while (reader.hasNextPiece()) {
        pieces.add(reader.readPiece(PIECE_BYTES).content());
      }
      layers.add(new Layer(range, pieces));
    }
  }

  /** Returns the store after a power failure that follows its completion. */
  private HistoryStore loadLayers() throws IOException {
    PowerLossDirectory directory = new PowerLossDirectory();
    loadLayers(fixture, directory);
    directory.losePower(random);
    HistoryStore restored = fixture.environment.openStore(directory);
    assertThat(restored.getDescriptor()).isEqualTo(COMPLETE);
    return restored;
  }

  private void loadLayers(StoreFixture target, PowerLossDirectory directory) throws IOException {
    try (HistoryStore store = target.environment.openStore(directory);
        LayerLoader loader = new LayerLoader(store, slots)) {
      for (LayerKind kind : List.of(LayerKind.LAYER_STATE, LayerKind.LAYER_RECORDS)) {
        for (Layer layer : layers.stream().filter(found -> found.kind() == kind).toList()) {
          for (byte[] piece : layer.pieces()) {
            loader.loadPiece(layer.describeLayer(), piece);
            target.runRandomTask(random);
          }
          loader.finishLayer();
        }
      }
      loader.finishStore(COMPLETE);
    }
  }

  /** Copies the state of {@code view} through a transaction, which shares no code with a layer. */
  private ByteString hashWithoutMarkers(HistoryView view) {
    try (HistoryStore copy = new StoreFixture().environment.openStore(new PowerLossDirectory())) {
      commitEntry(
          copy,
          transaction -> {
            for (Table table : List.of(TABLE, Table.TOMBSTONES)) {
              view.scanPrefix(
                  table,
                  ByteString.EMPTY,
                  (key, value) -> {
                    transaction.putValue(table, key, value);
                    return true;
                  });
            }
            view.scanStreamStates(
                ByteString.EMPTY,
                null,
                (key, state) -> {
                  StreamKey stream = new StreamKey(Keys.decodeStreamId(key));
                  transaction.putStreamState(stream, state);
                  return view.scanRecords(
                      stream,
                      0,
                      record -> {
                        transaction.appendRecord(stream, record);
                        return true;
                      });
                });
          });
      try (HistoryView copied = copy.openView()) {
        return copied.computeHash(_ -> {});
      }
    }
  }
}
