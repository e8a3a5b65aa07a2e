package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SplitOrigin;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.UpdateEffectCommand;
import io.pinlog.core.CommitWatches;
import io.pinlog.core.HistoryStateMachine;
import io.pinlog.core.StoredFeatureLevel;
import io.pinlog.core.command.Command;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.imports.ImportHandler;
import io.pinlog.core.imports.ImportStateMachine;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.raft.Checkpoint;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates and routes the commands and queries of one partition. */
public final class PartitionStateMachine extends HistoryStateMachine {
  private static final ByteString LAST_SPLIT_KEY = ByteString.copyFromUtf8("last-split");

  private final SlotRange initialSlots;
  private final ImportHandler importHandler;
  private final PartitionBackups backups;
  private final CommitWatches watches = new CommitWatches();

  /** Belongs to the log entry at {@code entryIndex}. */
  private final Set<String> raisedStreamTypes = new HashSet<>();

  private long entryIndex;

  /** Includes the open transaction. Null if the stored catalog was unreadable. */
  private @Nullable Catalog appliedCatalog;

  /** The catalog is stored whole, so a transaction writes only its last revision. */
  private @Nullable Catalog unsavedCatalog;

  private volatile Catalog committedCatalog = Catalog.EMPTY;
  private volatile SlotRange appliedSlots;
  private volatile @Nullable SplitOrigin lastSplit;

  /** {@code slots} are those before the partition's splits. The caller closes {@code store}. */
  public PartitionStateMachine(HistoryStore store, SlotRange slots) {
    this(store, slots, new ImportStateMachine());
  }

  public PartitionStateMachine(HistoryStore store, SlotRange slots, ImportHandler importHandler) {
    super(store);
    this.initialSlots = slots;
    this.appliedSlots = slots;
    this.importHandler = importHandler;
    backups = new PartitionBackups(store);
    try (HistoryView view = store.openView()) {
      onStateReplaced(view);
    } catch (CorruptDataException e) {
      // The first command reads the catalog again, and its exception starts the repair.
      appliedCatalog = null;
    }
  }

  public PartitionBackups getBackups() {
    return backups;
  }

  @Override
  public CommitWatches getWatches() {
    return watches;
  }

  /** Thread-safe. */
  public StoredCatalog getCatalog() {
    return committedCatalog.getStored();
  }

  @Override
  public long getConfigurationIndex() {
    return committedCatalog.getStored().getConfigurationIndex();
  }

  @Override
  public Set<ByteString> getReferencedReleases() {
    return committedCatalog.getReferencedReleases();
  }

  @Override
  public String findApplication(String streamType) {
    ApplicationOwnership application = committedCatalog.findApplicationOfType(streamType);
    return application == null ? "" : application.getApplication();
  }

  @Override
  public SlotRange getSlots() {
    return appliedSlots;
  }

  @Override
  public Optional<SplitOrigin> findLastSplit() {
    return Optional.ofNullable(lastSplit);
  }

  @Override
  public boolean canSplit(int childId) {
    return findSplitRefusal(childId).isEmpty();
  }

  /** Thread-safe. If it sees a split, so does a later call of {@link #getSlots}. */
  @Override
  public synchronized Optional<String> findSplitRefusal(int childId) {
    try (HistoryView view = openView()) {
      SlotRange childSlots = Splits.getUpperHalf(readSlots(view));
      if (!Splits.isDivisible(readSlots(view)) || Splits.computeChildId(childSlots) != childId) {
        return Optional.of("its slots have no half with the group ID " + childId);
      }
      StoredCatalog catalog = loadCatalog(view).getStored();
      if (catalog.getRestoring() && !PassivePartitions.isFollowing(catalog)) {
        return Optional.of("it is being restored");
      }
      if (!importHandler.canSplit(view, childSlots)) {
        return Optional.of("it is a single bucket of an import that has not completed");
      }
      return KeyedRows.canSplit(view, loadCatalog(view))
          ? Optional.empty()
          : Optional.of(
              "it has deleted streams of a keyed projection whose rows precede feature level 4, which `pinlog projection rebuild` replaces");
    }
  }

