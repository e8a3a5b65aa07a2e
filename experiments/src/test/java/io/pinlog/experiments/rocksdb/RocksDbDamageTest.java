package io.pinlog.experiments.rocksdb;

import static io.pinlog.experiments.rocksdb.RocksDbStoreTest.appendRecords;
import static io.pinlog.experiments.rocksdb.RocksDbStoreTest.assertConsistentView;
import static io.pinlog.experiments.rocksdb.RocksDbStoreTest.assertRecords;
import static io.pinlog.experiments.rocksdb.RocksDbStoreTest.copyDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDbDamageTest {
  private static final int RECORD_COUNT = 2;
  private static final int OFFSET_STEP = 97;

  @TempDir private Path root;
  private final RocksDbEnvironment environment = RocksDbStoreTest.createEnvironment();
  private Path directory;

  @BeforeEach
  void createStore() {
    directory = root.resolve("group");
    try (HistoryStore store = environment.openStore(directory)) {
      appendRecords(store, RECORD_COUNT);
    }
  }

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  /** Any exception other than corruption would stop the node at every start. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedStoreOpensAsAnEarlierStateOrReportsCorruption(boolean truncate) throws IOException {
    Path copy = root.resolve("copy");
    for (Path file : listDataFiles()) {
      byte[] content = Files.readAllBytes(file);
      for (int offset = 0; offset < content.length; offset += OFFSET_STEP) {
        copyDirectory(directory, copy);
        Files.write(
            copy.resolve(directory.relativize(file)),
            truncate ? Arrays.copyOf(content, offset) : flipBit(content, offset));
        try (HistoryStore store = environment.openStore(copy)) {
          if (!isCorrupt(store)) {
            assertConsistentView(store);
          }
        } catch (RuntimeException e) {
          throw new AssertionError("Offset " + offset + " of " + file, e);
        }
        // Closing an empty store deletes its directory.
        if (Files.exists(copy)) {
          MoreFiles.deleteRecursively(copy);
        }
      }
    }
  }

  @Test
  void scrubFindsDamageThatTheBlockCacheHides() throws IOException {
    try (HistoryStore store = environment.openStore(directory)) {
      assertRecords(store, RECORD_COUNT);
      assertThat(listDataFiles()).hasSize(4);
      for (Path file : listDataFiles()) {
        assertThat(isCorrupt(store)).isFalse();
        byte[] content = Files.readAllBytes(file);
        Files.write(file, flipBit(content, 10));

        assertRecords(store, RECORD_COUNT);
        assertThat(isCorrupt(store)).as("%s", file).isTrue();
        Files.write(file, content);
      }
    }
  }

  @Test
  void scrubDuringFlushesAndCompactionsFindsNothing() {
    try (HistoryStore store = environment.openStore(directory)) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> appendRecords(store, 6_000));
      try {
        while (!writer.isDone()) {
          assertThat(isCorrupt(store)).isFalse();
        }
      } finally {
        writer.join();
      }
      assertThat(environment.getLargestStoreBytes()).isGreaterThan(10 << 20);
    }
  }

  @Test
  void hashDependsOnlyOnTheContent() {
    HistoryStore peer = new InMemoryHistoryStore();
    appendRecords(peer, RECORD_COUNT + 600);
    try (HistoryStore store = environment.openStore(directory)) {
      appendRecords(store, 600);
      assertThat(computeHash(store)).isEqualTo(computeHash(peer));

      HistoryTransaction transaction = store.beginTransaction();
      transaction.putValue(Table.FEATURE_LEVEL, ByteString.EMPTY, ByteString.EMPTY);
      transaction.commit(store.getAppliedIndex(), ByteString.EMPTY);
      assertThat(computeHash(store)).isNotEqualTo(computeHash(peer));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectedStateIsKeptButNeverOpenedAgain(boolean replaced) {
    try (HistoryStore store = environment.openStore(directory)) {
      store.rejectState();
      if (replaced) {
        store.deleteState();
      }
    }
    try (HistoryStore store = environment.openStore(directory)) {
      assertRecords(store, 0);
    }
    assertThat(directory.resolve("corrupt")).isDirectoryContaining("glob:**.sst");
  }

  private List<Path> listDataFiles() throws IOException {
    return MoreFiles.listFiles(directory.resolve("db-1")).stream()
        .filter(file -> file.getFileName().toString().matches("CURRENT|MANIFEST-.*|.*\\.sst"))
        .sorted()
        .toList();
  }

  private static byte[] flipBit(byte[] content, int offset) {
    byte[] damaged = content.clone();
    damaged[offset] ^= (byte) (1 << (offset % 8));
    return damaged;
  }

  private static boolean isCorrupt(HistoryStore store) {
    try (HistoryView view = store.openView()) {
      view.verifyFiles(_ -> {});
      return false;
    } catch (CorruptDataException e) {
      return true;
    }
  }

  private static ByteString computeHash(HistoryStore store) {
    try (HistoryView view = store.openView()) {
      return view.computeHash(_ -> {});
    }
  }
}
