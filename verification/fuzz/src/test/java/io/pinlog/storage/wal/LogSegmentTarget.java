package io.pinlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.CheckpointTarget;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.HardState;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Recovery yields readable entries, and a second recovery finds the same ones and no corruption.
 */
public final class LogSegmentTarget implements FuzzTarget {
  private static final String SEGMENT_NAME = "0000000000000001.wal";

  @Override
  public List<byte[]> createSeeds() throws IOException {
    LogDirectory directory = new SimulatedDirectory();
    try (SegmentedLog log = openLog(directory, 1)) {
      for (int groupId = 0; groupId < 2; groupId++) {
        log.resetLog(groupId, CheckpointTarget.SAMPLE);
        log.saveHardState(groupId, new HardState(2, 1, 9));
        for (long index = 5; index < 8; index++) {
          log.appendEntries(
              groupId, List.of(new Entry(index, 2, EntryType.COMMAND, new byte[] {1, 2})));
          log.syncWrites().join();
        }
      }
      log.compactLog(0, new Checkpoint(5, 2, CheckpointTarget.SAMPLE.configuration()));
      log.deleteGroup(1);
      log.syncWrites().join();
    }
    return List.of(MemoryFiles.readFile(directory, SEGMENT_NAME));
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    LogDirectory directory = MemoryFiles.createDirectory(SEGMENT_NAME, input);
    Map<Integer, List<Entry>> entries;
    try (SegmentedLog log = openLog(directory, 2)) {
      entries = readEntries(log);
    } catch (IOException e) {
      assertThat(MemoryFiles.readFile(directory, SEGMENT_NAME)).isEqualTo(input);
      return false;
    }
    try (SegmentedLog log = openLog(directory, 3)) {
      assertThat(log.isCorruptionDetected()).isFalse();
      assertThat(readEntries(log)).isEqualTo(entries);
    }
    return true;
  }

  private static SegmentedLog openLog(LogDirectory directory, long seed) throws IOException {
    return SegmentedLog.open(
        directory,
        new LogOptions(1024, 1024, 8192, true),
        Runnable::run,
        new SplittableRandom(seed));
  }

  private static Map<Integer, List<Entry>> readEntries(SegmentedLog log) {
    Map<Integer, List<Entry>> entries = new TreeMap<>();
    log.getRecoveredGroups()
        .forEach(
            (groupId, group) -> {
              long firstIndex = group.log().getCheckpoint().index() + 1;
              long lastIndex = group.log().getLastIndex();
              if (firstIndex <= lastIndex) {
                entries.put(
                    groupId,
                    log.readEntries(groupId, firstIndex, lastIndex, Integer.MAX_VALUE).join());
                assertThat(entries.get(groupId)).hasSize((int) (lastIndex - firstIndex + 1));
              }
            });
    return entries;
  }
}
