package io.pinlog.storage.runs;

import static io.pinlog.storage.runs.StoreFixture.assertConsistent;
import static io.pinlog.storage.runs.StoreFixture.startTransfer;
import static io.pinlog.storage.runs.StoreFixture.verifyFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.Frames;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage is always detected, never gives a wrong answer, and never deletes a file. */
class RunStoreDamageTest {
  private static final long LAST_INDEX = 40;

  private PowerLossDirectory directory;
  private StoreFixture fixture;
  private HistoryStore store;

  @BeforeEach
  void createStore() {
    directory = new PowerLossDirectory();
    fixture = new StoreFixture();
    store = fixture.environment.openStore(directory);
    fixture.applyEntries(store, LAST_INDEX);
    store.requestFlush();
    fixture.runTasks();
  }

  @Test
  void everyByteIsVerifiedDespiteTheCaches() throws IOException {
    for (String name : directory.listFiles()) {
      for (long offset = 0; offset < directory.openFile(name).getSize(); offset++) {
        flipBit(name, offset);
        assertThatThrownBy(() -> verifyFiles(store))
            .isInstanceOf(CorruptDataException.class)
            .hasMessageContaining(name);
        flipBit(name, offset);
      }
    }
    verifyFiles(store);
  }

  @Test
  void damagedFileGivesNoWrongAnswerAndIsRepairedByAnImport() throws IOException {
    HistoryStore peer = store;
    createStore();
    for (String name : directory.listFiles()) {
      for (long offset = 0; offset < directory.openFile(name).getSize(); offset += 37) {
        flipBit(name, offset);
        HistoryStore damaged = new StoreFixture().environment.openStore(directory);
        try {
          assertThat(assertConsistent(damaged)).isIn(0L, LAST_INDEX);
        } catch (CorruptDataException e) {
          assertThat(e).hasMessageContaining(name);
        }
        if (damaged.getAppliedIndex() > 0) {
          assertThatThrownBy(() -> startTransfer(damaged, openEmptyStore()))
              .isInstanceOf(CorruptDataException.class)
              .hasMessageContaining(name);
        }
        startTransfer(peer, damaged).commitImport();
        assertThat(assertConsistent(damaged)).isEqualTo(LAST_INDEX);
        verifyFiles(damaged);
        createStore();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingOrEmptyFileQuarantinesTheOthers(boolean recreated) throws IOException {
    for (String name : directory.listFiles()) {
      directory.deleteFile(name);
      assertThatThrownBy(() -> verifyFiles(store))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining(name);
      if (recreated) {
        directory.openFile(name).close();
      }
      List<String> expected =
          directory.listFiles().stream().map(kept -> "corrupt-1." + kept).toList();

      try (HistoryStore reopened = new StoreFixture().environment.openStore(directory)) {
        assertThat(reopened.getAppliedIndex()).isZero();
      }

      assertThat(directory.listFiles()).containsExactlyElementsOf(expected);
      createStore();
    }
  }

  @Test
  void damageThatAnIdleStoreFindsInTheBackgroundIsReported() throws IOException {
    int reportCount = 0;
    for (String name : directory.listFiles()) {
      for (long offset = 0; offset < directory.openFile(name).getSize(); offset += 101) {
        flipBit(name, offset);
        StoreFixture reopened = new StoreFixture();
        List<CorruptDataException> reports = new ArrayList<>();
        reopened.environment.openStore(directory).setCorruptionListener(reports::add);
        reopened.runTasks();
        assertThat(reports).allSatisfy(report -> assertThat(report).hasMessageContaining(name));
        reportCount += reports.size();
        createStore();
      }
    }
    assertThat(reportCount).isPositive();
  }

  @Test
  void unreadableManifestIsCorruption() {
    directory.setUnreadableOffset(StoreFiles.MANIFEST_NAME, 0);
    assertThatThrownBy(() -> verifyFiles(store))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("manifest: Input/output error");
    assertThat(new StoreFixture().environment.openStore(directory).getAppliedIndex()).isZero();
    assertThat(directory.listFiles()).contains("corrupt-1.manifest");
  }

  @Test
  void onlyReplicaOpensAfterATransientReadError() {
    for (String name : directory.listFiles()) {
      directory.setUnreadableOffset(name, 0);
      assertThatThrownBy(() -> new StoreFixture().environment.openStore(directory, false))
          .hasMessageContaining(name);
      directory.setUnreadableOffset(name, -1);
      assertThat(assertConsistent(new StoreFixture().environment.openStore(directory, false)))
          .isEqualTo(LAST_INDEX);
    }
  }

  @Test
  void scrubFindsDamageUnderCachedBlocks() {
    for (String name : directory.listFiles()) {
      directory.cacheFile(name);
      directory.setUnreadableOffset(name, 0);
      assertThat(assertConsistent(store)).isEqualTo(LAST_INDEX);
      assertThatThrownBy(() -> verifyFiles(store))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining(name);
      directory.setUnreadableOffset(name, -1);
    }
  }

  @Test
  void deletedRunsDoNotReturnAfterAPowerLoss() {
    for (int seed = 0; seed < 10; seed++) {
      store.deleteState();
      directory.losePower(new SplittableRandom(seed));
      assertThat(directory.listFiles()).containsExactly(StoreFiles.MANIFEST_NAME);
      createStore();
    }
  }

  @Test
  void mergeReportsDamageToTheNextWrite() throws IOException {
    HistoryStore peer = store;
    createStore();
    for (String name : directory.listFiles()) {
      if (name.endsWith(".records.run")) {
        flipBit(name, 40);
      }
    }

    assertThatThrownBy(() -> fixture.applyEntries(store, 500))
        .isInstanceOf(CorruptDataException.class);

    startTransfer(peer, store).commitImport();
    fixture.applyEntries(store, 200);
    assertThat(assertConsistent(store)).isEqualTo(200);
    assertThat(fixture.fatalErrors).isEmpty();
  }

  @Test
  void damagedOrIncompleteTransferIsRefused() {
    List<byte[]> chunks;
    try (StateExport export = store.exportState()) {
      chunks = Stream.generate(export::readChunk).takeWhile(Objects::nonNull).toList();
    }
    for (int index = 0; index < chunks.size(); index++) {
      List<byte[]> incomplete = new ArrayList<>(chunks);
      byte[] damaged = incomplete.remove(index).clone();
      assertImportFails(incomplete);
      damaged[damaged.length - 1] ^= 1;
      incomplete.add(index, damaged);
      assertImportFails(incomplete);
    }
  }

  @Test
  void unknownManifestVersionIsRefusedAndKept() {
    new ChecksummedFile(directory, StoreFiles.MANIFEST_NAME, 2).saveContent(new byte[1]);
    assertVersionRefused();
  }

  @Test
  void unknownRunVersionIsRefusedAndKept() throws IOException {
    RunFile run = ((RunStore) store).files.getManifest().runs().records[0];
    byte[] header = new byte[RunFile.HEADER_FRAME_BYTES];
    Bytes.putInt(header, Frames.HEADER_BYTES, 2);
    Frames.writeHeader(header, header.length, 0, run.info.salt(), 0);
    directory.openFile(run.fileNumber + ".records.run").writeBytes(ByteBuffer.wrap(header), 0);
    assertVersionRefused();
  }

  @Test
  void unknownTransferVersionIsRefused() {
    assertThatThrownBy(() -> store.importState(1, ByteString.EMPTY).writeChunk(new byte[] {2, 1}))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("expected version 1, found 2");
  }

  private void assertImportFails(List<byte[]> chunks) {
    List<String> names = directory.listFiles();
    StateImport stateImport = store.importState(LAST_INDEX + 1, ByteString.EMPTY);
    assertThatThrownBy(() -> importChunks(stateImport, chunks))
        .isInstanceOf(CorruptDataException.class);
    stateImport.abortImport();
    assertThat(assertConsistent(store)).isEqualTo(LAST_INDEX);
    assertThat(directory.listFiles()).isEqualTo(names);
  }

  private void assertVersionRefused() {
    List<String> names = directory.listFiles();
    assertThatThrownBy(() -> fixture.environment.openStore(directory))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("expected version 1, found 2");
    assertThat(directory.listFiles()).isEqualTo(names);
  }

  private void flipBit(String name, long offset) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(1);
    directory.openFile(name).readBytes(content, offset);
    content.put(0, (byte) (content.get(0) ^ (1 << (offset % Byte.SIZE))));
    directory.openFile(name).writeBytes(content.clear(), offset);
  }

  private static void importChunks(StateImport stateImport, List<byte[]> chunks) {
    chunks.forEach(stateImport::writeChunk);
    stateImport.commitImport();
  }

  private static HistoryStore openEmptyStore() {
    return new StoreFixture().environment.openStore(new PowerLossDirectory());
  }
}
