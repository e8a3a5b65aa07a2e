package io.pinlog.systemtests.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.Addresses;
import io.pinlog.client.WorkflowClient;
import io.pinlog.client.internal.routing.Call;
import io.pinlog.client.internal.routing.ClientEnvironment;
import io.pinlog.client.internal.routing.Router;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testsupport.faults.ProxyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Requests do not wait for an owner that only its clients, or only its peers, can reach (P6), and
 * get no outdated answer from it.
 */
class IsolatedOwnerTest {
  /** Below the 30 s after which the worker's own append would time out. */
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  @AutoClose static final ProxyNetwork NETWORK = new ProxyNetwork();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setAdvertisedAddressMapper(NETWORK::addProxy));

  @BeforeEach
  void deployAccounts(@TempDir Path directory) throws IOException {
    NETWORK.healPartitions();
    CLUSTER.getCluster().waitUntilHealthy();
    new AccountClient(CLUSTER.getClient()).deployVersion(1, directory);
  }

  @Test
  void anotherNodeRelaysTheSignalsOfAClientThatCannotReachTheOwner() throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    AccountClient accounts = new AccountClient(CLUSTER.getClient());
    accounts.sendDeposit("account/b", 1);
    String ownerAddress = accounts.getLeader(cluster, "account/b").getAddress();
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (ServerSocket silentPort = new ServerSocket(0, 64, InetAddress.getLoopbackAddress())) {
      String silentAddress = "127.0.0.1:" + silentPort.getLocalPort();
      Router router =
          new Router(
              cluster.getNodes().stream().map(LocalNode::getAddress).toList(),
              loops,
              TIMEOUT,
              ClientEnvironment.createForNetwork(
                  address ->
                      Addresses.createChannelBuilder(
                          address.equals(ownerAddress) ? silentAddress : address)));
      WorkflowClient workflows =
          new WorkflowClient(
              request -> {
                Call call = router.createCall(request, TIMEOUT);
                router.routeCall(call);
                return call.future;
              });
      Payload deposit =
          Payload.newBuilder()
              .setType("Deposit")
              .setSchemaVersion(1)
              .setData(ByteString.copyFromUtf8("{\"amount\":10}"))
              .build();

      assertThat(workflows.sendSignal("account/b", "relayed", deposit)).succeedsWithin(TIMEOUT);
      assertThat(accounts.getBalance("account/b")).isEqualTo(11);
      router.closeConnections();
    } finally {
      var _ = loops.shutdownGracefully();
    }
  }

  @Test
  void pendingSignalReachesTheNewOwnerBeforeThePartitionHeals() {
    LocalCluster cluster = CLUSTER.getCluster();
    AccountClient accounts = new AccountClient(CLUSTER.getClient());
    accounts.sendDeposit("account/a", 1);
    cluster.waitUntilHealthy();
    isolateFromPeers(accounts.getLeader(cluster, "account/a"));

    assertThat(accounts.startSignal("account/a", "pending", "Deposit", "{'amount':10}"))
        .succeedsWithin(TIMEOUT);
    assertThat(accounts.getBalance("account/a")).isEqualTo(11);
  }

  /** The owner still leads when the query arrives, and cannot know whether it has a successor. */
  @Test
  void isolatedOwnerAnswersNoQueryFromItsCache() {
    AccountClient accounts = new AccountClient(CLUSTER.getClient());
    LocalNode owner = cacheStateOnOwner(accounts, "account/c");

    isolateFromPeers(owner);

    assertThat(queryNode(owner, "account/c")).failsWithin(TIMEOUT.multipliedBy(2));
  }

  @Test
  void pausedFormerOwnerAnswersNoQueryWithAnOldState() {
    AccountClient accounts = new AccountClient(CLUSTER.getClient());
    LocalNode owner = cacheStateOnOwner(accounts, "account/d");
    CompletableFuture<GetWorkflowResponse> query;

    owner.pause();
    try {
      isolateFromPeers(owner);
      accounts.sendDeposit("account/d", 10);
      query = queryNode(owner, "account/d");
    } finally {
      owner.resume();
    }

    assertThat(query).failsWithin(TIMEOUT.multipliedBy(2));
    assertThat(accounts.getBalance("account/d")).isEqualTo(11);
  }

  /** Returns the owner, once it has answered a query for the stream. */
  private static LocalNode cacheStateOnOwner(AccountClient accounts, String streamId) {
    accounts.sendDeposit(streamId, 1);
    CLUSTER.getCluster().waitUntilHealthy();
    LocalNode owner = accounts.getLeader(CLUSTER.getCluster(), streamId);
    assertThat(queryNode(owner, streamId)).succeedsWithin(TIMEOUT);
    return owner;
  }

  /** Follows no redirect. */
  private static CompletableFuture<GetWorkflowResponse> queryNode(LocalNode node, String streamId) {
    return new WorkflowClient(
            request -> CLUSTER.getClient().executeOnNode(node.getAddress(), request, TIMEOUT))
        .getWorkflow(streamId);
  }

  private static void isolateFromPeers(LocalNode node) {
    List<LocalNode> nodes = CLUSTER.getCluster().getNodes();
    for (int index = 0; index < nodes.size(); index++) {
      NETWORK.blockBothDirections(nodes.indexOf(node), index);
    }
  }
}
