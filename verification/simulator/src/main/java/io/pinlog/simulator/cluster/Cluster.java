package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Imports;
import io.pinlog.api.Slots;
import io.pinlog.core.replica.ReplicaException;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Invariant;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.Violation;
import io.pinlog.simulator.workload.MetadataWorkload;
import io.pinlog.simulator.workload.PartitionWorkload;
import io.pinlog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The nodes, the network and the group histories of one run. Node IDs count from 1. */
final class Cluster {
  final Scheduler scheduler;
  final Settings settings;
  final Coverage coverage = new Coverage();
  final Network network;
  final Upgrades upgrades;
  final SplitController splits = new SplitController(this);
  final List<Node> nodes = new ArrayList<>();
  final List<GroupHistory> groups = new ArrayList<>();
  final Set<Long> lostNodeIds = new TreeSet<>();

  /** The nodes whose log has had a bit flipped. No other log may be found corrupt. */
  final Set<Long> corruptedNodeIds = new HashSet<>();

  /** Bootstraps every group. Group {@code g} starts on the nodes from {@code g + 1} on. */
  Cluster(Scheduler scheduler, Settings settings) {
    this(
        scheduler,
        settings,
        (groupId, coverage) ->
            groupId == 0
                ? new MetadataWorkload(scheduler, coverage)
                : new PartitionWorkload(
                    scheduler,
                    coverage,
                    Imports.computeSlots(settings.groupCount() - 1, groupId - 1)));
  }

  /** Gets the workload of each group ID from {@code workloadFactory}. */
  Cluster(
      Scheduler scheduler,
      Settings settings,
      BiFunction<Integer, Coverage, Workload> workloadFactory) {
    this.scheduler = scheduler;
    this.settings = settings;
    network = new Network(this);
    upgrades = new Upgrades(this, scheduler);
    for (int i = 0; i < settings.nodeCount(); i++) {
      addNode();
    }
    for (int groupId = 0; groupId < settings.groupCount(); groupId++) {
      List<Long> voters =
          LongStream.range(groupId, (long) groupId + settings.replicaCount())
              .mapToObj(i -> i % settings.nodeCount() + 1)
              .toList();
      Workload workload = workloadFactory.apply(groupId, coverage);
      Checkpoint origin = new Checkpoint(0, 0, Configuration.ofVoters(voters));
      groups.add(new GroupHistory(this, groupId, workload, origin));
      splits.addInitialGroup(groups.getLast());
      for (long voter : voters) {
        requireNonNull(getNode(voter).process).openReplica(groupId, origin);
      }
    }
    // Initialization is complete once the new replicas are durable.
    scheduler.runFor(Math.max(settings.maxDiskMs(), settings.maxApplyMs()));
  }

  Node getNode(long nodeId) {
    return nodes.get((int) nodeId - 1);
  }

  GroupHistory getGroup(int groupId) {
    return groups.stream().filter(group -> group.groupId == groupId).findAny().orElseThrow();
  }

  GroupHistory getPartition(int slot) {
    return groups.stream()
        .filter(group -> Slots.containsSlot(group.workload.getSlots(), slot))
        .findAny()
        .orElseThrow();
  }

  List<Node> getIntactNodes() {
    return nodes.stream().filter(node -> !node.wiped).toList();
  }

  void addNode() {
    Node node = new Node(this, nodes.size() + 1L);
    nodes.add(node);
    upgrades.addNode(node);
    node.startProcess();
  }

  /** Empties the node's disk, after which its machine has a new node ID. */
  void wipeNode(Node node) {
    if (!node.wiped) {
      node.stopProcess(/* powerFailure= */ false);
      node.wiped = true;
      addNode();
    }
  }

  void declareLost(long nodeId) {
    if (lostNodeIds.add(nodeId)) {
      scheduler.writeTrace(() -> "node " + nodeId + " is declared lost");
      coverage.incrementCount(Path.NODE_DECLARED_LOST);
      publishLostNodes();
    }
  }

  /** Like the server, drops a declaration once no group has the node as a member. */
  void expireLostDeclarations() {
    if (lostNodeIds.removeIf(
        id -> groups.stream().noneMatch(group -> group.getConfiguration().isMember(id)))) {
      publishLostNodes();
    }
  }

  private void publishLostNodes() {
    for (Node node : nodes) {
      if (node.process != null) {
        node.process.host.setLostNodes(lostNodeIds);
      }
    }
  }

  /** Returns every node that considers itself the group's leader, including deposed ones. */
  List<Node> findLeaders(int groupId) {
    return nodes.stream()
        .filter(node -> node.matchesStatus(groupId, ReplicaStatus::isLeader))
        .toList();
  }

  void onLogCorruptAtOpen(Node node) {
    coverage.incrementCount(Path.CORRUPTION_FOUND_AT_OPEN);
    Invariant.NO_UNEXPECTED_FAILURE.checkCondition(
        corruptedNodeIds.contains(node.nodeId),
        () -> "the undamaged log of node " + node.nodeId + " is corrupt");
  }

  /** Calls one of the handlers. Any other exception, from the future or a handler, ends the run. */
  <T> void handleResult(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ReplicaException> onFailure) {
    future
        .handle(
            (value, error) -> {
              if (error == null) {
                onSuccess.accept(value);
              } else if ((error instanceof CompletionException ? error.getCause() : error)
                  instanceof ReplicaException failure) {
                onFailure.accept(failure);
              } else {
                reportFailure(error);
              }
              return true;
            })
        .exceptionally(
            error -> {
              reportFailure(error);
              return false;
            });
  }

  /** Throws from the scheduler, where production code cannot catch the exception. */
  void reportFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    scheduler.scheduleTask(
        0,
        () -> {
          throw cause instanceof Violation violation
              ? violation
              : new Violation(Invariant.NO_UNEXPECTED_FAILURE, String.valueOf(cause), cause);
        });
  }
}