  @Override
  public synchronized void applySplit(long index, byte[] descriptor, int childId) {
    finishBatch();
    if (!canSplit(childId)) {
      applyDescriptor(index, descriptor);
      return;
    }
    SplitOrigin split =
        PartitionSplits.createOrigin(
            Splits.getUpperHalf(appliedSlots), Checkpoint.fromBytes(descriptor));
    commitSeparately(
        index,
        descriptor,
        transaction -> {
          transaction.putValue(Table.CATALOG, LAST_SPLIT_KEY, split.toByteString());
          transaction.restrictSlots(Splits.getLowerHalf(appliedSlots));
        });
  }

  @Override
  protected Supplier<Response> applyDecodedCommand(
      HistoryTransaction transaction, long index, Command command) {
    if (index != entryIndex) {
      entryIndex = index;
      raisedStreamTypes.clear();
    }
    Catalog catalog = appliedCatalog == null ? loadCachedState(transaction) : appliedCatalog;
    CommandContext context =
        new CommandContext(
            transaction,
            catalog.toLogIndex(index),
            appliedSlots,
            getFeatureLevel(),
            raisedStreamTypes,
            catalog);
    Supplier<Response> response =
        switch (command) {
          case Command.Append append -> applyAppend(context, append);
          case Command.Parsed parsed -> {
            Response result = applyRequest(context, parsed.request());
            yield () -> result;
          }
        };
    appliedCatalog = context.getCatalog();
    if (!appliedCatalog.equals(catalog)) {
      unsavedCatalog = appliedCatalog;
    }
    return response;
  }

  @Override
  protected Response answerQuery(HistoryView view, Request request) {
    SlotRange slots = readSlots(view);
    validateRequest(slots, request);
    if (!request.hasBackupQuery()) {
      Restore.checkNotRestoring(committedCatalog);
      PassivePartitions.checkQuery(committedCatalog, request);
    }
    return switch (request.getOperationCase()) {
      case BACKUP_QUERY ->
          Response.newBuilder()
              .setBackup(answerBackupQuery(view, request.getBackupQuery()))
              .build();
      case STORE_QUERY -> Response.newBuilder().setStore(answerStoreQuery(view, request)).build();
      case IMPORT_QUERY -> importHandler.executeQuery(view, slots, request.getImportQuery());
      default ->
          throw createRefusal(
              ErrorCode.INVALID_ARGUMENT,
              "Expected a partition query, found %s",
              request.getOperationCase());
    };
  }

  @Override
  protected void onFeatureLevelRaised(HistoryTransaction transaction, int oldLevel, int newLevel) {
    if (oldLevel < FeatureLevels.THIRD_LEVEL && newLevel >= FeatureLevels.THIRD_LEVEL) {
      HandoffKeys.convertToThirdLevel(transaction);
      DeliveryOutcomes.deleteOrphanedFirstLevelRefusals(transaction);
    }
  }

  @Override
  protected void finishEntry(HistoryTransaction current, ByteString descriptor) {
    switch (backups.takeEntryAction()) {
      case NONE -> {}
      case MARK_BOUNDARY -> {
        finishBatch();
        backups.markBoundary();
      }
      case ADOPT_STATE -> {
        prepareCommit(current);
        backups.adoptState(current, getAppliedIndex(), descriptor);
        reloadState();
      }
    }
  }

  @Override
  protected void prepareCommit(HistoryTransaction transaction) {
    if (unsavedCatalog != null) {
      unsavedCatalog.saveCatalog(transaction);
      unsavedCatalog = null;
    }
  }

  /** A restore loads records with their original log indexes, in any order. */
  @Override
  protected boolean areRecordsOrdered() {
    return appliedCatalog != null && !appliedCatalog.getStored().getRestoring();
  }

  @Override
  protected Optional<PinlogException> findRevocationFailure(HistoryTransaction transaction) {
    return PassivePartitions.findRevocationFailure(
        appliedCatalog == null ? loadCachedState(transaction) : appliedCatalog);
  }

