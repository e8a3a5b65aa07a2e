package io.pinlog.engine.task;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.Failures;
import io.pinlog.api.Hashes;
import io.pinlog.api.Tasks;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.EffectLease;
import io.pinlog.api.v1.EffectLeaseOrBuilder;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.LeaseToken;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import org.jspecify.annotations.Nullable;

/**
 * The transitions of a remote effect. Each is a pure function from a task to its successor, which
 * the caller stores only if the task has not changed since. That comparison is the fence.
 *
 * <pre>
 * due    --the handler is remote----------------> queued
 * queued --a poll-------------------------------> leased, and due at the lease's expiry
 * leased --complete-----------------------------> due, with a kept result
 * leased --fail or expiry-----------------------> due after the backoff, or with a final failure
 * queued --a parking, or a local handler--------> due
 * </pre>
 */
public final class Leases {
  /** The request that has kept a result applies it. The task is due only in case that fails. */
  private static final long KEPT_RESULT_DELAY_MS = 1_000;

  private static final ByteString KEPT_MARKER = ByteString.copyFromUtf8("remote");

  private Leases() {}

  /** Returns whether a remote handler's work on {@code task} has not ended. */
  static boolean isRemote(Task task) {
    return Tasks.isQueued(task)
        || task.getRemote().hasLease()
        || task.getRemote().hasFinalFailure();
  }

  /** Returns the successor of a task that no request has changed, or null if it must wait. */
  static @Nullable Task advanceTask(
      Task task, boolean isHandlerRemote, boolean isCancellationRequested, long timeMs) {
    if (task.getRemote().hasLease()) {
      EffectLease lease = task.getRemote().getLease();
      String message =
          "The lease%s expired: %s"
              .formatted(
                  lease.getWorker().isEmpty() ? "" : " of " + lease.getWorker(),
                  task.getDueTimeMs() < lease.getDeadlineMs()
                      ? "no heartbeat arrived in time"
                      : "the attempt exceeded its timeoutMs");
      return timeMs < task.getDueTimeMs()
          ? null
          : endAttempt(
              task,
              FailEffectRequest.newBuilder().setMessage(message).build(),
              /* receipt= */ 0,
              isCancellationRequested,
              timeMs);
    }
    Task.Builder next = makeDue(task, timeMs);
    if (task.hasAttempts()) {
      // An operator may have ended the backoff early, which must not delay the next expiry.
      next.getAttemptsBuilder().clearBackoffMs();
    }
    if (isCancellationRequested && task.hasAttempts()) {
      next.getRemoteBuilder().setFinalFailure(TaskMachine.describeEndOfRetries(task.getAttempts()));
    } else if (isHandlerRemote && Tasks.isQueued(task)) {
      return null;
    } else if (isHandlerRemote) {
      // The store replaces it with the log index.
      next.getRemoteBuilder().setQueueIndex(1);
    }
    return next.build();
  }

  /** Takes {@code task} out of its queue or lease without counting an attempt. */
  public static Task releaseTask(Task task, long timeMs) {
    return makeDue(task, timeMs).build();
  }

  /** Returns whether a poll may lease the queued {@code task}. Otherwise it must be released. */
  public static boolean canLease(
      Task task, EffectDefinition definition, boolean isCancellationRequested) {
    return definition.isRemote() && !(isCancellationRequested && task.hasAttempts());
  }

  /** {@code leaseId} is not 0, and unique even among the clusters restored from one backup. */
  public static Task startLease(
      Task task, EffectDefinition definition, long leaseId, String worker, long timeMs) {
    int attempt = task.getAttempts().getFailedCount() + 1;
    EffectLease.Builder lease =
        EffectLease.newBuilder()
            .setId(leaseId)
            .setWorker(worker)
            .setDeadlineMs(addDuration(timeMs, definition.getTimeout().toMillis()))
            .setHeartbeatTimeoutMs(definition.getHeartbeatTimeoutMs());
    if (attempt < definition.getMaxAttempts()) {
      lease.setBackoffMs(definition.computeBackoff(attempt).toMillis());
    }
    Task.Builder next = makeDue(task, computeExpiryMs(lease, 0, timeMs));
    next.getRemoteBuilder().setLease(lease);
    return next.build();
  }

  /** Describes the lease of {@code task}, whose request the handler's upcasters have converted. */
  public static LeasedEffect describeLease(Task task, Payload request, long timeMs) {
    return LeasedEffect.newBuilder()
        .setTraceparent(task.hasTrace() ? Traces.formatParent(task.getTrace()) : "")
        .setTracestate(task.getTrace().getState())
        .setLeaseToken(EffectRequests.formatToken(task))
        .setStreamId(task.getStreamId())
        .setTaskId(task.getTaskId())
        .setIdempotencyKey(Tasks.createIdempotencyKey(task))
        .setAttempt(task.getAttempts().getFailedCount() + 1)
        .setRequest(request)
        .setLeaseMs(Math.max(0, task.getDueTimeMs() - timeMs))
        .setTimeoutMs(Math.max(0, task.getRemote().getLease().getDeadlineMs() - timeMs))
        .setProgress(task.getRemote().getProgress())
        .build();
  }

