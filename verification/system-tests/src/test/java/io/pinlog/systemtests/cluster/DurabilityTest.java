package io.pinlog.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * P1: acknowledged appends survive crashes, and one node's empty, old or corrupt disk. Each audit
 * runs once leaders are balanced, so the repaired node answers a third of its reads.
 */
final class DurabilityTest {
  private static final int LOG_RETENTION_BYTES = 2 << 20;

  /** Enough records to push every earlier entry out of the log. */
  private static final int TRUNCATING_RECORD_COUNT = 3 * LOG_RETENTION_BYTES / 512;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.addJavaOptions("-Dpinlog.wal.retentionBytes=" + LOG_RETENTION_BYTES));

  private LocalCluster cluster;
  private LocalNode faultyNode;
  private AuditedLoad load;
  private int initialLogLength;

  @BeforeAll
  static void deployCounter() {
    AuditedLoad.deployCounter(CLUSTER.getClient());
  }

  @BeforeEach
  void startLoad(TestInfo test) throws IOException {
    cluster = CLUSTER.getCluster();
    faultyNode = cluster.getNode(2);
    initialLogLength = Files.readString(faultyNode.getLogFile()).length();
    load = new AuditedLoad(CLUSTER.getClient(), test.getTestMethod().orElseThrow().getName());
  }

  @AfterEach
  void stopLoad() {
    cluster.getNodes().forEach(LocalNode::start);
    load.close();
  }

  @Test
  void appendsSurviveKillingEveryNode() {
    cluster.getNodes().forEach(LocalNode::kill);

    restartAndAudit();
  }

  @Test
  void nodeBehindTheTruncatedLogCatchesUpByStateTransfer() throws IOException {
    faultyNode.kill();
    truncateLogs(cluster.getNodes().subList(0, 2));

    restartAndAudit();

    assertThat(readNewLogLines()).contains("IMPORT_COMPLETED");
  }

  @Test
  void nodeWithAnEmptyDiskReplacesItsPredecessor() throws IOException {
    long initialMapVersion = getStatus().getMapVersion();
    faultyNode.kill();
    MoreFiles.deleteRecursively(faultyNode.getDataDirectory());

    restartAndAudit();

    assertThat(getStatus().getNodesCount()).isEqualTo(3);
    assertThat(getStatus().getGroupsList())
        .allMatch(group -> group.getGroup().getPlacementVersion() > initialMapVersion);
  }

  @Test
  void restoredDiskAndLaggingNodeDoNotFormAQuorum() throws IOException {
    LocalNode laggingNode = cluster.getNode(1);
    Path backup = cluster.getDirectory().resolve("backup");
    faultyNode.stop();
    for (Path file : listFiles(faultyNode, "")) {
      Path copy = backup.resolve(faultyNode.getDataDirectory().relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
    faultyNode.start();
    cluster.waitUntilHealthy();
    laggingNode.kill();
    load.writeRecords(1_000);
    cluster.getNodes().forEach(LocalNode::kill);
    MoreFiles.deleteRecursively(faultyNode.getDataDirectory());
    Files.move(backup, faultyNode.getDataDirectory());

    // These two nodes are a majority, and neither has the last 1,000 records.
    faultyNode.start();
    laggingNode.start();
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> faultyNode.isLive() && laggingNode.isLive());
    Awaitility.await()
        .during(Duration.ofSeconds(4))
        .atMost(Duration.ofMinutes(1))
        .until(() -> getStatus().getGroupsList().stream().noneMatch(GroupStatus::getAvailable));

    assertThat(CLUSTER.runCommand("cluster", "status").requireSuccess().output())
        .containsPattern("waiting for node [0-9a-f]{16} \\(" + cluster.getNode(0).getAddress());
    restartAndAudit();
  }

  @Test
  void corruptLogIsRepairedFromPeers() throws IOException {
    faultyNode.kill();
    flipByte(listFiles(faultyNode, ".wal").getFirst(), 100);

    restartAndAudit();

    assertThat(readNewLogLines()).contains("is corrupt: invalid record");
  }

  @Test
  void corruptStoreIsRepairedFromPeers() throws IOException {
    truncateLogs(List.of(faultyNode));
    faultyNode.kill();
    for (Path file : listFiles(faultyNode, ".run")) {
      flipByte(file, (int) (Files.size(file) / 3));
    }

    restartAndAudit();

    assertThat(readNewLogLines()).containsIgnoringCase("corrupt").contains("IMPORT_COMPLETED");
    // Blocks that nothing has read are still corrupt, and would be a second fault in the next test.
    CLUSTER.runCommand("cluster", "scrub").requireSuccess();
    cluster.waitUntilHealthy();
  }

  @Test
  void nodeThatLostItsLogAndStoresIsRepairedFromPeers() throws IOException {
    faultyNode.kill();
    MoreFiles.deleteRecursively(faultyNode.getDataDirectory().resolve("wal"));
    MoreFiles.deleteRecursively(faultyNode.getDataDirectory().resolve("groups"));

    restartAndAudit();
  }

  @Test
  void nodeExitsWhenAWriteFails() throws IOException, InterruptedException {
    String processId = Long.toString(faultyNode.findStoreProcess().orElseThrow().pid());

    assertThat(new ProcessBuilder("prlimit", "--pid", processId, "--fsize=1").start().waitFor())
        .isZero();

    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> !faultyNode.isRunning());
    restartAndAudit();
  }

  @Test
  void statusNamesAPausedNodeWhileTheOthersServe() {
    faultyNode.pause();
    try {
      load.writeRecords(1_000);

      assertThat(CLUSTER.runCommand("cluster", "status").requireSuccess().output())
          .contains("is degraded", "Node " + faultyNode.getAddress() + " is unreachable");
    } finally {
      faultyNode.resume();
    }
    restartAndAudit();
  }

  private void restartAndAudit() {
    cluster.getNodes().forEach(LocalNode::start);
    cluster.waitUntilHealthy();
    load.assertNoViolations();
    // The audit's reads can find corruption, whose repair must also complete.
    cluster.waitUntilHealthy();
  }

  /** Writes until {@code nodes} have flushed their stores and deleted their current segments. */
  private void truncateLogs(List<LocalNode> nodes) throws IOException {
    load.writeRecords(1_000);
    List<Path> segments = new ArrayList<>();
    for (LocalNode node : nodes) {
      try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("wal"))) {
        files.filter(file -> file.toString().endsWith(".wal")).forEach(segments::add);
      }
    }
    load.writeRecords(TRUNCATING_RECORD_COUNT);
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> segments.stream().noneMatch(Files::exists));
  }

  private String readNewLogLines() throws IOException {
    return Files.readString(faultyNode.getLogFile()).substring(initialLogLength);
  }

  private static ClusterStatus getStatus() {
    return Futures.await(new ClusterClient(CLUSTER.getClient()).getStatus());
  }

  private static List<Path> listFiles(LocalNode stoppedNode, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(stoppedNode.getDataDirectory())) {
      return files
          .filter(file -> Files.isRegularFile(file) && file.toString().endsWith(suffix))
          .sorted()
          .toList();
    }
  }

  private static void flipByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (content.length > 0) {
      content[offset] ^= (byte) 0xff;
      Files.write(file, content);
    }
  }
}
