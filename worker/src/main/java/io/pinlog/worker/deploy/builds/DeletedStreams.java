package io.pinlog.worker.deploy.builds;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ListArchivedStreamsQuery;
import io.pinlog.api.v1.RowsQuery;
import io.pinlog.api.v1.RowsResponse;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.Partitions;
import java.util.concurrent.CompletableFuture;

/** Tells whether a build that starts now can read every record. Blocks. */
public record DeletedStreams(RequestExecutor executor) {
  private static final int PAGE_STREAM_COUNT = 1000;

  /** Returns whether a deleted stream of {@code streamType} has, or may have, no archived copy. */
  public boolean wouldOmit(String streamType) {
    ListArchivedStreamsQuery query =
        ListArchivedStreamsQuery.newBuilder()
            .setStreamType(streamType)
            .setMaxStreamCount(PAGE_STREAM_COUNT)
            .build();
    return await(
            Partitions.callEach(
                await(new ClusterClient(executor).listPartitions()),
                partition -> findUnarchivedStream(partition, query)))
        .contains(true);
  }

  /** The first page decides, unless streams were deleted below feature level 4. */
  private CompletableFuture<Boolean> findUnarchivedStream(
      GroupInfo partition, ListArchivedStreamsQuery query) {
    return new StoreClient(Partitions.requireSlots(executor, partition.getSlots()))
        .queryRows(
            partition.getGroupId(), RowsQuery.newBuilder().setListArchivedStreams(query).build())
        .thenApply(RowsResponse::getArchivedStreams)
        .thenCompose(
            page ->
                page.getHasUnarchivedStreams()
                        || !page.getHasUntrackedDeletions()
                        || page.getNextKey().isEmpty()
                    ? CompletableFuture.completedFuture(page.getHasUnarchivedStreams())
                    : findUnarchivedStream(
                        partition, query.toBuilder().setStartKey(page.getNextKey()).build()));
  }
}
