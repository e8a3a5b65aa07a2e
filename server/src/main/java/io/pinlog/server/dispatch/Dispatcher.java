package io.pinlog.server.dispatch;

import io.micrometer.core.instrument.MeterRegistry;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.client.internal.routing.MessageBatcher;
import io.pinlog.core.partition.PassivePartitions;
import io.pinlog.core.step.StepDriver;
import io.pinlog.core.step.WorkerCall;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.forward.FanOutRelay;
import io.pinlog.server.forward.RequestRelay;
import io.pinlog.server.group.LocalGroup;
import io.pinlog.server.limits.FairBudget;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.release.ReleaseStore;
import io.pinlog.server.security.AccessControl;
import io.pinlog.server.security.ResponseFilter;
import io.pinlog.server.worker.WorkerLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Delivers each request to a local replica, the worker or the node itself. A request for a group
 * that another node leads is answered with {@code NOT_LEADER}, unless its sender asks for a relay.
 */
public final class Dispatcher {

  private static final Response REQUESTS_OVERLOADED =
      Failures.createResponse(ErrorCode.OVERLOADED, "The node's request buffer is full");
  private static final Response RESPONSES_OVERLOADED =
      Failures.createResponse(ErrorCode.OVERLOADED, "The node's response buffer is full");

  private static final Response STANDBY_DEPLOY_RESPONSE =
      Failures.createResponse(ErrorCode.CONFLICT, PassivePartitions.STANDBY_MESSAGE);
  private static final Response APPENDS_OVERLOADED =
      Failures.createResponse(
          ErrorCode.OVERLOADED, "The stream's slot has too many pending appends");

  private final AppendAdmission appendAdmission = new AppendAdmission();
  private final RefusalFence refusalFence = new RefusalFence(System::nanoTime);
  private final WaitingQueries waitingQueries = new WaitingQueries();
  private final ClusterNode node;
  private final WorkerLink workerLink;
  private final ReleaseStore releases;
  private final FanOutRelay relay;
  private final RequestRelay requestRelay;
  private final AccessControl access;
  private final MemoryBudget storeBudget;
  private final ResponseAdmission responseAdmission;
  private final RequestMetrics metrics;

  public Dispatcher(
      ClusterNode node,
      WorkerLink workerLink,
      ReleaseStore releases,
      FanOutRelay relay,
      RequestRelay requestRelay,
      AccessControl access,
      MemoryBudget storeBudget,
      FairBudget leaseBudget,
      MeterRegistry registry) {
    this.node = node;
    this.workerLink = workerLink;
    this.releases = releases;
    this.relay = relay;
    this.requestRelay = requestRelay;
    this.access = access;
    this.storeBudget = storeBudget;
    this.responseAdmission = new ResponseAdmission(leaseBudget);
    this.metrics = new RequestMetrics(registry);
  }

  public List<LedGroup> getLedGroups() {
    return node.getLedGroups();
  }

  /** Returns the ID of this node's cluster; empty if it is not in one yet. */
  public String getClusterId() {
    return node.getClusterMap().getClusterId();
  }

  public long getSlotCreditBytes() {
    return workerLink.getSlotCreditBytes();
  }

  /** Returns how long clients should collect requests, which would wait for a round anyway. */
  public int getBatchIntervalMs() {
    return (int) TimeUnit.NANOSECONDS.toMillis(node.getLoop().getRounds().getIntervalNanos() / 2);
  }

  public long computeCreditBytes() {
    return StepDriver.computeCreditBytes(
        Math.min(workerLink.getFreeBytes(), appendAdmission.getFreeBytes()));
  }

  /** Sends exactly one response for each request of {@code batch}. Does not block. */
  public void dispatchBatch(Identity caller, RequestBatch batch, ResponseSink sink) {
    BatchDispatch dispatch =
        new BatchDispatch(
            caller,
            sink,
            batch.hasEchoedTimeNanos() ? batch.getEchoedTimeNanos() : RefusalFence.NO_ECHOED_TIME);
    List<Request> authorizedRequests = new ArrayList<>(batch.getRequestsCount());
    Set<Long> relayCallIds = Set.copyOf(batch.getRelayCallIdsList());
    for (Request request : batch.getRequestsList()) {
      if (!relayCallIds.isEmpty() && relayCallIds.contains(request.getCallId())) {
        dispatch.relayRequest(batch.getFormatVersion(), request);
        continue;
      }
      CompletableFuture<Request> decision = access.authorizeRequest(caller, request);
      if (decision.state() == Future.State.SUCCESS) {
        authorizedRequests.add(decision.resultNow());
      } else {
        int formatVersion = batch.getFormatVersion();
        decision.whenComplete(
            (authorized, error) -> {
              if (error == null) {
                dispatchRequests(formatVersion, List.of(authorized), dispatch);
              } else {
                dispatch.sendResponse(request, PinlogException.from(error).toResponse());
              }
            });
      }
    }
    dispatchRequests(batch.getFormatVersion(), authorizedRequests, dispatch);
  }

