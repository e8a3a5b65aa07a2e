package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.wal.LogFile;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Large merges divide records by slot, which bounds purges and splits. Scrubs follow the slots too.
 */
class DividedRunsTest {
  private static final int STREAM_COUNT = 256;
  private static final int RECORD_COUNT = 16 * STREAM_COUNT;
  private static final int PART_SLOT_COUNT = Slots.COUNT / 4;
  private static final StoreOptions OPTIONS =
      new StoreOptions(64 << 10, 64 << 10, 8 << 10, /* blockBytes= */ 64, /* recordFanIn= */ 4);

  private final StoreFixture fixture = new StoreFixture(OPTIONS);
  private final PowerLossDirectory directory = new PowerLossDirectory();
  private final HistoryStore store = createStore(fixture, directory);
  private final long storedBytes = store.estimateStoredBytes();
  private final long initialMergedBytes = fixture.environment.getStatistics().mergedBytes();

  @Test
  void purgeOfALongLivedStreamRewritesASmallPartOfTheStore() {
    HistoryTransaction transaction = store.beginTransaction();
    transaction.deleteStream(getStream(1), ByteString.EMPTY);
    transaction.commit(RECORD_COUNT + 1, ByteString.EMPTY);

    while (fixture.environment.advancePurge(store, 1, 1).phase() != PurgeProgress.Phase.COMPLETE) {
      fixture.runTasks();
    }

    assertThat(getMergedBytes()).isBetween(1L, storedBytes / 4);
    byte[] deletedKey = RunKeys.createKey(RunKeys.STREAM_TABLE, getStream(1).toBytes());
    for (RunFile run : listRuns(RunKind.RECORDS)) {
      for (Cursor chunk = new RunCursor(run); chunk.advanceEntry(); ) {
        assertThat(ChunkReader.hasStreamKey(chunk, deletedKey)).isFalse();
      }
    }
    assertRecords(stream -> !stream.equals(getStream(1)));
  }

  @Test
  void splitDropsMostRunsOfTheOtherHalfWithoutRewritingItsOwn() {
    SlotRange half = Slots.createRange(0, Slots.COUNT / 2);
    HistoryTransaction transaction = store.beginTransaction();
    transaction.restrictSlots(half);
    transaction.commit(RECORD_COUNT + 1, ByteString.EMPTY);
    assertThat(store.estimateStoredBytes()).isBetween(storedBytes * 4 / 10, storedBytes * 6 / 10);

    fixture.runTasks();

    assertThat(getMergedBytes()).isLessThan(storedBytes / 6);
    assertThat(listRuns(RunKind.RECORDS))
        .allMatch(run -> Slots.containsRange(half, run.info.slots()));
    assertRecords(stream -> Slots.containsSlot(half, stream.getSlot()));
  }

  @Test
  void partsOfAScrubAgreeBetweenReplicasAndReadTheStoreAboutOnce() {
    StoreFixture otherFixture = new StoreFixture();
    HistoryStore other = createStore(otherFixture, new PowerLossDirectory());
    AtomicLong readBytes = new AtomicLong();

    List<ByteString> hashes = scrubParts(store, readBytes::addAndGet);

    assertThat(hashes).doesNotHaveDuplicates().isEqualTo(scrubParts(other, _ -> {}));
    assertThat(readBytes.get()).isBetween(storedBytes, storedBytes * 3 / 2);
  }

  @Test
  void somePartOfAScrubFindsDamageAtAnyOffset() {
    SplittableRandom random = new SplittableRandom(1);
    for (RunFile run : ((RunStore) store).files.getManifest().runs().all) {
      String name = run.fileNumber + "." + run.info.kind().getExtension() + ".run";
      long sizeBytes = run.info.sizeBytes();
      long lastFilterOffset = sizeBytes - run.info.summaryBytes() - 1;
      for (long offset : List.of(0L, random.nextLong(sizeBytes), lastFilterOffset, sizeBytes - 1)) {
        flipBit(name, offset);
        assertThatThrownBy(() -> scrubParts(store, _ -> {}), "%s at byte %d", name, offset)
            .isInstanceOf(CorruptDataException.class);
        flipBit(name, offset);
      }
    }
  }

  private void flipBit(String name, long offset) {
    try (LogFile file = directory.openFile(name)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      file.readBytes(buffer, offset);
      file.writeBytes(buffer.put(0, (byte) (buffer.get(0) ^ 1)).clear(), offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<ByteString> scrubParts(HistoryStore scrubbed, LongConsumer throttle) {
    List<ByteString> hashes = new ArrayList<>();
    try (HistoryView view = scrubbed.openView()) {
      for (int slot = 0; slot < Slots.COUNT; slot += PART_SLOT_COUNT) {
        hashes.add(view.scrubSlots(Slots.createRange(slot, slot + PART_SLOT_COUNT), throttle));
      }
    }
    return hashes;
  }

  private void assertRecords(Predicate<StreamKey> filter) {
    try (HistoryView view = store.openView()) {
      int expectedCount = 0;
      for (long index = 1; index <= RECORD_COUNT; index++) {
        if (filter.test(getStream(index))) {
          expectedCount++;
          assertThat(view.findRecord(getStream(index), "request-" + index))
              .isEqualTo(createRecord(index));
        }
      }
      List<StreamChange> changes = new ArrayList<>();
      view.scanChanges(
          SubscriptionCursor.newBuilder().setSlots(Slots.ALL).build(),
          RECORD_COUNT,
          _ -> true,
          changes::add);
      assertThat(changes).hasSize(expectedCount);
    }
    assertThat(fixture.fatalErrors).isEmpty();
  }

  private List<RunFile> listRuns(RunKind kind) {
    return ((RunStore) store).files.getManifest().runs().getRuns(kind);
  }

  private long getMergedBytes() {
    return fixture.environment.getStatistics().mergedBytes() - initialMergedBytes;
  }

  private static HistoryStore createStore(StoreFixture owner, PowerLossDirectory files) {
    HistoryStore created = owner.environment.openStore(files);
    for (long index = 1; index <= RECORD_COUNT; index++) {
      HistoryTransaction transaction = created.beginTransaction();
      transaction.appendRecord(getStream(index), createRecord(index));
      transaction.putStreamState(getStream(index), Keys.encodeLong(index));
      transaction.commit(index, ByteString.EMPTY);
      owner.runTasks();
    }
    created.requestFlush();
    owner.runTasks();
    return created;
  }

  private static StreamKey getStream(long index) {
    return new StreamKey("order/" + (index - 1) % STREAM_COUNT);
  }

  private static StreamRecord createRecord(long index) {
    byte[] content = new byte[400];
    new SplittableRandom(index).nextBytes(content);
    return StreamRecord.newBuilder()
        .setPosition((index - 1) / STREAM_COUNT)
        .setLogIndex(index)
        .setRequestId("request-" + index)
        .setDigest(ByteString.copyFrom(content))
        .build();
  }
}