  @Override
  protected void onCommit() {
    if (appliedCatalog != null) {
      committedCatalog = appliedCatalog;
    }
    backups.onCommit();
    watches.notifyKey(CommitWatches.ANY_ENTRY_KEY);
  }

  @Override
  protected void onStateReplaced(HistoryView view) {
    backups.onStateReplaced();
    entryIndex = 0;
    unsavedCatalog = null;
    appliedSlots = readSlots(view);
    appliedCatalog = loadCachedState(view);
    committedCatalog = appliedCatalog;
    watches.notifyKey(CommitWatches.ANY_ENTRY_KEY);
  }

  private Catalog loadCachedState(HistoryReader reader) {
    lastSplit = reader.getMessage(Table.CATALOG, LAST_SPLIT_KEY, SplitOrigin.parser());
    return Catalog.loadCatalog(reader, Catalog.EMPTY);
  }

  private Supplier<Response> applyAppend(CommandContext context, Command.Append append) {
    checkTargetSlot(context.slots, append.stream().getSlot());
    Restore.checkNotRestoring(context.getCatalog());
    PassivePartitions.checkActive(context.getCatalog());
    watches.notifyAppend(append.stream());
    return new StreamCommands(context, append.stream()).appendRecords(append);
  }

  private Response applyRequest(CommandContext context, Request request) {
    if (context.featureLevel < getMinFeatureLevel(request.getStoreCommand())) {
      // An older build parses it as a command without an operation.
      request = request.toBuilder().setStoreCommand(StoreCommand.getDefaultInstance()).build();
    }
    validateRequest(context.slots, request);
    if (!request.hasRestoreCommand() && !request.hasBackupRequest()) {
      Restore.checkNotRestoring(context.getCatalog());
      PassivePartitions.checkActive(context.getCatalog());
    }
    return switch (request.getOperationCase()) {
      case STORE_COMMAND -> applyStoreCommand(context, request);
      case RESTORE_COMMAND -> Restore.applyCommand(context, request.getRestoreCommand());
      case BACKUP_REQUEST -> backups.applyCommand(context, request.getBackupRequest());
      case IMPORT_COMMAND ->
          importHandler.applyCommand(
              new PartitionImportContext(context), request.getImportCommand());
      default ->
          throw createRefusal(
              ErrorCode.INVALID_ARGUMENT,
              "Expected a partition command, found %s",
              request.getOperationCase());
    };
  }

  private static int getMinFeatureLevel(StoreCommand command) {
    return switch (command.getOperationCase()) {
      case STORE_OUTCOME,
          SWEEP_OUTCOMES,
          LIST_REFUSAL,
          ANONYMIZE_REFUSAL,
          SEARCH,
          CONSUMER_GROUP,
          UPDATE_EFFECT,
          WRITE_SCHEDULE ->
          FeatureLevels.FOURTH_LEVEL;
      case APPEND,
          HANDOFF,
          INSTALL_DEPLOYMENT,
          DECLARE_STREAM_TYPE,
          SET_PARKING,
          PUT_SNAPSHOTS,
          WRITE_VALUES,
          WRITE_ROWS,
          DELETE_SNAPSHOTS,
          REFUSE_DELIVERY,
          RECORD_ATTEMPTS,
          RETENTION,
          WITHDRAW_REFUSAL,
          OPERATION_NOT_SET ->
          0;
    };
  }

