package io.pinlog.experiments.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.history.keyvalue.KeyValueHistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.rocksdb.RocksDBException;

class RocksDbStoreTest {
  private static final StreamKey STREAM = new StreamKey("log/1");

  @TempDir private Path root;
  private final RocksDbEnvironment environment = createEnvironment();
  private Path directory;

  static RocksDbEnvironment createEnvironment() {
    return new RocksDbEnvironment(Path.of("target", "native"), 8 << 20);
  }

  static StateImport startTransfer(HistoryStore source, HistoryStore target) {
    StateImport stateImport = target.importState(source.getAppliedIndex(), source.getDescriptor());
    try (StateExport export = source.exportState()) {
      Stream.generate(export::readChunk)
          .takeWhile(Objects::nonNull)
          .forEach(stateImport::writeChunk);
    }
    return stateImport;
  }

  /** Appends until it is killed, and prints each new durable index. */
  static final class WriterProcess {
    private WriterProcess() {}

    public static void main(String[] arguments) {
      HistoryStore store = createEnvironment().openStore(Path.of(arguments[0]));
      long durableIndex = store.getDurableIndex();
      while (!System.out.checkError()) {
        appendRecords(store, 10);
        if (store.getDurableIndex() > durableIndex) {
          durableIndex = store.getDurableIndex();
          System.out.println(durableIndex);
        }
      }
    }
  }

