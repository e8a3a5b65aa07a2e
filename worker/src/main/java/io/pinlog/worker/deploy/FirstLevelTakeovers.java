package io.pinlog.worker.deploy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import java.util.List;
import java.util.function.Supplier;

/**
 * Refuses the takeover by a ramping JAR while a node of release 0.1.0 may skip its checks. The
 * client refuses an explicit takeover, but cannot predict this one, which 0.1.0 never plans.
 */
final class FirstLevelTakeovers {
  private FirstLevelTakeovers() {}

  static void checkChanges(List<VersionChange> changes, Supplier<List<NodeStatus>> nodes) {
    if (changes.stream()
        .anyMatch(change -> change.getKind() == VersionChangeKind.VERSION_TAKEN_OVER)) {
      FeatureLevels.requireSecondLevelNodes(nodes.get(), "The takeover of a ramping version");
    }
  }
}
