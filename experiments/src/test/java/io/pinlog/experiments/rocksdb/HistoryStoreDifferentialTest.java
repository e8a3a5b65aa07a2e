package io.pinlog.experiments.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.storage.runs.BackgroundExecutor;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the same seeded operations on every kind of store, and compares every read with plain maps.
 */
class HistoryStoreDifferentialTest {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();
  private static final List<Table> TABLES =
      List.of(Table.DUE_TASKS, Table.TASKS, Table.FEATURE_LEVEL);
  private static final byte[] KEY_BYTES = {0, 1, 127, -128, -1};
  private static final List<StreamKey> STREAMS =
      IntStream.range(0, 80)
          .mapToObj(index -> new StreamKey("t" + index % 2 + "/ü" + index))
          .sorted(Comparator.comparing(StreamKey::toBytes, KEY_ORDER))
          .toList();

  /** The expected state. */
  private static final class Model {
    final Map<Table, NavigableMap<ByteString, ByteString>> tables = new HashMap<>();
    final List<StreamChange> changes = new ArrayList<>();
    final Map<StreamKey, ByteString> tombstones = new HashMap<>();
    SlotRange slots = Slots.ALL;

    Model() {
      TABLES.forEach(table -> tables.put(table, new TreeMap<>(KEY_ORDER)));
    }

    Model(Model source) {
      source.tables.forEach((table, entries) -> tables.put(table, new TreeMap<>(entries)));
      changes.addAll(source.changes);
      tombstones.putAll(source.tombstones);
      slots = source.slots;
    }

    boolean containsSlot(int slot) {
      return slot == Table.NO_SLOT || slots.equals(Slots.ALL) || Slots.containsSlot(slots, slot);
    }

    void restrictSlots(SlotRange newSlots) {
      slots = newSlots;
      tables.forEach(
          (table, entries) ->
              entries.keySet().removeIf(key -> !containsSlot(Table.getSlot(table.id(), key))));
      changes.removeIf(change -> !containsSlot(Slots.computeSlot(change.getStreamId())));
    }

    List<StreamKey> getStreams() {
      return STREAMS.stream().filter(stream -> containsSlot(stream.getSlot())).toList();
    }

    List<StreamRecord> getRecords(StreamKey stream) {
      return changes.stream()
          .filter(change -> change.getStreamId().equals(stream.getStreamId()))
          .map(StreamChange::getRecord)
          .toList();
    }

    StoredStream getStream(StreamKey stream) {
      return StoredStream.newBuilder()
          .setHead(
              StreamHead.newBuilder()
                  .setStreamId(stream.getStreamId())
                  .setNextPosition(getRecords(stream).size()))
          .build();
    }
  }

  @TempDir private Path directory;
  private Random random;
  private Model model = new Model();

  /** The in-memory store and the RocksDB store, then two run stores. */
  private final List<HistoryStore> stores = new ArrayList<>();

  private final List<Runnable> backgroundTasks = new ArrayList<>();

  /** Up to this index, log indexes increase only within each stream, as in a restore. */
  private long restoreEndIndex;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void storesMatchTheModel(long seed) {
    random = new Random(seed);
    restoreEndIndex = seed % 4 == 0 ? 80 : 0;
    RunEnvironment runs = createRunEnvironment(seed);
    try (RocksDbEnvironment rocksDb = RocksDbStoreTest.createEnvironment()) {
      List<Supplier<HistoryStore>> openers =
          List.of(
              InMemoryHistoryStore::new,
              () -> rocksDb.openStore(directory.resolve("1")),
              () -> runs.openStore(directory.resolve("2")),
              () -> runs.openStore(directory.resolve("3")));
      openers.forEach(opener -> stores.add(opener.get()));
      for (long index = 1; index <= 300; index++) {
        Model before = new Model(model);
        List<HistoryView> earlierViews = openViews();
        if (index == 200) {
          splitStores(index);
        } else {
          runTransaction(index, /* committing= */ random.nextInt(10) > 0);
        }
        int selected = random.nextInt(stores.size());
        switch (random.nextInt(30)) {
          case 0 ->
              RocksDbStoreTest.startTransfer(stores.get(selected), stores.get(selected ^ 1))
                  .commitImport();
          case 1, 2, 3 -> stores.get(selected).requestFlush();
          default -> {}
        }
        runBackgroundTasks();
        checkAndCloseViews(earlierViews, before);
        if (random.nextInt(30) == 0) {
          reopenStore(Math.max(1, selected), openers);
        }
        checkAndCloseViews(openViews(), model);
      }
      assertThat(runs.getStatistics().mergedBytes()).isPositive();
      stores.forEach(HistoryStore::close);
      while (!backgroundTasks.isEmpty()) {
        runBackgroundTasks();
      }
    }
  }

