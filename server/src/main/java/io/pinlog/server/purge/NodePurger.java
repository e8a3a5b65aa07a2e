package io.pinlog.server.purge;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.NodePurgeReport;
import io.pinlog.api.v1.NodePurgeRequest;
import io.pinlog.api.v1.PurgeBarriers;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.group.ReplicaManager;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.storage.runs.PurgeProgress;
import io.pinlog.storage.runs.PurgeProgress.Phase;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.directory.DiskRunDirectory;
import io.pinlog.storage.runs.directory.Quarantine;
import io.pinlog.storage.runs.directory.RunDirectory;
import io.pinlog.storage.wal.LogPurger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Purges the stores, the log and the quarantined files of one node. Each poll advances the purge,
 * and a new request starts it again on behalf of the earlier ones too. Thread-safe; methods block.
 */
public final class NodePurger {
  private static final int MAX_REQUEST_COUNT = 1_024;
  private static final long BARRIER_TIMEOUT_SECONDS = 2;

  private final DataDirectory directory;
  private final GroupTable groups;
  private final ReplicaManager replicas;
  private final RunEnvironment stores;
  private final LogPurger log;
  private final Consumer<Throwable> fatalErrorHandler;
  private final long incarnation = ThreadLocalRandom.current().nextLong();
  private final SequencedSet<String> requestIds = new LinkedHashSet<>();
  private final Map<Integer, Long> barrierIndexes = new HashMap<>();

  private long purgeNumber;

  /** The stores' count of transfer events when the log's purge started, or -1. */
  private long logPurgeEventCount = -1;

  public NodePurger(
      DataDirectory directory,
      GroupTable groups,
      ReplicaManager replicas,
      RunEnvironment stores,
      LogPurger log,
      Consumer<Throwable> fatalErrorHandler) {
    this.directory = directory;
    this.groups = groups;
    this.replicas = replicas;
    this.stores = stores;
    this.log = log;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** Returns a linearizable read index for each led group, and 0 for the other hosted groups. */
  public PurgeBarriers readBarriers() {
    Map<Integer, CompletableFuture<Long>> indexes = new TreeMap<>();
    for (GroupRuntime group : groups.getGroups()) {
      indexes.put(
          group.getGroupId(),
          group
              .getReplica()
              .awaitReadBarrier()
              .exceptionally(_ -> 0L)
              .completeOnTimeout(0L, BARRIER_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
    PurgeBarriers.Builder barriers = PurgeBarriers.newBuilder();
    indexes.forEach((groupId, index) -> barriers.putIndexes(groupId, index.join()));
    return barriers.build();
  }

  public synchronized NodePurgeReport pollPurge(NodePurgeRequest request) {
    if (!requestIds.contains(request.getRequestId())) {
      if (!request.hasBarriers()) {
        return NodePurgeReport.getDefaultInstance();
      }
      startPurge(request);
    }
    long eventCount = stores.getTransferEventCount();
    NodePurgeReport.Builder report =
        NodePurgeReport.newBuilder().setStarted(true).setStateToken(incarnation + eventCount);
    try {
      return report.setPendingWork(advancePurge(eventCount, report)).build();
    } catch (IOException | UncheckedIOException e) {
      if (DurableFiles.isSyncFailure(e)) {
        fatalErrorHandler.accept(e);
      }
      throw PinlogException.from(e);
    }
  }

  private void startPurge(NodePurgeRequest request) {
    requestIds.add(request.getRequestId());
    if (requestIds.size() > MAX_REQUEST_COUNT) {
      requestIds.removeFirst();
    }
    request
        .getBarriers()
        .getIndexesMap()
        .forEach((groupId, index) -> barrierIndexes.merge(groupId, index, Math::max));
    purgeNumber++;
    logPurgeEventCount = -1;
  }

  /** Describes the first unfinished step, or returns an empty string. */
  private String advancePurge(long eventCount, NodePurgeReport.Builder report) throws IOException {
    Map<Integer, HistoryStore> openStores = replicas.getStores();
    ListMultimap<Phase, Integer> groupIds = ArrayListMultimap.create();
    openStores.forEach(
        (groupId, store) -> {
          PurgeProgress progress = advanceStorePurge(groupId, store);
          groupIds.put(progress.phase(), groupId);
          report.setRemainingBytes(report.getRemainingBytes() + progress.remainingBytes());
        });
    if (groupIds.containsKey(Phase.OUT_OF_SPACE)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "The disk has too little free space to rewrite the runs of groups "
              + groupIds.get(Phase.OUT_OF_SPACE));
    }
    if (groupIds.containsKey(Phase.CATCHING_UP)) {
      return "catching up in groups " + groupIds.get(Phase.CATCHING_UP);
    }
    if (groupIds.containsKey(Phase.REWRITING)) {
      return "rewriting the runs of groups " + groupIds.get(Phase.REWRITING);
    }
    if (groupIds.containsKey(Phase.TRANSFERRING)) {
      return "transferring the state of groups " + groupIds.get(Phase.TRANSFERRING);
    }
    // A replica that was opened or rebuilt meanwhile may have received old entries.
    if (logPurgeEventCount != eventCount) {
      log.startPurge();
      logPurgeEventCount = eventCount;
    }
    if (!log.advancePurge()) {
      return "compacting its write-ahead log";
    }
    for (int groupId : directory.listGroupIds()) {
      deleteQuarantinedFiles(groupId, openStores.containsKey(groupId));
    }
    return eventCount == stores.getTransferEventCount() ? "" : "transferring a state";
  }

  private PurgeProgress advanceStorePurge(int groupId, HistoryStore store) {
    try {
      // A group without a barrier comes from a later split, so its first state has the deletions.
      return stores.advancePurge(store, purgeNumber, barrierIndexes.getOrDefault(groupId, 1L));
    } catch (CorruptDataException e) {
      // Otherwise only the group's next write would start the repair.
      GroupRuntime group = groups.findGroup(groupId);
      if (group != null) {
        group.getReplica().reportCorruption(e);
      }
      return new PurgeProgress(Phase.CATCHING_UP, 0);
    }
  }

  private void deleteQuarantinedFiles(int groupId, boolean open) throws IOException {
    Path path = directory.getGroupDirectory(groupId);
    RunDirectory files = new DiskRunDirectory(path);
    Quarantine.deleteAllFiles(files);
    // Missing metadata never authorizes the deletion of a store.
    // A crash during a replica's deletion can leave its manifest, which holds no stream's data.
    if (!open && !files.listFiles().stream().allMatch(name -> name.startsWith("manifest"))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "%s belongs to no replica of the node. Delete it if group %d is healthy"
              .formatted(path, groupId));
    }
  }
}
