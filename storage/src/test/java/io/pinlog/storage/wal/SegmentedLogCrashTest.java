package io.pinlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.HardState;
import io.pinlog.raft.LogMetadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** Compares the log with a model, under random operations and crashes at random file operations. */
final class SegmentedLogCrashTest {
  private static final LogOptions OPTIONS = new LogOptions(512, 2048, 8192, true);

  private record GroupModel(HardState hardState, Checkpoint checkpoint, List<Entry> entries) {
    LogMetadata createMetadata() {
      LogMetadata metadata = new LogMetadata(checkpoint);
      entries.forEach(metadata::appendEntry);
      return metadata;
    }
  }

  @Test
  void recoveryYieldsAPrefixWithEverySyncedWriteAndReportsNoCorruption() {
    int partialRecoveryCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      Scenario scenario = new Scenario(seed, OPTIONS);
      for (int crashCount = 0; crashCount < 30; crashCount++) {
        scenario.runUntilCrash();
      }
      partialRecoveryCount += scenario.partialRecoveryCount;
    }
    assertThat(partialRecoveryCount).as("recoveries that kept part of a batch").isGreaterThan(100);
  }

  /** Nearly every recovery starts from a snapshot of the index. */
  @Test
  void recoveryFromASnapshotYieldsTheSameStates() {
    for (int seed = 0; seed < 100; seed++) {
      Scenario scenario = new Scenario(seed, new LogOptions(512, 512, 512, true));
      for (int crashCount = 0; crashCount < 30; crashCount++) {
        scenario.runUntilCrash();
      }
      assertThat(scenario.directory.listFiles()).contains("index");
    }
  }

  private static final class Scenario {
    private final LogOptions options;
    private final int seed;
    private final SplittableRandom random;
    private final PowerLossDirectory directory = new PowerLossDirectory();
    private final List<Runnable> tasks = new ArrayList<>();

    /** The state at the last sync, then the state after each later record. */
    private final List<Map<Integer, GroupModel>> allowedStates = new ArrayList<>(List.of(Map.of()));

    private SegmentedLog log;
    private long term;
    private int partialRecoveryCount;

    Scenario(int seed, LogOptions options) {
      this.options = options;
      this.seed = seed;
      this.random = new SplittableRandom(seed);
    }

    void runUntilCrash() {
      directory.operationsUntilFailure = random.nextInt(150);
      try {
        log = SegmentedLog.open(directory, options, tasks::add, random);
        checkRecoveredState();
        while (directory.operationsUntilFailure >= 0) {
          for (int count = random.nextInt(1, 5); count > 0; count--) {
            writeRandomRecord(random.nextInt(3));
          }
          runTasksUntilDone(log.syncWrites());
          allowedStates.subList(0, allowedStates.size() - 1).clear();
        }
      } catch (IOException | CompletionException e) {
        assertThat(e).as("seed %d", seed).hasMessageContaining("Injected failure");
      }
      tasks.clear();
      if (random.nextInt(3) != 0) {
        directory.losePower(random);
      }
    }

    private void checkRecoveredState() {
      assertThat(log.isCorruptionDetected()).as("seed %d", seed).isFalse();
      Map<Integer, GroupModel> state = new TreeMap<>();
      log.getRecoveredGroups()
          .forEach(
              (groupId, group) -> {
                Checkpoint checkpoint = group.log().getCheckpoint();
                long lastIndex = group.log().getLastIndex();
                List<Entry> entries =
                    runTasksUntilDone(
                        log.readEntries(
                            groupId, checkpoint.index() + 1, lastIndex, Integer.MAX_VALUE));
                GroupModel model = new GroupModel(group.hardState(), checkpoint, entries);
                LogMetadata expected = model.createMetadata();
                for (long index = checkpoint.index(); index <= lastIndex; index++) {
                  assertThat(group.log().createCheckpoint(index))
                      .as("seed %d", seed)
                      .isEqualTo(expected.createCheckpoint(index));
                }
                state.put(groupId, model);
              });
      assertThat(allowedStates).as("seed %d", seed).contains(state);
      if (!state.equals(allowedStates.getFirst()) && !state.equals(allowedStates.getLast())) {
        partialRecoveryCount++;
      }
      allowedStates.clear();
      allowedStates.add(state);
    }

    private void writeRandomRecord(int groupId) {
      GroupModel group = allowedStates.getLast().get(groupId);
      int choice = random.nextInt(100);
      if (group == null || choice < 2) {
        Checkpoint checkpoint = new Checkpoint(random.nextInt(100), term, createConfiguration());
        log.resetLog(groupId, checkpoint);
        recordState(
            groupId,
            new GroupModel(
                group == null ? HardState.INITIAL : group.hardState(), checkpoint, List.of()));
      } else if (choice < 3) {
        log.deleteGroup(groupId);
        recordState(groupId, null);
      } else if (choice < 10) {
        HardState hardState = new HardState(++term, random.nextLong(), random.nextLong());
        log.saveHardState(groupId, hardState);
        recordState(groupId, new GroupModel(hardState, group.checkpoint(), group.entries()));
      } else if (choice < 20) {
        int count = random.nextInt(group.entries().size() + 1);
        Checkpoint checkpoint =
            group.createMetadata().createCheckpoint(group.checkpoint().index() + count);
        log.compactLog(groupId, checkpoint);
        recordState(
            groupId,
            new GroupModel(
                group.hardState(),
                checkpoint,
                group.entries().subList(count, group.entries().size())));
      } else {
        appendEntry(
            groupId,
            group,
            choice < 25 ? random.nextInt(group.entries().size() + 1) : group.entries().size());
      }
    }

    private void appendEntry(int groupId, GroupModel group, int retainedCount) {
      long index = group.checkpoint().index() + retainedCount + 1;
      byte[] data = new byte[random.nextInt(random.nextInt(50) == 0 ? 5000 : 150)];
      random.nextBytes(data);
      Entry entry =
          random.nextInt(10) == 0
              ? new Entry(index, term, EntryType.CONFIGURATION, createConfiguration().toBytes())
              : new Entry(index, term, EntryType.COMMAND, data);
      log.appendEntries(groupId, List.of(entry));
      List<Entry> entries = new ArrayList<>(group.entries().subList(0, retainedCount));
      entries.add(entry);
      recordState(groupId, new GroupModel(group.hardState(), group.checkpoint(), entries));
    }

    private void recordState(int groupId, GroupModel group) {
      Map<Integer, GroupModel> state = new TreeMap<>(allowedStates.getLast());
      state.compute(groupId, (_, _) -> group);
      allowedStates.add(state);
    }

    private Configuration createConfiguration() {
      return Configuration.ofVoters(List.of(random.nextLong(1, 1000)));
    }

    private <T> T runTasksUntilDone(CompletableFuture<T> future) {
      while (!future.isDone()) {
        tasks.remove(random.nextInt(tasks.size())).run();
      }
      return future.join();
    }
  }
}