  @BeforeEach
  void chooseDirectory() {
    directory = root.resolve("group");
  }

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  @Timeout(120)
  void recoversConsistentStateAfterSigkill() throws Exception {
    for (int round = 1; round <= 3; round++) {
      Process writer =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx128m",
                  "-XX:-UsePerfData",
                  "-cp",
                  System.getProperty("java.class.path"),
                  WriterProcess.class.getName(),
                  directory.toString())
              .redirectError(root.resolve("writer.log").toFile())
              .start();
      long durableIndex;
      try {
        durableIndex =
            Long.parseLong(writer.inputReader(UTF_8).lines().skip(round).findFirst().orElseThrow());
      } finally {
        writer.destroyForcibly().waitFor();
      }
      try (HistoryStore store = environment.openStore(directory)) {
        assertThat(store.getAppliedIndex()).isGreaterThanOrEqualTo(durableIndex);
        assertRecords(store, store.getAppliedIndex());
      }
    }
  }

  @Test
  void reportsOnlyFlushedIndexAsDurable() {
    try (HistoryStore store = environment.openStore(directory)) {
      appendRecords(store, 3);
      assertThat(store.getDurableIndex()).isZero();
      store.requestFlush();
      appendRecords(store, 2);
      await().atMost(Duration.ofMinutes(1)).until(() -> store.getDurableIndex() > 0);
      assertThat(store.getDurableIndex()).isEqualTo(3);
    }
  }

  @Test
  void flushRequestDuringAWriteStallIsNoError() throws RocksDBException {
    StoreDirectory storeDirectory = new StoreDirectory(directory);
    RocksDbDatabase database =
        new RocksDbDatabase(
            environment, storeDirectory, storeDirectory.stageDatabase(), /* create= */ true);
    Env threads = Env.getDefault();
    int compactionThreadCount = threads.getBackgroundThreads(Priority.LOW);
    try (HistoryStore store = new KeyValueHistoryStore(database, () -> 1 << 20)) {
      threads.setBackgroundThreads(0, Priority.LOW);
      try {
        while (store.getAppliedIndex() < environment.stateOptions.level0StopWritesTrigger()) {
          appendRecords(store, 1);
          assertThat(database.tryFlush(/* blocking= */ true)).isTrue();
        }
        assertThat(database.tryFlush(/* blocking= */ false)).isFalse();
      } finally {
        threads.setBackgroundThreads(compactionThreadCount, Priority.LOW);
      }
      appendRecords(store, 1);
    }
  }

  @Test
  void keepsPreviousStateUntilImportCommits() throws IOException {
    HistoryStore source = new InMemoryHistoryStore();
    appendRecords(source, 1000);
    Path crashImage = root.resolve("crash-image");
    createClosedStore(5);
    try (HistoryStore store = environment.openStore(directory)) {
      StateImport small = store.importState(7, ByteString.EMPTY);
      copyDirectory(directory, crashImage);
      small.abortImport();
      startTransfer(source, store).abortImport();
      StateImport stateImport = startTransfer(source, store);
      assertRecords(store, 5);
      stateImport.commitImport();
      assertThat(store.getDurableIndex()).isEqualTo(1000);
      assertRecords(store, 1000);
    }
    try (HistoryStore store = environment.openStore(crashImage)) {
      assertRecords(store, 5);
    }
    // A crash after the commit leaves the previous database beside the new one.
    copyDirectory(crashImage.resolve("db-1"), directory.resolve("db-1"));
    try (HistoryStore store = environment.openStore(directory)) {
      assertRecords(store, 1000);
    }
    assertThat(MoreFiles.listFiles(crashImage)).hasSize(1);
    assertThat(MoreFiles.listFiles(directory)).hasSize(1);
  }

  @Test
  void deletesDirectoryOnceTheLastViewIsClosed() {
    HistoryStore store = environment.openStore(directory);
    appendRecords(store, 5);
    try (HistoryView view = store.openView()) {
      store.deleteState();
      assertRecords(store, 0);
      store.close();
      assertThat(view.getRecord(STREAM, 4).getLogIndex()).isEqualTo(5);
      assertThatThrownBy(store::openView).isInstanceOf(UncheckedIOException.class);
    }
    assertThat(directory).doesNotExist();
  }

  @Test
  void reportsFlippedBitAndAcceptsRepair() throws IOException {
    createClosedStore(100);
    Path largest =
        Collections.max(
            MoreFiles.listFiles(directory.resolve("db-1")),
            Comparator.comparingLong(path -> path.toFile().length()));
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);
    try (HistoryStore store = environment.openStore(directory)) {
      assertThatThrownBy(() -> assertRecords(store, 100)).isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> startTransfer(store, new InMemoryHistoryStore()))
          .isInstanceOf(CorruptDataException.class);
      HistoryStore peer = new InMemoryHistoryStore();
      appendRecords(peer, 101);
      startTransfer(peer, store).commitImport();
      assertRecords(store, 101);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "CURRENT,delete",
    "CURRENT,flip",
    "CURRENT,truncate",
    "MANIFEST,delete",
    "MANIFEST,flip",
    "MANIFEST,truncate",
    "MANIFEST,empty",
    ".sst,delete",
    ".sst,truncate",
    ".sst,empty"
  })
  void quarantinesDatabaseThatCannotOpen(String fileName, String damage) throws IOException {
    createClosedStore(10);
    Path file =
        MoreFiles.listFiles(directory.resolve("db-1")).stream()
            .filter(path -> path.toString().contains(fileName))
            .sorted()
            .findFirst()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case "delete" -> Files.delete(file);
      case "empty" -> Files.write(file, new byte[0]);
      case "truncate" -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 4));
      default -> {
        bytes[10] ^= 1;
        Files.write(file, bytes);
      }
    }
    try (HistoryStore store = environment.openStore(directory)) {
      assertRecords(store, 0);
    }
    assertThat(directory.resolve("corrupt")).isNotEmptyDirectory();
  }

  @Test
  void refusesUnknownFormatVersionAndKeepsTheData() {
    createClosedStore(1);
    RocksDbDatabase database =
        new RocksDbDatabase(
            environment,
            new StoreDirectory(directory),
            directory.resolve("db-1"),
            /* create= */ false);
    NavigableMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
    writes.put(new byte[] {0}, new byte[] {2});
    database.writeBatch(writes);
    database.close();
    assertThatThrownBy(() -> environment.openStore(directory))
        .hasMessageContaining("expected version 1, found 2");
    assertThat(directory.resolve("db-1")).isNotEmptyDirectory();

    StateImport stateImport = new InMemoryHistoryStore().importState(1, ByteString.EMPTY);
    assertThatThrownBy(() -> stateImport.writeChunk(new byte[] {2}))
        .hasMessageContaining("expected version 1, found 2");
    assertThatThrownBy(() -> stateImport.writeChunk(new byte[] {1, 0, 0, 0, 9}))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void concurrentViewsStayConsistentDuringCommitsAndImports() throws Exception {
    HistoryStore peer = new InMemoryHistoryStore();
    appendRecords(peer, 3);
    AtomicBoolean stopped = new AtomicBoolean();
    try (HistoryStore store = environment.openStore(directory);
        ExecutorService threads = Executors.newSingleThreadExecutor()) {
      Future<?> reader =
          threads.submit(
              () -> {
                do {
                  assertConsistentView(store);
                } while (!stopped.get());
              });
      try {
        for (int round = 0; round < 10; round++) {
          appendRecords(store, 50);
          startTransfer(peer, store).commitImport();
        }
      } finally {
        stopped.set(true);
      }
      reader.get();
    }
  }

  @Test
  void startsNoThreadPerStore() throws IOException {
    List<HistoryStore> stores = new ArrayList<>(List.of(environment.openStore(directory)));
    int initialCount = MoreFiles.listFiles(Path.of("/proc/self/task")).size();
    int storeCount = 64;
    for (int index = 0; index < storeCount; index++) {
      stores.add(environment.openStore(root.resolve("group-" + index)));
    }
    // The JVM may start compiler and collector threads meanwhile.
    assertThat(MoreFiles.listFiles(Path.of("/proc/self/task")))
        .hasSizeLessThan(initialCount + storeCount * 3 / 4);
    stores.forEach(HistoryStore::close);
  }

  private void createClosedStore(int recordCount) {
    try (HistoryStore store = environment.openStore(directory)) {
      appendRecords(store, recordCount);
    }
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  private static StreamRecord createRecord(long position) {
    byte[] data = new byte[4096];
    new Random(position).nextBytes(data);
    return StreamRecord.newBuilder()
        .setPosition(position)
        .setLogIndex(position + 1)
        .setRequestId("r" + position)
        .setPayload(Payload.newBuilder().setData(ByteString.copyFrom(data)))
        .build();
  }

  /** Commits one record per log index. */
  static void appendRecords(HistoryStore store, int recordCount) {
    for (int remaining = recordCount; remaining > 0; remaining--) {
      long position = store.getAppliedIndex();
      HistoryTransaction transaction = store.beginTransaction();
      transaction.appendRecord(STREAM, createRecord(position));
      transaction.putStream(
          STREAM,
          StoredStream.newBuilder()
              .setHead(StreamHead.newBuilder().setNextPosition(position + 1))
              .build());
      transaction.commit(position + 1, ByteString.EMPTY);
    }
  }

  static void assertRecords(HistoryStore store, long recordCount) {
    assertThat(store.getAppliedIndex()).isEqualTo(recordCount);
    assertConsistentView(store);
  }

  static void assertConsistentView(HistoryStore store) {
    try (HistoryView view = store.openView()) {
      long recordCount = view.getAppliedIndex();
      assertThat(view.getStream(STREAM).getHead().getNextPosition()).isEqualTo(recordCount);
      List<StreamRecord> records = new ArrayList<>();
      view.scanRecords(STREAM, 0, records::add);
      assertThat(records)
          .isEqualTo(
              LongStream.range(0, recordCount).mapToObj(RocksDbStoreTest::createRecord).toList());
    }
  }
}
