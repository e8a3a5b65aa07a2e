package io.pinlog.server.leadership;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Measures the use of the cores on which the node may run, by all processes and by the hypervisor.
 * Other processes' work at a lowered priority, such as the creation of the JVM cache, counts as
 * idle time, which the JDK's own figure does not distinguish. It reports 0 without Linux's /proc.
 * Not thread-safe.
 */
final class CpuSampler {
  private static final long SAMPLE_MS = 500;
  private static final String MASK_PREFIX = "Cpus_allowed:";
  private static final String CORE_PREFIX = "cpu";

  /** Of the columns user, nice, system, idle, iowait, irq, softirq and steal, counted from 1. */
  private static final Set<Integer> IDLE_COLUMNS = Set.of(2, 4, 5);

  private static final int STEAL_COLUMN = 8;
  private static final double STEAL_SAMPLE_WEIGHT = 0.3;

  // Of the fields after the command name in /proc/self/stat.
  private static final int USER_TIME_INDEX = 11;
  private static final int NICENESS_INDEX = 16;

  private final Path procDirectory;

  /** These are read once, because a thread's priority never rises again. */
  private final Set<Path> nicedThreads = new HashSet<>();

  private final Map<Path, Long> exemptTicksByThread = new HashMap<>();
  private long nextSampleMs = Long.MIN_VALUE;
  private long sampledBusyTicks;
  private long sampledStolenTicks;
  private long sampledTicks;

  private int percent;
  private double stolenPercent;

  CpuSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns the mean of about the last second. */
  int samplePercent(long nowMs) {
    if (nowMs >= nextSampleMs) {
      nextSampleMs = nowMs + SAMPLE_MS;
      try {
        readCounters();
      } catch (IOException e) {
        percent = 0;
      }
    }
    return percent;
  }

  /** Returns the mean of about the 1.5 s before the last call of {@link #samplePercent}. */
  int getStolenPercent() {
    return (int) Math.round(stolenPercent);
  }

  private void readCounters() throws IOException {
    BigInteger allowedCores = readAllowedCores();
    long busyTicks = 0;
    long stolenTicks = 0;
    long ticks = 0;
    for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
      if (!line.startsWith(CORE_PREFIX) || line.startsWith(CORE_PREFIX + " ")) {
        continue;
      }
      List<String> columns = Splitter.on(' ').splitToList(line);
      if (allowedCores.testBit(
          Integer.parseInt(columns.getFirst().substring(CORE_PREFIX.length())))) {
        for (int index = 1; index <= STEAL_COLUMN; index++) {
          long tickCount = Long.parseLong(columns.get(index));
          ticks += tickCount;
          busyTicks += IDLE_COLUMNS.contains(index) ? 0 : tickCount;
        }
        stolenTicks += Long.parseLong(columns.get(STEAL_COLUMN));
      }
    }
    busyTicks += readOwnNiceTicks();
    if (sampledTicks > 0 && ticks > sampledTicks) {
      int current =
          Math.clamp(100 * (busyTicks - sampledBusyTicks) / (ticks - sampledTicks), 0, 100);
      percent = (percent + current) / 2;
      double stolen = 100.0 * (stolenTicks - sampledStolenTicks) / (ticks - sampledTicks);
      stolenPercent += STEAL_SAMPLE_WEIGHT * (stolen - stolenPercent);
    }
    sampledBusyTicks = busyTicks;
    sampledStolenTicks = stolenTicks;
    sampledTicks = ticks;
  }

  /**
   * Returns the user time of the store's threads that run at a lowered priority, as most do on one
   * core. The time of the others is already in the core's user column.
   */
  private long readOwnNiceTicks() throws IOException {
    List<String> process = readStat(procDirectory.resolve("self"));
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

  private BigInteger readAllowedCores() throws IOException {
    return Files.readAllLines(procDirectory.resolve("self/status")).stream()
        .filter(line -> line.startsWith(MASK_PREFIX))
        .map(line -> line.substring(MASK_PREFIX.length()).strip().replace(",", ""))
        .map(mask -> new BigInteger(mask, 16))
        .findAny()
        .orElse(BigInteger.ZERO.not());
  }
}
