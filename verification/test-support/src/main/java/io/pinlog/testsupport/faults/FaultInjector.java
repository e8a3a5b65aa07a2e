package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.testsupport.faults.FaultContext.MIN_FAULT_MS;
import static io.pinlog.testsupport.faults.FaultContext.RECOVERY_TIMEOUT;

import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects one fault at a time into a healthy local cluster, repairs it, and waits for recovery. The
 * seed fixes the kinds, the durations and the partition whose leader is the target. Methods block,
 * and one thread calls them.
 */
public final class FaultInjector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final int MAX_FAULT_MS = 3_500;

  private final LocalCluster cluster;
  private final ProxyNetwork network;
  private final PinlogClient client;
  private final SplittableRandom scheduleRandom;
  private final List<FaultRecord> faults = new CopyOnWriteArrayList<>();

  /** {@code network} needs proxies only for the kinds that {@link FaultKind#needsProxies}. */
  public FaultInjector(LocalCluster cluster, ProxyNetwork network, long seed) {
    this.cluster = cluster;
    this.network = network;
    this.client = cluster.connectClient();
    this.scheduleRandom = new SplittableRandom(seed);
  }

  /**
   * Sets the options that {@code kinds} need, before this JVM has used the network.
   *
   * @throws IllegalStateException if a slow or full disk finds no C compiler
   */
  public static void prepareCluster(
      LocalClusterOptions options, ProxyNetwork network, Collection<FaultKind> kinds)
      throws IOException {
    Path directory = Files.createDirectories(options.getDirectory());
    if (kinds.contains(FaultKind.NEW_IP_ADDRESS)) {
      network.useHostNames(directory.resolve("hosts"));
    }
    if (kinds.stream().anyMatch(FaultKind::needsProxies)) {
      options.setAdvertisedAddressMapper(network::addProxy);
    }
    if (kinds.stream().anyMatch(FaultKind::needsDiskLibrary)
        && !DiskFault.preloadLibrary(options, directory)) {
      throw new IllegalStateException(
          "Faults SLOW_DISK and FULL_DISK need the C compiler cc. Install it, or omit them from --kinds");
    }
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
    injectFault(kind, Duration.ZERO);
  }

  /** Like {@link #injectFault(FaultKind)}, for at least {@code minDuration}. */
  public void injectFault(FaultKind kind, Duration minDuration) {
    if (kind.needsProxies() && network.getProxyCount() != cluster.getNodes().size()) {
      throw new IllegalArgumentException(
          "Fault %s: expected %d proxies, found %d"
              .formatted(kind, cluster.getNodes().size(), network.getProxyCount()));
    }
    SplittableRandom random = scheduleRandom.split();
    Duration duration = Duration.ofMillis(random.nextInt(MIN_FAULT_MS, MAX_FAULT_MS));
    Placement placement = Placement.awaitHealthy(cluster, client, RECOVERY_TIMEOUT);
    Placement.Group target =
        placement.partitions().get(random.nextInt(placement.partitions().size()));
    FaultContext context = new FaultContext(cluster, network, client, placement, target, random);
    LOG.info(
        "Fault {}: {}, target {}", faults.size() + 1, kind, context.formatNode(target.leader()));
    long startNanos = System.nanoTime();
    Injection injection;
    try {
      injection = startFault(kind, context);
      sleepFor(Collections.max(List.of(duration, minDuration)));
      // The repair starts every node, which would hide a crash that the fault caused elsewhere.
      for (int nodeIndex : context.listNodes()) {
        if (!kind.killsStores() || !injection.failedNodes().contains(nodeIndex)) {
          Placement.checkRunning(cluster.getNode(nodeIndex));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      network.healPartitions();
      if (kind.needsDiskLibrary()) {
        DiskFault.clearFaults(List.of(context.getLeaderNode()));
      }
      cluster.getNode(target.leader()).resume();
      cluster.getNodes().forEach(LocalNode::start);
    }
    String description =
        "%s %s %s"
            .formatted(
                kind,
                injection.failedNodes().stream().map(context::formatNode).toList(),
                injection.details())
            .strip();
    LOG.info("Ended {}", description);
    try {
      LostNodeProcedure.replaceNodeIfAwaited(context, injection.missingGroupIds());
      Placement.awaitHealthy(cluster, client, RECOVERY_TIMEOUT);
      LOG.info("The cluster is healthy");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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

  private static Injection startFault(FaultKind kind, FaultContext context) throws IOException {
    return switch (kind) {
      case KILL_NODE -> context.failLeader(LocalNode::kill);
      case KILL_STORE -> context.failLeader(ProcessFaults::killStore);
      case KILL_WORKER -> context.failLeader(ProcessFaults::killWorker);
      case PAUSE_NODE -> context.failLeader(LocalNode::pause);
      case PAUSE_STORE -> context.failLeader(ProcessFaults::pauseStore);
      case PAUSE_WORKER -> context.failLeader(ProcessFaults::pauseWorker);
      case PARTITION_NODE -> NetworkFaults.partitionNode(context);
      case PARTITION_PEERS -> NetworkFaults.partitionPeers(context);
      case PARTITION_PEERS_LONG -> NetworkFaults.partitionPeersForLong(context);
      case PARTITION_INBOUND -> NetworkFaults.partitionInbound(context);
      case PARTITION_OUTBOUND -> NetworkFaults.partitionOutbound(context);
      case PARTITION_LINK -> NetworkFaults.partitionLink(context);
      case PARTITION_FLAPPING -> NetworkFaults.flapPartitions(context);
      case ROLLING_UPGRADE -> RollingUpgrade.upgradeAndRollBack(context);
      case WIPE_DISK -> RestartFaults.wipeDisk(context);
      case KILL_DURING_REPAIR -> RestartFaults.killDuringRepair(context);
      case RESTORE_DISK -> RestartFaults.restoreDisk(context);
      case CORRUPT_DISK -> RestartFaults.corruptDisk(context);
      case RESTORE_WITH_LAGGING_PEER -> RestartFaults.restoreWithLaggingPeers(context);
      case POWER_OFF -> RestartFaults.powerOff(context);
      case POWER_OFF_WITH_CORRUPTION -> RestartFaults.powerOffWithCorruption(context);
      case MOVE_REPLICAS -> MoveFaults.moveReplicas(context);
      case KILL_DURING_MOVE -> MoveFaults.killDuringMove(context);
      case SPLIT -> SplitFaults.splitPartition(context);
      case KILL_DURING_SPLIT -> SplitFaults.killDuringSplit(context);
      case SLOW_NODE -> GrayFaults.slowDownNode(context);
      case SLOW_DISK -> GrayFaults.slowDownDisk(context);
      case FULL_DISK -> GrayFaults.fillDisk(context);
      case SLOW_LINKS -> GrayFaults.slowDownLinks(context);
      case ONE_WAY_LINK -> GrayFaults.blockOneDirection(context);
      case FLAPPING_LINKS -> GrayFaults.flapLinks(context);
      case NEW_IP_ADDRESS -> MaintenanceFaults.changeIpAddresses(context);
      case RESTART_WITH_NODE_DOWN -> MaintenanceFaults.restartWhileNodeIsDown(context);
      case LATENT_CORRUPTION -> MaintenanceFaults.rebuildFromCorruptStore(context);
      case METADATA_LOSS -> ProcessFaults.killMetadataMajority(context);
    };
  }
}
