package io.pinlog.systemtests.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testsupport.faults.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** P6: an owner that only its clients can reach does not keep their requests. */
class IsolatedOwnerTest {
  /** Below the 30 s after which the worker's own append would time out. */
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  @AutoClose static final ProxyNetwork NETWORK = new ProxyNetwork();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setAdvertisedAddressMapper(NETWORK::addProxy));

  @Test
  void pendingSignalReachesTheNewOwnerBeforeThePartitionHeals(@TempDir Path directory)
      throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    AccountClient accounts = new AccountClient(CLUSTER.getClient());
    accounts.deployVersion(1, directory);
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
