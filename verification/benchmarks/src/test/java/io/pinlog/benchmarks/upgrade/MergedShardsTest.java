package io.pinlog.benchmarks.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MergedShardsTest {
  @TempDir Path directory;

  @Test
  void sumsShardsAndSeparatesPhases() throws IOException {
    MergedShards shards =
        new MergedShards(List.of(writeShard(0, 1, true), writeShard(1, 900, true)));

    Map<String, Object> results =
        shards.summarizeRun(0, MergeCommand.parsePhases(List.of("101 steady", "", "105 fault ")));

    JsonNode json = new ObjectMapper().valueToTree(results);
    assertThat(json.get("stepsPerSecond").asInt()).isEqualTo(200);
    assertThat(json.get("acknowledgedCount").asInt()).isEqualTo(2_000);
    assertThat(json.get("violationCount").asInt()).isZero();
    assertThat(json.get("maxMs").asDouble()).isBetween(900.0, 910.0);
    assertThat(json.at("/phases/steady/maxMs").asDouble()).isBetween(1.0, 1.01);
    assertThat(json.at("/phases/fault/p99Ms").asDouble()).isBetween(900.0, 910.0);
  }

  @Test
  void missingOrUnfinishedShardIsAViolation() throws IOException {
    Path finished = writeShard(0, 1, true);

    assertThat(new MergedShards(List.of(finished)).countViolations()).isEqualTo(1);
    assertThat(new MergedShards(List.of(finished, writeShard(1, 1, false))).countViolations())
        .isEqualTo(1);
    assertThatThrownBy(() -> new MergedShards(List.of(finished, finished)))
        .hasMessageContaining("one file of shard 0");
  }

  /** Writes seconds 100 to 109. Every latency is 1 ms, except in second 106. */
  private Path writeShard(int index, int faultLatencyMs, boolean audited) throws IOException {
    Path path = Files.createFile(directory.resolve(index + ShardFile.SUFFIX));
    ShardFile file = new ShardFile(path);
    file.appendLine(new ShardFile.Header("run", index, 2, 10, 3));
    for (long second = 100; second < 110; second++) {
      Histogram latencies = new Histogram(3);
      latencies.recordValueWithCount(second == 106 ? faultLatencyMs * 1_000L : 1_000, 100);
      file.appendLine(ShardFile.Interval.fromHistogram(second, latencies));
    }
    if (audited) {
      file.appendLine(new ShardFile.Summary(1_000, 0, List.of(), 0, 0));
    }
    return path;
  }
}