  private void dispatchRequests(int formatVersion, List<Request> requests, BatchDispatch dispatch) {
    Map<LocalGroup, List<Request>> commands = new HashMap<>();
    Map<LocalGroup, List<Request>> queries = new HashMap<>();
    Map<LocalGroup, List<Request>> scans = new HashMap<>();
    List<WorkerCall> workerCalls = new ArrayList<>();
    List<Request> refused = new ArrayList<>();
    for (Request request : requests) {
      if (appendAdmission.isRefused(request)) {
        refused.add(request);
        continue;
      }
      try {
        checkFormatVersion(formatVersion);
        RequestValidator.checkRecordCount(request.getStoreCommand().getAppend());
        RequestValidator.validateRequest(request);
        switch (request.getOperationCase()) {
          case STORE_COMMAND, IMPORT_COMMAND, METADATA_COMMAND, RESTORE_COMMAND, REVOKE_TOKEN ->
              dispatch.addToGroup(addLeaseTime(request), commands);
          case STORE_QUERY, IMPORT_QUERY, METADATA_QUERY, BACKUP_QUERY -> {
            if (WaitingQueries.isWaiting(request.getStoreQuery())) {
              dispatch.startWait(request);
            } else {
              dispatch.addToGroup(
                  addLeaseTime(request), LocalGroup.isScan(request) ? scans : queries);
            }
          }
          case WORKFLOW,
              DELIVERY,
              RETENTION,
              DEPLOY,
              PROJECTION,
              UPCAST_QUERY,
              CHECK_MAPPING,
              EFFECT,
              SCHEDULE,
              AWAIT ->
              dispatch.addWorkerCall(request, workerCalls);
          case CLUSTER, BLOB, TOKEN, FAN_OUT, BACKUP_REQUEST -> dispatch.executeOnNode(request);
          case OPERATION_NOT_SET ->
              throw new PinlogException(
                  ErrorCode.INVALID_ARGUMENT, "The request has no operation that this node knows");
        }
      } catch (PinlogException e) {
        dispatch.sendResponse(request, e.toResponse());
      }
    }
    if (!workerCalls.isEmpty()) {
      workerLink.forwardCalls(workerCalls);
    }
    commands.forEach(dispatch::executeCommands);
    queries.forEach(dispatch::executeQueries);
    scans.forEach(dispatch::executeQueries);
    if (!refused.isEmpty()) {
      dispatch.sendResponses(refused, Collections.nCopies(refused.size(), APPENDS_OVERLOADED));
    }
  }

  /** The leases of consumer groups follow the cluster's clock, not a consumer's. */
  private Request addLeaseTime(Request request) {
    boolean isCommand = request.getStoreCommand().hasConsumerGroup();
    if (!isCommand && !request.getStoreQuery().hasConsumerGroup()) {
      return request;
    }
    long timeMs =
        node.readClusterTime().getMonotonicOffsetMs()
            + TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    Request.Builder timed = request.toBuilder();
    if (isCommand) {
      timed.getStoreCommandBuilder().getConsumerGroupBuilder().setTimeMs(timeMs);
    } else {
      timed.getStoreQueryBuilder().getConsumerGroupBuilder().setTimeMs(timeMs);
    }
    return timed.build();
  }

