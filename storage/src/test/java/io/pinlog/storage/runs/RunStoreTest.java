package io.pinlog.storage.runs;

import static io.pinlog.storage.runs.StoreFixture.applyNextEntry;
import static io.pinlog.storage.runs.StoreFixture.assertConsistent;
import static io.pinlog.storage.runs.StoreFixture.startTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.SubscriptionCursors;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import io.pinlog.storage.runs.file.RequestFilter;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Resource bounds and concurrency. The experiments module compares reads with other stores. */
class RunStoreTest {
  private final PowerLossDirectory directory = new PowerLossDirectory();
  private final StoreFixture fixture = new StoreFixture();
  private final HistoryStore store = fixture.environment.openStore(directory);

  /** The files were written by {@link StoreFixture} and must never be regenerated. */
  @Test
  void opensAndExtendsFormatVersion1(@TempDir Path path) throws IOException {
    for (Path file : MoreFiles.listFiles(Path.of("src/test/resources/store-v1"))) {
      Files.copy(file, path.resolve(file.getFileName()));
    }
    try (HistoryStore stored = fixture.environment.openStore(path)) {
      assertThat(assertConsistent(stored)).isEqualTo(60);
      fixture.applyEntries(stored, 120);
      assertThat(assertConsistent(stored)).isEqualTo(120);
    }
  }

  /** The tail of such a run is not a whole block, so it is written through another descriptor. */
  @Test
  void reopensARunThatWasWrittenWithDirectIo(@TempDir Path path) {
    StoreFixture large = new StoreFixture(StoreOptions.createForHeap(1L << 30));
    try (HistoryStore written = large.environment.openStore(path)) {
      large.applyEntries(written, 10_000);
      written.requestFlush();
      large.runTasks();
    }
    assertThat(large.environment.flushedBytes.get()).isGreaterThan(2 << 20);
    try (HistoryStore reopened = large.environment.openStore(path)) {
      StoreFixture.verifyFiles(reopened);
      assertThat(assertConsistent(reopened)).isEqualTo(10_000);
    }
    assertThat(large.fatalErrors).isEmpty();
  }

  @Test
  void flushesAndHashesEveryTable() {
    ByteString key = ByteString.copyFrom(new byte[16]);
    Set<ByteString> hashes = new HashSet<>();
    for (Table table : Table.values()) {
      HistoryTransaction transaction = store.beginTransaction();
      transaction.putValue(table, key, key);
      transaction.commit(store.getAppliedIndex() + 1, ByteString.EMPTY);
      store.requestFlush();
      fixture.runTasks();
      try (HistoryView view = store.openView()) {
        assertThat(view.getValue(table, key)).as("%s", table).isEqualTo(key);
        assertThat(hashes.add(view.computeHash(_ -> {}))).as("%s", table).isTrue();
      }
    }
  }

  @Test
  void reportsOnlyAFlushedIndexAsDurable() {
    fixture.applyEntries(store, 2);
    store.requestFlush();
    applyNextEntry(store);
    assertThat(store.getDurableIndex()).isZero();
    fixture.runTasks();
    assertThat(store.getDurableIndex()).isEqualTo(2);
  }

  @Test
  void manyStoresStayWithinOneMemoryBudgetWhileFlushesStall() {
    List<HistoryStore> stores =
        Stream.generate(() -> fixture.environment.openStore(new PowerLossDirectory()))
            .limit(24)
            .toList();
    for (int index = 0; index < 24 * 30; index++) {
      applyNextEntry(stores.get(index % stores.size()));
      assertThat(getStatistics().memtableBytes())
          .isLessThan(StoreFixture.OPTIONS.memtableBytes() + 1024);
    }
    assertThat(fixture.delayedNanos).isPositive();
    stores.forEach(each -> assertThat(assertConsistent(each)).isEqualTo(30));
  }

  @Test
  void storeWithAnAbandonedTransactionDoesNotThrottleTheOthers() {
    fixture.applyEntries(store, 5);
    store.beginTransaction();
    List<HistoryStore> others =
        Stream.generate(() -> fixture.environment.openStore(new PowerLossDirectory()))
            .limit(24)
            .toList();
    for (long index = 1; index <= 10; index++) {
      for (HistoryStore other : others) {
        fixture.applyEntries(other, index);
      }
    }
    assertThat(fixture.delayedNanos).isZero();
  }

  @Test
  void mergesWaitForDiskSpaceAndThenBoundTheRunCount() {
    directory.usableBytes = 100;
    fixture.applyEntries(store, 400);
    assertThat(getStatistics().mergedBytes()).isZero();
    assertThat(getStatistics().mergeBacklogBytes()).isPositive();
    assertThat(fixture.delayedNanos).isPositive();

    directory.usableBytes = Long.MAX_VALUE;
    fixture.applyEntries(store, 1000);

    assertThat(getStatistics().mergeBacklogBytes()).isZero();
    assertThat(getStatistics().runCount())
        .isLessThan(30)
        .isEqualTo(directory.listFiles().size() - 1);
    assertThat(assertConsistent(store)).isEqualTo(1000);
  }

