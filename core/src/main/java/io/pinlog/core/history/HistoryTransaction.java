package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;

/** Buffered writes, which the transaction's own reads see. */
public interface HistoryTransaction extends HistoryReader {
  void putValue(Table table, ByteString key, ByteString value);

  void deleteValue(Table table, ByteString key);

  void putStream(StreamKey stream, StoredStream state);

  /** Stores a record whose position and log index are set. Neither may decrease between calls. */
  void appendRecord(StreamKey stream, StreamRecord record);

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
