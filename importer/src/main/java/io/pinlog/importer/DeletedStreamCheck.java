package io.pinlog.importer;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.SourceSetup;
import io.pinlog.importer.state.BucketClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the rows that a resynchronization could not copy, because their stream is deleted and its
 * ID can never be used again. Not thread-safe; blocks.
 */
final class DeletedStreamCheck {
  private static final int BATCH_STREAM_COUNT = 100_000;

  /** Keeps a request small even if all rows of a batch have one key. */
  private static final int MAX_REQUEST_STREAM_COUNT = 1000;

  private static final int MAX_REPORTED_COUNT = 20;

  private final BucketClient buckets;
  private final Map<Integer, List<String>> streamIdsByBucket = new HashMap<>();
  private final SortedSet<String> deletedIds = new TreeSet<>();
  private int batchCount;
  private long deletedRowCount;

  DeletedStreamCheck(BucketClient buckets) {
    this.buckets = buckets;
  }

  /** Throws {@code STREAM_DELETED} if a bucket that is not live has such a row. */
  void requireNoDeletedStreams(ChangeSource source, SourceSetup setup) {
    Set<Integer> liveBuckets =
        buckets.listBuckets().stream()
            .filter(state -> Imports.isLive(state.getPhase()))
            .map(BucketState::getBucket)
            .collect(Collectors.toSet());
    source.scanStreamIds(
        setup,
        streamId -> {
          int bucket = Imports.computeBucket(setup.bucketCount(), Slots.computeSlot(streamId));
          if (!liveBuckets.contains(bucket)) {
            addStream(bucket, streamId);
          }
        });
    checkBatch();
    if (deletedRowCount > 0) {
      throw new PinlogException(
          ErrorCode.STREAM_DELETED,
          "Import %s is unchanged: the source has %d rows of deleted streams, whose IDs cannot be used again, such as %s. Delete those rows (a change log then needs a new snapshot) and run pinlog import resync, or import under another name and streamPrefix"
              .formatted(
                  buckets.getNamespace().getImportName(),
                  deletedRowCount,
                  String.join(", ", deletedIds)));
    }
  }

  private void addStream(int bucket, String streamId) {
    List<String> streamIds = streamIdsByBucket.computeIfAbsent(bucket, _ -> new ArrayList<>());
    streamIds.add(streamId);
    if (++batchCount == BATCH_STREAM_COUNT || streamIds.size() == MAX_REQUEST_STREAM_COUNT) {
      checkBatch();
    }
  }

  private void checkBatch() {
    for (List<String> found :
        BucketClient.awaitAll(
            streamIdsByBucket.entrySet().stream()
                .map(entry -> buckets.findDeletedStreams(entry.getKey(), entry.getValue())))) {
      deletedRowCount += found.size();
      deletedIds.addAll(found);
      while (deletedIds.size() > MAX_REPORTED_COUNT) {
        deletedIds.removeLast();
      }
    }
    streamIdsByBucket.clear();
    batchCount = 0;
  }
}
