package io.pinlog.server.grpc;

import com.google.protobuf.Message;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.BatchRequest;
import io.pinlog.api.v1.ClusterServiceGrpc;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.ConsumerBatch;
import io.pinlog.api.v1.ConsumerGroupList;
import io.pinlog.api.v1.ConsumerGroupServiceGrpc;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.DeployServiceGrpc;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectServiceGrpc;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.IndexStatusList;
import io.pinlog.api.v1.PollGroupRequest;
import io.pinlog.api.v1.ProjectionServiceGrpc;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetentionServiceGrpc;
import io.pinlog.api.v1.RetentionStatusList;
import io.pinlog.api.v1.ScheduleServiceGrpc;
import io.pinlog.api.v1.SearchServiceGrpc;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamServiceGrpc;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.EffectClient;
import io.pinlog.client.Futures;
import io.pinlog.client.GroupConsumer;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.ScheduleClient;
import io.pinlog.server.forward.Forwarder;
import io.pinlog.server.forward.ForwarderFactory;
import io.pinlog.server.forward.SubscriptionReader;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import io.pinlog.server.limits.RequestScope;
import io.pinlog.server.limits.StallTimer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Implements services.proto. Each call but a small signal runs on a virtual thread. */
public final class PublicServices {
  private static final Duration WATERMARK_INTERVAL = Duration.ofSeconds(1);

  private static final int CONNECTIONS_PER_BUDGET = 2;
  private static final int MAX_UNTIMED_RESPONSE_BYTES = 1024;

  private final ForwarderFactory forwarders;
  private final RequestBudgets budgets;

  public PublicServices(ForwarderFactory forwarders, RequestBudgets budgets) {
    this.forwarders = forwarders;
    this.budgets = budgets;
  }

