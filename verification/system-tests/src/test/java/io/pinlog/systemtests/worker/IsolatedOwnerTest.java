package io.pinlog.systemtests.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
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
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** P6: requests do not wait for an owner that only its clients, or only its peers, can reach. */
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
    int ownerIndex = cluster.getNodes().indexOf(accounts.getLeader(cluster, "account/a"));
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      NETWORK.blockBothDirections(ownerIndex, index);
    }

    assertThat(accounts.startSignal("account/a", "pending", "Deposit", "{'amount':10}"))
        .succeedsWithin(TIMEOUT);
    assertThat(accounts.getBalance("account/a")).isEqualTo(11);
  }
}
