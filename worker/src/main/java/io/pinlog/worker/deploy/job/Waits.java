package io.pinlog.worker.deploy.job;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Blocking waits that report an interrupt as {@code UNAVAILABLE}, as the clients do. */
public final class Waits {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private Waits() {}

  /** Waits until {@code future} completes, or for {@code timeout}. */
  public static void awaitCompletion(
      WorkerEnvironment environment, CompletableFuture<?> future, Duration timeout) {
    try {
      environment.awaitCompletion(future, timeout);
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  /** Repeats {@code operation} through failovers and overload, until the thread is interrupted. */
  public static <T> T retryOperation(WorkerEnvironment environment, Supplier<T> operation) {
    while (true) {
      try {
        return operation.get();
      } catch (PinlogException e) {
        if (!e.isRetryable() || e.getCode() == ErrorCode.NOT_CUT_OVER) {
          throw e;
        }
      }
      try {
        environment.sleepFor(RETRY_DELAY);
      } catch (InterruptedException e) {
        throw translateInterrupt(e);
      }
    }
  }

  static void retryAction(WorkerEnvironment environment, Runnable action) {
    retryOperation(
        environment,
        () -> {
          action.run();
          return true;
        });
  }

  public static PinlogException translateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new PinlogException(ErrorCode.UNAVAILABLE, "The operation was interrupted", cause);
  }

  /** A blocking call that an interrupt ends. */
  @FunctionalInterface
  public interface BlockingCall<T> {
    T call() throws InterruptedException;
  }

  /** Runs {@code call} on a virtual thread of its own. */
  public static <T> CompletableFuture<T> startCall(BlockingCall<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.call();
          } catch (InterruptedException e) {
            throw translateInterrupt(e);
          }
        },
        Thread::startVirtualThread);
  }
}