  private static void checkFormatVersion(int formatVersion) {
    if (formatVersion != Protocol.FORMAT_VERSION) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Expected a request batch with format_version %d, found %d"
              .formatted(Protocol.FORMAT_VERSION, formatVersion));
    }
  }

  private static long computeCost(Request request) {
    return MemoryBudget.computeRequestCost(request.getSerializedSize());
  }

  private final class BatchDispatch {
    private final Identity caller;
    private final ResponseSink sink;
    private final long startNanos = System.nanoTime();
    private final long echoedNanos;

    BatchDispatch(Identity caller, ResponseSink sink, long echoedNanos) {
      this.echoedNanos = echoedNanos;
      this.caller = caller;
      this.sink = sink;
    }

    void addToGroup(Request request, Map<LocalGroup, List<Request>> requestsByGroup) {
      LocalGroup group = getGroup(request);
      if (!group.isLeader()) {
        sendResponse(request, group.createNotLeaderResponse());
        return;
      }
      // A token's name does not belong in the log.
      Request untagged =
          request.getTokenName().isEmpty() ? request : request.toBuilder().clearTokenName().build();
      if (request.getStoreCommand().getAppend().getUseClusterTime()) {
        untagged = RecordTimes.assignTimes(untagged, node.readClusterTime());
      }
      if (acceptToken(group, request)
          && admitRequest(untagged, refusal -> sendResponse(request, refusal))) {
        requestsByGroup.computeIfAbsent(group, key -> new ArrayList<>()).add(untagged);
      }
    }

    void startWait(Request request) {
      waitingQueries
          .awaitResponse(getGroup(request).getWatches(), request, this::executeAlone)
          .thenAccept(response -> sink.sendResponses(List.of(response)));
    }

    private CompletableFuture<Response> executeAlone(Request request) {
      CompletableFuture<Response> result = new CompletableFuture<>();
      ResponseSink resultSink =
          new ResponseSink() {
            @Override
            public void sendResponses(List<Response> responses) {
              result.complete(responses.getFirst());
            }

            @Override
            public MemoryBudget getBudget() {
              return sink.getBudget();
            }
          };
      dispatchRequests(
          Protocol.FORMAT_VERSION,
          List.of(request),
          new BatchDispatch(caller, resultSink, echoedNanos));
      return result;
    }

    void addWorkerCall(Request request, List<WorkerCall> calls) {
      LocalGroup group = getGroup(request);
      Response passiveRefusal =
          request.hasDeploy() && node.findStandbyUrl().isPresent()
              ? STANDBY_DEPLOY_RESPONSE
              : request.getDeploy().hasRollout()
                  ? group.findRolloutRefusal()
                  : group.findPassiveRefusal();
      if (passiveRefusal != null && group.isLeader()) {
        sendResponse(request, passiveRefusal);
        return;
      }
      Consumer<Response> callback = createCallback(request);
      String revocationKey =
          request.hasWorkflow() ? null : access.findRevocationKey(caller, request);
      if (revocationKey != null) {
        // A wait can end with data that was written after the token's revocation.
        Consumer<Response> checked =
            request.hasAwait()
                ? response ->
                    callback.accept(
                        Objects.requireNonNullElse(group.findTokenRefusal(revocationKey), response))
                : callback;
        // The worker of a deposed leader could execute such a request through other leaders.
        group
            .confirmToken(revocationKey)
            .thenAccept(
                refusal ->
                    refusal.ifPresentOrElse(
                        callback,
                        () ->
                            workerLink.forwardCalls(
                                List.of(new WorkerCall(request, startNanos, checked)))));
      } else if (acceptToken(group, request)) {
        calls.add(new WorkerCall(request, startNanos, fenceAttempt(group, request, callback)));
      }
    }

    private Consumer<Response> fenceAttempt(
        LocalGroup group, Request request, Consumer<Response> callback) {
      return group.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL
              && RefusalFence.needsFence(request)
              && group.isLeader()
          ? refusalFence.admitAttempt(
              request, echoedNanos, group.getGroupId(), group.getTerm(), callback)
          : callback;
    }

    /** Answers {@code request}, and returns false, if the group has revoked its token. */
    private boolean acceptToken(LocalGroup group, Request request) {
      String revocationKey = access.findRevocationKey(caller, request);
      Response refusal = revocationKey == null ? null : group.findTokenRefusal(revocationKey);
      if (refusal != null) {
        sendResponse(request, refusal);
      }
      return refusal == null;
    }

    void executeOnNode(Request request) {
      Consumer<Response> callback = createCallback(request);
      if (admitRequest(request, callback)) {
        CompletableFuture<Response> response =
            switch (request.getOperationCase()) {
              case CLUSTER -> node.handleRequest(request.getCluster());
              case TOKEN -> access.handleTokenRequest(request.getToken());
              case BACKUP_REQUEST -> executeBackupRequest(request);
              case FAN_OUT -> relay.handleRequest(request.getFanOut());
              default -> releases.handleRequest(request.getBlob());
            };
        answerAdmittedRequest(request, response, callback);
      }
    }

    /** Only staging runs on followers. It fills a group that is not restored yet. */
    private CompletableFuture<Response> executeBackupRequest(Request request) {
      String revocationKey = access.findRevocationKey(caller, request);
      LocalGroup group = node.findGroup(request.getGroupId());
      if (revocationKey == null || group == null || request.getBackupRequest().hasStage()) {
        return node.handleBackupRequest(request);
      }
      return group
          .confirmToken(revocationKey)
          .thenCompose(
              refusal ->
                  refusal
                      .map(CompletableFuture::completedFuture)
                      .orElseGet(() -> node.handleBackupRequest(request)));
    }

    void relayRequest(int formatVersion, Request request) {
      try {
        checkFormatVersion(formatVersion);
        RequestValidator.validateRequest(request);
        Consumer<Response> callback = createCallback(request);
        if (admitRequest(request, callback)) {
          answerAdmittedRequest(request, requestRelay.relayRequest(caller, request), callback);
        }
      } catch (PinlogException e) {
        sendResponse(request, e.toResponse());
      }
    }

    private void answerAdmittedRequest(
        Request request, CompletableFuture<Response> response, Consumer<Response> callback) {
      long costBytes = computeCost(request);
      response.whenComplete((_, _) -> storeBudget.releaseBytes(costBytes)).thenAccept(callback);
    }

    void executeCommands(LocalGroup group, List<Request> commands) {
      appendAdmission.chargeRequests(commands);
      group
          .executeCommands(commands)
          .thenAccept(
              responses -> {
                appendAdmission.releaseRequests(commands);
                finishRequests(commands, responses);
              });
    }

    /** A query's size is known only once it has run, so the budget is checked before each one. */
    void executeQueries(LocalGroup group, List<Request> queries) {
      AtomicLong chargedBytes = new AtomicLong();
      group
          .executeQueries(queries, executor -> query -> runQuery(query, executor, chargedBytes))
          .thenAccept(
              responses -> {
                sink.getBudget().releaseBytes(chargedBytes.get());
                finishRequests(queries, responses);
              });
    }

    private Response runQuery(
        Request query, Function<Request, Response> executor, AtomicLong chargedBytes) {
      if (sink.getBudget().isExhausted()) {
        return RESPONSES_OVERLOADED;
      }
      Response response = executor.apply(query);
      sink.getBudget().chargeBytes(response.getSerializedSize());
      chargedBytes.addAndGet(response.getSerializedSize());
      return response;
    }

    private LocalGroup getGroup(Request request) {
      LocalGroup group =
          switch (request.getTargetCase()) {
            case SLOT -> node.findGroupBySlot(request.getSlot());
            case GROUP_ID -> node.findGroup(request.getGroupId());
            case TARGET_NOT_SET ->
                throw new PinlogException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A %s request needs a slot or a group_id"
                        .formatted(request.getOperationCase()));
          };
      if (group == null) {
        String target =
            request.hasSlot() ? "slot " + request.getSlot() : "group " + request.getGroupId();
        throw new PinlogException(ErrorCode.NOT_LEADER, "The node has no replica of " + target);
      }
      return group;
    }

    private boolean admitRequest(Request request, Consumer<Response> refusalCallback) {
      if (storeBudget.isExhausted()) {
        refusalCallback.accept(REQUESTS_OVERLOADED);
        return false;
      }
      storeBudget.chargeBytes(computeCost(request));
      return true;
    }

    /**
     * The callback must run exactly once, and does not retain {@code request}. Throws {@code
     * OVERLOADED}.
     */
    private Consumer<Response> createCallback(Request request) {
      long callId = request.getCallId();
      Request.OperationCase operation = request.getOperationCase();
      UnaryOperator<Response> admission =
          responseAdmission.admitResponse(request, sink.getBudget());
      return response ->
          sink.sendResponses(
              List.of(
                  prepareResponse(
                      callId,
                      operation,
                      admission.apply(response),
                      System.nanoTime() - startNanos)));
    }

    private void finishRequests(List<Request> requests, List<Response> results) {
      long costBytes = 0;
      for (Request request : requests) {
        costBytes += computeCost(request);
      }
      storeBudget.releaseBytes(costBytes);
      sendResponses(requests, results);
    }

    void sendResponse(Request request, Response result) {
      sink.sendResponses(List.of(prepareResponse(request, result, System.nanoTime() - startNanos)));
    }

    void sendResponses(List<Request> requests, List<Response> results) {
      long elapsedNanos = System.nanoTime() - startNanos;
      List<Response> responses = new ArrayList<>(requests.size());
      for (int index = 0; index < requests.size(); index++) {
        responses.add(prepareResponse(requests.get(index), results.get(index), elapsedNanos));
      }
      sink.sendResponses(responses);
    }

    private Response prepareResponse(Request request, Response result, long elapsedNanos) {
      return prepareResponse(request.getCallId(), request.getOperationCase(), result, elapsedNanos);
    }

    private Response prepareResponse(
        long callId, Request.OperationCase operation, Response result, long elapsedNanos) {
      Response response =
          result.getSerializedSize() <= MessageBatcher.MAX_ITEM_BYTES
              ? result
              : Failures.createResponse(
                  ErrorCode.LIMIT_EXCEEDED,
                  "Expected a response of at most %d bytes, found %d"
                      .formatted(MessageBatcher.MAX_ITEM_BYTES, result.getSerializedSize()));
      metrics.recordResponse(operation, response, elapsedNanos);
      return ResponseFilter.filterResponse(caller, response).toBuilder().setCallId(callId).build();
    }
  }
}
