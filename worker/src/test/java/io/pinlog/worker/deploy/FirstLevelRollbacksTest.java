package io.pinlog.worker.deploy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstLevelRollbacksTest {
  @Test
  void refusesOnlyARestoredVersionBesideARunningNodeOfTheFirstLevel() {
    checkChange(VersionChangeKind.VERSION_REVERTED, /* reachable= */ true, 1);
    checkChange(VersionChangeKind.VERSION_RESTORED, /* reachable= */ true, 2);
    checkChange(VersionChangeKind.VERSION_RESTORED, /* reachable= */ false, 0);

    assertThatThrownBy(
            () -> checkChange(VersionChangeKind.VERSION_RESTORED, /* reachable= */ true, 1))
        .hasMessageContaining("upgrade that node");
  }

  private static void checkChange(VersionChangeKind kind, boolean reachable, int maxFeatureLevel) {
    NodeStatus.Builder node = NodeStatus.newBuilder().setReachable(reachable);
    node.getBuildBuilder().setMaxFeatureLevel(maxFeatureLevel);
    FirstLevelRollbacks.checkChanges(
        List.of(VersionChange.newBuilder().setKind(kind).build()), () -> List.of(node.build()));
  }
}