  @Test
  void mergesDropTombstonesAndCompressRecords() throws IOException {
    fixture.applyEntries(store, 1000);
    assertThat(sumFileSizes(".state.run")).isLessThan(4000);
    assertThat(sumFileSizes(".records.run"))
        .isLessThan(1000L * StoreFixture.createRecord(500).getSerializedSize());
  }

  @Test
  void splitCopiesNothingAndThenDropsTheOtherHalf() {
    fixture.applyEntries(store, 300);
    StoreFixture childFixture = new StoreFixture();
    HistoryStore child = childFixture.environment.openStore(new PowerLossDirectory());
    int slot = StoreFixture.getStream(1).getSlot();

    child.copyState(store, Slots.createRange(slot, slot + 1), 300, ByteString.EMPTY);

    long linkedBytes = childFixture.environment.getStatistics().storedBytes();
    assertThat(linkedBytes).isEqualTo(getStatistics().storedBytes());
    childFixture.runTasks();
    assertThat(childFixture.environment.getStatistics().storedBytes()).isLessThan(linkedBytes / 3);
    assertThat(assertConsistent(child)).isEqualTo(300);
  }

  @Test
  void viewAndExportOutliveLaterWritesAndTheStore() {
    fixture.applyEntries(store, 45);
    HistoryView view = store.openView();
    HistoryStore copy = fixture.environment.openStore(new PowerLossDirectory());
    StateImport stateImport = copy.importState(45, ByteString.EMPTY);
    try (StateExport export = store.exportState()) {
      fixture.applyEntries(store, 300);
      Stream.generate(export::readChunk)
          .takeWhile(Objects::nonNull)
          .forEach(stateImport::writeChunk);
    }
    stateImport.commitImport();
    assertThat(assertConsistent(copy)).isEqualTo(45);

    store.deleteState();
    store.close();
    fixture.applyEntries(copy, 100);

    assertThat(directory.listFiles()).isEmpty();
    assertConsistent(view);
  }

  @Test
  void storesAndTransfersTheLargestRecord(@TempDir Path path) {
    RunEnvironment environment = new StoreFixture(StoreOptions.createForHeap(64 << 20)).environment;
    byte[] content = new byte[Protocol.MAX_APPEND_BYTES];
    new SplittableRandom(1).nextBytes(content);
    StreamRecord record =
        StoreFixture.createRecord(1).toBuilder().setDigest(ByteString.copyFrom(content)).build();
    try (HistoryStore source = environment.openStore(path.resolve("source"));
        HistoryStore target = environment.openStore(path.resolve("target"))) {
      HistoryTransaction transaction = source.beginTransaction();
      transaction.appendRecord(StoreFixture.getStream(1), record);
      transaction.commit(1, ByteString.EMPTY);
      startTransfer(source, target).commitImport();
      try (HistoryView view = target.openView()) {
        assertThat(record.equals(view.findRecord(StoreFixture.getStream(1), "request-1"))).isTrue();
      }
    }
  }

  @Test
  void readsAHotStreamFromEveryPositionOfOneMemtable() {
    HistoryStore large =
        new StoreFixture(StoreOptions.createForHeap(1L << 30))
            .environment.openStore(new PowerLossDirectory());
    StreamKey stream = new StreamKey("order/hot");
    int recordCount = 5000;
    for (int position = 0; position < recordCount; position++) {
      HistoryTransaction transaction = large.beginTransaction();
      transaction.appendRecord(
          stream, position, 1, position + 1, ByteString.EMPTY, ByteString.EMPTY);
      transaction.rollbackToSavepoint();
      transaction.appendRecord(
          stream, position, 2, position + 1, ByteString.EMPTY, ByteString.EMPTY);
      transaction.commit(position + 1, ByteString.EMPTY);
    }
    List<StreamRecord> expected =
        LongStream.range(0, recordCount)
            .mapToObj(
                position ->
                    StreamRecord.newBuilder()
                        .setPosition(position)
                        .setEpoch(2)
                        .setLogIndex(position + 1)
                        .build())
            .toList();
    try (HistoryView view = large.openView()) {
      expected.forEach(
          record -> assertThat(view.getRecord(stream, record.getPosition())).isEqualTo(record));
      // A replica that has flushed these records would have started such a wide window.
      byte[] resumeKey =
          RunKeys.createChunkKey(RunKeys.createKey(RunKeys.STREAM_TABLE, stream.toBytes()), 100);
      SubscriptionCursor cursor =
          SubscriptionCursor.newBuilder()
              .setSlots(Slots.ALL)
              .setHighIndex(4000)
              .setLastKey(ByteString.copyFrom(resumeKey))
              .build();
      List<StreamRecord> found = new ArrayList<>();
      view.scanChanges(cursor, recordCount, _ -> true, change -> found.add(change.getRecord()));
      assertThat(found).isEqualTo(expected.subList(100, recordCount));
    }
  }

