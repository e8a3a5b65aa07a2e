package io.pinlog.server.dispatch;

import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StateParts;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.server.limits.FairBudget;
import io.pinlog.server.limits.MemoryBudget;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Bounds the responses of the worker and of relays. A response is dropped only if a repeat of its
 * request has the same one. Thread-safe.
 *
 * @param leaseBudget has no other users, because a lease cannot wait in a queue, and its poll
 *     already holds a reservation
 */
record ResponseAdmission(FairBudget leaseBudget) {
  /**
   * Returns the function through which the response to {@code request} must pass, exactly once.
   * Throws {@code OVERLOADED} if the request must not start.
   */
  UnaryOperator<Response> admitResponse(Request request, MemoryBudget connectionBudget) {
    if (request.getEffect().hasLease()) {
      return reserveLeases(request, connectionBudget);
    }
    WorkflowRequest workflow = request.getWorkflow();
    if (workflow.hasUnpark() || workflow.hasRetryTask() || workflow.hasCancelTask()) {
      return response -> fitRepair(response, connectionBudget);
    }
    return response -> {
      try {
        connectionBudget.checkResponseFits(response.getSerializedSize());
        return response;
      } catch (PinlogException e) {
        return e.toResponse();
      }
    };
  }

  /** A repeat would lease other effects, and nobody would get the first ones. */
  private UnaryOperator<Response> reserveLeases(Request request, MemoryBudget connectionBudget) {
    String key = "leases of " + request.getEffect().getEffect().getStreamType();
    long byteCount =
        EffectRequests.estimateLeaseBytes(List.of(request.getEffect().getLease().getGrant()));
    if (connectionBudget.isExhausted() || !leaseBudget.tryReserveBytes(key, byteCount)) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The node cannot reserve %d bytes for %s".formatted(byteCount, key));
    }
    return response -> {
      leaseBudget.releaseBytes(key, byteCount);
      return response;
    };
  }

  /** The client queries a state that the response omits. */
  private static Response fitRepair(Response response, MemoryBudget connectionBudget) {
    if (!response.getWorkflow().hasWorkflow()
        || connectionBudget.hasRoomForResponse(response.getSerializedSize())) {
      return response;
    }
    return response.toBuilder()
        .setWorkflow(
            response.getWorkflow().toBuilder()
                .setWorkflow(StateParts.omitState(response.getWorkflow().getWorkflow())))
        .build();
  }
}
