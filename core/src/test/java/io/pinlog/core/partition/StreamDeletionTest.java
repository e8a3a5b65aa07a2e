package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Outcomes;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ClosedStreamSource;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.IndexStreamsCommand;
import io.pinlog.api.v1.InspectStreamRequest;
import io.pinlog.api.v1.InspectionPage;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ListClosedStreamsRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.PutSnapshotsRequest;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionQuery;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoredHandoff;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.api.v1.TrimNoticesCommand;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.StreamStates;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamDeletionTest extends PartitionFixture {
  private static final Decision COMPLETION = createDecision(DecisionKind.COMPLETE_WORKFLOW, "", 0);

  private long epoch;

  @BeforeEach
  void deployClaims() {
    epoch = deployApplication();
  }

  @Test
  void removesEveryEntryAndCountOfAStreamAndRefusesItsRevival() {
    DeliveryId delivery = DeliveryId.newBuilder().setSenderId("claim/sender").build();
    Request start = createAppend(CLAIM, epoch, 0, createStep("a").setDeliveryId(delivery));
    applySuccessfully(start);
    applySuccessfully(DeliveryOutcomesTest.createRefusal(CLAIM, 1, "reason"));
    storeFirstLevelRefusal(CLAIM);
    Request snapshot =
        createRequest(
            StoreCommand.newBuilder()
                .setPutSnapshots(
                    PutSnapshotsRequest.newBuilder()
                        .addSnapshots(
                            Snapshot.newBuilder()
                                .setStreamId(CLAIM)
                                .setRelease(RELEASE_A)
                                .setDigest(createHash("a")))));
    applySuccessfully(snapshot);
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            1,
            createMigration("b"),
            createStep("c", COMPLETION).setRelease(RELEASE_B).setPin(createPin(2))));
    assertThat(inspectStream(CLAIM).getLastDeliveriesList()).containsExactly(delivery);
    assertThat(listTablesThatName(CLAIM)).hasSize(6);

    assertThat(deleteStream(CLAIM).getRecordCount()).isEqualTo(3);

    assertRefused(ErrorCode.STREAM_DELETED, start);
    assertRefused(ErrorCode.STREAM_DELETED, createParking(CLAIM, epoch, 3, true));
    assertFailure(
        ErrorCode.STREAM_DELETED,
        executeQuery(
            StoreQuery.newBuilder()
                .setLoadStream(LoadStreamRequest.newBuilder().setStreamId(CLAIM))));
    applySuccessfully(snapshot);
    assertThat(
            applySuccessfully(DeliveryOutcomesTest.createRefusal(CLAIM, 2, "other"))
                .getDelivery()
                .getFailure()
                .getReason())
        .isEqualTo("WORKFLOW_DELETED");
    assertThat(listTablesThatName(CLAIM)).containsExactly(Table.DELETION_NOTICES);
    StoreQuery.Builder withoutCounts = StoreQuery.newBuilder().setOmitsVersionCounts(true);
    withoutCounts.getGetPartitionStateBuilder();
    assertThat(getResult(executeQuery(withoutCounts)).getPartitionState())
        .isEqualTo(getPartitionState().toBuilder().clearVersionCounts().build());
    assertThat(getPartitionState().getVersionCountsList())
        .hasSize(2)
        .allMatch(
            count ->
                count.getOpenCount() == 0
                    && count.getClosedCount() == 0
                    && count.getMigratedCount() == 0);
  }

  @Test
  void keepsAWorkflowThatIsOpenOrHasTasksOrHasChangedSinceItsInspection() {
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            0,
            createStep("a", createDecision(DecisionKind.SCHEDULE_EFFECT, "pay", 0))));
    assertThat(inspectStream(CLAIM).getRefusal().getReason()).isEqualTo("WORKFLOW_OPEN");
    deleteStream(CLAIM);
    applySuccessfully(createAppend(CLAIM, epoch, 1, createStep("b", COMPLETION)));
    assertThat(inspectStream(CLAIM).getRefusal().getReason()).isEqualTo("TASKS_PENDING");
    deleteStream(CLAIM);
    Request outdated = createDeletion(DeleteStreamsCommand.newBuilder(), CLAIM);
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            2,
            createStep("c").setKind(RecordKind.EFFECT_FINISHED).setTaskId("effect:0:0")));
    applySuccessfully(outdated);
    assertThat(readRequestIds(CLAIM)).containsExactly("a", "b", "c");
    assertThat(deleteStream(CLAIM).getRecordCount()).isEqualTo(3);
  }

  @Test
  void expiresOnlyUnderTheCurrentPolicyAndForgetsACloseThatAResetUndid() {
    closeWorkflow(CLAIM, 5_000);
    closeWorkflow("claim/reset", 4_000);
    applySuccessfully(
        createAppend("claim/reset", epoch, 1, createStep("r").setKind(RecordKind.RESET)));
    assertThat(listClosedIds(4_999)).isEmpty();
    assertThat(listClosedIds(5_000)).containsExactly(CLAIM);

    var expiry = DeleteStreamsCommand.newBuilder().setConfigurationIndex(setPolicy(1, 1_000));
    applySuccessfully(createDeletion(expiry.setTimeMs(5_999), CLAIM));
    long removalIndex = setPolicy(2, 0);
    assertRefused(ErrorCode.CONFLICT, createDeletion(expiry.setTimeMs(6_000), CLAIM));
    applySuccessfully(createDeletion(expiry.setConfigurationIndex(removalIndex), CLAIM));
    assertThat(readRequestIds(CLAIM)).hasSize(1);

    applySuccessfully(createDeletion(expiry.setConfigurationIndex(setPolicy(3, 1_000)), CLAIM));
    assertThat(listClosedIds(5_000)).isEmpty();
    deleteStream(CLAIM);
    deleteStream(CLAIM);
    assertThat(readChanges(SubscriptionCursor.newBuilder()))
        .filteredOn(change -> change.getStreamId().equals(CLAIM))
        .extracting(change -> change.getRecord().getTombstone().getExpired())
        .containsExactly(true, false);
  }

  @Test
  void expiryKeepsARefusedDeletionUntilTheStreamIsErased() {
    String outcomeId = Outcomes.DELETION_ID_PREFIX + "a";
    closeWorkflow(CLAIM, 5_000);
    applySuccessfully(RequestOutcomesTest.createRefusal(CLAIM, outcomeId, "reason", 6_000));
    var expiry = DeleteStreamsCommand.newBuilder().setConfigurationIndex(setPolicy(1, 1_000));
    applySuccessfully(createDeletion(expiry.setTimeMs(6_000), CLAIM));
    applySuccessfully(RequestOutcomesTest.createSweep(6_000, ByteString.EMPTY));

    assertRefused(
        ErrorCode.REJECTED,
        createDeletion(DeleteStreamsCommand.newBuilder().setOutcomeId(outcomeId), CLAIM));

    assertThat(inspectStream(CLAIM).getTombstone().getExpired()).isTrue();
    deleteStream(CLAIM);
    assertThat(listTablesThatName(CLAIM)).doesNotContain(Table.REQUEST_OUTCOMES);
  }

  @Test
  void expiryLeavesNoStreamIdInARefusedDeletion() {
    closeWorkflow(CLAIM, 5_000);
    Request.Builder refusal =
        RequestOutcomesTest.createRefusal(CLAIM, Outcomes.DELETION_ID_PREFIX + "a", "reason", 6_000)
            .toBuilder();
    refusal
        .getStoreCommandBuilder()
        .getStoreOutcomeBuilder()
        .getOutcomeBuilder()
        .getRefusalBuilder()
        .setMessage("Stream " + CLAIM + " is open");
    applySuccessfully(refusal.build());
    var expiry = DeleteStreamsCommand.newBuilder().setConfigurationIndex(setPolicy(1, 1_000));

    applySuccessfully(createDeletion(expiry.setTimeMs(6_000), CLAIM));

    assertThat(listTablesThatName(CLAIM)).containsExactly(Table.DELETION_NOTICES);
  }

  @Test
  void closedWorkflowsOfTheFirstLevelAreIndexedLater() {
    closeWorkflow(CLAIM, 5_000);
    revertToSecondLevel(
        transaction -> {
          StreamKey stream = new StreamKey(CLAIM);
          StreamState.Builder state =
              StreamStates.parseState(transaction.getStreamState(stream)).toBuilder();
          ClosedStreams.removeFromIndex(transaction, stream, state);
          transaction.putStreamState(stream, state.build().toByteString());
        });
    assertThat(listTablesThatName(CLAIM)).isEmpty();

    InspectionPage page = listClosedStreams(ClosedStreamSource.UNINDEXED_HEADS, Long.MAX_VALUE);
    applySuccessfully(
        createRetentionRequest(
            RetentionCommand.newBuilder()
                .setIndexStreams(
                    IndexStreamsCommand.newBuilder().setStreamType("claim").setPage(page))));
    assertThat(listClosedIds(4_999)).isEmpty();
    assertThat(listClosedIds(5_000)).containsExactly(CLAIM);
  }

  @Test
  void subscriptionGetsEachDeletionOnceOrIsRefusedAfterItsNoticePeriod() {
    long eventEpoch = acquireEventType();
    List<String> streamIds = new ArrayList<>();
    for (int key = 0; key < 5; key++) {
      closeWorkflow("claim/" + key, 1);
      applySuccessfully(createAppend("log/" + key, eventEpoch, 0, createEvent("a")));
      streamIds.addAll(List.of("claim/" + key, "log/" + key));
    }
    SubscriptionCursor.Builder cursor = SubscriptionCursor.newBuilder();
    assertThat(readChanges(cursor)).hasSameSizeAs(streamIds);
    SubscriptionCursor.Builder stoppedCursor = cursor.clone();

    applySuccessfully(
        createDeletion(DeleteStreamsCommand.newBuilder(), streamIds.toArray(String[]::new)));
    assertRefused(
        ErrorCode.STREAM_DELETED,
        createRequest(createHandoff("writer", eventEpoch).setStreamId("log/0")));
    assertThat(readChanges(cursor))
        .allMatch(change -> change.getRecord().getKind() == RecordKind.DELETED)
        .extracting(StreamChange::getStreamId)
        .containsExactlyInAnyOrderElementsOf(streamIds);

    applySuccessfully(
        createRetentionRequest(
            RetentionCommand.newBuilder()
                .setTrimNotices(
                    TrimNoticesCommand.newBuilder()
                        .setStreamType("claim")
                        .setMaxLogIndex(Long.MAX_VALUE))));
    assertThat(listTablesThatName(CLAIM)).isEmpty();
    assertThat(readChanges(cursor)).isEmpty();
    assertThat(readChanges(SubscriptionCursor.newBuilder())).isEmpty();
    var stopped = ReadChangesRequest.newBuilder().setCursor(stoppedCursor);
    assertThat(
            executeQuery(StoreQuery.newBuilder().setReadChanges(stopped)).getFailure().getReason())
        .isEqualTo(RetentionPolicies.DELETIONS_MISSED);
    assertThat(
            getResult(
                    executeQuery(
                        StoreQuery.newBuilder().setReadChanges(stopped.addStreamTypes("log"))))
                .getReadChanges()
                .getChangesList())
        .hasSize(5);
  }

  @Test
  void readerOfArchivesGetsADeletionBeyondItsMaxLogIndex() {
    SubscriptionCursor.Builder cursor = SubscriptionCursor.newBuilder();
    readChanges(cursor);
    closeWorkflow(CLAIM, 1);
    closeWorkflow("claim/other", 1);
    long maxLogIndex = getPartitionState().getAppliedIndex();
    deleteStream(CLAIM);
    deleteStream("claim/other");
    var request = ReadChangesRequest.newBuilder().setReadsArchives(true).setMaxRecordCount(1);

    ReadChangesResponse first =
        getResult(executeQuery(StoreQuery.newBuilder().setReadChanges(request))).getReadChanges();
    request.setCursor(cursor).setMaxLogIndex(maxLogIndex);
    ReadChangesResponse bounded =
        getResult(executeQuery(StoreQuery.newBuilder().setReadChanges(request))).getReadChanges();

    assertThat(first.getCursor().getStartIndex()).isEqualTo(getPartitionState().getAppliedIndex());
    assertThat(bounded.getChangesList()).map(StreamChange::getStreamId).containsExactly(CLAIM);
    assertThat(bounded.getCursor().getStartIndex()).isZero();
  }

  @Test
  void handoffsKeepNoIdOfADeletedStream() {
    long typeEpoch = acquireEventType();
    Map<String, Request> handoffs = new HashMap<>();
    Map<String, Long> epochs = new HashMap<>();
    Consumer<String> createStream =
        streamId -> {
          var handoff = createHandoff("other", typeEpoch).setStreamId(streamId);
          epochs.put(streamId, handOff(handoff.setRequestId("take " + streamId)));
          handoffs.put(streamId, createRequest(handoff));
          applySuccessfully(createAppend(streamId, epochs.get(streamId), 0, createEvent("a")));
        };
    List.of("log/a", "log/b", "log/kept").forEach(createStream);
    Map<ByteString, StoredHandoff> ring = readHandoffRing();
    deleteStream("log/a");
    revertToSecondLevel(transaction -> writePlainHandoffs(transaction, ring));
    assertThat(listTablesThatName("log/a"))
        .containsExactly(Table.HANDOFFS, Table.DELETION_NOTICES, Table.HANDOFF_RING);

    List.of("log/c", "log/late").forEach(createStream);
    deleteStream("log/b");
    deleteStream("log/c");
    for (String streamId : List.of("log/a", "log/b", "log/c")) {
      assertThat(listTablesThatName(streamId)).containsExactly(Table.DELETION_NOTICES);
    }
    for (String streamId : List.of("log/kept", "log/late")) {
      assertThat(applySuccessfully(handoffs.get(streamId)).getHandoff().getEpoch())
          .isEqualTo(epochs.get(streamId));
      // Both halves of a split keep the ring, and only one of them would see the deletion.
      assertThat(listTablesThatName(streamId)).containsExactly(Table.HANDOFFS);
    }
  }

  @Test
  void handoffsAreConvertedInBatchesBetweenRetriesAndDeletions() {
    long typeEpoch = acquireEventType();
    Map<Request, Long> epochs = new HashMap<>();
    for (int index = 0; index < 2 * HandoffKeys.CONVERSION_BATCH_COUNT; index++) {
      var handoff =
          createHandoff("other", typeEpoch)
              .setStreamId("log/" + index + "-kept")
              .setRequestId("take");
      epochs.put(createRequest(handoff), handOff(handoff));
    }
    for (String streamId : List.of("log/early", "log/late")) {
      long streamEpoch = handOff(createHandoff("other", typeEpoch).setStreamId(streamId));
      applySuccessfully(createAppend(streamId, streamEpoch, 0, createEvent("a")));
    }
    Map<ByteString, StoredHandoff> ring = readHandoffRing();
    deleteStream("log/early");
    revertToSecondLevel(transaction -> writePlainHandoffs(transaction, ring));
    assertThat(hasUnconvertedHandoffs()).isTrue();

    deleteStream("log/late");
    assertThat(listTablesThatName("log/late"))
        .containsExactly(Table.DELETION_NOTICES, Table.HANDOFF_RING);
    var added = createHandoff("other", typeEpoch).setStreamId("log/added");
    epochs.put(createRequest(added), handOff(added));
    for (int batchCount = 1; batchCount <= 3; batchCount++) {
      assertThat(hasUnconvertedHandoffs()).isEqualTo(batchCount < 3);
      epochs.forEach(
          (retry, expectedEpoch) ->
              assertThat(applySuccessfully(retry).getHandoff().getEpoch())
                  .isEqualTo(expectedEpoch));
      applySuccessfully(createDeletion(DeleteStreamsCommand.newBuilder()));
    }

    assertThat(listTablesThatName("log/early")).containsExactly(Table.DELETION_NOTICES);
    assertThat(listTablesThatName("log/late")).containsExactly(Table.DELETION_NOTICES);
    assertThat(listTablesThatName("-kept")).containsExactly(Table.HANDOFFS);
  }

  private Map<ByteString, StoredHandoff> readHandoffRing() {
    Map<ByteString, StoredHandoff> ring = new HashMap<>();
    try (HistoryView view = store.openView()) {
      view.scanPrefix(
          Table.HANDOFF_RING,
          ByteString.EMPTY,
          (ringKey, key) -> {
            ring.put(ringKey, view.getMessage(Table.HANDOFFS, key, StoredHandoff.parser()));
            return true;
          });
    }
    return ring;
  }

  /** Stores the handoffs of streams under the keys of feature levels 1 and 2. */
  private static void writePlainHandoffs(
      HistoryTransaction transaction, Map<ByteString, StoredHandoff> ring) {
    ring.forEach(
        (ringKey, handoff) -> {
          HandoffRequest request = handoff.getRequest();
          if (request.hasStreamId()) {
            int slot = Slots.computeSlot(request.getStreamId());
            ByteString key = HandoffKeys.createPlainKey(slot, request);
            transaction.deleteValue(Table.HANDOFFS, HandoffKeys.createKey(slot, request));
            transaction.putValue(Table.HANDOFFS, key, handoff.toByteString());
            transaction.putValue(Table.HANDOFF_RING, ringKey, key);
          }
        });
  }

  /** Leaves the state of a partition that has been idle since feature level 2. */
  private void revertToSecondLevel(Consumer<HistoryTransaction> writer) {
    HistoryTransaction transaction = store.beginTransaction();
    writer.accept(transaction);
    transaction.putValue(
        Table.FEATURE_LEVEL, ByteString.copyFromUtf8("feature-level"), Keys.encodeLong(2));
    transaction.commit(store.getAppliedIndex() + 1, store.getDescriptor());
    machine = new PartitionStateMachine(store, Slots.ALL);
  }

  private boolean hasUnconvertedHandoffs() {
    var query = StoreQuery.newBuilder().setGetPartitionState(Empty.getDefaultInstance());
    return getResult(executeQuery(query)).getPartitionState().getHasUnconvertedHandoffs();
  }

  @Test
  void deletesAReceiverThatHasOnlyRefusals() {
    applySuccessfully(DeliveryOutcomesTest.createRefusal(CLAIM, 1, "reason"));
    assertThat(listTablesThatName("shipment/1")).containsExactly(Table.REFUSED_DELIVERIES);

    deleteStream(CLAIM);
    assertThat(listTablesThatName("shipment/1")).isEmpty();
    assertRefused(ErrorCode.STREAM_DELETED, createAppend(CLAIM, epoch, 0, createStep("a")));
    deleteStream("claim/absent");
    assertThat(inspectStream("claim/absent").getRefusal().getCode()).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void keepsNoFirstLevelRefusalOfADeletedReceiver() {

    closeWorkflow("claim/early", 1);
    closeWorkflow("claim/late", 1);
    var expiry =
        DeleteStreamsCommand.newBuilder()
            .setConfigurationIndex(setPolicy(1, 1_000))
            .setTimeMs(6_000);
    applySuccessfully(createDeletion(expiry, "claim/early"));
    List.of("claim/early", "claim/late", "claim/unstarted", "claim/kept")
        .forEach(this::storeFirstLevelRefusal);
    revertToSecondLevel(_ -> {});
    assertThat(listFirstLevelRefusals(this)).hasSize(4);

    applySuccessfully(createDeletion(expiry, "claim/late"));
    deleteStream("claim/unstarted");

    assertThat(listFirstLevelRefusals(this)).containsExactly(createFirstLevelRefusal("claim/kept"));
  }

  @Test
  void restoreKeepsNoFirstLevelRefusalOfADeletedReceiver() {
    RestoredPartition target = new RestoredPartition(this);
    closeWorkflow(CLAIM, 1);
    deleteStream(CLAIM);
    RestoreCommand.Builder load = RestoreCommand.newBuilder();
    load.getLoadBuilder().addAllChanges(readChanges(SubscriptionCursor.newBuilder()));
    target.applySuccessfully(RestoredPartition.createRestore(load));
    load.clear();
    load.getLoadBuilder()
        .addFirstLevelRefusals(createFirstLevelRefusal(CLAIM))
        .addFirstLevelRefusals(createFirstLevelRefusal("claim/kept"));

    target.applySuccessfully(RestoredPartition.createRestore(load));
    target.applySuccessfully(
        RestoredPartition.createRestore(
            RestoreCommand.newBuilder().setActivate(BackupResponse.getDefaultInstance())));

    assertThat(listFirstLevelRefusals(target))
        .containsExactly(createFirstLevelRefusal("claim/kept"));
  }

  private void storeFirstLevelRefusal(String receiverId) {
    var write =
        WriteValuesRequest.newBuilder()
            .setApplication("freight")
            .setOwner("worker")
            .setTable(Deliveries.FIRST_LEVEL_REFUSAL_TABLE)
            .addEntries(createFirstLevelRefusal(receiverId));
    applySuccessfully(createRequest(StoreCommand.newBuilder().setWriteValues(write)));
  }

  private static KeyValue createFirstLevelRefusal(String receiverId) {
    return KeyValue.newBuilder()
        .setSlot(Slots.computeSlot(receiverId))
        .setValue(Delivery.newBuilder().setReceiverId(receiverId).build().toByteString())
        .build();
  }

  private List<KeyValue> listFirstLevelRefusals(PartitionFixture partition) {
    StoreQuery.Builder query = StoreQuery.newBuilder();
    query.getReadValuesBuilder().setTable(Deliveries.FIRST_LEVEL_REFUSAL_TABLE);
    return getResult(partition.executeQuery(query)).getReadValues().getEntriesList();
  }

  private void closeWorkflow(String streamId, long timeMs) {
    applySuccessfully(
        createAppend(streamId, epoch, 0, createStep("a", COMPLETION).setTimeMs(timeMs)));
  }

  /** Returns the new configuration index. */
  private long setPolicy(long revision, long closedAfterMs) {
    applySuccessfully(
        createRetentionRequest(
            RetentionCommand.newBuilder()
                .setSetPolicy(
                    RetentionPolicy.newBuilder()
                        .setStreamType("claim")
                        .setRevision(revision)
                        .setClosedAfterMs(closedAfterMs))));
    return machine.getConfigurationIndex();
  }

  private Tombstone deleteStream(String streamId) {
    return applySuccessfully(createDeletion(DeleteStreamsCommand.newBuilder(), streamId))
        .getInspections()
        .getStreams(0)
        .getTombstone();
  }

  private Request createDeletion(DeleteStreamsCommand.Builder command, String... streamIds) {
    command.clearTargets();
    for (String streamId : streamIds) {
      command
          .addTargetsBuilder()
          .setStreamId(streamId)
          .setRecordCount(inspectStream(streamId).getHead().getNextPosition());
    }
    return createRetentionRequest(RetentionCommand.newBuilder().setDeleteStreams(command));
  }

  private static Request createRetentionRequest(RetentionCommand.Builder command) {
    return createRequest(StoreCommand.newBuilder().setRetention(command));
  }

  private StreamInspection inspectStream(String streamId) {
    return readInspections(
            RetentionQuery.newBuilder()
                .setInspectStream(InspectStreamRequest.newBuilder().setStreamId(streamId)))
        .getStreams(0);
  }

  private List<String> listClosedIds(long maxCloseTimeMs) {
    return listClosedStreams(ClosedStreamSource.CLOSE_TIME_INDEX, maxCloseTimeMs)
        .getStreamsList()
        .stream()
        .map(stream -> stream.getHead().getStreamId())
        .toList();
  }

  private InspectionPage listClosedStreams(ClosedStreamSource source, long maxCloseTimeMs) {
    return readInspections(
        RetentionQuery.newBuilder()
            .setListClosedStreams(
                ListClosedStreamsRequest.newBuilder()
                    .setStreamType("claim")
                    .setSource(source)
                    .setMaxCloseTimeMs(maxCloseTimeMs)));
  }

  private InspectionPage readInspections(RetentionQuery.Builder query) {
    return getResult(executeQuery(StoreQuery.newBuilder().setRetention(query))).getInspections();
  }

  /** Reads pages of three records, and advances {@code cursor}. */
  private List<StreamChange> readChanges(SubscriptionCursor.Builder cursor) {
    List<StreamChange> changes = new ArrayList<>();
    ReadChangesResponse page;
    do {
      page =
          getResult(
                  executeQuery(
                      StoreQuery.newBuilder()
                          .setReadChanges(
                              ReadChangesRequest.newBuilder()
                                  .setCursor(cursor)
                                  .setMaxRecordCount(3))))
              .getReadChanges();
      assertThat(page.getChangesCount()).isLessThanOrEqualTo(3);
      changes.addAll(page.getChangesList());
      cursor.clear().mergeFrom(page.getCursor());
    } while (!page.getCaughtUp());
    return changes;
  }

  private List<Table> listTablesThatName(String streamId) {
    try (HistoryView view = store.openView()) {
      return Arrays.stream(Table.values())
          .filter(
              table ->
                  !view.scanPrefix(
                      table,
                      ByteString.EMPTY,
                      (key, value) -> !key.concat(value).toStringUtf8().contains(streamId)))
          .toList();
    }
  }
}
