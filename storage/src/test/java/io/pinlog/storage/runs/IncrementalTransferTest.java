package io.pinlog.storage.runs;

import static io.pinlog.storage.runs.StoreFixture.assertConsistent;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import io.pinlog.core.replica.TransferRefusedException;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalTransferTest {
  private static final SlotRange LOWER_HALF = Slots.createRange(0, Slots.COUNT / 2);

  private final SplittableRandom random = new SplittableRandom(1);
  private StoreFixture fixture = new StoreFixture();
  private PowerLossDirectory directory = new PowerLossDirectory();
  private HistoryStore target = fixture.environment.openStore(directory);
  private long sentBytes;

  @Test
  void returningReplicaReceivesLittleMoreThanItMissedAlsoFromTwoLeaders() {
    HistoryStore first = createSource(2_400, 3);
    HistoryStore second = createSource(2_400, 5);
    transferState(first, Integer.MAX_VALUE);
    long fullBytes = sentBytes;
    target.deleteState();
    fixture.applyEntries(target, 1_800);

    sentBytes = 0;
    assertThat(transferState(first, 20)).isFalse();
    long interruptedBytes = sentBytes;
    assertThat(transferState(second, Integer.MAX_VALUE)).isTrue();

    assertThat(interruptedBytes).isGreaterThan(fullBytes / 16);
    assertThat(sentBytes).isLessThan(fullBytes * 3 / 10);
    assertEqualState(second);
  }

  @Test
  void unchangedStateEntriesCostAHashEach() {
    StoreFixture owner = createFixture(3);
    HistoryStore source = owner.environment.openStore(new PowerLossDirectory());
    writeValues(owner, source, 1_000);
    transferState(source, Integer.MAX_VALUE);
    long fullBytes = sentBytes;
    writeValues(owner, source, 1_020);

    sentBytes = 0;
    transferState(source, Integer.MAX_VALUE);

    assertThat(sentBytes).isLessThan(fullBytes / 5);
    assertThat(computeHash(target)).isEqualTo(computeHash(source));
  }

  @Test
  void receiverWithOtherStateEntriesAsksForAllOfThem() {
    StoreFixture owner = createFixture(3);
    HistoryStore source = owner.environment.openStore(new PowerLossDirectory());
    writeValues(owner, source, 1_010);
    writeValues(fixture, target, 1_000);
    StateImport stateImport = openImport(source, true);

    assertThatThrownBy(() -> copyChunks(source, stateImport, Integer.MAX_VALUE))
        .isInstanceOf(TransferRefusedException.class)
        .hasMessageContaining("is missing");
    stateImport.abortImport();
    transferState(source, Integer.MAX_VALUE);

    assertThat(computeHash(target)).isEqualTo(computeHash(source));
  }

  @Test
  void emptyReplicaResumesAfterARestart() {
    HistoryStore source = createSource(2_000, 3);
    transferState(source, Integer.MAX_VALUE);
    long fullBytes = sentBytes;
    target.deleteState();

    sentBytes = 0;
    int restartCount = 0;
    for (; !transferState(source, 12); restartCount++) {
      restartTarget();
    }

    assertThat(restartCount).isGreaterThan(3);
    assertThat(sentBytes).isLessThan(fullBytes * 11 / 10);
    assertEqualState(source);
  }

  /** Senders with different runs delete streams and split, and the receiver is interrupted. */
  @Test
  void anySequenceOfSendersYieldsTheLastOnesState() {
    for (int seed = 0; seed < 40; seed++) {
      target.deleteState();
      List<StoreFixture> fixtures = List.of(createFixture(3), createFixture(4));
      List<HistoryStore> sources =
          fixtures.stream()
              .map(owner -> owner.environment.openStore(new PowerLossDirectory()))
              .toList();
      int baseIndex = random.nextInt(3) * random.nextInt(200);
      applyMixedEntries(fixture, target, baseIndex);
      long[] indexes = {baseIndex + 1, baseIndex + 1};
      int sender;
      do {
        sender = random.nextInt(2);
        indexes[sender] += random.nextInt(200);
        applyMixedEntries(fixtures.get(sender), sources.get(sender), indexes[sender]);
        if (random.nextInt(4) == 0) {
          restartTarget();
        }
      } while (!tryTransfer(sources.get(sender), random.nextInt(60)));

      assertThat(computeHash(target))
          .as("seed %d", seed)
          .isEqualTo(computeHash(sources.get(sender)));
      fixture.runTasks();
      restartTarget();
      assertThat(computeHash(target))
          .as("seed %d", seed)
          .isEqualTo(computeHash(sources.get(sender)));
      assertEqualRequests(sources.get(sender));
      assertNoUnusedFiles();
    }
  }

  @Test
  void powerFailureAtAnyOperationLeavesEitherStateAndAResumableTransfer() {
    HistoryStore source = createSource(160, 3);
    for (int attempt = 0; ; attempt++) {
      directory = new PowerLossDirectory();
      restartTarget();
      fixture.applyEntries(target, 40);
      target.requestFlush();
      fixture.runTasks();
      directory.operationsUntilFailure = attempt / 2;
      try {
        transferState(source, 3);
        transferState(source, Integer.MAX_VALUE);
      } catch (UncheckedIOException e) {
        assertThat(e).hasRootCauseMessage("Injected failure");
      }
      boolean failed = directory.operationsUntilFailure < 0;
      directory.operationsUntilFailure = -1;
      restartTarget();

      assertThat(assertConsistent(target)).isIn(failed ? 40L : 160L, 160L);
      transferState(source, Integer.MAX_VALUE);
      assertEqualState(source);
      if (!failed) {
        assertThat(attempt).isGreaterThan(40);
        return;
      }
    }
  }

  @Test
  void damagedChunkEndsTheImportWithoutHarmingTheState() {
    HistoryStore source = createSource(300, 3);
    fixture.applyEntries(target, 100);
    StateImport stateImport = openImport(source, true);
    try (StateExport export = openExport(source, stateImport)) {
      stateImport.writeChunk(requireNonNull(export.readChunk()));
      byte[] chunk = requireNonNull(export.readChunk());
      chunk[chunk.length / 2] ^= 1;
      assertThatThrownBy(() -> stateImport.writeChunk(chunk))
          .isInstanceOf(TransferRefusedException.class);
    }
    stateImport.abortImport();

    assertThat(assertConsistent(target)).isEqualTo(100);
    transferState(source, Integer.MAX_VALUE);
    assertEqualState(source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"staged", ".records.run"})
  void damagedStagedFilesAreReceivedAgain(String suffix) throws IOException {
    HistoryStore source = createSource(300, 3);
    transferState(source, 5);
    String name =
        directory.listFiles().stream()
            .filter(file -> file.endsWith(suffix))
            .findFirst()
            .orElseThrow();
    directory.setUnreadableOffset(name, 0);
    restartTarget();

    transferState(source, Integer.MAX_VALUE);

    assertEqualState(source);
  }

  @Test
  void rejectedRecordsAreNeverKept() {
    HistoryStore source = createSource(300, 3);
    applyMixedEntries(fixture, target, 100);
    StateImport stateImport = openImport(source, true);
    copyChunks(source, stateImport, Integer.MAX_VALUE);
    target.rejectState();

    assertThatThrownBy(stateImport::commitImport).isInstanceOf(CorruptDataException.class);
    stateImport.abortImport();
    transferState(source, Integer.MAX_VALUE);

    assertThat(computeHash(target)).isEqualTo(computeHash(source));
  }

  @Test
  void senderWithoutOrderedRecordsReplacesAllRecords() {
    HistoryStore source = createSource(300, 3);
    applyMixedEntries(fixture, target, 100);
    StateImport stateImport = openImport(source, true);
    try (StateExport export = source.exportState()) {
      export.resumeFrom(new byte[0]);
      for (byte[] chunk = export.readChunk(); chunk != null; chunk = export.readChunk()) {
        stateImport.writeChunk(chunk);
      }
    }
    stateImport.commitImport();

    assertEqualState(source);
  }

  @Test
  void nodeAdmitsOnlyTheImportsThatFitTogether() {
    HistoryStore source = createSource(3_000, 3);
    PowerLossDirectory otherDirectory = new PowerLossDirectory();
    HistoryStore other = fixture.environment.openStore(otherDirectory);
    long sizeBytes = RunFile.sumSizes(((RunStore) source).files.getManifest().runs().all);
    directory.usableBytes = (512 << 10) + 2 * sizeBytes;
    otherDirectory.usableBytes = directory.usableBytes;
    StateImport first = other.resumeImport(3_000, source.getDescriptor(), true);
    copyChunks(source, first, 1);

    StateImport second = openImport(source, true);
    assertThatThrownBy(() -> copyChunks(source, second, 1))
        .isInstanceOf(TransferRefusedException.class)
        .hasMessageContaining("free space");
    second.abortImport();
    first.abortImport();

    assertThat(transferState(source, Integer.MAX_VALUE)).isTrue();
  }

  @Test
  void continuingFromTheLogDeletesTheStagedRuns() {
    fixture.applyEntries(target, 50);
    transferState(createSource(300, 3), 5);
    assertThat(directory.listFiles()).contains("staged");

    fixture.applyEntries(target, 51);

    assertNoUnusedFiles();
  }

  private boolean tryTransfer(HistoryStore source, int maxChunkCount) {
    StateImport stateImport = openImport(source, random.nextInt(8) > 0);
    return finishImport(stateImport, copyChunks(source, stateImport, maxChunkCount));
  }

  /** Returns false if it aborted the import after {@code maxChunkCount} chunks. */
  private boolean transferState(HistoryStore source, int maxChunkCount) {
    StateImport stateImport = openImport(source, true);
    return finishImport(stateImport, copyChunks(source, stateImport, maxChunkCount));
  }

  private static boolean finishImport(StateImport stateImport, boolean complete) {
    if (complete) {
      stateImport.commitImport();
    } else {
      stateImport.abortImport();
    }
    return complete;
  }

  private StateImport openImport(HistoryStore source, boolean keepsRecords) {
    return target.resumeImport(source.getAppliedIndex(), source.getDescriptor(), keepsRecords);
  }

  private static StateExport openExport(HistoryStore source, StateImport stateImport) {
    StateExport export = source.exportState();
    export.resumeFrom(requireNonNull(stateImport.getResumePoint()));
    return export;
  }

  private boolean copyChunks(HistoryStore source, StateImport stateImport, int maxChunkCount) {
    try (StateExport export = openExport(source, stateImport)) {
      for (int count = 0; count < maxChunkCount; count++) {
        byte[] chunk = export.readChunk();
        if (chunk == null) {
          return true;
        }
        sentBytes += chunk.length;
        stateImport.writeChunk(chunk);
      }
      return false;
    }
  }

  private void restartTarget() {
    directory.losePower(random);
    fixture = new StoreFixture();
    target = fixture.environment.openStore(directory);
  }

  private void assertEqualState(HistoryStore source) {
    fixture.runTasks();
    assertThat(assertConsistent(target)).isEqualTo(source.getAppliedIndex());
    assertThat(computeHash(target)).isEqualTo(computeHash(source));
    assertNoUnusedFiles();
  }

  private void assertEqualRequests(HistoryStore source) {
    try (HistoryView expected = source.openView();
        HistoryView found = target.openView()) {
      for (long index = 1; index <= source.getAppliedIndex(); index++) {
        StreamKey stream = getMixedStream(index);
        if (Slots.containsSlot(expected.getSlots(), stream.getSlot())) {
          assertThat(found.findRecord(stream, "r" + index))
              .isEqualTo(expected.findRecord(stream, "r" + index));
        }
      }
    }
  }

  private void assertNoUnusedFiles() {
    assertThat(directory.listFiles())
        .doesNotContain("staged", "staged.tmp")
        .filteredOn(name -> name.endsWith(".run"))
        .hasSameSizeAs(((RunStore) target).files.getManifest().runs().all);
    assertThat(fixture.fatalErrors).isEmpty();
  }

  private static ByteString computeHash(HistoryStore store) {
    try (HistoryView view = store.openView()) {
      view.verifyFiles(_ -> {});
      return view.computeHash(_ -> {});
    }
  }

  private static StoreFixture createFixture(int recordFanIn) {
    return new StoreFixture(
        new StoreOptions(recordFanIn * (6L << 10), 8 << 10, 2 << 10, 32, recordFanIn));
  }

  private static HistoryStore createSource(long lastIndex, int recordFanIn) {
    StoreFixture owner = createFixture(recordFanIn);
    HistoryStore source = owner.environment.openStore(new PowerLossDirectory());
    owner.applyEntries(source, lastIndex);
    return source;
  }

  /** Each entry writes a random value, and every fifth deletes a random earlier one. */
  private void writeValues(StoreFixture owner, HistoryStore store, long lastIndex) {
    for (long index = store.getAppliedIndex() + 1; index <= lastIndex; index++) {
      byte[] value = new byte[200];
      random.nextBytes(value);
      HistoryTransaction transaction = store.beginTransaction();
      transaction.putValue(StoreFixture.TABLE, Keys.encodeLong(index), ByteString.copyFrom(value));
      if (index % 5 == 0) {
        transaction.deleteValue(StoreFixture.TABLE, Keys.encodeLong(random.nextLong(index)));
      }
      transaction.commit(index, Keys.encodeLong(index));
      owner.runTasks();
    }
  }

  /** Five streams at a time take 20 entries each. The last entry of every other deletes it. */
  private static StreamKey getMixedStream(long index) {
    return new StreamKey("order/" + (index - 1) / 100 + "-" + (index - 1) % 5);
  }

  private void applyMixedEntries(StoreFixture owner, HistoryStore store, long lastIndex) {
    for (long index = store.getAppliedIndex() + 1; index <= lastIndex; index++) {
      HistoryTransaction transaction = store.beginTransaction();
      StreamKey stream = getMixedStream(index);
      long step = (index - 1) % 100 / 5;
      if (index > 500 && !Slots.containsSlot(LOWER_HALF, stream.getSlot())) {
        transaction.restrictSlots(LOWER_HALF);
      } else if (step == 19 && index % 2 == 0) {
        transaction.deleteStream(stream, ByteString.EMPTY);
      } else {
        for (int offset = 0; offset < 2; offset++) {
          transaction.appendRecord(
              stream,
              StoreFixture.createRecord(index).toBuilder()
                  .setPosition(2 * step + offset)
                  .setRequestId(offset == 0 ? "r" + index : "")
                  .build());
        }
        transaction.putStreamState(stream, Keys.encodeLong(index));
      }
      transaction.commit(index, Keys.encodeLong(index));
      owner.runRandomTask(random);
    }
  }
}
