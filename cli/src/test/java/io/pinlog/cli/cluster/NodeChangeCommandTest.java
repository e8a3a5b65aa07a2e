package io.pinlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class NodeChangeCommandTest {
  @Test
  void aFetchIsAwaitedUnlessOnlyUnreachableNodesMayHaveTheJar() {
    assertThat(describeFetch()).contains("node new to fetch releases");
    assertThat(describeFetch("dead", "running")).contains("node new to fetch releases");
    assertThat(describeFetch("dead")).isEmpty();
  }

  private static Optional<String> describeFetch(String... awaitedSources) {
    return NodeChangeCommand.describePendingFetch(
        ClusterStatus.newBuilder()
            .addNodes(createStatus("dead"))
            .addNodes(createStatus("running").setReachable(true))
            .addNodes(
                createStatus("new")
                    .setReachable(true)
                    .setFetchingReleases(true)
                    .addAllAwaitedReleaseSources(List.of(awaitedSources)))
            .build());
  }

  private static NodeStatus.Builder createStatus(String address) {
    return NodeStatus.newBuilder().setNode(NodeInfo.newBuilder().setAddress(address));
  }
}
