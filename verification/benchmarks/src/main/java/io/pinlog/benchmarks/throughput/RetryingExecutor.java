package io.pinlog.benchmarks.throughput;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.PinlogClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A caller with a short timeout, who repeats each request once per timeout until it succeeds. */
record RetryingExecutor(PinlogClient client, Duration timeout) implements RequestExecutor {
  @Override
  public CompletableFuture<Response> execute(Request request) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    startAttempt(request, result);
    return result;
  }

  private void startAttempt(Request request, CompletableFuture<Response> result) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    client
        .execute(request, timeout)
        .whenComplete(
            (response, error) -> {
              if (error == null) {
                result.complete(response);
              } else if (PinlogException.from(error).isRetryable()) {
                CompletableFuture.delayedExecutor(
                        deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> startAttempt(request, result));
              } else {
                result.completeExceptionally(error);
              }
            });
  }
}