  private Response applyStoreCommand(CommandContext context, Request request) {
    StoreCommand command = request.getStoreCommand();
    SlotRange slots = context.slots;
    StoreResponse.Builder response = StoreResponse.newBuilder();
    switch (command.getOperationCase()) {
      case APPEND -> {
        StreamKey stream = resolveStream(slots, request, command.getAppend().getStreamId());
        return applyAppend(context, Command.Append.fromRequest(stream, command.getAppend())).get();
      }
      case HANDOFF -> {
        HandoffRequest scope = command.getHandoff();
        Handoff handoff = new Handoff(context, scope);
        return scope.hasStreamId()
            ? handoff.handOffStream(resolveStream(slots, request, scope.getStreamId()))
            : handoff.handOffSlots();
      }
      case INSTALL_DEPLOYMENT ->
          Declarations.installDeployment(context, command.getInstallDeployment().getDeployment());
      case DECLARE_STREAM_TYPE ->
          Declarations.declareStreamType(context, command.getDeclareStreamType().getStreamType());
      case SET_PARKING ->
          new StreamCommands(
                  context, resolveStream(slots, request, command.getSetParking().getStreamId()))
              .setParking(command.getSetParking());
      case PUT_SNAPSHOTS ->
          command
              .getPutSnapshots()
              .getSnapshotsList()
              .forEach(snapshot -> Snapshots.putSnapshot(context, snapshot));
      case DELETE_SNAPSHOTS -> Snapshots.deleteSnapshots(context, command.getDeleteSnapshots());
      case REFUSE_DELIVERY -> {
        Delivery delivery = command.getRefuseDelivery();
        StreamKey receiver = resolveStream(slots, request, delivery.getReceiverId());
        backups.noteRefusal(context, receiver, delivery);
        response.setDelivery(DeliveryOutcomes.refuseDelivery(context, receiver, delivery));
      }
      case WITHDRAW_REFUSAL -> {
        Delivery refusal = command.getWithdrawRefusal();
        StreamKey receiver = resolveStream(slots, request, refusal.getReceiverId());
        DeliveryOutcomes.withdrawRefusal(context.transaction, receiver, refusal);
      }
      case STORE_OUTCOME -> {
        StreamKey stream = resolveStream(slots, request, command.getStoreOutcome().getStreamId());
        response.setStoreOutcome(
            RequestOutcomes.storeOutcome(context, stream, command.getStoreOutcome()));
      }
      case LIST_REFUSAL -> {
        Delivery refusal = command.getListRefusal();
        StreamKey sender = resolveStream(slots, request, refusal.getId().getSenderId());
        DeliveryOutcomes.listRefusalInSender(context, sender, refusal);
      }
      case ANONYMIZE_REFUSAL -> {
        Delivery refusal = command.getAnonymizeRefusal();
        StreamKey receiver = resolveStream(slots, request, refusal.getReceiverId());
        DeliveryOutcomes.anonymizeRefusal(context.transaction, receiver, refusal.getId());
      }
      case SWEEP_OUTCOMES ->
          response.setSweepCursor(
              RequestOutcomes.sweepOutcomes(context, command.getSweepOutcomes()));
      case RECORD_ATTEMPTS ->
          PendingTasks.recordAttempts(
              context.transaction,
              resolveStream(slots, request, command.getRecordAttempts().getStreamId()),
              command.getRecordAttempts());
      case RETENTION -> RetentionCommands.applyCommand(context, command.getRetention(), response);
      case SEARCH -> SearchIndexes.applyCommand(context, command);
      case CONSUMER_GROUP -> {
        ConsumerGroupCommand update = command.getConsumerGroup();
        response.setConsumerGroup(GroupCheckpoints.applyCommand(context, command));
        if (!update.hasExtend() && update.getAcquire().getLeaseId() == 0) {
          watches.notifyKey(CommitWatches.createGroupKey(update.getGroup().getName()));
        }
      }
      case UPDATE_EFFECT -> {
        UpdateEffectCommand update = command.getUpdateEffect();
        StreamKey stream = resolveStream(slots, request, update.getTask().getStreamId());
        response.setUpdateEffect(EffectQueues.updateEffect(context, stream, update));
      }
      case WRITE_SCHEDULE -> {
        response.setSchedules(ScheduleTable.writeSchedule(context, command));
        backups.noteScheduleWrite(context, response.getSchedules());
      }
      case WRITE_ROWS -> KeyedRows.writeRows(context, command.getWriteRows());
      case WRITE_VALUES -> Values.writeValues(context, command.getWriteValues());
      case OPERATION_NOT_SET ->
          throw new IllegalStateException("A command without an operation passed validation");
    }
    return Response.newBuilder().setStore(response).build();
  }

