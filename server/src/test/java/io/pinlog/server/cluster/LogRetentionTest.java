package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.awaitCondition;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.client.Futures;
import io.pinlog.server.disk.LogRetention;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LogRetentionTest {
  private static final String MAX_PROPERTY = "pinlog.wal.maxRetentionBytes";
  private static final int VALUE_BYTES = 64 << 10;
  private static final int MISSED_BYTES = 12 << 20;

  @AfterEach
  void clearProperties() {
    System.clearProperty(LogRetention.RETENTION_PROPERTY);
    System.clearProperty(MAX_PROPERTY);
  }

  @Test
  void leaderAndFollowerKeepWhatAStoppedNodeLacksUntilItHasCaughtUp(@TempDir Path directory)
      throws IOException {
    System.setProperty(LogRetention.RETENTION_PROPERTY, Integer.toString(2 << 20));
    System.setProperty(MAX_PROPERTY, Integer.toString(4 * MISSED_BYTES));
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(3);
      List<TestNode> runningNodes = cluster.nodes.subList(0, 2);
      cluster.nodes.getLast().stop();
      for (int index = 0; index < MISSED_BYTES / VALUE_BYTES; index++) {
        Futures.await(
            cluster.metadata.putEntry(
                "large/" + index, ByteString.copyFrom(new byte[VALUE_BYTES]), 0));
      }
      cluster.writeKeys();

      // Covers several compaction intervals, before and after a restart.
      for (int round = 0; round < 2; round++) {
        awaitCondition()
            .during(Duration.ofSeconds(3))
            .until(() -> runningNodes.stream().allMatch(node -> getLogBytes(node) > MISSED_BYTES));
        runningNodes.get(round).stop();
        runningNodes.get(round).start();
      }
      cluster.startNodes();
      cluster.waitUntilHealthy(3);

      awaitCondition()
          .until(
              () -> cluster.nodes.stream().allMatch(node -> getLogBytes(node) < MISSED_BYTES / 2));
      cluster.assertKeysArePresent();
    }
  }

  private static long getLogBytes(TestNode node) {
    return Stream.of(requireNonNull(node.dataDirectory.resolve("wal").toFile().listFiles()))
        .filter(file -> file.getName().endsWith(".wal"))
        .mapToLong(File::length)
        .sum();
  }
}
