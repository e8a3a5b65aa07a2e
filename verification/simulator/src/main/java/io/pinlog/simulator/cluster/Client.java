package io.pinlog.simulator.cluster;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaException;
import io.pinlog.simulator.cluster.NodeProcess.LocalReplica;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workload.Workload.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs one operation at a time against one group, and repeats it until it gets a response. */
final class Client {
  private static final long TIMEOUT_MS = 700;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final GroupHistory history;
  private final Supplier<Operation> operations;
  private long presumedLeaderId;
  private long attemptCount;
  private long responseMs;
  private boolean stopped;

  Client(Cluster cluster, GroupHistory history) {
    this.cluster = cluster;
    this.history = history;
    scheduler = cluster.scheduler;
    operations = history.workload.createClient();
    scheduleOperation();
  }

  private static Response executeQuery(LocalReplica local, Request query) {
    try {
      return local.stateMachine().executeQuery(query);
    } catch (CorruptDataException e) {
      local.replica().reportCorruption(e);
      throw new ReplicaException(ReplicaException.Reason.NOT_LEADER, 0, e.toString());
    }
  }

  /** Sends one request to one replica, as the server would. */
  static CompletableFuture<Response> executeRequest(
      Cluster cluster, GroupHistory history, LocalReplica local, Request request) {
    if (request.getStoreQuery().getLoadStream().getSpeculative()) {
      return CompletableFuture.completedFuture(request)
          .thenApply(query -> executeQuery(local, query));
    }
    if (request.hasStoreQuery() || request.hasImportQuery() || request.hasMetadataQuery()) {
      return local.replica().awaitReadBarrier().thenApply(_ -> executeQuery(local, request));
    }
    GroupHistory.Proposal proposal =
        history.createProposal(request, local.featureLevel().getAsInt());
    CompletableFuture<List<Response>> result =
        local.replica().proposeCommand(proposal.bytes.toByteArray());
    cluster.handleResult(
        result,
        proposal::onAcknowledged,
        error -> {
          if (error.getReason() != ReplicaException.Reason.OUTCOME_UNKNOWN) {
            proposal.onRefused();
          }
        });
    return result.thenApply(List::getFirst);
  }

  /** Returns the time of the last response. */
  long getResponseMs() {
    return responseMs;
  }

  void stopOperations() {
    stopped = true;
  }

  private void scheduleOperation() {
    scheduler.scheduleTask(
        1 + scheduler.random.nextInt(cluster.settings.maxThinkMs()),
        () -> startAttempt(operations.get()));
  }

  private void startAttempt(Operation operation) {
    if (stopped) {
      return;
    }
    // Requests to random nodes reach deposed leaders.
    if (presumedLeaderId == 0 || scheduler.drawBoolean(0.2)) {
      presumedLeaderId = scheduler.drawElement(cluster.nodes).nodeId;
    }
    long attempt = ++attemptCount;
    LocalReplica local = cluster.getNode(presumedLeaderId).findReplica(history.groupId);
    if (local == null) {
      retryOperation(attempt, operation, 0);
      return;
    }
    scheduler.scheduleTask(TIMEOUT_MS, () -> retryOperation(attempt, operation, 0));
    cluster.handleResult(
        executeRequest(cluster, history, local, operation.request()),
        response -> {
          operation.onResponse().accept(response);
          if (attempt == attemptCount) {
            attemptCount++;
            responseMs = scheduler.getTimeMillis();
            scheduleOperation();
          }
        },
        error -> {
          cluster.coverage.incrementCount(error.getReason());
          retryOperation(attempt, operation, error.getLeaderId());
        });
  }

  private void retryOperation(long attempt, Operation operation, long leaderId) {
    if (attempt == attemptCount) {
      attemptCount++;
      long delayMillis = leaderId == 0 || leaderId == presumedLeaderId ? 50 : 1;
      presumedLeaderId = leaderId;
      scheduler.scheduleTask(delayMillis, () -> startAttempt(operation));
    }
  }
}
