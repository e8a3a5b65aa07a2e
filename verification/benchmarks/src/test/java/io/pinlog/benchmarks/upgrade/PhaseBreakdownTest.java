package io.pinlog.benchmarks.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PhaseBreakdownTest {
  @TempDir Path directory;

  @Test
  void reportsEachServersLastCompletionAndTheSharesBeforeTheTail() throws IOException {
    List<MachineTrace> servers = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      Path serverDirectory = Files.createDirectory(directory.resolve("server-" + index));
      int finishSeconds = index < 9 ? 11 + index : 70;
      Files.writeString(
          serverDirectory.resolve("node.log"),
          formatReplayLine(10) + formatReplayLine(finishSeconds) + formatReplayLine(200));
      Files.writeString(
          serverDirectory.resolve("samples.txt"),
          "15000 1000 75 20 30 10 0 0 900 15 5\n50000 3000 0 0 0 0 0 0 100 0 0\n");
      servers.add(new MachineTrace(serverDirectory.resolve("node.log")));
    }

    List<String> lines = new PhaseBreakdown(servers, Range.closed(10_000L, 100_000L)).formatLines();

    assertThat(lines.get(0)).contains("stolen 5%", "300 segments/s");
    assertThat(lines.subList(1, 3))
        .containsExactly(
            "replayed: 10 servers, half after 5.0 s, 90% after 9.0 s, the last after 60.0 s",
            "  until 90%: computing 25%, system calls 15%, interrupts and other processes 20%,"
                + " stolen 20%, disk wait 5%, idle 15%; 900 segments/s");
    assertThat(lines.get(3)).startsWith("  after 60.0 s, server-9:");
  }

  private static String formatReplayLine(int epochSecond) {
    return Instant.ofEpochSecond(epochSecond) + " INFO  Jobs: Finished REPLAY in partition 1\n";
  }
}
