package io.pinlog.server.forward;

import com.google.protobuf.Message;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.AcquireStreamRequest;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ApplicationList;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.FollowStreamRequest;
import io.pinlog.api.v1.GenerationList;
import io.pinlog.api.v1.GetProjectionRequest;
import io.pinlog.api.v1.GetResultRequest;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.PollEffectsRequest;
import io.pinlog.api.v1.PollEffectsResponse;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.EffectClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.ScheduleClient;
import io.pinlog.client.SearchClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.StreamFollower;
import io.pinlog.client.StreamPager;
import io.pinlog.client.VersionCounts;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The operations behind the HTTP routes and the gRPC services. Thread-safe; methods block. */
public final class Forwarder {
  private static final int DEFAULT_LIST_COUNT = 100;
  private static final int MAX_LIST_COUNT = 10_000;
  private static final int MAX_DELIVERY_PAGE_COUNT = 64;

  /** A wait continues after its caller has disconnected. */
  private static final int MAX_WAIT_MS = 300_000;

  private final StoreClient store;
  private final WorkflowClient workflows;
  private final ProjectionClient projections;
  private final ClusterClient cluster;
  private final DeployClient deploys;
  private final ScheduleClient schedules;
  private final RequestExecutor executor;
  private final RequestExecutor readerExecutor;
  private final MemoryBudget budget;
  private final MemoryBudget subscriptionBudget;
  private final RequestBudgets pacing;
  private final GroupConsumers groupConsumers;

  Forwarder(
      PinlogClient executor,
      MemoryBudget budget,
      MemoryBudget subscriptionBudget,
      RequestBudgets pacing) {
    this.pacing = pacing;
    this.executor = executor;
    this.subscriptionBudget = subscriptionBudget;
    deploys = new DeployClient(executor);
    schedules = new ScheduleClient(executor);
    store = new StoreClient(executor);
    workflows = new WorkflowClient(executor);
    projections = new ProjectionClient(executor);
    cluster = new ClusterClient(executor);
    this.budget = budget;
    readerExecutor = new ReaderExecutor(executor, executor::execute);
    groupConsumers = new GroupConsumers(executor, readerExecutor, subscriptionBudget);
  }

  public HandoffResponse acquireStream(AcquireStreamRequest request) {
    long epoch = Futures.await(store.acquireStream(request.getStreamId(), request.getOwner()));
    return HandoffResponse.newBuilder().setEpoch(epoch).build();
  }

  public HandoffResponse handOff(HandoffRequest request) {
    return awaitResponse(store.handOff(request));
  }

  public AppendResponse appendRecords(AppendRequest request) {
    return awaitResponse(store.appendRecords(request));
  }

  public ReadStreamResponse readStream(ReadStreamRequest request) {
    return awaitResponse(store.readStream(request));
  }

  public SignalResponse sendSignal(SignalRequest request) {
    return awaitResponse(startSignal(request));
  }

  public GetWorkflowResponse getResult(GetResultRequest request) {
    return awaitResponse(
        workflows.awaitResult(
            request.getStreamId(), Duration.ofMillis(Math.min(request.getWaitMs(), MAX_WAIT_MS))));
  }

  public SignalResponse requestCancellation(CancelWorkflowRequest request) {
    return awaitResponse(workflows.requestCancellation(request));
  }

  /** Does not block. */
  public CompletableFuture<SignalResponse> startSignal(SignalRequest request) {
    return workflows
        .sendSignal(
            request.getWaitMs() > MAX_WAIT_MS
                ? request.toBuilder().setWaitMs(MAX_WAIT_MS).build()
                : request)
        .thenApply(
            response -> {
              budget.checkResponseFits(response.getSerializedSize());
              return response;
            });
  }

  public GetWorkflowResponse getWorkflow(GetWorkflowRequest request) {
    return awaitResponse(workflows.getWorkflow(request));
  }

  public ResetWorkflowResponse resetWorkflow(ResetWorkflowRequest request) {
    return awaitResponse(workflows.resetWorkflow(request));
  }

  public GetWorkflowResponse retryTask(RetryTaskRequest request) {
    return awaitResponse(workflows.retryTask(request));
  }

  public GetWorkflowResponse cancelTask(CancelTaskRequest request) {
    return awaitResponse(workflows.cancelTask(request));
  }

  public SignalResponse cancelWorkflow(CancelWorkflowRequest request) {
    return awaitResponse(workflows.cancelWorkflow(request));
  }

  public GetWorkflowResponse unparkWorkflow(String streamId) {
    return awaitResponse(workflows.unparkWorkflow(streamId));
  }

  public ListDeliveriesResponse listDeliveries(ListDeliveriesRequest request) {
    int limit = getListLimit(request.getMaxDeliveryCount());
    return new DeliveryClient(executor)
        .readPages(request.toBuilder().setMaxDeliveryCount(limit).build(), MAX_DELIVERY_PAGE_COUNT);
  }

  public Delivery failDelivery(FailDeliveryRequest request) {
    return awaitResponse(new DeliveryClient(executor).failDelivery(request));
  }

  /** The client has the rights of the caller. */
  public SearchClient getSearchClient() {
    return new SearchClient(executor);
  }

  /** The client has the rights of the caller. */
  public ScheduleClient getScheduleClient() {
    return schedules;
  }

