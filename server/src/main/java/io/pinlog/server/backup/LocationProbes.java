package io.pinlog.server.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.pinlog.api.v1.UploadRequest;
import io.pinlog.objectstore.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an upload request writes to the location or asks for a relay. After a probe has
 * failed slowly, as it does when packets are dropped, the command's requests ask at once, while one
 * probe at a time runs in the background. Thread-safe; blocks.
 */
final class LocationProbes {
  /** Exactly one of {@code store} and {@code relayReason} is present. */
  record Result(@Nullable ObjectStore store, String relayReason) {}

  private record Key(String url, String probeName) {}

  private static final class State {
    /** The first probe also loads the store's client, so it has no timeout of its own. */
    volatile boolean hasSucceeded;

    /** Empty unless requests skip the probe. */
    volatile String relayReason = "";

    CompletableFuture<Result> lastProbe = CompletableFuture.completedFuture(new Result(null, ""));
  }

  private final Cache<Key, State> states =
      CacheBuilder.newBuilder().maximumSize(64).expireAfterAccess(Duration.ofHours(1)).build();
  private final Function<UploadRequest, Result> prober;
  private final Executor threads;
  private final Duration timeout;

  /** A probe that has lasted for {@code timeout} is slow. */
  LocationProbes(Function<UploadRequest, Result> prober, Executor threads, Duration timeout) {
    this.prober = prober;
    this.threads = threads;
    this.timeout = timeout;
  }

  Result probeLocation(UploadRequest upload) {
    State state =
        states
            .asMap()
            .computeIfAbsent(new Key(upload.getUrl(), upload.getProbeName()), _ -> new State());
    CompletableFuture<Result> probe;
    synchronized (state) {
      String relayReason = state.relayReason;
      if (relayReason.isEmpty() || state.lastProbe.isDone()) {
        state.lastProbe = CompletableFuture.supplyAsync(() -> runProbe(upload, state), threads);
      }
      if (!relayReason.isEmpty()) {
        return new Result(null, relayReason);
      }
      probe = state.lastProbe;
    }
    if (!state.hasSucceeded) {
      return probe.join();
    }
    // A connection that is already open waits far longer than a new one.
    Result overdue =
        new Result(
            null, "%s did not answer within %d ms".formatted(upload.getUrl(), timeout.toMillis()));
    Result result =
        probe.copy().completeOnTimeout(overdue, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
    if (!probe.isDone()) {
      state.relayReason = overdue.relayReason();
    }
    return result;
  }

  /**
   * Returns the relay reason that {@code write} yields, or that of a probe that fails meanwhile. A
   * write's own timeout allows for a slow link, and would delay a final cut beyond a promotion.
   */
  String awaitWrite(UploadRequest upload, CompletableFuture<String> write) {
    while (true) {
      write.copy().completeOnTimeout("", timeout.toNanos(), TimeUnit.NANOSECONDS).join();
      String relayReason = write.isDone() ? "" : probeLocation(upload).relayReason();
      if (write.isDone()) {
        return write.join();
      } else if (!relayReason.isEmpty()) {
        return relayReason;
      }
    }
  }

  private Result runProbe(UploadRequest upload, State state) {
    long startNanos = System.nanoTime();
    Result result = prober.apply(upload);
    if (result.store() != null) {
      state.hasSucceeded = true;
    }
    state.relayReason =
        System.nanoTime() - startNanos >= timeout.toNanos() ? result.relayReason() : "";
    return result;
  }
}
