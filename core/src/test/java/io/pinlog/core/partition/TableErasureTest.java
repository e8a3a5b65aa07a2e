package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Digests;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Outcomes;
import io.pinlog.api.SearchValues;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceMarker;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.IndexBatch;
import io.pinlog.api.v1.IndexProgress;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.api.v1.IndexWork;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes a stream's ID and payload to each table that can hold them, and searches all tables after
 * the deletion. {@code PurgeTest} searches the files.
 */
class TableErasureTest extends PartitionFixture {
  /** Part of every stream ID, request ID, payload and message of the fixture. */
  private static final String SECRET = "secret";

  private static final ByteString SECRET_JSON = ByteString.copyFromUtf8("\"" + SECRET + "\"");
  private static final String WORKFLOW_ID = "claim/legacy:" + SECRET;
  private static final String PLAIN_STREAM_ID = "log/" + SECRET;
  private static final Pin PIN =
      createPin(1).toBuilder().setEngineVersion(Digests.ENGINE_VERSION).build();

  /** The fixture must write the secret to exactly these. */
  private static final Set<Table> FILLED_TABLES =
      EnumSet.of(
          Table.DUE_TASKS,
          Table.TASKS,
          Table.SNAPSHOTS,
          Table.VALUES,
          Table.HANDOFFS,
          Table.PREVIOUS_PINS,
          Table.LAST_DELIVERIES,
          Table.REFUSED_DELIVERIES,
          Table.CLOSE_TIMES,
          Table.DELETION_NOTICES,
          Table.IMPORT_QUARANTINE,
          Table.REPLIES,
          Table.SEARCH_ROWS,
          Table.SEARCH_ENTRIES,
          Table.SEARCH_PROGRESS,
          Table.RETENTION,
          Table.REQUEST_OUTCOMES,
          Table.EFFECT_QUEUES);

  /** These hold only configuration, counts, or hashes of IDs and rows. */
  private static final Set<Table> TABLES_WITHOUT_STREAM_DATA =
      EnumSet.of(
          Table.TOMBSTONES,
          Table.FINE_VERSION_COUNTS,
          Table.COARSE_VERSION_COUNTS,
          Table.STALE_APPEND_COUNTS,
          Table.REFUSED_DELIVERY_COUNTS,
          Table.IMPORT_TOTALS,
          Table.IMPORT_BUCKETS,
          Table.IMPORT_ROW_FINGERPRINTS,
          Table.IMPORT_SOURCE_PROBES,
          Table.IMPORT_NAMESPACES,
          Table.CATALOG,
          Table.HANDOFF_RING,
          Table.METADATA_COMMAND_HASHES,
          Table.METADATA_REQUEST_IDS,
          Table.METADATA_COUNTERS,
          Table.FEATURE_LEVEL,
          Table.SEARCH_INDEXES,
          Table.REFUSAL_QUOTAS,
          Table.REVOKED_TOKENS,
          Table.EDIT_REVISIONS,
          Table.EXPIRED_OUTCOMES,
          Table.BACKUP_MARKERS);

  /** These can hold stream data, but a deletion does not change them, and the fixture omits it. */
  private static final Set<Table> TABLES_OF_OTHER_WRITERS =
      EnumSet.of(
          // Empty once a bucket is copied, which precedes any deletion.
          Table.IMPORT_SLICES,
          Table.IMPORT_STAGED_CHANGES,
          Table.IMPORT_STAGED_PARTS,
          // A purge edits the reports of rollouts, and waits for the projectors. See PurgeTest.
          Table.METADATA_ENTRIES,
          Table.METADATA_RESPONSES,
          Table.PROJECTION_ROWS,
          // A cursor can name a stream until its reader continues.
          Table.PROJECTION_CHECKPOINTS,
          Table.CONSUMER_GROUPS,
          // A purge erases the refusals of deleted runs. See ErasureTest.
          Table.SCHEDULES);

