package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Examples.getReleaseJar;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FanOuts;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Rollout;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.VersionCounts;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.cluster.AuditedLoad;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With more than 16 partitions, deploys and counts reach most of them through relays. */
final class FanOutTest {
  private static final int PARTITION_COUNT = 32;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setPartitionCount(PARTITION_COUNT));

  private final RequestExecutor executor = CLUSTER.getClient().withTimeout(Duration.ofMinutes(2));

  @Test
  void takeoverAndCountsCoverEveryPartitionWhileARelayIsPaused() {
    AuditedLoad.deployCounter(CLUSTER.getClient());
    try (AuditedLoad load = new AuditedLoad(CLUSTER.getClient(), "load")) {
      LocalNode relay = CLUSTER.getCluster().findLeader(1).orElseThrow();
      relay.pause();
      try {
        Rollout rollout =
            await(
                new DeployClient(CLUSTER.getClient()).deployTakeover(getReleaseJar("counter-v2")));
        assertThat(rollout.getPreparation().getStreamCount()).isEqualTo(200);
        assertThat(await(VersionCounts.fetchCounts(executor)).getCount("counter", 1).getOpenCount())
            .isEqualTo(200);
      } finally {
        relay.resume();
      }
      load.assertNoViolations();
    }
  }

  /** A caller whose link to a leader is cut selects its relay from this address. */
  @Test
  void followerNamesTheLeaderWhenItRefusesAWorkerRequest() {
    Request.Builder request = Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID);
    request.getDeployBuilder().setListApplications(Empty.getDefaultInstance());

    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              String leader =
                  CLUSTER
                      .getCluster()
                      .findLeader(Protocol.METADATA_GROUP_ID)
                      .orElseThrow()
                      .getAddress();
              for (LocalNode node : CLUSTER.getCluster().getNodes()) {
                if (!node.getAddress().equals(leader)) {
                  Throwable error =
                      CLUSTER
                          .getClient()
                          .executeOnNode(node.getAddress(), request.build())
                          .handle((_, thrown) -> thrown)
                          .join();
                  assertThat(error).isNotNull();
                  assertThat(PinlogException.from(error).getFailure().getLeaderAddress())
                      .isEqualTo(leader);
                }
              }
            });
  }

  @Test
  void twoLevelsOfRelaysKeepTheOrderAndIsolateAFailure() {
    List<GroupInfo> partitions = await(new ClusterClient(executor).listPartitions());
    List<GroupInfo> targets =
        IntStream.range(0, 1_000)
            .mapToObj(index -> partitions.get(index % PARTITION_COUNT))
            .toList();
    Request.Builder query = Request.newBuilder();
    query.getStoreQueryBuilder().setGetPartitionState(Empty.getDefaultInstance());
    FanOutRequest.Builder fanOut = FanOuts.createForGroups(query, targets);
    int failingIndex = 63;
    fanOut.setVariants(failingIndex, Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID));

    List<CompletableFuture<Response>> results = executor.executeAll(fanOut.build());

    assertThatThrownBy(() -> await(results.get(failingIndex)))
        .hasMessageContaining("metadata group");
    for (int index = 0; index < targets.size(); index++) {
      if (index != failingIndex) {
        assertThat(await(results.get(index)).getStore().getPartitionState().getSlots())
            .isEqualTo(targets.get(index).getSlots());
      }
    }
  }
}
