package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Stores with tiny blocks and memtables, whose background tasks the test runs. */
final class StoreFixture implements BackgroundExecutor {
  static final StoreOptions OPTIONS =
      new StoreOptions(16 << 10, 8 << 10, 2 << 10, /* blockBytes= */ 32, /* recordFanIn= */ 3);
  static final Table TABLE = Table.FEATURE_LEVEL;
  static final int STREAM_COUNT = 7;
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  final List<Throwable> fatalErrors = new ArrayList<>();
  final RunEnvironment environment;
  long delayedNanos;

  private final List<Runnable> delayedTasks = new ArrayList<>();
  private final List<Runnable> tasks = new ArrayList<>();

  StoreFixture() {
    this(OPTIONS);
  }

  StoreFixture(StoreOptions options) {
    environment = new RunEnvironment(options, this, new SplittableRandom(1), fatalErrors::add);
  }

  @Override
  public void scheduleTask(long delayNanos, Runnable task) {
    (delayNanos > MAX_PAUSE_NANOS ? delayedTasks : tasks).add(task);
  }

  @Override
  public void delayCaller(long delayNanos) {
    delayedNanos += delayNanos;
  }

  void runTasks() {
    tasks.addAll(delayedTasks);
    delayedTasks.clear();
    runUndelayedTasks();
  }

  /** Runs flushes and merges, but not the flushes that deletions have scheduled for later. */
  void runUndelayedTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  void runNextTask() {
    tasks.removeFirst().run();
  }

  /** Runs one pending task, if there is any. */
  void runRandomTask(RandomGenerator random) {
    if (!tasks.isEmpty()) {
      tasks.remove(random.nextInt(tasks.size())).run();
    }
  }

  /** Applies the entries up to {@code lastIndex}, each followed by all due background work. */
  void applyEntries(HistoryStore store, long lastIndex) {
    while (store.getAppliedIndex() < lastIndex) {
      applyNextEntry(store);
      runTasks();
    }
  }

  /** Applies an entry that depends only on its index: a record, a value and a deletion. */
  static void applyNextEntry(HistoryStore store) {
    long index = store.getAppliedIndex() + 1;
    HistoryTransaction transaction = store.beginTransaction();
    transaction.appendRecord(getStream(index), createRecord(index));
    transaction.putStreamState(getStream(index), Keys.encodeLong(index));
    transaction.putValue(TABLE, Keys.encodeLong(index), ByteString.EMPTY);
    transaction.deleteValue(TABLE, Keys.encodeLong(index - 10));
    transaction.commit(index, Keys.encodeLong(index));
  }

  static StreamKey getStream(long index) {
    return new StreamKey("order/" + (index - 1) % STREAM_COUNT);
  }

  static StreamRecord createRecord(long index) {
    return StreamRecord.newBuilder()
        .setPosition((index - 1) / STREAM_COUNT)
        .setLogIndex(index)
        .setRequestId("request-" + index)
        .setDigest(ByteString.copyFromUtf8(("content " + index).repeat(20)))
        .build();
  }

  /** Checks that the store holds exactly the entries up to its applied index, and returns that. */
  static long assertConsistent(HistoryStore store) {
    try (HistoryView view = store.openView()) {
      assertConsistent(view);
      return view.getAppliedIndex();
    }
  }

  static void assertConsistent(HistoryView view) {
    long lastIndex = view.getAppliedIndex();
    for (long index = 1; index <= lastIndex + STREAM_COUNT; index++) {
      StreamKey stream = getStream(index);
      if (Slots.containsSlot(view.getSlots(), stream.getSlot())) {
        assertThat(view.findRecord(stream, "request-" + index))
            .isEqualTo(index <= lastIndex ? createRecord(index) : null);
        if (index > lastIndex) {
          assertThat(view.getStreamState(stream))
              .isEqualTo(index > STREAM_COUNT ? Keys.encodeLong(index - STREAM_COUNT) : null);
        }
      }
    }
    List<Long> keys = new ArrayList<>();
    view.scanPrefix(TABLE, ByteString.EMPTY, (key, _) -> keys.add(Keys.decodeLong(key, 0)));
    assertThat(keys)
        .isEqualTo(LongStream.rangeClosed(Math.max(1, lastIndex - 9), lastIndex).boxed().toList());
  }

  static void verifyFiles(HistoryStore store) {
    try (HistoryView view = store.openView()) {
      view.verifyFiles(_ -> {});
    }
  }

  static StateImport startTransfer(HistoryStore source, HistoryStore target) {
    StateImport stateImport = target.importState(source.getAppliedIndex(), source.getDescriptor());
    try (StateExport export = source.exportState()) {
      for (byte[] chunk = export.readChunk(); chunk != null; chunk = export.readChunk()) {
        stateImport.writeChunk(chunk);
      }
    }
    return stateImport;
  }
}
