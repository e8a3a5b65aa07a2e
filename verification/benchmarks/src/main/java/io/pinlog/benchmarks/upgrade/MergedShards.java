package io.pinlog.benchmarks.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import io.pinlog.benchmarks.deploy.LatencyPlot;
import io.pinlog.local.load.LatencySummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** The sum of the result files of one run. */
final class MergedShards {
  private final NavigableMap<Long, Histogram> latenciesBySecond = new TreeMap<>();
  private final Map<Integer, ShardFile.Header> headers = new HashMap<>();
  private final List<ShardFile.Summary> summaries = new ArrayList<>();
  private final ShardFile.Header firstHeader;

  /** Every shard was sending from this second until {@link #endSecond}, exclusive. */
  private long startSecond = Long.MIN_VALUE;

  private long endSecond = Long.MAX_VALUE;

  MergedShards(List<Path> files) throws IOException {
    checkArgument(!files.isEmpty(), "Expected files named *%s, found none", ShardFile.SUFFIX);
    for (Path file : files) {
      addLines(new ShardFile(file).readLines());
    }
    checkArgument(
        startSecond < endSecond && !latenciesBySecond.isEmpty(),
        "Expected a second in which every shard was sending, found none");
    firstHeader = headers.values().iterator().next();
    for (ShardFile.Header header : headers.values()) {
      checkArgument(
          header.runName().equals(firstHeader.runName())
              && header.shardCount() == firstHeader.shardCount(),
          "Expected the files of one run, found %s and %s",
          firstHeader,
          header);
    }
  }

  /**
   * Returns the fields of the final JSON object. A shard without a finished audit is a violation.
   *
   * @param phaseNames by the second in which each phase starts
   */
  Map<String, Object> summarizeRun(int warmUpSeconds, NavigableMap<Long, String> phaseNames) {
    Map<String, Object> results = new LinkedHashMap<>();
    List<String> violations = new ArrayList<>();
    summaries.forEach(summary -> violations.addAll(summary.violations()));
    int unauditedCount = firstHeader.shardCount() - summaries.size();
    if (unauditedCount > 0) {
      violations.add(
          "Expected the audits of %d shards, found %d"
              .formatted(firstHeader.shardCount(), summaries.size()));
    }
    long firstSecond = Math.min(startSecond + warmUpSeconds, endSecond - 1);
    // Latency includes the writes that were still in flight when the first shard stopped.
    LatencySummary latency = summarizeSeconds(firstSecond, latenciesBySecond.lastKey() + 1);
    Map<String, LatencySummary> phases = new LinkedHashMap<>();
    phaseNames
        .headMap(endSecond, false)
        .forEach(
            (second, name) ->
                phases.put(
                    name,
                    summarizeSeconds(
                        second,
                        Math.min(
                            endSecond,
                            Objects.requireNonNullElse(phaseNames.higherKey(second), endSecond)))));
    results.put("nodeCount", firstHeader.nodeCount());
    results.put("shardCount", firstHeader.shardCount());
    results.put(
        "streamCount", headers.values().stream().mapToLong(ShardFile.Header::streamCount).sum());
    results.put("stepsPerSecond", summarizeSeconds(firstSecond, endSecond).getRatePerSecond());
    results.put("p99Ms", latency.p99Ms());
    results.put("maxMs", latency.maxMs());
    results.put("phases", phases);
    results.put("staleProbeCount", sumSummaries(ShardFile.Summary::staleProbeCount));
    results.put("staleAppendsRefused", sumSummaries(ShardFile.Summary::staleAppendsRefused));
    results.put("acknowledgedCount", sumSummaries(ShardFile.Summary::acknowledgedCount));
    results.put("violations", violations);
    results.put("violationCount", countViolations());
    return results;
  }

  long countViolations() {
    return sumSummaries(ShardFile.Summary::violationCount)
        + firstHeader.shardCount()
        - summaries.size();
  }

  /** Returns CSV lines, one for each second. */
  List<String> formatTimeline() {
    List<String> lines = new ArrayList<>(List.of("epochSecond,count,p50Ms,p99Ms,maxMs"));
    for (long second : latenciesBySecond.keySet()) {
      LatencySummary summary = summarizeSeconds(second, second + 1);
      lines.add(
          Joiner.on(',')
              .join(second, summary.count(), summary.p50Ms(), summary.p99Ms(), summary.maxMs()));
    }
    return lines;
  }

  String formatPlot(NavigableMap<Long, String> phaseNames) {
    long firstSecond = latenciesBySecond.firstKey();
    Map<String, Double> phaseStarts = new LinkedHashMap<>();
    phaseNames
        .tailMap(firstSecond)
        .forEach((second, name) -> phaseStarts.put(name, (double) (second - firstSecond)));
    return LatencyPlot.formatSvg(
        "Step latency on %d nodes".formatted(firstHeader.nodeCount()),
        latenciesBySecond.keySet().stream()
            .map(
                second ->
                    new LatencyPlot.Sample(
                        (double) (second + 1 - firstSecond), summarizeSeconds(second, second + 1)))
            .filter(sample -> sample.latency().count() > 0)
            .toList(),
        phaseStarts,
        (double) (latenciesBySecond.lastKey() + 1 - firstSecond));
  }

  private void addLines(List<ShardFile.Line> lines) {
    LongSummaryStatistics seconds = new LongSummaryStatistics();
    for (ShardFile.Line line : lines) {
      switch (line) {
        case ShardFile.Header header ->
            checkArgument(
                headers.put(header.shardIndex(), header) == null,
                "Expected one file of shard %s, found two",
                header.shardIndex());
        case ShardFile.Interval interval -> {
          seconds.accept(interval.epochSecond());
          latenciesBySecond
              .computeIfAbsent(interval.epochSecond(), _ -> new Histogram(2))
              .add(interval.decodeHistogram());
        }
        case ShardFile.Summary summary -> summaries.add(summary);
      }
    }
    if (seconds.getCount() > 0) {
      // A shard's first and last seconds are partial.
      startSecond = Math.max(startSecond, seconds.getMin() + 1);
      endSecond = Math.min(endSecond, seconds.getMax());
    }
  }

  private LatencySummary summarizeSeconds(long fromSecond, long toSecond) {
    Histogram total = new Histogram(2);
    latenciesBySecond.subMap(fromSecond, toSecond).values().forEach(total::add);
    return LatencySummary.fromMicroseconds(total, (double) (toSecond - fromSecond));
  }

  private long sumSummaries(ToLongFunction<ShardFile.Summary> field) {
    return summaries.stream().mapToLong(field).sum();
  }
}
