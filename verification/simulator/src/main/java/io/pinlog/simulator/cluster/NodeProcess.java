package io.pinlog.simulator.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.Response;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.core.replica.FrameCodec;
import io.pinlog.core.replica.HostEnvironment;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.SplitHandler;
import io.pinlog.core.replica.Transport;
import io.pinlog.core.replica.host.ReplicaHost;
import io.pinlog.raft.Checkpoint;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.storage.wal.SegmentedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** One run of a node: the production host, log and stores, on simulated executors. */
final class NodeProcess implements Transport, SplitHandler {
  private static final long SCRUB_INTERVAL_MS = 2_000;
  private static final long PACING_PERIOD_MS = 3_000;

  /** An open replica, its state machine, and the feature level of its proposals. */
  record LocalReplica(
      Replica<List<Response>> replica,
      ObservedStateMachine stateMachine,
      IntSupplier featureLevel) {}

  final ReplicaHost host;
  final NodeStores stores;
  final Map<Integer, LocalReplica> replicas = new TreeMap<>();

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Node node;
  private final SplitChecker splitChecker;
  private final Set<Integer> deletingGroupIds = new HashSet<>();
  private final Deque<Runnable> loopTasks = new ArrayDeque<>();
  private boolean loopScheduled;
  private boolean running = true;

  NodeProcess(Cluster cluster, Node node) throws IOException {
    this.cluster = cluster;
    this.node = node;
    splitChecker = new SplitChecker(cluster, node);
    scheduler = cluster.scheduler;
    Settings settings = cluster.settings;
    SegmentedLog log =
        SegmentedLog.open(
            node.disk.logDirectory(),
            settings.logOptions(),
            task ->
                runInBackground(
                    Math.max(node.diskStalledUntilMs, scheduler.getTimeMillis() + node.logDelayMs),
                    settings.maxDiskMs(),
                    task),
            scheduler.random);
    if (log.isCorruptionDetected()) {
      cluster.onLogCorruptAtOpen(node);
    }
    stores =
        new NodeStores(
            cluster,
            node,
            task -> runInBackground(node.diskStalledUntilMs, settings.maxDiskMs(), task));
    host =
        new ReplicaHost(
            node.nodeId,
            settings.replicaOptions(),
            new HostEnvironment(
                log,
                this,
                this::runOnLoop,
                () -> scheduler.getTimeMillis() + node.clockOffsetMs,
                scheduler.random,
                node::onFatalError));
    host.addEventListener(
        event -> {
          cluster.coverage.incrementCount(event.kind());
          scheduler.writeTrace(() -> "node " + node.nodeId + " " + event);
        });
    host.setLostNodes(cluster.lostNodeIds);
    host.setHealthExtended(true);
    host.setHeldGroups(node.disk.heldGroupIds());
    host.setRestartTokens(node.disk.restartTokens());
    host.addEventListener(node.restartChecker::checkEvent);
    host.setSplitHandler(this);
    // The other nodes import as they would at feature level 3.
    if (node.nodeId % 4 != 0) {
      host.enableResumableTransfers();
    }
    host.addEventListener(splitChecker::checkEvent);
    host.addEventListener(stores::checkEvent);
    Stream.concat(
            host.getRecoveredGroupIds().stream(),
            node.disk.stores().keySet().stream().filter(this::isInMap))
        .toList()
        .forEach(
            groupId ->
                openReplica(groupId, cluster.getGroup(groupId).getBootstrapCheckpoint(node)));
    for (GroupHistory group : cluster.groups) {
      Checkpoint origin = group.getBootstrapCheckpoint(node);
      if (origin.configuration().isVoter(node.nodeId) && !replicas.containsKey(group.groupId)) {
        cluster.coverage.incrementCount(
            group.hasMoved() ? Path.BOOTSTRAPPED_WITH_OUTDATED_MAP : Path.BOOTSTRAPPED_AGAIN);
        openReplica(group.groupId, origin);
      }
    }
    scheduleTick();
    scheduleScrub();
  }

  boolean isRunning() {
    return running;
  }

  void markStopped() {
    running = false;
  }

  /** Returns whether every replica is healthy, and no deletion is incomplete. */
  boolean isHealthy() {
    return deletingGroupIds.isEmpty()
        && stores.findDamage().isEmpty()
        && replicas.values().stream()
            .noneMatch(
                local -> local.replica().getStatus().recovering() || local.stateMachine().corrupt);
  }

  /** Does nothing if the replica is open or being deleted. */
  void openReplica(int groupId, Checkpoint origin) {
    if (!running || replicas.containsKey(groupId) || deletingGroupIds.contains(groupId)) {
      return;
    }
    HistoryStore store;
    try {
      store = stores.openStore(groupId);
    } catch (UncheckedIOException e) {
      stopOnError(e);
      return;
    }
    GroupHistory history = cluster.getGroup(groupId);
    ObservedStateMachine stateMachine =
        new ObservedStateMachine(history.workload.createStateMachine(store), history, scheduler);
    stateMachine.setBuild(cluster.upgrades.getBuild(node));
    Replica<List<Response>> replica =
        host.bootstrapReplica(
            groupId,
            origin,
            stateMachine,
            task ->
                runInBackground(
                    node.stateMachineStalledUntilMs, cluster.settings.maxApplyMs(), task));
    replica.addStatusListener(history.electionChecker.createListener(node.nodeId));
    replica.addStatusListener(status -> splitChecker.checkStatus(history, status));
    store.setCorruptionListener(replica::reportCorruption);
    node.restartChecker.onOpened(replica.getStatus());
    replica.addStatusListener(
        status -> {
          if (!status.configuration().voters().isEmpty() && replicas.containsKey(groupId)) {
            node.disk.heldGroupIds().add(groupId);
          }
        });
    replicas.put(
        groupId,
        new LocalReplica(replica, stateMachine, () -> cluster.upgrades.getActiveLevel(node)));
  }

