package io.pinlog.benchmarks.interfaces;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.load.SubscriptionScanner;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;

/** The Java client. */
record JavaApi(PinlogClient client) implements Api {
  @Override
  public long sendSignal(String streamId, String requestId, String json) {
    return await(
            new WorkflowClient(client)
                .sendSignal(Messages.createSignal(streamId, requestId, "Add", json)))
        .getPosition();
  }

  @Override
  public long queryTotal(String streamId) throws IOException {
    return Messages.getTotal(await(new WorkflowClient(client).getWorkflow(streamId)));
  }

  @Override
  public long acquireStream(String streamId) {
    return await(new StoreClient(client).acquireStream(streamId, "bench"));
  }

  @Override
  public long appendEvent(String streamId, long epoch, long position, String json) {
    return await(
            new StoreClient(client)
                .appendRecords(Messages.createAppend(streamId, epoch, position, json)))
        .getPosition();
  }

  @Override
  public long readStream(String streamId) {
    return new StoreClient(client).scanRecords(streamId, 0).mapToLong(Messages::hashPayload).sum();
  }

  @Override
  public long readType(String streamType) {
    LongAdder hash = new LongAdder();
    new SubscriptionScanner(client, streamType + "/")
        .scanChanges(page -> hash.add(Messages.hashPayloads(page)));
    return hash.sum();
  }

  @Override
  public long listWorkflows(String streamType) {
    return new StoreClient(client)
        .scanStreams(ListStreamsRequest.newBuilder().setStreamType(streamType).build())
        .count();
  }

  @Override
  public long readProjection(String name) throws IOException {
    return Messages.sumClaimCounts(await(new ProjectionClient(client).listRows(name, null, 100)));
  }

  @Override
  public long countNodes() {
    return await(new ClusterClient(client).getStatus()).getNodesCount();
  }
}
