package io.pinlog.testsupport.faults;

import io.pinlog.api.Splits;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import java.time.Duration;
import java.util.List;

/** Splits a partition. The cluster is healthy again once the split is complete. */
final class SplitFaults {
  /** About the time from a request to the completion of an undisturbed split. */
  private static final int MAX_KILL_DELAY_MS = 700;

  private SplitFaults() {}

  static Injection splitPartition(FaultContext context) {
    ClusterClient cluster = new ClusterClient(context.client());
    for (GroupInfo partition : Futures.await(cluster.listPartitions())) {
      if (partition.getSlots().equals(context.target().slots())
          && Splits.isDivisible(partition.getSlots())) {
        Futures.await(cluster.splitPartition(partition));
        return new Injection(List.of(), "group " + partition.getGroupId());
      }
    }
    return new Injection(List.of(), "skipped");
  }

  static Injection killDuringSplit(FaultContext context) {
    String details = splitPartition(context).details();
    Polling.sleepFor(Duration.ofMillis(context.random().nextInt(MAX_KILL_DELAY_MS)));
    return new Injection(context.failLeader(LocalNode::kill).failedNodes(), details);
  }
}
