package io.pinlog.systemtests.cluster;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.client.ClusterClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(600)
class LargePartitionTest {
  private static final int MAX_PARTITION_BYTES = 4 << 20;

  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(
          options ->
              options
                  .setPartitionCount(1)
                  .addJavaOptions("-Dpinlog.split.maxBytes=" + MAX_PARTITION_BYTES));

  @Test
  void partitionSplitsUntilEachPartIsBelowTheLimit() {
    AuditedLoad.deployCounter(cluster.getClient());
    try (AuditedLoad load = new AuditedLoad(cluster.getClient(), "load")) {
      assertThat(countPartitions()).isOne();
      // With their overhead, these records are between two and three times the limit.
      load.writeRecords(16_000);
      load.assertNoViolations();
      Awaitility.await().atMost(Duration.ofMinutes(3)).until(() -> countPartitions() >= 4);

      cluster.getCluster().getNodes().forEach(LocalNode::kill);
      cluster.getCluster().getNodes().forEach(LocalNode::start);
      cluster.getCluster().waitUntilHealthy();
      load.assertNoViolations();
    }
    // A half that counted the runs that it shares in full would split again and again.
    Awaitility.await()
        .during(Duration.ofSeconds(10))
        .atMost(Duration.ofMinutes(1))
        .until(() -> countPartitions() == 4);
  }

  private int countPartitions() {
    return await(new ClusterClient(cluster.getClient()).listPartitions()).size();
  }
}
