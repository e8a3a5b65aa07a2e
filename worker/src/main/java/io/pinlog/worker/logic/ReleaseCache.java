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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Loads releases on demand and unloads idle ones. Thread-safe. */
public final class ReleaseCache implements AutoCloseable {
  public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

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
      WorkerEnvironment environment) {
    this.downloader = downloader;
    this.watchdog = watchdog;
    this.environment = environment;
    releases =
        Caffeine.newBuilder()
            .expireAfterAccess(IDLE_TIMEOUT)
            .ticker(environment::getNanoTime)
            .executor(Runnable::run)
            .removalListener(ReleaseCache::closeRelease)
            .buildAsync(
                (id, executor) ->
                    downloadJar(id)
                        .thenApplyAsync(jar -> loadRelease(id, jar), Thread::startVirtualThread));
    var _ =
        environment.startTicker(CLEANUP_INTERVAL, releases.synchronous()::cleanUp, closeRequest);
  }

  /**
   * Blocks until the release is loaded. Fails with {@code UNAVAILABLE} or {@code RELEASE_REFUSED}.
   */
  public Release getRelease(ByteString id) {
    return Futures.await(releases.get(id));
  }

  @Override
  public void close() {
    closeRequest.complete(true);
    releases.synchronous().invalidateAll();
  }

  private CompletableFuture<byte[]> downloadJar(ByteString id) {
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

  private Release loadRelease(ByteString id, byte[] jar) {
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

  private static void closeRelease(
      @Nullable ByteString id, @Nullable Release release, RemovalCause cause) {
    if (release != null) {
      Thread.startVirtualThread(release::close);
    }
  }
}