  /** The sizes are tiny, so that runs have several sections and the caches evict. */
  private RunEnvironment createRunEnvironment(long seed) {
    BackgroundExecutor executor =
        new BackgroundExecutor() {
          @Override
          public void scheduleTask(long delayNanos, Runnable task) {
            backgroundTasks.add(task);
          }

          @Override
          public void delayCaller(long delayNanos) {}
        };
    return new RunEnvironment(
        new StoreOptions(
            seed % 2 == 0 ? 16 << 10 : 256 << 10,
            8 << 10,
            2 << 10,
            /* blockBytes= */ 4 << (seed % 5),
            /* recordFanIn= */ 3),
        executor,
        new Random(seed),
        error -> {
          throw new AssertionError(error);
        });
  }

  private void runBackgroundTasks() {
    for (int count = random.nextInt(3); count > 0 && !backgroundTasks.isEmpty(); count--) {
      backgroundTasks.remove(random.nextInt(backgroundTasks.size())).run();
    }
  }

  private void reopenStore(int storeIndex, List<Supplier<HistoryStore>> openers) {
    stores.get(storeIndex).close();
    stores.set(storeIndex, openers.get(storeIndex).get());
  }

  private List<HistoryView> openViews() {
    for (HistoryStore store : stores) {
      assertThat(store.getAppliedIndex()).isEqualTo(stores.getFirst().getAppliedIndex());
      assertThat(store.getDescriptor()).isEqualTo(stores.getFirst().getDescriptor());
    }
    return stores.stream().map(HistoryStore::openView).toList();
  }

  /** In each pair of stores, one takes a half as a child does, and the other as a parent does. */
  private void splitStores(long index) {
    int start = random.nextInt(2) * Slots.COUNT / 2;
    model.restrictSlots(Slots.createRange(start, start + Slots.COUNT / 2));
    for (int parent = 0; parent < stores.size(); parent += 2) {
      stores
          .get(parent + 1)
          .copyState(stores.get(parent), model.slots, index, Keys.encodeLong(index));
      HistoryTransaction transaction = stores.get(parent).beginTransaction();
      transaction.restrictSlots(model.slots);
      transaction.commit(index, Keys.encodeLong(index));
    }
  }

