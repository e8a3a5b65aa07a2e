package io.pinlog.benchmarks.system;

import com.google.common.base.Splitter;
import io.pinlog.local.cluster.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The resources that some processes have used since they started, from /proc.
 *
 * @param cpuMicros user and system time, including that of exited children
 * @param writtenBytes what the processes have caused to be written to storage
 */
public record ProcessUsage(long cpuMicros, long writtenBytes, long rssBytes) {
  private static final long MICROS_PER_TICK = 10_000;

  /**
   * The index of utime among the fields after the command name; stime, cutime and cstime follow.
   */
  private static final int USER_TIME_INDEX = 11;

  /** Sums over {@code parents} and their descendants. */
  public static ProcessUsage measureTrees(List<ProcessHandle> parents) {
    return measureProcesses(listTrees(parents));
  }

  public static List<ProcessHandle> listTrees(List<ProcessHandle> parents) {
    return parents.stream()
        .flatMap(parent -> Stream.concat(Stream.of(parent), parent.descendants()))
        .toList();
  }

  /** A process that has exited counts as 0. */
  public static ProcessUsage measureProcesses(List<ProcessHandle> processes) {
    long cpuTicks = 0;
    long writtenBytes = 0;
    long rssKib = 0;
    for (ProcessHandle process : processes) {
      String stat = readProcFile(process, "stat");
      cpuTicks +=
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(stat.substring(stat.lastIndexOf(')') + 1))
              .skip(USER_TIME_INDEX)
              .limit(4)
              .mapToLong(Long::parseLong)
              .sum();
      writtenBytes += Long.parseLong(findField(process, "io", "write_bytes").orElse("0"));
      rssKib += Long.parseLong(findField(process, "status", "VmRSS").orElse("0"));
    }
    return new ProcessUsage(cpuTicks * MICROS_PER_TICK, writtenBytes, rssKib << 10);
  }

  /** Returns what the processes and their exited children have read from storage. */
  public static long sumReadBytes(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(process -> Long.parseLong(findField(process, "io", "read_bytes").orElseThrow()))
        .sum();
  }

  /** Forces a full collection in the JVM {@code process}. */
  public static long measureLiveHeapBytes(ProcessHandle process) {
    String histogram = Commands.runJcmd(process, "GC.class_histogram");
    Matcher total = Pattern.compile("Total\\s+[0-9]+\\s+([0-9]+)").matcher(histogram);
    if (!total.find()) {
      throw new IllegalStateException(
          "Expected a class histogram, found %.500s".formatted(histogram));
    }
    return Long.parseLong(total.group(1));
  }

  /** Returns the first word of the line {@code fieldName} in a /proc file of {@code process}. */
  public static Optional<String> findField(
      ProcessHandle process, String fileName, String fieldName) {
    return Pattern.compile("(?m)^" + fieldName + ":\\s*(\\S+)")
        .matcher(readProcFile(process, fileName))
        .results()
        .map(match -> match.group(1))
        .findFirst();
  }

  private static String readProcFile(ProcessHandle process, String fileName) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), fileName));
    } catch (IOException e) {
      if (Processes.isRunning(process)) {
        throw new UncheckedIOException(e);
      }
      return "";
    }
  }
}
