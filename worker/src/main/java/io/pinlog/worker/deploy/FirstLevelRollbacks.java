package io.pinlog.worker.deploy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import java.util.List;
import java.util.function.Supplier;

/** Refuses the rollbacks that a node of release 0.1.0 can neither coordinate nor hand off. */
final class FirstLevelRollbacks {
  private FirstLevelRollbacks() {}

  /** A node that does not answer must not block a rollback. */
  static void checkChanges(List<VersionChange> changes, Supplier<List<NodeStatus>> nodes) {
    if (changes.stream()
        .noneMatch(change -> change.getKind() == VersionChangeKind.VERSION_RESTORED)) {
      return;
    }
    for (NodeStatus node : nodes.get()) {
      if (node.getReachable()
          && node.getBuild().getMaxFeatureLevel() < FeatureLevels.SECOND_LEVEL) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "The rollback of a finalized takeover: expected every node to support feature level 2, found %s at %s; upgrade that node, or return the others to its build"
                .formatted(
                    FeatureLevels.describeBuild(node.getBuild()), node.getNode().getAddress()));
      }
    }
  }
}
