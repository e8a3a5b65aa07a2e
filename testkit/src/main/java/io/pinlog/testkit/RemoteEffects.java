package io.pinlog.testkit;

import io.pinlog.api.EffectRequests;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectResponse;
import io.pinlog.api.v1.LeaseToken;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.engine.task.Leases;
import io.pinlog.engine.task.TaskRecords;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Plays the service of a remote handler in a {@link WorkflowTester}. Leases expire on the virtual
 * clock, and rate limits do not apply. A lease that has ended throws {@link PinlogException} with
 * the reason {@code LEASE_LOST}. Not thread-safe.
 */
public final class RemoteEffects {
  private final EffectName effect;
  private final MemoryTasks tasks;
  private final MemoryTasks.Streams streams;
  private final Codecs codecs;

  RemoteEffects(EffectName effect, MemoryTasks tasks, MemoryTasks.Streams streams, Codecs codecs) {
    this.effect = effect;
    this.tasks = tasks;
    this.streams = streams;
    this.codecs = codecs;
  }

  /** Runs the due tasks, and leases the effect that has waited longest. */
  public Optional<LeasedEffect> pollEffect() {
    tasks.advanceTime(0);
    for (Task task : tasks.listRemoteTasks()) {
      Task stored = tasks.getStoredTask(task);
      if (Tasks.isQueued(stored)
          && EffectRequests.getName(task).equals(effect)
          && !tasks.isParked(task.getStreamId())) {
        EffectDefinition definition = getDefinition(task);
        long leaseId = stored.getAttempts().getFailedCount() + 1L;
        Task leased = Leases.startLease(stored, definition, leaseId, "", tasks.getTimeMs());
        tasks.replaceTask(task, leased);
        return Optional.of(
            Leases.describeLease(leased, definition.upcastRequest(task), tasks.getTimeMs()));
      }
    }
    return Optional.empty();
  }

  public <Q> Q getRequest(LeasedEffect lease, Class<Q> type) {
    return type.cast(codecs.getEventCodec(type).decodePayload(lease.getRequest()));
  }

  /** Extends the lease by the handler's {@code heartbeatTimeoutMs}. */
  public HeartbeatEffectResponse sendHeartbeat(LeasedEffect lease) {
    return sendHeartbeat(lease, Duration.ZERO);
  }

  public HeartbeatEffectResponse sendHeartbeat(LeasedEffect lease, Duration extension) {
    Task task = getLeasedTask(lease);
    var request = HeartbeatEffectRequest.newBuilder().setExtendMs(extension.toMillis()).build();
    Task next = Leases.extendLease(tasks.getStoredTask(task), request, tasks.getTimeMs());
    tasks.replaceTask(task, next);
    return HeartbeatEffectResponse.newBuilder()
        .setLeaseMs(next.getDueTimeMs() - tasks.getTimeMs())
        .setCancelRequested(tasks.isCancellationRequested(task))
        .build();
  }

  /** Applies {@code result}: an event object, a {@link Payload}, or null for no event. */
  public void completeEffect(LeasedEffect lease, @Nullable Object result) {
    Task task = getLeasedTask(lease);
    var request = CompleteEffectRequest.newBuilder().setLeaseToken(lease.getLeaseToken());
    if (result != null) {
      Payload event = result instanceof Payload encoded ? encoded : codecs.encodeEvent(result);
      if (!getDefinition(task).checkResult(event)) {
        streams.executeInput(
            task.getStreamId(), TaskRecords.createEffectFinished(task, event, tasks.getTimeMs()));
      }
      request.setResult(event);
    }
    tasks.replaceTask(
        task, Leases.keepResult(tasks.getStoredTask(task), request.build(), tasks.getTimeMs()));
    tasks.applyResult(task);
  }

  /** Fails the attempt, and returns whether another follows. */
  public boolean failEffect(LeasedEffect lease, String message) {
    return failEffect(lease, FailEffectRequest.newBuilder().setMessage(message).build());
  }

  public boolean failEffect(LeasedEffect lease, FailEffectRequest request) {
    Task task = getLeasedTask(lease);
    Task next =
        Leases.failAttempt(
            tasks.getStoredTask(task),
            request,
            tasks.isCancellationRequested(task),
            tasks.getTimeMs());
    tasks.replaceTask(task, next);
    return !next.getRemote().hasFinalFailure();
  }

  private Task getLeasedTask(LeasedEffect lease) {
    LeaseToken token = EffectRequests.parseToken(effect, lease.getLeaseToken());
    Task task =
        tasks.listRemoteTasks().stream()
            .filter(pending -> pending.getStreamId().equals(token.getStreamId()))
            .filter(pending -> pending.getTaskId().equals(token.getTaskId()))
            .findAny()
            .orElseThrow(() -> EffectRequests.createEndedException(token));
    Leases.checkLease(tasks.getStoredTask(task), token);
    return task;
  }

  private EffectDefinition getDefinition(Task task) {
    return streams
        .findEffect(task)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "Stream %s: expected a handler for effect %s, found none"
                        .formatted(task.getStreamId(), effect.getName())));
  }
}
