package io.pinlog.benchmarks.throughput;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.PinlogClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * A caller with a short timeout, who repeats each request once per timeout until it succeeds.
 *
 * @param backlogCount counts the unfinished requests whose first attempt has failed
 */
record RetryingExecutor(PinlogClient client, Duration timeout, LongAdder backlogCount)
    implements RequestExecutor {
  @Override
  public CompletableFuture<Response> execute(Request request) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    startAttempt(request, result, /* isRetry= */ false);
    return result;
  }

  private void startAttempt(Request request, CompletableFuture<Response> result, boolean isRetry) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    client
        .execute(request, timeout)
        .whenComplete(
            (response, error) -> {
              boolean isRetried = error != null && PinlogException.from(error).isRetryable();
              backlogCount.add((isRetried ? 1 : 0) - (isRetry ? 1 : 0));
              if (error == null) {
                result.complete(response);
              } else if (isRetried) {
                CompletableFuture.delayedExecutor(
                        deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> startAttempt(request, result, /* isRetry= */ true));
              } else {
                result.completeExceptionally(error);
              }
            });
  }
}
