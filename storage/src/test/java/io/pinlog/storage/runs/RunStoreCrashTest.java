package io.pinlog.storage.runs;

import static io.pinlog.storage.runs.StoreFixture.assertConsistent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Fails each file operation of a scenario in turn, cuts the power, and opens what remains. */
class RunStoreCrashTest {
  private static final SlotRange LOWER_HALF = Slots.createRange(0, Slots.COUNT / 2);
  private static final int POWER_LOSSES_PER_OPERATION = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private PowerLossDirectory directory;
  private StoreFixture fixture;
  private HistoryStore store;

  @Test
  void flushesAndMergesKeepTheDurableIndex() {
    failEachOperation(
        0,
        () -> fixture.applyEntries(store, 120),
        recovered -> {
          assertThat(recovered.getAppliedIndex())
              .isBetween(store.getDurableIndex(), store.getAppliedIndex());
          assertThat(directory.listFiles()).noneMatch(name -> name.startsWith("corrupt"));
        });
    assertThat(fixture.environment.getStatistics().mergedBytes()).isPositive();
  }

  @Test
  void importIsAtomic() {
    HistoryStore source = createSource();
    failEachOperation(
        20,
        () -> StoreFixture.startTransfer(source, store).commitImport(),
        recovered ->
            assertThat(recovered.getAppliedIndex())
                .isIn(20L, 50L)
                .isGreaterThanOrEqualTo(store.getAppliedIndex()));
  }

  @Test
  void deletionIsAtomic() {
    failEachOperation(
        20,
        () -> {
          store.deleteState();
          store.close();
        },
        recovered -> assertThat(recovered.getAppliedIndex()).isIn(20L, 0L));
  }

  @Test
  void rejectedStateNeverReturnsAndIsKept() {
    HistoryStore source = createSource();
    List<String> rejectedNames = new ArrayList<>();
    failEachOperation(
        20,
        () -> {
          rejectedNames.clear();
          List<String> names = directory.listFiles();
          store.rejectState();
          rejectedNames.addAll(names);
          StoreFixture.startTransfer(source, store).commitImport();
        },
        recovered -> {
          assertThat(recovered.getAppliedIndex()).isIn(0L, rejectedNames.isEmpty() ? 20L : 50L);
          rejectedNames.forEach(
              name ->
                  assertThat(directory.listFiles())
                      .anyMatch(
                          found -> found.startsWith("corrupt") && found.endsWith("." + name)));
        });
  }

  @Test
  void splitChildIsAtomic() {
    HistoryStore parent = createSource();
    failEachOperation(
        0,
        () -> {
          store.copyState(parent, LOWER_HALF, 50, Keys.encodeLong(50));
          fixture.runTasks();
        },
        recovered -> assertThat(recovered.getAppliedIndex()).isIn(store.getAppliedIndex(), 50L));
    assertThat(assertConsistent(parent)).isEqualTo(50);
  }

  @Test
  void splitParentKeepsTheOtherHalfUntilTheSplitIsDurable() {
    failEachOperation(
        0,
        () -> {
          // These flushes and their merges are still pending at the split.
          while (store.getAppliedIndex() < 50) {
            StoreFixture.applyNextEntry(store);
          }
          HistoryTransaction transaction = store.beginTransaction();
          transaction.restrictSlots(LOWER_HALF);
          transaction.commit(50, Keys.encodeLong(50));
          fixture.runTasks();
          store.requestFlush();
          fixture.runTasks();
        },
        recovered ->
            assertThat(recovered.getAppliedIndex())
                .isGreaterThanOrEqualTo(store.getDurableIndex()));
  }

  private void failEachOperation(
      long initialIndex, Runnable scenario, Consumer<HistoryStore> check) {
    for (int attempt = 0; ; attempt++) {
      directory = new PowerLossDirectory();
      fixture = new StoreFixture();
      store = fixture.environment.openStore(directory);
      fixture.applyEntries(store, initialIndex);
      store.requestFlush();
      fixture.runTasks();
      directory.operationsUntilFailure = attempt / POWER_LOSSES_PER_OPERATION;
      try {
        scenario.run();
      } catch (UncheckedIOException e) {
        fixture.fatalErrors.add(e);
      }
      boolean failed = directory.operationsUntilFailure < 0;
      assertThat(fixture.fatalErrors.isEmpty())
          .as("every failure stops the node")
          .isNotEqualTo(failed);
      fixture.fatalErrors.forEach(
          error -> assertThat(error).hasRootCauseMessage("Injected failure"));
      directory.operationsUntilFailure = -1;
      directory.losePower(random);

      HistoryStore recovered = new StoreFixture().environment.openStore(directory);
      long index = assertConsistent(recovered);
      assertThat(recovered.getDescriptor())
          .isEqualTo(index == 0 ? ByteString.EMPTY : Keys.encodeLong(index));
      StoreFixture.verifyFiles(recovered);
      check.accept(recovered);
      if (!failed) {
        assertThat(attempt).isGreaterThan(3 * POWER_LOSSES_PER_OPERATION);
        return;
      }
    }
  }

  private static HistoryStore createSource() {
    StoreFixture sourceFixture = new StoreFixture();
    HistoryStore source = sourceFixture.environment.openStore(new PowerLossDirectory());
    sourceFixture.applyEntries(source, 50);
    return source;
  }
}