  /** Ends, without keeping a lease, once the caller {@code isAbandoned}. */
  public PollEffectsResponse pollEffects(PollEffectsRequest request, BooleanSupplier isAbandoned) {
    EffectClient effects = new EffectClient(executor, request.getEffect());
    // A grant that reaches a caller who has left must not become a lease.
    RequestExecutor guarded =
        call ->
            isAbandoned.getAsBoolean() && !call.getEffect().hasReturnLease()
                ? CompletableFuture.failedFuture(
                    new PinlogException(ErrorCode.CONFLICT, "The caller has disconnected"))
                : executor.execute(call);
    List<LeasedEffect> leases =
        Futures.await(
            new EffectClient(guarded, request.getEffect())
                .pollEffects(
                    request.getWorker(),
                    request.getMaxCount() == 0 ? 1 : request.getMaxCount(),
                    Duration.ofMillis(Math.min(request.getWaitMs(), MAX_WAIT_MS))));
    if (isAbandoned.getAsBoolean()) {
      effects.returnLeases(leases);
      return PollEffectsResponse.getDefaultInstance();
    }
    return PollEffectsResponse.newBuilder().addAllEffects(leases).build();
  }

  /** Makes {@code call} with the rights of the caller, and waits for its result. */
  public <T extends Message> T callEffect(
      EffectName effect, Function<EffectClient, CompletableFuture<T>> call) {
    return awaitResponse(call.apply(new EffectClient(executor, effect)));
  }

  /** Makes {@code call} with the rights of the caller, and waits for its result. */
  public <T> T callRetention(Function<RetentionClient, CompletableFuture<T>> call) {
    return Futures.await(call.apply(new RetentionClient(executor)));
  }

  public SubscriptionReader openSubscription(SubscribeRequest request) {
    return new SubscriptionReader(readerExecutor, subscriptionBudget, pacing, request);
  }

  public StreamFollower openFollower(FollowStreamRequest request) {
    StreamFollower follower =
        request.getFromLatest()
            ? StreamFollower.openAtLatest(readerExecutor, request.getStreamId())
            : StreamFollower.open(readerExecutor, request.getStreamId(), request.getFromPosition());
    follower.setUpcast(request.getUpcast());
    return follower;
  }

  public GroupConsumers getGroupConsumers() {
    return groupConsumers;
  }

  /** Returns when the rollout has ended. */
  public Rollout runRollout(RolloutRequest request) {
    return Futures.await(deploys.runRollout(request, progress -> {}));
  }

  public ApplicationList listApplications() {
    return ApplicationList.newBuilder()
        .addAllApplications(Futures.await(deploys.listApplications()))
        .build();
  }

  public GenerationList listGenerations(String application) {
    return Futures.await(deploys.getHistory(application));
  }

  DeployClient getDeployClient() {
    return deploys;
  }

  public ClusterStatus getClusterStatus() {
    return awaitResponse(cluster.getStatus());
  }

  /** Returns when the purge is done. */
  public PurgeReport purgeCluster(String requestId) {
    return Futures.await(
        cluster.purgeCluster(
            requestId.isEmpty() ? UUID.randomUUID().toString() : requestId, _ -> {}));
  }

  public ProjectionView awaitProjection(
      String name, String streamId, long position, Duration timeout) {
    StreamIds.validateName("projection", name);
    return awaitResponse(projections.awaitRecord(name, streamId, position, timeout));
  }

  public ProjectionView getProjection(GetProjectionRequest request) {
    String name = request.getName();
    StreamIds.validateName("projection", name);
    ListRowsRequest page = request.getListRows();
    ProjectionClient reader =
        request.getAllowIncomplete() ? projections.allowIncomplete() : projections;
    return awaitResponse(
        switch (request.getSelectorCase()) {
          case KEY -> reader.getRow(name, request.getKey());
          case LIST_ROWS ->
              reader.listRows(
                  name,
                  page.hasAfterKey() ? page.getAfterKey() : null,
                  getListLimit(page.getMaxRowCount()));
          case SELECTOR_NOT_SET -> projections.getStatus(name);
        });
  }

  public ListStreamsResponse listStreams(ListStreamsRequest request) {
    return new StreamPager(executor, this::awaitResponse)
        .readPage(request, getListLimit(request.getMaxStreamCount()));
  }

  /** Returns the stream counts of every deployed logic version that has had a stream. */
  public List<VersionCount> listVersionCounts() {
    List<ApplicationState> applications = Futures.await(deploys.listApplications());
    VersionCounts counts = Futures.await(VersionCounts.fetchCounts(executor));
    return applications.stream()
        .flatMap(state -> state.getDeployment().getStreamTypesList().stream())
        .flatMap(
            type ->
                Deployments.listAssignments(type).stream()
                    .map(
                        version ->
                            counts.getCount(type.getStreamType(), version.getLogicVersion())))
        .filter(count -> !count.getStreamType().isEmpty())
        .toList();
  }

  /** Returns an executor that has the rights of the caller. */
  public RequestExecutor getExecutor() {
    return executor;
  }

  /** A response is charged while it waits for the calling thread, which may be far behind. */
  private <T extends Message> T awaitResponse(CompletableFuture<T> future) {
    T response =
        Futures.await(
            future.thenApply(
                message -> {
                  budget.checkResponseFits(message.getSerializedSize());
                  budget.chargeBytes(message.getSerializedSize());
                  return message;
                }));
    budget.releaseBytes(response.getSerializedSize());
    return response;
  }

  private static int getListLimit(int requestedCount) {
    return requestedCount <= 0 ? DEFAULT_LIST_COUNT : Math.min(requestedCount, MAX_LIST_COUNT);
  }
}
