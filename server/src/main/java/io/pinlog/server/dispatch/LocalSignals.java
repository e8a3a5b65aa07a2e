package io.pinlog.server.dispatch;

import com.google.common.primitives.Ints;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.client.internal.routing.Router;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.group.LocalGroup;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.security.Identities;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a forwarded signal its first attempt in this process, if the node leads its partition.
 *
 * @param currentLoop returns the event loop of the calling thread, or null
 * @param timeout limits that attempt
 */
public record LocalSignals(
    ClusterNode node,
    Dispatcher dispatcher,
    MemoryBudget responseBudget,
    Supplier<@Nullable EventExecutor> currentLoop,
    Duration timeout) {
  /** {@code router} has a node's rights, and gets every other request and attempt. */
  public RequestExecutor wrapExecutor(RequestExecutor router) {
    return request -> {
      LocalGroup group =
          request.getWorkflow().hasSignal() ? node.findGroupBySlot(request.getSlot()) : null;
      EventExecutor loop = group != null && group.isLeader() ? currentLoop.get() : null;
      if (loop == null) {
        return router.execute(request);
      }
      long startNanos = System.nanoTime();
      return dispatchRequest(request, loop)
          .thenCompose(response -> resolveAttempt(request, startNanos, response, router));
    };
  }

  private CompletableFuture<Response> dispatchRequest(Request request, EventExecutor loop) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    Future<?> timer =
        loop.schedule(
            () ->
                result.completeExceptionally(
                    new PinlogException(
                        ErrorCode.UNAVAILABLE,
                        "Request timed out after %d ms".formatted(timeout.toMillis()))),
            timeout.toNanos(),
            TimeUnit.NANOSECONDS);
    Executor responder = node.getLoop().deferExecutor(loop);
    dispatcher.dispatchBatch(
        Identities.NODE,
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .addRequests(request.toBuilder().setTimeoutMs((int) timeout.toMillis()))
            .build(),
        new ResponseSink() {
          @Override
          public void sendResponses(List<Response> responses) {
            responder.execute(
                () -> {
                  timer.cancel(false);
                  result.complete(responses.getFirst());
                });
          }

          @Override
          public MemoryBudget getBudget() {
            return responseBudget;
          }
        });
    return result;
  }

  private static CompletableFuture<Response> resolveAttempt(
      Request request, long startNanos, Response response, RequestExecutor router) {
    if (!response.hasFailure()) {
      return CompletableFuture.completedFuture(response);
    }
    PinlogException first = PinlogException.fromRemoteFailure(response.getFailure());
    if (!Router.isRetried(response.getFailure())) {
      return CompletableFuture.failedFuture(first);
    }
    long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return router
        .execute(request.toBuilder().setAgeMs(Ints.saturatedCast(ageMs)).build())
        .exceptionallyCompose(
            error -> {
              // A lack of resources says nothing about an attempt that may have executed.
              ErrorCode code = PinlogException.from(error).getCode();
              return CompletableFuture.failedFuture(
                  first.getCode() == ErrorCode.UNAVAILABLE
                          && (code == ErrorCode.OVERLOADED || code == ErrorCode.DISK_FULL)
                      ? first
                      : error);
            });
  }
}