  public List<ServerServiceDefinition> createServices() {
    return List.of(
        ServerServiceDefinition.builder(StreamServiceGrpc.getServiceDescriptor())
            .addMethod(
                StreamServiceGrpc.getAcquireStreamMethod(), createHandler(Forwarder::acquireStream))
            .addMethod(StreamServiceGrpc.getHandoffMethod(), createHandler(Forwarder::handOff))
            .addMethod(StreamServiceGrpc.getAppendMethod(), createHandler(Forwarder::appendRecords))
            .addMethod(
                StreamServiceGrpc.getReadStreamMethod(), createHandler(Forwarder::readStream))
            .addMethod(
                StreamServiceGrpc.getDeleteStreamMethod(),
                createRetentionHandler(
                    (RetentionClient client, DeleteStreamRequest request) ->
                        client.deleteStream(request)))
            .addMethod(
                StreamServiceGrpc.getListStreamsMethod(), createHandler(Forwarder::listStreams))
            .addMethod(
                StreamServiceGrpc.getSubscribeMethod(),
                ServerCalls.asyncServerStreamingCall(this::startSubscription))
            .addMethod(
                StreamServiceGrpc.getFollowStreamMethod(),
                ServerCalls.asyncServerStreamingCall(
                    (request, observer) ->
                        FollowCalls.startCall(
                            forwarders.getForwarder(CallAuthenticator.getCaller()),
                            request,
                            observer)))
            .build(),
        ServerServiceDefinition.builder(WorkflowServiceGrpc.getServiceDescriptor())
            .addMethod(
                WorkflowServiceGrpc.getListDeliveriesMethod(),
                createHandler(Forwarder::listDeliveries))
            .addMethod(
                WorkflowServiceGrpc.getFailDeliveryMethod(), createHandler(Forwarder::failDelivery))
            .addMethod(
                WorkflowServiceGrpc.getSignalMethod(),
                TraceMetadata.wrapHandler(ServerCalls.asyncUnaryCall(this::startSignal)))
            .addMethod(
                WorkflowServiceGrpc.getGetWorkflowMethod(), createHandler(Forwarder::getWorkflow))
            .addMethod(
                WorkflowServiceGrpc.getResetWorkflowMethod(),
                createHandler(Forwarder::resetWorkflow))
            .addMethod(
                WorkflowServiceGrpc.getRetryTaskMethod(), createHandler(Forwarder::retryTask))
            .addMethod(
                WorkflowServiceGrpc.getCancelTaskMethod(), createHandler(Forwarder::cancelTask))
            .addMethod(
                WorkflowServiceGrpc.getDeleteWorkflowMethod(),
                createRetentionHandler(
                    (RetentionClient client, DeleteStreamRequest request) ->
                        client.deleteWorkflow(request)))
            .addMethod(
                WorkflowServiceGrpc.getCancelWorkflowMethod(),
                TraceMetadata.wrapHandler(createHandler(Forwarder::cancelWorkflow)))
            .addMethod(
                WorkflowServiceGrpc.getRequestCancellationMethod(),
                TraceMetadata.wrapHandler(createHandler(Forwarder::requestCancellation)))
            .addMethod(
                WorkflowServiceGrpc.getGetResultMethod(), createHandler(Forwarder::getResult))
            .addMethod(
                WorkflowServiceGrpc.getUnparkWorkflowMethod(),
                createHandler(
                    (forwarder, request) -> forwarder.unparkWorkflow(request.getStreamId())))
            .build(),
        ServerServiceDefinition.builder(RetentionServiceGrpc.getServiceDescriptor())
            .addMethod(
                RetentionServiceGrpc.getSetRetentionPolicyMethod(),
                createRetentionHandler(RetentionClient::setPolicy))
            .addMethod(
                RetentionServiceGrpc.getPreviewRetentionPolicyMethod(),
                createRetentionHandler(RetentionClient::previewPolicy))
            .addMethod(
                RetentionServiceGrpc.getGetRetentionPolicyMethod(),
                createRetentionHandler((client, scope) -> client.getPolicy(scope.getStreamType())))
            .addMethod(
                RetentionServiceGrpc.getListRetentionPoliciesMethod(),
                createRetentionHandler(
                    (client, scope) ->
                        client
                            .listPolicies(scope.getStreamType())
                            .thenApply(
                                policies ->
                                    RetentionStatusList.newBuilder()
                                        .addAllPolicies(policies)
                                        .build())))
            .addMethod(
                RetentionServiceGrpc.getRemoveRetentionPolicyMethod(),
                createRetentionHandler(
                    (client, scope) -> client.removePolicy(scope.getStreamType())))
            .build(),
        createScheduleService(),
        createEffectService(),
        ServerServiceDefinition.builder(SearchServiceGrpc.getServiceDescriptor())
            .addMethod(
                SearchServiceGrpc.getSearchMethod(), createHandler(Forwarder::searchWorkflows))
            .addMethod(
                SearchServiceGrpc.getCreateIndexMethod(),
                createHandler((forwarder, index) -> forwarder.getSearchClient().createIndex(index)))
            .addMethod(
                SearchServiceGrpc.getListIndexesMethod(),
                createHandler(
                    (forwarder, scope) ->
                        IndexStatusList.newBuilder()
                            .addAllIndexes(
                                forwarder.getSearchClient().listIndexes(scope.getStreamType()))
                            .build()))
            .addMethod(
                SearchServiceGrpc.getDeleteIndexMethod(),
                createHandler(
                    (forwarder, index) -> {
                      forwarder
                          .getSearchClient()
                          .deleteIndex(index.getStreamType(), index.getName());
                      return Empty.getDefaultInstance();
                    }))
            .build(),
        createConsumerGroupService(),
        ServerServiceDefinition.builder(ProjectionServiceGrpc.getServiceDescriptor())
            .addMethod(
                ProjectionServiceGrpc.getGetProjectionMethod(),
                createHandler(Forwarder::getProjection))
            .build(),
        ServerServiceDefinition.builder(DeployServiceGrpc.getServiceDescriptor())
            .addMethod(
                DeployServiceGrpc.getUploadReleaseMethod(),
                ServerCalls.asyncClientStreamingCall(
                    observer ->
                        new UploadReceiver(
                            forwarders, (ServerCallStreamObserver<ReleaseManifest>) observer)))
            .addMethod(
                DeployServiceGrpc.getRunRolloutMethod(), createHandler(Forwarder::runRollout))
            .addMethod(
                DeployServiceGrpc.getListApplicationsMethod(),
                createHandler((forwarder, request) -> forwarder.listApplications()))
            .addMethod(
                DeployServiceGrpc.getListGenerationsMethod(),
                createHandler(
                    (forwarder, request) -> forwarder.listGenerations(request.getApplication())))
            .build(),
        ServerServiceDefinition.builder(ClusterServiceGrpc.getServiceDescriptor())
            .addMethod(
                ClusterServiceGrpc.getGetClusterStatusMethod(),
                createHandler((forwarder, request) -> forwarder.getClusterStatus()))
            .addMethod(
                ClusterServiceGrpc.getPurgeClusterMethod(),
                createHandler(
                    (forwarder, request) -> forwarder.purgeCluster(request.getRequestId())))
            .build());
  }

