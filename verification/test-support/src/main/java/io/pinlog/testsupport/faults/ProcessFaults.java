package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.local.cluster.Polling.waitUntil;
import static io.pinlog.testsupport.faults.FaultContext.MIN_FAULT_MS;
import static io.pinlog.testsupport.faults.FaultContext.RECOVERY_TIMEOUT;

import com.google.common.collect.Sets;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Processes;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** Kills, pauses and starts processes. */
final class ProcessFaults {
  private ProcessFaults() {}

  static void killStore(LocalNode node) {
    node.findStoreProcess().ifPresent(ProcessFaults::killProcess);
  }

  static void killWorker(LocalNode node) {
    killProcess(getWorker(node));
  }

  static void pauseStore(LocalNode node) {
    Processes.sendSignal(node.findStoreProcess().orElseThrow(), "STOP");
  }

  static void pauseWorker(LocalNode node) {
    Processes.sendSignal(getWorker(node), "STOP");
  }

  static Injection killMetadataMajority(FaultContext context) {
    Placement placement = context.placement();
    Placement.Group metadata = placement.metadataGroup();
    List<Integer> killedNodes =
        Sets.combinations(new TreeSet<>(metadata.replicas()), metadata.getMajorityCount()).stream()
            .min(Comparator.comparingInt(nodes -> placement.listSlotsWithoutQuorum(nodes).size()))
            .map(List::copyOf)
            .orElseThrow();
    killNodes(context.cluster(), killedNodes);
    sleepFor(Duration.ofMillis(MIN_FAULT_MS));
    Optional<Integer> survivingLeader =
        placement.partitions().stream()
            .filter(group -> group.hasQuorumWithout(killedNodes))
            .map(Placement.Group::leader)
            .filter(leader -> !killedNodes.contains(leader))
            .findFirst();
    survivingLeader.ifPresent(leader -> killWorker(context.cluster().getNode(leader)));
    return new Injection(
        killedNodes,
        survivingLeader
            .map(leader -> "and the worker of " + context.formatNode(leader))
            .orElse(""));
  }

  /** Signals every process before waiting for any. */
  static void killNodes(LocalCluster cluster, List<Integer> nodeIndexes) {
    List<ProcessHandle> processes =
        nodeIndexes.stream()
            .flatMap(index -> cluster.getNode(index).listProcesses().stream())
            .toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(ProcessFaults::killProcess);
  }

  /** Returns when the node listens. */
  static void startNode(LocalNode node) {
    node.start();
    waitUntil(() -> node.isLive() || !node.isRunning(), RECOVERY_TIMEOUT);
    Placement.checkRunning(node);
  }

  private static void killProcess(ProcessHandle process) {
    process.destroyForcibly();
    Processes.awaitExit(process, RECOVERY_TIMEOUT);
  }

  private static ProcessHandle getWorker(LocalNode node) {
    return node.findWorkerProcess()
        .orElseThrow(
            () ->
                new IllegalStateException("Node " + node.getAddress() + " has no worker process"));
  }
}
