package io.pinlog.benchmarks.interfaces;

import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.pinlog.api.v1.AcquireStreamRequest;
import io.pinlog.api.v1.ClusterServiceGrpc;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GetProjectionRequest;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.ProjectionServiceGrpc;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamServiceGrpc;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.util.Iterator;

/** The public gRPC services of one node, through generated stubs. */
record GrpcApi(ManagedChannel channel) implements Api {
  private static final int LIST_PAGE_SIZE = 10_000;

  @Override
  public long sendSignal(String streamId, String requestId, String json) {
    return WorkflowServiceGrpc.newBlockingStub(channel)
        .signal(Messages.createSignal(streamId, requestId, "Add", json))
        .getPosition();
  }

  @Override
  public long queryTotal(String streamId) throws IOException {
    return Messages.getTotal(
        WorkflowServiceGrpc.newBlockingStub(channel)
            .getWorkflow(GetWorkflowRequest.newBuilder().setStreamId(streamId).build()));
  }

  @Override
  public long acquireStream(String streamId) {
    return StreamServiceGrpc.newBlockingStub(channel)
        .acquireStream(
            AcquireStreamRequest.newBuilder().setStreamId(streamId).setOwner("bench").build())
        .getEpoch();
  }

  @Override
  public long appendEvent(String streamId, long epoch, long position, String json) {
    return StreamServiceGrpc.newBlockingStub(channel)
        .append(Messages.createAppend(streamId, epoch, position, json))
        .getPosition();
  }

  @Override
  public long readStream(String streamId) {
    long hash = 0;
    ReadStreamResponse page = ReadStreamResponse.getDefaultInstance();
    do {
      page =
          StreamServiceGrpc.newBlockingStub(channel)
              .readStream(
                  ReadStreamRequest.newBuilder()
                      .setStreamId(streamId)
                      .setFromPosition(page.getNext())
                      .build());
      hash += page.getRecordsList().stream().mapToLong(Messages::hashPayload).sum();
    } while (page.hasNext());
    return hash;
  }

  @Override
  public long readType(String streamType) throws Exception {
    SubscribeRequest request = SubscribeRequest.newBuilder().addStreamTypes(streamType).build();
    // Closing the context cancels the call.
    try (Context.CancellableContext context = Context.current().withCancellation()) {
      Iterator<SubscriptionPage> pages =
          context.call(() -> StreamServiceGrpc.newBlockingStub(channel).subscribe(request));
      long hash = 0;
      SubscriptionPage page;
      do {
        page = pages.next();
        hash += Messages.hashPayloads(page.getChangesList());
      } while (!page.getCaughtUp());
      return hash;
    }
  }

  @Override
  public long listWorkflows(String streamType) {
    ListStreamsRequest.Builder request =
        ListStreamsRequest.newBuilder().setStreamType(streamType).setMaxStreamCount(LIST_PAGE_SIZE);
    long workflowCount = 0;
    do {
      ListStreamsResponse page =
          StreamServiceGrpc.newBlockingStub(channel).listStreams(request.build());
      workflowCount += page.getHeadsCount();
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return workflowCount;
  }

  @Override
  public long readProjection(String name) throws IOException {
    return Messages.sumClaimCounts(
        ProjectionServiceGrpc.newBlockingStub(channel)
            .getProjection(
                GetProjectionRequest.newBuilder()
                    .setName(name)
                    .setListRows(ListRowsRequest.newBuilder().setMaxRowCount(100))
                    .build()));
  }

  @Override
  public long countNodes() {
    return ClusterServiceGrpc.newBlockingStub(channel)
        .getClusterStatus(Empty.getDefaultInstance())
        .getNodesCount();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