  /** Throws {@code LEASE_LOST} unless {@code token} names the current lease of {@code task}. */
  public static void checkLease(Task task, LeaseToken token) {
    if (task.getRemote().getLease().getId() == token.getLeaseId()) {
      return;
    }
    throw EffectRequests.createLeaseLostException(
        token,
        task.getRemote().hasLease()
            ? "attempt " + (task.getAttempts().getFailedCount() + 1) + " has another"
            : "it has ended");
  }

  /** Never shortens the lease, because {@code request} may be older than a longer extension. */
  public static Task extendLease(Task task, HeartbeatEffectRequest request, long timeMs) {
    long expiryMs = computeExpiryMs(task.getRemote().getLease(), request.getExtendMs(), timeMs);
    Task.Builder next = task.toBuilder().setDueTimeMs(Math.max(task.getDueTimeMs(), expiryMs));
    if (!request.getProgress().isEmpty()) {
      next.getRemoteBuilder().setProgress(request.getProgress());
    }
    return next.build();
  }

  /** From then on the result is the effect's outcome, even if its stream is parked. */
  public static Task keepResult(Task task, CompleteEffectRequest request, long timeMs) {
    TaskAttempts.Builder attempts =
        TaskMachine.createAttempts(
                task.getAttempts().getFailedCount() + 1,
                Failures.createFailure(
                    ErrorCode.UNAVAILABLE, "The workflow has not applied the remote result yet"),
                timeMs)
            .setHandlerFingerprint(KEPT_MARKER);
    if (request.hasResult()) {
      attempts.setResult(request.getResult());
    }
    Task.Builder next = makeDue(task, timeMs + KEPT_RESULT_DELAY_MS).setAttempts(attempts);
    next.getRemoteBuilder().setReceipt(computeReceipt(request)).clearProgress();
    return next.build();
  }

  public static Task failAttempt(
      Task task, FailEffectRequest request, boolean isCancellationRequested, long timeMs) {
    return endAttempt(task, request, computeReceipt(request), isCancellationRequested, timeMs);
  }

  private static Task endAttempt(
      Task task,
      FailEffectRequest request,
      long receipt,
      boolean isCancellationRequested,
      long timeMs) {
    EffectLease lease = task.getRemote().getLease();
    boolean isFinal = request.getNonRetryable() || !lease.hasBackoffMs() || isCancellationRequested;
    long backoffMs = request.hasRetryAfterMs() ? request.getRetryAfterMs() : lease.getBackoffMs();
    TaskAttempts attempts =
        TaskMachine.createAttempts(
                task.getAttempts().getFailedCount() + 1,
                Failures.createFailure(ErrorCode.LOGIC_FAILED, request.getMessage()),
                timeMs)
            .setBackoffMs(isFinal ? 0 : backoffMs)
            .build();
    Task.Builder next =
        makeDue(task, addDuration(timeMs, attempts.getBackoffMs())).setAttempts(attempts);
    next.getRemoteBuilder().setReceipt(receipt);
    if (isFinal) {
      next.getRemoteBuilder().setFinalFailure(attempts.getLastFailure().getMessage());
    }
    return next.build();
  }

  /** Identifies a request that ends a lease, so that its repetition is recognized. Never 0. */
  public static long computeReceipt(Message request) {
    ByteString kind = ByteString.copyFromUtf8(request.getDescriptorForType().getName());
    byte[] identity = kind.concat(request.toByteString()).toByteArray();
    return Hashes.computeSha256(identity).asReadOnlyByteBuffer().getLong() | 1;
  }

  private static Task.Builder makeDue(Task task, long dueTimeMs) {
    Task.Builder next = task.toBuilder().setDueTimeMs(dueTimeMs);
    next.getRemoteBuilder().clearQueueIndex().clearLease();
    return next;
  }

  private static long computeExpiryMs(EffectLeaseOrBuilder lease, long extendMs, long timeMs) {
    long durationMs = extendMs > 0 ? extendMs : lease.getHeartbeatTimeoutMs();
    return durationMs == 0
        ? lease.getDeadlineMs()
        : Math.min(lease.getDeadlineMs(), addDuration(timeMs, durationMs));
  }

  private static long addDuration(long timeMs, long durationMs) {
    return timeMs + Math.min(durationMs, Tasks.NEVER_DUE_TIME_MS - timeMs);
  }
}
