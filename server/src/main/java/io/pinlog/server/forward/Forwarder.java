package io.pinlog.server.forward;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.pinlog.api.Deployments;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StateParts;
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
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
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
import io.pinlog.client.internal.PartitionPages;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import io.pinlog.server.limits.RequestScope;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operations behind the HTTP routes and the gRPC services. Thread-safe; methods block. */
public final class Forwarder {
  private static final int DEFAULT_LIST_COUNT = 100;
  private static final int MAX_LIST_COUNT = 10_000;
  private static final int MAX_DELIVERY_PAGE_COUNT = 64;

  private static final int MAX_WAIT_MS = 300_000;

  /** The call, the futures and the response of one signal of a batch. */
  private static final int BATCH_SIGNAL_BYTES = 2048;

  private static final int SEARCH_MATCH_BYTES = 1024;
  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LISTING_STALL_TIMEOUT = Duration.ofMillis(500);

  /** Leaves half of a grant's validity for its leases. */
  private static final Duration GRANT_RESERVATION_TIMEOUT =
      Duration.ofMillis(EffectRequests.GRANT_TIMEOUT_MS / 2);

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
  private final SharedProbes sharedProbes;
  private final MemoryBudget cursorBudget;
  private final GroupConsumers groupConsumers;
  private final IntSupplier partitionCount;
  private final @Nullable RequestScope scope;

