package io.pinlog.storage.runs;

import static io.pinlog.storage.runs.StoreFixture.startTransfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Damage neither stalls a purge nor leaves a run outside the manifest, which a purge would miss.
 */
class DamagedStorePurgeTest {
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
  void purgeReportsTheDamageThatItsMergeFinds() throws IOException {
    HistoryStore peer = store;
    createStore();
    damageStateRuns();
    fixture.environment.advancePurge(store, 1, 1);
    fixture.runTasks();
    assertThatThrownBy(() -> fixture.environment.advancePurge(store, 1, 1))
        .isInstanceOf(CorruptDataException.class);

    startTransfer(peer, store).commitImport();
    fixture.environment.advancePurge(store, 1, 1);
    fixture.runTasks();
    assertThat(fixture.environment.advancePurge(store, 1, 1).phase())
        .isEqualTo(PurgeProgress.Phase.COMPLETE);
  }

  @Test
  void failedCopyOfASplitLeavesNoRun() throws IOException {
    for (String name : directory.listFiles()) {
      if (name.endsWith(".run")) {
        directory.deleteFile(name);
        directory.openFile(name).close();
        PowerLossDirectory childDirectory = new PowerLossDirectory();
        HistoryStore child = fixture.environment.openStore(childDirectory);
        assertThatThrownBy(() -> child.copyState(store, Slots.ALL, LAST_INDEX, ByteString.EMPTY))
            .isInstanceOf(CorruptDataException.class);
        assertThat(childDirectory.listFiles()).containsExactly(StoreFiles.MANIFEST_NAME);
        createStore();
      }
    }
  }

  @Test
  void failedFlushLeavesNoRun() throws IOException {
    store = new StoreFixture().environment.openStore(directory);
    List<String> names = directory.listFiles();
    // The flush writes the records, and then reads the state runs to filter the deletion.
    HistoryTransaction transaction = store.beginTransaction();
    transaction.appendRecord(
        new StreamKey("claim/new"), StreamRecord.newBuilder().setLogIndex(LAST_INDEX + 1).build());
    for (int slot = 0; slot < Slots.COUNT; slot += 1024) {
      transaction.deleteValue(Table.SNAPSHOTS, Keys.encodeSlot(slot));
    }
    transaction.commit(LAST_INDEX + 1, ByteString.EMPTY);
    damageStateRuns();
    store.close();
    assertThat(store.getDurableIndex()).isEqualTo(LAST_INDEX);
    assertThat(directory.listFiles()).isEqualTo(names);
  }

  /** Overwrites all but the header, which is all that the opening of a run reads. */
  private void damageStateRuns() throws IOException {
    for (String name : directory.listFiles()) {
      if (name.endsWith(".state.run")) {
        int sizeBytes = (int) directory.openFile(name).getSize();
        directory.openFile(name).writeBytes(ByteBuffer.allocate(sizeBytes - 40), 40);
      }
    }
  }
}
