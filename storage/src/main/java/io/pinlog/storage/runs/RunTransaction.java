package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.HeadCache;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.QueueCache;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.Tombstones;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.memtable.Memtable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes into the active memtable, above the limits of every view. A rollback unlinks the writes.
 */
final class RunTransaction extends RunReader implements HistoryTransaction {
  /** A transaction that writes more to the queue rebuilds the cache instead of updating it. */
  private static final long MAX_QUEUE_WRITE_BYTES = 8 << 20;

  private record QueueWrite(ByteString key, @Nullable ByteString value) {}

  private final Memtable memtable;
  private final HeadCache headCache;
  private final AppendPrefetcher prefetcher;
  private final long startBytes;
  private final List<QueueWrite> queueWrites = new ArrayList<>();
  private long queueWriteBytes;
  private SlotRange slots;
  private boolean streamDeleted;

  /** The hashes of the streams whose state in the head cache is uncommitted. */
  private long[] changedHashes = new long[16];

  private int changedCount;

  /** The hash of the last stream that was found to have no state. */
  private long absentStreamHash;

  // The savepoint.
  private int savedValueLimit;
  private int savedRowLimit;
  private int savedQueueWriteCount;
  private int savedChangedCount;
  private SlotRange savedSlots;

  /** The address of {@code internedKey}, a stream key, in the memtable. */
  private int keyAddress;

  private byte @Nullable [] internedKey;

  RunTransaction(RunStore store, Commit commit, HeadCache headCache) {
    super(store, commit);
    this.headCache = headCache;
    memtable = layout.active;
    prefetcher = new AppendPrefetcher(store.files, layout, headCache);
    startBytes = memtable.getSizeBytes();
    slots = commit.slots();
    savedSlots = slots;
    savedValueLimit = getValueLimit();
    savedRowLimit = getRowLimit();
    headCache.enforceBudget();
  }

  @Override
  public SlotRange getSlots() {
    return slots;
  }

  @Override
  public @Nullable ByteString getStreamState(StreamKey stream) {
    selectStream(stream);
    ByteString state = headCache.findState(streamKey, streamHash);
    if (state == null) {
      state = super.getStreamState(stream);
      absentStreamHash = state == null ? streamHash : 0;
    }
    return state;
  }

  @Override
  public void putValue(Table table, ByteString key, ByteString value) {
    writeValue(table, key, value);
  }

  @Override
  public void deleteValue(Table table, ByteString key) {
    writeValue(table, key, null);
  }

  /** The tombstone hides the records and the request IDs, until a {@link Merge} omits them. */
  @Override
  public void deleteStream(StreamKey stream, ByteString tombstone) {
    Tombstones.putTombstone(this, stream, tombstone);
    streamDeleted = true;
    memtable.values.addValue(internStream(stream), null);
    headCache.removeState(streamHash);
  }

  @Override
  public void putStreamState(StreamKey stream, ByteString state) {
    memtable.values.addValue(internStream(stream), state);
    if (changedCount == changedHashes.length) {
      changedHashes = Arrays.copyOf(changedHashes, 2 * changedCount);
    }
    changedHashes[changedCount++] = streamHash;
    // A new stream enters a full cache with its second write, so an import evicts no busy stream.
    if (streamHash == absentStreamHash && headCache.isFull()) {
      headCache.removeState(streamHash);
    } else {
      headCache.putState(streamKey, streamHash, state);
    }
  }

  @Override
  public void appendRecord(
      StreamKey stream,
      long position,
      long epoch,
      long logIndex,
      ByteString requestId,
      ByteString body) {
    int key = internStream(stream);
    memtable.records.addRecord(
        key,
        RequestIds.createLocation(stream.getSlot(), position),
        epoch,
        logIndex,
        hashRequestId(requestId),
        body);
  }

  @Override
  public void announceAppend(StreamKey stream, ByteString requestId) {
    prefetcher.announceAppend(stream, requestId);
  }

  @Override
  public void announceReplay() {
    memtable.expectRecordRead();
  }

  /** Nothing is stored per log entry. */
  @Override
  public void resumeLogEntry(long logIndex) {}

