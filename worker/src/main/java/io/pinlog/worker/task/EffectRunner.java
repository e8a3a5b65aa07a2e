package io.pinlog.worker.task;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.EffectDefinition;
import io.pinlog.engine.Inputs;
import io.pinlog.sdk.NonRetryableException;
import io.pinlog.worker.environment.NodeSecrets;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.stream.TaskContext;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs effect handlers under their timeouts, retry policies and concurrency limits. Thread-safe.
 */
public final class EffectRunner {
  private static final Logger LOG = LoggerFactory.getLogger(EffectRunner.class);
  private static final long KEEP_ALIVE_INTERVAL_NANOS = ReleaseCache.IDLE_TIMEOUT.toNanos() / 4;

  /** An effect handler and the release that contains it. */
  record Handler(ByteString release, EffectDefinition definition) {}

  private final ReleaseCache releases;
  private final LogicWatchdog watchdog;
  private final WorkerEnvironment environment;
  private final LoadingCache<EffectDefinition, Semaphore> permits =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(effect -> new Semaphore(effect.getMaxConcurrency(), true));

  public EffectRunner(
      ReleaseCache releases, LogicWatchdog watchdog, WorkerEnvironment environment) {
    this.releases = releases;
    this.watchdog = watchdog;
    this.environment = environment;
  }

  Optional<Handler> findHandler(TaskContext context, Task task) {
    return HandlerSelection.findHandler(releases, context, task);
  }

  /**
   * Blocks for a permit and then for one attempt.
   *
   * @param isRunnable checks again, after a wait for the permit, that the task may run
   */
  TaskOutcome runAttempt(Handler handler, Task task, int attempt, BooleanSupplier isRunnable)
      throws InterruptedException {
    EffectDefinition effect = handler.definition();
    Semaphore effectPermits = permits.get(effect);
    boolean hasWaited = !effectPermits.tryAcquire(0, TimeUnit.NANOSECONDS);
    if (hasWaited) {
      effectPermits.acquire();
    }
    CompletableFuture<Optional<Payload>> result = new CompletableFuture<>();
    // A handler that ignores its interrupt keeps the permit, so the limit also holds after a
    // timeout.
    result.whenComplete((payload, error) -> effectPermits.release());
    Thread thread = null;
    try {
      if (hasWaited && !isRunnable.getAsBoolean()) {
        return new TaskOutcome.Skipped();
      }
      thread =
          Thread.startVirtualThread(
              () -> watchdog.runWithoutDeadline(() -> callHandler(effect, task, attempt, result)));
      return finishEffect(task, awaitResult(handler, result));
    } catch (ExecutionException e) {
      return handleFailure(effect, task, attempt, requireNonNull(e.getCause()));
    } catch (TimeoutException e) {
      return handleFailure(effect, task, attempt, e);
    } finally {
      if (thread == null) {
        result.cancel(false);
      } else if (!result.isDone()) {
        thread.interrupt();
      }
    }
  }

  private static boolean callHandler(
      EffectDefinition effect,
      Task task,
      int attempt,
      CompletableFuture<Optional<Payload>> result) {
    try {
      return result.complete(
          Optional.ofNullable(effect.runEffect(task, attempt, NodeSecrets::findSecret)));
    } catch (Throwable e) {
      // Wrapped, so that a CancellationException of the handler is an ordinary failure.
      return result.completeExceptionally(new CompletionException(e));
    }
  }

  private Optional<Payload> awaitResult(
      Handler handler, CompletableFuture<Optional<Payload>> result)
      throws InterruptedException, ExecutionException, TimeoutException {
    Duration timeout = handler.definition().getTimeout();
    for (long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout);
        remainingNanos > 0;
        remainingNanos -= KEEP_ALIVE_INTERVAL_NANOS) {
      if (environment.awaitCompletion(
          result, Duration.ofNanos(Math.min(remainingNanos, KEEP_ALIVE_INTERVAL_NANOS)))) {
        return result.get();
      }
      // Keeps the release from being closed as idle while its handler runs.
      releases.getRelease(handler.release());
    }
    throw new TimeoutException("The handler exceeded its timeout of " + timeout.toMillis() + " ms");
  }

  private TaskOutcome handleFailure(
      EffectDefinition effect, Task task, int attempt, Throwable error) {
    LOG.warn(
        "Stream {}: attempt {} of {} of effect {} failed: {}",
        task.getStreamId(),
        attempt,
        effect.getMaxAttempts(),
        effect.getName(),
        NodeSecrets.redactText(error.toString()));

    String message =
        "%.2000s"
            .formatted(
                NodeSecrets.redactText(
                    Objects.requireNonNullElseGet(error.getMessage(), error::toString)));
    if (attempt < effect.getMaxAttempts() && !(error instanceof NonRetryableException)) {
      return new TaskOutcome.Failed(
          Failures.createFailure(ErrorCode.LOGIC_FAILED, NodeSecrets.redactText(error.toString())),
          effect.computeBackoff(attempt));
    }
    return finishEffect(
        task,
        watchdog.runLogic(() -> Optional.ofNullable(effect.createFailureEvent(task, message))));
  }

  private static TaskOutcome finishEffect(Task task, Optional<Payload> event) {
    return new TaskOutcome.Finished(
        timeMs -> Inputs.createEffectFinished(task, event.orElse(null), timeMs));
  }
}
