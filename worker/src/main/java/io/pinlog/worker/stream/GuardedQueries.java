package io.pinlog.worker.stream;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.WorkflowResponse;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.link.StoreLink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one batch, whose response is computed before its head is confirmed. The store
 * sends it once an append or a read barrier has confirmed that head, which saves a round trip.
 */
final class GuardedQueries {
  /** The result of a query whose call needs no response from the worker. */
  static final GetWorkflowResponse ANSWERED_BY_STORE =
      GetWorkflowResponse.newBuilder().setStateSize(-1).build();

  private final List<Operation.Query> queries;

  // At most one is set, and it belongs to the head of the last append or check.
  private @Nullable GetWorkflowResponse response;
  private @Nullable PinlogException failure;

  private boolean isSent;

  GuardedQueries(List<Operation.Query> queries) {
    this.queries = queries;
  }

  /**
   * Returns what the store may send if {@code head} is confirmed. Under a shadow, a query can
   * reverse the takeover, so it waits for the confirmation.
   *
   * @param instance the serving release's state at {@code head}; null if it is unknown
   */
  StoreLink.GuardedResponse computeResponses(
      StreamSession session, StreamHead head, @Nullable WorkflowInstance instance) {
    response = null;
    failure = null;
    isSent = false;
    VersionAssignment assignment = session.findAssignment();
    if (instance == null
        || queries.getFirst().result().isDone()
        || head.getStatus() != StreamStatus.STREAM_OPEN
        || assignment == null
        || !assignment.getShadowRelease().isEmpty()) {
      return StoreLink.GuardedResponse.NONE;
    }
    GetWorkflowResponse computed;
    try {
      computed =
          GetWorkflowResponse.newBuilder()
              .setHead(head)
              .setState(StreamActions.encodeState(session, instance))
              .build();
    } catch (PinlogException e) {
      failure = e;
      return StoreLink.GuardedResponse.NONE;
    }
    Response wrapped =
        Response.newBuilder()
            .setWorkflow(WorkflowResponse.newBuilder().setWorkflow(computed))
            .build();
    List<Long> callIds = new ArrayList<>(queries.size());
    for (Operation.Query query : queries) {
      if (query.callId() != 0) {
        callIds.add(query.callId());
      }
    }
    // A response that waits for its commit would be copied by the collector.
    response = callIds.size() < queries.size() ? computed : null;
    isSent = true;
    return new StoreLink.GuardedResponse(callIds, wrapped);
  }

  /**
   * The head of the last {@link #computeResponses} has been confirmed. Queries without a response
   * stay pending.
   */
  void answerQueries(boolean hasStoreAnswered) {
    for (Operation.Query query : queries) {
      if (failure != null) {
        query.result().completeExceptionally(failure);
      } else if (isSent && hasStoreAnswered && query.callId() != 0) {
        query.result().complete(ANSWERED_BY_STORE);
      } else if (response != null) {
        query.result().complete(response);
      }
    }
  }
}
