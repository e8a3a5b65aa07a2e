package io.pinlog.worker.logic;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.engine.Release;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Loads releases on demand, and unloads them when idle or above a size limit. Thread-safe. */
public final class ReleaseCache implements AutoCloseable {
  public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** The measured heap of a small release's classes and codecs. */
  private static final int RELEASE_OVERHEAD_BYTES = 192 << 10;

  /** An evicted release that is still in use is reused, so that it is never in memory twice. */
  private final Map<ByteString, Release> evictedReleases =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .<ByteString, Release>build()
          .asMap();

  private volatile Consumer<ByteString> evictionListener = _ -> {};

  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(10);

  private final Function<ByteString, CompletableFuture<byte[]>> downloader;
  private final CompletableFuture<Boolean> closeRequest = new CompletableFuture<>();
  private final LogicWatchdog watchdog;
  private final WorkerEnvironment environment;
  private final Semaphore loadPermits =
      new Semaphore(Math.min(4, Runtime.getRuntime().availableProcessors()));
  private final AsyncLoadingCache<ByteString, Release> releases;

  /** Creates a cache that gets the JAR with a given SHA-256 from {@code downloader}. */
  public ReleaseCache(
      Function<ByteString, CompletableFuture<byte[]>> downloader,
      LogicWatchdog watchdog,
      WorkerEnvironment environment,
      long maxBytes) {
    this.downloader = downloader;
    this.watchdog = watchdog;
    this.environment = environment;
    releases =
        Caffeine.newBuilder()
            .expireAfterAccess(IDLE_TIMEOUT)
            .ticker(environment::getNanoTime)
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            // A release that outweighed the cache would be loaded again for every step.
            .weigher(
                (ByteString id, Release release) ->
                    (int)
                        Math.min(
                            maxBytes / 2,
                            RELEASE_OVERHEAD_BYTES + release.getArchive().getAllocatedBytes()))
            .removalListener(this::closeRelease)
            .buildAsync((id, executor) -> fetchRelease(id));
    var _ =
        environment.startTicker(CLEANUP_INTERVAL, releases.synchronous()::cleanUp, closeRequest);
  }

  /**
   * Blocks until the release is loaded. Fails with {@code UNAVAILABLE} or {@code RELEASE_REFUSED}.
   */
  public Release getRelease(ByteString id) {
    return Futures.await(releases.get(id));
  }

  /** Returns whether {@link #getRelease} would return at once. */
  public boolean isLoaded(ByteString id) {
    CompletableFuture<Release> release = releases.getIfPresent(id);
    return release != null && release.isDone();
  }

  /** Sets the callback that drops other references to a release that exceeded the size limit. */
  public void setEvictionListener(Consumer<ByteString> listener) {
    evictionListener = listener;
  }

  /** Blocks until the effect handlers of the loaded releases are closed. */
  public void closeHandlers() {
    releases.synchronous().asMap().values().forEach(Release::close);
  }

  @Override
  public void close() {
    closeRequest.complete(true);
    releases.synchronous().invalidateAll();
  }

  private CompletableFuture<Release> fetchRelease(ByteString id) {
    Release evicted = evictedReleases.remove(id);
    return evicted != null
        ? CompletableFuture.completedFuture(evicted)
        : downloadJar(id).thenApplyAsync(jar -> loadRelease(id, jar), Thread::startVirtualThread);
  }

  public CompletableFuture<byte[]> downloadJar(ByteString id) {
    return downloader
        .apply(id)
        .exceptionally(
            error -> {
              throw new PinlogException(
                  ErrorCode.UNAVAILABLE,
                  "Cannot download release %s: %s"
                      .formatted(Hashes.formatHex(id), PinlogException.from(error).getMessage()),
                  error);
            });
  }

  /** Blocks, and does not cache the result. */
  public Release loadRelease(ByteString id, byte[] jar) {
    loadPermits.acquireUninterruptibly();
    try {
      return watchdog.runInitialization(() -> environment.loadRelease(jar));
    } catch (PinlogException e) {
      throw e.getCode() == ErrorCode.LOGIC_FAILED
          ? new PinlogException(
              ErrorCode.RELEASE_REFUSED,
              "Cannot initialize release %s: %s".formatted(Hashes.formatHex(id), e.getMessage()),
              e)
          : e;
    } finally {
      loadPermits.release();
    }
  }

  private void closeRelease(
      @Nullable ByteString id, @Nullable Release release, RemovalCause cause) {
    if (release != null) {
      Thread.startVirtualThread(release::close);
      if (cause == RemovalCause.SIZE) {
        evictedReleases.put(release.getId(), release);
        Thread.startVirtualThread(() -> evictionListener.accept(release.getId()));
      }
    }
  }
}
