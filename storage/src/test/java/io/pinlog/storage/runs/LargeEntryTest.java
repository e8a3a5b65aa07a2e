package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A memtable is frozen only between log entries. */
class LargeEntryTest {
  private static final int BUDGET_BYTES = 8 << 20;

  private final StoreFixture fixture =
      new StoreFixture(StoreOptions.createForHeap(4L * BUDGET_BYTES));
  private final HistoryStore store = fixture.environment.openStore(new PowerLossDirectory());

  @Test
  void anEntryOfManyDeclarationsWritesTheCatalogOnce() {
    RequestBatch.Builder entry =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(FeatureLevels.FOURTH_LEVEL);
    for (int index = 0; index < 300; index++) {
      entry
          .addRequestsBuilder()
          .getStoreCommandBuilder()
          .getDeclareStreamTypeBuilder()
          .setStreamType("type-" + index);
    }
    PartitionStateMachine machine = new PartitionStateMachine(store, Slots.ALL);

    assertThat(machine.applyCommand(1, entry.build().toByteArray()))
        .noneMatch(Response::hasFailure);
    machine.finishBatch();

    Request query =
        Request.newBuilder()
            .setStoreQuery(StoreQuery.newBuilder().setGetPartitionState(Empty.getDefaultInstance()))
            .build();
    Response stored = new PartitionStateMachine(store, Slots.ALL).executeQuery(query);
    assertThat(stored.getStore().getPartitionState().getStreamTypesCount()).isEqualTo(300);
    assertThat(fixture.environment.getStatistics().memtableBytes())
        .isLessThan(2L * stored.getSerializedSize());
  }

  @Test
  void aTransactionAboveTheBudgetTakesNoMoreDirectMemory() {
    int keyCount = 16_000;
    ByteString suffix = ByteString.copyFrom(new byte[4_000]);
    StoreFixture.applyNextEntry(store);
    long initialBytes = getDirectBytes();

    HistoryTransaction transaction = store.beginTransaction();
    for (long index = 0; index < keyCount; index++) {
      transaction.putValue(
          Table.DUE_TASKS, Keys.encodeLong(index).concat(suffix), ByteString.EMPTY);
    }
    assertThat(getDirectBytes() - initialBytes).isLessThan(2 * BUDGET_BYTES);
    transaction.commit(2, ByteString.EMPTY);
    fixture.runTasks();

    List<Long> keys = new ArrayList<>();
    try (HistoryView view = store.openView()) {
      view.scanPrefix(
          Table.DUE_TASKS, ByteString.EMPTY, (key, _) -> keys.add(Keys.decodeLong(key, 0)));
    }
    assertThat(keys).isEqualTo(LongStream.range(0, keyCount).boxed().toList());
    assertThat(store.getDurableIndex()).isEqualTo(2);
  }

  private static long getDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}
