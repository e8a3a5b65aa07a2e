package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import io.pinlog.storage.runs.BackgroundThreads;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No test requests a scrub, and none is due. */
final class DivergenceTest {
  @Test
  void replicaThatComputesOtherWritesThanTheMajorityIsRebuilt(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(3);
      TestNode divergent = cluster.nodes.getLast();
      restartWithOtherRevision(cluster, divergent);
      cluster.waitUntilHealthy(3);

      cluster.writeKeys();

      awaitCondition().until(() -> countDivergences(divergent) > 0);
      cluster.waitUntilHealthy(3);
      cluster.nodes.getFirst().stop();
      cluster.writeKeys();
      cluster.assertKeysArePresent();
      assertThat(countDivergences(cluster.nodes.get(1))).isZero();
    }
  }

  @Test
  void differenceWithoutAMajorityIsReportedAndRebuildsNothing(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(2);
      restartWithOtherRevision(cluster, cluster.nodes.getLast());

      cluster.writeKeys();

      // The other node's range may begin before the restart, which leaves it without an answer.
      ClusterNode restarted = cluster.nodes.getLast().node;
      awaitCondition()
          .until(() -> restarted.getNodeStatus().getScrub().getUnrepairedProblemsCount() > 0);
      assertThat(cluster.nodes).allMatch(node -> countDivergences(node) == 0);
    }
  }

  @Test
  void thirdVoterDecidesAnEarlierDifference(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(3);
      TestNode divergent = cluster.nodes.getFirst();
      TestNode intact = cluster.nodes.get(1);
      TestNode third = cluster.nodes.getLast();
      restartWithOtherRevision(cluster, divergent);
      cluster.waitUntilHealthy(3);
      third.stop();
      cluster.writeKeys();
      awaitCondition().until(() -> hasProblem(divergent) && hasProblem(intact));

      // No later write differs, and the restart discards the hashes.
      divergent.stop();
      cluster.startNodes();

      awaitCondition().until(() -> countDivergences(divergent) > 0);
      awaitCondition().until(() -> cluster.nodes.stream().noneMatch(DivergenceTest::hasProblem));
      cluster.waitUntilHealthy(3);
      cluster.assertKeysArePresent();
      assertThat(countDivergences(intact) + countDivergences(third)).isZero();
    }
  }

  private static boolean hasProblem(TestNode node) {
    return node.node.getNodeStatus().getScrub().getUnrepairedProblemsCount() > 0;
  }

  /** Every later metadata command of {@code node} stores another revision than on its peers. */
  private static void restartWithOtherRevision(TestCluster cluster, TestNode node)
      throws IOException {
    node.stop();
    try (BackgroundThreads threads = new BackgroundThreads();
        HistoryStore store =
            new RunEnvironment(
                    StoreOptions.createForHeap(64 << 20), threads, new SplittableRandom(1), _ -> {})
                .openStore(node.dataDirectory.resolve("groups/0"))) {
      HistoryTransaction transaction = store.beginTransaction();
      transaction.putValue(
          Table.METADATA_COUNTERS, ByteString.copyFromUtf8("revision"), Keys.encodeLong(1_000));
      transaction.commit(store.getAppliedIndex(), store.getDescriptor());
    }
    cluster.startNodes();
  }

  private static long countDivergences(TestNode node) {
    return node.node.getNodeStatus().getScrub().getDivergenceCount();
  }
}
