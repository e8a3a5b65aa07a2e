package io.pinlog.server.leadership;

import com.google.common.base.Splitter;
import io.pinlog.core.placement.CpuShortage;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the use of the cores on which the node may run, by all processes and by the hypervisor.
 * Other processes' work at a lowered priority, such as the creation of the JVM cache, counts as
 * idle time, which the JDK's own figure does not distinguish. It reports 0 without Linux's /proc.
 * Not thread-safe.
 */
final class CpuSampler {
  private static final long SAMPLE_MS = 200;
  private static final String MASK_PREFIX = "Cpus_allowed:";
  private static final String CORE_PREFIX = "cpu";

  /** Of the columns user, nice, system, idle, iowait, irq, softirq and steal, counted from 1. */
  private static final Set<Integer> IDLE_COLUMNS = Set.of(4, 5);

  private static final int NICE_COLUMN = 2;
  private static final int STEAL_COLUMN = 8;

  /** Interrupts, which mostly process the node's own packets. */
  private static final Set<Integer> INTERRUPT_COLUMNS = Set.of(6, 7);

  /** Below this idle time, threads wait for each other. */
  private static final int MIN_SPARE_PERCENT = 40;

  // The times after which a sample's weight in the mean has halved.
  private static final double USE_HALF_LIFE_MS = 500;
  private static final double STEAL_HALF_LIFE_MS = 1_000;

  // Of the fields after the command name in /proc/self/stat.
  private static final int USER_TIME_INDEX = 11;
  private static final int SYSTEM_TIME_INDEX = 12;
  private static final int NICENESS_INDEX = 16;

  /**
   * Cumulative ticks of the node's cores.
   *
   * @param own of the store and the worker
   * @param steal a part of {@code busy}, like {@code interrupt}
   */
  private record Ticks(long total, long idle, long busy, long steal, long interrupt, long own) {}

  private final Path procDirectory;

  /** These are read once, because a thread's priority never rises again. */
  private final Set<Path> nicedThreads = new HashSet<>();

  private final Map<Path, Long> exemptTicksByThread = new HashMap<>();
  private @Nullable Long sampleMs;
  private @Nullable Ticks sampledTicks;
  private long sampledWorkerId;
  private long sampledRunnableMs;
  private long stalledMs;
  private double percent;
  private double stolenPercent;

  CpuSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns the mean of about the last second. */
  int getPercent() {
    return (int) Math.round(percent);
  }

  /** Returns the mean of about the last 1.5 s. */
  int getStolenPercent() {
    return (int) Math.round(stolenPercent);
  }

  void recordStall(long durationMs) {
    stalledMs += durationMs;
  }

  /**
   * Returns the shortage since the previous sample, unless it is too early for another. Call it on
   * the event loop.
   *
   * @param workerId the worker's process ID, or 0
   */
  Optional<CpuShortage> sampleCounters(long workerId, long nowMs) {
    long elapsedMs = sampleMs == null ? SAMPLE_MS : nowMs - sampleMs;
    if (elapsedMs < SAMPLE_MS) {
      return Optional.empty();
    }
    sampleMs = nowMs;
    long runnableMs = readRunnableMs();
    int runnablePercent = computePercent(runnableMs - sampledRunnableMs, elapsedMs);
    int stalledPercent = computePercent(stalledMs, elapsedMs);
    sampledRunnableMs = runnableMs;
    stalledMs = 0;
    Ticks previous = sampledTicks;
    Ticks current;
    try {
      current = readTicks(workerId);
    } catch (IOException e) {
      percent = 0;
      return Optional.of(new CpuShortage(stalledPercent, 0, 0));
    }
    sampledTicks = current;
    boolean isSameWorker = workerId == sampledWorkerId;
    sampledWorkerId = workerId;
    if (previous == null || current.total() <= previous.total()) {
      return Optional.of(CpuShortage.NONE);
    }
    long total = current.total() - previous.total();
    long busy = current.busy() - previous.busy();
    long own = current.own() - previous.own();
    percent = updateMean(percent, computePercent(busy, total), elapsedMs / USE_HALF_LIFE_MS);
    stolenPercent =
        updateMean(
            stolenPercent,
            computePercent(current.steal() - previous.steal(), total),
            elapsedMs / STEAL_HALF_LIFE_MS);
    if (!isSameWorker || own < 0) {
      return Optional.of(CpuShortage.NONE);
    }
    int foreignPercent =
        computePercent(busy - own - (current.interrupt() - previous.interrupt()), total);
    int idlePercent = computePercent(current.idle() - previous.idle(), total);
    // Beside idle cores, a runnable loop waits for a container's quota, and not for other threads.
    int explainedPercent =
        Math.max(computePercent(own, total), idlePercent < MIN_SPARE_PERCENT ? runnablePercent : 0);
    return Optional.of(
        new CpuShortage(
            Math.min(stalledPercent, 100 - explainedPercent), foreignPercent, idlePercent));
  }

