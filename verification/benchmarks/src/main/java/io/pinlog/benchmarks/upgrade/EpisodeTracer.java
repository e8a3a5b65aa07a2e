package io.pinlog.benchmarks.upgrade;

import static java.util.Comparator.comparingLong;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import io.pinlog.benchmarks.upgrade.MachineTrace.Cause;
import io.pinlog.benchmarks.upgrade.MachineTrace.LogLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the episodes of a run of {@code scripts/fleet}, and what coincided with each. An episode is
 * a period in which one partition had overlapping slow requests.
 */
final class EpisodeTracer {
  private static final Set<String> CLIENT_LOG_NAMES =
      Set.of("load.log", "mix.log", "hot.log", "source.log");
  private static final Pattern SLOW_LINE =
      Pattern.compile(".*?(?:max (\\d+)\\S* ms.*)?[sS]low partitions: \\{(.*)}");
  private static final Pattern REPLICAS_LINE = Pattern.compile(".*Replicas: \\{(.*)}");
  private static final Pattern LEADER_LINE = Pattern.compile(".*Leading group (\\d+) in term.*");

  /** In place of a group ID: requests that waited in the load generator before they were sent. */
  private static final int NO_PARTITION = -1;

  /** A client logs the requests that have ended once in this interval. */
  private static final long LOG_INTERVAL_MS = 1_000;

  /** A new leader still loads its streams for about this long. */
  private static final long RECENT_MOVE_MS = 5_000;

  private static final int MAX_LOG_LINE_COUNT = 6;

  /** {@code causes} is never empty. */
  record Episode(long startMs, long maxMs, EnumSet<Cause> causes, List<String> lines) {}

  private record SlowRequest(MachineTrace client, long endMs, long durationMs) {
    long getStartMs() {
      return endMs - durationMs - LOG_INTERVAL_MS;
    }
  }

  private record Election(long timeMs, MachineTrace server) {}

  private final List<MachineTrace> servers = new ArrayList<>();
  private final ListMultimap<Integer, Election> electionsByGroup = ArrayListMultimap.create();
  private final ListMultimap<Integer, String> replicasByGroup = ArrayListMultimap.create();
  private final ListMultimap<Integer, SlowRequest> requestsByGroup = ArrayListMultimap.create();

