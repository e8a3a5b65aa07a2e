package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The healthy cluster and the partition at which one fault is aimed. Nodes are given by index. */
record FaultContext(
    LocalCluster cluster,
    ProxyNetwork network,
    PinlogClient client,
    Placement placement,
    Placement.Group target,
    SplittableRandom random) {
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** Above the promised 2 s, so that the repair cannot pass for a timely failover. */
  static final int MIN_FAULT_MS = 2_500;

  private static final int MAX_STEP_INTERVAL_MS = 1_500;

  List<Integer> listNodes() {
    return IntStream.range(0, cluster.getNodes().size()).boxed().toList();
  }

  int getLeaderIndex() {
    return target.leader();
  }

  LocalNode getLeaderNode() {
    return cluster.getNode(target.leader());
  }

  Injection failLeader(Consumer<LocalNode> fault) {
    fault.accept(getLeaderNode());
    return Injection.ofNode(target.leader());
  }

  /** Separates the steps of a compound fault. */
  void sleepBetweenSteps() {
    sleepFor(Duration.ofMillis(random.nextInt(MAX_STEP_INTERVAL_MS)));
  }

  String formatNode(int nodeIndex) {
    return cluster.getNode(nodeIndex).getDataDirectory().getFileName().toString();
  }
}
