package io.pinlog.storage.runs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.Tombstones;
import io.pinlog.core.replica.StateImport;
import io.pinlog.storage.runs.PurgeProgress.Phase;
import io.pinlog.storage.runs.file.Frames;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The space and the bytes of deleted streams. The differential test covers their reads. */
class RunStoreDeletionTest {
  private static final StoreOptions OPTIONS =
      new StoreOptions(256 << 10, 64 << 10, 8 << 10, /* blockBytes= */ 256, /* recordFanIn= */ 8);
  private static final Table SNAPSHOTS = Table.SNAPSHOTS;
  private static final int RECORDS_PER_STREAM = 6;
  private static final ByteString TOMBSTONE = ByteString.copyFrom(new byte[12]);

  private PowerLossDirectory directory;
  private StoreFixture fixture;
  private HistoryStore store;

  @Test
  void sizeLevelsOffWithBoundedRewritesAndEndsAtTheTombstones() {
    openStore(OPTIONS);
    int liveCount = 300;
    int streamCount = 15 * liveCount;
    createStreams(0, liveCount);
    long liveBytes = getStatistics().storedBytes();
    for (int number = liveCount; number < streamCount; number++) {
      createStreams(number, number + 1);
      deleteStream(number - liveCount);
      assertThat(getStatistics().storedBytes()).isLessThan(liveBytes * 5 / 2 + 64L * number);
    }
    assertThat(getStatistics().mergedBytes()).isLessThan(5 * getStatistics().flushedBytes());
    assertThat(countDeletedStreams(store, streamCount)).isEqualTo(streamCount - liveCount);

    // No later write and no request starts a flush.
    IntStream.range(streamCount - liveCount, streamCount).forEach(this::deleteStream);
    fixture.runTasks();
    assertThat(getStatistics().storedBytes()).isLessThan(64L * streamCount);
    assertThat(directory.listFiles())
        .noneMatch(name -> name.contains("records") || name.contains("requests"));
  }

  @Test
  void largestTombstoneTakesAtMost64Bytes() {
    openStore(StoreOptions.createForHeap(64 << 20));
    int streamCount = 5000;
    commitWrites(
        transaction ->
            IntStream.range(0, streamCount)
                .forEach(
                    number ->
                        transaction.deleteStream(
                            getStream(number),
                            ByteString.copyFrom(new byte[Tombstones.MAX_VALUE_BYTES]))));
    fixture.runTasks();
    assertThat(getStatistics().storedBytes()).isBetween(32L * streamCount, 64L * streamCount);
  }

  @Test
  void reclaimsARunThatIsLargerThanTheFreeSpaceAfterARestart() {
    openStore(OPTIONS);
    createStreams(0, 3000);
    IntStream.range(0, 2950).forEach(this::deleteStream);
    store.close();
    fixture = new StoreFixture(OPTIONS);
    store = fixture.environment.openStore(directory);
    long storedBytes = getStatistics().storedBytes();
    directory.usableBytes = storedBytes / 10;

    fixture.runTasks();

    assertThat(getStatistics().storedBytes()).isLessThan(storedBytes / 10);
    assertThat(countDeletedStreams(store, 3000)).isEqualTo(2950);
  }

  @Test
  void estimatesTheSizeOfEachStreamType() {
    openStore(OPTIONS);
    createStreams(0, 2000);
    long recordBytes =
        RunFile.sumSizes(((RunStore) store).files.getManifest().runs().getRuns(RunKind.RECORDS));
    Map<String, Long> estimates = fixture.environment.estimateBytesByType();
    assertThat(estimates).containsOnlyKeys("claim", "order");
    assertThat(estimates.get("claim")).isCloseTo(recordBytes / 4, withinPercentage(25));
    assertThat(estimates.get("order")).isCloseTo(recordBytes / 4 * 3, withinPercentage(10));
  }

