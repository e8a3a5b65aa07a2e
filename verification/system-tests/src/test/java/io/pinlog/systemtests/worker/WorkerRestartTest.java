package io.pinlog.systemtests.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.client.Futures;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Recovery from logic that the worker cannot interrupt. */
class WorkerRestartTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setNodeCount(1).addNodeArguments("--step-timeout-ms", "6000"));

  @Test
  void endlessRegularExpressionFailsItsSignalAndTheWorkerRestarts(@TempDir Path directory)
      throws Exception {
    AccountClient accounts = new AccountClient(CLUSTER.getClient());
    accounts.deployVersion(1, directory);
    accounts.sendDeposit("account/a", 1);
    ProcessHandle worker = CLUSTER.getCluster().getNode(0).findWorkerProcess().orElseThrow();

    assertThatThrownBy(
            () ->
                Futures.await(
                    accounts.startSignal("account/a", "r", "Fail", "{'mode':'backtrack'}")))
        .hasMessageContaining("within 6000 ms");
    assertThat(accounts.sendDeposit("account/a", 1).getPosition()).isEqualTo(1);

    worker.onExit().get(2, TimeUnit.MINUTES);
    CLUSTER.getCluster().waitUntilHealthy();
    assertThat(accounts.sendDeposit("account/a", 1).getPosition()).isEqualTo(2);
  }
}