  private void runTransaction(long index, boolean committing) {
    Model start = new Model(model);
    List<HistoryTransaction> transactions =
        stores.stream().map(HistoryStore::beginTransaction).toList();
    Model savepoint = new Model(model);
    for (int remaining = random.nextInt(30); remaining > 0; remaining--) {
      Table table = pickElement(TABLES);
      ByteString key = createKey(table, model);
      runBackgroundTasks();
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> {
          ByteString value = createBytes();
          model.tables.get(table).put(key, value);
          transactions.forEach(transaction -> transaction.putValue(table, key, value));
        }
        case 3, 4 -> {
          model.tables.get(table).remove(key);
          transactions.forEach(transaction -> transaction.deleteValue(table, key));
        }
        case 5, 6, 7 -> {
          StreamKey stream = pickElement(model.getStreams());
          if (model.tombstones.containsKey(stream) || random.nextInt(60) == 0) {
            deleteStream(transactions, stream);
          } else {
            appendRecord(transactions, stream, index);
          }
        }
        case 8 -> {
          savepoint = new Model(model);
          transactions.forEach(HistoryTransaction::setSavepoint);
        }
        case 9 -> {
          model = new Model(savepoint);
          transactions.forEach(HistoryTransaction::rollbackToSavepoint);
        }
        default -> transactions.forEach(transaction -> checkReader(transaction, model));
      }
    }
    if (committing) {
      transactions.forEach(transaction -> transaction.commit(index, Keys.encodeLong(index)));
      assertThat(stores.getFirst().getAppliedIndex()).isEqualTo(index);
      assertThat(stores.getFirst().getDescriptor()).isEqualTo(Keys.encodeLong(index));
    } else {
      model = start;
    }
  }

  private void deleteStream(List<HistoryTransaction> transactions, StreamKey stream) {
    ByteString tombstone = createBytes();
    model.tombstones.put(stream, tombstone);
    model.changes.removeIf(change -> change.getStreamId().equals(stream.getStreamId()));
    transactions.forEach(transaction -> transaction.deleteStream(stream, tombstone));
  }

  private void appendRecord(List<HistoryTransaction> transactions, StreamKey stream, long index) {
    List<StreamRecord> history = model.getRecords(stream);
    int position = history.size();
    long minLogIndex = history.isEmpty() ? 1 : history.getLast().getLogIndex();
    StreamRecord record =
        StreamRecord.newBuilder()
            .setPosition(position)
            .setLogIndex(index <= restoreEndIndex ? random.nextLong(minLogIndex, index + 1) : index)
            .setRequestId("r" + position)
            .setDigest(createBytes())
            .build();
    model.changes.add(
        StreamChange.newBuilder().setStreamId(stream.getStreamId()).setRecord(record).build());
    for (HistoryTransaction transaction : transactions) {
      // A new instance, as each command has.
      StreamKey announced = new StreamKey(stream.getStreamId());
      int candidate = random.nextInt(position + 1);
      ByteString requestId = ByteString.copyFromUtf8("r" + candidate);
      transaction.announceAppend(announced, requestId);
      assertThat(transaction.findPosition(announced, requestId))
          .isEqualTo(candidate == position ? -1 : candidate);
      transaction.appendRecord(announced, record);
      transaction.putStream(stream, model.getStream(stream));
    }
  }

  private void checkReader(HistoryReader reader, Model expected) {
    Table table = pickElement(TABLES);
    ByteString start = createKey(table, expected);
    ByteString end = random.nextBoolean() ? null : createBytes();
    assertThat(reader.getValue(table, start)).isEqualTo(expected.tables.get(table).get(start));
    List<Map.Entry<ByteString, ByteString>> expectedEntries =
        expected.tables.get(table).tailMap(start).entrySet().stream()
            .filter(entry -> end == null || KEY_ORDER.compare(entry.getKey(), end) < 0)
            .toList();
    int limit = 1 + random.nextInt(60);
    List<Map.Entry<ByteString, ByteString>> entries = new ArrayList<>();
    boolean complete =
        reader.scanRange(
            table,
            start,
            end,
            (key, value) -> entries.add(Map.entry(key, value)) && entries.size() < limit);
    assertThat(entries).isEqualTo(expectedEntries.stream().limit(limit).toList());
    assertThat(complete).isEqualTo(expectedEntries.size() < limit);
    List<ByteString> keys = new ArrayList<>();
    reader.scanPrefix(table, start, (key, value) -> keys.add(key));
    assertThat(keys)
        .isEqualTo(
            expected.tables.get(table).keySet().stream()
                .filter(key -> key.startsWith(start))
                .toList());

    StreamKey stream = pickElement(expected.getStreams());
    List<StreamRecord> history = expected.getRecords(stream);
    int position = random.nextInt(history.size() + 1);
    List<StreamRecord> records = new ArrayList<>();
    reader.scanRecords(stream, position, records::add);
    assertThat(records).isEqualTo(history.subList(position, history.size()));
    assertThat(reader.findRecord(stream, "r" + position))
        .isEqualTo(position == history.size() ? null : history.get(position));
    assertThat(reader.getTombstone(stream)).isEqualTo(expected.tombstones.get(stream));
    assertThat(reader.getStream(stream)).isEqualTo(expected.getStream(stream));
    List<StoredStream> streams = new ArrayList<>();
    reader.scanStreams(stream.toBytes(), null, streams::add);
    assertThat(streams)
        .isEqualTo(
            STREAMS.stream()
                .skip(STREAMS.indexOf(stream))
                .map(expected::getStream)
                .filter(state -> state.getHead().getNextPosition() > 0)
                .toList());
  }

  private void checkAndCloseViews(List<HistoryView> views, Model expected) {
    views.forEach(view -> checkReader(view, expected));
    for (List<HistoryView> pair : Lists.partition(views, 2)) {
      assertThat(pair.getFirst().computeHash(_ -> {}))
          .isEqualTo(pair.getLast().computeHash(_ -> {}));
    }
    // The key-value stores index changes by log entry, which needs appends in log order.
    if (restoreEndIndex == 0) {
      checkChanges(views.subList(0, 2), expected);
    }
    checkChanges(views.subList(2, 4), expected);
    views.forEach(HistoryView::close);
  }

  /** Each page comes from a random one of {@code replicas}, whose runs differ. */
  private void checkChanges(List<HistoryView> replicas, Model expected) {
    long lastIndex = replicas.getFirst().getAppliedIndex();
    long lowIndex = random.nextLong(lastIndex + 1);
    SlotRange slots =
        Slots.createRange(
            random.nextInt(expected.slots.getStart(), expected.slots.getEnd()),
            expected.slots.getEnd());
    List<StreamChange> expectedChanges =
        expected.changes.stream()
            .filter(
                change ->
                    change.getRecord().getLogIndex() > lowIndex
                        && change.getStreamId().startsWith("t0")
                        && Slots.containsSlot(slots, Slots.computeSlot(change.getStreamId())))
            .toList();
    SubscriptionCursor cursor =
        SubscriptionCursor.newBuilder().setSlots(slots).setLowIndex(lowIndex).build();
    List<StreamChange> changes = new ArrayList<>();
    while (cursor.getLowIndex() < lastIndex) {
      cursor =
          pickElement(replicas)
              .scanChanges(
                  cursor,
                  lastIndex,
                  streamId -> streamId.startsWith("t0"),
                  change -> random.nextInt(12) > 0 && changes.add(change));
      assertThat(countChanges(changes, cursor.getLowIndex()))
          .isEqualTo(countChanges(expectedChanges, cursor.getLowIndex()));
      assertThat(countChanges(changes, cursor.getHighIndex())).isEqualTo(changes.size());
    }
    assertThat(groupByStream(changes)).isEqualTo(groupByStream(expectedChanges));
  }

  private static long countChanges(List<StreamChange> changes, long maxLogIndex) {
    return changes.stream()
        .filter(change -> change.getRecord().getLogIndex() <= maxLogIndex)
        .count();
  }

  private static Map<String, List<StreamChange>> groupByStream(List<StreamChange> changes) {
    return changes.stream().collect(Collectors.groupingBy(StreamChange::getStreamId));
  }

  private ByteString createKey(Table table, Model state) {
    ByteString prefix =
        table.equals(Table.DUE_TASKS) && random.nextBoolean()
            ? Keys.encodeLong(0)
            : ByteString.EMPTY;
    ByteString key = prefix.concat(createBytes());
    return state.containsSlot(Table.getSlot(table.id(), key)) ? key : createKey(table, state);
  }

  /** Returns short keys over few byte values, so that many are equal or prefixes of each other. */
  private ByteString createBytes() {
    byte[] bytes = new byte[random.nextInt(4)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return ByteString.copyFrom(bytes);
  }

  /** Prefers the first elements. */
  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(1 + random.nextInt(elements.size())));
  }
}
