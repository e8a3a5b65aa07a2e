package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.testsupport.faults.FaultContext.MIN_FAULT_MS;

import io.pinlog.local.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Kills nodes, and replaces or damages the data with which they restart. */
final class RestartFaults {
  private RestartFaults() {}

  static Injection wipeDisk(FaultContext context) throws IOException {
    context.getLeaderNode().kill();
    DiskFaults.wipeDirectory(context.getLeaderNode());
    return Injection.ofNode(context.getLeaderIndex());
  }

  static Injection killDuringRepair(FaultContext context) throws IOException {
    wipeDisk(context);
    ProcessFaults.startNode(context.getLeaderNode());
    context.sleepBetweenSteps();
    return context.failLeader(LocalNode::kill);
  }

  static Injection restoreDisk(FaultContext context) throws IOException {
    LocalNode node = context.getLeaderNode();
    ensureOldCopy(node);
    node.kill();
    DiskFaults.restoreCopy(node);
    return Injection.ofNode(context.getLeaderIndex());
  }

  static Injection corruptDisk(FaultContext context) throws IOException {
    LocalNode node = context.getLeaderNode();
    node.kill();
    return new Injection(
        List.of(context.getLeaderIndex()), DiskFaults.corruptFiles(node, context.random()));
  }

  /** Leaves a running majority that lacks acknowledged writes, and so must not elect a leader. */
  static Injection restoreWithLaggingPeers(FaultContext context) throws IOException {
    Placement.Group target = context.target();
    LocalNode restoredNode = context.getLeaderNode();
    List<Integer> followers = target.listFollowers();
    List<Integer> laggingNodes = followers.subList(0, followers.size() / 2);
    ensureOldCopy(restoredNode);
    laggingNodes.forEach(node -> NetworkFaults.isolateFromPeers(context, node));
    sleepFor(Duration.ofMillis(MIN_FAULT_MS));
    List<Integer> killedNodes =
        target.replicas().stream().filter(node -> !laggingNodes.contains(node)).toList();
    ProcessFaults.killNodes(context.cluster(), killedNodes);
    DiskFaults.restoreCopy(restoredNode);
    List<Integer> missingGroupIds =
        context.placement().listGroups().stream()
            .filter(group -> group.replicas().contains(target.leader()))
            .filter(group -> !group.hasQuorumWithout(killedNodes))
            .map(Placement.Group::id)
            .filter(groupId -> !DiskFaults.hasGroup(restoredNode, groupId))
            .toList();
    context.network().resetConnections();
    context.network().healPartitions();
    ProcessFaults.startNode(restoredNode);
    return new Injection(
        target.replicas(), "restored " + context.formatNode(target.leader()), missingGroupIds);
  }

  static Injection powerOff(FaultContext context) throws IOException {
    ProcessFaults.killNodes(context.cluster(), context.listNodes());
    for (LocalNode stoppedNode : context.cluster().getNodes()) {
      DiskFaults.saveCopy(stoppedNode);
    }
    return new Injection(context.listNodes(), "");
  }

  static Injection powerOffWithCorruption(FaultContext context) throws IOException {
    ProcessFaults.killNodes(context.cluster(), context.listNodes());
    String damage = DiskFaults.corruptFiles(context.getLeaderNode(), context.random());
    return new Injection(
        context.listNodes(), context.formatNode(context.getLeaderIndex()) + ": " + damage);
  }

  /** Uses the copy from an earlier fault if there is one, because it is older. */
  private static void ensureOldCopy(LocalNode node) throws IOException {
    if (!DiskFaults.hasCopy(node)) {
      node.pause();
      DiskFaults.saveCopy(node);
      node.resume();
      sleepFor(Duration.ofMillis(MIN_FAULT_MS));
    }
  }
}
