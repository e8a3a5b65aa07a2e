package io.pinlog.benchmarks.history;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.StreamTypeEpochs;
import io.pinlog.local.load.Violations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Interleaved streams of the smallest records that have a request ID. */
final class PlainHistory {
  private static final Logger LOG = LoggerFactory.getLogger(PlainHistory.class);
  private static final String STREAM_TYPE = "plain";
  private static final int BATCH_RECORD_COUNT = 100;
  private static final int IN_FLIGHT_COUNT = 256;
  private static final int CHECKED_BATCH_COUNT = 2_000;
  private static final Payload PAYLOAD =
      Payload.newBuilder().setType("E").setSchemaVersion(1).build();

  private final StoreClient store;
  private final StreamTypeEpochs epochs;
  private final int streamCount;
  private final long batchesPerStream;

  PlainHistory(PinlogClient client, int streamCount, long minRecordCount) {
    this.streamCount = streamCount;
    store = new StoreClient(client);
    epochs = await(store.acquireStreamType(STREAM_TYPE, "benchmark"));
    batchesPerStream = Math.ceilDiv(minRecordCount, (long) streamCount * BATCH_RECORD_COUNT);
  }

  /** Writes the records that an earlier run has not. */
  void writeRecords() {
    long[] batchCounts = readRecordCounts().map(count -> count / BATCH_RECORD_COUNT).toArray();
    Semaphore permits = new Semaphore(IN_FLIGHT_COUNT);
    for (long batch = LongStream.of(batchCounts).min().orElseThrow();
        batch < batchesPerStream;
        batch++) {
      List<CompletableFuture<?>> appends = new ArrayList<>();
      for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
        if (batchCounts[streamIndex] <= batch) {
          permits.acquireUninterruptibly();
          appends.add(
              appendBatch(streamIndex, batch, batch).whenComplete((_, _) -> permits.release()));
        }
      }
      appends.forEach(Futures::await);
      LOG.info("{} records", (batch + 1) * BATCH_RECORD_COUNT * streamCount);
    }
  }

  /**
   * Checks each stream's length, and that random old request IDs are refused at the end of their
   * streams. Returns the number of records.
   */
  long auditRecords(RandomGenerator random, Violations violations) {
    for (int index = 0; index < CHECKED_BATCH_COUNT; index++) {
      int streamIndex = random.nextInt(streamCount);
      long batch = random.nextLong(batchesPerStream);
      AppendResponse response = await(appendBatch(streamIndex, batch, batchesPerStream));
      if (!response.getDuplicate() || response.getPosition() != batch * BATCH_RECORD_COUNT) {
        violations.addViolation(
            Violations.Kind.DUPLICATED,
            "Stream %s: expected a duplicate of batch %d, found %s"
                .formatted(getStreamId(streamIndex), batch, response));
      }
    }
    LongSummaryStatistics counts = readRecordCounts().summaryStatistics();
    if (counts.getMin() != batchesPerStream * BATCH_RECORD_COUNT
        || counts.getMax() != counts.getMin()) {
      violations.addViolation(
          Violations.Kind.LOST,
          "Expected streams of %d records, found %s"
              .formatted(batchesPerStream * BATCH_RECORD_COUNT, counts));
    }
    return counts.getSum();
  }

  private LongStream readRecordCounts() {
    Map<String, Long> counts = new HashMap<>();
    store
        .scanStreams(ListStreamsRequest.newBuilder().setStreamType(STREAM_TYPE).build())
        .forEach(head -> counts.put(head.getStreamId(), head.getNextPosition()));
    return IntStream.range(0, streamCount)
        .mapToLong(index -> counts.getOrDefault(getStreamId(index), 0L));
  }

  /** Appends the records of {@code batch} after {@code precedingBatchCount} batches. */
  private CompletableFuture<AppendResponse> appendBatch(
      int streamIndex, long batch, long precedingBatchCount) {
    String streamId = getStreamId(streamIndex);
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epochs.getEpoch(streamId))
            .setExpectedPosition(precedingBatchCount * BATCH_RECORD_COUNT);
    for (int offset = 0; offset < BATCH_RECORD_COUNT; offset++) {
      request
          .addRecordsBuilder()
          .setRequestId(Long.toString(batch * BATCH_RECORD_COUNT + offset, Character.MAX_RADIX))
          .setPayload(PAYLOAD);
    }
    return store.appendRecords(request.build());
  }

  private static String getStreamId(int streamIndex) {
    return STREAM_TYPE + "/" + streamIndex;
  }
}