  /** The purge starts while earlier flushes and merges are pending, or halfway done. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void purgeErasesDeletedStreamsAndTheOtherHalfOfASplit(long seed) throws IOException {
    openStore(StoreFixture.OPTIONS);
    SplittableRandom random = new SplittableRandom(seed);
    int roundCount = 12;
    int roundSize = 20;
    for (int round = 1; round <= roundCount; round++) {
      for (int number = (round - 1) * roundSize; number < round * roundSize; number++) {
        createStream(number);
        fixture.runRandomTask(random);
      }
      int deletedNumber = random.nextInt(round) * roundSize + round;
      assertThat(readRunContents()).contains(getSecret(deletedNumber));
      deleteStream(deletedNumber);
      purgeStore(round, random);
      assertThat(readRunContents()).doesNotContain(getSecret(deletedNumber));
    }
    assertThat(countDeletedStreams(store, roundCount * roundSize)).isEqualTo(roundCount);

    commitWrites(
        transaction -> transaction.restrictSlots(Slots.createRange(0, getStream(0).getSlot())));
    assertThat(readRunContents()).contains(getSecret(0));
    purgeStore(roundCount + 1, random);
    assertThat(readRunContents()).doesNotContain(getSecret(0));
  }

  @Test
  void purgeWaitsForItsIndexAndForTransfersAndRestartsAfterAnImport() throws IOException {
    openStore(OPTIONS);
    createStreams(0, 100);
    deleteStream(7);
    assertThat(fixture.environment.advancePurge(store, 1, store.getAppliedIndex() + 1).phase())
        .isEqualTo(Phase.CATCHING_UP);
    StateImport unpurgedCopy = StoreFixture.startTransfer(store, store);
    fixture.environment.advancePurge(store, 1, 1);
    fixture.runTasks();
    assertThat(fixture.environment.advancePurge(store, 1, 1).phase()).isEqualTo(Phase.TRANSFERRING);

    unpurgedCopy.commitImport();
    assertThat(readRunContents()).contains(getSecret(7));
    purgeStore(1, new SplittableRandom(1));
    assertThat(readRunContents()).doesNotContain(getSecret(7));
  }

  @Test
  void purgeReportsALackOfSpaceAndContinuesAfterIt() {
    openStore(OPTIONS);
    createStreams(0, 100);
    deleteStream(7);
    directory.usableBytes = 1;
    fixture.environment.advancePurge(store, 1, 1);
    fixture.runTasks();
    assertThat(fixture.environment.advancePurge(store, 1, 1).phase()).isEqualTo(Phase.OUT_OF_SPACE);

    directory.usableBytes = Long.MAX_VALUE;
    purgeStore(1, new SplittableRandom(1));
  }

  @Test
  void powerLossAtEachOperationLeavesEveryStreamWholeOrDeleted() {
    SplittableRandom random = new SplittableRandom(1);
    int streamCount = 12;
    boolean failed = true;
    for (int operationCount = 0; failed; operationCount++) {
      openStore(StoreFixture.OPTIONS);
      createStreams(0, streamCount);
      store.requestFlush();
      fixture.runTasks();
      directory.operationsUntilFailure = operationCount;
      // Each merge runs while a later deletion is not durable.
      for (int number = 0; number < streamCount && fixture.fatalErrors.isEmpty(); number++) {
        store.requestFlush();
        deleteStream(number);
        fixture.runUndelayedTasks();
      }
      failed = directory.operationsUntilFailure < 0;
      assertThat(failed || operationCount > 100).isTrue();
      long durableIndex = store.getDurableIndex();
      directory.operationsUntilFailure = -1;
      directory.losePower(random);

      fixture = new StoreFixture();
      store = fixture.environment.openStore(directory);
      fixture.runTasks();
      assertThat(store.getAppliedIndex()).isGreaterThanOrEqualTo(durableIndex);
      assertThat(countDeletedStreams(store, streamCount))
          .isEqualTo(store.getAppliedIndex() - streamCount);
      IntStream.range(0, streamCount).forEach(this::deleteStream);
      fixture.runTasks();
      assertThat(directory.listFiles())
          .noneMatch(name -> name.contains("records") || name.contains("requests"));
    }
  }

  private void openStore(StoreOptions options) {
    directory = new PowerLossDirectory();
    fixture = new StoreFixture(options);
    store = fixture.environment.openStore(directory);
  }

  private void createStreams(int startNumber, int endNumber) {
    for (int number = startNumber; number < endNumber; number++) {
      createStream(number);
      fixture.runUndelayedTasks();
    }
  }

  private void createStream(int number) {
    StreamKey stream = getStream(number);
    ByteString secret = ByteString.copyFromUtf8(getSecret(number));
    commitWrites(
        transaction -> {
          createRecords(number).forEach(record -> transaction.appendRecord(stream, record));
          transaction.putStreamState(stream, secret);
          transaction.putValue(SNAPSHOTS, stream.startKey().addInt(1).build(), secret);
        });
  }

  private void deleteStream(int number) {
    commitWrites(
        transaction -> {
          transaction.deletePrefix(SNAPSHOTS, getStream(number).toBytes());
          transaction.deleteStream(getStream(number), TOMBSTONE);
        });
  }

  private void commitWrites(Consumer<HistoryTransaction> writer) {
    HistoryTransaction transaction = store.beginTransaction();
    writer.accept(transaction);
    transaction.commit(store.getAppliedIndex() + 1, ByteString.EMPTY);
  }

  private void purgeStore(long purgeNumber, SplittableRandom random) {
    for (int taskCount = 0;
        fixture.environment.advancePurge(store, purgeNumber, 1).phase() != Phase.COMPLETE;
        taskCount++) {
      assertThat(taskCount).isLessThan(10_000);
      fixture.runRandomTask(random);
    }
    assertThat(fixture.fatalErrors).isEmpty();
  }

  /** Returns the decompressed frames of every run file, finished or not. */
  private String readRunContents() throws IOException {
    StringBuilder contents = new StringBuilder();
    for (String name :
        directory.listFiles().stream().filter(file -> file.endsWith(".run")).toList()) {
      ByteBuffer frames = ByteBuffer.allocate((int) directory.openFile(name).getSize());
      directory.openFile(name).readBytes(frames, 0);
      frames.flip();
      while (frames.hasRemaining()) {
        byte[] content = new byte[frames.position(frames.position() + Integer.BYTES).getInt()];
        int rawLength = frames.getInt();
        frames.get(content);
        contents.append(
            new String(
                rawLength == 0
                    ? content
                    : Frames.LZ4.safeDecompressor().decompress(content, rawLength),
                ISO_8859_1));
      }
    }
    return contents.toString();
  }

