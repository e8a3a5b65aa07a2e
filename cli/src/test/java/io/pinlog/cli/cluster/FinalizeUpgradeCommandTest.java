package io.pinlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StandbyReport;
import org.junit.jupiter.api.Test;

final class FinalizeUpgradeCommandTest {
  @Test
  void projectionsOfAStandbyOrAFencedPrimaryAreNotAwaited() {
    assertThat(runsProjections(ReplicaReport.newBuilder())).isTrue();
    assertThat(runsProjections(ReplicaReport.newBuilder().setFencedBy("standby"))).isFalse();
    assertThat(runsProjections(ReplicaReport.newBuilder().setStandby(StandbyReport.newBuilder())))
        .isFalse();
  }

  private static boolean runsProjections(ReplicaReport.Builder partition) {
    NodeStatus.Builder node =
        NodeStatus.newBuilder().addReplicas(ReplicaReport.newBuilder()).addReplicas(partition);
    return FinalizeUpgradeCommand.runsProjections(
        ClusterStatus.newBuilder().addNodes(node).build());
  }
}
