package io.pinlog.server.backup;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StageRequest;
import io.pinlog.api.v1.StageResponse;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.storage.runs.RunEnvironment;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * The states that a restore builds on this node, one for each replica at most. None is part of the
 * cluster before its partition adopts it. Thread-safe; blocks.
 */
public final class StagingArea implements AutoCloseable {
  private final DataDirectory directory;
  private final RunEnvironment stores;
  private final StandbyFollower standby;
  private final Map<Integer, StagedStore> storesByGroupId = new ConcurrentHashMap<>();

  /** Each staging request uses one thread, which ends once it is idle. */
  private final PieceWindow window = new PieceWindow(Runtime.getRuntime().maxMemory());

  private final Executor readers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("backup-read-", 0).factory());

  private volatile boolean isStopping;

  public StagingArea(DataDirectory directory, RunEnvironment stores, StandbyFollower standby)
      throws IOException {
    this.directory = directory;
    this.standby = standby;
    this.stores = stores;
    directory.listStagedGroupIds().forEach(this::getStore);
  }

  /** Returns whether a partition with {@code catalog} may still adopt a staged state. */
  static boolean needsState(StoredCatalog catalog) {
    return catalog.getRevision() == 0 || (catalog.getRestoring() && !catalog.getHasAdoptedState());
  }

  /** Passes the complete state of {@code backupId} to {@code consumer}, or returns false. */
  public boolean useStore(int groupId, String backupId, Consumer<HistoryStore> consumer) {
    return standby.useStore(groupId, backupId, consumer)
        || getStore(groupId).useCompleteStore(backupId, consumer);
  }

  StageResponse stagePieces(GroupRuntime group, Request request) {
    StageRequest stage = request.getBackupRequest().getStage();
    StreamIds.validateName("backup ID", stage.getBackupId());
    PartitionStateMachine machine = BackupService.getStateMachine(group);
    if (isStopping) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The node is stopping");
    } else if (!machine.getSlots().equals(request.getPartitionSlots())) {
      throw new PinlogException(
          ErrorCode.WRONG_PARTITION,
          "Expected partition %d to have %d slots, found %d"
              .formatted(
                  group.getGroupId(),
                  Slots.countSlots(request.getPartitionSlots()),
                  Slots.countSlots(machine.getSlots())));
    }
    StagedStore store = getStore(group.getGroupId());
    // Without the lock, another restore could delete a state after its begin has been confirmed.
    synchronized (store) {
      StoredCatalog catalog = machine.getCatalog();
      boolean hasBegun = catalog.getRevision() > 0;
      if (hasBegun && !catalog.getBackupId().equals(stage.getBackupId())) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Expected partition %d to be empty, or to be restoring backup %s, found another state"
                .formatted(group.getGroupId(), stage.getBackupId()));
      } else if (!needsState(catalog)) {
        return StageResponse.newBuilder().setIsComplete(true).setHasBegun(true).build();
      } else if (stage.getDiscard()) {
        if (!hasBegun) {
          store.deleteState();
        }
        return StageResponse.getDefaultInstance();
      }
      return store.loadPieces(stage, request.getPartitionSlots()).setHasBegun(hasBegun).build();
    }
  }

  void deleteUnusedStates(GroupTable groups) {
    storesByGroupId.forEach(
        (groupId, store) -> {
          GroupRuntime group = groups.findGroup(groupId);
          if (group == null || !needsState(BackupService.getStateMachine(group).getCatalog())) {
            store.deleteState();
          }
        });
  }

  /** Refuses the requests that are still queued. */
  void stopLoading() {
    isStopping = true;
  }

  @Override
  public void close() {
    storesByGroupId.values().forEach(StagedStore::closeSession);
  }

  private StagedStore getStore(int groupId) {
    return storesByGroupId.computeIfAbsent(
        groupId,
        _ -> new StagedStore(directory.getStagingDirectory(groupId), stores, readers, window));
  }
}
