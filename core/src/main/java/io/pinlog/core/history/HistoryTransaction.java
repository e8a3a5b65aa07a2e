package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;

/** Buffered writes, which the transaction's own reads see. */
public interface HistoryTransaction extends HistoryReader {
  void putValue(Table table, ByteString key, ByteString value);

  void deleteValue(Table table, ByteString key);

  /** Deletes every key of {@code table} that starts with {@code prefix}. */
  default void deletePrefix(Table table, ByteString prefix) {
    scanPrefix(
        table,
        prefix,
        (key, _) -> {
          deleteValue(table, key);
          return true;
        });
  }

  /**
   * Removes the state, the records and the request IDs of {@code stream}, which must never be
   * written again. Entries of tables are the caller's to delete.
   *
   * @param tombstone at most {@link Tombstones#MAX_VALUE_BYTES} for {@link #getTombstone}
   */
  void deleteStream(StreamKey stream, ByteString tombstone);

  /**
   * Narrows the state to {@code slots} with the commit. The transaction's other writes must have
   * {@link Table#NO_SLOT}.
   */
  void restrictSlots(SlotRange slots);

  void putStreamState(StreamKey stream, ByteString state);

  default void putStream(StreamKey stream, StoredStream state) {
    putStreamState(stream, StreamStates.encodeState(state));
  }

  /**
   * Stores a record. A stream's positions are consecutive from 0, and {@code logIndex} never
   * decreases between calls.
   *
   * @param requestId the UTF-8 request ID in {@code body}, which may be empty
   * @param body a serialized {@link StreamRecord} without position, epoch and log index
   */
  void appendRecord(
      StreamKey stream,
      long position,
      long epoch,
      long logIndex,
      ByteString requestId,
      ByteString body);

  default void appendRecord(StreamKey stream, StreamRecord record) {
    appendRecord(
        stream,
        record.getPosition(),
        record.getEpoch(),
        record.getLogIndex(),
        record.getRequestIdBytes(),
        record.toBuilder().clearPosition().clearEpoch().clearLogIndex().build().toByteString());
  }

  /**
   * Announces a record of an append, so that the store can prepare several at once. It helps only
   * if the later calls pass the same instances, in the order of the announcements.
   */
  default void announceAppend(StreamKey stream, ByteString requestId) {}

  /** Announces that a failover may replay this transaction's records, so that they stay cached. */
  default void announceReplay() {}

  /** Must precede {@link #appendRecord} if an earlier commit may have used {@code logIndex}. */
  void resumeLogEntry(long logIndex);

  /** Replaces the savepoint, which is initially the start of the transaction. */
  void setSavepoint();

  void rollbackToSavepoint();

  /** Returns the approximate size of the buffered writes. */
  long getSizeBytes();

  /** Atomically publishes the writes with the index and descriptor, and ends the transaction. */
  void commit(long appliedIndex, ByteString descriptor);
}
