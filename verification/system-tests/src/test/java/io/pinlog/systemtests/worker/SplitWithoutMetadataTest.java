package io.pinlog.systemtests.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class SplitWithoutMetadataTest {
  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(options -> options.setNodeCount(5).setPartitionCount(2));

  @Test
  void clientsAndWorkersUseAChildThatNoMapLists(@TempDir Path directory) throws IOException {
    cluster.runCommand("cluster", "configure", "--rebalancing", "false").requireSuccess();
    AccountClient accounts = new AccountClient(cluster.getClient());
    accounts.deployVersion(1, directory);
    ClusterClient administrator = new ClusterClient(cluster.getClient());
    StoreClient store = new StoreClient(cluster.getClient().withTimeout(Duration.ofMinutes(2)));
    ClusterMap map = await(administrator.getClusterMap());
    GroupInfo parent = await(administrator.listPartitions()).getLast();
    List<LocalNode> replicas = listNodes(map, parent);
    List<LocalNode> metadataMajority =
        new ArrayList<>(listNodes(map, map.getGroups(Protocol.METADATA_GROUP_ID)));
    metadataMajority.removeAll(replicas);
    assertThat(metadataMajority).hasSize(2);
    List<String> streamIds =
        IntStream.range(0, 40)
            .mapToObj(key -> "account/" + key)
            .filter(id -> Slots.containsSlot(parent.getSlots(), Slots.computeSlot(id)))
            .toList();

    // A split waits for every replica, so it starts only when this one is back.
    replicas.getLast().kill();
    streamIds.forEach(streamId -> accounts.sendDeposit(streamId, 1));
    Polling.sleepFor(Duration.ofSeconds(3));
    long requestVersion = await(administrator.splitPartition(parent)).getVersion();
    waitUntil(
        () ->
            await(administrator.getStatus()).getNodesList().stream()
                    .filter(node -> node.getMapVersion() >= requestVersion)
                    .count()
                == 4);
    metadataMajority.forEach(LocalNode::kill);
    replicas.getLast().start();
    waitUntil(
        () ->
            !await(store.getPartitionState(parent.getGroupId()))
                .getSlots()
                .equals(parent.getSlots()));

    streamIds.forEach(streamId -> accounts.sendDeposit(streamId, 10));
    replicas.forEach(LocalNode::kill);
    replicas.forEach(LocalNode::start);
    streamIds.forEach(
        streamId ->
            accounts.sendSignal(streamId, "StartTimer", "{'name':'t','delayMs':100,'amount':100}"));
    waitUntil(() -> streamIds.stream().allMatch(streamId -> accounts.getBalance(streamId) == 111));
    assertThat(
            store
                .scanStreams(ListStreamsRequest.newBuilder().setSlots(parent.getSlots()).build())
                .map(StreamHead::getStreamId))
        .containsExactlyInAnyOrderElementsOf(streamIds);
    assertThat(await(administrator.listPartitions())).hasSize(2);

    metadataMajority.forEach(LocalNode::start);
    cluster.getCluster().waitUntilHealthy();
    assertThat(await(administrator.listPartitions())).hasSize(3);
  }

  private List<LocalNode> listNodes(ClusterMap map, GroupInfo group) {
    return group.getReplicaNodeIdsList().stream()
        .map(nodeId -> ClusterMaps.requireNode(map, nodeId).getAddress())
        .flatMap(
            address ->
                cluster.getCluster().getNodes().stream()
                    .filter(node -> node.getAddress().equals(address)))
        .toList();
  }
}
