package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryView;
import io.pinlog.storage.wal.PowerLossDirectory;
import org.junit.jupiter.api.Test;

class FlusherTest {
  private final PowerLossDirectory directory = new PowerLossDirectory();
  private final StoreFixture fixture = new StoreFixture(StoreOptions.createForHeap(32 << 20));
  private final HistoryStore store = fixture.environment.openStore(directory);

  @Test
  void recordsAreCachedOnlyIfAReadIsExpected() {
    assertThat(flushRecordsAndCountUncachedFiles()).isOne();

    store.beginTransaction().announceReplay();
    assertThat(flushRecordsAndCountUncachedFiles()).isZero();

    try (HistoryView view = store.openView()) {
      view.scanRecordBytes(StoreFixture.getStream(1), 0, _ -> false);
    }
    assertThat(flushRecordsAndCountUncachedFiles()).isZero();

    assertThat(flushRecordsAndCountUncachedFiles()).isOne();
  }

  private int flushRecordsAndCountUncachedFiles() {
    directory.uncachedFileCount = 0;
    fixture.applyEntries(store, store.getAppliedIndex() + 2_000);
    store.requestFlush();
    fixture.runTasks();
    assertThat(store.getDurableIndex()).isEqualTo(store.getAppliedIndex());
    return directory.uncachedFileCount;
  }
}
