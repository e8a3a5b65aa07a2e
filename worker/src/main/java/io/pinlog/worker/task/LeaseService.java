package io.pinlog.worker.task;

import io.pinlog.api.Edits;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.CompleteEffectResponse;
import io.pinlog.api.v1.EffectGrant;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.api.v1.EffectResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.FailEffectResponse;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectResponse;
import io.pinlog.api.v1.LeaseEffectsRequest;
import io.pinlog.api.v1.LeaseToken;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.QueuedEffect;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.task.Leases;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.effect.EffectMatcher;
import io.pinlog.worker.effect.HandlerPolicies;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.stream.TaskContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the {@link EffectRequest}s for one partition: those for its effects, and those for the
 * matchers whose slots it has. Thread-safe, and its methods block.
 */
public final class LeaseService {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseService.class);

  private final RemoteTasks tasks;
  private final OwnedPartition partition;
  private final WorkerEnvironment environment;
  private final StreamService streams;
  private final StoreClient store;
  private final Map<EffectName, EffectMatcher> matchers = new ConcurrentHashMap<>();

  LeaseService(RemoteTasks tasks, StreamService streams, StoreClient store) {
    this.tasks = tasks;
    this.streams = streams;
    this.store = store;
    partition = tasks.partition;
    environment = partition.getEnvironment();
  }

  /** {@code request} must be valid. */
  public EffectResponse handleRequest(EffectRequest request) throws InterruptedException {
    EffectName effect = request.getEffect();
    EffectResponse.Builder response = EffectResponse.newBuilder();
    switch (request.getOperationCase()) {
      case OFFER -> getMatcher(effect).addOffer(request.getOffer());
      case AWAIT_GRANTS -> {
        return confirmRate(effect, getRemoteMatcher(effect).awaitGrants(request.getAwaitGrants()));
      }
      case AWAIT_PERMITS -> {
        EffectMatcher matcher = getMatcher(effect);
        // The waiting attempts may have begun before a deploy changed the limit.
        matcher.updateLimit(
            tasks.effects.getPolicy(tasks.getDeployment(effect), effect).rateLimit());
        return confirmRate(effect, matcher.awaitPermits(request.getAwaitPermits()));
      }
      case GET_STATUS -> response.setStatus(getRemoteMatcher(effect).getStatus());
      case LEASE -> response.addAllLeases(leaseEffects(effect, request.getLease()));
      case HEARTBEAT -> response.setHeartbeat(extendLease(effect, request));
      case COMPLETE -> response.setComplete(completeEffect(effect, request.getComplete()));
      case FAIL -> response.setFail(failEffect(effect, request.getFail()));
      case RETURN_LEASE -> {
        LeaseToken token = EffectRequests.parseToken(effect, request.getReturnLease());
        Task task =
            findTask(effect, token).orElseThrow(() -> EffectRequests.createEndedException(token));
        Leases.checkLease(task, token);
        tasks.replaceTask(task, Leases.releaseTask(task, environment.getTimeMs()));
      }
      case OPERATION_NOT_SET -> throw new IllegalStateException("A valid request has an operation");
    }
    return response.build();
  }

  private EffectMatcher getMatcher(EffectName effect) {
    return matchers.computeIfAbsent(effect, _ -> new EffectMatcher(environment));
  }

  /** Throws {@code NOT_FOUND} unless a remote handler is bound to {@code effect}. */
  private EffectMatcher getRemoteMatcher(EffectName effect) {
    HandlerPolicies.Policy policy = tasks.effects.getPolicy(tasks.getDeployment(effect), effect);
    if (!policy.hasRemoteHandler()) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Effect %s: expected a deployed RemoteEffectHandler, found %s"
              .formatted(
                  EffectRequests.formatName(effect),
                  policy.hasLocalHandler() ? "a handler that runs in the cluster" : "none"));
    }
    EffectMatcher matcher = getMatcher(effect);
    matcher.updateLimit(policy.rateLimit());
    return matcher;
  }

  /** A deposed matcher's tokens would add to its successor's, so they pass a read barrier. */
  private EffectResponse confirmRate(EffectName effect, EffectResponse response) {
    if (response.getSerializedSize() > 0 && getMatcher(effect).hasLimit()) {
      Futures.await(tasks.localStore.listTasks(EffectRequests.formatName(effect), "", 1));
    }
    return response;
  }

  private List<LeasedEffect> leaseEffects(EffectName effect, LeaseEffectsRequest request) {
    EffectGrant grant = request.getGrant();
    EffectQueue queue = tasks.findQueue(effect);
    List<LeasedEffect> leases = new ArrayList<>();
    if (queue == null || grant.getLeadershipNanos() != partition.getAssignedNanos()) {
      return leases;
    }
    // An outdated entry costs the poller nothing, as long as another follows.
    while (leases.isEmpty() && isValid(grant)) {
      List<CompletableFuture<Optional<LeasedEffect>>> attempts =
          queue.takeEffects(grant.getCount(), grant.getMaxBytes()).stream()
              .map(queued -> Waits.startCall(() -> tryLease(queue, queued, request)))
              .toList();
      if (attempts.isEmpty()) {
        break;
      }
      attempts.forEach(attempt -> Futures.await(attempt).ifPresent(leases::add));
    }
    return leases;
  }

  private boolean isValid(EffectGrant grant) {
    return grant.getDeadlineNanos() - environment.getNanoTime() > 0 && !partition.isRevoked();
  }

  /** The failure of one stream must not lose the leases of the others. */
  private Optional<LeasedEffect> tryLease(
      EffectQueue queue, QueuedEffect queued, LeaseEffectsRequest request)
      throws InterruptedException {
    Task task = queued.getTask();
    try {
      TaskContext context = Futures.await(streams.prepareTask(partition, task)).orElse(null);
      if (context == null) {
        return Optional.empty();
      }
      EffectRunner.Handler handler = findHandler(context, task).orElse(null);
      if (handler == null
          || !Leases.canLease(task, handler.getDefinition(), context.isCancellationRequested())) {
        tasks.replaceTask(task, Leases.releaseTask(task, environment.getTimeMs()));
        return Optional.empty();
      } else if (isValid(request.getGrant())) {
        return startLease(task, handler, request.getWorker());
      }
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.STREAM_DELETED) {
        return Optional.empty();
      } else if (!e.isRetryable()) {
        LOG.warn("Stream {}: cannot lease {}", task.getStreamId(), task.getTaskId(), e);
      }
      // The caller's loop takes the entry again if it is the only one.
      environment.sleepFor(Duration.ofMillis(100));
    }
    queue.restoreEffect(queued);
    return Optional.empty();
  }

  private Optional<LeasedEffect> startLease(Task task, EffectRunner.Handler handler, String worker)
      throws InterruptedException {
    UUID uniqueId = environment.createUniqueId();
    long leaseId =
        (uniqueId.getMostSignificantBits() ^ uniqueId.getLeastSignificantBits()) << 1 | 1;
    long timeMs = environment.getRecordTimeMs(task.getStreamId());
    Task leased =
        tasks
            .replaceTask(
                task, Leases.startLease(task, handler.getDefinition(), leaseId, worker, timeMs))
            .filter(stored -> stored.getRemote().getLease().getId() == leaseId)
            .orElse(null);
    if (leased == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          Leases.describeLease(leased, handler.upcastRequest(leased), environment.getTimeMs()));
    } catch (PinlogException e) {
      // As for a local handler, an upcaster that throws fails the attempt.
      var failure = FailEffectRequest.newBuilder().setMessage(e.getFailure().getMessage()).build();
      tasks.replaceTask(
          leased,
          e.isRetryable()
              ? Leases.releaseTask(leased, timeMs)
              : Leases.failAttempt(leased, failure, /* isCancellationRequested= */ false, timeMs));
      return Optional.empty();
    }
  }

  private HeartbeatEffectResponse extendLease(EffectName effect, EffectRequest edit)
      throws InterruptedException {
    HeartbeatEffectRequest request = edit.getHeartbeat();
    LeaseToken token = EffectRequests.parseToken(effect, request.getLeaseToken());
    Task task =
        findTask(effect, token).orElseThrow(() -> EffectRequests.createEndedException(token));
    while (true) {
      Leases.checkLease(task, token);
      Task next = Leases.extendLease(task, request, getTimeMs(task));
      if (!next.getRemote().getProgress().equals(task.getRemote().getProgress())) {
        Edits.checkRevision(
            edit.hasEditRevision(), edit.getEditRevision(), task.getRemote().getRevision());
      }
      task =
          tasks
              .replaceTask(task, next)
              .orElseThrow(() -> EffectRequests.createEndedException(token));
      if (task.getDueTimeMs() == next.getDueTimeMs()
          && task.getRemote().getLease().equals(next.getRemote().getLease())
          && task.getRemote().getProgress().equals(next.getRemote().getProgress())) {
        return HeartbeatEffectResponse.newBuilder()
            .setCancelRequested(isCancellationRequested(task))
            .setLeaseMs(Math.max(0, task.getDueTimeMs() - environment.getTimeMs()))
            .build();
      }
    }
  }

  private FailEffectResponse failEffect(EffectName effect, FailEffectRequest request)
      throws InterruptedException {
    LeaseToken token = EffectRequests.parseToken(effect, request.getLeaseToken());
    long receipt = Leases.computeReceipt(request);
    Task task = findTask(effect, token).orElse(null);
    while (task != null && task.getRemote().getReceipt() != receipt) {
      Leases.checkLease(task, token);
      Task next = Leases.failAttempt(task, request, isCancellationRequested(task), getTimeMs(task));
      task = tasks.replaceTask(task, next).orElse(null);
    }
    if (task == null) {
      getOutcome(token, receipt);
      return FailEffectResponse.getDefaultInstance();
    }
    return FailEffectResponse.newBuilder()
        .setWillRetry(!task.getRemote().hasFinalFailure() && !Tasks.hasKeptResult(task))
        .build();
  }

  /** Success means that the history has this result, or that its task keeps it. */
  private CompleteEffectResponse completeEffect(EffectName effect, CompleteEffectRequest request)
      throws InterruptedException {
    LeaseToken token = EffectRequests.parseToken(effect, request.getLeaseToken());
    long receipt = Leases.computeReceipt(request);
    Task task = findTask(effect, token).orElse(null);
    while (task != null && task.getRemote().getReceipt() != receipt) {
      Leases.checkLease(task, token);
      if (request.hasResult()) {
        checkResult(task, request.getResult());
      }
      task =
          tasks.replaceTask(task, Leases.keepResult(task, request, getTimeMs(task))).orElse(null);
    }
    if (task != null && !applyResult(task, request)) {
      return CompleteEffectResponse.getDefaultInstance();
    }
    StreamRecord outcome = getOutcome(token, receipt);
    return CompleteEffectResponse.newBuilder().setPosition(outcome.getPosition()).build();
  }

  /**
   * Returns whether the task has finished. Otherwise its stream is parked, is about to be, or waits
   * for disk space. The result is stored already, so no error may say that nothing was.
   */
  private boolean applyResult(Task task, CompleteEffectRequest request) {
    Payload event = request.hasResult() ? request.getResult() : null;
    try {
      Futures.await(
          streams.finishTask(
              partition, task, timeMs -> TaskRecords.createEffectFinished(task, event, timeMs)));
      return true;
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.STREAM_DELETED) {
        throw e;
      } else if (e.isRetryable() && e.getCode() != ErrorCode.DISK_FULL) {
        throw new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e);
      }
      return false;
    }
  }

  private void checkResult(Task task, Payload result) {
    try {
      TaskContext context = Futures.await(streams.describeStream(partition, task.getStreamId()));
      EffectRunner.Handler handler =
          findHandler(context, task)
              .orElseThrow(
                  () ->
                      new PinlogException(
                          ErrorCode.UNAVAILABLE,
                          "expected a handler that checks the result, found none; deploy one"));
      if (!handler.checkResult(result)) {
        Futures.await(streams.checkEffectResult(partition, task, result));
      }
    } catch (PinlogException e) {
      throw new PinlogException(
          e.isRetryable() ? e.getCode() : ErrorCode.INVALID_ARGUMENT,
          "Stream %s, effect %s: %s"
              .formatted(task.getStreamId(), task.getDecision().getName(), e.getMessage()),
          e);
    }
  }

  private Optional<EffectRunner.Handler> findHandler(TaskContext context, Task task) {
    return tasks.effects.findHandler(context, task, TaskQueue.PUNCTUAL, () -> true);
  }

  private boolean isCancellationRequested(Task task) {
    return Futures.await(streams.isCancellationRequested(partition, task));
  }

  private long getTimeMs(Task task) {
    return environment.getRecordTimeMs(task.getStreamId());
  }

  private Optional<Task> findTask(EffectName effect, LeaseToken token) {
    Optional<Task> task =
        Futures.await(store.listTasks(token.getStreamId(), token.getTaskId(), 1))
            .getTasksList()
            .stream()
            .filter(stored -> stored.getTaskId().equals(token.getTaskId()))
            .findAny();
    if (task.isPresent() && !EffectRequests.getName(task.get()).equals(effect)) {
      // A restored cluster may have another effect with the token's task ID.
      throw EffectRequests.createLeaseLostException(
          token, "it is an effect of " + task.get().getDecision().getName());
    }
    return task;
  }

  /** Throws {@code LEASE_LOST} unless the request with {@code receipt} has finished the task. */
  private StreamRecord getOutcome(LeaseToken token, long receipt) {
    Task task =
        Task.newBuilder().setTaskId(token.getTaskId()).setPosition(token.getPosition()).build();
    var request =
        FindRecordRequest.newBuilder()
            .setStreamId(token.getStreamId())
            .setRequestId(Tasks.createRequestId(task));
    return Optional.of(Futures.await(store.findRecord(request.build())).getRecord())
        .filter(record -> record.getEffectReceipt() == receipt)
        .orElseThrow(() -> EffectRequests.createEndedException(token));
  }
}
