package io.pinlog.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MapRelayTest {
  @Test
  void followerRelaysTheRequestOfANodeThatCannotReachTheLeader(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(3);

      // An attempt can also fail because of an election.
      TestCluster.awaitCondition()
          .untilAsserted(
              () -> assertThat(readMapAfterARefusedConnection(cluster).hasFailure()).isFalse());
    }
  }

  private static Response readMapAfterARefusedConnection(TestCluster cluster) {
    TestNode follower =
        cluster.nodes.stream()
            .filter(node -> !node.node.findGroup(0).isLeader())
            .findFirst()
            .orElseThrow();
    cluster.nodes.forEach(
        node -> node.refusesNextConnection.set(node.node.findGroup(0).isLeader()));
    return Futures.await(
        follower.node.handleRequest(
            ClusterRequest.newBuilder()
                .setUpdateMap(ClusterMapUpdate.getDefaultInstance())
                .build()));
  }
}
