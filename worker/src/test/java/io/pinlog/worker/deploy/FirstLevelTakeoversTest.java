package io.pinlog.worker.deploy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstLevelTakeoversTest {
  @Test
  void refusesOnlyATakeoverBesideANodeOfTheFirstLevel() {
    checkChange(VersionChangeKind.VERSION_ADDED, 1);
    checkChange(VersionChangeKind.VERSION_TAKEN_OVER, 2);

    assertThatThrownBy(() -> checkChange(VersionChangeKind.VERSION_TAKEN_OVER, 1))
        .hasMessageContaining("upgrade or start that node");
  }

  private static void checkChange(VersionChangeKind kind, int maxFeatureLevel) {
    NodeStatus.Builder node = NodeStatus.newBuilder().setReachable(true);
    node.getBuildBuilder().setMaxFeatureLevel(maxFeatureLevel);
    FirstLevelTakeovers.checkChanges(
        List.of(VersionChange.newBuilder().setKind(kind).build()), () -> List.of(node.build()));
  }
}
