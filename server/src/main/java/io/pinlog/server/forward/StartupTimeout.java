package io.pinlog.server.forward;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Until a node is first ready, its cold code can take seconds to forward a signal. The caller is
 * then told to try another node, while the attempt continues (journal/http-retries.md).
 * Thread-safe.
 */
public final class StartupTimeout {
  private static final long TIMEOUT_MS = 250;

  private final BooleanSupplier readiness;
  private final BooleanSupplier onlyOthersLead;
  private final Executor timer;
  private volatile boolean wasReady;

  /**
   * {@code onlyOthersLead} is false for a single node and after a restart of all nodes, when no
   * other node would be faster.
   */
  public StartupTimeout(BooleanSupplier readiness, BooleanSupplier onlyOthersLead) {
    this(
        readiness,
        onlyOthersLead,
        CompletableFuture.delayedExecutor(TIMEOUT_MS, TimeUnit.MILLISECONDS, Runnable::run));
  }

  StartupTimeout(BooleanSupplier readiness, BooleanSupplier onlyOthersLead, Executor timer) {
    this.readiness = readiness;
    this.onlyOthersLead = onlyOthersLead;
    this.timer = timer;
  }

  /** Returns whether the node is ready, which ends the timeout. Must be called periodically. */
  public boolean pollReadiness() {
    boolean isReady = readiness.getAsBoolean();
    if (isReady) {
      wasReady = true;
    }
    return isReady;
  }

  public RequestExecutor wrapExecutor(RequestExecutor executor) {
    return request -> {
      if (wasReady || !request.getWorkflow().hasSignal()) {
        return executor.execute(request);
      }
      CompletableFuture<Response> result = executor.execute(request).copy();
      scheduleCheck(result);
      return result;
    };
  }

  private void scheduleCheck(CompletableFuture<Response> result) {
    timer.execute(
        () -> {
          if (result.isDone() || wasReady || pollReadiness()) {
            return;
          }
          if (onlyOthersLead.getAsBoolean()) {
            result.completeExceptionally(
                new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "The node is starting, and the signal may still execute; repeat it at another"
                        + " node"));
          } else {
            scheduleCheck(result);
          }
        });
  }
}
