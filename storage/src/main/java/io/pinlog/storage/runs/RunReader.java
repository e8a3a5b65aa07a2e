package io.pinlog.storage.runs;

import static io.pinlog.storage.runs.memtable.MemtableKeys.NONE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.KeyValueReader;
import io.pinlog.core.history.QueueCache;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.MergingCursor;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.memtable.Memtable;
import io.pinlog.storage.runs.memtable.MemtableRecords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the memtables and the runs of a commit, to whose layout it holds a reference. */
abstract class RunReader implements HistoryReader {
  final RunStore store;
  final Commit commit;
  final Layout layout;

  /** The state tables of {@link #getSlots}, without the queue cache. */
  final KeyValueReader tables =
      new KeyValueReader() {
        @Override
        public byte @Nullable [] getValue(byte[] key) {
          return findValue(key, hashKey(key));
        }

        @Override
        public boolean scanRange(
            byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
          return scanEntries(
              startKey, endKey, entry -> visitor.test(entry.copyKey(), entry.copyValue()));
        }
      };

  /** The state key and the hash of the stream that was selected last. */
  byte[] streamKey = Bytes.EMPTY;

  long streamHash;

  private @Nullable StreamKey selectedStream;
  private @Nullable ByteString hashedRequestId;
  private long requestHash;

  /** False if the filters of all runs are known to lack {@code requestHash}. */
  private boolean requestMayBeStored;

  private boolean open = true;

  RunReader(RunStore store, Commit commit) {
    this.store = store;
    this.commit = commit;
    layout = commit.layout();
  }

  /** Returns the address limit of the values that this reader sees in the active memtable. */
  abstract int getValueLimit();

  abstract int getRowLimit();

  abstract Memtable.Snapshot getActiveSnapshot();

  /** Returns a cache that agrees with what this reader sees. */
  abstract QueueCache getQueueCache();

  @Override
  public SlotRange getSlots() {
    return commit.slots();
  }

  @Override
  public final @Nullable ByteString getValue(Table table, ByteString key) {
    // Each step looks up its request ID there, although most partitions have no outcome.
    if (table.id() == Table.REQUEST_OUTCOMES.id() && !mayHaveEntries(table.id())) {
      return null;
    }
    return wrapNullable(tables.getValue(RunKeys.createKey(table.id(), key)));
  }

  @Override
  public final boolean scanRange(
      Table table,
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    return scanTable(table.id(), startKey, endKey, visitor);
  }

  @Override
  public @Nullable ByteString getStreamState(StreamKey stream) {
    selectStream(stream);
    return wrapNullable(findValue(streamKey, streamHash));
  }

  @Override
  public final @Nullable ByteString getTombstone(StreamKey stream) {
    return mayHaveTombstones() ? HistoryReader.super.getTombstone(stream) : null;
  }

  @Override
  public final boolean scanStreamStates(
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    return scanTable(RunKeys.STREAM_TABLE, startKey, endKey, visitor);
  }

  @Override
  public final boolean scanRecordBytes(
      StreamKey stream, long fromPosition, Predicate<ByteString> visitor) {
    selectStream(stream);
    layout.active.expectRecordRead();
    // A later position is usually in the last few runs.
    return isStreamDeleted(streamKey)
        || new RecordScan(this, fromPosition, /* prefetching= */ fromPosition == 0)
            .scanRecords(visitor);
  }

  @Override
  public final ByteString getRecordBytes(StreamKey stream, long position) {
    ByteString record = findRecordBytes(stream, position);
    if (record == null) {
      throw new CorruptDataException(
          "Stream %s: expected a record at position %d, found none".formatted(stream, position));
    }
    return record;
  }

