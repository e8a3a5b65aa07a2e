package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A primary, and a standby that follows it through a directory. */
abstract class StandbyTestBase extends BackupTestBase {
  @RegisterExtension final ClusterExtension primary;
  @RegisterExtension final ClusterExtension standby;

  StandbyTestBase(int nodeCount) {
    this(options -> options.setNodeCount(nodeCount).setPartitionCount(2));
  }

  StandbyTestBase(Consumer<LocalClusterOptions> configurer) {
    primary = new ClusterExtension(configurer);
    standby = new ClusterExtension(configurer);
  }

  CliProcess startShipper() {
    return primary.startCommand(
        Map.of(), "backup", "create", getBackupDirectory().toString(), "--continuous");
  }

  void startFollowing() {
    Path cuts = getBackupDirectory().resolve("cuts");
    waitUntil(() -> Files.exists(cuts.resolve("000001.manifest")));
    standby
        .runCommand("cluster", "init", "--standby-of", getBackupDirectory().toString())
        .requireSuccess();
  }

  JsonNode promoteStandby() {
    return standby
        .runCommand("cluster", "promote", "--wait=0", "--json")
        .requireSuccess()
        .parseJson();
  }

  static Stream<ReplicaReport> listReplicas(ClusterExtension cluster) {
    return await(new ClusterClient(cluster.getClient()).getStatus()).getNodesList().stream()
        .flatMap(node -> node.getReplicasList().stream());
  }

  static void assertRefused(ClusterExtension cluster, String message) {
    RequestExecutor executor = cluster.getClient().withTimeout(Duration.ofSeconds(1));
    assertThatThrownBy(() -> await(new WorkflowClient(executor).getWorkflow("account/payer")))
        .hasMessageContaining(message);
    assertThatThrownBy(() -> await(new StoreClient(executor).acquireStream("ledger/1", "owner")))
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }
}