  void deleteReplica(int groupId) {
    node.disk.heldGroupIds().remove(groupId);
    if (replicas.remove(groupId) != null) {
      scheduler.writeTrace(() -> "node " + node.nodeId + " deletes group " + groupId);
      deletingGroupIds.add(groupId);
      host.deleteReplica(groupId)
          .thenRun(
              () -> {
                deletingGroupIds.remove(groupId);
                try {
                  stores.closeDeletedStore(groupId);
                } catch (UncheckedIOException e) {
                  stopOnError(e);
                }
                cluster.coverage.incrementCount(Path.REPLICA_DELETED);
              });
    }
  }

  @Override
  public CompletableFuture<Optional<Replica<?>>> openChild(int childId, Checkpoint origin) {
    cluster.splits.onSplitReached(childId, origin);
    return CompletableFuture.supplyAsync(
        () -> {
          if (!PartitionSplits.canBootstrap(node.disk.getSplitMap(), childId, node.nodeId)) {

            return Optional.empty();
          }
          if (replicas.containsKey(childId)) {
            cluster.coverage.incrementCount(Path.SPLIT_WITH_OPEN_CHILD);
          }
          openReplica(childId, origin);
          return Optional.ofNullable(replicas.get(childId)).map(LocalReplica::replica);
        },
        task -> runInBackground(node.diskStalledUntilMs, cluster.settings.maxDiskMs(), task));
  }

  @Override
  public boolean isSplitIncomplete(int groupId) {
    return Optional.ofNullable(replicas.get(groupId))
        .flatMap(local -> local.stateMachine().getDelegate().findLastSplit())
        .filter(split -> !PartitionSplits.isComplete(node.disk.getSplitMap(), split))
        .isPresent();
  }

  void receiveFrame(long senderId, byte[] frame) {
    runOnLoop(() -> host.receiveFrame(senderId, ByteBuffer.wrap(frame)));
  }

  @Override
  public boolean sendFrame(long peerId, List<FrameCodec.GroupMessage> messages) {
    messages.forEach(node.restartChecker::checkMessage);
    cluster.network.sendFrame(
        new Network.Link(node.nodeId, peerId), FrameCodec.encodeFrame(messages));
    return true;
  }

  @Override
  public boolean isWritable(long peerId) {
    return scheduler.getTimeMillis() >= node.congestedUntilMs;
  }

  private void runOnLoop(Runnable task) {
    loopTasks.add(task);
    if (!loopScheduled) {
      loopScheduled = true;
      scheduleTask(
          0,
          () -> {
            while (running && !loopTasks.isEmpty()) {
              loopTasks.removeFirst().run();
            }
            loopScheduled = false;
          });
    }
  }

  private void runInBackground(long stalledUntilMs, int maxDelayMs, Runnable task) {
    scheduleTask(
        Math.max(0, stalledUntilMs - scheduler.getTimeMillis())
            + scheduler.random.nextInt(maxDelayMs + 1),
        task);
  }

  /** The server finds its replicas in the log and in the map, never by their directories. */
  private boolean isInMap(int groupId) {
    return !cluster.getGroup(groupId).isChild()
        || ClusterMaps.findGroup(node.disk.getSplitMap(), groupId).isPresent();
  }

  private void stopOnError(UncheckedIOException error) {
    markStopped();
    node.onFatalError(error);
  }

  private void scheduleScrub() {
    scheduleTask(
        SCRUB_INTERVAL_MS,
        () -> {
          stores
              .findDamage()
              .forEach(
                  (groupId, damage) ->
                      Optional.ofNullable(replicas.get(groupId))
                          .ifPresent(local -> local.replica().reportCorruption(damage)));
          scheduleScrub();
        });
  }

  private void scheduleTick() {
    scheduleTask(
        scheduler.random.nextInt(10, 60),
        () -> {
          if (cluster.settings.hasPacedNodes()) {
            host.setPaced((scheduler.getTimeMillis() / PACING_PERIOD_MS + node.nodeId) % 4 != 0);
          }
          host.tick();
          scheduleTick();
        });
  }

  /** The task waits while the node is paused, and never runs once the process has stopped. */
  private void scheduleTask(long delayMillis, Runnable task) {
    scheduler.scheduleTask(
        delayMillis,
        () -> {
          long pauseMs = node.pausedUntilMs - scheduler.getTimeMillis();
          if (pauseMs > 0) {
            scheduleTask(pauseMs, task);
          } else if (running) {
            task.run();
          }
        });
  }
}