  private ServerServiceDefinition createConsumerGroupService() {
    return ServerServiceDefinition.builder(ConsumerGroupServiceGrpc.getServiceDescriptor())
        .addMethod(
            ConsumerGroupServiceGrpc.getPutGroupMethod(),
            createGroupHandler(ConsumerGroupClient::putGroup))
        .addMethod(
            ConsumerGroupServiceGrpc.getGetGroupMethod(),
            createGroupHandler((client, group) -> client.getGroup(group.getName())))
        .addMethod(
            ConsumerGroupServiceGrpc.getListGroupsMethod(),
            createGroupHandler(
                (client, _) ->
                    ConsumerGroupList.newBuilder().addAllGroups(client.listGroups()).build()))
        .addMethod(
            ConsumerGroupServiceGrpc.getDeleteGroupMethod(),
            createGroupHandler(
                (client, group) -> {
                  client.deleteGroup(group.getName());
                  return Empty.getDefaultInstance();
                }))
        .addMethod(
            ConsumerGroupServiceGrpc.getPollBatchMethod(),
            (call, headers) ->
                this.<PollGroupRequest, ConsumerBatch>createHandler(
                        (forwarder, poll) ->
                            forwarder.getGroupConsumers().pollBatch(poll, call::isCancelled))
                    .startCall(call, headers))
        .addMethod(
            ConsumerGroupServiceGrpc.getAcknowledgeBatchMethod(),
            createBatchHandler(GroupConsumer::acknowledgeBatch))
        .addMethod(
            ConsumerGroupServiceGrpc.getExtendBatchMethod(),
            createBatchHandler(GroupConsumer::extendBatch))
        .addMethod(
            ConsumerGroupServiceGrpc.getReleaseBatchMethod(),
            createBatchHandler(GroupConsumer::releaseBatch))
        .build();
  }

  private <Q extends Message, R extends Message> ServerCallHandler<Q, R> createGroupHandler(
      BiFunction<ConsumerGroupClient, Q, R> operation) {
    return createHandler(
        (forwarder, request) ->
            operation.apply(forwarder.getGroupConsumers().getClient(), request));
  }

  private ServerCallHandler<BatchRequest, Empty> createBatchHandler(
      BiConsumer<GroupConsumer, String> update) {
    return createHandler(
        (forwarder, request) -> forwarder.getGroupConsumers().updateBatch(request, update));
  }

  private <Q extends Message, R extends Message> ServerCallHandler<Q, R> createHandler(
      BiFunction<Forwarder, Q, R> operation) {
    return ServerCalls.asyncUnaryCall(
        (request, observer) ->
            startCall(
                request,
                (ServerCallStreamObserver<R>) observer,
                (forwarder, scope) ->
                    executeOnThread(
                        request,
                        scope,
                        () ->
                            CompletableFuture.completedFuture(
                                operation.apply(forwarder, request)))));
  }

  private ServerServiceDefinition createScheduleService() {
    return ServerServiceDefinition.builder(ScheduleServiceGrpc.getServiceDescriptor())
        .addMethod(
            ScheduleServiceGrpc.getPutScheduleMethod(),
            createScheduleHandler(ScheduleClient::putSchedule))
        .addMethod(
            ScheduleServiceGrpc.getListSchedulesMethod(),
            createScheduleHandler(ScheduleClient::listSchedules))
        .addMethod(
            ScheduleServiceGrpc.getGetScheduleMethod(),
            createScheduleHandler(
                (client, key) -> client.getSchedule(key.getStreamType(), key.getName())))
        .addMethod(
            ScheduleServiceGrpc.getPauseScheduleMethod(),
            createScheduleHandler(
                (client, pause) ->
                    client.pauseSchedule(
                        pause.getSchedule().getStreamType(),
                        pause.getSchedule().getName(),
                        pause.getReason())))
        .addMethod(
            ScheduleServiceGrpc.getResumeScheduleMethod(),
            createScheduleHandler(
                (client, key) -> client.resumeSchedule(key.getStreamType(), key.getName())))
        .addMethod(
            ScheduleServiceGrpc.getTriggerScheduleMethod(),
            createScheduleHandler(
                (client, trigger) ->
                    client.triggerSchedule(
                        trigger.getSchedule().getStreamType(),
                        trigger.getSchedule().getName(),
                        Instant.ofEpochMilli(trigger.getTimeMs()))))
        .addMethod(
            ScheduleServiceGrpc.getDeleteScheduleMethod(),
            createScheduleHandler(
                (client, key) -> {
                  client.deleteSchedule(key.getStreamType(), key.getName());
                  return Empty.getDefaultInstance();
                }))
        .build();
  }