  private static double updateMean(double mean, int sample, double halfLifeCount) {
    return sample + (mean - sample) * Math.pow(0.5, halfLifeCount);
  }

  private static int computePercent(long part, long total) {
    return Math.clamp(100 * part / total, 0, 100);
  }

  private Ticks readTicks(long workerId) throws IOException {
    BigInteger allowedCores = readAllowedCores();
    long total = 0;
    long idle = 0;
    long busy = 0;
    long steal = 0;
    long interrupt = 0;
    for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
      if (!line.startsWith(CORE_PREFIX) || line.startsWith(CORE_PREFIX + " ")) {
        continue;
      }
      List<String> columns = Splitter.on(' ').splitToList(line);
      if (allowedCores.testBit(
          Integer.parseInt(columns.getFirst().substring(CORE_PREFIX.length())))) {
        for (int index = 1; index <= STEAL_COLUMN; index++) {
          long tickCount = Long.parseLong(columns.get(index));
          total += tickCount;
          idle += IDLE_COLUMNS.contains(index) ? tickCount : 0;
          busy += IDLE_COLUMNS.contains(index) || index == NICE_COLUMN ? 0 : tickCount;
          interrupt += INTERRUPT_COLUMNS.contains(index) ? tickCount : 0;
        }
        steal += Long.parseLong(columns.get(STEAL_COLUMN));
      }
    }
    List<String> store = readStat(procDirectory.resolve("self"));
    long own = getTicks(store) + readWorkerTicks(workerId);
    return new Ticks(total, idle, busy + readOwnNiceTicks(store), steal, interrupt, own);
  }

  /** Returns for how long this thread has run, or has waited for a core. */
  private long readRunnableMs() {
    try {
      List<String> fields =
          Splitter.on(' ')
              .splitToList(Files.readString(procDirectory.resolve("thread-self/schedstat")));
      return (Long.parseLong(fields.get(0)) + Long.parseLong(fields.get(1))) / 1_000_000;
    } catch (IOException e) {
      return 0;
    }
  }

  private long readWorkerTicks(long workerId) {
    try {
      return workerId == 0 ? 0 : getTicks(readStat(procDirectory.resolve(Long.toString(workerId))));
    } catch (IOException e) {
      // The worker has exited.
      return 0;
    }
  }

  /**
   * Returns the user time of the store's threads that run at a lowered priority, as most do on one
   * core. The time of the others is already in the core's user column.
   */
  private long readOwnNiceTicks(List<String> process) throws IOException {
    if (!isNiced(process)) {
      return 0;
    }
    List<Path> threads;
    try (Stream<Path> entries = Files.list(procDirectory.resolve("self/task"))) {
      threads = entries.toList();
    }
    nicedThreads.retainAll(Set.copyOf(threads));
    for (Path thread : threads) {
      try {
        if (!nicedThreads.contains(thread)) {
          List<String> fields = readStat(thread);
          if (isNiced(fields)) {
            nicedThreads.add(thread);
          } else {
            exemptTicksByThread.put(thread, getUserTicks(fields));
          }
        }
      } catch (IOException e) {
        // The thread has ended, and keeps its last count.
      }
    }
    return getUserTicks(process)
        - exemptTicksByThread.values().stream().mapToLong(Long::longValue).sum();
  }

  private static List<String> readStat(Path directory) throws IOException {
    String line = Files.readString(directory.resolve("stat"));
    return Splitter.on(' ').splitToList(line.substring(line.lastIndexOf(')') + 2));
  }

  private static boolean isNiced(List<String> fields) {
    return Integer.parseInt(fields.get(NICENESS_INDEX)) > 0;
  }

  private static long getUserTicks(List<String> fields) {
    return Long.parseLong(fields.get(USER_TIME_INDEX));
  }

  private static long getTicks(List<String> fields) {
    return getUserTicks(fields) + Long.parseLong(fields.get(SYSTEM_TIME_INDEX));
  }

  private BigInteger readAllowedCores() throws IOException {
    return Files.readAllLines(procDirectory.resolve("self/status")).stream()
        .filter(line -> line.startsWith(MASK_PREFIX))
        .map(line -> line.substring(MASK_PREFIX.length()).strip().replace(",", ""))
        .map(mask -> new BigInteger(mask, 16))
        .findAny()
        .orElse(BigInteger.ZERO.not());
  }
}
