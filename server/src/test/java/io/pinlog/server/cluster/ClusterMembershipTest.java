package io.pinlog.server.cluster;

import static io.pinlog.server.cluster.TestCluster.awaitCondition;
import static io.pinlog.server.cluster.TestCluster.callWithRetries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeFile;
import io.pinlog.api.v1.Response;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.core.placement.ClusterHealth;
import io.pinlog.server.membership.ClusterNodeConfig;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.server.membership.Membership;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterMembershipTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void nodeThatJoinsASingleNodeReportsTheRefusal() throws IOException {
    cluster.startCluster(1);

    TestNode joining = cluster.addNode();

    awaitCondition()
        .during(Duration.ofSeconds(2))
        .until(() -> joining.node.getNodeStatus().getProblem().contains("cannot grow"));
    assertThat(cluster.getStatus().getNodesCount()).isEqualTo(1);
    assertThat(cluster.getStatus().getMissingReplicaCount()).isZero();
  }

  @Test
  void connectedNodesWhoseMapsListNoOtherRunningNodeAskTheSeeds() throws IOException {
    cluster.startCluster(3);
    List<TestNode> originalNodes = List.copyOf(cluster.nodes);
    List<TestNode> staleNodes = List.of(cluster.addNode(), cluster.addNode());
    cluster.waitUntilHealthy(5);
    drainNodes(staleNodes);
    staleNodes.forEach(TestNode::stop);
    for (int i = 0; i < 3; i++) {
      cluster.addNode();
    }
    TestNode seed = cluster.nodes.getLast();
    awaitCondition().until(() -> seed.node.getClusterMap().getNodesCount() == 8);
    drainNodes(originalNodes);
    for (TestNode node : originalNodes) {
      long nodeId = node.node.getNodeId();
      callWithRetries(() -> seed.createClient().removeNode(nodeId));
      node.stop();
    }
    long mapVersion = seed.node.getClusterMap().getVersion();

    // The stale nodes connect to each other while their seed is down.
    seed.stop();
    staleNodes.forEach(node -> node.seedAddresses = List.of(seed.address));
    for (TestNode node : staleNodes) {
      node.start();
    }
    awaitCondition()
        .during(Duration.ofSeconds(3))
        .until(() -> staleNodes.getFirst().node.getClusterMap().getVersion() < mapVersion);
    seed.start();

    awaitCondition()
        .until(
            () ->
                staleNodes.stream()
                    .allMatch(node -> node.node.getClusterMap().getVersion() >= mapVersion));
  }

  private void drainNodes(List<TestNode> nodes) {
    for (TestNode node : nodes) {
      callWithRetries(() -> node.createClient().setDraining(node.node.getNodeId(), true));
    }
    awaitCondition()
        .until(
            () ->
                cluster.getStatus().getGroupsList().stream().allMatch(GroupStatus::getHealthy)
                    && nodes.stream().allMatch(node -> node.node.getHostedGroupIds().isEmpty()));
  }

  @Test
  void twoNodesGrowToThreeReplicas() throws IOException {
    cluster.startCluster(2);

    cluster.addNode();

    cluster.waitUntilHealthy(3);
    awaitCondition()
        .until(() -> cluster.nodes.stream().allMatch(node -> node.node.getLedGroups().size() == 1));
    cluster.nodes.getFirst().stop();
    cluster.assertKeysArePresent();
  }

  @Test
  void fiveReplicasServeWithTwoNodesDown() throws IOException {
    cluster.createNodes(5);
    cluster.startNodes();
    callWithRetries(() -> cluster.nodes.getFirst().createClient().initializeCluster(5, 1));
    cluster.waitUntilHealthy(5);
    cluster.writeKeys();

    cluster.nodes.subList(0, 2).forEach(TestNode::stop);

    cluster.writeKeys();
    cluster.assertKeysArePresent();
  }

  @Test
  void ineligibleNodeGivesUpItsLeadershipsAndRegainsThem() throws IOException {
    cluster.startCluster(3);
    ClusterNode node = cluster.nodes.getFirst().node;
    awaitCondition().until(() -> cluster.getStatus().getBalanced());

    node.setLeadershipEligible(false);
    awaitCondition()
        .during(Duration.ofSeconds(1))
        .until(() -> node.getLedGroups().isEmpty() && cluster.getStatus().getAvailable());

    node.setLeadershipEligible(true);
    awaitCondition()
        .until(() -> node.getLedGroups().size() == 1 && cluster.getStatus().getBalanced());
  }

  @Test
  void nodeWithoutSpaceForAJarYieldsOnlyToAPeerThatCanLead() throws IOException {
    cluster.startCluster(3);
    ClusterNode peer = cluster.nodes.getLast().node;
    List<ClusterNode> fullNodes = List.of(cluster.nodes.get(0).node, cluster.nodes.get(1).node);
    ReleaseMonitor outOfSpace =
        new ReleaseMonitor() {
          @Override
          public boolean isOutOfSpace() {
            return true;
          }
        };

    fullNodes.forEach(node -> node.setReleaseMonitor(outOfSpace));
    awaitCondition().until(() -> peer.getLedGroups().size() == 3);

    peer.setLeadershipEligible(false);
    awaitCondition()
        .until(() -> peer.getLedGroups().isEmpty() && cluster.getStatus().getAvailable());

    peer.setLeadershipEligible(true);
    awaitCondition().until(() -> peer.getLedGroups().size() == 3);

    peer.setReleaseMonitor(outOfSpace);
    awaitCondition().until(() -> cluster.getStatus().getBalanced());
  }

  @Test
  void stoppingNodeHandsOffItsLeadershipsAndIsNotReady() throws IOException {
    cluster.startCluster(3);
    ClusterNode node = cluster.nodes.getFirst().node;
    awaitCondition().until(() -> !node.getLedGroups().isEmpty());

    node.handOffLeadership();

    assertThat(node.getNodeStatus().getProblem()).isEqualTo("shutting down");
    awaitCondition()
        .until(() -> node.getLedGroups().isEmpty() && cluster.getStatus().getAvailable());
  }

  @Test
  void drainedNodeDeletesItsReplicasAndCanBeRemoved() throws IOException {
    cluster.startCluster(3);
    ClusterClient client = cluster.nodes.getFirst().createClient();
    TestNode drained = cluster.nodes.get(2);
    long drainedId = drained.node.getNodeId();

    assertThat(callWithRetries(() -> client.setDraining(drainedId, true)).getGroupsList())
        .allMatch(group -> group.getReplicaNodeIdsList().contains(drainedId));
    assertThatThrownBy(() -> callWithRetries(() -> client.removeNode(drainedId)))
        .hasMessageContaining("found replicas of groups [0, 1, 2]");

    cluster.addNode();
    awaitCondition()
        .untilAsserted(
            () -> assertThat(drained.dataDirectory.resolve("groups")).isEmptyDirectory());
    callWithRetries(() -> client.removeNode(drainedId));

    cluster.waitUntilHealthy(3);
    awaitCondition()
        .until(() -> drained.node.getNodeStatus().getProblem().equals("removed from the cluster"));
    cluster.nodes.getFirst().stop();
    cluster.assertKeysArePresent();
  }

  @Test
  void emptyDiskReplacesTheNodeAndTheOldDiskCanReplaceItAgain() throws IOException {
    cluster.startCluster(3);
    TestNode node = cluster.nodes.getLast();
    long originalId = node.node.getNodeId();
    node.stop();
    Path originalDisk = Files.move(node.dataDirectory, directory.resolve("original"));

    node.start();
    cluster.waitUntilHealthy(3);
    assertThat(node.node.getNodeId()).isNotEqualTo(originalId);
    cluster.writeKeys();

    node.stop();
    node.deleteData();
    Files.move(originalDisk, node.dataDirectory);
    node.start();
    cluster.waitUntilHealthy(3);

    cluster.nodes.getFirst().stop();
    cluster.assertKeysArePresent();
  }

  @Test
  void restartedMajorityWaitsForTheThirdNodeUntilItIsDeclaredLost() throws IOException {
    cluster.startCluster(3);
    ClusterClient client = cluster.nodes.getFirst().createClient();
    TestNode lost = cluster.nodes.getLast();
    long lostId = lost.node.getNodeId();
    assertThatThrownBy(() -> Futures.await(lost.createClient().removeLostNode(lostId)))
        .hasMessageContaining("is running");
    cluster.nodes.forEach(TestNode::stop);
    cluster.nodes.get(0).start();
    cluster.nodes.get(1).start();

    awaitCondition()
        .during(Duration.ofSeconds(2))
        .until(() -> isEveryGroupWaitingFor(cluster.getStatus(), lostId));
    assertThat(ClusterHealth.describeRemedy(cluster.getStatus(), lostId))
        .startsWith("Start node %016x".formatted(lostId));
    callWithRetries(() -> client.removeLostNode(lostId));
    cluster.waitUntilHealthy(2);
    cluster.writeKeys();

    lost.start();
    awaitCondition()
        .until(() -> lost.node.getNodeStatus().getProblem().equals("removed from the cluster"));
    assertThat(lost.dataDirectory.resolve("groups/0")).exists();
    lost.stop();
    lost.deleteData();
    lost.start();
    cluster.waitUntilHealthy(3);
    cluster.nodes.getFirst().stop();
    cluster.assertKeysArePresent();
  }

  @Test
  void runningVoterWithoutDataNamesTheCommandThatUnblocksItsGroups() throws IOException {
    // Only a node that does not know that it has had the state never answers a candidate.
    cluster.startCluster(2);
    TestNode empty = cluster.addNode();
    cluster.waitUntilHealthy(3);
    long emptyId = empty.node.getNodeId();
    cluster.nodes.forEach(TestNode::stop);
    try (DataDirectory data = DataDirectory.open(empty.dataDirectory)) {
      data.saveNodeFile(data.loadNodeFile().toBuilder().clearHeldGroupIds().build());
    }
    MoreFiles.deleteRecursively(empty.dataDirectory.resolve("wal"));
    MoreFiles.deleteRecursively(empty.dataDirectory.resolve("groups"));
    cluster.startNodes();

    awaitCondition().until(() -> isEveryGroupWaitingFor(cluster.getStatus(), emptyId));
    assertThat(empty.node.getNodeStatus().getProblem())
        .contains(
            "has no data",
            "stop this node and run `pinlog cluster remove %016x --lost`".formatted(emptyId));
    assertThat(ClusterHealth.describeRemedy(cluster.getStatus(), emptyId))
        .endsWith("Stop it, and run `pinlog cluster remove %016x --lost`.".formatted(emptyId));
    assertThatThrownBy(() -> Futures.await(empty.createClient().removeLostNode(emptyId)))
        .hasMessageContaining("stop the node");

    empty.stop();
    callWithRetries(() -> cluster.nodes.getFirst().createClient().removeLostNode(emptyId));
    cluster.waitUntilHealthy(2);
    cluster.assertKeysArePresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal", "wal,groups"})
  void voterThatHasLostItsLogCountsOnlyAfterItHasCaughtUp(String lostDirectories)
      throws IOException {
    cluster.startCluster(3);
    TestNode damaged = cluster.nodes.get(0);
    TestNode intact = cluster.nodes.get(1);
    long intactId = intact.node.getNodeId();
    ChecksummedFile nodeFile =
        new ChecksummedFile(DiskDirectory.open(damaged.dataDirectory), "node", 1);
    awaitCondition()
        .until(() -> NodeFile.parseFrom(nodeFile.loadContent()).getHeldGroupIdsCount() == 3);
    cluster.nodes.getLast().stop();
    cluster.writeKeys();
    cluster.nodes.forEach(TestNode::stop);
    for (String name : lostDirectories.split(",", -1)) {
      MoreFiles.deleteRecursively(damaged.dataDirectory.resolve(name));
    }
    // The first start creates the log again.
    damaged.start();
    cluster.nodes.getLast().start();
    awaitCondition().until(() -> isEveryGroupWaitingFor(cluster.getStatus(), intactId));
    damaged.stop();
    damaged.start();

    awaitCondition().until(() -> isEveryGroupWaitingFor(cluster.getStatus(), intactId));
    assertThatThrownBy(
            () -> callWithRetries(() -> damaged.createClient().declareLostNode(intactId)))
        .hasMessageContainingAll("has lost log entries", "--accept-data-loss");
    assertThat(ClusterHealth.describeRemedy(cluster.getStatus(), intactId))
        .contains("only copy")
        .doesNotContain("--lost");

    intact.start();
    cluster.waitUntilHealthy(3);
    cluster.assertKeysArePresent();
    awaitCondition()
        .until(() -> NodeFile.parseFrom(nodeFile.loadContent()).getDamagedGroupIdsCount() == 0);
  }

  @Test
  void startThatEndsAfterTheRepairOfTheLogHasRecordedTheDamage() throws IOException {
    cluster.startCluster(3);
    TestNode damaged = cluster.nodes.getFirst();
    ChecksummedFile nodeFile =
        new ChecksummedFile(DiskDirectory.open(damaged.dataDirectory), "node", 1);
    awaitCondition()
        .until(() -> NodeFile.parseFrom(nodeFile.loadContent()).getHeldGroupIdsCount() == 3);
    cluster.nodes.forEach(TestNode::stop);
    Path segment = damaged.dataDirectory.resolve("wal/0000000000000001.wal");
    byte[] content = Files.readAllBytes(segment);
    content[500] ^= 1;
    Files.write(segment, content);
    // The node lists this directory after it has opened the log, and before it opens a replica.
    Files.createFile(damaged.dataDirectory.resolve("staging"));

    assertThatThrownBy(damaged::start).hasMessageContaining("staging");

    assertThat(NodeFile.parseFrom(nodeFile.loadContent()).getDamagedGroupIdsCount()).isEqualTo(3);
  }

  @Test
  void declaredNodeIsRemovedWithoutAnotherRequest() throws IOException {
    cluster.startCluster(3);
    long lostId = cluster.nodes.getLast().node.getNodeId();
    cluster.nodes.getLast().stop();

    assertThat(cluster.getStatus().getMissingReplicaCount()).isZero();

    callWithRetries(() -> cluster.nodes.getFirst().createClient().declareLostNode(lostId));

    cluster.waitUntilHealthy(2);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.getMissingReplicaCount()).isEqualTo(status.getGroupsCount());
    cluster.assertKeysArePresent();
  }

  @Test
  void declarationThatLeavesNoMajorityIsRefused() throws IOException {
    cluster.startCluster(2);
    long nodeId = cluster.nodes.getLast().node.getNodeId();
    cluster.nodes.getLast().stop();

    assertThatThrownBy(
            () -> Futures.await(cluster.nodes.getFirst().createClient().removeLostNode(nodeId)))
        .hasMessageContaining(
            "expected a majority of the 2 replicas of group 0 to remain, found 1");

    cluster.startNodes();
    cluster.assertKeysArePresent();
  }

  @Test
  void voterWhoseDiskWasReplacedDoesNotCountTowardsTheMajority() throws IOException {
    cluster.startCluster(3);
    ClusterClient client = cluster.nodes.getFirst().createClient();
    TestNode stopped = cluster.nodes.get(1);
    long stoppedId = stopped.node.getNodeId();
    TestNode replaced = cluster.nodes.getLast();
    long formerId = replaced.node.getNodeId();
    cluster.nodes.forEach(TestNode::stop);
    replaced.deleteData();
    cluster.nodes.getFirst().start();
    replaced.start();

    assertThatThrownBy(() -> Futures.await(client.removeLostNode(stoppedId)))
        .hasMessageContaining("to remain, found 1");

    stopped.start();
    callWithRetries(() -> client.removeLostNode(formerId));
    cluster.waitUntilHealthy(3);
    cluster.assertKeysArePresent();
  }

  @Test
  void nodeThatWasDeclaredLostByMistakeRestoresTheMajority() throws IOException {
    cluster.startCluster(3);
    TestNode wiped = cluster.nodes.get(1);
    TestNode declared = cluster.nodes.get(2);
    long formerId = wiped.node.getNodeId();
    long declaredId = declared.node.getNodeId();
    cluster.nodes.forEach(TestNode::stop);
    wiped.deleteData();
    cluster.nodes.getFirst().start();
    ClusterClient client = cluster.nodes.getFirst().createClient();
    assertThatThrownBy(() -> Futures.await(client.declareLostNode(declaredId)))
        .hasMessageContainingAll("is down", "--accept-data-loss");
    callWithRetries(() -> client.declareLostNode(declaredId, /* acceptsDataLoss= */ true));
    wiped.start();
    assertThatThrownBy(() -> Futures.await(client.declareLostNode(formerId)))
        .hasMessageContaining("if it has its data, start it");

    declared.start();
    callWithRetries(() -> client.removeLostNode(formerId));

    cluster.assertKeysArePresent();
    awaitCondition()
        .until(() -> declared.node.getNodeStatus().getProblem().equals("removed from the cluster"));
    declared.stop();
    cluster.waitUntilHealthy(2);
    cluster.assertKeysArePresent();
  }

  @Test
  void removedNodeReplicatesUntilEveryGroupHasReplacedIt(@TempDir Path nodeDirectory)
      throws IOException {
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setClusterId("0123456789abcdef")
            .setVersion(1)
            .setFeatureLevel(FeatureLevels.FOURTH_LEVEL)
            .addRemovedNodeIds(3);
    map.addRemovedNodesBuilder().setNodeId(3).setAddress("db3:7400");
    map.addGroupsBuilder()
        .setGroupId(1)
        .addAllReplicaNodeIds(List.of(1L, 2L))
        .addRetiringNodeIds(3);
    Path path = nodeDirectory.resolve("node");
    try (DataDirectory data = DataDirectory.open(path)) {
      Membership membership =
          new Membership(data, new ClusterNodeConfig(path, "db1:7400", List.of(), "", _ -> {}));
      membership.adoptMap(map.build());
      assertThat(membership.isBanned(3)).isFalse();
      assertThat(membership.findPeerAddress(3)).contains("db3:7400");

      map.getGroupsBuilder(0).clearRetiringNodeIds();
      membership.adoptMap(map.setVersion(2).build());
      assertThat(membership.isBanned(3)).isTrue();
      assertThat(membership.findPeerAddress(3)).isEmpty();
    }
  }

  @Test
  void concurrentDeclarationsDoNotTakeAMajority() throws IOException {
    cluster.startCluster(5);
    List<Long> voterIds = cluster.getStatus().getGroups(0).getGroup().getReplicaNodeIdsList();
    List<Long> stoppedIds = voterIds.subList(0, 2);
    cluster.nodes.stream()
        .filter(node -> stoppedIds.contains(node.node.getNodeId()))
        .forEach(TestNode::stop);
    List<TestNode> survivors = cluster.nodes.stream().filter(node -> node.node != null).toList();

    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      ClusterRequest request =
          ClusterRequest.newBuilder()
              .setDeclareLost(stoppedIds.get(i))
              .setAcceptsDataLoss(true)
              .build();
      responses.add(survivors.get(i).node.handleRequest(request));
    }

    assertThat(Futures.await(Futures.collectResults(responses)))
        .anyMatch(response -> response.getFailure().getMessage().contains("to remain, found 1"));
  }

  @Test
  void nodeKeepsItsReplicasAtANewAddress() throws IOException {
    cluster.startCluster(3);
    TestNode original = cluster.nodes.getLast();
    long nodeId = original.node.getNodeId();
    original.stop();
    cluster.createNodes(1);
    TestNode moved = cluster.nodes.getLast();
    Files.move(original.dataDirectory, moved.dataDirectory);

    moved.start();

    cluster.waitUntilHealthy(3);
    assertThat(moved.node.getClusterMap().getGroupsList())
        .allMatch(
            group ->
                group.getPlacementVersion() == 1 && group.getReplicaNodeIdsList().contains(nodeId));
  }

  @Test
  void nodeThatAdvertisesARunningNodesAddressDoesNotReplaceIt() throws IOException {
    cluster.startCluster(3);
    TestNode running = cluster.nodes.getLast();
    ClusterNodeConfig config =
        new ClusterNodeConfig(
            directory.resolve("misconfigured"),
            running.address,
            running.seedAddresses,
            "",
            _ -> {});

    try (ClusterNode misconfigured = ClusterNode.open(config)) {
      awaitCondition()
          .during(Duration.ofSeconds(2))
          .until(() -> misconfigured.getNodeStatus().getProblem().contains("to admit this node"));
    }

    assertThat(cluster.getStatus().getMapVersion()).isEqualTo(1);
  }

  private static boolean isEveryGroupWaitingFor(ClusterStatus status, long nodeId) {
    return status.getGroupsList().stream()
        .allMatch(
            group ->
                !group.getAvailable() && group.getAwaitedNodeIdsList().equals(List.of(nodeId)));
  }
}
