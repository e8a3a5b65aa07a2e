package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.host.ReplicaHost;
import io.pinlog.raft.Configuration;
import io.pinlog.simulator.cluster.Network.Link;
import io.pinlog.simulator.kernel.Fault;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Injects random, overlapping faults, each of which ends by itself. Each run enables a random
 * subset of the fault kinds. Damaged disks always remain a minority, which is the condition of P1.
 */
final class FaultInjector {
  private static final long MAX_FAULT_MS = 4_000;
  private static final long MAX_TOKEN_WAIT_MS = 1_500;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Operator operator;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final Map<Long, List<Disk>> backups = new HashMap<>();
  private final int maxIntervalMs;
  private final long endMs;

  /** For each damaged node, the time before which its damage may still be undetected. */
  private final Map<Long, Long> damagedNodes = new TreeMap<>();

  private int activeFaultCount;

  FaultInjector(Cluster cluster, Operator operator, long endMs) {
    this.cluster = cluster;
    this.operator = operator;
    this.endMs = endMs;
    scheduler = cluster.scheduler;
    for (int count = scheduler.random.nextInt(2, 16); count > 0; count--) {
      enabledFaults.add(scheduler.drawElement(List.of(Fault.values())));
    }
    // A split is short, so it needs more runs than other faults to overlap with each of them.
    if (scheduler.drawBoolean(0.3)) {
      enabledFaults.addAll(List.of(Fault.SPLIT, Fault.SPLIT));
    }
    maxIntervalMs = scheduler.drawElement(List.of(300, 1_000, 2_000));
    cluster.network.maxLatencyMs = scheduler.drawElement(List.of(1, 5, 25));
    scheduleFault();
  }

  boolean isFinished() {
    return activeFaultCount == 0 && scheduler.getTimeMillis() >= endMs;
  }

  private void scheduleFault() {
    if (enabledFaults.contains(Fault.OLD_DISK)) {
      for (Node node : cluster.getIntactNodes()) {
        if (!backups.containsKey(node.nodeId) || scheduler.drawBoolean(0.2)) {
          backups
              .computeIfAbsent(node.nodeId, _ -> new ArrayList<>())
              .add(node.disk.createBackup());
        }
      }
    }
    scheduler.scheduleTask(
        1 + scheduler.random.nextInt(maxIntervalMs),
        () -> {
          if (scheduler.getTimeMillis() < endMs) {
            Fault fault = scheduler.drawElement(enabledFaults);
            GroupHistory group = scheduler.drawElement(cluster.groups);
            List<Node> leaders = cluster.findLeaders(group.groupId);
            Node node =
                scheduler.drawElement(
                    !leaders.isEmpty() && scheduler.drawBoolean(0.3)
                        ? leaders
                        : cluster.getIntactNodes());
            if (isApplicable(fault, node, group)) {
              scheduler.writeTrace(
                  () -> "fault " + fault + " on node " + node.nodeId + ", group " + group.groupId);
              cluster.coverage.incrementCount(fault);
              injectFault(fault, node, group);
            }
            scheduleFault();
          }
        });
  }

  private boolean isApplicable(Fault fault, Node node, GroupHistory group) {
    return switch (fault) {
      case OLD_DISK -> backups.containsKey(node.nodeId) && isDamageAllowed(node);
      case EMPTY_DISK, LOG_AND_STATE_LOSS -> isDamageAllowed(node);
      case REUSED_RESTART_TOKEN, RESTART_TOKEN_WITH_OLD_LOG ->
          node.process != null && isDamageAllowed(node);
      case LOG_BIT_FLIP, STORE_BIT_FLIP, STATE_CORRUPTION, STATE_LOSS ->
          node.findReplica(group.groupId) != null && isDamageAllowed(node);
      case KILL, CRASH, GRACEFUL_RESTART, FAILED_FSYNC, LEADERSHIP_AVOIDANCE ->
          node.process != null;
      case SPLIT -> cluster.splits.canSplit(group);
      default -> true;
    };
  }

