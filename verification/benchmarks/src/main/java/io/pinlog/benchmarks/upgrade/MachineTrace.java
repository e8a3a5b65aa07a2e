package io.pinlog.benchmarks.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What {@code scripts/fleet} recorded on one machine. Times are epoch milliseconds. */
final class MachineTrace {
  private static final Pattern LOG_LINE = Pattern.compile("(\\d{4}-[-\\d]{5}T[:.\\d]{8,}Z) (.*)");
  private static final Pattern SAMPLE_LINE = Pattern.compile("\\d+( \\d+){10}");
  private static final Pattern PAUSE_LINE = Pattern.compile("(\\d+) (\\w+) (\\d+) (\\w+)");
  private static final Pattern ADDRESS_LINE = Pattern.compile(".*fleet: starting (\\S+)");

  /** A restarted node runs cold code for about this long. */
  private static final long COLD_MS = 120_000;

  private static final long FAULT_MS = 10_000;
  private static final int SATURATED_PERCENT = 90;
  private static final int MIN_STEAL_PERCENT = 30;
  private static final int MIN_STALL_MS = 500;
  private static final int MIN_RETRANSMISSION_COUNT = 100;

  /** The conditions that coincide with an episode. The most specific one is first. */
  enum Cause {
    INJECTED_FAULT,
    MACHINE_STALL,
    COLLECTION,
    LEADER_MOVE,
    RECENT_RESTART,
    STOLEN_CPU,
    SATURATED_CPU,
    SLOW_DISK,
    RETRANSMISSIONS,
    FOLLOWERS,
    LOAD_MACHINE,
    UNKNOWN
  }

  record LogLine(long timeMs, String text) {}

  /** The last two percentages, and those of the store and the worker, are of one core. */
  record Sample(
      long endMs,
      long durationMs,
      long busyPercent,
      long stealPercent,
      long storePercent,
      long workerPercent,
      long diskStallMs,
      long retransmissionCount,
      long sentSegmentCount,
      long kernelPercent,
      long ioWaitPercent) {}

  private record Pause(long endMs, String process, long durationMs, String kind) {}

  private final String name;
  private final List<LogLine> logLines = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private final List<Pause> pauses = new ArrayList<>();
  private String address = "";

  /** Skips the lines that it cannot parse, such as stack traces and those cut by a power loss. */
  MachineTrace(Path logFile) throws IOException {
    name = logFile.toAbsolutePath().getName(logFile.toAbsolutePath().getNameCount() - 2).toString();
    for (Matcher line : matchLines(logFile, LOG_LINE)) {
      logLines.add(new LogLine(Instant.parse(line.group(1)).toEpochMilli(), line.group(2)));
      Matcher start = ADDRESS_LINE.matcher(line.group(2));
      address = start.matches() ? start.group(1) : address;
    }
    for (Matcher line : matchLines(logFile.resolveSibling("samples.txt"), SAMPLE_LINE)) {
      long[] values =
          Splitter.on(' ').splitToStream(line.group()).mapToLong(Long::parseLong).toArray();
      samples.add(
          new Sample(
              values[0],
              values[1],
              values[2],
              values[3],
              values[4],
              values[5],
              values[6],
              values[7],
              values[8],
              values[9],
              values[10]));
    }
    for (Matcher line : matchLines(logFile.resolveSibling("pauses.txt"), PAUSE_LINE)) {
      pauses.add(
          new Pause(
              Long.parseLong(line.group(1)),
              line.group(2),
              Long.parseLong(line.group(3)),
              line.group(4)));
    }
  }

  String getName() {
    return name;
  }

  /** Returns an empty string unless the machine is a server. */
  String getAddress() {
    return address;
  }

  List<LogLine> getLogLines() {
    return logLines;
  }

  List<LogLine> listLogLines(Range<Long> window) {
    return logLines.stream().filter(line -> window.contains(line.timeMs())).toList();
  }

