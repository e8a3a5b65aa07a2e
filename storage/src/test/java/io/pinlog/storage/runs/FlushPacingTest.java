package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.storage.wal.PowerLossDirectory;
import org.junit.jupiter.api.Test;

final class FlushPacingTest {
  private static final int VALUE_BYTES = 64 << 10;

  /** Together a fifth of the budget, so no memtable is flushed for its size. */
  private static final int VALUE_COUNT = 50;

  private final StoreFixture fixture =
      new StoreFixture(
          new StoreOptions(
              16 << 20, 1 << 20, 1 << 20, /* blockBytes= */ 2048, /* recordFanIn= */ 32));

  @Test
  void backgroundFlushPausesAndKeepsEveryValue() {
    RunStore store = createFrozenStore();

    fixture.runTasks();

    assertThat(fixture.delayedNanos).isPositive();
    assertThat(store.getDurableIndex()).isEqualTo(1);
    try (HistoryView view = store.openView()) {
      for (int index = 0; index < VALUE_COUNT; index++) {
        assertThat(view.getValue(StoreFixture.TABLE, Keys.encodeLong(index)))
            .isEqualTo(createValue(index));
      }
    }
  }

  @Test
  void awaitedFlushDoesNotPause() {
    RunStore store = createFrozenStore();

    store.flusher.flushAll();

    assertThat(store.getDurableIndex()).isEqualTo(1);
    assertThat(fixture.delayedNanos).isZero();
  }

  @Test
  void flushDoesNotPauseWhileAnotherIsQueued() {
    RunStore first = createStore();
    RunStore second = createStore();
    freezeValues(first);
    freezeValues(second);

    fixture.runNextTask();

    assertThat(first.getDurableIndex()).isEqualTo(1);
    assertThat(fixture.delayedNanos).isZero();
  }

  @Test
  void flushDoesNotPauseNearTheMemoryBudget() {
    RunStore store = createFrozenStore();
    fixture.environment.addMemtableBytes(/* activeDelta= */ 8 << 20, /* frozenDelta= */ 0);

    fixture.runTasks();

    assertThat(store.getDurableIndex()).isEqualTo(1);
    assertThat(fixture.delayedNanos).isZero();
  }

  private RunStore createFrozenStore() {
    RunStore store = createStore();
    freezeValues(store);
    return store;
  }

  private RunStore createStore() {
    HistoryStore store = fixture.environment.openStore(new PowerLossDirectory());
    fixture.runTasks();
    return (RunStore) store;
  }

  private static void freezeValues(RunStore store) {
    HistoryTransaction transaction = store.beginTransaction();
    for (int index = 0; index < VALUE_COUNT; index++) {
      transaction.putValue(StoreFixture.TABLE, Keys.encodeLong(index), createValue(index));
    }
    transaction.commit(1, ByteString.EMPTY);
    store.requestFlush();
  }

  private static ByteString createValue(int index) {
    return ByteString.copyFromUtf8(String.valueOf((char) ('A' + index)).repeat(VALUE_BYTES));
  }
}
