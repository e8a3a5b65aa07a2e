package io.pinlog.worker.stream;

import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An entry in a stream's queue. */
sealed interface Operation {
  CompletableFuture<?> result();

  /**
   * An input for the logic.
   *
   * @param callId the call that the store answers when the step commits; 0 if there is none
   * @param task the task that the input finishes; null for an external signal
   * @param inputFactory creates the input for a given time in milliseconds
   */
  record Step(
      long callId,
      String requestId,
      @Nullable Task task,
      LongFunction<StreamRecord> inputFactory,
      CompletableFuture<SignalResponse> result)
      implements Operation {}

  /**
   * A linearizable read of the state.
   *
   * @param callId the call that the store may answer; 0 if there is none
   */
  record Query(long callId, CompletableFuture<GetWorkflowResponse> result) implements Operation {}

  /**
   * Any other operation. Its body may run more than once.
   *
   * @param isRead the body waits for nothing if the head is confirmed and its states are cached
   */
  record Action<T>(Function<StreamSession, T> body, boolean isRead, CompletableFuture<T> result)
      implements Operation {
    void runBody(StreamSession session) {
      result.complete(session.runOperation(() -> body.apply(session)));
    }
  }
}
