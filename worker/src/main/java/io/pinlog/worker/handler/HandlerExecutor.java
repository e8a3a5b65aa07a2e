package io.pinlog.worker.handler;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.HandlerRequest;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.client.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs effect handlers and JDBC projectors. Thread-safe. */
public interface HandlerExecutor {
  /** Only a process that has stopped responding reaches it, because each step has a deadline. */
  Duration CALL_TIMEOUT = Duration.ofMinutes(5);

  /** A page of several records whose statements are larger fails with {@code LIMIT_EXCEEDED}. */
  int MAX_PAGE_BYTES = 8 << 20;

  /**
   * A running request.
   *
   * @param result completes when the code has ended, with {@link ProcessExitException} if its
   *     process has
   */
  record Call(CompletableFuture<HandlerResponse> result, Runnable interrupter) {
    /** Returns the response of a completed call, or throws its failure. */
    public HandlerResponse getResponse() throws ProcessExitException {
      if (result.isCompletedExceptionally()
          && result.exceptionNow() instanceof ProcessExitException exit) {
        throw exit;
      }
      HandlerResponse response = Futures.await(result);
      if (response.hasFailure()) {
        throw new PinlogException(response.getFailure());
      }
      return response;
    }

    public void interruptIfRunning() {
      if (!result.isDone()) {
        interrupter.run();
      }
    }
  }

  /** Does not block. */
  Call startCall(HandlerRequest request);

  /** Blocks until a call of {@code release} can start at once, and keeps the release loaded. */
  void loadRelease(ByteString release);
}
