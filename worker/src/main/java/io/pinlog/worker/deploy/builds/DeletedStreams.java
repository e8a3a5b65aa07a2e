package io.pinlog.worker.deploy.builds;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.Partitions;

/** Tells whether a build that starts now can read every record. Blocks. */
public record DeletedStreams(RequestExecutor executor) {
  /** Returns whether any partition has deleted a stream of {@code streamType}. */
  public boolean wouldOmit(String streamType) {
    StoreClient store = new StoreClient(executor);
    return await(
            Partitions.callEach(
                await(new ClusterClient(executor).listPartitions()),
                partition ->
                    store.readChanges(
                        ReadChangesRequest.newBuilder()
                            .setCursor(
                                SubscriptionCursor.newBuilder().setSlots(partition.getSlots()))
                            .addStreamTypes(streamType)
                            .setMaxRecordCount(1)
                            .build())))
        .stream()
        .anyMatch(page -> page.getCursor().getDeletionIndex() > 0);
  }
}
