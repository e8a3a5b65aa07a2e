package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.callWithRetries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.client.Futures;
import io.pinlog.core.placement.InitialPlacement;
import io.pinlog.server.membership.ClusterIdFile;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterInitializationTest {
  private TestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void initializationNamesAnUnreachableSeedAndChangesNothing() throws IOException {
    cluster.createNodes(3);
    cluster.nodes.get(0).start();
    cluster.nodes.get(1).start();

    assertThatThrownBy(
            () -> Futures.await(cluster.nodes.getFirst().createClient().initializeCluster()))
        .hasMessageContaining(cluster.nodes.get(2).address + " is unreachable");

    assertThat(cluster.getStatus().getNodesList())
        .hasSize(3)
        .allMatch(node -> node.getClusterId().isEmpty() && !node.getReady());
  }

  @Test
  void concurrentInitializationsWithDifferentParametersCreateOneCluster() throws IOException {
    cluster.createNodes(3);
    cluster.startNodes();

    for (int i = 0; i < 3; i++) {
      cluster.nodes.get(i).createClient().initializeCluster(0, 1 << i);
    }
    ClusterMap map =
        callWithRetries(() -> cluster.nodes.getFirst().createClient().initializeCluster());

    cluster.waitUntilHealthy(3);
    assertThat(cluster.nodes)
        .allMatch(node -> node.node.getClusterMap().getClusterId().equals(map.getClusterId()));
    assertThat(Futures.await(cluster.nodes.getLast().createClient().initializeCluster()))
        .isEqualTo(map);
    assertThatThrownBy(
            () -> Futures.await(cluster.nodes.getLast().createClient().initializeCluster(5, 0)))
        .hasMessageContaining("already initialized: expected replication factor 5, found 3");
  }

  @Test
  void concurrentInitializationsThroughNodesThatAreNotSeedsCreateOneCluster() throws IOException {
    cluster.createNodes(4);
    cluster.startNodes();
    TestNode seed =
        Collections.max(cluster.nodes, Comparator.comparingLong(node -> node.node.getNodeId()));
    cluster.nodes.forEach(TestNode::stop);
    cluster.nodes.forEach(node -> node.seedAddresses = List.of(seed.address));
    cluster.startNodes();

    List<CompletableFuture<ClusterMap>> maps =
        cluster.nodes.stream()
            .filter(node -> !node.equals(seed))
            .map(node -> node.createClient().initializeCluster())
            .toList();

    assertThat(Futures.await(Futures.collectResults(maps)))
        .extracting(ClusterMap::getClusterId)
        .containsOnly(seed.node.getClusterMap().getClusterId());
  }

  @Test
  void initializationThatReachedOneNodeBeforeACrashCompletes() throws IOException {
    cluster.createNodes(3);
    cluster.startNodes();
    ClusterMap map =
        InitialPlacement.createMap(
                cluster.nodes.stream().map(node -> node.node.getNodeStatus().getNode()).toList(),
                InitializeCluster.getDefaultInstance())
            .toBuilder()
            .setFeatureLevel(FeatureLevels.FOURTH_LEVEL)
            .build();
    cluster.nodes.forEach(TestNode::stop);
    try (DataDirectory directory = DataDirectory.open(cluster.nodes.getLast().dataDirectory)) {
      directory.saveNodeFile(directory.loadNodeFile().toBuilder().setClusterMap(map).build());
    }

    cluster.startNodes();

    cluster.waitUntilHealthy(3);
    assertThat(cluster.getStatus().getClusterId()).isEqualTo(map.getClusterId());
  }

  @Test
  void wipedSeedCanOnlyJoinItsClusterWhileAllMembersAreDown() throws IOException {
    cluster.startCluster(3);
    String clusterId = cluster.getStatus().getClusterId();
    TestNode seed = cluster.nodes.getFirst();
    cluster.nodes.forEach(TestNode::stop);
    seed.deleteData();
    seed.seedAddresses = List.of(seed.address);
    seed.start();

    assertThatThrownBy(() -> Futures.await(seed.createClient().initializeCluster()))
        .hasMessageContainingAll("belongs to cluster " + clusterId, "--join");

    seed.stop();
    seed.seedAddresses = List.of(cluster.nodes.getLast().address);
    cluster.startNodes();
    TestCluster.awaitCondition()
        .until(() -> seed.node.getClusterMap().getClusterId().equals(clusterId));
  }

  @Test
  void nodeRefusesTheMapAndTheDataOfAnotherCluster() throws IOException {
    cluster.startCluster(3);
    cluster.createNodes(1);
    TestNode foreign = cluster.nodes.getLast();
    Files.writeString(ClusterIdFile.getDefaultPath(foreign.dataDirectory), "0123456789ABCDEF\r\n");
    foreign.start();

    assertThatThrownBy(() -> Futures.await(foreign.createClient().initializeCluster()))
        .hasMessageContaining("belongs to cluster 0123456789abcdef");
    assertThat(foreign.node.getClusterMap().getVersion()).isZero();

    TestNode member = cluster.nodes.getFirst();
    member.stop();
    Files.writeString(ClusterIdFile.getDefaultPath(member.dataDirectory), "0123456789abcdef");
    assertThatThrownBy(member::start).hasMessageContaining("found 0123456789abcdef");
  }

  @Test
  void corruptClusterIdFileIsRewrittenByAScrubAndAtAStart() throws IOException {
    cluster.startCluster(3);
    TestNode member = cluster.nodes.getFirst();
    Path file = ClusterIdFile.getDefaultPath(member.dataDirectory);
    byte[] content = Files.readAllBytes(file);

    Files.writeString(file, "0123456789abcdef\n");
    ScrubReport report =
        TestCluster.awaitCondition()
            .until(
                () -> Futures.await(member.createClient().pollNodeScrub(1)), ScrubReport::getDone);
    assertThat(report.getRepairsList()).containsExactly(file + " is corrupt or missing");
    assertThat(file).hasBinaryContent(content);

    member.stop();
    Files.writeString(file, "An unrelated file, which a mistyped option names");
    assertThatThrownBy(member::start).hasMessageContaining("expected a cluster ID");
    byte[] corruptContent = content.clone();
    corruptContent[0] = (byte) 0xff;
    Files.write(file, corruptContent);
    member.start();
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void replacedMachineOfTheOnlySeedDoesNotCreateASecondCluster() throws IOException {
    cluster.startCluster(3);
    String clusterId = cluster.getStatus().getClusterId();
    TestNode seed = cluster.nodes.getFirst();
    seed.stop();
    seed.replaceMachine();
    seed.seedAddresses = List.of(seed.address);
    seed.start();
    TestCluster.awaitCondition()
        .until(() -> seed.node.getNodeStatus().getDialingClusterId().equals(clusterId));

    assertThatThrownBy(() -> Futures.await(seed.createClient().initializeCluster()))
        .hasMessageContaining("a member of the running cluster " + clusterId);

    seed.stop();
    seed.seedAddresses = List.of(cluster.nodes.getLast().address);
    seed.start();
    cluster.waitUntilHealthy(3);
    cluster.assertKeysArePresent();
  }

  @Test
  void emptyOnlySeedThatHeldNoReplicaDoesNotCreateASecondCluster() throws IOException {
    cluster.startCluster(3);
    String clusterId = cluster.getStatus().getClusterId();
    TestNode seed = cluster.addNode();
    cluster.waitUntilHealthy(4);
    callWithRetries(() -> seed.createClient().setDraining(seed.node.getNodeId(), true));
    TestCluster.awaitCondition()
        .until(() -> cluster.getStatus().getHealthy() && seed.node.getHostedGroupIds().isEmpty());
    // After a restart, no member has a message for the seed.
    cluster.nodes.forEach(TestNode::stop);
    seed.replaceMachine();
    seed.seedAddresses = List.of(seed.address);
    cluster.nodes.forEach(node -> node.seedAddresses = List.of(seed.address));
    cluster.startNodes();
    TestCluster.awaitCondition()
        .until(() -> seed.node.getNodeStatus().getDialingClusterId().equals(clusterId));

    assertThatThrownBy(() -> Futures.await(seed.createClient().initializeCluster()))
        .hasMessageContaining("a member of the running cluster " + clusterId);
  }

  @Test
  void clientCannotOverwriteTheClusterMap() throws IOException {
    cluster.startCluster(1);

    assertThatThrownBy(() -> Futures.await(cluster.metadata.deleteEntry("cluster/map", 0)))
        .hasMessageContaining("Only nodes write");
  }

  @Test
  void dataDirectoryIsLockedWhileItsNodeRuns() throws IOException {
    TestNode node = cluster.addNode();

    assertThatThrownBy(node::start).hasMessageContaining("is in use by another node");
  }

  @Test
  void newerDataDirectoryIsRefusedAndUnchanged() throws IOException {
    TestNode node = cluster.addNode();
    node.stop();
    new ChecksummedFile(DiskDirectory.open(node.dataDirectory), "node", 2)
        .saveContent(new byte[] {1});
    byte[] content = Files.readAllBytes(node.dataDirectory.resolve("node"));

    assertThatThrownBy(node::start).hasMessageContaining("expected version 1, found 2");
    assertThat(node.dataDirectory.resolve("node")).hasBinaryContent(content);
  }

  @Test
  void nodeFileIsRepairedFromItsCopyAndNeverRecreated() throws IOException {
    cluster.startCluster(1);
    TestNode node = cluster.nodes.getFirst();
    long nodeId = node.node.getNodeId();
    for (String name : List.of("node", "node.copy")) {
      node.stop();
      Files.writeString(node.dataDirectory.resolve(name), "corrupt content");
      node.start();
      assertThat(node.node.getNodeId()).isEqualTo(nodeId);
    }
    cluster.assertKeysArePresent();

    node.stop();
    Files.delete(node.dataDirectory.resolve("node"));
    Files.delete(node.dataDirectory.resolve("node.copy"));

    assertThatThrownBy(node::start).hasMessageContaining("has replica data, but no valid file");
  }

  @Test
  void onlyReplicaRefusesToStartWithACorruptLog() throws IOException {
    cluster.startCluster(1);
    TestNode node = cluster.nodes.getFirst();
    node.stop();
    Path segment = node.dataDirectory.resolve("wal/0000000000000001.wal");
    byte[] content = Files.readAllBytes(segment);
    content[500] ^= 1;
    Files.write(segment, content);

    assertThatThrownBy(node::start)
        .hasMessageContainingAll("is corrupt", "No other replica exists");
    assertThat(segment).hasBinaryContent(content);
  }
}
