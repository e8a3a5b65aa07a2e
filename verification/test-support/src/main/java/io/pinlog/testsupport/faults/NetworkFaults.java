package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;

import java.time.Duration;
import java.util.List;

/** Partitions the network. */
final class NetworkFaults {
  private static final int FLAP_COUNT = 8;
  private static final Duration LONG_PARTITION_TIME = Duration.ofSeconds(12);

  private NetworkFaults() {}

  static Injection partitionNode(FaultContext context) {
    context.network().blockBothDirections(context.getLeaderIndex(), ProxyNetwork.CLIENTS);
    return partitionPeers(context);
  }

  static Injection partitionPeers(FaultContext context) {
    isolateFromPeers(context, context.getLeaderIndex());
    return Injection.ofNode(context.getLeaderIndex());
  }

  static Injection partitionPeersForLong(FaultContext context) {
    Injection injection = partitionPeers(context);
    sleepFor(LONG_PARTITION_TIME);
    return injection;
  }

  static Injection partitionInbound(FaultContext context) {
    int leader = context.getLeaderIndex();
    context.listNodes().forEach(peer -> context.network().blockTraffic(peer, leader));
    return Injection.ofNode(leader);
  }

  static Injection partitionOutbound(FaultContext context) {
    int leader = context.getLeaderIndex();
    context.listNodes().forEach(peer -> context.network().blockTraffic(leader, peer));
    return Injection.ofNode(leader);
  }

  static Injection partitionLink(FaultContext context) {
    int leader = context.getLeaderIndex();
    int follower = context.target().listFollowers().getFirst();
    context.network().blockBothDirections(leader, follower);
    return new Injection(List.of(leader), "from " + context.formatNode(follower));
  }

  static Injection flapPartitions(FaultContext context) {
    List<Integer> nodes = context.listNodes();
    for (int flap = 0; flap < FLAP_COUNT; flap++) {
      context.network().healPartitions();
      for (int source : nodes) {
        for (int destination : nodes) {
          if (context.random().nextInt(3) == 0) {
            context.network().blockTraffic(source, destination);
          }
        }
      }
      context.sleepBetweenSteps();
    }
    return new Injection(nodes, "");
  }

  static void isolateFromPeers(FaultContext context, int nodeIndex) {
    context.listNodes().forEach(peer -> context.network().blockBothDirections(nodeIndex, peer));
  }
}
