package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClosedStreamSource;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.InspectionPage;
import io.pinlog.api.v1.ListClosedStreamsRequest;
import io.pinlog.api.v1.PreviewPage;
import io.pinlog.api.v1.RetentionPreview;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.archive.HistoryArchiver;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Counts the workflows that a policy would delete, and their bytes. Blocks. */
final class PolicyPreview {
  private static final Duration MAX_PAGE_TIME = Duration.ofSeconds(1);

  private PolicyPreview() {}

  static PreviewPage countPage(
      WorkerEnvironment environment, RetentionStore store, ListClosedStreamsRequest request) {
    long startNanos = environment.getNanoTime();
    InspectionPage page =
        store.listClosedStreams(request.toBuilder().setSource(ClosedStreamSource.ALL_HEADS));
    PreviewPage.Builder result = PreviewPage.newBuilder();
    Queue<StreamInspection> uncounted = new ArrayDeque<>(page.getStreamsList());
    try {
      while (!uncounted.isEmpty()
          && (!result.hasCounts()
              || environment.getNanoTime() - startNanos < MAX_PAGE_TIME.toNanos())) {
        countStreams(new StoreClient(store.executor()), uncounted, result.getCountsBuilder());
      }
    } catch (PinlogException e) {
      // The next listing omits a stream that has been deleted meanwhile.
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
    }
    if (!uncounted.isEmpty()) {
      result.getNextBuilder().setStreamId(uncounted.element().getHead().getStreamId());
    } else if (page.hasNext()) {
      result.setNext(page.getNext());
    }
    return result.build();
  }

  /** Counts and removes the first {@code streams}, whose histories start in one response. */
  private static void countStreams(
      StoreClient store, Queue<StreamInspection> streams, RetentionPreview.Builder counts) {
    List<HistoryStart> starts =
        streams.stream()
            .map(
                stream ->
                    HistoryStart.newBuilder().setStreamId(stream.getHead().getStreamId()).build())
            .toList();
    for (HistoryPage page : await(store.readHistories(starts))) {
      if (streams.element().hasRefusal() || page.getHead().hasParking()) {
        counts.setBlockedCount(counts.getBlockedCount() + 1);
      } else {
        long byteCount =
            Stream.concat(
                    page.getRecordsList().stream(),
                    Streams.stream(
                        HistoryArchiver.scanRecordBytes(
                            store, page.getHead(), page.getRecordsCount())))
                .mapToLong(ByteString::size)
                .sum();
        counts
            .setStreamCount(counts.getStreamCount() + 1)
            .setRecordCount(counts.getRecordCount() + page.getHead().getNextPosition())
            .setByteCount(counts.getByteCount() + byteCount);
      }
      streams.remove();
    }
  }
}
