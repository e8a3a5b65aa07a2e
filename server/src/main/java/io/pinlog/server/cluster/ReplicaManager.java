package io.pinlog.server.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.placement.InitialPlacement;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaHost;
import io.pinlog.raft.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, deletes and closes a node's replicas with their stores. Thread-safe; every method blocks.
 */
final class ReplicaManager implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaManager.class);

  private final Membership membership;
  private final NodeThreads threads;
  private final ReplicaHost host;
  private final GroupTable groups;
  private final IntFunction<HistoryStore> storeOpener;
  private final Map<Integer, HistoryStore> stores = new HashMap<>();

  ReplicaManager(
      Membership membership,
      NodeThreads threads,
      ReplicaHost host,
      GroupTable groups,
      IntFunction<HistoryStore> storeOpener) {
    this.membership = membership;
    this.threads = threads;
    this.host = host;
    this.groups = groups;
    this.storeOpener = storeOpener;
  }

  /** Also opens the replicas that are only in the log: a map alone never authorizes a deletion. */
  synchronized void openRecoveredReplicas() {
    for (int groupId : threads.callOnLoop(host::getRecoveredGroupIds)) {
      openReplica(
          ClusterMaps.findGroup(membership.getMap(), groupId)
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "The log has group %d, which map version %d in the node file lacks"
                              .formatted(groupId, membership.getMap().getVersion()))));
    }
    openHostedReplicas();
  }

  synchronized void openHostedReplicas() {
    for (GroupInfo group : membership.getHostedGroups()) {
      if (!stores.containsKey(group.getGroupId())) {
        openReplica(group);
      }
    }
  }

  synchronized void deleteReplica(int groupId) {
    groups.removeGroup(groupId);
    Futures.<@Nullable Void>await(threads.callOnLoop(() -> host.deleteReplica(groupId)));
    requireNonNull(stores.remove(groupId)).close();
    LOGGER.info("Deleted the replica of group {}, which has moved to another node", groupId);
  }

  @Override
  public synchronized void close() {
    Futures.<@Nullable Void>await(threads.callOnLoop(host::stopReplicas));
    threads.stopReadThreads();
    stores.values().forEach(HistoryStore::close);
    stores.clear();
  }

  private void openReplica(GroupInfo group) {
    int groupId = group.getGroupId();
    HistoryStore store = storeOpener.apply(groupId);
    stores.put(groupId, store);
    GroupStateMachine stateMachine =
        groupId == Protocol.METADATA_GROUP_ID
            ? new MetadataStateMachine(store)
            : new PartitionStateMachine(store, group.getSlots());
    // No node has deleted a replica of a group that never moved. An initial member without state
    // is therefore either new or the same as its oldest disk, and the restart rule covers both.
    Configuration initialConfiguration =
        group.getPlacementVersion() == InitialPlacement.MAP_VERSION
            ? Configuration.ofVoters(group.getReplicaNodeIdsList())
            : Configuration.EMPTY;
    Replica<List<Response>> replica =
        threads.callOnLoop(
            () ->
                host.bootstrapReplica(
                    groupId, initialConfiguration, stateMachine, threads.getApplyExecutor()));
    AtomicLong loggedTerm = new AtomicLong();
    replica.addStatusListener(
        status -> {
          if (status.leaderReady() && loggedTerm.getAndSet(status.term()) != status.term()) {
            LOGGER.info("Leading group {} in term {}", groupId, status.term());
          }
        });
    groups.addGroup(
        new GroupRuntime(
            group, replica, stateMachine, membership, threads, groups::publishLedGroups));
  }
}
