package io.pinlog.server.leadership;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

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

  /** Returns the store's user time if it runs at a lowered priority, as it does on one core. */
  private long readOwnNiceTicks() throws IOException {
    String line = Files.readString(procDirectory.resolve("self/stat"));
    List<String> fields = Splitter.on(' ').splitToList(line.substring(line.lastIndexOf(')') + 2));
    return Integer.parseInt(fields.get(NICENESS_INDEX)) > 0
        ? Long.parseLong(fields.get(USER_TIME_INDEX))
        : 0;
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
