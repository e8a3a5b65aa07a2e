package io.pinlog.benchmarks.upgrade;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Range;
import io.pinlog.benchmarks.upgrade.EpisodeTracer.Episode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints each phase's breakdown and its episodes by cause, and writes all episodes to a file. */
@Command(name = "trace", description = "Attribute the slow requests of a run of scripts/fleet.")
final class TraceCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "Has every machine's output directory.")
  private Path inputDirectory = Path.of("");

  @Option(names = "--phases", required = true, paramLabel = "FILE", description = "As for merge.")
  private Path phasesFile = Path.of("");

  @Option(names = "--output", required = true, paramLabel = "FILE", description = "All episodes.")
  private Path outputFile = Path.of("");

  @Option(names = "--min-ms", description = "The shortest slow request. Clients log those of 1 s.")
  private int minMs = 2_000;

  @Override
  public Integer call() throws IOException {
    NavigableMap<Long, String> phaseNames =
        MergeCommand.parsePhases(Files.readAllLines(phasesFile));
    EpisodeTracer tracer = new EpisodeTracer(inputDirectory);
    // The last line of the file marks the end of the schedule.
    for (long second : phaseNames.headMap(phaseNames.lastKey()).keySet()) {
      Range<Long> window =
          Range.closed(
              second * 1_000, Objects.requireNonNull(phaseNames.higherKey(second)) * 1_000);
      System.out.printf(
          "%s, %s%n",
          phaseNames.get(second),
          String.join("\n    ", new PhaseBreakdown(tracer.getServers(), window).formatLines()));
    }
    List<Episode> episodes = tracer.traceEpisodes(minMs);
    Map<String, List<Episode>> episodesByPhase = new LinkedHashMap<>();
    List<String> lines = new ArrayList<>();
    for (Episode episode : episodes) {
      // An episode's start is known only to within a second.
      String phase =
          Objects.requireNonNullElse(
                  phaseNames.floorEntry(episode.startMs() / 1_000 + 1), Map.entry(0L, "0.start"))
              .getValue();
      episodesByPhase.computeIfAbsent(phase, _ -> new ArrayList<>()).add(episode);
      lines.add(phase + " " + formatEpisode(episode));
    }
    Files.write(outputFile, lines);
    System.out.printf("%d episodes of at least %d ms, in %s%n", episodes.size(), minMs, outputFile);
    episodesByPhase.forEach(TraceCommand::printPhase);
    return 0;
  }

  private static void printPhase(String phase, List<Episode> episodes) {
    System.out.printf(
        "%s: %s. The worst: %s%n",
        phase,
        episodes.stream()
            .collect(
                Collectors.groupingBy(
                    episode -> episode.causes().iterator().next(),
                    LinkedHashMap::new,
                    Collectors.counting())),
        formatEpisode(episodes.stream().max(comparingLong(Episode::maxMs)).orElseThrow()));
  }

  private static String formatEpisode(Episode episode) {
    return String.join("\n    ", episode.lines());
  }
}
