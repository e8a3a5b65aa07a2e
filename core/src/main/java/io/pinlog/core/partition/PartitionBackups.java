package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Schedules;
import io.pinlog.api.SignalEvents;
import io.pinlog.api.v1.BackupMarker;
import io.pinlog.api.v1.BackupReply;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SchedulePage;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.SignalEvent;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.core.history.BackupMarkerTable;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.imports.ImportBackup;
import io.pinlog.core.replica.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A partition's part in the backups of feature level 4: its markers, the holds from which a cut is
 * chosen, and the adoption of a restored state. The public methods are thread-safe.
 */
public final class PartitionBackups {
  /** What an applied command leaves to do once its log entry has ended. */
  enum EntryAction {
    NONE,
    MARK_BOUNDARY,
    ADOPT_STATE
  }

  private final HistoryStore store;
  private final List<CutHold> holds = new CopyOnWriteArrayList<>();

  /** Those of the open transaction. Confined to the applying thread, like the next field. */
  private final List<SignalEvent> unrecordedEvents = new ArrayList<>();

  private EntryAction entryAction = EntryAction.NONE;
  private volatile StagedState stagedState = (_, _) -> false;

  PartitionBackups(HistoryStore store) {
    this.store = store;
  }

  /** Must precede the first entry. */
  public void setStagedState(StagedState state) {
    stagedState = state;
  }

  public HistoryView openView() {
    return store.openView();
  }

  /** Returns a hold of the last commit and of the later ones, which the caller closes. */
  public CutHold openHold() {
    CutHold hold = new CutHold();
    // In this order, each commit is in the first view or is added later.
    holds.add(hold);
    try (HistoryView view = store.openView()) {
      Catalog catalog = Catalog.loadCatalog(view, Catalog.EMPTY);
      Restore.checkNotRestoring(catalog);
      hold.start(store::openView, catalog.toLogIndex(0));
      return hold;
    } catch (RuntimeException e) {
      hold.close();
      throw e;
    }
  }

  /** Returns whether {@code view} lacks streams that existed at {@code logIndex}. */
  public static boolean hasLaterDeletion(HistoryView view, long logIndex) {
    return DeletionNotices.getLastDeletionIndex(view) > logIndex;
  }

