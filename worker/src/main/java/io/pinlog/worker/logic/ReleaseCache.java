package io.pinlog.worker.logic;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.engine.Release;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Loads releases on demand and unloads idle ones. Thread-safe. */
public final class ReleaseCache implements AutoCloseable {
  public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final Function<ByteString, CompletableFuture<byte[]>> downloader;
  // Platform threads: defining classes takes long enough to delay steps on a carrier thread.
  private final ExecutorService loaders =
      Executors.newFixedThreadPool(
          Math.min(4, Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().name("release-loader-", 0).daemon().factory());
  private final AsyncLoadingCache<ByteString, Release> releases;

  /** Creates a cache that gets the JAR with a given SHA-256 from {@code downloader}. */
  public ReleaseCache(Function<ByteString, CompletableFuture<byte[]>> downloader) {
    this.downloader = downloader;
    releases =
        Caffeine.newBuilder()
            .expireAfterAccess(IDLE_TIMEOUT)
            .scheduler(Scheduler.systemScheduler())
            .executor(Thread::startVirtualThread)
            .removalListener(ReleaseCache::closeRelease)
            .buildAsync((id, executor) -> downloadJar(id).thenApplyAsync(Release::load, loaders));
  }

  /**
   * Blocks until the release is loaded. Fails with {@code UNAVAILABLE} or {@code RELEASE_REFUSED}.
   */
  public Release getRelease(ByteString id) {
    return Futures.await(releases.get(id));
  }

  @Override
  public void close() {
    releases.synchronous().invalidateAll();
    loaders.shutdown();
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

  private static void closeRelease(
      @Nullable ByteString id, @Nullable Release release, RemovalCause cause) {
    if (release != null) {
      release.close();
    }
  }
}
