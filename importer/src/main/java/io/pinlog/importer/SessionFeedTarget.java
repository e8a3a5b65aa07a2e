package io.pinlog.importer;

import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.config.Exemptions;
import io.pinlog.importer.feed.Spool;
import io.pinlog.importer.source.FeedTarget;
import io.pinlog.importer.state.BucketClient;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The {@link FeedTarget} of an {@link ImportSession}. */
record SessionFeedTarget(
    ImportOwnership ownership,
    long sessionEpoch,
    BucketClient buckets,
    Spool spool,
    ImportDefinition definition,
    Exemptions exemptions)
    implements FeedTarget {
  @Override
  public ImportProgress readProgress() {
    return ownership.readProgress(sessionEpoch);
  }

  @Override
  public void updateProgress(Consumer<ImportProgress.Builder> update) {
    ownership.updateProgress(update);
  }

  @Override
  public List<BucketState> listBuckets() {
    return buckets.listBuckets();
  }

  @Override
  public boolean hasAppliedBelow(long offset) {
    return spool.getCheckpoint() >= offset;
  }

  @Override
  public boolean containsChange(String key, String requestId) {
    return Futures.await(
            new StoreClient(buckets.getExecutor())
                .findRecord(
                    FindRecordRequest.newBuilder()
                        .setStreamId(buckets.getNamespace().getStreamPrefix() + key)
                        .setRequestId(requestId)
                        .build()))
        .hasRecord();
  }

  @Override
  public boolean isReadyForMarker(long offset) {
    return spool.isReadyForManualFence(offset);
  }

  @Override
  public boolean isValidMarker(long offset, String cutoverId) {
    ImportProgress progress = readProgress();
    return !cutoverId.isEmpty()
        && cutoverId.equals(CutoverIds.getValidId(progress))
        && offset >= progress.getMinMarkerOffset();
  }

  @Override
  public Map<Long, Long> readTotals() {
    return buckets.readTotals();
  }
}
