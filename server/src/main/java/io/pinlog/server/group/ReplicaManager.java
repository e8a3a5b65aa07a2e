package io.pinlog.server.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Protocol;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.Futures;
import io.pinlog.core.CommitWatches;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.partition.StagedState;
import io.pinlog.core.placement.InitialPlacement;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.core.placement.SplitDriver;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.SplitHandler;
import io.pinlog.core.replica.host.ReplicaHost;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.threads.NodeThreads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, deletes and closes a node's replicas with their stores. Thread-safe. Every method blocks,
 * except those of {@link SplitHandler}.
 */
public final class ReplicaManager implements AutoCloseable, SplitHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);

  private final Membership membership;
  private final NodeThreads threads;
  private final ReplicaHost host;
  private final GroupTable groups;
  private final IntFunction<HistoryStore> storeOpener;
  private final IntFunction<StagedState> stagedStates;
  private final Map<Integer, HistoryStore> stores = new HashMap<>();

  private final DamagedGroups damagedGroups;

  public ReplicaManager(
      Membership membership,
      NodeThreads threads,
      ReplicaHost host,
      GroupTable groups,
      IntFunction<HistoryStore> storeOpener,
      IntFunction<StagedState> stagedStates) {
    this.membership = membership;
    damagedGroups = new DamagedGroups(membership);
    this.threads = threads;
    this.host = host;
    this.groups = groups;
    this.storeOpener = storeOpener;
    this.stagedStates = stagedStates;
  }

  /** Durably marks as damaged each group that had a state, except those in {@code intactIds}. */
  public static void recordLostEntries(Membership membership, Set<Integer> intactIds) {
    Set<Integer> damagedIds = new HashSet<>(membership.getDamagedGroupIds());
    damagedIds.addAll(
        Sets.difference(
            Sets.union(membership.getStartedGroupIds(), membership.getHeldGroupIds()), intactIds));
    damagedIds.retainAll(membership.getHostedGroups().stream().map(GroupInfo::getGroupId).toList());
    membership.setDamagedGroups(damagedIds);
  }

  /** Also opens the replicas that are only in the log: a map alone never authorizes a deletion. */
  public synchronized void openRecoveredReplicas() {
    Set<Integer> recoveredIds = threads.callOnLoop(this::attachToHost);
    // Opening a replica creates its log again, so the next start would not see the loss.
    recordLostEntries(membership, recoveredIds);
    for (int groupId : recoveredIds) {
      ClusterMap map = membership.getMap();
      Optional<GroupInfo> group = ClusterMaps.findGroup(map, groupId);
      if (group.isPresent()) {
        openReplica(group.get());
      } else if (map.getVersion() > 0 && groupId > Splits.countInitialPartitions(map)) {
        openReplica(groupId, Splits.computeChildSlots(groupId), Checkpoint.EMPTY);
      } else {
        throw new IllegalStateException(
            "The log has group %d, which map version %d in the node file lacks"
                .formatted(groupId, map.getVersion()));
      }
    }
    openHostedReplicas();
  }

  @Override
  public CompletableFuture<Optional<Replica<?>>> openChild(int childId, Checkpoint origin) {
    CompletableFuture<Optional<Replica<?>>> result = new CompletableFuture<>();
    threads.runInBackground(() -> result.complete(bootstrapChild(childId, origin)));
    return result;
  }

  @Override
  public boolean isSplitIncomplete(int groupId) {
    GroupRuntime group = groups.findGroup(groupId);
    return group == null
        || group
            .getStateMachine()
            .findLastSplit()
            .filter(split -> !PartitionSplits.isComplete(membership.getMap(), split))
            .isPresent();
  }

  /** Returns the updates of the map that the splits of the hosted groups need. */
  public synchronized List<ClusterMapUpdate> advanceSplits() {
    List<ClusterMapUpdate> updates = new ArrayList<>();
    for (GroupInfo group : membership.getHostedGroups()) {
      GroupRuntime runtime = groups.findGroup(group.getGroupId());
      if (runtime != null) {
        SplitDriver.advanceSplit(
                membership.getMap(), group, runtime.getReplica(), runtime.getStateMachine())
            .ifPresent(
                update -> {
                  if (update.getSplit().hasCancel()) {
                    LOG.warn(
                        "Cannot split group {}: {}",
                        group.getGroupId(),
                        update.getSplit().getRefusal());
                  }
                  updates.add(update);
                });
      }
    }
    return updates;
  }

  public synchronized void openHostedReplicas() {
    for (GroupInfo group : membership.getHostedGroups()) {
      if (!stores.containsKey(group.getGroupId())) {
        openReplica(group);
      }
    }
  }

  /** Records the started groups that {@link #openReplica(GroupInfo)} would bootstrap again. */
  public void recordStartedGroups() {
    Set<Integer> recordedIds = membership.getStartedGroupIds();
    List<Integer> startedIds = new ArrayList<>();
    for (GroupInfo group : membership.getHostedGroups()) {
      GroupRuntime runtime = groups.findGroup(group.getGroupId());
      if (group.getPlacementVersion() == InitialPlacement.MAP_VERSION
          && !recordedIds.contains(group.getGroupId())
          && runtime != null
          && runtime.getStatus().appliedIndex() > 0) {
        startedIds.add(group.getGroupId());
      }
    }
    if (!startedIds.isEmpty()) {
      membership.recordStartedGroups(startedIds);
    }
  }

  /** Records the groups whose state a later start must find, unless the disk is damaged. */
  public void recordHeldGroups() {
    membership.recordHeldGroups(
        groupId -> {
          GroupRuntime runtime = groups.findGroup(groupId);
          return runtime != null && runtime.getStatus().appliedIndex() > 0;
        });
  }

  /** Records the damaged replicas that have caught up. */
  public void recordRepairedGroups() {
    damagedGroups.retainGroups(
        groupId -> {
          GroupRuntime runtime = groups.findGroup(groupId);
          return runtime != null && runtime.getStatus().recovering();
        });
  }

  /** Returns the open stores by group ID. */
  public synchronized Map<Integer, HistoryStore> getStores() {
    return new TreeMap<>(stores);
  }

  /** Holds no lock while it waits, because a split stalls writes until its child is open. */
  public void deleteReplica(int groupId) {
    synchronized (this) {
      groups.removeGroup(groupId);
    }
    membership.releaseGroup(groupId);
    Futures.<@Nullable Void>await(threads.callOnLoop(() -> host.deleteReplica(groupId)));
    synchronized (this) {
      requireNonNull(stores.remove(groupId)).close();
    }
    LOG.info("Deleted the replica of group {}, which has moved to another node", groupId);
  }

  @Override
  public synchronized void close() {
    Futures.<@Nullable Void>await(threads.callOnLoop(host::stopReplicas));
    threads.stopReadThreads();
    stores.values().forEach(HistoryStore::close);
    stores.clear();
  }

  /** Runs on the event loop, and returns the groups in the log. */
  private Set<Integer> attachToHost() {
    host.setSplitHandler(this);
    host.addEventListener(
        event -> {
          if (event.kind() == ReplicaEvent.Kind.SPLIT_APPLIED
              || event.kind() == ReplicaEvent.Kind.IMPORT_COMPLETED) {
            groups.refreshSlots();
          } else if (event.kind() == ReplicaEvent.Kind.LOG_CORRUPT) {
            damagedGroups.addGroup(event.groupId());
          }
        });
    return host.getRecoveredGroupIds();
  }

  private synchronized Optional<Replica<?>> bootstrapChild(int childId, Checkpoint origin) {
    if (!PartitionSplits.canBootstrap(membership.getMap(), childId, membership.getNodeId())) {
      return Optional.empty();
    }
    if (!stores.containsKey(childId)) {
      openReplica(childId, Splits.computeChildSlots(childId), origin);
    }
    return Optional.of(requireNonNull(groups.findGroup(childId)).getReplica());
  }

  private void openReplica(GroupInfo group) {
    // No node has deleted a replica of a group that never moved. An initial member without state
    // is therefore either new or the same as its oldest disk, and the restart rule covers both.
    openReplica(
        group.getGroupId(),
        Splits.computeInitialSlots(membership.getMap(), group),
        group.getPlacementVersion() == InitialPlacement.MAP_VERSION
            ? new Checkpoint(0, 0, Configuration.ofVoters(group.getReplicaNodeIdsList()))
            : PartitionSplits.getBootstrapCheckpoint(group, membership.getNodeId()));
  }

  private void openReplica(int groupId, SlotRange initialSlots, Checkpoint origin) {
    HistoryStore store = storeOpener.apply(groupId);
    stores.put(groupId, store);
    GroupStateMachine stateMachine =
        groupId == Protocol.METADATA_GROUP_ID
            ? new MetadataStateMachine(store)
            : new PartitionStateMachine(store, initialSlots);
    AtomicBoolean isLeader = new AtomicBoolean();
    Executor applyExecutor = task -> threads.getApplyExecutor(isLeader.get()).execute(task);
    if (stateMachine instanceof PartitionStateMachine partition) {
      partition.getBackups().setStagedState(stagedStates.apply(groupId));
    }
    Replica<List<Response>> replica =
        threads.callOnLoop(
            () -> host.bootstrapReplica(groupId, origin, stateMachine, applyExecutor));
    if (replica.getStatus().lastIndex() == 0 && membership.getStartedGroupIds().contains(groupId)) {
      LOG.warn(
          "The replica of group {} has lost its log and its store, and waits for a peer that has the data. If none has, restore a backup",
          groupId);
    }
    store.setCorruptionListener(replica::reportCorruption);
    AtomicLong loggedTerm = new AtomicLong();
    replica.addStatusListener(
        status -> {
          if (isLeader.getAndSet(status.isLeader()) && !status.isLeader()) {
            // A replica that has lost its peers applies no entry that would end these waits.
            stateMachine.getWatches().notifyKey(CommitWatches.ANY_ENTRY_KEY);
          }
          if (status.leaderReady() && loggedTerm.getAndSet(status.term()) != status.term()) {
            LOG.info("Leading group {} in term {}", groupId, status.term());
          }
        });
    groups.addGroup(
        new GroupRuntime(
            groupId, replica, stateMachine, membership, threads, groups::publishLedGroups));
  }
}
