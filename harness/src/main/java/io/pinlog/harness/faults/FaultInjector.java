package io.pinlog.harness.faults;

import static io.pinlog.harness.cluster.Polling.sleepFor;
import static io.pinlog.harness.cluster.Polling.waitUntil;

import com.google.common.collect.Sets;
import io.pinlog.client.PinlogClient;
import io.pinlog.harness.cluster.LocalCluster;
import io.pinlog.harness.cluster.LocalNode;
import io.pinlog.harness.cluster.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects one fault at a time into a healthy local cluster, repairs it, and waits for recovery. The
 * seed fixes the kinds, the durations and the partition whose leader is the target. Methods block,
 * and one thread calls them.
 */
public final class FaultInjector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** Above the promised 2 s, so that the repair cannot pass for a timely failover. */
  private static final int MIN_FAULT_MS = 2_500;

  private static final int MAX_FAULT_MS = 3_500;

  /** Between the steps of a compound fault. */
  private static final int MAX_STEP_INTERVAL_MS = 1_500;

  private static final int FLAP_COUNT = 8;

  private final LocalCluster cluster;
  private final ProxyNetwork network;
  private final PinlogClient client;
  private final SplittableRandom scheduleRandom;
  private final List<Integer> allNodes;
  private final List<FaultRecord> faults = new CopyOnWriteArrayList<>();

  /** {@code failedNodes} do not count towards a quorum during the fault. */
  private record Injection(List<Integer> failedNodes, String details) {}

  /** {@code network} needs proxies only for the kinds that {@link FaultKind#needsProxies}. */
  public FaultInjector(LocalCluster cluster, ProxyNetwork network, long seed) {
    this.cluster = cluster;
    this.network = network;
    this.client = cluster.connectClient();
    this.scheduleRandom = new SplittableRandom(seed);
    this.allNodes = IntStream.range(0, cluster.getNodes().size()).boxed().toList();
  }

  /** Injects random permutations of {@code kinds}, so that each occurs before any repeats. */
  public void injectFaults(Collection<FaultKind> kinds, int faultCount) {
    List<FaultKind> remainingKinds = new ArrayList<>();
    for (int index = 0; index < faultCount; index++) {
      if (remainingKinds.isEmpty()) {
        remainingKinds.addAll(kinds);
        Collections.shuffle(remainingKinds, scheduleRandom);
      }
      injectFault(remainingKinds.removeLast());
      sleepFor(Duration.ofMillis(scheduleRandom.nextInt(200, 1_000)));
    }
  }

  /**
   * Returns when the cluster is healthy again.
   *
   * @throws IllegalStateException if a node exits by itself or the cluster does not recover
   */
  public void injectFault(FaultKind kind) {
    if (kind.needsProxies() && network.getProxyCount() != allNodes.size()) {
      throw new IllegalArgumentException(
          "Fault %s: expected %d proxies, found %d"
              .formatted(kind, allNodes.size(), network.getProxyCount()));
    }
    SplittableRandom random = scheduleRandom.split();
    Duration duration = Duration.ofMillis(random.nextInt(MIN_FAULT_MS, MAX_FAULT_MS));
    Placement placement = Placement.awaitHealthy(cluster, client, RECOVERY_TIMEOUT);
    Placement.Group target =
        placement.partitions().get(random.nextInt(placement.partitions().size()));
    LOG.info("Fault {}: {}, target {}", faults.size() + 1, kind, formatNode(target.leader()));
    long startNanos = System.nanoTime();
    Injection injection;
    try {
      injection = startFault(kind, placement, target, random);
      sleepFor(duration);
      // The repair starts every node, which would hide a crash that the fault caused elsewhere.
      for (int nodeIndex : allNodes) {
        if (!kind.killsStores() || !injection.failedNodes().contains(nodeIndex)) {
          Placement.checkRunning(cluster.getNode(nodeIndex));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      network.healPartitions();
      cluster.getNode(target.leader()).resume();
      cluster.getNodes().forEach(LocalNode::start);
    }
    String description =
        "%s %s %s"
            .formatted(
                kind,
                injection.failedNodes().stream().map(this::formatNode).toList(),
                injection.details())
            .strip();
    LOG.info("Ended {}", description);
    try {
      Placement.awaitHealthy(cluster, client, RECOVERY_TIMEOUT);
    } finally {
      faults.add(
          new FaultRecord(
              kind,
              description,
              startNanos,
              System.nanoTime(),
              placement.listSlotsWithoutQuorum(injection.failedNodes())));
    }
  }

  /** Returns the finished faults in order. Any thread may call it. */
  public List<FaultRecord> getFaults() {
    return List.copyOf(faults);
  }

  @Override
  public void close() {
    client.close();
  }

  private Injection startFault(
      FaultKind kind, Placement placement, Placement.Group target, SplittableRandom random)
      throws IOException {
    int leader = target.leader();
    LocalNode node = cluster.getNode(leader);
    List<Integer> failedNodes = List.of(leader);
    String details = "";
    switch (kind) {
      case KILL_NODE -> node.kill();
      case KILL_STORE -> node.findStoreProcess().ifPresent(FaultInjector::killProcess);
      case KILL_WORKER -> killProcess(getWorker(node));
      case PAUSE_NODE -> node.pause();
      case PAUSE_STORE -> Processes.sendSignal(node.findStoreProcess().orElseThrow(), "STOP");
      case PAUSE_WORKER -> Processes.sendSignal(getWorker(node), "STOP");
      case PARTITION_NODE -> {
        isolateFromPeers(leader);
        network.blockBothDirections(leader, ProxyNetwork.CLIENTS);
      }
      case PARTITION_PEERS -> isolateFromPeers(leader);
      case PARTITION_INBOUND -> allNodes.forEach(peer -> network.blockTraffic(peer, leader));
      case PARTITION_OUTBOUND -> allNodes.forEach(peer -> network.blockTraffic(leader, peer));
      case PARTITION_LINK -> {
        int follower = target.listFollowers().getFirst();
        network.blockBothDirections(leader, follower);
        details = "from " + formatNode(follower);
      }
      case PARTITION_FLAPPING -> {
        failedNodes = allNodes;
        flapPartitions(random);
      }
      case KILL_DURING_REPAIR -> {
        node.kill();
        DiskFaults.wipeDirectory(node);
        startNode(node);
        sleepFor(Duration.ofMillis(random.nextInt(MAX_STEP_INTERVAL_MS)));
        node.kill();
      }
      case WIPE_DISK -> {
        node.kill();
        DiskFaults.wipeDirectory(node);
      }
      case RESTORE_DISK -> {
        ensureOldCopy(node);
        node.kill();
        DiskFaults.restoreCopy(node);
      }
      case CORRUPT_DISK -> {
        node.kill();
        details = DiskFaults.corruptFiles(node, random);
      }
      case RESTORE_WITH_LAGGING_PEER -> {
        failedNodes = target.replicas();
        details = restoreWithLaggingPeers(target);
      }
      case POWER_OFF -> {
        failedNodes = allNodes;
        killNodes(allNodes);
        for (LocalNode stoppedNode : cluster.getNodes()) {
          DiskFaults.saveCopy(stoppedNode);
        }
      }
      case POWER_OFF_WITH_CORRUPTION -> {
        failedNodes = allNodes;
        killNodes(allNodes);
        details = formatNode(leader) + ": " + DiskFaults.corruptFiles(node, random);
      }
      case METADATA_LOSS -> {
        return killMetadataMajority(placement);
      }
    }
    return new Injection(failedNodes, details);
  }

  /** Leaves a running majority that lacks acknowledged writes, and so must not elect a leader. */
  private String restoreWithLaggingPeers(Placement.Group target) throws IOException {
    LocalNode restoredNode = cluster.getNode(target.leader());
    List<Integer> followers = target.listFollowers();
    List<Integer> laggingNodes = followers.subList(0, followers.size() / 2);
    ensureOldCopy(restoredNode);
    laggingNodes.forEach(this::isolateFromPeers);
    sleepFor(Duration.ofMillis(MIN_FAULT_MS));
    killNodes(target.replicas().stream().filter(node -> !laggingNodes.contains(node)).toList());
    DiskFaults.restoreCopy(restoredNode);
    network.resetConnections();
    network.healPartitions();
    startNode(restoredNode);
    return "restored " + formatNode(target.leader());
  }

  private void flapPartitions(RandomGenerator random) {
    for (int flap = 0; flap < FLAP_COUNT; flap++) {
      network.healPartitions();
      for (int source : allNodes) {
        for (int destination : allNodes) {
          if (random.nextInt(3) == 0) {
            network.blockTraffic(source, destination);
          }
        }
      }
      sleepFor(Duration.ofMillis(random.nextInt(MAX_STEP_INTERVAL_MS)));
    }
  }

  private static void startNode(LocalNode node) {
    node.start();
    waitUntil(() -> node.isLive() || !node.isRunning(), RECOVERY_TIMEOUT);
    Placement.checkRunning(node);
  }

  private Injection killMetadataMajority(Placement placement) {
    Placement.Group metadata = placement.metadataGroup();
    List<Integer> killedNodes =
        Sets.combinations(new TreeSet<>(metadata.replicas()), metadata.getMajorityCount()).stream()
            .min(Comparator.comparingInt(nodes -> placement.listSlotsWithoutQuorum(nodes).size()))
            .map(List::copyOf)
            .orElseThrow();
    killNodes(killedNodes);
    sleepFor(Duration.ofMillis(MIN_FAULT_MS));
    Optional<Integer> survivingLeader =
        placement.partitions().stream()
            .filter(group -> group.hasQuorumWithout(killedNodes))
            .map(Placement.Group::leader)
            .filter(leader -> !killedNodes.contains(leader))
            .findFirst();
    survivingLeader.ifPresent(leader -> killProcess(getWorker(cluster.getNode(leader))));
    return new Injection(
        killedNodes,
        survivingLeader.map(leader -> "and the worker of " + formatNode(leader)).orElse(""));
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

  private void isolateFromPeers(int nodeIndex) {
    allNodes.forEach(peer -> network.blockBothDirections(nodeIndex, peer));
  }

  /** Signals every process before waiting for any. */
  private void killNodes(List<Integer> nodeIndexes) {
    List<ProcessHandle> processes =
        nodeIndexes.stream()
            .flatMap(index -> cluster.getNode(index).listProcesses().stream())
            .toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(FaultInjector::killProcess);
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

  private String formatNode(int nodeIndex) {
    return cluster.getNode(nodeIndex).getDataDirectory().getFileName().toString();
  }
}
