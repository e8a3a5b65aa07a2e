package io.pinlog.core.step;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Protocol;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.Slots;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A validated request for the worker. One thread at a time owns it. Compared by identity. */
public final class WorkerCall {
  /** Limits the priority that a client can claim. */
  private static final int MAX_AGE_MS = 10_000;

  private static final int DEFAULT_TIMEOUT_MS = 600_000;

  /** Empty unless this is a workflow request. Only those pass through the admission queue. */
  final String streamId;

  /** Negative if the request targets {@link #groupId} instead. */
  final int slot;

  final int groupId;

  /** False for a job that a leader has sent to this node as its follower. */
  final boolean needsLeader;

  final int costBytes;
  final long arrivalNanos;

  /**
   * The time, on this node's clock, at which the client began its first attempt. The queue may
   * lower it.
   */
  long originNanos;

  final long deadlineNanos;
  final Consumer<Response> callback;
  private byte @Nullable [] body;

  // These belong to the admission queue.
  AdmissionQueue.@Nullable Flow flow;
  boolean inWindow;
  long dispatchNanos;

  /**
   * Throws {@link PinlogException} if {@code request} is invalid. Otherwise {@code callback} runs
   * once.
   */
  public WorkerCall(Request request, long arrivalNanos, Consumer<Response> callback) {
    this.arrivalNanos = arrivalNanos;
    this.callback = callback;
    if (request.hasWorkflow()) {
      streamId = WorkflowRequests.validateRequest(request.getWorkflow());
      slot = Slots.computeSlot(streamId);
      RequestValidator.validateTargetSlot(request, streamId, slot);
    } else {
      streamId = "";
      slot = request.hasSlot() ? request.getSlot() : -1;
    }
    // On the connection's thread, whose cache has the request. A queue then holds one object for
    // it.
    body = (request.hasWorkflow() ? request.getWorkflow() : request).toByteArray();
    groupId = request.getGroupId();
    needsLeader = !request.getDeploy().getJob().getForFollower();
    costBytes = Protocol.computeRequestCost(request.getSerializedSize());
    originNanos = arrivalNanos - Math.clamp(request.getAgeMs(), 0, MAX_AGE_MS) * 1_000_000L;
    deadlineNanos =
        arrivalNanos
            + (request.getTimeoutMs() > 0 ? request.getTimeoutMs() : DEFAULT_TIMEOUT_MS)
                * 1_000_000L;
  }

  boolean isWorkflow() {
    return !streamId.isEmpty();
  }

  /** Returns the {@code WorkflowRequest} or else the {@code Request}, and then forgets it. */
  byte[] takeBody() {
    byte[] taken = requireNonNull(body);
    body = null;
    return taken;
  }
}