  @Override
  public final long findPosition(StreamKey stream, ByteString requestId) {
    selectStream(stream);
    long hash = hashRequestId(requestId);
    if (hash == 0) {
      return -1;
    }
    long position = findRecentRequest(layout.active.records, getRowLimit(), stream, requestId);
    for (int index = 0; position < 0 && index < layout.frozen.size(); index++) {
      Memtable.Snapshot content = layout.frozen.get(index).content();
      position =
          findRecentRequest(content.memtable().records, content.rowLimit(), stream, requestId);
    }
    RunFile[] runs = layout.runs.requests;
    for (int index = 0; position < 0 && requestMayBeStored && index < runs.length; index++) {
      if (runs[index].requestFilter.mayContain(hash)) {
        position =
            RequestIds.findPosition(
                runs[index], hash, candidate -> hasRequestId(stream, candidate, requestId));
      }
    }
    return position;
  }

  /** Visits the state entries in a key range that are neither deleted nor in other slots. */
  final boolean scanEntries(byte[] startKey, byte[] endKey, Predicate<Cursor> visitor) {
    Cursor entries = openEntries(startKey, endKey, run -> new RunCursor(run, startKey, endKey));
    SlotRange slots = getSlots();
    boolean allSlots = Slots.countSlots(slots) == Slots.COUNT;
    while (entries.advanceEntry() && entries.compareKey(endKey) < 0) {
      if (!entries.deleted
          && (allSlots || RunKeys.containsKey(slots, entries))
          && !visitor.test(entries)) {
        return false;
      }
    }
    return true;
  }

  /** Opens the newest entry of each state key, deleted or not, in any slot. */
  final Cursor openAllEntries(Function<RunFile, Cursor> opener) {
    return openEntries(new byte[] {0}, new byte[] {RunKeys.TABLE_COUNT}, opener);
  }

  private Cursor openEntries(byte[] startKey, byte[] endKey, Function<RunFile, Cursor> opener) {
    checkOpen();
    List<Cursor> cursors = new ArrayList<>();
    for (RunFile run : layout.runs.state) {
      cursors.add(opener.apply(run));
    }
    for (Memtable.Snapshot content : getSnapshots()) {
      content.memtable().values.openCursors(startKey, endKey, content.valueLimit(), cursors);
    }
    return MergingCursor.mergeCursors(cursors);
  }

  /** Returns whether the stream with the state key {@code key} has a tombstone. */
  final boolean isStreamDeleted(byte[] key) {
    return mayHaveTombstones() && tables.getValue(RunKeys.createTombstoneKey(key)) != null;
  }

  /** Returns the visible part of each memtable, from oldest to newest. */
  final List<Memtable.Snapshot> getSnapshots() {
    List<Memtable.Snapshot> snapshots = new ArrayList<>(layout.frozen.size() + 1);
    layout.frozen.forEach(frozen -> snapshots.add(frozen.content()));
    snapshots.add(getActiveSnapshot());
    return snapshots;
  }

  /** A command makes several calls with one instance, which is encoded and hashed once. */
  @SuppressWarnings("ReferenceEquality")
  final void selectStream(StreamKey stream) {
    checkOpen();
    if (stream == selectedStream) {
      return;
    }
    AppendPrefetcher.Append prefetched = takePrefetched(stream);
    selectedStream = stream;
    if (prefetched == null) {
      streamKey = RunKeys.createKey(RunKeys.STREAM_TABLE, stream.toBytes());
      streamHash = hashKey(streamKey);
      hashedRequestId = null;
    } else {
      streamKey = prefetched.streamKey;
      streamHash = prefetched.streamHash;
      hashedRequestId = prefetched.requestId;
      requestHash = prefetched.requestHash;
      requestMayBeStored = prefetched.requestMayBeStored;
    }
  }

  AppendPrefetcher.@Nullable Append takePrefetched(StreamKey stream) {
    return null;
  }

  AppendPrefetcher.@Nullable Append takePrefetched(
      @Nullable StreamKey stream, ByteString requestId) {
    return null;
  }