  Response applyCommand(CommandContext context, BackupRequest request) {
    FeatureLevels.requireFourthLevel(context.featureLevel, "backup_request");
    BackupReply.Builder reply = BackupReply.newBuilder();
    if (request.hasAdopt()) {
      markAdopted(context, request.getAdopt().getBackupId());
    } else if (request.hasWatchFence() || request.hasFence()) {
      PassivePartitions.applyFenceCommand(context, request);
    } else if (request.getWitness() != 0) {
      reply.getWitnessBuilder().setProcessId(request.getWitness()).setLogIndex(context.logIndex);
      BackupMarkerTable.addWitness(context.transaction, reply.getWitness());
    } else if (request.getMark().getId() != 0) {
      reply.setMarker(addMarker(context, request.getMark()));
    } else {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a marker's ID, a witness or an adoption, found %s",
          request.getOperationCase());
    }
    return Response.newBuilder().setBackupReply(reply).build();
  }

  private BackupMarker addMarker(CommandContext context, BackupMarker requested) {
    Restore.checkNotRestoring(context.getCatalog());
    BackupMarker marker =
        BackupMarkerTable.addMarker(
            context.transaction,
            BackupMarker.newBuilder()
                .setId(requested.getId())
                .setParentId(requested.getParentId())
                .setParentWitness(requested.getParentWitness())
                .setIsContinuous(
                    requested.getIsContinuous()
                        && context.featureLevel >= FeatureLevels.FIFTH_LEVEL)
                .setAppliedIndex(context.logIndex - context.getCatalog().toLogIndex(0))
                .setLogIndex(context.logIndex)
                .build());
    entryAction = entryAction == EntryAction.NONE ? EntryAction.MARK_BOUNDARY : entryAction;
    return marker;
  }

  private void markAdopted(CommandContext context, String backupId) {
    StoredCatalog stored = context.getCatalog().getStored();
    if (backupId.isEmpty() || !stored.getBackupId().equals(backupId)) {
      throw createRefusal(
          ErrorCode.CONFLICT, "Expected a partition that has begun to restore backup %s", backupId);
    } else if (stored.getRestoring() && !stored.getHasAdoptedState()) {
      context.updateCatalog(catalog -> catalog.setHasAdoptedState(true));
      entryAction = EntryAction.ADOPT_STATE;
    }
  }

  EntryAction takeEntryAction() {
    EntryAction action = entryAction;
    entryAction = EntryAction.NONE;
    return action;
  }

  void markBoundary() {
    store.markBackupBoundary();
  }

  /**
   * Atomically replaces the state with the staged one, plus the few entries that {@code current}
   * has in an empty partition. Every replica stages the same pieces, so all get the same state.
   */
  void adoptState(HistoryReader current, long index, ByteString descriptor) {
    String backupId = Catalog.loadCatalog(current, Catalog.EMPTY).getStored().getBackupId();
    boolean isStaged =
        stagedState.useStore(
            backupId,
            staged -> {
              HistoryTransaction transaction = staged.beginTransaction();
              prepareState(current, transaction);
              transaction.commit(staged.getAppliedIndex() + 1, staged.getDescriptor());
              store.copyState(staged, current.getSlots(), index, descriptor);
            });
    if (!isStaged) {
      throw new CorruptDataException(
          "Log entry %d adopts backup %s, which this replica has not staged, so it needs the state of a peer"
              .formatted(index, backupId));
    }
  }

  /** Is safe to repeat after a crash. */
  private static void prepareState(HistoryReader current, HistoryTransaction staged) {
    for (Table table : Table.values()) {
      // The markers of the empty partition do not describe the adopted history.
      if (table != Table.BACKUP_MARKERS && !table.isInLayers()) {
        current.scanPrefix(
            table,
            ByteString.EMPTY,
            (key, value) -> {
              staged.putValue(table, key, value);
              return true;
            });
      }
    }
    staged.scanPrefix(
        Table.IMPORT_BUCKETS,
        ByteString.EMPTY,
        (key, value) -> {
          staged.putValue(Table.IMPORT_BUCKETS, key, ImportBackup.endBucket(value));
          return true;
        });
  }

  /**
   * Must precede the refusal. Unlike an applied delivery, it has no record that a cut could see. A
   * closed parent repeats the refusal of its start after those of the signals behind it, so that no
   * cut has the start's outcome without them.
   */
  void noteRefusal(CommandContext context, StreamKey receiver, Delivery delivery) {
    if (delivery.getFailure().getReason().equals(Deliveries.PARENT_CLOSED_REASON)
        || DeliveryOutcomes.getOutcome(context.transaction, receiver, delivery).getStatus()
            == DeliveryStatus.DELIVERY_PENDING) {
      unrecordedEvents.add(
          SignalEvents.createEvent(
              SignalEvent.Stage.DELIVERED,
              Deliveries.createRequestId(delivery.getId()),
              context.logIndex));
    }
  }

  /**
   * Follows the write of a schedule, whose result is {@code page}. A cut must not have a run that
   * its schedule has not decided, because no overlap rule would ever apply to that run.
   */
  void noteScheduleWrite(CommandContext context, SchedulePage page) {
    for (StoredSchedule stored : page.getSchedulesList()) {
      ScheduleStatus status = stored.getStatus();
      if (stored.getRevision() == context.logIndex
          && stored.getStarting()
          && status.getWaitingTimesMsCount() > 0) {
        unrecordedEvents.add(
            SignalEvents.createEvent(
                SignalEvent.Stage.DECIDED,
                Schedules.createStreamId(status.getSchedule(), status.getWaitingTimesMs(0)),
                context.logIndex));
      }
    }
  }

  void onCommit() {
    if (!holds.isEmpty()) {
      holds.removeIf(CutHold::isSealed);
      holds.forEach(
          hold -> hold.addCommit(store.getAppliedIndex(), store::openView, unrecordedEvents));
    }
    unrecordedEvents.clear();
  }

  void onStateReplaced() {
    holds.forEach(CutHold::missCommit);
    unrecordedEvents.clear();
    entryAction = EntryAction.NONE;
  }
}
