package io.pinlog.cli.warmup;

import io.pinlog.server.leadership.WarmUp;
import io.pinlog.server.node.NodeServer;
import io.pinlog.server.security.NodeSecurity;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a {@link ScratchCluster} under load, in the node's own store and worker processes, until it
 * serves several times its coming load, or the store's compilers are nearly idle
 * (journal/warm-up.md). Thread-safe.
 */
public final class ScratchWarmUp implements WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchWarmUp.class);

  /** Methods that run once per step reach the optimizing compiler before this count. */
  private static final long MIN_STEP_COUNT = 10_000;

  /** More gain little, and meanwhile the peers carry this node's load. */
  private static final long MAX_STEP_COUNT = 60_000;

  private static final long MAX_COMPILATION_PERCENT = 25;

  /** Leaves room for bursts, and for the partitions of a peer that fails. */
  private static final long LOAD_FACTOR = 5;

  /**
   * A slow machine continues for this multiple of the readiness timeout, until it serves its load
   * at all. If it counted as warm, a stopping or failed peer's partitions would overload it.
   */
  private static final long TIME_LIMIT_FACTOR = 5;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final @Nullable NodeSecurity security;
  private final NodeServer.WorkerLauncher launcher;
  private final Duration timeout;

  /** {@code launcher} must start each scratch worker in the process of the node's own worker. */
  public ScratchWarmUp(
      Path directory,
      @Nullable NodeSecurity security,
      NodeServer.WorkerLauncher launcher,
      Duration timeout)
      throws IOException {
    // A node that was killed during a warm-up has left it behind.
    ScratchCluster.deleteDirectory(directory);
    this.directory = directory;
    this.security = security;
    this.launcher = launcher;
    this.timeout = timeout;
  }

  /** A failure only leaves the node colder. */
  @Override
  public synchronized void runWarmUp(
      long bytesPerSecond, BooleanSupplier cancelled, Runnable overdueListener) {
    LOG.info("Warming up, which delays readiness by at most {} s", timeout.toSeconds());
    CompletableFuture<?> overdue =
        CompletableFuture.runAsync(
            overdueListener,
            CompletableFuture.delayedExecutor(
                timeout.toMillis(), TimeUnit.MILLISECONDS, Runnable::run));
    long startNanos = System.nanoTime();
    try {
      long stepCount =
          runLoad(
              bytesPerSecond,
              overdue::isDone,
              () ->
                  cancelled.getAsBoolean()
                      || System.nanoTime() - startNanos >= TIME_LIMIT_FACTOR * timeout.toNanos());
      LOG.info(
          "The warm-up {} after {} steps and {} ms",
          cancelled.getAsBoolean() ? "was cancelled" : "finished",
          stepCount,
          (System.nanoTime() - startNanos) / 1_000_000);
    } catch (IOException | RuntimeException e) {
      if (!cancelled.getAsBoolean()) {
        LOG.warn("The warm-up failed", e);
      }
    }
  }

  private long runLoad(long bytesPerSecond, BooleanSupplier overdue, BooleanSupplier ended)
      throws IOException {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    try (ScratchLogFilter _ = new ScratchLogFilter();
        ScratchCluster cluster =
            new ScratchCluster(directory, security, launcher, REQUEST_TIMEOUT)) {
      cluster.startNodes();
      if (ended.getAsBoolean()) {
        return 0;
      }
      cluster.sendHealthCheck();
      ScratchLoad load = new ScratchLoad(cluster);
      ScratchLoad.deployRelease(cluster, ScratchLogic.class, directory.resolve("release.jar"));
      boolean settled = false;
      while (!settled && load.getStepCount() < MAX_STEP_COUNT && !ended.getAsBoolean()) {
        long startNanos = System.nanoTime();
        long initialCompilationMs = compilers.getTotalCompilationTime();
        long sentBytes = load.runRound(ended);
        long roundMs = (System.nanoTime() - startNanos) / 1_000_000;
        long compilationMs = compilers.getTotalCompilationTime() - initialCompilationMs;
        long loadFactor = overdue.getAsBoolean() ? 1 : LOAD_FACTOR;
        settled =
            load.getStepCount() >= MIN_STEP_COUNT
                && (100 * compilationMs <= MAX_COMPILATION_PERCENT * roundMs
                    || sentBytes * 1_000 >= loadFactor * bytesPerSecond * roundMs);
      }
      // A node that leads needs the CPU time that the scratch cluster's backlog would take.
      if (!ended.getAsBoolean()) {
        load.awaitResponses();
      }
      return load.getStepCount();
    }
  }
}
