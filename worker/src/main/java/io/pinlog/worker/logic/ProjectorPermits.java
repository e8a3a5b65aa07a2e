package io.pinlog.worker.logic;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the threads that the row projectors of one release, or the converters of one stream type,
 * occupy. A call that is stuck in JDK code keeps its thread, and one for each partition and
 * projection would leave none for steps. A fix is another release in another generation, so it has
 * permits of its own. Thread-safe.
 */
public final class ProjectorPermits {
  /** More calls than cores cannot compute at once, so the bound costs no throughput. */
  public static final int PERMIT_COUNT = Math.max(4, Runtime.getRuntime().availableProcessors());

  private sealed interface Scope {
    String describeCalls();
  }

  private record Projectors(ByteString release) implements Scope {
    @Override
    public String describeCalls() {
      return "projector calls of release " + Hashes.formatHex(release);
    }
  }

  private record Converters(String streamType, long generation) implements Scope {
    @Override
    public String describeCalls() {
      return "converter calls of stream type %s in generation %d".formatted(streamType, generation);
    }
  }

  private record Conversion(Scope scope, Object key) {}

  private record RunningCall(CountDownLatch completion, long deadlineNanos) {}

  private final Duration timeout;
  private final LongSupplier nanoClock;
  private final Map<Conversion, RunningCall> runningConversions = new ConcurrentHashMap<>();

  private final LoadingCache<Scope, Semaphore> permitsByScope =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new Semaphore(PERMIT_COUNT));

  public ProjectorPermits() {
    this(Duration.ofSeconds(10), System::nanoTime);
  }

  ProjectorPermits(Duration timeout, LongSupplier nanoClock) {
    this.timeout = timeout;
    this.nanoClock = nanoClock;
  }

  /** Runs {@code call} on the current thread, or fails with {@code UNAVAILABLE}. */
  public <T> T runWithPermit(ByteString release, Supplier<T> call) {
    return runInScope(new Projectors(release), call);
  }

  /**
   * Like {@link #runWithPermit}, for the conversion of a stored record. Calls with equal {@code
   * conversionKey} run in turn, so that the retries of a stuck one take no more permits. The
   * timeout counts from the start of the running call, so later retries fail at once: a waiting
   * read holds a page permit, which all applications share.
   */
  public <T> T runConverter(
      String streamType, long generation, Object conversionKey, Supplier<T> call) {
    Conversion conversion = new Conversion(new Converters(streamType, generation), conversionKey);
    CountDownLatch completion = new CountDownLatch(1);
    while (true) {
      long nowNanos = nanoClock.getAsLong();
      RunningCall running =
          runningConversions.putIfAbsent(
              conversion, new RunningCall(completion, nowNanos + timeout.toNanos()));
      if (running == null) {
        break;
      }
      Duration remainingTime = Duration.ofNanos(running.deadlineNanos() - nowNanos);
      if (!Uninterruptibles.awaitUninterruptibly(running.completion(), remainingTime)) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "another converter call for this record has kept its thread for %d s; if it is stuck, deploy a fix"
                .formatted(timeout.toSeconds()));
      }
    }
    try {
      return runInScope(conversion.scope(), call);
    } finally {
      runningConversions.remove(conversion);
      completion.countDown();
    }
  }

  private <T> T runInScope(Scope scope, Supplier<T> call) {
    Semaphore permits = permitsByScope.get(scope);
    if (!permits.tryAcquire() && !Uninterruptibles.tryAcquireUninterruptibly(permits, timeout)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "%d %s have kept their threads for %d s; if they are stuck, deploy a fix"
              .formatted(PERMIT_COUNT, scope.describeCalls(), timeout.toSeconds()));
    }
    try {
      return call.get();
    } finally {
      permits.release();
    }
  }
}