  private StoreStatistics getStatistics() {
    return fixture.environment.getStatistics();
  }

  /** Checks that each stream is either whole or deleted. */
  private static long countDeletedStreams(HistoryStore checked, int streamCount) {
    long deletedCount = 0;
    try (HistoryView view = checked.openView()) {
      for (int number = 0; number < streamCount; number++) {
        StreamKey stream = getStream(number);
        boolean deleted = TOMBSTONE.equals(view.getTombstone(stream));
        deletedCount += deleted ? 1 : 0;
        assertThat(view.getStreamState(stream) == null).isEqualTo(deleted);
        for (StreamRecord record : createRecords(number)) {
          assertThat(view.findRecord(stream, record.getRequestId()))
              .isEqualTo(deleted ? null : record);
        }
      }
    }
    return deletedCount;
  }

  private static String getSecret(int number) {
    return "<secret " + number + ">";
  }

  /** The ID is longer than a tombstone may be. */
  private static StreamKey getStream(int number) {
    return new StreamKey(
        (number % 4 == 0 ? "claim/" : "order/") + getSecret(number) + "x".repeat(64));
  }

  private static List<StreamRecord> createRecords(int number) {
    SplittableRandom random = new SplittableRandom(number);
    byte[] noise = new byte[200];
    List<StreamRecord> records = new ArrayList<>();
    for (int position = 0; position < RECORDS_PER_STREAM; position++) {
      random.nextBytes(noise);
      records.add(
          StreamRecord.newBuilder()
              .setPosition(position)
              .setLogIndex(number + 1)
              .setRequestId("request-" + position)
              .setDigest(
                  ByteString.copyFrom(noise)
                      .concat(ByteString.copyFromUtf8(getSecret(number).repeat(10))))
              .build());
    }
    return records;
  }
}