  private StoreResponse.Builder answerStoreQuery(HistoryView view, Request request) {
    StoreQuery query = request.getStoreQuery();
    if (query.getMinAppliedIndex() > 0) {
      long appliedIndex = loadCatalog(view).toLogIndex(view.getAppliedIndex());
      if (appliedIndex < query.getMinAppliedIndex()) {
        throw createRefusal(
            ErrorCode.UNAVAILABLE,
            "Expected an applied index of at least %d, found %d",
            query.getMinAppliedIndex(),
            appliedIndex);
      }
    }
    SlotRange slots = readSlots(view);
    StoreResponse.Builder response = StoreResponse.newBuilder();
    return switch (query.getOperationCase()) {
      case READ_STREAM ->
          response.setReadStream(
              new StreamQueries(
                      view, resolveStream(slots, request, query.getReadStream().getStreamId()))
                  .readStream(query.getReadStream()));
      case LOAD_STREAM ->
          response.setLoadStream(
              new StreamQueries(
                      view, resolveStream(slots, request, query.getLoadStream().getStreamId()))
                  .loadStream(loadCatalog(view), query.getLoadStream()));
      case FIND_RECORD ->
          response.setFindRecord(
              new StreamQueries(
                      view, resolveStream(slots, request, query.getFindRecord().getStreamId()))
                  .findRecord(loadCatalog(view), query.getFindRecord().getRequestId()));
      case FIND_REQUESTS ->
          response.setFindRequests(
              new StreamQueries(
                      view, resolveStream(slots, request, query.getFindRequests().getStreamId()))
                  .findRequests(loadCatalog(view), query.getFindRequests().getRequestIdsList()));
      case SEARCH ->
          response.setSearch(
              SearchScan.answerQuery(
                  view, loadCatalog(view), getFeatureLevel(), query.getSearch()));
      case CONSUMER_GROUP ->
          response.setConsumerGroup(
              new GroupQueries(view, loadCatalog(view), slots, query.getConsumerGroup())
                  .answerQuery());
      case FIND_REPLY ->
          response.setFindReply(
              new StreamQueries(
                      view, resolveStream(slots, request, query.getFindReply().getStreamId()))
                  .findReply(query.getFindReply()));
      case READ_HISTORIES ->
          response.setReadHistories(
              StreamQueries.readHistories(view, slots, query.getReadHistories()));
      case LIST_STREAMS ->
          response.setListStreams(new StreamListing(query.getListStreams()).readPage(view));
      case LIST_DUE_TASKS ->
          response.setListDueTasks(PendingTasks.listDueTasks(view, query.getListDueTasks()));
      case READ_EFFECT_QUEUE ->
          response.setEffectQueue(EffectQueues.readPage(view, query.getReadEffectQueue()));
      case SCHEDULE ->
          response.setSchedules(
              ScheduleTable.answerQuery(view, loadCatalog(view), slots, query.getSchedule()));
      case LIST_TASKS ->
          response.setListTasks(
              TaskListing.readPage(
                  view,
                  resolveStream(slots, request, query.getListTasks().getStreamId()),
                  query.getListTasks()));
      case GET_DELIVERY -> {
        StreamKey receiver = resolveStream(slots, request, query.getGetDelivery().getReceiverId());
        yield response.setDelivery(
            DeliveryOutcomes.getOutcome(view, receiver, query.getGetDelivery()));
      }
      case LIST_DELIVERIES ->
          response.setListDeliveries(
              new DeliveryListing(query.getListDeliveries()).readPage(view, slots));
      case ROWS ->
          response.setRows(KeyedRows.answerQuery(view, loadCatalog(view), slots, query.getRows()));
      case READ_VALUES ->
          response.setReadValues(Values.readValues(view, slots, query.getReadValues()));
      case READ_CHANGES ->
          response.setReadChanges(
              Subscriptions.readChanges(view, loadCatalog(view), slots, query.getReadChanges()));
      case LIST_UNUSED_SNAPSHOTS ->
          response.setListUnusedSnapshots(
              Snapshots.listUnusedSnapshots(
                  view, loadCatalog(view), query.getListUnusedSnapshots()));
      case RETENTION ->
          RetentionCommands.answerQuery(view, loadCatalog(view), slots, query.getRetention());
      case GET_PARTITION_STATE ->
          response.setPartitionState(getPartitionState(view, query.getOmitsVersionCounts()));
      case OPERATION_NOT_SET ->
          throw new IllegalStateException("A query without an operation passed validation");
    };
  }

