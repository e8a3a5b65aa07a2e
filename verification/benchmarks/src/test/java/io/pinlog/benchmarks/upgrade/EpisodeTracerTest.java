package io.pinlog.benchmarks.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.benchmarks.upgrade.EpisodeTracer.Episode;
import io.pinlog.benchmarks.upgrade.MachineTrace.Cause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EpisodeTracerTest {
  @TempDir Path directory;

  @Test
  void attributesEachEpisodeToItsLeadersFollowersOrClient() throws IOException {
    writeFile(
        "server-0/node.log",
        """
        1970-01-01T00:00:00.000Z INFO  fleet: starting a:1
        1970-01-01T00:00:01.000Z INFO  ReplicaManager: Leading group 7 in term 1
        1970-01-01T00:00:01.000Z INFO  ReplicaManager: Leading group 8 in term 1
        1970-01-01T00:03:20.000Z INFO  fleet: fault kill=0
        """);
    writeFile("server-0/pauses.txt", "99000 worker 1500 Full\n");
    writeFile(
        "server-1/node.log",
        """
        1970-01-01T00:00:00.000Z INFO  fleet: starting b:1
        1970-01-01T00:03:21.000Z INFO  ReplicaManager: Leading group 8 in term 2
        """);
    writeFile("server-1/samples.txt", "149000 1000 100 0 60 40 0 0 0 0 0\n150000 1000 9");
    writeFile(
        "load-0/load.log",
        """
        1970-01-01T00:00:02.000Z INFO  ShardCommand: Replicas: {7=a:1 b:1, 8=a:1 b:1}
        1970-01-01T00:01:40.000Z INFO  ShardCommand: 9/s, p99 9.0 ms, max 2100.5 ms, 0 violations, slow partitions: {7=2100, 8=1900}
        1970-01-01T00:01:41.000Z INFO  ShardCommand: 9/s, p99 9.0 ms, max 2500.5 ms, 0 violations, slow partitions: {7=2500}
        1970-01-01T00:02:30.000Z INFO  ShardCommand: 9/s, p99 9.0 ms, max 2200.5 ms, 0 violations, slow partitions: {7=2200}
        1970-01-01T00:03:23.000Z INFO  ShardCommand: 9/s, p99 9.0 ms, max 3000.5 ms, 0 violations, slow partitions: {8=3000}
        1970-01-01T00:05:00.000Z INFO  ShardCommand: 9/s, p99 9.0 ms, max 4000.5 ms, 0 violations, slow partitions: {}
        """);
    writeFile(
        "source/source.log", "1970-01-01T00:06:00.000Z INFO  Source: Slow partitions: {7=2300}\n");

    List<Episode> episodes = new EpisodeTracer(directory).traceEpisodes(2_000);

    assertThat(episodes).map(Episode::maxMs).containsExactly(2500L, 2200L, 3000L, 4000L, 2300L);
    assertThat(episodes)
        .map(episode -> List.copyOf(episode.causes()))
        .containsExactly(
            List.of(Cause.COLLECTION),
            List.of(Cause.FOLLOWERS),
            List.of(Cause.INJECTED_FAULT, Cause.LEADER_MOVE),
            List.of(Cause.LOAD_MACHINE),
            List.of(Cause.UNKNOWN));
    assertThat(episodes.get(2).lines()).contains("move to server-1 at +2000 ms");
  }

  private void writeFile(String name, String content) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }
}