  private void injectFault(Fault fault, Node node, GroupHistory group) {
    long durationMs =
        scheduler.drawBoolean(0.5)
            ? scheduler.drawDuration(MAX_FAULT_MS)
            : scheduler.random.nextLong(MAX_FAULT_MS);
    long untilMs = scheduler.getTimeMillis() + durationMs;
    Network network = cluster.network;
    SimulatedDirectory directory = node.disk.logDirectory();
    switch (fault) {
      case UNRELIABLE_NETWORK -> {
        network.faultProbability = scheduler.drawElement(List.of(0.02, 0.1, 0.3));
        scheduleRepair(MAX_FAULT_MS, () -> network.faultProbability = 0);
      }
      case PARTITION ->
          affectLinks(network.blockedLinks, splitNetwork(node, true, true), durationMs);
      case ONE_WAY_PARTITION -> {
        boolean outbound = scheduler.drawBoolean(0.5);
        affectLinks(network.blockedLinks, splitNetwork(node, outbound, !outbound), durationMs);
      }
      case LINK_STALL -> {
        List<Link> links =
            cluster.nodes.stream()
                .filter(_ -> scheduler.drawBoolean(0.6))
                .map(peer -> new Link(node.nodeId, peer.nodeId))
                .toList();
        affectLinks(network.stalledLinks, links, durationMs);
        scheduleRepair(
            durationMs + scheduler.drawDuration(MAX_FAULT_MS),
            () -> network.releaseFrames(node.nodeId));
      }
      case PEER_DOWN_REPORT -> {
        for (Node peer : cluster.nodes) {
          if (peer.process != null && scheduler.drawBoolean(0.7)) {
            peer.process.host.reportPeerDown(node.nodeId);
          }
        }
      }
      case CONGESTION -> node.congestedUntilMs = untilMs;
      case PAUSE -> node.pausedUntilMs = Math.max(node.pausedUntilMs, untilMs);
      case CLOCK_JUMP ->
          node.clockOffsetMs +=
              scheduler.drawDuration(1L << 32) * (scheduler.drawBoolean(0.5) ? 1 : -1);
      case KILL, CRASH -> {
        node.scheduleStop(scheduler.random.nextInt(6), fault == Fault.CRASH);
        scheduleRepair(101 + durationMs, node::startProcess);
      }
      case CRASH_ALL ->
          cluster.nodes.forEach(
              target -> {
                target.stopProcess(/* powerFailure= */ true);
                scheduleRepair(scheduler.drawDuration(MAX_FAULT_MS), target::startProcess);
              });
      case GRACEFUL_RESTART ->
          stopGracefully(node, () -> scheduleRepair(durationMs, node::startProcess));
      case REUSED_RESTART_TOKEN -> reuseRestartToken(node, durationMs);
      case RESTART_TOKEN_WITH_OLD_LOG -> {
        markDamaged(node, MAX_TOKEN_WAIT_MS + durationMs);
        Disk backup = node.disk.createBackup();
        stopGracefully(
            node,
            () -> {
              backup.restartTokens().putAll(node.disk.restartTokens());
              node.restoreDisk(backup);
              scheduleRepair(durationMs, node::startProcess);
            });
      }
      case SLOW_DISK -> node.diskStalledUntilMs = untilMs;
      case SLOW_STATE_MACHINE -> node.stateMachineStalledUntilMs = untilMs;
      case FAILED_FSYNC, FULL_DISK -> {
        directory.syncFailing |= fault == Fault.FAILED_FSYNC;
        directory.full |= fault == Fault.FULL_DISK;
        scheduleRepair(
            durationMs,
            () -> {
              directory.full = false;
              restartNode(node);
            });
      }
      case OLD_DISK,
          EMPTY_DISK,
          LOG_AND_STATE_LOSS,
          LOG_BIT_FLIP,
          STORE_BIT_FLIP,
          STATE_CORRUPTION,
          STATE_LOSS ->
          damageNode(fault, node, group.groupId, durationMs);
      case UPGRADE -> cluster.upgrades.startUpgrade(durationMs, this::scheduleRepair);
      case MEMBERSHIP_CHANGE ->
          operator.addLearner(group, scheduler.drawElement(cluster.getIntactNodes()));
      case SPLIT -> cluster.splits.requestSplit(group);
      case LEADERSHIP_TRANSFER ->
          operator.transferLeadership(group, scheduler.drawElement(cluster.getIntactNodes()));
      case LEADERSHIP_AVOIDANCE -> {
        ReplicaHost host = requireNonNull(node.process).host;
        host.setLeadershipAvoided(true);
        scheduleRepair(durationMs, () -> host.setLeadershipAvoided(false));
      }
    }
    // Slowdowns need no repair, but count as active until they expire.
    scheduleRepair(durationMs, () -> {});
  }

  /** The replicas keep running, and other faults go on, between the request and the stop. */
  private void stopGracefully(Node node, Runnable nextStep) {
    requireNonNull(node.process).host.requestRestartTokens();
    scheduleRepair(
        scheduler.random.nextLong(scheduler.drawBoolean(0.5) ? 100 : MAX_TOKEN_WAIT_MS),
        () -> {
          node.stopGracefully();
          nextStep.run();
        });
  }

  private void reuseRestartToken(Node node, long durationMs) {
    long downtimeMs = scheduler.drawDuration(MAX_FAULT_MS);
    markDamaged(node, MAX_TOKEN_WAIT_MS + downtimeMs + durationMs);
    stopGracefully(
        node,
        () -> {
          Disk backup = node.disk.createBackup();
          scheduleRepair(downtimeMs, node::startProcess);
          scheduleRepair(
              downtimeMs + durationMs,
              () -> {
                node.restoreDisk(backup);
                node.startProcess();
              });
        });
  }

  private void markDamaged(Node node, long durationMs) {
    damagedNodes.merge(node.nodeId, scheduler.getTimeMillis() + durationMs, Math::max);
  }