  private BackupResponse answerBackupQuery(HistoryView view, BackupQuery query) {
    if (query.hasReadWorkerState()) {
      return WorkerStateBackup.readPage(view, readSlots(view), query.getReadWorkerState());
    }
    return switch (query.getOperationCase()) {
      case GET_CATALOG -> CutHold.describeView(view);
      case READ_DELETION_ENTRIES ->
          TableBackup.readEntries(
              view, Table.listTables(Table.Backup.FULL_ONLY), query.getReadDeletionEntries());
      case READ_IMPORT_ENTRIES -> {
        // Every backup of level 3 begins with this query, and no restore sends it.
        TableBackup.checkCommand(view, query.getClientFeatureLevel());
        yield TableBackup.readEntries(
            view, Table.listTables(Table.Backup.COPIED), query.getReadImportEntries());
      }
      default ->
          throw createRefusal(
              ErrorCode.INVALID_ARGUMENT,
              "Expected a partition's backup query, found %s",
              query.getOperationCase());
    };
  }

  private PartitionState getPartitionState(HistoryView view, boolean omitsVersionCounts) {
    StoredCatalog catalog = loadCatalog(view).getStored();
    return PartitionState.newBuilder()
        .setSlots(readSlots(view))
        .setAppliedIndex(loadCatalog(view).toLogIndex(view.getAppliedIndex()))
        .addAllApplications(catalog.getApplicationsList())
        .addAllStreamTypes(catalog.getStreamTypesList())
        .setHasUnconvertedHandoffs(HandoffKeys.hasUnconvertedKeys(view))
        .addAllVersionCounts(
            omitsVersionCounts ? List.of() : Statistics.listVersionCounts(view, readSlots(view)))
        .setFeatureLevel(StoredFeatureLevel.readLevel(view))
        .setRefusedDeliveryCount(Statistics.getRefusedDeliveryCount(view, readSlots(view)))
        .setStaleAppendCount(Statistics.getStaleAppendCount(view, readSlots(view)))
        .build();
  }

  private Catalog loadCatalog(HistoryView view) {
    return Catalog.loadCatalog(view, committedCatalog);
  }

  private SlotRange readSlots(HistoryView view) {
    return Slots.containsRange(view.getSlots(), initialSlots) ? initialSlots : view.getSlots();
  }

  private static void validateRequest(SlotRange slots, Request request) {
    RequestValidator.validateRequest(request);

    if (request.hasSlot()) {
      checkTargetSlot(slots, request.getSlot());
    }
    if (request.hasPartitionSlots()) {
      Slots.checkPartitionSlots(slots, request.getPartitionSlots());
    }
  }

  private static void checkTargetSlot(SlotRange slots, int slot) {
    if (!Slots.containsSlot(slots, slot)) {
      throw createRefusal(
          ErrorCode.NOT_LEADER,
          "Expected a target slot in the partition's range [%d, %d), found %d",
          slots.getStart(),
          slots.getEnd(),
          slot);
    }
  }

  private static StreamKey resolveStream(SlotRange slots, Request request, String streamId) {
    StreamKey stream = new StreamKey(streamId);
    RequestValidator.validateTargetSlot(request, streamId, stream.getSlot());
    Refusals.checkStream(slots, stream);
    return stream;
  }
}
