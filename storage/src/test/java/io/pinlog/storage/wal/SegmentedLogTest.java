package io.pinlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.RecoveredGroup;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.HardState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SegmentedLogTest {
  private static final LogOptions OPTIONS = new LogOptions(1024, 1024, 8192, true);
  private static final int GROUP_ID = 1;
  private static final int ENTRY_COUNT = 14;
  private static final String FIRST_SEGMENT = "0000000000000001.wal";

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path path;

  @Test
  void batchOfManyGroupsTakesOneSync() throws IOException {
    PowerLossDirectory directory = new PowerLossDirectory();
    SegmentedLog log =
        SegmentedLog.open(
            directory, LogOptions.createForRetention(1 << 24, true), Runnable::run, random);
    int initialSyncCount = directory.dataSyncCount;

    for (int groupId = 0; groupId < 100; groupId++) {
      log.resetLog(groupId, createCheckpoint(0));
      log.appendEntries(groupId, createEntries(1, 5));
    }
    log.syncWrites().join();

    assertThat(directory.dataSyncCount - initialSyncCount).isEqualTo(1);
  }

  @Test
  void purgeErasesCompactedEntriesFromRecycledAndRejectedFiles() throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    byte[] secret = createEntries(1, 1).getFirst().data();
    LogOptions options = new LogOptions(16 << 10, 16 << 10, 128 << 10, true);
    try (SegmentedLog log = SegmentedLog.open(directory, options, Runnable::run, random)) {
      log.resetLog(GROUP_ID, createCheckpoint(0));
      for (long index = 1; index <= 400; index++) {
        log.appendEntries(GROUP_ID, List.of(new Entry(index, 1, EntryType.COMMAND, secret)));
        log.syncWrites().join();
      }
      log.compactLog(GROUP_ID, createCheckpoint(390));
      log.syncWrites().join();
      Files.write(path.resolve(FIRST_SEGMENT + ".corrupt"), secret);
      assertThat(findFileExtensions(secret)).containsOnly("wal", "spare", "corrupt");

      log.getPurger().startPurge();
      log.appendEntries(GROUP_ID, createEntries(401, 402));
      log.syncWrites().join();
      assertThat(log.getPurger().advancePurge()).isFalse();
      assertThat(log.getCompactionTargets(Map.of())).containsEntry(GROUP_ID, 400L);
      log.compactLog(GROUP_ID, createCheckpoint(400));
      log.syncWrites().join();

      assertThat(log.getPurger().advancePurge()).isTrue();
      assertThat(findFileExtensions(secret)).isEmpty();
    }
    try (SegmentedLog log = openLog(directory)) {
      assertThat(log.readEntries(GROUP_ID, 401, 402, Integer.MAX_VALUE).join())
          .isEqualTo(createEntries(401, 402));
    }
  }

  @Test
  void everyFlippedBitIsDetectedOrHarmless() throws IOException {
    int detectedCount = 0;
    for (int position = 0; position < 3 * 1024; position++) {
      PowerLossDirectory directory = new PowerLossDirectory();
      writeEntries(directory).close();
      flipBit(directory, listSegments(directory).get(position / 1024), position % 1024);

      SegmentedLog log = openLog(directory);

      List<Entry> entries = readEntries(log);
      assertThat(entries)
          .as("position %d", position)
          .isEqualTo(createEntries(1, log.isCorruptionDetected() ? entries.size() : ENTRY_COUNT));
      detectedCount += log.isCorruptionDetected() ? 1 : 0;
      SegmentedLog reopened = openLog(directory);
      assertThat(reopened.isCorruptionDetected()).isFalse();
      assertThat(readEntries(reopened)).isEqualTo(entries);
    }
    assertThat(detectedCount).isGreaterThan(ENTRY_COUNT * 100);
  }

  @Test
  void unreadableSectorIsCorruptionUnlessItIsUnused() throws IOException {
    LogOptions soleVoterOptions = new LogOptions(1024, 1024, 8192, false);
    int unusedCount = 0;
    for (int position = 0; position < 3 * 1024; position += 64) {
      PowerLossDirectory directory = new PowerLossDirectory();
      writeEntries(directory);
      directory.setUnreadableOffset(listSegments(directory).get(position / 1024), position % 1024);
      boolean refused = false;
      try {
        SegmentedLog.open(directory, soleVoterOptions, Runnable::run, random).close();
        unusedCount++;
      } catch (CorruptDataException e) {
        assertThat(e).hasMessageContaining(listSegments(directory).get(position / 1024));
        refused = true;
      }

      SegmentedLog log = openLog(directory);
      List<Entry> entries = readEntries(log);
      assertThat(log.isCorruptionDetected()).as("position %d", position).isEqualTo(refused);
      assertThat(entries).isEqualTo(createEntries(1, refused ? entries.size() : ENTRY_COUNT));
      SegmentedLog reopened = openLog(directory);
      assertThat(reopened.isCorruptionDetected()).isFalse();
      assertThat(readEntries(reopened)).isEqualTo(entries);
    }
    assertThat(unusedCount).isBetween(3, 16);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void missingSegmentIsDetectedAndLeavesNoGap(int segmentIndex) throws IOException {
    PowerLossDirectory directory = new PowerLossDirectory();
    writeEntries(directory).close();
    directory.deleteFile(listSegments(directory).get(segmentIndex));

    SegmentedLog log = openLog(directory);

    assertThat(log.isCorruptionDetected()).isTrue();
    long lastIndex = log.getRecoveredGroups().get(GROUP_ID).log().getLastIndex();
    assertThat(readEntries(log))
        .hasSizeLessThan(ENTRY_COUNT)
        .isEqualTo(createEntries(1, lastIndex));
    assertThat(openLog(directory).isCorruptionDetected()).isFalse();
  }

  @Test
  void readOfACorruptEntryFailsWithItsIndex() throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    try (SegmentedLog log = writeEntries(directory)) {
      flipBit(directory, FIRST_SEGMENT, 350);

      assertThatThrownBy(() -> readEntries(log))
          .hasCauseInstanceOf(CorruptDataException.class)
          .hasMessageContaining("entry 2 of group 1");
      assertThat(log.readEntries(GROUP_ID, 3, ENTRY_COUNT, 1).join())
          .isEqualTo(createEntries(3, 3));
    }
  }

  @Test
  void scrubFindsWhatRecoveryWouldAndMakesARestartSafe() throws IOException {
    int detectedCount = 0;
    for (int position = 0; position < 3 * 1024; position++) {
      PowerLossDirectory directory = new PowerLossDirectory();
      SegmentedLog log = writeEntries(directory);
      assertThat(log.getScrubber().findCorruptSegments(_ -> {})).isEmpty();
      flipBit(directory, listSegments(directory).get(position / 1024), position % 1024);

      detectedCount += log.getScrubber().findCorruptSegments(_ -> {}).size();

      assertRestartKeepsEveryEntry(directory, log);
    }
    assertThat(detectedCount).isGreaterThan(ENTRY_COUNT * 100);
  }

  @Test
  void scrubFindsADeletedSegment() throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    SegmentedLog log = writeEntries(directory);
    directory.deleteFile(listSegments(directory).getLast());

    assertThat(log.getScrubber().findCorruptSegments(_ -> {})).hasSize(1);

    assertRestartKeepsEveryEntry(directory, log);
  }

  @Test
  void corruptionThatAReadFoundDoesNotCostLaterEntriesAtARestart() throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    SegmentedLog log = writeEntries(directory);
    flipBit(directory, FIRST_SEGMENT, 350);

    assertThatThrownBy(() -> readEntries(log)).hasCauseInstanceOf(CorruptDataException.class);

    assertRestartKeepsEveryEntry(directory, log);
  }

  @Test
  void idleGroupDoesNotPinSegmentsAndKeepsItsState() throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    HardState vote = new HardState(1, 2, 3);
    try (SegmentedLog log = writeEntries(directory)) {
      log.saveHardState(GROUP_ID, vote);
      log.resetLog(2, createCheckpoint(0));
      for (int index = 1; index <= 300; index++) {
        log.appendEntries(2, createEntries(index, index));
        log.getCompactionTargets(Map.of())
            .forEach((groupId, target) -> log.compactLog(groupId, createCheckpoint(target)));
        log.syncWrites().join();
      }
      assertThat(listSegments(directory)).hasSizeBetween(7, 9).doesNotContain(FIRST_SEGMENT);
      assertThat(log.readEntries(2, 1, 300, 1).join()).isEmpty();
    }

    try (SegmentedLog log = openLog(directory)) {
      RecoveredGroup idleGroup = log.getRecoveredGroups().get(GROUP_ID);
      assertThat(idleGroup.hardState()).isEqualTo(vote);
      assertThat(idleGroup.log().getCheckpoint()).isEqualTo(createCheckpoint(ENTRY_COUNT));
      assertThat(log.readEntries(2, 280, 300, 1 << 20).join()).isEqualTo(createEntries(280, 300));
    }
  }

  @Test
  void groupThatCannotCompactPinsNoSegmentAndSurvivesEveryCrash() throws IOException {
    for (int operationCount = 0; ; operationCount++) {
      PowerLossDirectory directory = new PowerLossDirectory();
      SegmentedLog log = writeEntries(directory);
      directory.operationsUntilFailure = operationCount;
      try {
        appendToOtherGroup(log);
      } catch (CompletionException e) {
        directory.losePower(random);
        assertThat(readEntries(openLog(directory))).isEqualTo(createEntries(1, ENTRY_COUNT));
        continue;
      }
      directory.operationsUntilFailure = -1;
      assertThat(listSegments(directory)).hasSizeLessThan(22);
      assertThat(readEntries(log)).isEqualTo(createEntries(1, ENTRY_COUNT));
      assertThat(readEntries(openLog(directory))).isEqualTo(createEntries(1, ENTRY_COUNT));
      return;
    }
  }

  @Test
  void entriesAreNotCopiedOutOfPurgedSegments() throws IOException {
    SegmentedLog log = writeEntries(new PowerLossDirectory());
    log.getPurger().startPurge();
    appendToOtherGroup(log);

    assertThat(log.getPurger().advancePurge()).isFalse();
  }

  @Test
  void copyThatMeetsCorruptionTruncatesNothing() throws IOException {
    PowerLossDirectory directory = new PowerLossDirectory();
    SegmentedLog log = writeEntries(directory);
    flipBit(directory, FIRST_SEGMENT, 350);
    appendToOtherGroup(log);
    flipBit(directory, FIRST_SEGMENT, 350);

    assertThat(readEntries(openLog(directory))).isEqualTo(createEntries(1, ENTRY_COUNT));
  }

  @Test
  void segmentsReleasedTogetherAreAllRecycled() throws IOException {
    PowerLossDirectory directory = new PowerLossDirectory();
    SegmentedLog log = openLog(directory);
    log.resetLog(GROUP_ID, createCheckpoint(0));
    int initialSyncCount = 0;

    for (int index = 1; index <= 300; index++) {
      log.appendEntries(GROUP_ID, createEntries(index, index));
      if (index % 20 == 0) {
        log.compactLog(GROUP_ID, createCheckpoint(index));
      }
      log.syncWrites().join();
      if (index == 100) {
        initialSyncCount = directory.dataSyncCount;
      }
    }

    assertThat(directory.dataSyncCount - initialSyncCount)
        .as("one sync per batch, and none to zero-fill")
        .isEqualTo(200);
  }

  @Test
  void segmentTruncatedInsideABlockKeepsItsPrefix() throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    writeEntries(directory).close();
    Path segment = path.resolve(FIRST_SEGMENT);
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 350));

    try (SegmentedLog log = openLog(directory)) {
      assertThat(log.isCorruptionDetected()).isTrue();
      assertThat(readEntries(log)).isEqualTo(createEntries(1, 1));
    }
  }

  @Test
  void entryOfTheMaximumSizeSurvivesARestart() throws IOException {
    byte[] data = new byte[Entry.MAX_DATA_BYTES];
    random.nextBytes(data);
    Entry entry = new Entry(ENTRY_COUNT + 1, 1, EntryType.COMMAND, data);
    try (SegmentedLog log = writeEntries(DiskDirectory.open(path))) {
      log.appendEntries(GROUP_ID, List.of(entry));
      log.syncWrites().join();
    }

    try (SegmentedLog log = openLog(DiskDirectory.open(path))) {
      assertThat(readEntries(log)).hasSize(ENTRY_COUNT + 1).endsWith(entry);
    }
  }

  @Test
  void failedSyncIsNeverRetried() throws IOException {
    PowerLossDirectory directory = new PowerLossDirectory();
    SegmentedLog log = openLog(directory);
    directory.operationsUntilFailure = 1;
    int initialSyncCount = directory.dataSyncCount;

    for (int attempt = 0; attempt < 2; attempt++) {
      log.resetLog(GROUP_ID, createCheckpoint(0));
      assertThatThrownBy(() -> log.syncWrites().join()).hasMessageContaining("Injected failure");
    }
    log.close();

    assertThat(directory.dataSyncCount).isEqualTo(initialSyncCount);
  }

  @Test
  void newerFormatIsRefusedAndUnchanged() throws IOException {
    DiskDirectory directory = DiskDirectory.open(path);
    writeEntries(directory).close();
    ByteBuffer content =
        ByteBuffer.wrap(Files.readAllBytes(path.resolve(FIRST_SEGMENT))).putInt(8, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(content.array(), 0, 36);
    Files.write(path.resolve(FIRST_SEGMENT), content.putInt(36, (int) checksum.getValue()).array());
    List<String> names = directory.listFiles();

    assertThatThrownBy(() -> openLog(directory))
        .hasMessageContaining("expected version 1, found 2");
    assertThat(directory.listFiles()).hasSameElementsAs(names);
    assertThat(path.resolve(FIRST_SEGMENT)).hasBinaryContent(content.array());
  }

  @Test
  void logGrowsForALaggingPeerUpToItsLimit() throws IOException {
    SegmentedLog log = openLog(new PowerLossDirectory());
    log.setMaxRetentionBytes(64 << 10);
    log.resetLog(GROUP_ID, createCheckpoint(0));

    appendWithCompaction(log, 1, 300, /* peerIndex= */ 20);
    assertThat(log.readEntries(GROUP_ID, 21, 300, Integer.MAX_VALUE).join())
        .isEqualTo(createEntries(21, 300));
    appendWithCompaction(log, 301, 310, /* peerIndex= */ 300);
    assertThat(log.getSizeBytes()).as("after the peer has caught up").isLessThan(12 << 10);

    for (long index = 311; index < 1_000; index++) {
      appendWithCompaction(log, index, index, /* peerIndex= */ 300);
      assertThat(log.getSizeBytes()).isLessThan(68 << 10);
    }
    assertThat(log.getSizeBytes()).as("once the log cannot serve the peer").isLessThan(12 << 10);
  }

  @Test
  void purgeErasesTheEntriesThatAPeerLacks() throws IOException {
    SegmentedLog log = openLog(DiskDirectory.open(path));
    log.setMaxRetentionBytes(1 << 20);
    log.resetLog(GROUP_ID, createCheckpoint(0));
    appendWithCompaction(log, 1, 200, /* peerIndex= */ 0);
    byte[] secret = createEntries(1, 1).getFirst().data();
    assertThat(findFileExtensions(secret)).containsExactly("wal");

    log.getPurger().startPurge();
    appendWithCompaction(log, 201, 202, /* peerIndex= */ 0);

    assertThat(log.getPurger().advancePurge()).isTrue();
    assertThat(findFileExtensions(secret)).isEmpty();
    log.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartReadsOnlyTheEndOfALongLogUnlessItsIndexIsDamaged(boolean indexDamaged)
      throws IOException {
    PowerLossDirectory directory = new PowerLossDirectory();
    SegmentedLog log = openLog(directory);
    log.setMaxRetentionBytes(1 << 20);
    log.resetLog(GROUP_ID, createCheckpoint(0));
    appendWithCompaction(log, 1, 500, /* peerIndex= */ 0);
    log.close();
    List<String> names = listSegments(directory);
    if (indexDamaged) {
      flipBit(directory, "index", 50);
    } else {
      names.subList(0, names.size() - 10).forEach(name -> directory.setUnreadableOffset(name, 512));
    }

    SegmentedLog reopened = openLog(directory);

    names.forEach(name -> directory.setUnreadableOffset(name, -1));
    assertThat(reopened.isCorruptionDetected()).isFalse();
    assertThat(reopened.getRecoveredGroups().get(GROUP_ID).log().getLastIndex()).isEqualTo(500);
    assertThat(reopened.readEntries(GROUP_ID, 1, 500, Integer.MAX_VALUE).join())
        .isEqualTo(createEntries(1, 500));
  }

  @Test
  void oldSegmentsTakeFewSpans() throws IOException {
    SegmentedLog log =
        SegmentedLog.open(
            DiskDirectory.open(path),
            LogOptions.createForRetention(2 << 20, true),
            Runnable::run,
            random);
    log.resetLog(GROUP_ID, createCheckpoint(0));
    int entryCount = 300_000;
    for (int index = 0; index < entryCount; index += 2_000) {
      log.appendEntries(GROUP_ID, createEntries(index + 1, index + 2_000));
      log.syncWrites().join();
    }

    assertThat(log.countSpans()).isLessThan((int) (log.getSizeBytes() >> 17));
    for (int index = 1; index < entryCount - 10; index += 7_777) {
      assertThat(log.readEntries(GROUP_ID, index, index + 10, Integer.MAX_VALUE).join())
          .isEqualTo(createEntries(index, index + 10));
    }
    log.close();
  }

  private static void appendWithCompaction(
      SegmentedLog log, long firstIndex, long lastIndex, long peerIndex) {
    for (Entry entry : createEntries(firstIndex, lastIndex)) {
      log.appendEntries(GROUP_ID, List.of(entry));
      log.getCompactionTargets(Map.of(GROUP_ID, peerIndex))
          .forEach((groupId, target) -> log.compactLog(groupId, createCheckpoint(target)));
      log.syncWrites().join();
    }
  }

  private void assertRestartKeepsEveryEntry(LogDirectory directory, SegmentedLog log)
      throws IOException {
    log.getCompactionTargets(Map.of())
        .forEach((groupId, target) -> log.compactLog(groupId, createCheckpoint(target)));
    log.appendEntries(GROUP_ID, createEntries(ENTRY_COUNT + 1, ENTRY_COUNT + 1));
    log.syncWrites().join();
    assertThat(log.getScrubber().releaseCorruptSegments()).isTrue();
    log.close();
    try (SegmentedLog reopened = openLog(directory)) {
      assertThat(reopened.isCorruptionDetected()).isFalse();
      assertThat(reopened.getRecoveredGroups().get(GROUP_ID).log().getLastIndex())
          .isEqualTo(ENTRY_COUNT + 1);
    }
  }

  private List<String> findFileExtensions(byte[] content) throws IOException {
    List<String> extensions = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(path)) {
      if (Bytes.indexOf(Files.readAllBytes(file), content) >= 0) {
        extensions.add(MoreFiles.getFileExtension(file));
      }
    }
    return extensions;
  }

  private SegmentedLog openLog(LogDirectory directory) throws IOException {
    return SegmentedLog.open(directory, OPTIONS, Runnable::run, random);
  }

  /** Writes one entry per batch, which takes three segments. */
  private SegmentedLog writeEntries(LogDirectory directory) throws IOException {
    SegmentedLog log = openLog(directory);
    log.resetLog(GROUP_ID, createCheckpoint(0));
    for (Entry entry : createEntries(1, ENTRY_COUNT)) {
      log.appendEntries(GROUP_ID, List.of(entry));
      log.syncWrites().join();
    }
    assertThat(listSegments(directory)).hasSize(3);
    return log;
  }

  /** Writes about 50 segments. Only the group that writes them compacts. */
  private static void appendToOtherGroup(SegmentedLog log) {
    log.resetLog(2, createCheckpoint(0));
    for (int index = 1; index <= 240; index += 4) {
      log.appendEntries(2, createEntries(index, index + 3));
      log.compactLog(2, createCheckpoint(index));
      log.syncWrites().join();
    }
  }

  private static List<Entry> readEntries(SegmentedLog log) {
    return log.readEntries(GROUP_ID, 1, 100, Integer.MAX_VALUE).join();
  }

  private static List<String> listSegments(LogDirectory directory) throws IOException {
    return directory.listFiles().stream().filter(Segment::isSegmentName).sorted().toList();
  }

  private static void flipBit(LogDirectory directory, String name, int offset) throws IOException {
    try (LogFile file = directory.openFile(name)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      file.readBytes(buffer, offset);
      file.writeBytes(buffer.put(0, (byte) (buffer.get(0) ^ (1 << (offset % 8)))).clear(), offset);
    }
  }

  private static Checkpoint createCheckpoint(long index) {
    return new Checkpoint(index, 1, Configuration.ofVoters(List.of(1L, 2L, 3L)));
  }

  private static List<Entry> createEntries(long firstIndex, long lastIndex) {
    return LongStream.rangeClosed(firstIndex, lastIndex)
        .mapToObj(
            index -> {
              byte[] data = new byte[100];
              new SplittableRandom(index).nextBytes(data);
              return new Entry(index, 1, EntryType.COMMAND, data);
            })
        .toList();
  }
}