  private final Set<Table> filledTables = EnumSet.noneOf(Table.class);
  private long feedSequence;

  @Test
  void eachTableIsInOneSet() {
    assertThat(Iterables.concat(FILLED_TABLES, TABLES_WITHOUT_STREAM_DATA, TABLES_OF_OTHER_WRITERS))
        .containsExactlyInAnyOrder(Table.values());
    assertThat(FILLED_TABLES).containsAll(Table.listTables(Table.Deletion.STREAM_PREFIX));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTableKeepsTheIdOrThePayloadOfADeletedStream(boolean expires) {
    deployApplication();
    importWorkflow();
    runWorkflow();
    storeRefusals();
    indexWorkflow();
    writePlainStream();
    storeCursors();

    DeleteStreamsCommand.Builder deletion = DeleteStreamsCommand.newBuilder();
    if (expires) {
      RetentionCommand.Builder policy = RetentionCommand.newBuilder();
      policy.getSetPolicyBuilder().setStreamType("claim").setRevision(1).setClosedAfterMs(1_000);
      applyCommand(StoreCommand.newBuilder().setRetention(policy));
      deletion.setConfigurationIndex(machine.getConfigurationIndex()).setTimeMs(60_000);
    }
    deleteStream(deletion, WORKFLOW_ID);
    deleteStream(DeleteStreamsCommand.newBuilder(), PLAIN_STREAM_ID);
    assertThat(findTablesWithSecret()).containsExactly(Table.DELETION_NOTICES);
    for (String streamType : List.of("claim", "log")) {
      RetentionCommand.Builder trim = RetentionCommand.newBuilder();
      trim.getTrimNoticesBuilder()
          .setStreamType(streamType)
          .setMaxTimeMs(Long.MAX_VALUE)
          .setMaxLogIndex(Long.MAX_VALUE);
      applyCommand(StoreCommand.newBuilder().setRetention(trim));
    }

    assertThat(findTablesWithSecret()).isEmpty();
    assertThat(filledTables).containsExactlyInAnyOrderElementsOf(FILLED_TABLES);
  }

  @Test
  void indexIsBuiltAfterTheDeletionOfTheStreamAtItsCursors() {
    deployApplication();
    importWorkflow();
    runWorkflow();
    indexWorkflow();
    writePlainStream();
    storeCursors();

    deleteStream(DeleteStreamsCommand.newBuilder(), PLAIN_STREAM_ID);

    IndexBatch batch = getIndexWork(getIndexWork(0).getIds(0)).getBatch();
    assertThat(batch.getRowsList()).extracting(IndexRow::getStreamId).containsExactly(WORKFLOW_ID);
    assertThat(batch.getHasMore()).isFalse();
  }

  @Test
  void cursorsAreUnchangedAtTheFourthLevel() {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    deployApplication();
    importWorkflow();
    runWorkflow();
    indexWorkflow();
    writePlainStream();
    storeCursors();

    deleteStream(DeleteStreamsCommand.newBuilder(), PLAIN_STREAM_ID);

    assertThat(findTablesWithSecret()).contains(Table.RETENTION, Table.SEARCH_PROGRESS);
  }

  /** The change after the fence is quarantined. */
  private void importWorkflow() {
    ImportCommand.Builder acquisition = ImportCommand.newBuilder();
    acquisition
        .getAcquireBuilder()
        .getNamespaceBuilder()
        .setImportName("legacy")
        .setStreamPrefix("claim/legacy:")
        .setBucketCount(1)
        .setPin(PIN);
    applyImportCommand(acquisition);
    appendFeed(FeedRecord.newBuilder().setKey(SECRET).setData(SECRET_JSON));
    appendFeed(FeedRecord.newBuilder().setFence(FenceMarker.getDefaultInstance()));
    appendFeed(FeedRecord.newBuilder().setKey(SECRET).setData(SECRET_JSON));
    applyImportCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));
  }

  private void runWorkflow() {
    long epoch = loadStream(WORKFLOW_ID).getOwnership().getEpoch();
    applyRequest(createParking(WORKFLOW_ID, epoch, 1, /* parked= */ false));
    StreamRecord.Builder signal =
        createStep(
                SECRET,
                createDecision(DecisionKind.SCHEDULE_EFFECT, "pay", 0),
                createDecision(DecisionKind.DEFER_REPLY, "", 0))
            .setPin(PIN);
    signal.getDeliveryIdBuilder().setSenderId("claim/sender");
    applyRequest(createAppend(WORKFLOW_ID, epoch, 1, signal));

    StoreCommand.Builder queueing = StoreCommand.newBuilder();
    queueing
        .getUpdateEffectBuilder()
        .setApplication("freight")
        .setOwner("worker")
        .getTaskBuilder()
        .setStreamId(WORKFLOW_ID)
        .setTaskId("effect:1:0")
        .setPosition(1)
        .getRemoteBuilder()
        .setQueueIndex(1);
    applyCommand(queueing);

    StoreCommand.Builder snapshot = StoreCommand.newBuilder();
    snapshot
        .getPutSnapshotsBuilder()
        .addSnapshotsBuilder()
        .setStreamId(WORKFLOW_ID)
        .setPosition(1)
        .setRelease(RELEASE_A)
        .setDigest(signal.getDigest());
    applyCommand(snapshot);

    applyRequest(
        createAppend(
            WORKFLOW_ID,
            epoch,
            2,
            createStep(SECRET + 2)
                .setPin(PIN)
                .setKind(RecordKind.EFFECT_FINISHED)
                .setTaskId("effect:1:0"),
            createMigration(SECRET + 3),
            createStep(SECRET + 4, createDecision(DecisionKind.COMPLETE_WORKFLOW, "", 0))
                .setRelease(RELEASE_B)
                .setPin(createPin(2))
                .setTimeMs(5_000)));
  }

  private void storeRefusals() {
    applyRequest(DeliveryOutcomesTest.createRefusal(WORKFLOW_ID, 1, SECRET));
    applyRequest(RequestOutcomesTest.createRefusal(WORKFLOW_ID, SECRET + 5, SECRET, 6_000));
    // An expiry keeps the outcome of a deletion, whose reason is a constant.
    Request.Builder refusedDeletion =
        RequestOutcomesTest.createRefusal(
            WORKFLOW_ID, Outcomes.DELETION_ID_PREFIX + SECRET, "WORKFLOW_OPEN", 6_000)
            .toBuilder();
    refusedDeletion
        .getStoreCommandBuilder()
        .getStoreOutcomeBuilder()
        .getOutcomeBuilder()
        .getRefusalBuilder()
        .setMessage(WORKFLOW_ID);
    applyRequest(refusedDeletion.build());

    StoreCommand.Builder firstLevelRefusal = StoreCommand.newBuilder();
    firstLevelRefusal
        .getWriteValuesBuilder()
        .setApplication("freight")
        .setOwner("worker")
        .setTable(Deliveries.FIRST_LEVEL_REFUSAL_TABLE)
        .addEntriesBuilder()
        .setSlot(Slots.computeSlot(WORKFLOW_ID))
        .setValue(Delivery.newBuilder().setReceiverId(WORKFLOW_ID).build().toByteString());
    applyCommand(firstLevelRefusal);
  }

  private void indexWorkflow() {
    SearchCommand.Builder creation = SearchCommand.newBuilder();
    creation.getCreateBuilder().setStreamType("claim").setName("main").addFields("text");
    applyCommand(StoreCommand.newBuilder().setSearch(creation));
    IndexBatch.Builder batch = getIndexWork(getIndexWork(0).getIds(0)).getBatch().toBuilder();
    batch
        .getRowsBuilder(0)
        .clearValues()
        .addValues(SearchValues.encodeString(SECRET, featureLevel));
    applyCommand(StoreCommand.newBuilder().setSearch(SearchCommand.newBuilder().setWrite(batch)));
  }

  private void writePlainStream() {
    HandoffRequest.Builder handoff =
        createHandoff("other", acquireEventType())
            .setStreamId(PLAIN_STREAM_ID)
            .setRequestId(SECRET);
    applyRequest(createAppend(PLAIN_STREAM_ID, handOff(handoff), 0, createEvent(SECRET)));
  }

  /** Each cursor stops at the plain stream, whose type is not that of its scan. */
  private void storeCursors() {
    RetentionCommand.Builder indexing = RetentionCommand.newBuilder();
    indexing
        .getIndexStreamsBuilder()
        .setStreamType("claim")
        .getPageBuilder()
        .getNextBuilder()
        .setStreamId(PLAIN_STREAM_ID);
    applyCommand(StoreCommand.newBuilder().setRetention(indexing));

    ByteString streamKey = new StreamKey(PLAIN_STREAM_ID).toBytes();
    // The format of SubscriptionCursors: the table, the stream and the position.
    ByteString lastKey =
        new KeyBuilder().addBytes(ByteString.fromHex("01")).addBytes(streamKey).addLong(0).build();
    IndexBatch.Builder batch = IndexBatch.newBuilder();
    try (HistoryView view = store.openView()) {
      batch.setIndex(SearchIndexes.listIndexes(view, "claim").getFirst());
      IndexProgress stored = SearchIndexes.getProgress(view, batch.getIndex().getId());
      batch
          .setProgress(stored)
          .getProgressBuilder()
          .setRevision(stored.getRevision() + 1)
          .setLowIndex(0)
          .setHighIndex(view.getAppliedIndex())
          .setLastKey(lastKey)
          .getScanBuilder()
          .setNextKey(streamKey);
    }
    applyCommand(StoreCommand.newBuilder().setSearch(SearchCommand.newBuilder().setWrite(batch)));
  }

  private void deleteStream(DeleteStreamsCommand.Builder deletion, String streamId) {
    deletion
        .addTargetsBuilder()
        .setStreamId(streamId)
        .setRecordCount(loadStream(streamId).getHead().getNextPosition());
    applyCommand(
        StoreCommand.newBuilder()
            .setRetention(RetentionCommand.newBuilder().setDeleteStreams(deletion)));
  }

  private IndexWork getIndexWork(long indexId) {
    SearchQuery.Builder query =
        SearchQuery.newBuilder().setGetWork(indexId).setFeatureLevel(featureLevel);
    return getResult(executeQuery(StoreQuery.newBuilder().setSearch(query))).getSearch().getWork();
  }

  private void appendFeed(FeedRecord.Builder record) {
    record.getPositionBuilder().setOffset(++feedSequence);
    ImportCommand.Builder command = ImportCommand.newBuilder();
    command.getAppendFeedBuilder().setFirstSequence(feedSequence).addRecords(record);
    applyImportCommand(command);
  }

  private void applyImportCommand(ImportCommand.Builder command) {
    command.setImportName("legacy").setImporterEpoch(1);
    applyRequest(Request.newBuilder().setSlot(0).setImportCommand(command).build());
  }

  private void applyCommand(StoreCommand.Builder command) {
    applyRequest(createRequest(command));
  }

  private void applyRequest(Request request) {
    applySuccessfully(request);
    filledTables.addAll(findTablesWithSecret());
  }

  private Set<Table> findTablesWithSecret() {
    Set<Table> tables = EnumSet.noneOf(Table.class);
    try (HistoryView view = store.openView()) {
      for (Table table : Table.values()) {
        if (!view.scanPrefix(
            table,
            ByteString.EMPTY,
            (key, value) -> !key.concat(value).toStringUtf8().contains(SECRET))) {
          tables.add(table);
        }
      }
    }
    return tables;
  }
}