  private void damageNode(Fault fault, Node node, int groupId, long durationMs) {
    markDamaged(node, durationMs);
    switch (fault) {
      case OLD_DISK -> {
        node.restoreDisk(scheduler.drawElement(requireNonNull(backups.get(node.nodeId))));
        scheduleRepair(durationMs, node::startProcess);
      }
      case LOG_AND_STATE_LOSS -> {
        node.restoreDisk(node.disk.copyWithoutReplicas());
        if (scheduler.drawBoolean(0.5)) {
          // A move while the node is down leaves it with an outdated map.
          operator.addLearner(
              cluster.getGroup(groupId), scheduler.drawElement(cluster.getIntactNodes()));
        }
        scheduleRepair(durationMs, node::startProcess);
      }
      case LOG_BIT_FLIP -> {
        for (int count = scheduler.drawElement(List.of(1, 1, 30)); count > 0; count--) {
          scheduler.scheduleTask(
              scheduler.random.nextLong(durationMs + 1),
              () -> node.disk.logDirectory().flipBit(scheduler));
        }
        cluster.corruptedNodeIds.add(node.nodeId);
        // The restart finds the damage, unless a read has found it earlier.
        scheduleRepair(durationMs, () -> restartNode(node));
      }
      case STORE_BIT_FLIP -> {
        node.storeBitFlipped = true;
        // Damage to a manifest or a header empties each store that has the file.
        cluster.groups.forEach(group -> node.deletedStoreGroupIds.add(group.groupId));
        for (int count = scheduler.drawElement(List.of(1, 1, 10)); count > 0; count--) {
          node.disk.getStoreDirectory(groupId).flipBit(scheduler);
        }
      }
      case STATE_CORRUPTION -> {
        NodeProcess.LocalReplica local = requireNonNull(node.findReplica(groupId));
        local.stateMachine().corrupt = true;
        scheduleRepair(
            durationMs,
            () -> {
              if (local.stateMachine().corrupt) {
                local
                    .replica()
                    .reportCorruption(
                        new CorruptDataException(ObservedStateMachine.INJECTED_CORRUPTION));
              }
            });
      }
      case STATE_LOSS -> {
        node.stopProcess(/* powerFailure= */ false);
        node.disk.stores().remove(groupId);
        node.deletedStoreGroupIds.add(groupId);
        scheduleRepair(durationMs, node::startProcess);
      }
      default -> cluster.wipeNode(node);
    }
  }

  private boolean isDamageAllowed(Node node) {
    damagedNodes
        .entrySet()
        .removeIf(
            damage ->
                scheduler.getTimeMillis() > damage.getValue()
                    && isRepaired(cluster.getNode(damage.getKey())));
    for (Node other : cluster.nodes) {
      if (!damagedNodes.containsKey(other.nodeId)) {
        other.lostGroupIds.clear();
        other.deletedStoreGroupIds.clear();
      }
    }
    return damagedNodes.containsKey(node.nodeId)
        || damagedNodes.size() < (cluster.settings.replicaCount() - 1) / 2;
  }

  /**
   * Returns whether the node has a healthy replica of exactly the groups that it is a member of. A
   * wiped node counts until every group has all its voters again.
   */
  private boolean isRepaired(Node node) {
    return (node.wiped
            ? cluster.groups.stream().allMatch(this::hasAllVoters)
            : node.process != null && node.process.isHealthy())
        && cluster.groups.stream()
            .allMatch(
                group ->
                    group.getConfiguration().isMember(node.nodeId)
                        == (node.findReplica(group.groupId) != null))
        && (node.wiped
            || node.disk.heldGroupIds().stream().allMatch(id -> node.findReplica(id) != null));
  }

  private boolean hasAllVoters(GroupHistory group) {
    Configuration members = group.getConfiguration();
    return members.voters().size() - (members.isJoint() ? 1 : 0) >= cluster.settings.replicaCount();
  }

  /** Returns the links between a random side that contains {@code node} and all other nodes. */
  private List<Link> splitNetwork(Node node, boolean outbound, boolean inbound) {
    List<Node> side =
        cluster.nodes.stream()
            .filter(other -> other.nodeId == node.nodeId || scheduler.drawBoolean(0.2))
            .toList();
    double cutProbability = scheduler.drawElement(List.of(1.0, 1.0, 0.6));
    List<Link> links = new ArrayList<>();
    for (Node inside : side) {
      for (Node outside : cluster.nodes) {
        if (!side.contains(outside) && scheduler.drawBoolean(cutProbability)) {
          if (outbound) {
            links.add(new Link(inside.nodeId, outside.nodeId));
          }
          if (inbound) {
            links.add(new Link(outside.nodeId, inside.nodeId));
          }
        }
      }
    }
    return links;
  }

  private void affectLinks(List<Link> affectedLinks, List<Link> links, long durationMs) {
    scheduler.writeTrace(() -> "affects " + links + " for " + durationMs + " ms");
    affectedLinks.addAll(links);
    scheduleRepair(durationMs, () -> links.forEach(affectedLinks::remove));
  }

  private static void restartNode(Node node) {
    node.stopProcess(/* powerFailure= */ false);
    node.startProcess();
  }

  private void scheduleRepair(long delayMillis, Runnable repair) {
    activeFaultCount++;
    scheduler.scheduleTask(
        delayMillis,
        () -> {
          activeFaultCount--;
          repair.run();
        });
  }
}