  private <Q extends Message, R extends Message> ServerCallHandler<Q, R> createScheduleHandler(
      BiFunction<ScheduleClient, Q, R> operation) {
    return createHandler(
        (forwarder, request) -> operation.apply(forwarder.getScheduleClient(), request));
  }

  private ServerServiceDefinition createEffectService() {
    return ServerServiceDefinition.builder(EffectServiceGrpc.getServiceDescriptor())
        .addMethod(EffectServiceGrpc.getPollEffectsMethod(), createHandler(Forwarder::pollEffects))
        .addMethod(
            EffectServiceGrpc.getHeartbeatEffectMethod(),
            createEffectHandler(HeartbeatEffectRequest::getEffect, EffectClient::sendHeartbeat))
        .addMethod(
            EffectServiceGrpc.getCompleteEffectMethod(),
            createEffectHandler(CompleteEffectRequest::getEffect, EffectClient::completeEffect))
        .addMethod(
            EffectServiceGrpc.getFailEffectMethod(),
            createEffectHandler(FailEffectRequest::getEffect, EffectClient::failEffect))
        .addMethod(
            EffectServiceGrpc.getGetEffectStatusMethod(),
            createEffectHandler(effect -> effect, (client, _) -> client.getStatus()))
        .build();
  }

  private <Q extends Message, R extends Message> ServerCallHandler<Q, R> createEffectHandler(
      Function<Q, EffectName> nameGetter,
      BiFunction<EffectClient, Q, CompletableFuture<R>> operation) {
    return createHandler(
        (forwarder, request) ->
            forwarder.callEffect(
                nameGetter.apply(request), client -> operation.apply(client, request)));
  }

  private void startSignal(SignalRequest request, StreamObserver<SignalResponse> observer) {
    startCall(
        request,
        (ServerCallStreamObserver<SignalResponse>) observer,
        (forwarder, scope) ->
            request.getSerializedSize() <= RequestBudgets.MAX_INLINE_BYTES
                ? forwarder.startSignal(request)
                : executeOnThread(request, scope, () -> forwarder.startSignal(request)));
  }

  private static <R extends Message> CompletableFuture<R> executeOnThread(
      Message request, RequestScope scope, Supplier<CompletableFuture<R>> operation) {
    String streamType =
        Forwarder.findStreamType(
            switch (request) {
              case ReadStreamRequest read -> read.getStreamId();
              case SignalRequest signal -> signal.getStreamId();
              case AppendRequest append -> append.getStreamId();
              default -> "";
            });
    return CompletableFuture.supplyAsync(
            () ->
                request instanceof ReadStreamRequest
                    ? scope.executeRead(
                        streamType, operation, page -> Futures.await(page).getSerializedSize())
                    : scope.executeRequest(streamType, request.getSerializedSize(), operation),
            Thread::startVirtualThread)
        .thenCompose(response -> response);
  }

  private <Q extends Message, R extends Message> ServerCallHandler<Q, R> createRetentionHandler(
      BiFunction<RetentionClient, Q, CompletableFuture<R>> operation) {
    return createHandler(
        (forwarder, request) ->
            forwarder.callRetention(client -> operation.apply(client, request)));
  }

