package io.pinlog.api;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Transfers a workflow's state that exceeds one message. Each part is a query of its own, so parts
 * are joined only if their whole states have the same hash.
 */
public final class StateParts {
  /** Leaves room in the message for a page of tasks. */
  private static final int MAX_PART_BYTES = 24 << 20;

  /** Leaves room in the message for the envelope. */
  private static final int MAX_WORKFLOW_BYTES = Protocol.MAX_MESSAGE_BYTES - 4096;

  private static final int MAX_ATTEMPT_COUNT = 5;

  private final GetWorkflowRequest request;
  private final Function<GetWorkflowRequest, CompletableFuture<GetWorkflowResponse>> query;
  private int attemptCount = 1;

  private StateParts(
      GetWorkflowRequest request,
      Function<GetWorkflowRequest, CompletableFuture<GetWorkflowResponse>> query) {
    this.request = request;
    this.query = query;
  }

  /** Returns {@code workflow} with the part of its state that starts at {@code offset}. */
  public static GetWorkflowResponse selectPart(
      GetWorkflowResponse workflow, ByteString stateHash, int offset) {
    ByteString state = workflow.getState();
    int start = Math.max(0, Math.min(offset, state.size()));
    return workflow.toBuilder()
        .setState(state.substring(start, start + Math.min(MAX_PART_BYTES, state.size() - start)))
        .setStateSize(state.size())
        .setStateHash(stateHash)
        .build();
  }

  /** Replaces a state that needs several parts by its size. */
  public static GetWorkflowResponse omitLargeState(GetWorkflowResponse workflow) {
    return workflow.getSerializedSize() <= MAX_WORKFLOW_BYTES ? workflow : omitState(workflow);
  }

  /** Replaces the state of a repair's response by its size. */
  public static GetWorkflowResponse omitState(GetWorkflowResponse workflow) {
    return workflow.getState().isEmpty()
        ? workflow
        : workflow.toBuilder().clearState().setStateSize(workflow.getState().size()).build();
  }

  /** Executes {@code request} through {@code query}, once for each part of the state. */
  public static CompletableFuture<GetWorkflowResponse> readParts(
      GetWorkflowRequest request,
      Function<GetWorkflowRequest, CompletableFuture<GetWorkflowResponse>> query) {
    return new StateParts(request, query).readAfter(GetWorkflowResponse.getDefaultInstance());
  }

  /** {@code prefix} is the first response, with the parts that have been read so far. */
  private CompletableFuture<GetWorkflowResponse> readAfter(GetWorkflowResponse prefix) {
    int offset = prefix.getState().size();
    return query
        .apply(
            request.toBuilder().setStateOffset(offset).setStateHash(prefix.getStateHash()).build())
        .thenCompose(
            part -> {
              if (offset > 0 && !part.getStateHash().equals(prefix.getStateHash())) {
                return restartRead();
              }
              GetWorkflowResponse.Builder joined =
                  (offset == 0 ? part : prefix)
                      .toBuilder().setState(prefix.getState().concat(part.getState()));
              return joined.getState().size() < part.getStateSize()
                  ? readAfter(joined.build())
                  : CompletableFuture.completedFuture(
                      joined.clearStateSize().clearStateHash().build());
            });
  }

  private CompletableFuture<GetWorkflowResponse> restartRead() {
    if (attemptCount++ == MAX_ATTEMPT_COUNT) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Stream %s: its state needs several messages, and changed during each of %d reads"
              .formatted(request.getStreamId(), MAX_ATTEMPT_COUNT));
    }
    return readAfter(GetWorkflowResponse.getDefaultInstance());
  }
}
