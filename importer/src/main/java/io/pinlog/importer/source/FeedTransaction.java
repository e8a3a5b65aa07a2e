package io.pinlog.importer.source;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.Hashes;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceMarker;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.SourcePosition;

/** Turns the changes of one source transaction into feed records with consecutive ordinals. */
public final class FeedTransaction {
  private final ImportNamespace namespace;
  private final FeedListener listener;
  private final long offset;
  private final String formattedOffset;
  private final long transactionId;
  private final long timeMs;
  private long nextOrdinal;

  public FeedTransaction(
      ImportNamespace namespace,
      FeedListener listener,
      long offset,
      String formattedOffset,
      long transactionId,
      long timeMs) {
    this.namespace = namespace;
    this.listener = listener;
    this.offset = offset;
    this.formattedOffset = formattedOffset;
    this.transactionId = transactionId;
    this.timeMs = timeMs;
  }

  /** Returns the position of the next record. */
  public String formatPosition() {
    return formattedOffset + ":" + nextOrdinal;
  }

  /** Emits a change that affects one stream. {@code record} holds the source-specific fields. */
  public void emitChange(RowChange change, FeedRecord.Builder record) throws InterruptedException {
    String key = change.getKey();
    ByteString data = LegacyPayloads.encodeChange(change, formatPosition(), transactionId);
    record.setChecksum(Hashes.computeCrc32c(data));
    try {
      // Clearing endsTransaction adds one byte.
      LegacyPayloads.validateEvent(namespace.getStreamPrefix() + key, data.size() + 1L);
      record.setKey(key).setData(data);
    } catch (PinlogException e) {
      record.setFailure(
          Failures.createFailure(
              e.getCode(),
              "Table %s, key %.200s, position %s: %s"
                  .formatted(change.table(), key, formatPosition(), e.getMessage())));
    }
    emitRecord(Imports.computeBucket(namespace, key), record);
  }

  public void emitFenceMarker(int bucket, long attempt) throws InterruptedException {
    emitRecord(
        bucket, FeedRecord.newBuilder().setFence(FenceMarker.newBuilder().setAttempt(attempt)));
  }

  /** Leaves the next ordinal unused. */
  public void skipRecord() {
    nextOrdinal++;
  }

  private void emitRecord(int bucket, FeedRecord.Builder record) throws InterruptedException {
    record.setPosition(SourcePosition.newBuilder().setOffset(offset).setOrdinal(nextOrdinal++));
    listener.onRecord(bucket, record.setTransactionId(transactionId).setTimeMs(timeMs).build());
  }
}
