package io.pinlog.core.history;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SlotRange;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts and hashes the writes of one log entry, and refuses those past a limit. The count depends
 * only on the arguments of the writes, so every replica refuses the same one, whatever its store
 * holds. Rolled-back writes stay counted, because they keep their space in the store.
 */
public final class MeteredTransaction implements HistoryTransaction {
  /**
   * The limit for the keys of an entry, and for its values. A memtable addresses 2 GiB of each, and
   * holds less than 100 MiB from earlier entries and the catalog.
   */
  public static final long MAX_ENTRY_BYTES = 1_900L << 20;

  /** At least what a memtable adds to a key or a value. */
  private static final int OVERHEAD_BYTES = 32;

  // Only long keys of a very large entry are checked for repetition.
  private static final long REPETITION_CHECK_BYTES = 64 << 20;
  private static final int MIN_CHECKED_KEY_BYTES = 128;

  private final HistoryTransaction delegate;
  private final WriteHasher hasher;
  private @Nullable BloomFilter<byte[]> writtenKeys;
  private long keyBytes;
  private long valueBytes;

  public MeteredTransaction(HistoryTransaction delegate, WriteHasher hasher) {
    this.hasher = hasher;
    this.delegate = delegate;
  }

  public long getWrittenBytes() {
    return keyBytes + valueBytes;
  }

  /** Returns whether a write has been refused, as every later one will be. */
  public boolean isExhausted() {
    return keyBytes > MAX_ENTRY_BYTES || valueBytes > MAX_ENTRY_BYTES;
  }

  @Override
  public void putValue(Table table, ByteString key, ByteString value) {
    countWrite(key, value.size());
    hasher.addWrite(table.id(), key, value);
    delegate.putValue(table, key, value);
  }

  @Override
  public void deleteValue(Table table, ByteString key) {
    countWrite(key, 0);
    hasher.addWrite(-table.id(), key, ByteString.EMPTY);
    delegate.deleteValue(table, key);
  }

  @Override
  public void deleteStream(StreamKey stream, ByteString tombstone) {
    countWrite(stream.toBytes(), tombstone.size());
    hasher.addWrite(-1, stream.toBytes(), tombstone);
    delegate.deleteStream(stream, tombstone);
  }

  @Override
  public void putStreamState(StreamKey stream, ByteString state) {
    countWrite(stream.toBytes(), state.size());
    hasher.addWrite(1, stream.toBytes(), state);
    delegate.putStreamState(stream, state);
  }

  /** The records of a stream share the key of its state. */
  @Override
  public void appendRecord(
      StreamKey stream,
      long position,
      long epoch,
      long logIndex,
      ByteString requestId,
      ByteString body) {
    countWrite(ByteString.EMPTY, body.size());
    hasher.addWrite(position + 31 * (epoch + 31 * logIndex), requestId, body);
    delegate.appendRecord(stream, position, epoch, logIndex, requestId, body);
  }

  @Override
  public void restrictSlots(SlotRange slots) {
    delegate.restrictSlots(slots);
  }

  @Override
  public void announceAppend(StreamKey stream, ByteString requestId) {
    delegate.announceAppend(stream, requestId);
  }

  @Override
  public void announceReplay() {
    delegate.announceReplay();
  }

  @Override
  public void resumeLogEntry(long logIndex) {
    delegate.resumeLogEntry(logIndex);
  }

  @Override
  public void setSavepoint() {
    delegate.setSavepoint();
  }

  @Override
  public void rollbackToSavepoint() {
    delegate.rollbackToSavepoint();
  }

  @Override
  public long getSizeBytes() {
    return delegate.getSizeBytes();
  }

  @Override
  public void commit(long appliedIndex, ByteString descriptor) {
    delegate.commit(appliedIndex, descriptor);
  }

  @Override
  public SlotRange getSlots() {
    return delegate.getSlots();
  }

  @Override
  public @Nullable ByteString getValue(Table table, ByteString key) {
    return delegate.getValue(table, key);
  }

  @Override
  public boolean scanRange(
      Table table,
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    return delegate.scanRange(table, startKey, endKey, visitor);
  }

  @Override
  public @Nullable ByteString getStreamState(StreamKey stream) {
    return delegate.getStreamState(stream);
  }

  @Override
  public @Nullable ByteString getTombstone(StreamKey stream) {
    return delegate.getTombstone(stream);
  }

  @Override
  public boolean scanStreamStates(
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    return delegate.scanStreamStates(startKey, endKey, visitor);
  }

  @Override
  public boolean scanRecordBytes(
      StreamKey stream, long fromPosition, Predicate<ByteString> visitor) {
    return delegate.scanRecordBytes(stream, fromPosition, visitor);
  }

  @Override
  public long findPosition(StreamKey stream, ByteString requestId) {
    return delegate.findPosition(stream, requestId);
  }

  @Override
  public ByteString getRecordBytes(StreamKey stream, long position) {
    return delegate.getRecordBytes(stream, position);
  }

  /**
   * A memtable stores a key once, so Pinlog 0.2.0 applies an entry whose keys only repeat. The
   * filter is deterministic, and its false positives omit about 2 MiB at the limit.
   */
  private boolean isRepeated(ByteString key) {
    if (keyBytes <= REPETITION_CHECK_BYTES || key.size() < MIN_CHECKED_KEY_BYTES) {
      return false;
    }
    if (writtenKeys == null) {
      writtenKeys =
          BloomFilter.create(
              Funnels.byteArrayFunnel(), MAX_ENTRY_BYTES / MIN_CHECKED_KEY_BYTES, 0.001);
    }
    return !writtenKeys.put(key.toByteArray());
  }

  private void countWrite(ByteString key, int valueSize) {
    keyBytes += isRepeated(key) ? 0 : key.size() + OVERHEAD_BYTES;
    valueBytes += valueSize + OVERHEAD_BYTES;
    if (isExhausted()) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          String.format(
              Locale.ROOT,
              "Expected a log entry to write at most %d bytes of keys and of values, found %d and %d",
              MAX_ENTRY_BYTES,
              keyBytes,
              valueBytes));
    }
  }
}
