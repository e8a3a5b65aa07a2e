package io.pinlog.simulator.workflow;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BlobResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Stands in for one process's routing client and its connections. Like that client, it repeats a
 * request after a refusal or a timeout, so an earlier copy can still arrive later.
 */
final class RequestRouter implements RequestExecutor {
  static final long EXTERNAL_NODE_ID = 0;

  private static final long ATTEMPT_TIMEOUT_MS = 2_000;
  private static final long LOCAL_TIMEOUT_MS = 5_000;
  private static final long MAX_RETRY_DELAY_MS = 200;
  private static final long MAX_MESSAGE_DELAY_MS = 6_000;
  private static final double LATE_ATTEMPT_PROBABILITY = 0.1;
  private static final Response TIMEOUT =
      Response.newBuilder()
          .setFailure(Failures.createFailure(ErrorCode.UNAVAILABLE, "The request timed out"))
          .build();

  private final WorkflowCluster cluster;
  private final Scheduler scheduler;
  private final ProcessThreads threads;
  private final long nodeId;
  private final Map<Integer, Long> presumedLeaderIds = new HashMap<>();
  private final Set<Call> calls = new LinkedHashSet<>();
  private boolean closed;

  RequestRouter(WorkflowCluster cluster, ProcessThreads threads, long nodeId) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    this.threads = threads;
    this.nodeId = nodeId;
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    if (request.hasCluster()) {
      return CompletableFuture.completedFuture(cluster.store.createMapResponse());
    }
    if (request.hasBlob()) {
      // Every simulated node already has every release.
      return CompletableFuture.completedFuture(
          Response.newBuilder().setBlob(BlobResponse.getDefaultInstance()).build());
    }
    Request.Builder seeded = request.toBuilder();
    if (request.hasMetadataCommand()) {
      // MetadataClient draws this ID from the JVM's random source.
      seeded
          .getMetadataCommandBuilder()
          .setRequestId(Long.toHexString(scheduler.random.nextLong()));
    }
    Call call = startCall(seeded.build(), cluster.getRequestTimeoutMs());
    call.startAttempt();
    return call.result;
  }

  /** Sends {@code request} once, to the process's own node. */
  CompletableFuture<Response> executeLocally(Request request) {
    Call call = startCall(request, LOCAL_TIMEOUT_MS);
    if (!closed) {
      call.sendRequest(nodeId, call::finishCall);
    }
    return call.result;
  }

  void suggestLocalLeader(int groupId) {
    presumedLeaderIds.put(groupId, nodeId);
  }

  /** Fails every call and sends nothing more. Messages that are in flight still arrive. */
  void closeConnections() {
    closed = true;
    List.copyOf(calls).forEach(call -> call.finishCall(TIMEOUT));
  }

  private Call startCall(Request request, long timeoutMs) {
    Call call = new Call(request);
    calls.add(call);
    scheduler.scheduleTask(closed ? 1 : timeoutMs, () -> call.finishCall(TIMEOUT));
    return call;
  }

  private void sendMessage(long senderId, long receiverId, Runnable delivery) {
    double faultProbability = cluster.getMessageFaultProbability();
    if (cluster.store.isLinkBlocked(senderId, receiverId)
        || (senderId != receiverId && scheduler.drawBoolean(faultProbability))) {
      cluster.coverage.incrementCount(WorkflowPath.MESSAGE_LOST);
    } else if (scheduler.drawBoolean(2 * faultProbability)) {
      cluster.coverage.incrementCount(WorkflowPath.MESSAGE_DELAYED);
      scheduler.scheduleTask(scheduler.drawDuration(MAX_MESSAGE_DELAY_MS), delivery);
    } else {
      scheduler.scheduleTask(scheduler.random.nextInt(2), delivery);
    }
  }

  private final class Call {
    final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Request request;
    private int groupId;
    private int attemptCount;

    Call(Request request) {
      this.request = request;
      groupId = cluster.store.resolveGroupId(request);
    }

    void startAttempt() {
      if (!calls.contains(this)) {
        return;
      }
      int attempt = attemptCount;
      groupId = cluster.store.resolveGroupId(request);
      if (nodeId == EXTERNAL_NODE_ID && scheduler.drawBoolean(0.5)) {
        // Stands for other clients, some of which still route to a deposed leader.
        presumedLeaderIds.remove(groupId);
      }
      long targetId = presumedLeaderIds.computeIfAbsent(groupId, cluster::drawLeaderHint);
      scheduler.scheduleTask(ATTEMPT_TIMEOUT_MS, () -> scheduleRetry(attempt, targetId));
      if (nodeId == EXTERNAL_NODE_ID
          && request.getWorkflow().hasSignal()
          && scheduler.drawBoolean(LATE_ATTEMPT_PROBABILITY)) {
        delayAttempt(targetId);
      }
      sendRequest(
          targetId,
          response -> {
            if (response.hasFailure() && Failures.isRetryable(response.getFailure().getCode())) {
              scheduleRetry(attempt, targetId);
            } else {
              finishCall(response);
            }
          });
    }

    /** Stands for a forwarding node that holds an attempt until the group has another leader. */
    private void delayAttempt(long firstTargetId) {
      scheduler.scheduleTask(
          scheduler.drawDuration(MAX_MESSAGE_DELAY_MS),
          () -> {
            if (!cluster.isInFaultPhase()) {
              return;
            }
            int currentGroupId = cluster.store.resolveGroupId(request);
            long leaderId = cluster.drawLeaderHint(currentGroupId);
            if (leaderId == firstTargetId) {
              delayAttempt(firstTargetId);
            } else {
              cluster.coverage.incrementCount(WorkflowPath.ATTEMPT_DELAYED_ACROSS_LEADERS);
              cluster.deliverRequest(leaderId, currentGroupId, request, _ -> {});
            }
          });
    }

    void sendRequest(long targetId, Consumer<Response> responseHandler) {
      sendMessage(
          nodeId,
          targetId,
          () ->
              cluster.deliverRequest(
                  targetId,
                  groupId,
                  request,
                  response ->
                      sendMessage(targetId, nodeId, () -> responseHandler.accept(response))));
    }

    /** Callbacks run on a thread of the process, so threads that they start are simulated too. */
    void finishCall(Response response) {
      if (!calls.remove(this)) {
        return;
      }
      if (request.getStoreCommand().hasAppend() && !closed && response.equals(TIMEOUT)) {
        cluster.coverage.incrementCount(WorkflowPath.APPEND_OUTCOME_UNKNOWN);
      }
      threads.startThread(
          () -> {
            if (response.hasFailure()) {
              result.completeExceptionally(new PinlogException(response.getFailure()));
            } else {
              result.complete(response);
            }
          });
    }

    private void scheduleRetry(int attempt, long targetId) {
      if (attempt == attemptCount) {
        attemptCount++;
        presumedLeaderIds.remove(groupId, targetId);
        scheduler.scheduleTask(scheduler.drawDuration(MAX_RETRY_DELAY_MS), this::startAttempt);
      }
    }
  }
}
