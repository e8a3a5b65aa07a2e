package io.pinlog.benchmarks.upgrade;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.pinlog.benchmarks.upgrade.MachineTrace.LogLine;
import io.pinlog.benchmarks.upgrade.MachineTrace.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/** Says when the servers finished the work of a phase, and how they spent their time. */
final class PhaseBreakdown {
  private static final Pattern REPLAY_LINE = Pattern.compile("Finished REPLAY in partition");
  private static final Pattern HANDOFF_LINE = Pattern.compile("Finished HANDOFF in partition");
  private static final Pattern READY_LINE = Pattern.compile("fleet: ready");
  private static final int LISTED_SERVER_COUNT = 3;

  private record Completion(MachineTrace server, LogLine line) {}

  private final List<MachineTrace> servers;
  private final Range<Long> window;

  /** {@code window} is the phase, in epoch milliseconds. */
  PhaseBreakdown(List<MachineTrace> servers, Range<Long> window) {
    this.servers = servers;
    this.window = window;
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>(List.of("all servers: " + formatShares(servers, window)));
    lines.addAll(formatCompletions("replayed", REPLAY_LINE));
    lines.addAll(formatCompletions("handed off", HANDOFF_LINE));
    lines.addAll(formatCompletions("ready", READY_LINE));
    return lines;
  }

  /** A server has finished with its last line in the phase that matches {@code pattern}. */
  private List<String> formatCompletions(String name, Pattern pattern) {
    List<Completion> completions =
        servers.stream()
            .flatMap(
                server ->
                    Lists.reverse(server.listLogLines(window)).stream()
                        .filter(line -> pattern.matcher(line.text()).find())
                        .limit(1)
                        .map(line -> new Completion(server, line)))
            .sorted(comparingLong(completion -> completion.line().timeMs()))
            .toList();
    if (completions.isEmpty()) {
      return List.of();
    }
    Range<Long> bulk = findTimeUntil(completions, 90);
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s: %d servers, half after %.1f s, 90%% after %.1f s, the last after %.1f s"
            .formatted(
                name,
                completions.size(),
                computeSeconds(findTimeUntil(completions, 50)),
                computeSeconds(bulk),
                computeSeconds(findTimeUntil(completions, 100))));
    lines.add(
        "  until 90%: "
            + formatShares(completions.stream().map(Completion::server).toList(), bulk));
    for (Completion last : completions.reversed().stream().limit(LISTED_SERVER_COUNT).toList()) {
      Range<Long> duration = Range.closed(window.lowerEndpoint(), last.line().timeMs());
      lines.add(
          "  after %.1f s, %s; %s"
              .formatted(
                  computeSeconds(duration),
                  last.server().describeResources(duration),
                  last.line().text()));
    }
    return lines;
  }

  private Range<Long> findTimeUntil(List<Completion> completions, int percent) {
    int index = Math.ceilDiv(completions.size() * percent, 100) - 1;
    return Range.closed(window.lowerEndpoint(), completions.get(index).line().timeMs());
  }

  private static double computeSeconds(Range<Long> duration) {
    return (duration.upperEndpoint() - duration.lowerEndpoint()) / 1e3;
  }

  /** The shares are of one core, and add up to 100%. */
  private static String formatShares(List<MachineTrace> machines, Range<Long> duration) {
    List<Sample> samples =
        machines.stream().flatMap(machine -> machine.listSamples(duration).stream()).toList();
    double nodePercent =
        computeMean(samples, sample -> sample.storePercent() + sample.workerPercent());
    double kernelPercent = computeMean(samples, Sample::kernelPercent);
    double stealPercent = computeMean(samples, Sample::stealPercent);
    double ioWaitPercent = computeMean(samples, Sample::ioWaitPercent);
    // A sample's busy share excludes the stolen time.
    double busyPercent =
        computeMean(samples, sample -> sample.busyPercent() * (100 - sample.stealPercent())) / 100;
    return "computing %.0f%%, system calls %.0f%%, interrupts and other processes %.0f%%, stolen %.0f%%, disk wait %.0f%%, idle %.0f%%; %.0f segments/s"
        .formatted(
            nodePercent - kernelPercent,
            kernelPercent,
            busyPercent - nodePercent,
            stealPercent,
            ioWaitPercent,
            100 - busyPercent - stealPercent - ioWaitPercent,
            computeMean(samples, Sample::sentSegmentCount));
  }

  /** Weights each sample by its duration, because a saturated machine takes fewer. */
  private static double computeMean(List<Sample> samples, ToLongFunction<Sample> column) {
    return (double)
            samples.stream()
                .mapToLong(sample -> column.applyAsLong(sample) * sample.durationMs())
                .sum()
        / Math.max(1, samples.stream().mapToLong(Sample::durationMs).sum());
  }
}
