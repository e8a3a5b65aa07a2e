package io.pinlog.server.grpc;

import com.google.protobuf.Message;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterServiceGrpc;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionServiceGrpc;
import io.pinlog.api.v1.StreamServiceGrpc;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import io.pinlog.server.dispatch.MemoryBudget;
import io.pinlog.server.forward.Forwarder;
import io.pinlog.server.forward.SubscriptionReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Implements services.proto. Each call runs on a virtual thread. */
public final class PublicServices {
  private static final Duration WATERMARK_INTERVAL = Duration.ofSeconds(1);

  private final Forwarder forwarder;
  private final Function<SubscribeRequest, SubscriptionReader> subscriptions;
  private final MemoryBudget budget;

  public PublicServices(
      Forwarder forwarder,
      Function<SubscribeRequest, SubscriptionReader> subscriptions,
      MemoryBudget budget) {
    this.forwarder = forwarder;
    this.subscriptions = subscriptions;
    this.budget = budget;
  }

  public List<ServerServiceDefinition> createServices() {
    return List.of(
        ServerServiceDefinition.builder(StreamServiceGrpc.getServiceDescriptor())
            .addMethod(
                StreamServiceGrpc.getAcquireStreamMethod(), createHandler(forwarder::acquireStream))
            .addMethod(StreamServiceGrpc.getHandoffMethod(), createHandler(forwarder::handOff))
            .addMethod(StreamServiceGrpc.getAppendMethod(), createHandler(forwarder::appendRecords))
            .addMethod(
                StreamServiceGrpc.getReadStreamMethod(), createHandler(forwarder::readStream))
            .addMethod(
                StreamServiceGrpc.getListStreamsMethod(), createHandler(forwarder::listStreams))
            .addMethod(
                StreamServiceGrpc.getSubscribeMethod(),
                ServerCalls.asyncServerStreamingCall(this::startSubscription))
            .build(),
        ServerServiceDefinition.builder(WorkflowServiceGrpc.getServiceDescriptor())
            .addMethod(WorkflowServiceGrpc.getSignalMethod(), createHandler(forwarder::sendSignal))
            .addMethod(
                WorkflowServiceGrpc.getGetWorkflowMethod(),
                createHandler(request -> forwarder.getWorkflow(request.getStreamId())))
            .addMethod(
                WorkflowServiceGrpc.getCancelWorkflowMethod(),
                createHandler(forwarder::cancelWorkflow))
            .addMethod(
                WorkflowServiceGrpc.getUnparkWorkflowMethod(),
                createHandler(request -> forwarder.unparkWorkflow(request.getStreamId())))
            .build(),
        ServerServiceDefinition.builder(ProjectionServiceGrpc.getServiceDescriptor())
            .addMethod(
                ProjectionServiceGrpc.getGetProjectionMethod(),
                createHandler(forwarder::getProjection))
            .build(),
        ServerServiceDefinition.builder(ClusterServiceGrpc.getServiceDescriptor())
            .addMethod(
                ClusterServiceGrpc.getGetClusterStatusMethod(),
                createHandler(request -> forwarder.getClusterStatus()))
            .build());
  }

  private <Q extends Message, R extends Message> ServerCallHandler<Q, R> createHandler(
      Function<Q, R> operation) {
    return ServerCalls.asyncUnaryCall(
        (request, observer) ->
            startCall(request, (ServerCallStreamObserver<R>) observer, operation));
  }

  private <Q extends Message, R extends Message> void startCall(
      Q request, ServerCallStreamObserver<R> call, Function<Q, R> operation) {
    if (budget.isExhausted()) {
      call.onError(
          GrpcErrors.convertError(
              new PinlogException(ErrorCode.OVERLOADED, "The node's forwarding buffer is full")));
      return;
    }
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    call.setOnCancelHandler(() -> ended.complete(true));
    call.setOnCloseHandler(() -> ended.complete(true));
    long requestCost = MemoryBudget.computeRequestCost(request.getSerializedSize());
    budget.chargeBytes(requestCost);
    Thread.startVirtualThread(
        () -> {
          try {
            R response = operation.apply(request);
            int responseBytes = response.getSerializedSize();
            budget.chargeBytes(responseBytes);
            ended.thenRun(() -> budget.releaseBytes(responseBytes));
            call.onNext(response);
            call.onCompleted();
          } catch (RuntimeException e) {
            call.onError(GrpcErrors.convertError(e));
          } finally {
            budget.releaseBytes(requestCost);
          }
        });
  }

  private void startSubscription(
      SubscribeRequest request, StreamObserver<SubscriptionPage> observer) {
    var call = (ServerCallStreamObserver<SubscriptionPage>) observer;
    Thread thread = Thread.ofVirtual().unstarted(() -> runSubscription(request, call));
    call.setOnCancelHandler(thread::interrupt);
    call.setOnReadyHandler(() -> LockSupport.unpark(thread));
    thread.start();
  }

  private void runSubscription(
      SubscribeRequest request, ServerCallStreamObserver<SubscriptionPage> call) {
    try (SubscriptionReader reader = subscriptions.apply(request)) {
      SubscriptionPage lastProgress = SubscriptionPage.getDefaultInstance();
      while (!call.isCancelled()) {
        if (!call.isReady()) {
          LockSupport.parkNanos(WATERMARK_INTERVAL.toNanos());
          continue;
        }
        try {
          SubscriptionPage page =
              reader.readPage(lastProgress.getCaughtUp() ? WATERMARK_INTERVAL : Duration.ZERO);
          if (!page.equals(lastProgress)) {
            call.onNext(page);
            lastProgress = page.toBuilder().clearChanges().build();
          }
        } catch (PinlogException e) {
          if (!e.isRetryable()) {
            throw e;
          }
        }
      }
    } catch (RuntimeException e) {
      call.onError(GrpcErrors.convertError(e));
    }
  }
}
