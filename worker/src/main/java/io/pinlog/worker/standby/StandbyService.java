package io.pinlog.worker.standby;

import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs a {@link PartitionStandby} for each partition that the store names. Thread-safe. */
public final class StandbyService {
  final StoreLink link;
  final ReleaseCache releases;
  final LogicWatchdog watchdog;
  final WorkerEnvironment environment;
  final StandbyStates states;
  final int threadCount;
  private final Map<Integer, PartitionStandby> standbysByGroupId = new HashMap<>();

  /** Each standby replays on up to {@code threadCount} threads. */
  public StandbyService(
      StoreLink link,
      ReleaseCache releases,
      LogicWatchdog watchdog,
      WorkerEnvironment environment,
      StandbyStates states,
      int threadCount) {
    this.link = link;
    this.releases = releases;
    this.watchdog = watchdog;
    this.environment = environment;
    this.states = states;
    this.threadCount = threadCount;
  }

  /** Starts and stops standbys. Does not block. */
  public synchronized void setGroupIds(List<Integer> groupIds) {
    standbysByGroupId.forEach(
        (groupId, standby) -> {
          if (!groupIds.contains(groupId)) {
            standby.stopFollowing();
          }
        });
    standbysByGroupId.keySet().retainAll(groupIds);
    groupIds.forEach(groupId -> standbysByGroupId.computeIfAbsent(groupId, this::startStandby));
  }

  /** Returns a client of what the local replica has applied. */
  StoreClient createStore(int groupId) {
    return new StoreClient(query -> link.queryReplica(groupId, query));
  }

  HistoryReplayer createReplayer(int groupId) {
    return new HistoryReplayer(
        createStore(groupId), releases, watchdog, threadCount, threadCount, Runnable::run);
  }

  private PartitionStandby startStandby(int groupId) {
    PartitionStandby standby = new PartitionStandby(groupId, this);
    Thread.startVirtualThread(
        () -> {
          try {
            standby.followPartition();
            // The cache's timer has a resolution of about a second.
            environment.sleepFor(StandbyStates.RETENTION.plusSeconds(5));
            states.removeExpiredStates();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
    return standby;
  }
}
