package io.pinlog.systemtests.disk;

import static io.pinlog.systemtests.NodeFiles.corruptFile;
import static io.pinlog.systemtests.NodeFiles.findLargestFile;
import static io.pinlog.systemtests.disk.DiskTestSupport.TIMEOUT;
import static io.pinlog.systemtests.disk.DiskTestSupport.countLogLines;
import static io.pinlog.systemtests.disk.DiskTestSupport.readMetric;
import static io.pinlog.systemtests.disk.DiskTestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Table;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.storage.runs.BackgroundThreads;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreOptions;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.cluster.AuditedLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Scrubs find and repair damage that no read has touched. */
final class ScrubTest {
  private static final int GROUP_ID = 1;

  /** The background replay would read the damaged records, and so repair them before the scrub. */
  @RegisterExtension
  final ClusterExtension extension =
      new ClusterExtension(
          options ->
              options
                  .setPartitionCount(2)
                  .putEnvironmentVariable(
                      "PINLOG_WORKER_JAVA_OPTIONS", "-Dpinlog.backgroundReplayPercent=0"));

  private LocalCluster cluster;
  private AuditedLoad load;

  @BeforeEach
  void startLoad() {
    cluster = extension.getCluster();
    AuditedLoad.deployCounter(extension.getClient());
    load = new AuditedLoad(extension.getClient(), "load");
    load.writeRecords(1_000);
  }

  @AfterEach
  void stopLoad() {
    load.close();
  }

  @Test
  void commandRepairsEveryKindOfFile() throws IOException {
    assertThat(runScrub().requireSuccess().output()).contains(": 0 repaired");
    load.close();
    LocalNode node = cluster.getNode(0);
    // A graceful stop flushes the stores.
    node.stop();
    node.start();
    cluster.waitUntilHealthy();
    waitUntil(() -> findLargestFile(node, "releases", ".jar").isPresent());
    Path release = corruptFile(node, "releases", ".jar");
    Path segment = corruptFile(node, "wal", ".wal");
    Path table = corruptFile(node, "groups/" + GROUP_ID, ".records.run");
    Files.writeString(node.getDataDirectory().resolve("node.copy"), "corrupt");

    assertThat(runScrub().requireSuccess().output())
        .contains(
            ": 4 repaired",
            segment.getFileName().toString(),
            table.getFileName().toString(),
            "node.copy");

    assertThat(release).hasSameBinaryContentAs(Examples.getReleaseJar("counter-v1"));
    waitUntil(() -> Files.notExists(segment) && Files.notExists(table));
    assertThat(readMetric(node, "pinlog_scrub_corruptions_total")).isEqualTo(4);
    assertThat(runScrub().requireSuccess().output()).contains(": 0 repaired");
    cluster.getNodes().forEach(LocalNode::kill);
    cluster.getNodes().forEach(LocalNode::start);
    cluster.waitUntilHealthy();
    assertThat(countLogLines(node, "Later records are discarded")).isZero();
    load.assertNoViolations();
  }

  @Test
  void leaderThatDiffersFromTheMajorityIsRebuilt() {
    LocalNode node =
        Awaitility.await()
            .atMost(TIMEOUT)
            .until(() -> cluster.findLeader(GROUP_ID), Optional::isPresent)
            .orElseThrow();
    changeState(node, "divergent");

    assertThat(runScrub().requireSuccess().output())
        .contains(": 1 repaired", node.getAddress(), "the majority has");

    assertThat(readMetric(node, "pinlog_scrub_divergences_total")).isEqualTo(1);
    assertThat(runStatus()).contains("Last repair on " + node.getAddress());
    waitUntil(() -> Files.exists(getStoreDirectory(node).resolve("corrupt-1.manifest")));
    cluster.waitUntilHealthy();
    load.assertNoViolations();
  }

  @Test
  void nothingIsRebuiltWithoutAMajority() throws IOException {
    changeState(cluster.getNode(0), "first");
    load.close();
    cluster.getNode(1).stop();
    assertScrubFails("no majority agrees", "was not verified");

    changeState(cluster.getNode(1), "second");
    assertScrubFails("no majority agrees", ": 0 repaired, 3 not repaired");

    assertThat(runStatus()).contains("NOT REPAIRED").doesNotContain("is healthy");
    for (LocalNode node : cluster.getNodes()) {
      assertThat(readMetric(node, "pinlog_scrub_unrepaired")).isEqualTo(1);
      assertThat(countLogLines(node, "STATE_CORRUPT|IMPORT_COMPLETED")).isZero();
    }
    load.assertNoViolations();
  }

  /** Adds a value with valid checksums to one replica, as a bug or a memory error could. */
  static void changeState(LocalNode node, String value) {
    node.stop();
    try (BackgroundThreads threads = new BackgroundThreads();
        HistoryStore store =
            new RunEnvironment(
                    StoreOptions.createForHeap(64 << 20),
                    threads,
                    new SplittableRandom(),
                    error -> {
                      throw new AssertionError(error);
                    })
                .openStore(getStoreDirectory(node))) {
      HistoryTransaction transaction = store.beginTransaction();
      transaction.putValue(Table.FEATURE_LEVEL, ByteString.EMPTY, ByteString.copyFromUtf8(value));
      transaction.commit(store.getAppliedIndex(), store.getDescriptor());
    }
    node.start();
    waitUntil(node::isReady);
  }

  private static Path getStoreDirectory(LocalNode node) {
    return node.getDataDirectory().resolve("groups/" + GROUP_ID);
  }

  private void assertScrubFails(String... messages) {
    CliProcess.Result result = runScrub();
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errorOutput()).contains(messages);
  }

  private CliProcess.Result runScrub() {
    return extension.runCommand("cluster", "scrub");
  }

  private String runStatus() {
    return extension.runCommand("cluster", "status").requireSuccess().output();
  }
}
