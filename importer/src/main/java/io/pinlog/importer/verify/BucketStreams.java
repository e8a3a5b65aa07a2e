package io.pinlog.importer.verify;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SerializedChange;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.state.BucketClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the streams of a bucket that is not completed. Such a bucket lies in one partition, so
 * every request is addressed by slot and none needs the cluster map. Blocking and thread-safe.
 */
final class BucketStreams {
  /** Receives the consecutive pages of each history. */
  @FunctionalInterface
  interface HistoryVisitor {
    void visitRecords(StreamHead head, List<StreamRecord> records) throws InterruptedException;
  }

  /** The streams that have a record above a log index, up to {@code logIndex}. */
  record ChangedStreams(Set<String> streamIds, long logIndex) {}

  private final RequestExecutor executor;
  private final StoreClient store;
  private final ImportNamespace namespace;

  BucketStreams(BucketClient buckets) {
    this.executor = buckets.getExecutor();
    this.store = new StoreClient(executor);
    this.namespace = buckets.getNamespace();
  }

  Response sendRequest(int bucket, Request.Builder request) {
    return Futures.await(executor.execute(request.setSlot(getSlots(bucket).getStart()).build()));
  }

  long readLogIndex(int bucket) {
    return sendQuery(
            bucket,
            StoreQuery.newBuilder()
                .setGetPartitionState(Empty.getDefaultInstance())
                .setOmitsVersionCounts(true))
        .getPartitionState()
        .getAppliedIndex();
  }

  void scanHeads(int bucket, ParallelTasks.Action<List<StreamHead>> pageVisitor)
      throws InterruptedException {
    ListStreamsRequest.Builder request =
        ListStreamsRequest.newBuilder()
            .setSlots(getSlots(bucket))
            .setStreamIdPrefix(namespace.getStreamPrefix());
    do {
      ListStreamsResponse page =
          sendQuery(bucket, StoreQuery.newBuilder().setListStreams(request)).getListStreams();
      pageVisitor.processItem(page.getHeadsList());
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
  }

  /** Reads each history up to its head in {@code heads}. Short histories share a request. */
  void scanHistories(List<StreamHead> heads, HistoryVisitor visitor) throws InterruptedException {
    List<HistoryStart> starts = heads.stream().map(head -> createStart(head, 0)).toList();
    for (int index = 0, batchSize = starts.size(); index < starts.size(); ) {
      List<HistoryPage> pages =
          Futures.await(
              store.readHistories(
                  starts.subList(index, Math.min(starts.size(), index + batchSize))));
      for (HistoryPage page : pages) {
        scanHistory(heads.get(index++), page, visitor);
      }
      batchSize = 2 * pages.size();
    }
  }

  /**
   * Covers at least the records that the adjacent buckets in {@code run} stored before this call.
   * Throws {@code WRONG_PARTITION} unless they are in one partition.
   */
  ChangedStreams listChangedStreams(List<Integer> run, long lowIndex) {
    int bucket = run.getFirst();
    ReadChangesRequest.Builder request =
        ReadChangesRequest.newBuilder()
            .setCursor(
                SubscriptionCursor.newBuilder()
                    .setSlots(getSlots(bucket).toBuilder().setEnd(getSlots(run.getLast()).getEnd()))
                    .setLowIndex(lowIndex)
                    // Skips the DELETED records, which expire. No imported stream can be deleted
                    // yet.
                    .setDeletionIndex(Long.MAX_VALUE))
            .addStreamTypes(StreamIds.getType(namespace.getStreamPrefix()))
            .setSerialized(true);
    Set<String> streamIds = new LinkedHashSet<>();
    while (true) {
      ReadChangesResponse page = Futures.await(store.readChanges(request.build()));
      page.getSerializedChangesList().stream()
          .map(SerializedChange::getStreamId)
          .filter(streamId -> streamId.startsWith(namespace.getStreamPrefix()))
          .forEach(streamIds::add);
      if (!page.getCaughtUp() && !request.hasMaxLogIndex()) {
        request.setMaxLogIndex(readLogIndex(bucket));
      }
      if (page.getCaughtUp() || page.getCursor().getLowIndex() >= request.getMaxLogIndex()) {
        return new ChangedStreams(streamIds, page.getCursor().getLowIndex());
      }
      request.setCursor(page.getCursor());
    }
  }

  private void scanHistory(StreamHead head, HistoryPage firstPage, HistoryVisitor visitor)
      throws InterruptedException {
    for (long position = 0; position < head.getNextPosition(); ) {
      HistoryPage page =
          position == 0
              ? firstPage
              : Futures.await(store.readHistories(List.of(createStart(head, position)))).getFirst();
      List<StreamRecord> records =
          page.getRecordsList().stream()
              .limit(head.getNextPosition() - position)
              .map(BucketStreams::parseRecord)
              .toList();
      position = records.getLast().getPosition() + 1;
      visitor.visitRecords(head, records);
    }
  }

  private static StreamRecord parseRecord(ByteString bytes) {
    try {
      return StreamRecord.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL, "The store returned a malformed record: " + e.getMessage(), e);
    }
  }

  private static HistoryStart createStart(StreamHead head, long position) {
    return HistoryStart.newBuilder()
        .setStreamId(head.getStreamId())
        .setFromPosition(position)
        .build();
  }

  private StoreResponse sendQuery(int bucket, StoreQuery.Builder query) {
    return sendRequest(bucket, Request.newBuilder().setStoreQuery(query)).getStore();
  }

  private SlotRange getSlots(int bucket) {
    return Imports.computeSlots(namespace.getBucketCount(), bucket);
  }
}