  Set<Cause> findCauses(Range<Long> window) {
    List<Sample> during = listSamples(window);
    Set<Cause> causes = EnumSet.noneOf(Cause.class);
    if (listLogLines(Range.closed(window.lowerEndpoint() - FAULT_MS, window.upperEndpoint()))
        .stream()
        .anyMatch(line -> line.text().contains("fleet: fault"))) {
      causes.add(Cause.INJECTED_FAULT);
    }
    if (computeMax(during, Sample::durationMs) >= 1_000 + MIN_STALL_MS) {
      causes.add(Cause.MACHINE_STALL);
    }
    if (listPauses(window).stream().mapToLong(Pause::durationMs).sum() >= MIN_STALL_MS) {
      causes.add(Cause.COLLECTION);
    }
    if (logLines.stream()
        .filter(line -> ADDRESS_LINE.matcher(line.text()).matches())
        .skip(1)
        .anyMatch(
            line -> window.isConnected(Range.closed(line.timeMs(), line.timeMs() + COLD_MS)))) {
      causes.add(Cause.RECENT_RESTART);
    }
    if (computeMean(during, Sample::stealPercent) >= MIN_STEAL_PERCENT) {
      causes.add(Cause.STOLEN_CPU);
    }
    if (computeMean(during, Sample::busyPercent) >= SATURATED_PERCENT) {
      causes.add(Cause.SATURATED_CPU);
    }
    if (computeMax(during, Sample::diskStallMs) >= MIN_STALL_MS) {
      causes.add(Cause.SLOW_DISK);
    }
    if (computeMax(during, Sample::retransmissionCount) >= MIN_RETRANSMISSION_COUNT) {
      causes.add(Cause.RETRANSMISSIONS);
    }
    return causes;
  }

  String describeResources(Range<Long> window) {
    List<Sample> during = listSamples(window);
    List<Pause> paused = listPauses(window);
    return "%s: CPU %d%% (store %d, worker %d), stolen %d%%, longest sample %d ms, disk stall %d ms/s, %d retransmissions/s, collections %d ms%s"
        .formatted(
            name,
            computeMean(during, Sample::busyPercent),
            computeMean(during, Sample::storePercent),
            computeMean(during, Sample::workerPercent),
            computeMean(during, Sample::stealPercent),
            computeMax(during, Sample::durationMs),
            computeMax(during, Sample::diskStallMs),
            computeMax(during, Sample::retransmissionCount),
            paused.stream().mapToLong(Pause::durationMs).sum(),
            paused.stream()
                .max(Comparator.comparingLong(Pause::durationMs))
                .map(
                    pause ->
                        " (%s, %s, %d ms)"
                            .formatted(pause.process(), pause.kind(), pause.durationMs()))
                .orElse(""));
  }

  List<Sample> listSamples(Range<Long> window) {
    return samples.stream()
        .filter(sample -> overlapsWindow(window, sample.endMs(), sample.durationMs()))
        .toList();
  }

  private List<Pause> listPauses(Range<Long> window) {
    return pauses.stream()
        .filter(pause -> overlapsWindow(window, pause.endMs(), pause.durationMs()))
        .toList();
  }

  private static boolean overlapsWindow(Range<Long> window, long endMs, long durationMs) {
    return window.isConnected(Range.closed(endMs - durationMs, endMs));
  }

  private static long computeMean(List<Sample> samples, ToLongFunction<Sample> column) {
    return Math.round(samples.stream().mapToLong(column).average().orElse(0));
  }

  private static long computeMax(List<Sample> samples, ToLongFunction<Sample> column) {
    return samples.stream().mapToLong(column).max().orElse(0);
  }

  private static List<Matcher> matchLines(Path file, Pattern pattern) throws IOException {
    return Files.exists(file)
        ? Files.readAllLines(file, ISO_8859_1).stream()
            .map(pattern::matcher)
            .filter(Matcher::matches)
            .toList()
        : List.of();
  }
}
