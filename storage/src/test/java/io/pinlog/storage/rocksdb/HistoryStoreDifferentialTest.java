package io.pinlog.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.pinlog.core.history.InMemoryHistoryStore;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same seeded operations on both stores, and compares every read with plain maps. */
class HistoryStoreDifferentialTest {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();
  private static final List<Table> TABLES = List.of(Table.QUEUE, new Table(17), new Table(63));
  private static final byte[] KEY_BYTES = {0, 1, 127, -128, -1};
  private static final List<StreamKey> STREAMS =
      IntStream.range(0, 40)
          .mapToObj(index -> new StreamKey("t" + index % 2 + "/ü" + index))
          .sorted(Comparator.comparing(StreamKey::toBytes, KEY_ORDER))
          .toList();

  /** The expected state. */
  private static final class Model {
    final Map<Table, NavigableMap<ByteString, ByteString>> tables = new HashMap<>();
    final List<StreamChange> changes = new ArrayList<>();

    Model() {
      TABLES.forEach(table -> tables.put(table, new TreeMap<>(KEY_ORDER)));
    }

    Model(Model source) {
      source.tables.forEach((table, entries) -> tables.put(table, new TreeMap<>(entries)));
      changes.addAll(source.changes);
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

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void storesMatchTheModel(long seed) {
    random = new Random(seed);
    try (RocksDbEnvironment environment = RocksDbStoreTest.createEnvironment()) {
      List<HistoryStore> stores =
          new ArrayList<>(List.of(new InMemoryHistoryStore(), environment.openStore(directory)));
      for (long index = 1; index <= 200; index++) {
        Model before = new Model(model);
        List<HistoryView> earlierViews = stores.stream().map(HistoryStore::openView).toList();
        runTransaction(stores, index);
        if (random.nextInt(30) == 0) {
          int source = random.nextInt(2);
          RocksDbStoreTest.startTransfer(stores.get(source), stores.get(1 - source)).commitImport();
        }
        earlierViews.forEach(view -> checkAndCloseView(view, before));
        if (random.nextInt(30) == 0) {
          stores.removeLast().close();
          stores.add(environment.openStore(directory));
        }
        for (HistoryStore store : stores) {
          assertThat(store.getAppliedIndex()).isEqualTo(index);
          assertThat(store.getDescriptor()).isEqualTo(Keys.encodeLong(index));
          checkAndCloseView(store.openView(), model);
        }
      }
      stores.forEach(HistoryStore::close);
    }
  }

  private void runTransaction(List<HistoryStore> stores, long index) {
    List<HistoryTransaction> transactions =
        stores.stream().map(HistoryStore::beginTransaction).toList();
    Model savepoint = new Model(model);
    for (int remaining = random.nextInt(30); remaining > 0; remaining--) {
      Table table = pickElement(TABLES);
      ByteString key = createBytes();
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
        case 5, 6, 7 -> appendRecord(transactions, index);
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
    transactions.forEach(transaction -> transaction.commit(index, Keys.encodeLong(index)));
  }

  private void appendRecord(List<HistoryTransaction> transactions, long index) {
    StreamKey stream = pickElement(STREAMS);
    int position = model.getRecords(stream).size();
    StreamRecord record =
        StreamRecord.newBuilder()
            .setPosition(position)
            .setLogIndex(index)
            .setRequestId("r" + position)
            .setDigest(createBytes())
            .build();
    model.changes.add(
        StreamChange.newBuilder().setStreamId(stream.getStreamId()).setRecord(record).build());
    for (HistoryTransaction transaction : transactions) {
      transaction.appendRecord(stream, record);
      transaction.putStream(stream, model.getStream(stream));
    }
  }

  private void checkReader(HistoryReader reader, Model expected) {
    Table table = pickElement(TABLES);
    ByteString start = createBytes();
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

    StreamKey stream = pickElement(STREAMS);
    List<StreamRecord> history = expected.getRecords(stream);
    int position = random.nextInt(history.size() + 1);
    List<StreamRecord> records = new ArrayList<>();
    reader.scanRecords(stream, position, records::add);
    assertThat(records).isEqualTo(history.subList(position, history.size()));
    assertThat(reader.findRecord(stream, "r" + position))
        .isEqualTo(position == history.size() ? null : history.get(position));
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

  private void checkAndCloseView(HistoryView view, Model expected) {
    try (view) {
      checkReader(view, expected);
      long lowIndex = random.nextLong(view.getAppliedIndex() + 1);
      SlotRange slots = Slots.createRange(random.nextInt(Slots.COUNT), Slots.COUNT);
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
      while (cursor.getLowIndex() < view.getAppliedIndex()) {
        cursor =
            view.scanChanges(
                cursor,
                view.getAppliedIndex(),
                streamId -> streamId.startsWith("t0"),
                change -> random.nextInt(4) > 0 && changes.add(change));
        if (changes.size() < expectedChanges.size()) {
          assertThat(cursor.getLowIndex())
              .isLessThan(expectedChanges.get(changes.size()).getRecord().getLogIndex());
        }
      }
      assertThat(changes).isEqualTo(expectedChanges);
    }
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