  @Override
  public void restrictSlots(SlotRange newSlots) {
    slots = newSlots;
  }

  @Override
  public void setSavepoint() {
    savedValueLimit = getValueLimit();
    savedRowLimit = getRowLimit();
    savedQueueWriteCount = queueWrites.size();
    savedChangedCount = changedCount;
    savedSlots = slots;
  }

  @Override
  public void rollbackToSavepoint() {
    checkOpen();
    rollBack(savedValueLimit, savedRowLimit, savedChangedCount);
    queueWrites.subList(savedQueueWriteCount, queueWrites.size()).clear();
    slots = savedSlots;
  }

  @Override
  public long getSizeBytes() {
    return memtable.getSizeBytes() - startBytes;
  }

  @Override
  public void commit(long appliedIndex, ByteString descriptor) {
    checkOpen();
    NavigableMap<byte[], byte @Nullable []> writes = new TreeMap<>(Arrays::compareUnsigned);
    for (QueueWrite write : isQueueCacheValid() ? queueWrites : List.<QueueWrite>of()) {
      writes.put(
          RunKeys.createKey(Table.DUE_TASKS.id(), write.key()),
          write.value() == null ? null : write.value().toByteArray());
    }
    QueueCache base = isQueueCacheValid() ? commit.queueCache() : QueueCache.EMPTY;
    long writtenBytes = getSizeBytes();
    store.state.commitTransaction(
        new Commit(
            layout,
            getActiveSnapshot(),
            appliedIndex,
            descriptor,
            slots,
            base.applyWrites(writes, tables)));
    releaseLayout();
    if (streamDeleted || !slots.equals(commit.slots())) {
      store.scheduleDeletionFlush(memtable);
    }
    store.onCommit(writtenBytes);
  }

  void abortIfOpen() {
    if (isOpen()) {
      rollBack(commit.active().valueLimit(), commit.active().rowLimit(), 0);
      releaseLayout();
      store.state.endTransaction();
    }
  }

  @Override
  AppendPrefetcher.@Nullable Append takePrefetched(StreamKey stream) {
    return prefetcher.takeAppend(stream);
  }

  @Override
  AppendPrefetcher.@Nullable Append takePrefetched(
      @Nullable StreamKey stream, ByteString requestId) {
    return prefetcher.takeRecord(stream, requestId);
  }

  @Override
  int getValueLimit() {
    return memtable.values.getLimit();
  }

  @Override
  int getRowLimit() {
    return memtable.records.getLimit();
  }

  @Override
  Memtable.Snapshot getActiveSnapshot() {
    return memtable.createSnapshot();
  }

  @Override
  QueueCache getQueueCache() {
    return queueWrites.isEmpty() && isQueueCacheValid() ? commit.queueCache() : QueueCache.EMPTY;
  }

  /** Returns whether the last commit's cache and {@code queueWrites} together give the queue. */
  private boolean isQueueCacheValid() {
    return slots.equals(commit.slots()) && queueWriteBytes <= MAX_QUEUE_WRITE_BYTES;
  }

  private void rollBack(int valueLimit, int rowLimit, int keptChangedCount) {
    memtable.values.rollBack(valueLimit);
    memtable.records.rollBack(rowLimit);
    while (changedCount > keptChangedCount) {
      headCache.removeState(changedHashes[--changedCount]);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Selecting a stream creates a new array.
  private int internStream(StreamKey stream) {
    selectStream(stream);
    if (internedKey != streamKey) {
      keyAddress = memtable.keys.internKey(streamKey, streamHash);
      internedKey = streamKey;
    }
    return keyAddress;
  }

  private void writeValue(Table table, ByteString key, @Nullable ByteString value) {
    checkOpen();
    byte[] bytes = RunKeys.createKey(table.id(), key);
    memtable.values.addValue(memtable.keys.internKey(bytes, hashKey(bytes)), value);
    if (table.id() == Table.DUE_TASKS.id()) {
      queueWriteBytes += bytes.length;
      if (queueWriteBytes <= MAX_QUEUE_WRITE_BYTES) {
        queueWrites.add(new QueueWrite(key, value));
      }
    }
  }
}
