package io.pinlog.server.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.Backoff;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one worker process running, and replaces it when it exits or stays unavailable.
 *
 * <p>The worker's standard input is a pipe. The kernel closes it when this process ends, even by
 * SIGKILL, and the worker then exits.
 */
public final class WorkerSupervisor implements AutoCloseable {
  public static final Duration DEFAULT_SILENCE_TIMEOUT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(WorkerSupervisor.class);
  private static final long POLL_INTERVAL_MS = 250;
  private static final long START_TIMEOUT_MS = 120_000;
  private static final Backoff RESTART_BACKOFF = new Backoff(50, 5_000);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

  private final Supplier<List<String>> commands;
  private final CompletableFuture<Link> pendingLink = new CompletableFuture<>();
  private final long silenceTimeoutMs;
  private final Thread thread;
  private volatile @Nullable Process latestProcess;

  /** Creates the first input line of each worker process, which tells it where to attach. */
  public interface LinkOpener {
    String openLink() throws IOException;
  }

  private record Link(LinkOpener opener, BooleanSupplier availability) {}

  /** Starts the first process at once, so that it initializes while the store recovers. */
  public WorkerSupervisor(Supplier<List<String>> commands, Duration silenceTimeout) {
    this.commands = commands;
    this.silenceTimeoutMs = silenceTimeout.toMillis();
    thread = Thread.ofPlatform().name("worker-supervisor").daemon().start(this::superviseWorkers);
  }

  /** Lets the current worker process, and every later one, attach to the node. */
  public void setLink(LinkOpener opener, BooleanSupplier availability) {
    pendingLink.complete(new Link(opener, availability));
  }

  /** Returns the CPU time of the current worker process, or 0 if it is unknown. */
  public long readCpuNanos() {
    Process process = latestProcess;
    return process == null ? 0 : process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  /** Returns the ID of the current worker process, or 0 before the first. */
  public long getProcessId() {
    Process process = latestProcess;
    return process == null ? 0 : process.pid();
  }

  /** Writes a line to the standard input of the current worker process. */
  public void sendLine(String line) throws IOException {
    OutputStream input = requireNonNull(latestProcess).getOutputStream();
    input.write((line + "\n").getBytes(UTF_8));
    input.flush();
  }

  /** Stops the worker and waits for it to exit. */
  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void superviseWorkers() {
    long delayMs = RESTART_BACKOFF.initialMs();
    try {
      while (true) {
        delayMs =
            runWorker() ? RESTART_BACKOFF.initialMs() : RESTART_BACKOFF.computeNextDelayMs(delayMs);
        Thread.sleep(delayMs);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs one process until it ends, and returns whether it was ever available. */
  private boolean runWorker() throws InterruptedException {
    Process process;
    try {
      process =
          new ProcessBuilder(commands.get())
              .redirectOutput(Redirect.INHERIT)
              .redirectError(Redirect.INHERIT)
              .start();
    } catch (IOException e) {
      LOG.error("Cannot start the worker process", e);
      return false;
    }
    latestProcess = process;
    LOG.info("Started worker process {}", process.pid());
    try {
      Link link = pendingLink.get();
      sendLine(link.opener().openLink());
      boolean attached = false;
      // Counted in polls, so that a pause of the whole node does not count.
      long silenceMs = 0;
      while (!process.waitFor(POLL_INTERVAL_MS, MILLISECONDS)) {
        silenceMs += POLL_INTERVAL_MS;
        if (link.availability().getAsBoolean()) {
          attached = true;
          silenceMs = 0;
        } else if (silenceMs >= (attached ? silenceTimeoutMs : START_TIMEOUT_MS)) {
          LOG.warn("Killing worker process {}: no heartbeat for {} ms", process.pid(), silenceMs);
          process.destroyForcibly();
        }
      }
      LOG.warn("Worker process {} exited with status {}", process.pid(), process.exitValue());
      return attached;
    } catch (IOException | ExecutionException e) {
      LOG.error("Cannot attach worker process {}: {}", process.pid(), e.toString());
      return false;
    } finally {
      process.toHandle().destroy();
      if (!process.waitFor(STOP_TIMEOUT)) {
        process.destroyForcibly().waitFor(STOP_TIMEOUT);
      }
    }
  }
}