  Forwarder(
      PinlogClient executor,
      MemoryBudget budget,
      MemoryBudget subscriptionBudget,
      RequestBudgets pacing,
      SharedProbes sharedProbes,
      MemoryBudget cursorBudget,
      IntSupplier partitionCount) {
    this.partitionCount = partitionCount;
    scope = null;
    this.pacing = pacing;
    this.sharedProbes = sharedProbes;
    this.cursorBudget = cursorBudget;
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

  private Forwarder(Forwarder parent, RequestScope scope) {
    store = parent.store;
    workflows = parent.workflows;
    projections = parent.projections;
    cluster = parent.cluster;
    deploys = parent.deploys;
    schedules = parent.schedules;
    executor = parent.executor;
    readerExecutor = parent.readerExecutor;
    budget = parent.budget;
    subscriptionBudget = parent.subscriptionBudget;
    pacing = parent.pacing;
    sharedProbes = parent.sharedProbes;
    cursorBudget = parent.cursorBudget;
    groupConsumers = parent.groupConsumers;
    partitionCount = parent.partitionCount;
    this.scope = scope;
  }

  /** Returns the forwarder of one request. Only that can wait, poll, list rows or search. */
  public Forwarder withScope(RequestScope requestScope) {
    return new Forwarder(this, requestScope);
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

  /** Ends like an expired wait once the request is cancelled. */
  public GetWorkflowResponse getResult(GetResultRequest request) {
    String streamId = request.getStreamId();
    if (request.getWaitMs() <= 0) {
      return awaitResponse(workflows.awaitResult(streamId, Duration.ZERO));
    }
    String streamType = findStreamType(streamId);
    RequestExecutor waiting = createWaitExecutor(streamType);
    // The state is read in a turn, after the wait.
    WorkflowClient client =
        new WorkflowClient(
            call ->
                call.hasAwait()
                    ? waiting.execute(call)
                    : CompletableFuture.supplyAsync(
                        () ->
                            getScope()
                                .executeRead(
                                    streamType,
                                    () -> Futures.await(executor.execute(call)),
                                    Response::getSerializedSize),
                        Thread::startVirtualThread));
    try {
      return awaitResponse(
          client.awaitResult(
              streamId, Duration.ofMillis(Math.min(request.getWaitMs(), MAX_WAIT_MS))));
    } catch (PinlogException e) {
      if (!getScope().getCancellation().isDone()) {
        throw e;
      }
      return awaitResponse(client.awaitResult(streamId, Duration.ZERO));
    }
  }

  public SignalResponse requestCancellation(CancelWorkflowRequest request) {
    return awaitResponse(workflows.requestCancellation(request));
  }

  /** Does not block. The wait for a reply ends as {@code PENDING} once the request is cancelled. */
  public CompletableFuture<SignalResponse> startSignal(SignalRequest request) {
    CompletableFuture<SignalResponse> result =
        request.getWaitMs() > 0 ? sendWaitingSignal(request) : workflows.sendSignal(request);
    return result.thenApply(
        response -> {
          budget.checkResponseFits(response.getSerializedSize());
          return response;
        });
  }

  /** The signal is applied before its wait, so a cancelled wait yields the step's response. */
  private CompletableFuture<SignalResponse> sendWaitingSignal(SignalRequest request) {
    RequestExecutor waiting = createWaitExecutor(findStreamType(request.getStreamId()));
    CompletableFuture<SignalResponse> step = new CompletableFuture<>();
    RequestExecutor recording =
        call ->
            call.hasAwait()
                ? waiting.execute(call)
                : executor
                    .execute(call)
                    .thenApply(
                        response -> {
                          step.complete(response.getWorkflow().getSignal());
                          return response;
                        });
    return new WorkflowClient(recording)
        .sendSignal(
            request.toBuilder().setWaitMs(Math.min(request.getWaitMs(), MAX_WAIT_MS)).build())
        .exceptionallyCompose(
            error ->
                step.isDone() && getScope().getCancellation().isDone()
                    ? step
                    : CompletableFuture.failedFuture(error));
  }

  /**
   * Reserves memory for at most {@code maxSignalCount} calls of {@link #startSignal}, and then has
   * {@code parser} read them from a body of {@code bodyBytes}.
   */
  public List<SignalRequest> admitSignals(
      String streamType, int bodyBytes, int maxSignalCount, Supplier<List<SignalRequest>> parser) {
    String key = "signals to " + streamType;
    // Queued bodies must leave room for other types, and their callers must not time out.
    boolean canWait =
        !pacing.selectBudget(MemoryBudget.computeRequestCost(bodyBytes)).isScarce()
            && !pacing.getReservations().isCongested(key);
    Futures.await(
        getScope()
            .reserveMemory(
                key,
                (long) maxSignalCount * BATCH_SIGNAL_BYTES,
                /* responseBytes= */ bodyBytes,
                canWait ? RESERVATION_TIMEOUT : Duration.ZERO));
    List<SignalRequest> signals = parser.get();
    getScope().reduceReservation((long) signals.size() * BATCH_SIGNAL_BYTES);
    return signals;
  }

  public GetWorkflowResponse getWorkflow(GetWorkflowRequest request) {
    return awaitResponse(workflows.getWorkflow(request));
  }

  public ResetWorkflowResponse resetWorkflow(ResetWorkflowRequest request) {
    return awaitResponse(workflows.resetWorkflow(request));
  }

  public GetWorkflowResponse retryTask(RetryTaskRequest request) {
    return awaitRepair(workflows.retryTask(request));
  }

  public GetWorkflowResponse cancelTask(CancelTaskRequest request) {
    return awaitRepair(workflows.cancelTask(request));
  }

  public SignalResponse cancelWorkflow(CancelWorkflowRequest request) {
    return awaitResponse(workflows.cancelWorkflow(request));
  }

  public GetWorkflowResponse unparkWorkflow(String streamId) {
    return awaitRepair(workflows.unparkWorkflow(streamId));
  }

  public ListDeliveriesResponse listDeliveries(ListDeliveriesRequest request) {
    int limit = getListLimit(request.getMaxDeliveryCount());
    return new DeliveryClient(executor)
        .readPages(request.toBuilder().setMaxDeliveryCount(limit).build(), MAX_DELIVERY_PAGE_COUNT);
  }

  public Delivery failDelivery(FailDeliveryRequest request) {
    return awaitResponse(new DeliveryClient(executor).failDelivery(request));
  }

  public SearchResponse searchWorkflows(SearchRequest request) {
    int limit = request.getCount() ? 0 : getListLimit(request.getMaxStreamCount());
    int count = partitionCount.getAsInt();
    long matchCount =
        (long) Math.min(count, PartitionPages.MIN_WINDOW_SIZE) * limit
            + (long) count * PartitionPages.computeItemCount(limit, count);
    try (ListingExecutor listing =
        openListing(
            "searches of " + request.getStreamType(), (count + matchCount) * SEARCH_MATCH_BYTES)) {
      SearchResponse response = new SearchClient(listing).searchWorkflows(request);
      pacing
          .selectBudget(response.getSerializedSize())
          .checkResponseFits(response.getSerializedSize());
      return response;
    }
  }

  /** The client has the rights of the caller. */
  public SearchClient getSearchClient() {
    return new SearchClient(executor);
  }

  /** The client has the rights of the caller. */
  public ScheduleClient getScheduleClient() {
    return schedules;
  }

  /** Leases only what it has reserved memory for, and nothing once the request is abandoned. */
  public PollEffectsResponse pollEffects(PollEffectsRequest request) {
    EffectClient effects = new EffectClient(executor, request.getEffect());
    String streamType = request.getEffect().getStreamType();
    getScope().reserveWait("polls of " + streamType);
    getScope().startWait();
    RequestExecutor guarded =
        call -> {
          // A grant that reaches a caller who has left must not become a lease.
          if (getScope().isAbandoned() && !call.getEffect().hasReturnLease()) {
            return CompletableFuture.failedFuture(createDisconnectionException());
          } else if (!call.getEffect().hasAwaitGrants()) {
            return executor.execute(call);
          }
          getScope().reduceReservation(0);
          return executeUntilCancelled(call)
              .thenCompose(grants -> reserveLeases(streamType, grants));
        };
    List<LeasedEffect> leases =
        Futures.await(
            new EffectClient(guarded, request.getEffect())
                .pollEffects(
                    request.getWorker(),
                    request.getMaxCount() == 0 ? 1 : request.getMaxCount(),
                    Duration.ofMillis(Math.min(request.getWaitMs(), MAX_WAIT_MS))));
    if (getScope().isAbandoned()) {
      effects.returnLeases(leases);
      return PollEffectsResponse.getDefaultInstance();
    }
    return PollEffectsResponse.newBuilder().addAllEffects(leases).build();
  }

  private CompletableFuture<Response> reserveLeases(String streamType, Response response) {
    long byteCount = EffectRequests.estimateLeaseBytes(response.getEffect().getGrantsList());
    return byteCount == 0
        ? CompletableFuture.completedFuture(response)
        : getScope()
            .reserveMemory(
                "polls of " + streamType, byteCount, byteCount, GRANT_RESERVATION_TIMEOUT)
            .thenApply(_ -> response);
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
    SubscriptionReader reader =
        new SubscriptionReader(
            readerExecutor,
            subscriptionBudget,
            pacing,
            sharedProbes,
            cursorBudget,
            partitionCount.getAsInt(),
            request);
    if (scope != null) {
      var _ = scope.getCancellation().thenRun(reader::cancelWaits);
    }
    return reader;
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
      String name, String streamId, long position, Duration timeout, boolean allowsIncomplete) {
    StreamIds.validateName("projection", name);
    ProjectionClient waiter = new ProjectionClient(this::executeUntilCancelled);
    return awaitResponse(
        (allowsIncomplete ? waiter.allowIncomplete() : waiter)
            .awaitRecord(name, streamId, position, timeout));
  }

  public ProjectionView getProjection(GetProjectionRequest request) {
    String name = request.getName();
    StreamIds.validateName("projection", name);
    if (!request.hasListRows()) {
      return readProjection(projections, request);
    }
    try (ListingExecutor listing = openListing("rows of " + name, Long.MAX_VALUE)) {
      return readProjection(new ProjectionClient(listing), request);
    }
  }

  private ProjectionView readProjection(ProjectionClient client, GetProjectionRequest request) {
    String name = request.getName();
    ListRowsRequest page = request.getListRows();
    ProjectionClient reader = request.getAllowIncomplete() ? client.allowIncomplete() : client;
    return awaitResponse(
        switch (request.getSelectorCase()) {
          case KEY -> reader.getRow(name, request.getKey());
          case LIST_ROWS ->
              reader.listRows(
                  name,
                  page.hasAfterKey() ? page.getAfterKey() : null,
                  getListLimit(page.getMaxRowCount()));
          case SELECTOR_NOT_SET -> client.getStatus(name);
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

  private RequestScope getScope() {
    return requireNonNull(scope, "Expected a forwarder with a scope");
  }

  /** Returns an executor whose waits hold no body or turn. Throws {@code OVERLOADED}. */
  private RequestExecutor createWaitExecutor(String streamType) {
    getScope().reserveWait("waits for " + streamType);
    return call -> {
      if (call.getAwait().getWaitMs() == 0) {
        return executor.execute(call);
      }
      getScope().startWait();
      return executeUntilCancelled(call);
    };
  }

  /** {@code call} must change nothing. */
  private CompletableFuture<Response> executeUntilCancelled(Request call) {
    CompletableFuture<?> cancellation = getScope().getCancellation();
    CompletableFuture<?> response = cancellation.isDone() ? cancellation : executor.execute(call);
    return CompletableFuture.anyOf(response, cancellation)
        .thenApply(
            first -> {
              if (first instanceof Response result) {
                return result;
              }
              throw createDisconnectionException();
            });
  }

  /** It is not retryable, so that it ends a sequence of polls. */
  private static PinlogException createDisconnectionException() {
    return new PinlogException(ErrorCode.CONFLICT, "The caller has disconnected");
  }

  /** An invalid ID has no type, and is refused when its request executes. */
  public static String findStreamType(String streamId) {
    return streamId.substring(0, Math.max(0, streamId.indexOf('/')));
  }

  private ListingExecutor openListing(String key, long maxBytes) {
    long byteCount =
        Math.min(maxBytes, PartitionPages.computeWindowBytes(partitionCount.getAsInt()));
    return new ListingExecutor(
        executor, getScope(), key, byteCount, RESERVATION_TIMEOUT, LISTING_STALL_TIMEOUT);
  }

  /** A repair has changed its workflow, so a lack of memory costs only the state. */
  private GetWorkflowResponse awaitRepair(CompletableFuture<GetWorkflowResponse> future) {
    return awaitCharged(
        future.thenApply(
            workflow ->
                budget.hasRoomForResponse(workflow.getSerializedSize())
                    ? workflow
                    : StateParts.omitState(workflow)));
  }

  /** For a request whose repeat has the same response. */
  private <T extends Message> T awaitResponse(CompletableFuture<T> future) {
    return awaitCharged(
        future.thenApply(
            message -> {
              budget.checkResponseFits(message.getSerializedSize());
              return message;
            }));
  }

  /** A response is charged while it waits for the calling thread, which may be far behind. */
  private <T extends Message> T awaitCharged(CompletableFuture<T> future) {
    T response =
        Futures.await(
            future.thenApply(
                message -> {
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
