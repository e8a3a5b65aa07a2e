package io.pinlog.worker.logic;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.engine.Release;
import io.pinlog.engine.loading.JarIndex;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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

  private final JarSource downloader;
  private final @Nullable StoredReleases storedReleases;
  private final long maxBytes;

  /**
   * Bounds the JARs in transit, each of which is in memory about three times until it is loaded.
   */
  private final Semaphore transitBytes;

  private final CompletableFuture<Boolean> closeRequest = new CompletableFuture<>();
  private final LogicWatchdog watchdog;
  private final WorkerEnvironment environment;
  private final Semaphore loadPermits =
      new Semaphore(Math.min(4, Runtime.getRuntime().availableProcessors()));
  private final AsyncLoadingCache<ByteString, Release> releases;

  /** Creates a cache that gets the JAR with a given SHA-256 from {@code downloader}. */
  public ReleaseCache(
      JarSource downloader, LogicWatchdog watchdog, WorkerEnvironment environment, long maxBytes) {
    this(downloader, StoredReleases.findForProcess(Release::load), watchdog, environment, maxBytes);
  }

  /** Asks {@code downloader} only for the JARs that {@code storedReleases} lacks. */
  public ReleaseCache(
      JarSource downloader,
      @Nullable StoredReleases storedReleases,
      LogicWatchdog watchdog,
      WorkerEnvironment environment,
      long maxBytes) {
    this.downloader = downloader;
    this.storedReleases = storedReleases;
    this.maxBytes = maxBytes;
    transitBytes = new Semaphore(getMaxTransitBytes());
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
                    (int) Math.min(maxBytes / 2, computeWeight(release.getArchive())))
            .removalListener(this::closeRelease)
            .buildAsync((id, executor) -> fetchRelease(id));
    var _ =
        environment.startTicker(CLEANUP_INTERVAL, releases.synchronous()::cleanUp, closeRequest);
  }

  /** Bounds the heap by the size limit, and the files off the heap by 1.5 times that limit. */
  private static long computeWeight(ReleaseArchive archive) {
    long offHeapBytes = archive.getOffHeapBytes();
    return Math.max(
        RELEASE_OVERHEAD_BYTES + archive.getAllocatedBytes() - offHeapBytes, offHeapBytes * 2 / 3);
  }

  /**
   * Blocks until the release is loaded. Fails with {@code UNAVAILABLE} or {@code RELEASE_REFUSED}.
   */
  public Release getRelease(ByteString id) {
    return Futures.await(startLoad(id));
  }

  /** Like {@link #getRelease(ByteString)}, for a release whose JAR the cluster need not store. */
  public Release getRelease(ByteString id, Supplier<byte[]> jarReader) {
    CompletableFuture<Release> cached = releases.getIfPresent(id);
    if (cached != null) {
      return Futures.await(cached);
    }
    Release evicted = evictedReleases.remove(id);
    // Outside the cache, so that no other caller waits for jarReader or gets its failure.
    Release loaded = evicted != null ? evicted : loadRelease(id, jarReader.get());
    Release release =
        Futures.await(releases.get(id, (_, _) -> CompletableFuture.completedFuture(loaded)));
    if (!release.equals(loaded)) {
      loaded.close();
    }
    return release;
  }

  /** Returns whether {@code error} of a load means that every node has answered without the JAR. */
  public static boolean isJarMissing(PinlogException error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(
            cause ->
                cause instanceof PinlogException found && found.getCode() == ErrorCode.NOT_FOUND);
  }

  /** Like {@link #getRelease(ByteString)}, without blocking. */
  public CompletableFuture<Release> startLoad(ByteString id) {
    return releases.get(id);
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  /** Returns whether the loaded releases use less than 90% of the size limit. */
  public boolean hasSpareCapacity() {
    return releases.synchronous().policy().eviction().orElseThrow().weightedSize().orElseThrow()
        < maxBytes / 10 * 9;
  }

  /** Returns whether {@link #getRelease} would return at once. It counts as a use. */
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
        : CompletableFuture.supplyAsync(
            () ->
                storedReleases == null
                    ? processDownload(id, jar -> loadRelease(id, jar))
                    : loadStoredRelease(storedReleases, id),
            Thread::startVirtualThread);
  }

  public CompletableFuture<byte[]> downloadJar(ByteString id) {
    return CompletableFuture.supplyAsync(
        () -> processDownload(id, jar -> jar), Thread::startVirtualThread);
  }

  private Release loadStoredRelease(StoredReleases files, ByteString id) {
    long size = files.readSize(id);
    Optional<Release> release =
        size == 0 || size > Protocol.MAX_RELEASE_BYTES
            ? Optional.empty()
            : runInTransit(
                size,
                () ->
                    files
                        .readJar(id)
                        .map(
                            jar ->
                                runInitialization(
                                    id, () -> files.loadRelease(jar.content, jar.index))));
    return release.orElseGet(
        () ->
            processDownload(
                id,
                jar -> {
                  JarIndex index = runInitialization(id, () -> JarIndex.scanRelease(jar));
                  var _ = files.writeIndex(id, index.encodeIndex(jar));
                  return runInitialization(id, () -> files.loadRelease(jar, index));
                }));
  }

  private <T> T processDownload(ByteString id, Function<byte[], T> processor) {
    return runInTransit(
        awaitDownload(id, downloader.fetchSize(id)),
        () -> processor.apply(awaitDownload(id, downloader.downloadJar(id))));
  }

  private <T> T runInTransit(long jarBytes, Supplier<T> task) {
    // The largest JAR leaves permits free, so that a small one does not wait for it.
    int byteCount = Math.clamp(jarBytes, 0, getMaxTransitBytes() / 8 * 7);
    transitBytes.acquireUninterruptibly(byteCount);
    try {
      return task.get();
    } finally {
      transitBytes.release(byteCount);
    }
  }

  private int getMaxTransitBytes() {
    return Ints.saturatedCast(maxBytes / 3);
  }

  private static <T> T awaitDownload(ByteString id, CompletableFuture<T> download) {
    try {
      return Futures.await(download);
    } catch (PinlogException e) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Cannot download release %s: %s".formatted(Hashes.formatHex(id), e.getMessage()),
          e);
    }
  }

  /** Blocks, and does not cache the result. */
  public Release loadRelease(ByteString id, byte[] jar) {
    return runInitialization(id, () -> environment.loadRelease(jar));
  }

  private <T> T runInitialization(ByteString id, Supplier<T> task) {
    loadPermits.acquireUninterruptibly();
    try {
      return watchdog.runInitialization(task);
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