  private <R extends Message> void startCall(
      Message request,
      ServerCallStreamObserver<R> call,
      BiFunction<Forwarder, RequestScope, CompletableFuture<R>> operation) {
    long requestCost = MemoryBudget.computeRequestCost(request.getSerializedSize());
    MemoryBudget budget = budgets.selectBudget(requestCost);
    MemoryBudget connectionBudget =
        ClientConnections.getBudget(budget.getLimitBytes() / CONNECTIONS_PER_BUDGET);
    Channel channel = ClientConnections.getChannel();
    if (budget.isExhausted() || connectionBudget.isExhausted()) {
      call.onError(
          GrpcErrors.convertError(
              new PinlogException(ErrorCode.OVERLOADED, "The node's forwarding buffer is full")));
      return;
    }
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    AtomicBoolean isRequestCharged = new AtomicBoolean(true);
    Runnable bodyReleaser =
        () -> {
          if (isRequestCharged.getAndSet(false)) {
            budget.releaseBytes(requestCost);
            connectionBudget.releaseBytes(requestCost);
          }
        };
    RequestScope scope = new RequestScope(budgets, bodyReleaser);
    Forwarder forwarder = forwarders.getForwarder(CallAuthenticator.getCaller()).withScope(scope);
    call.setOnCancelHandler(
        () -> {
          scope.abandonRequest();
          ended.complete(true);
        });
    call.setOnCloseHandler(() -> ended.complete(true));
    budget.chargeBytes(requestCost);
    connectionBudget.chargeBytes(requestCost);
    var _ =
        CompletableFuture.completedFuture(scope)
            .thenCompose(_ -> operation.apply(forwarder, scope))
            .thenAccept(
                response -> {
                  chargeResponse(response.getSerializedSize(), channel, connectionBudget, ended);
                  call.onNext(response);
                  call.onCompleted();
                })
            .whenComplete(
                (_, error) -> {
                  bodyReleaser.run();
                  scope.close();
                  if (error != null) {
                    call.onError(GrpcErrors.convertError(error));
                  }
                });
  }

  /** gRPC cannot withdraw a response, so a client that does not read it loses its connection. */
  private void chargeResponse(
      int responseBytes,
      Channel channel,
      MemoryBudget connectionBudget,
      CompletableFuture<?> ended) {
    MemoryBudget budget = budgets.selectBudget(responseBytes);
    budget.chargeBytes(responseBytes);
    connectionBudget.chargeBytes(responseBytes);
    ended.thenRun(
        () -> {
          budget.releaseBytes(responseBytes);
          connectionBudget.releaseBytes(responseBytes);
        });
    if (connectionBudget.getUsedBytes() > StallTimer.PROGRESS_BYTES
        && responseBytes > MAX_UNTIMED_RESPONSE_BYTES) {
      channel
          .eventLoop()
          .execute(
              () -> {
                StallTimer timer =
                    new StallTimer(
                        channel.eventLoop(),
                        budget::isScarce,
                        _ -> channel.pipeline().firstContext().close());
                timer.startTimer();
                ended.thenRunAsync(timer::stopTimer, channel.eventLoop());
              });
    }
  }

  private void startSubscription(
      SubscribeRequest request, StreamObserver<SubscriptionPage> observer) {
    var call = (ServerCallStreamObserver<SubscriptionPage>) observer;
    Forwarder forwarder = forwarders.getForwarder(CallAuthenticator.getCaller());
    Thread thread = Thread.ofVirtual().unstarted(() -> runSubscription(forwarder, request, call));
    call.setOnCancelHandler(thread::interrupt);
    call.setOnReadyHandler(() -> LockSupport.unpark(thread));
    thread.start();
  }

  private void runSubscription(
      Forwarder forwarder,
      SubscribeRequest request,
      ServerCallStreamObserver<SubscriptionPage> call) {
    try (SubscriptionReader reader = forwarder.openSubscription(request)) {
      SubscriptionPage lastProgress = SubscriptionPage.getDefaultInstance();
      long sentNanos = System.nanoTime();
      while (!call.isCancelled()) {
        if (!call.isReady()) {
          if (System.nanoTime() - sentNanos >= WATERMARK_INTERVAL.toNanos()) {
            reader.dropPrefetchedPages();
          }
          LockSupport.parkNanos(WATERMARK_INTERVAL.toNanos());
          continue;
        }
        SubscriptionPage page =
            reader.readPage(lastProgress.getCaughtUp() ? WATERMARK_INTERVAL : Duration.ZERO);
        if (!page.equals(lastProgress)) {
          call.onNext(page);
          sentNanos = System.nanoTime();
          lastProgress = page.toBuilder().clearChanges().build();
        }
      }
    } catch (RuntimeException e) {
      call.onError(GrpcErrors.convertError(e));
    }
  }
}
