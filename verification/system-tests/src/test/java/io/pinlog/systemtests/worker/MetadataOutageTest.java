package io.pinlog.systemtests.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Processes;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The metadata group is off the data path. */
class MetadataOutageTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(4).setPartitionCount(4));

  @Test
  void stepsTimersAndWorkerFailoverContinueWithoutTheMetadataGroup(@TempDir Path directory)
      throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    AccountClient accounts = new AccountClient(CLUSTER.getClient());
    accounts.deployVersion(1, directory);
    ClusterMap map = await(CLUSTER.getClient().getClusterMap());
    List<Long> killedIds =
        map.getGroups(Protocol.METADATA_GROUP_ID).getReplicaNodeIdsList().subList(0, 2);
    GroupInfo partition =
        map.getGroupsList().stream()
            .filter(group -> !group.getReplicaNodeIdsList().containsAll(killedIds))
            .findFirst()
            .orElseThrow();
    String streamId =
        IntStream.range(0, 1_000)
            .mapToObj(key -> "account/" + key)
            .filter(id -> Slots.containsSlot(partition.getSlots(), Slots.computeSlot(id)))
            .findFirst()
            .orElseThrow();
    accounts.sendDeposit(streamId, 1);

    List<String> killedAddresses =
        killedIds.stream().map(id -> ClusterMaps.requireNode(map, id).getAddress()).toList();
    cluster.getNodes().stream()
        .filter(node -> killedAddresses.contains(node.getAddress()))
        .forEach(LocalNode::kill);
    waitUntil(() -> cluster.findLeader(Protocol.METADATA_GROUP_ID).isEmpty());
    long epoch = accounts.sendDeposit(streamId, 10).getEpoch();

    // The next owner is then a new process, which has no release or deployment in memory.
    cluster.getNodes().stream()
        .flatMap(node -> node.findWorkerProcess().stream())
        .forEach(
            worker -> {
              worker.destroyForcibly();
              Processes.awaitExit(worker, Duration.ofSeconds(30));
            });
    assertThat(accounts.sendDeposit(streamId, 100).getEpoch()).isGreaterThan(epoch);
    accounts.sendSignal(streamId, "StartTimer", "{'name':'t','delayMs':100,'amount':1000}");

    waitUntil(() -> accounts.getBalance(streamId) == 1111);
    assertThat(cluster.findLeader(Protocol.METADATA_GROUP_ID)).isEmpty();
  }
}