  /** A subscription selects a deleted stream's archived records by its cursor alone. */
  @Test
  void cursorTellsWhichRecordsItsScanHasPassed() {
    int recordCount = 300;
    fixture.applyEntries(store, recordCount);
    try (HistoryView view = store.openView()) {
      SubscriptionCursor cursor = SubscriptionCursor.newBuilder().setSlots(Slots.ALL).build();
      List<StreamChange> all = new ArrayList<>();
      view.scanChanges(cursor, recordCount, _ -> true, all::add);
      assertThat(all).hasSize(recordCount);
      List<StreamChange> passed = new ArrayList<>();
      while (passed.size() < recordCount) {
        int endCount = passed.size() + 1;
        SubscriptionCursor next =
            view.scanChanges(
                cursor,
                recordCount,
                _ -> true,
                change -> passed.size() < endCount && passed.add(change));
        assertThat(all)
            .filteredOn(
                change ->
                    SubscriptionCursors.hasPassed(
                        next,
                        change.getStreamId(),
                        change.getRecord().getPosition(),
                        change.getRecord().getLogIndex()))
            .containsExactlyInAnyOrderElementsOf(passed);
        cursor = next;
      }
    }
  }

  @Test
  void equalRequestHashesAreAllOffered() throws IOException {
    int itemCount = 1000;
    long[] pairs = new long[2 * itemCount];
    Arrays.setAll(pairs, index -> index % 2 == 0 ? index % 3 - 1L : index / 2);
    RunWriter writer =
        new RunWriter(((RunStore) store).files, RunKind.REQUESTS, 0, RunOrigin.FLUSH);
    writer.copyEntries(
        RequestIds.sortItems(pairs, itemCount, 64),
        new EntryFilter(List.of(), 0, null),
        Long.MAX_VALUE);
    RunFile run = writer.finishRun(Slots.ALL, 0, 0).getFirst();
    for (int layerCount = 0; layerCount <= RequestFilter.LAYER_COUNT; layerCount++) {
      if (layerCount > 0) {
        run.requestFilter.loadLayers(layerCount);
      }
      for (int index = 0; index < itemCount; index++) {
        long expected = index;
        assertThat(run.requestFilter.mayContain(pairs[2 * index])).isTrue();
        assertThat(RequestIds.findPosition(run, pairs[2 * index], position -> position == expected))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void concurrentViewsStayConsistentOnRealFilesAndThreads(@TempDir Path path) throws Exception {
    List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    AtomicBoolean writing = new AtomicBoolean(true);
    StoreOptions options =
        new StoreOptions(128 << 10, 16 << 10, 2 << 10, /* blockBytes= */ 128, /* recordFanIn= */ 4);
    try (BackgroundThreads threads = new BackgroundThreads();
        HistoryStore shared =
            new RunEnvironment(options, threads, new SplittableRandom(1), fatalErrors::add)
                .openStore(path);
        ExecutorService readers = Executors.newCachedThreadPool()) {
      Runnable reader =
          () -> {
            do {
              // An interrupt must not close a file that other threads read.
              Thread.currentThread().interrupt();
              assertConsistent(shared);
              assertThat(Thread.interrupted()).isTrue();
              StoreFixture.verifyFiles(shared);
            } while (writing.get());
          };
      List<Future<?>> results = List.of(readers.submit(reader), readers.submit(reader));
      try {
        for (long index = 1; index <= 1500; index++) {
          HistoryTransaction abandoned = shared.beginTransaction();
          abandoned.appendRecord(
              StoreFixture.getStream(index),
              StoreFixture.createRecord(index).toBuilder().clearDigest().build());
          abandoned.putStreamState(StoreFixture.getStream(index), ByteString.EMPTY);
          applyNextEntry(shared);
          if (index % 500 == 0) {
            startTransfer(shared, shared).commitImport();
          }
        }
      } finally {
        writing.set(false);
      }
      for (Future<?> result : results) {
        result.get();
      }
      assertThat(assertConsistent(shared)).isEqualTo(1500);
    }
    assertThat(fatalErrors).isEmpty();
  }

  private StoreStatistics getStatistics() {
    return fixture.environment.getStatistics();
  }

  private long sumFileSizes(String suffix) throws IOException {
    long sizeBytes = 0;
    for (String name : directory.listFiles()) {
      sizeBytes += name.endsWith(suffix) ? directory.openFile(name).getSize() : 0;
    }
    return sizeBytes;
  }
}
