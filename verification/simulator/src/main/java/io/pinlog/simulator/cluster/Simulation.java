package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.raft.Configuration;
import io.pinlog.simulator.cluster.NodeProcess.LocalReplica;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Invariant;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run: clients under faults, then recovery, then a comparison of every replica with the model.
 */
public final class Simulation {
  private static final int CLIENTS_PER_GROUP = 3;
  private static final long FAULT_PHASE_MS = 15_000;
  private static final long RECOVERY_TIMEOUT_MS = 60_000;

  private Simulation() {}

  /**
   * Runs the simulation that {@code seed} determines.
   *
   * @throws Violation if an invariant does not hold
   */
  public static Coverage runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Scheduler scheduler = new Scheduler(seed, traceOutput);
    Cluster cluster = new Cluster(scheduler, Settings.drawRandom(scheduler));
    scheduler.writeTrace(cluster.settings::toString);
    List<Client> clients = new ArrayList<>();
    Consumer<GroupHistory> clientStarter =
        group -> {
          for (int i = 0; i < CLIENTS_PER_GROUP; i++) {
            clients.add(new Client(cluster, group));
          }
        };
    cluster.groups.forEach(clientStarter);
    cluster.splits.setChildListener(clientStarter);
    Operator operator = new Operator(cluster);
    FaultInjector faults = new FaultInjector(cluster, operator, FAULT_PHASE_MS);
    waitUntil(cluster, "the faults end", faults::isFinished);

    waitUntil(cluster, "every split ends", cluster.splits::isIdle);
    long healedMs = scheduler.getTimeMillis();
    scheduler.writeTrace(() -> "all faults have ended");
    waitUntil(
        cluster,
        "every client succeeds",
        () -> clients.stream().allMatch(client -> client.getResponseMs() > healedMs));
    clients.forEach(Client::stopOperations);
    operator.stopPlannedMoves();
    checkConvergence(cluster);
    return cluster.coverage;
  }

  /** Waits until all replicas are healthy and current, then checks their content. */
  static void checkConvergence(Cluster cluster) {
    cluster.splits.setChildListener(_ -> {});
    waitUntil(
        cluster,
        "every replica is healthy and current",
        () ->
            cluster.splits.isIdle()
                && cluster.nodes.stream()
                    .allMatch(
                        node -> node.process == null || node.process.stores.findDamage().isEmpty())
                && cluster.groups.stream().allMatch(group -> isConverged(cluster, group)));
    for (GroupHistory group : cluster.groups) {
      Set<ByteString> hashes = new HashSet<>();
      for (long voter : group.getConfiguration().voters()) {
        LocalReplica local = requireNonNull(cluster.getNode(voter).findReplica(group.groupId));
        group.workload.checkFinalState(local.stateMachine()::executeQuery);
        hashes.add(
            requireNonNull(cluster.getNode(voter).process).stores.computeHash(group.groupId));
      }
      Invariant.REPLICA_EQUALITY.checkCondition(
          hashes.size() == 1,
          () -> "group " + group.groupId + " has " + hashes.size() + " different states");
    }
  }

  private static boolean isConverged(Cluster cluster, GroupHistory group) {
    Configuration configuration = group.getConfiguration();
    return configuration.getMembers().size() == cluster.settings.replicaCount()
        && configuration.getMembers().stream()
            .allMatch(
                member ->
                    cluster
                        .getNode(member)
                        .matchesStatus(
                            group.groupId,
                            status ->
                                !status.recovering()
                                    && status.leaderId() != 0
                                    && status.appliedIndex() == group.getLastIndex()
                                    && status.lastIndex() == group.getLastIndex()));
  }

  private static void waitUntil(Cluster cluster, String description, BooleanSupplier condition) {
    long deadlineMs = cluster.scheduler.getTimeMillis() + RECOVERY_TIMEOUT_MS;
    while (!condition.getAsBoolean()) {
      Invariant.LIVENESS.checkCondition(
          cluster.scheduler.getTimeMillis() < deadlineMs,
          () -> "timed out waiting until " + description + describeReplicas(cluster));
      cluster.scheduler.runFor(100);
    }
  }

  private static String describeReplicas(Cluster cluster) {
    StringBuilder text = new StringBuilder();
    for (GroupHistory group : cluster.groups) {
      for (Node node : cluster.nodes) {
        text.append("\n  node ")
            .append(node.nodeId)
            .append(": ")
            .append(
                node.wiped
                    ? "wiped"
                    : node.process == null ? "stopped" : node.findStatus(group.groupId));
      }
    }
    return text.toString();
  }
}
