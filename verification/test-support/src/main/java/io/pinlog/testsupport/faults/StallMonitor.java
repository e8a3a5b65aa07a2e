package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Records when this process was not scheduled, and when its own fsync was slow. That tells an
 * overloaded machine from a slow cluster. It never changes a verdict. Thread-safe.
 */
public final class StallMonitor implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
  private static final long MIN_STALL_NANOS = 20_000_000;

  private record Stall(long startNanos, long endNanos) {}

  private final long creationNanos = System.nanoTime();
  private final Queue<Stall> schedulingStalls = new ConcurrentLinkedQueue<>();
  private final Queue<Stall> fsyncStalls = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  /** {@code directory} should be on the file system that holds the cluster's data. */
  public StallMonitor(Path directory) {
    Thread.ofPlatform().daemon().start(this::probeScheduler);
    Thread.ofPlatform().daemon().start(() -> probeDisk(directory.resolve("fsync-probe")));
  }

  /** Describes the longest stalls that overlap the interval. */
  public String describeStalls(long startNanos, long endNanos) {
    return "longest stalls of the test process: scheduling %d ms, fsync %d ms"
        .formatted(
            getMaxMs(schedulingStalls, startNanos, endNanos),
            getMaxMs(fsyncStalls, startNanos, endNanos));
  }

  public long getMaxSchedulingStallMs() {
    return getMaxMs(schedulingStalls, creationNanos, System.nanoTime());
  }

  public long getMaxFsyncStallMs() {
    return getMaxMs(fsyncStalls, creationNanos, System.nanoTime());
  }

  @Override
  public void close() {
    closed = true;
  }

  private void probeScheduler() {
    while (!closed) {
      long dueNanos = System.nanoTime() + PROBE_INTERVAL.toNanos();
      sleepFor(PROBE_INTERVAL);
      recordStall(schedulingStalls, dueNanos);
    }
  }

  private void probeDisk(Path path) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      while (!closed) {
        long startNanos = System.nanoTime();
        file.write(0);
        file.getFD().sync();
        recordStall(fsyncStalls, startNanos);
        sleepFor(PROBE_INTERVAL.multipliedBy(4));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void recordStall(Queue<Stall> stalls, long startNanos) {
    long endNanos = System.nanoTime();
    if (endNanos - startNanos >= MIN_STALL_NANOS) {
      stalls.add(new Stall(startNanos, endNanos));
    }
  }

  private static long getMaxMs(Queue<Stall> stalls, long startNanos, long endNanos) {
    return stalls.stream()
        .filter(stall -> stall.startNanos() < endNanos && stall.endNanos() > startNanos)
        .mapToLong(stall -> (stall.endNanos() - stall.startNanos()) / 1_000_000)
        .max()
        .orElse(0);
  }
}
