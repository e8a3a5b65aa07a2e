package io.pinlog.worker.logic;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One application's share of a worker's CPU time. Thread-safe.
 *
 * <p>The watchdog's ticks sample the running calls, so a short call does no accounting. An
 * application is throttled while its expensive calls would delay the others in the step executor's
 * queue. Its calls then run on their own threads, and wait for a short-call permit. Any call that
 * lasts {@link LogicCall#LONG_TICK_COUNT} ticks needs a long-call permit, or is preempted and
 * repeated when it has one.
 */
public final class CpuShare {
  /** The number of permits of each kind. */
  public static final int PERMIT_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration INPUT_RETENTION = Duration.ofMinutes(10);
  private static final int MAX_INPUT_COUNT = 10_000;

  // The score rises if more than half of the ticks find an expensive call.
  private static final int SAMPLE_SCORE = 2;
  private static final int THROTTLED_SCORE = 20;
  private static final int MAX_SCORE = 300;

  /** Everything but the time that determines the outcome of a step. */
  record InputKey(
      ByteString release, String streamId, long position, String requestId, int payloadHash) {}

  final Permits shortCallPermits = new Permits();
  final Permits longCallPermits = new Permits();

  private final String application;
  private final WorkerEnvironment environment;
  private final AtomicInteger score = new AtomicInteger();

  // The value is the failure of an input that has timed out, and empty if it was only preempted.
  private final Cache<InputKey, Optional<Failure>> longInputs;
  private volatile boolean hasLongInputs;
  private volatile boolean throttled;

  // Used only by the ticker.
  private boolean exceedsPermits;

  CpuShare(String application, WorkerEnvironment environment) {
    this.application = application;
    this.environment = environment;
    longInputs =
        Caffeine.newBuilder()
            .maximumSize(MAX_INPUT_COUNT)
            .expireAfterWrite(INPUT_RETENTION)
            .ticker(environment::getNanoTime)
            .executor(Runnable::run)
            .build();
  }

  /** Returns whether a call may wait for a permit, and must therefore not use a shared thread. */
  public boolean isThrottled() {
    return throttled;
  }

  void recordExpensiveSample() {
    score.addAndGet(SAMPLE_SCORE);
  }

  /** Called by the ticker. */
  void recordPreemption() {
    score.set(MAX_SCORE);
    exceedsPermits = true;
    throttled = true;
  }

  /**
   * Returns whether the share needs further ticks. The score alone does not throttle the only
   * application.
   */
  boolean countTick(boolean isOnlyApplication) {
    int current = score.updateAndGet(value -> Math.clamp(value - 1L, 0, MAX_SCORE));
    exceedsPermits &= current > 0;
    throttled =
        current >= (throttled ? 1 : THROTTLED_SCORE) && (exceedsPermits || !isOnlyApplication);
    return current > 0;
  }

  boolean hasLongInputs() {
    return hasLongInputs;
  }

  synchronized void recordLongInput(InputKey key, Optional<Failure> timeout) {
    longInputs.put(key, timeout);
    hasLongInputs = true;
  }

  /** Lets the stream's inputs that have timed out run again, as long calls. */
  public synchronized void forgetTimeouts(String streamId) {
    longInputs.asMap().keySet().stream()
        .filter(key -> key.streamId().equals(streamId))
        .toList()
        .forEach(key -> longInputs.put(key, Optional.empty()));
  }

  /** Returns whether the input has been preempted. Throws its failure if it has timed out. */
  synchronized boolean checkInput(InputKey key) {
    Optional<Failure> timeout = longInputs.getIfPresent(key);
    if (timeout == null) {
      longInputs.cleanUp();
      hasLongInputs = longInputs.estimatedSize() > 0;
      return false;
    } else if (timeout.isPresent()) {
      throw new PinlogException(timeout.get());
    }
    return true;
  }

  /** A fair semaphore whose timeout follows the environment's clock. */
  final class Permits {
    private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
    private int freeCount = PERMIT_COUNT;

    synchronized boolean tryAcquirePermit() {
      if (freeCount == 0) {
        return false;
      }
      freeCount--;
      return true;
    }

    /** Fails with {@code OVERLOADED} after {@code PERMIT_TIMEOUT}. */
    void acquirePermit() {
      CompletableFuture<Boolean> grant = new CompletableFuture<>();
      synchronized (this) {
        if (tryAcquirePermit()) {
          return;
        }
        while (!waiters.isEmpty() && waiters.element().isDone()) {
          waiters.remove();
        }
        waiters.add(grant);
      }
      try {
        environment.awaitCompletion(grant, PERMIT_TIMEOUT);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      if (grant.complete(false)) {
        throw new PinlogException(
            ErrorCode.OVERLOADED,
            "Application %s has used its share of the worker's CPU time for %d ms"
                .formatted(application, PERMIT_TIMEOUT.toMillis()));
      }
    }

    synchronized void releasePermit() {
      while (!waiters.isEmpty()) {
        if (waiters.remove().complete(true)) {
          return;
        }
      }
      freeCount++;
    }
  }
}
