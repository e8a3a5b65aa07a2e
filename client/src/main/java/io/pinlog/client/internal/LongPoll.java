package io.pinlog.client.internal;

import com.google.common.primitives.Ints;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Replies;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AwaitRequest;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Waits for a reply or a close until one deadline, with a sequence of long polls. */
public final class LongPoll {
  private static final long RETRY_DELAY_MS = 100;

  private final RequestExecutor executor;
  private final long waitMs;
  private final long startNanos = System.nanoTime();

  /** The wait starts now. */
  public LongPoll(RequestExecutor executor, Duration wait) {
    this.executor = executor;
    waitMs = Math.max(0, TimeUnit.MILLISECONDS.convert(wait));
  }

  /**
   * Returns the first response that decides {@code request}, or the last one. Cancelling the result
   * ends the polls.
   */
  public CompletableFuture<AwaitResponse> awaitDecision(AwaitRequest.Builder request) {
    CompletableFuture<AwaitResponse> result = new CompletableFuture<>();
    pollDecision(request.build(), result);
    return result;
  }

  private void pollDecision(AwaitRequest request, CompletableFuture<AwaitResponse> result) {
    if (result.isDone()) {
      return;
    }
    int remainingMs = getRemainingMs();
    executor
        .execute(
            Request.newBuilder()
                .setSlot(Slots.computeSlot(request.getStreamId()))
                .setAwait(request.toBuilder().setWaitMs(remainingMs))
                .build())
        .whenComplete(
            (response, error) -> {
              if (error == null) {
                if (Replies.isDecided(request, response.getAwait()) || getRemainingMs() == 0) {
                  result.complete(response.getAwait());
                } else {
                  pollDecision(request, result);
                }
              } else if (remainingMs > 0 && PinlogException.from(error).isRetryable()) {
                // An outage, or a request timeout below the duration of one poll.
                CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS)
                    .execute(() -> pollDecision(request, result));
              } else {
                result.completeExceptionally(error);
              }
            });
  }

  private int getRemainingMs() {
    return Ints.saturatedCast(Math.max(0, waitMs - (System.nanoTime() - startNanos) / 1_000_000));
  }
}