  EpisodeTracer(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted().toList()) {
        String fileName = String.valueOf(path.getFileName());
        if (fileName.equals("node.log")) {
          addServer(new MachineTrace(path));
        } else if (CLIENT_LOG_NAMES.contains(fileName)) {
          addClient(new MachineTrace(path));
        }
      }
    }
  }

  List<MachineTrace> getServers() {
    return servers;
  }

  /**
   * Returns the episodes with a request of at least {@code minMs}, in the order of their starts.
   */
  List<Episode> traceEpisodes(long minMs) {
    List<Episode> episodes = new ArrayList<>();
    for (int groupId : requestsByGroup.keySet()) {
      List<List<SlowRequest>> overlapping = new ArrayList<>();
      long endMs = Long.MIN_VALUE;
      for (SlowRequest request :
          requestsByGroup.get(groupId).stream()
              .filter(request -> request.durationMs() >= minMs)
              .sorted(comparingLong(SlowRequest::getStartMs))
              .toList()) {
        if (request.getStartMs() > endMs) {
          overlapping.add(new ArrayList<>());
        }
        overlapping.getLast().add(request);
        endMs = Math.max(endMs, request.endMs());
      }
      overlapping.forEach(requests -> episodes.add(traceEpisode(groupId, requests)));
    }
    episodes.sort(comparingLong(Episode::startMs));
    return episodes;
  }

  private void addServer(MachineTrace server) {
    servers.add(server);
    for (LogLine line : server.getLogLines()) {
      Matcher election = LEADER_LINE.matcher(line.text());
      if (election.matches()) {
        electionsByGroup.put(
            Integer.parseInt(election.group(1)), new Election(line.timeMs(), server));
      }
    }
  }

  private void addClient(MachineTrace client) {
    for (LogLine line : client.getLogLines()) {
      Matcher replicas = REPLICAS_LINE.matcher(line.text());
      Matcher slow = SLOW_LINE.matcher(line.text());
      if (replicas.matches()) {
        parseMap(replicas.group(1))
            .forEach(
                (groupId, addresses) ->
                    replicasByGroup.putAll(
                        Integer.parseInt(groupId), Splitter.on(' ').split(addresses)));
      } else if (slow.matches()) {
        long partitionMaxMs = 0;
        for (Map.Entry<String, String> entry : parseMap(slow.group(2)).entrySet()) {
          long durationMs = Long.parseLong(entry.getValue());
          partitionMaxMs = Math.max(partitionMaxMs, durationMs);
          requestsByGroup.put(
              Integer.parseInt(entry.getKey()), new SlowRequest(client, line.timeMs(), durationMs));
        }
        long maxMs = slow.group(1) == null ? 0 : Long.parseLong(slow.group(1));
        if (maxMs > partitionMaxMs + 100) {
          requestsByGroup.put(NO_PARTITION, new SlowRequest(client, line.timeMs(), maxMs));
        }
      }
    }
  }

  private static Map<String, String> parseMap(String entries) {
    return Splitter.on(", ").omitEmptyStrings().withKeyValueSeparator('=').split(entries);
  }

  private Episode traceEpisode(int groupId, List<SlowRequest> requests) {
    long startMs = requests.getFirst().getStartMs();
    long endMs = requests.stream().mapToLong(SlowRequest::endMs).max().orElseThrow();
    Range<Long> window = Range.closed(startMs, endMs);
    SlowRequest slowest =
        requests.stream().max(comparingLong(SlowRequest::durationMs)).orElseThrow();
    EnumSet<Cause> causes = EnumSet.noneOf(Cause.class);
    List<String> lines = new ArrayList<>();

    Set<MachineTrace> leaders = new LinkedHashSet<>();
    for (Election election : listElections(groupId, window)) {
      leaders.add(election.server());
      if (election.timeMs() >= startMs - RECENT_MOVE_MS) {
        causes.add(Cause.LEADER_MOVE);
        lines.add(
            "move to %s at %s"
                .formatted(election.server().getName(), formatOffset(election.timeMs(), startMs)));
      }
    }
    for (MachineTrace leader : leaders) {
      causes.addAll(leader.findCauses(window));
      lines.add("leader " + leader.describeResources(window));
      lines.addAll(listRelatedLines(leader, groupId, window));
    }
    List<MachineTrace> followers =
        servers.stream()
            .filter(server -> replicasByGroup.containsEntry(groupId, server.getAddress()))
            .filter(server -> !leaders.contains(server))
            .toList();
    followers.forEach(follower -> lines.add("follower " + follower.describeResources(window)));
    // One fast follower completes the quorum.
    if (!followers.isEmpty()
        && followers.stream().noneMatch(follower -> follower.findCauses(window).isEmpty())) {
      causes.add(Cause.FOLLOWERS);
    }
    lines.add("client " + slowest.client().describeResources(window));
    if (groupId == NO_PARTITION || !slowest.client().findCauses(window).isEmpty()) {
      causes.add(Cause.LOAD_MACHINE);
    }
    if (causes.isEmpty()) {
      causes.add(Cause.UNKNOWN);
    }
    lines.addFirst(
        "%s for %d s, %s: %d ms, %s; clients: %s"
            .formatted(
                Instant.ofEpochMilli(startMs),
                (endMs - startMs) / 1_000,
                groupId == NO_PARTITION ? "before sending" : "partition " + groupId,
                slowest.durationMs(),
                causes,
                requests.stream()
                    .map(request -> request.client().getName())
                    .distinct()
                    .sorted()
                    .collect(Collectors.joining(" "))));
    return new Episode(startMs, slowest.durationMs(), causes, lines);
  }

  /** Returns the elections during {@code window} and shortly before it, and the one before them. */
  private List<Election> listElections(int groupId, Range<Long> window) {
    List<Election> elections = new ArrayList<>();
    for (Election election :
        electionsByGroup.get(groupId).stream().sorted(comparingLong(Election::timeMs)).toList()) {
      if (election.timeMs() < window.lowerEndpoint() - RECENT_MOVE_MS) {
        elections.clear();
      }
      if (election.timeMs() <= window.upperEndpoint()) {
        elections.add(election);
      }
    }
    return elections;
  }

  /** Returns the lines about the partition, and those about no single group. */
  private static List<String> listRelatedLines(
      MachineTrace server, int groupId, Range<Long> window) {
    Pattern otherGroup = Pattern.compile("(?i)(group|partition) (?!%d\\b)\\d+".formatted(groupId));
    long startMs = window.lowerEndpoint();
    return server
        .listLogLines(Range.closed(startMs - RECENT_MOVE_MS, window.upperEndpoint()))
        .stream()
        .filter(line -> !otherGroup.matcher(line.text()).find())
        .filter(line -> !LEADER_LINE.matcher(line.text()).matches())
        .limit(MAX_LOG_LINE_COUNT)
        .map(line -> "  %s %.180s".formatted(formatOffset(line.timeMs(), startMs), line.text()))
        .toList();
  }

  private static String formatOffset(long timeMs, long startMs) {
    return "%+d ms".formatted(timeMs - startMs);
  }
}
