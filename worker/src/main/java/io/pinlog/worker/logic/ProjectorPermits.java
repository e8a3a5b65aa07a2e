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

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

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

  private final Map<Conversion, CountDownLatch> runningConversions = new ConcurrentHashMap<>();

  private final LoadingCache<Scope, Semaphore> permitsByScope =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new Semaphore(PERMIT_COUNT));

  /** Runs {@code call} on the current thread, or fails with {@code UNAVAILABLE}. */
  public <T> T runWithPermit(ByteString release, Supplier<T> call) {
    return runInScope(new Projectors(release), call);
  }

  /**
   * Like {@link #runWithPermit}, for the conversion of a stored record. Calls with equal {@code
   * conversionKey} run in turn, so that the retries of a stuck one take no more permits.
   */
  public <T> T runConverter(
      String streamType, long generation, Object conversionKey, Supplier<T> call) {
    Conversion conversion = new Conversion(new Converters(streamType, generation), conversionKey);
    CountDownLatch completion = new CountDownLatch(1);
    CountDownLatch running;
    while ((running = runningConversions.putIfAbsent(conversion, completion)) != null) {
      if (!Uninterruptibles.awaitUninterruptibly(running, TIMEOUT)) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "another converter call for this record has kept its thread for %d s; if it is stuck, deploy a fix"
                .formatted(TIMEOUT.toSeconds()));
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
    if (!permits.tryAcquire() && !Uninterruptibles.tryAcquireUninterruptibly(permits, TIMEOUT)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "%d %s have kept their threads for %d s; if they are stuck, deploy a fix"
              .formatted(PERMIT_COUNT, scope.describeCalls(), TIMEOUT.toSeconds()));
    }
    try {
      return call.get();
    } finally {
      permits.release();
    }
  }
}