  /** Hashes a request ID of the selected stream, once per instance. Returns 0 if it is empty. */
  @SuppressWarnings("ReferenceEquality")
  final long hashRequestId(ByteString requestId) {
    if (requestId != hashedRequestId) {
      AppendPrefetcher.Append prefetched = takePrefetched(selectedStream, requestId);
      hashedRequestId = requestId;
      requestMayBeStored = prefetched == null || prefetched.requestMayBeStored;
      requestHash =
          prefetched == null
              ? RunKeys.hashRequestId(requestId, streamHash)
              : prefetched.requestHash;
    }
    return requestHash;
  }

  final long hashKey(byte[] key) {
    return RunKeys.hashKey(key, 0, key.length, layout.hashSeed);
  }

  final boolean isOpen() {
    return open;
  }

  final void checkOpen() {
    if (!open) {
      // Any other exception would become the result of a replicated command.
      throw new UncheckedIOException(new IOException("The view or transaction has ended"));
    }
  }

  final void releaseLayout() {
    if (open) {
      open = false;
      hashedRequestId = null;
      layout.references.release();
    }
  }

  private boolean mayHaveTombstones() {
    return mayHaveEntries(Table.TOMBSTONES.id());
  }

  private boolean mayHaveEntries(int tableId) {
    checkOpen();
    for (Layout.Frozen frozen : layout.frozen) {
      if (frozen.content().memtable().keys.containsTable(tableId)) {
        return true;
      }
    }
    return layout.active.keys.containsTable(tableId) || layout.runs.containsTable(tableId);
  }

  private byte @Nullable [] findValue(byte[] key, long hash) {
    checkOpen();
    Memtable memtable = layout.active;
    int version = memtable.values.findVersion(memtable.keys.findKey(key, hash), getValueLimit());
    for (int index = layout.frozen.size() - 1; version == NONE && index >= 0; index--) {
      Memtable.Snapshot content = layout.frozen.get(index).content();
      memtable = content.memtable();
      version = memtable.values.findVersion(memtable.keys.findKey(key, hash), content.valueLimit());
    }
    return version == NONE
        ? layout.runs.findValue(key, hash)
        : memtable.values.copyContent(version);
  }

  private boolean scanTable(
      int tableId,
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    byte[] start = RunKeys.createKey(tableId, startKey);
    byte[] end =
        endKey == null
            ? RunKeys.createKey(tableId + 1, ByteString.EMPTY)
            : RunKeys.createKey(tableId, endKey);
    return Arrays.compareUnsigned(start, end) >= 0
        || getQueueCache()
            .scanRange(
                tables,
                start,
                end,
                (key, value) ->
                    visitor.test(
                        UnsafeByteOperations.unsafeWrap(key, 1, key.length - 1),
                        UnsafeByteOperations.unsafeWrap(value)));
  }

  private @Nullable ByteString findRecordBytes(StreamKey stream, long position) {
    List<ByteString> found = new ArrayList<>(1);
    selectStream(stream);
    if (isStreamDeleted(streamKey)) {
      return null;
    }
    new RecordScan(this, position, /* prefetching= */ false)
        .scanRecords(record -> !found.add(record));
    return found.isEmpty() ? null : found.getFirst();
  }

  private long findRecentRequest(
      MemtableRecords records, int limit, StreamKey stream, ByteString requestId) {
    int row = NONE;
    do {
      row = records.findRequest(requestHash, row, limit);
    } while (row != NONE && !hasRequestId(stream, records.getPosition(row), requestId));
    return row == NONE ? -1 : records.getPosition(row);
  }

  private boolean hasRequestId(StreamKey stream, long position, ByteString requestId) {
    ByteString record = findRecordBytes(stream, position);
    return record != null
        && StoredMessages.parseMessage(StreamRecord.parser(), record)
            .getRequestIdBytes()
            .equals(requestId);
  }

  private static @Nullable ByteString wrapNullable(byte @Nullable [] bytes) {
    return bytes == null ? null : UnsafeByteOperations.unsafeWrap(bytes);
  }
}
