package io.pinlog.importer.feed;

import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.importer.source.LegacyPayloads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive records of one bucket, which are sent in one batch. Not thread-safe. */
final class Block {
  final long firstSequence;
  final long firstOffset;

  /** Every change that committed before this time precedes the block. */
  final long heartbeatTimeMs;

  /** The first record is the marker of an automatic fence. */
  final boolean startsWithMarker;

  /** The records that a later record of the same transaction and stream follows. */
  private final BitSet continuedRecords = new BitSet();

  private List<FeedRecord> records = new ArrayList<>();
  private PageFile.@Nullable Extent extent;
  private int recordCount;
  private long sizeBytes;
  private long lastOffset;
  private boolean sealed;

  Block(long firstSequence, long firstOffset, long heartbeatTimeMs, boolean startsWithMarker) {
    this.startsWithMarker = startsWithMarker;
    this.firstSequence = firstSequence;
    this.firstOffset = firstOffset;
    this.heartbeatTimeMs = heartbeatTimeMs;
  }

  int getRecordCount() {
    return recordCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getLastOffset() {
    return lastOffset;
  }

  boolean isSealed() {
    return sealed;
  }

  void addRecord(FeedRecord record) {
    records.add(record);
    recordCount++;
    sizeBytes += record.getSerializedSize();
    lastOffset = record.getPosition().getOffset();
  }

  void spillRecords(PageFile file) throws IOException {
    extent =
        file.writeBytes(
            AppendFeedRequest.newBuilder().addAllRecords(records).build().toByteArray());
    records = List.of();
    sealed = true;
  }

  void markContinued(int index) {
    continuedRecords.set(index);
  }

  /** {@code batch} is empty, or ends with the previous block. */
  void addToBatch(AppendFeedRequest.Builder batch, PageFile file) throws IOException {
    sealed = true;
    int start = batch.getRecordsCount();
    batch.setFirstSequence(firstSequence - start).addAllRecords(readRecords(file));
    continuedRecords.stream()
        .forEach(
            index -> {
              FeedRecord record = batch.getRecords(start + index);
              batch.setRecords(
                  start + index,
                  record.toBuilder().setData(LegacyPayloads.clearTransactionEnd(record.getData())));
            });
  }

  void freePages(PageFile file) {
    if (extent != null) {
      file.freeExtent(extent);
    }
  }

  List<FeedRecord> readRecords(PageFile file) throws IOException {
    return extent == null
        ? records
        : AppendFeedRequest.parseFrom(file.readBytes(extent)).getRecordsList();
  }
}
