package io.pinlog.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shrinks a cluster through the CLI, under load. */
final class NodeRemovalTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setNodeCount(5).addNodeArguments("--in-process-worker"));

  @Test
  void appendsSurviveRemovingARunningNodeAndALostNode() {
    LocalCluster cluster = CLUSTER.getCluster();
    LocalNode retiredNode = cluster.getNode(0);
    LocalNode lostNode = cluster.getNode(1);
    assertThat(CLUSTER.runCommand("cluster", "init").requireSuccess().output())
        .contains("with 5 nodes and 16 partitions");
    AuditedLoad.deployCounter(CLUSTER.getClient());

    try (AuditedLoad load = new AuditedLoad(CLUSTER.getClient(), "removal")) {
      JsonNode drain =
          CLUSTER
              .runCommand("cluster", "drain", retiredNode.getAddress(), "--json")
              .requireSuccess()
              .parseJson();
      assertThat(drain.get("replicaCount").asInt()).isZero();
      CLUSTER.runCommand("cluster", "remove", drain.at("/nodeIds/0").asText()).requireSuccess();
      retiredNode.kill();
      cluster.waitUntilHealthy();
      CLUSTER.runCommand("cluster", "remove", retiredNode.getAddress()).requireSuccess();

      // After a restart of every node, the groups of the lost node have no quorum.
      cluster.getNodes().forEach(LocalNode::kill);
      cluster.getNodes().subList(2, 5).forEach(LocalNode::start);
      assertThat(cluster.getNodes().subList(2, 5))
          .allMatch(node -> Polling.waitUntil(node::isLive, Duration.ofMinutes(2)));
      assertRefused("Add --yes to confirm", "cluster", "remove", lostNode.getAddress(), "--lost");
      CLUSTER
          .runCommand("cluster", "remove", lostNode.getAddress(), "--lost", "--yes")
          .requireSuccess();
      cluster.waitUntilHealthy();

      load.assertNoViolations();
    }
    assertRefused("Add a node first", "cluster", "remove", cluster.getNode(2).getAddress());
    assertRefused("found \"node-9\"", "cluster", "drain", "node-9");
    JsonNode status =
        CLUSTER.runCommand("cluster", "status", "--json").requireSuccess().parseJson();
    assertThat(status.get("nodes"))
        .hasSize(3)
        .allMatch(
            node -> node.get("replicas").size() == 17 && !node.at("/node/draining").asBoolean());
  }

  private static void assertRefused(String expectedMessage, String... arguments) {
    CliProcess.Result result = CLUSTER.runCommand(arguments);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains(expectedMessage);
  }
}
