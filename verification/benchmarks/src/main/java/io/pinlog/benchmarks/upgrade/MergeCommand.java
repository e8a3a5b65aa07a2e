package io.pinlog.benchmarks.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import io.pinlog.cli.JsonOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Combines the result files of shards into the scenario's JSON object. */
@Command(name = "merge", description = "Combine the result files of all shards of one run.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "Is searched recursively for result files.")
  private Path inputDirectory = Path.of("");

  @Option(
      names = "--phases",
      paramLabel = "FILE",
      description = "Lines of EPOCH_SECOND NAME. Each phase lasts until the next one starts.")
  private @Nullable Path phasesFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE.csv",
      description = "Write each second's latency.")
  private @Nullable Path timelineFile;

  @Option(names = "--warm-up-seconds", description = "Not timed, after the last shard's start.")
  private int warmUpSeconds = 20;

  @Option(names = "--plot", paramLabel = "FILE.svg", description = "Write latency over time.")
  private @Nullable Path plotFile;

  @Option(names = "--prefix", description = "Read only the runs whose names start with this.")
  private String runNamePrefix = "";

  @Override
  public Integer call() throws IOException {
    MergedShards shards;
    try (Stream<Path> paths = Files.walk(inputDirectory)) {
      shards =
          new MergedShards(
              paths
                  .filter(path -> path.toString().endsWith(ShardFile.SUFFIX))
                  .filter(path -> String.valueOf(path.getFileName()).startsWith(runNamePrefix))
                  .toList());
    }
    if (timelineFile != null) {
      Files.write(timelineFile, shards.formatTimeline());
    }
    List<String> phaseLines = phasesFile == null ? List.of() : Files.readAllLines(phasesFile);
    if (plotFile != null) {
      Files.writeString(plotFile, shards.formatPlot(parsePhases(phaseLines)));
    }
    JsonOutput.printJson(shards.summarizeRun(warmUpSeconds, parsePhases(phaseLines)));
    return shards.countViolations() == 0 ? 0 : 1;
  }

  static NavigableMap<Long, String> parsePhases(List<String> lines) {
    NavigableMap<Long, String> phaseNames = new TreeMap<>();
    for (String line : lines) {
      if (line.isBlank()) {
        continue;
      }
      String[] words = line.strip().split("\\s+", 2);
      checkArgument(
          words.length == 2
              && words[0].matches("[0-9]{1,11}")
              && !phaseNames.containsValue(words[1]),
          "Expected a phase as EPOCH_SECOND and a unique NAME, found \"%s\"",
          line);
      phaseNames.put(Long.parseLong(words[0]), words[1]);
    }
    return phaseNames;
  }
}
