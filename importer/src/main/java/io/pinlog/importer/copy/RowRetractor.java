package io.pinlog.importer.copy;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.Baseline;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.RetractRequest;
import io.pinlog.api.v1.Retraction;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.feed.RateLimiter;
import io.pinlog.importer.source.LegacyPayloads;
import io.pinlog.importer.source.RowSet;
import io.pinlog.importer.state.BucketClient;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Starts a resynchronization: appends to each stream an event that deletes the rows which it holds.
 * Workflows and projections then need no other notion of starting over. Safe to repeat, because a
 * retracted stream holds no rows.
 */
public final class RowRetractor {
  private static final int CONCURRENT_STREAM_COUNT = 64;
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private final ImportEnvironment environment;
  private final BucketClient buckets;
  private final StoreClient store;
  private final ImportMapping mapping;
  private final String streamPrefix;
  private final RateLimiter rateLimiter;
  private volatile int remainingBucketCount;

  public RowRetractor(BucketClient buckets, int maxRowsPerSecond) {
    this.environment = buckets.getEnvironment();
    this.buckets = buckets;
    this.store = new StoreClient(buckets.getExecutor());
    this.mapping = ConfigurationParser.parseMapping(buckets.getNamespace().getConfiguration());
    this.streamPrefix = buckets.getNamespace().getStreamPrefix();
    this.rateLimiter = new RateLimiter(environment, maxRowsPerSecond);
  }

  public void retractRows(List<BucketState> states) throws InterruptedException {
    List<BucketState> pending = states.stream().filter(BucketState::getRetracting).toList();
    for (int index = 0; index < pending.size(); index++) {
      remainingBucketCount = pending.size() - index;
      retractBucket(pending.get(index).getBucket());
    }
    remainingBucketCount = 0;
  }

  public Optional<String> describeWait() {
    int bucketCount = remainingBucketCount;
    return bucketCount == 0
        ? Optional.empty()
        : Optional.of("the retraction of the earlier rows in " + bucketCount + " buckets");
  }

  private void retractBucket(int bucket) throws InterruptedException {
    Iterator<Map.Entry<Long, List<Baseline>>> streams =
        store
            .scanStreams(
                ListStreamsRequest.newBuilder()
                    .setSlots(Imports.computeSlots(buckets.getNamespace().getBucketCount(), bucket))
                    .setStreamIdPrefix(streamPrefix)
                    .build())
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_STREAM_COUNT,
                    head -> Map.entry(head.getNextPosition(), encodeCurrentRows(head))))
            .iterator();
    RetractRequest.Builder batch = RetractRequest.newBuilder();
    long batchBytes = 0;
    while (streams.hasNext()) {
      Map.Entry<Long, List<Baseline>> stream = streams.next();
      long position = stream.getKey();
      for (Baseline rows : stream.getValue()) {
        rateLimiter.acquireUnits(rows.getRowCount());
        batch.addRetractions(
            Retraction.newBuilder()
                .setKey(rows.getKey())
                .setPosition(position++)
                .setData(rows.getData()));
        batchBytes += rows.getSerializedSize();
        if (batchBytes >= MAX_BATCH_BYTES) {
          sendBatch(bucket, batch);
          batch.clear();
          batchBytes = 0;
        }
      }
    }
    sendBatch(bucket, batch.setLast(true));
  }

  /** A retraction has the same JSON as a baseline. */
  public List<Baseline> encodeCurrentRows(StreamHead head) {
    RowSet rows = new RowSet(mapping);
    store
        .scanRecords(head.getStreamId(), 0)
        .limit(head.getNextPosition())
        .map(StreamRecord::getPayload)
        .forEach(
            payload -> rows.applyEvent(payload.getType(), RowSet.parseJson(payload.getData())));
    return rows.getRowCount() == 0
        ? List.of()
        : LegacyPayloads.encodeBaselines(
            streamPrefix, head.getStreamId().substring(streamPrefix.length()), rows.listRows());
  }

  private void sendBatch(int bucket, RetractRequest.Builder batch) {
    Futures.await(
        buckets.sendCommand(
            bucket,
            ImportCommand.newBuilder().setRetract(batch.setTimeMs(environment.getTimeMs()))));
  }
}
