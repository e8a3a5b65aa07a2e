package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.HeadSnapshots;
import io.pinlog.api.SerializedRecords;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.PutSnapshotsRequest;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.ReadHistoriesRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.ReadValuesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.core.history.StoredMessages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryTest extends PartitionFixture {
  @Test
  void pagesRecordsByCountAndBytes() {
    long epoch = acquireEventType();
    ReadStreamRequest.Builder read =
        ReadStreamRequest.newBuilder().setStreamId("log/1").setMaxRecordCount(2);
    assertFailure(ErrorCode.NOT_FOUND, executeQuery(StoreQuery.newBuilder().setReadStream(read)));
    StreamRecord.Builder large = createEvent("b");
    large.getPayloadBuilder().setData(ByteString.copyFrom(new byte[2 << 20]));
    applySuccessfully(
        createAppend(
            "log/1",
            epoch,
            0,
            createEvent("a"),
            large,
            createEvent("c"),
            createEvent("d"),
            createEvent("e")));
    List<String> pages = new ArrayList<>();
    ReadStreamResponse page;
    do {
      page = getResult(executeQuery(StoreQuery.newBuilder().setReadStream(read))).getReadStream();
      pages.add(
          page.getRecordsList().stream()
              .map(StreamRecord::getRequestId)
              .collect(Collectors.joining()));
      ReadStreamResponse serialized =
          getResult(
                  executeQuery(
                      StoreQuery.newBuilder().setReadStream(read.clone().setSerialized(true))))
              .getReadStream();
      assertThat(serialized.getRecordsList()).isEmpty();
      assertThat(SerializedRecords.parseRecords("log/1", serialized))
          .isEqualTo(page.getRecordsList());
      assertThat(serialized.getNext()).isEqualTo(page.getNext());
      read.setFromPosition(page.getNext());
    } while (page.hasNext());
    assertThat(pages).containsExactly("a", "b", "cd", "e");
  }

  @Test
  void returnsSnapshotOnlyToItsRelease() {
    long epoch = deployApplication();
    applySuccessfully(
        createAppend(CLAIM, epoch, 0, createStep("a"), createStep("b"), createStep("c")));
    Snapshot snapshot = createSnapshot(1, "b");
    for (Snapshot candidate :
        List.of(
            snapshot,
            createSnapshot(0, "a"),
            createSnapshot(2, "divergent"),
            createSnapshot(3, "d"))) {
      applySuccessfully(createSnapshotRequest(candidate));
    }
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        createSnapshotRequest(createSnapshot(2, "c").toBuilder().setChecksum(1).build()));

    LoadStreamRequest.Builder load = LoadStreamRequest.newBuilder().setStreamId(CLAIM);
    assertThat(loadStream(load.setRelease(RELEASE_A)).getSnapshot()).isEqualTo(snapshot);
    assertThat(loadStream(load).getRecordsList())
        .map(StreamRecord::getRequestId)
        .containsExactly("c");
    assertThat(loadStream(load.setRelease(RELEASE_B)).hasSnapshot()).isFalse();
    assertThat(loadStream(load).getRecordsCount()).isEqualTo(3);
    assertThat(loadStream(load.setUseServingRelease(true)).getSnapshot()).isEqualTo(snapshot);
    applySuccessfully(createInstallation(2, RELEASE_B));
    handOff(createApplicationHandoff("worker", epoch, 2));
    assertThat(loadStream(load).hasSnapshot()).isFalse();
  }

  @Test
  void storesValidHeadSnapshotsAndLosesNone() {
    long epoch = deployApplication();
    LoadStreamRequest.Builder load =
        LoadStreamRequest.newBuilder().setStreamId(CLAIM).setRelease(RELEASE_A);
    appendStep(epoch, 0, "a", HeadSnapshots.encodeEntry(createSnapshot(0, "a")));
    appendStep(epoch, 1, "b", HeadSnapshots.encodeEntry(createSnapshot(1, "b")));
    assertThat(loadStream(load).getSnapshot()).isEqualTo(createSnapshot(1, "b"));
    assertThat(loadStream(load.clone().setRelease(RELEASE_B)).hasSnapshot()).isFalse();

    appendStep(epoch, 2, "c", HeadSnapshots.encodeEntry(createSnapshot(2, "c")).substring(0, 37));
    assertThat(loadStream(load).getSnapshot()).isEqualTo(createSnapshot(1, "b"));
    assertThat(loadStream(load).getRecordsCount()).isEqualTo(1);
  }

  private void appendStep(long epoch, long position, String requestId, ByteString headSnapshots) {
    Request.Builder request =
        createAppend(CLAIM, epoch, position, createStep(requestId)).toBuilder();
    request.getStoreCommandBuilder().getAppendBuilder().setHeadSnapshots(headSnapshots);
    applySuccessfully(request.build());
  }

  @Test
  void readsSeveralHistoriesAfterTheirOwnReleasesSnapshots() {
    long epoch = deployApplication();
    applySuccessfully(
        createAppend(CLAIM, epoch, 0, createStep("a"), createStep("b"), createStep("c")));
    applySuccessfully(createSnapshotRequest(createSnapshot(1, "b")));
    List<StreamRecord> records = loadStream(CLAIM).getRecordsList();
    HistoryStart start = HistoryStart.newBuilder().setStreamId(CLAIM).build();

    List<HistoryPage> pages =
        readHistories(
            List.of(
                start.toBuilder().setRelease(RELEASE_A).build(),
                start.toBuilder().setRelease(RELEASE_B).build(),
                start.toBuilder().setFromPosition(1).build(),
                start.toBuilder().setStreamId("claim/absent").build()));

    assertThat(pages).map(HistoryPage::hasSnapshot).containsExactly(true, false, false, false);
    assertThat(pages)
        .map(
            page ->
                page.getRecordsList().stream()
                    .map(bytes -> StoredMessages.parseMessage(StreamRecord.parser(), bytes))
                    .toList())
        .containsExactly(records.subList(2, 3), records, records.subList(1, 3), List.of());
    assertThat(readHistories(Collections.nCopies(10_000, start))).hasSizeBetween(100, 5_000);
  }

  @Test
  void findsTheStoredOnesOfSeveralRequestIds() {
    long epoch = deployApplication();
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a"), createStep("b")));
    var request =
        FindRequestsRequest.newBuilder()
            .setStreamId(CLAIM)
            .addAllRequestIds(List.of("b", "absent", "a"));

    FindRequestsResponse found =
        getResult(executeQuery(StoreQuery.newBuilder().setFindRequests(request))).getFindRequests();

    assertThat(found.getRequestsList())
        .map(stored -> stored.getRequestId() + stored.getPosition())
        .containsExactly("b1", "a0");
    assertThat(found.getNextPosition()).isEqualTo(2);
    assertThat(found.getOwnership().getEpoch()).isEqualTo(epoch);
  }

  private List<HistoryPage> readHistories(List<HistoryStart> starts) {
    var request = ReadHistoriesRequest.newBuilder().addAllStarts(starts);
    return getResult(executeQuery(StoreQuery.newBuilder().setReadHistories(request)))
        .getReadHistories()
        .getPagesList();
  }

  @Test
  void filtersAndPagesStreams() {
    long epoch = deployApplication();
    List<String> claims =
        IntStream.range(0, 20)
            .mapToObj(index -> "claim/" + index)
            .sorted(Comparator.comparingInt(Slots::computeSlot))
            .toList();
    claims.forEach(claim -> applySuccessfully(createAppend(claim, epoch, 0, createStep("a"))));
    applySuccessfully(createAppend("log/1", acquireEventType(), 0, createEvent("a")));
    applySuccessfully(createParking("claim/3", epoch, 1, true));
    applySuccessfully(createAppend("claim/4", epoch, 1, createMigration("b")));
    applySuccessfully(
        createAppend("claim/5", epoch, 1, createStep("b").setKind(RecordKind.CANCELLED)));

    ListStreamsRequest all =
        ListStreamsRequest.newBuilder().setStreamType("claim").setMaxStreamCount(3).build();
    assertThat(listStreamIds(all.toBuilder())).isEqualTo(claims);
    assertThat(listStreamIds(all.toBuilder().setStreamType("clai"))).isEmpty();
    assertThat(listStreamIds(all.toBuilder().setParkedOnly(true))).containsExactly("claim/3");
    assertThat(listStreamIds(all.toBuilder().addLogicVersions(2))).containsExactly("claim/4");
    assertThat(listStreamIds(all.toBuilder().addStatuses(StreamStatus.STREAM_CANCELLED)))
        .containsExactly("claim/5");
    assertThat(
            listStreamIds(
                all.toBuilder()
                    .setSlots(
                        Slots.createRange(
                            Slots.computeSlot(claims.get(2)), Slots.computeSlot(claims.get(9))))))
        .isEqualTo(claims.subList(2, 9));
  }

  @Test
  void advancesWatermarkOnlyPastDeliveredEntries() {
    long workflowEpoch = deployApplication();
    long epoch = acquireEventType();
    applyEntry(
        createAppend("log/1", epoch, 0, createEvent("a"), createEvent("b")),
        createAppend(CLAIM, workflowEpoch, 0, createStep("x")),
        createAppend("log/2", epoch, 0, createEvent("c")));
    long index = machine.getAppliedIndex();
    ReadChangesRequest.Builder read =
        ReadChangesRequest.newBuilder().addStreamTypes("log").setMaxRecordCount(2);
    ReadChangesResponse first =
        getResult(executeQuery(StoreQuery.newBuilder().setReadChanges(read))).getReadChanges();
    assertThat(first.getChangesList())
        .map(change -> change.getRecord().getRequestId())
        .containsExactly("a", "b");
    assertThat(first.getCursor().getLowIndex()).isEqualTo(index - 1);
    assertThat(first.getCaughtUp()).isFalse();
    ReadChangesResponse serialized =
        getResult(
                executeQuery(
                    StoreQuery.newBuilder().setReadChanges(read.clone().setSerialized(true))))
            .getReadChanges();
    assertThat(serialized.getChangesList()).isEmpty();
    assertThat(SerializedRecords.parseChanges(serialized)).isEqualTo(first);

    applySuccessfully(createAppend("log/1", epoch, 2, createEvent("d")));
    ReadChangesResponse second =
        getResult(
                executeQuery(
                    StoreQuery.newBuilder().setReadChanges(read.setCursor(first.getCursor()))))
            .getReadChanges();
    assertThat(second.getChangesList())
        .map(change -> change.getRecord().getRequestId())
        .containsExactly("c", "d");
    assertThat(second.getCursor().getLowIndex()).isEqualTo(index + 1);
    assertThat(second.getCaughtUp()).isTrue();
    assertFailure(
        ErrorCode.INVALID_ARGUMENT,
        executeQuery(
            StoreQuery.newBuilder()
                .setReadChanges(
                    read.setCursor(SubscriptionCursor.newBuilder().setLowIndex(index + 2)))));
  }

  @Test
  void writesValuesOnlyForTheOwnerAndExpectedEntries() {
    deployApplication();
    KeyValue first = createEntry(1, "z", "");
    KeyValue second = createEntry(2, "a", "2");
    WriteValuesRequest write =
        WriteValuesRequest.newBuilder()
            .setApplication("freight")
            .setOwner("worker")
            .setTable("totals")
            .addExpectedEntries(first.toBuilder().clearValue())
            .addEntries(second)
            .addEntries(first)
            .build();
    assertRefused(
        ErrorCode.STALE_EPOCH,
        createRequest(StoreCommand.newBuilder().setWriteValues(write.toBuilder().setOwner("old"))));
    applySuccessfully(createRequest(StoreCommand.newBuilder().setWriteValues(write)));
    assertRefused(
        ErrorCode.CONFLICT, createRequest(StoreCommand.newBuilder().setWriteValues(write)));

    ReadValuesRequest all = ReadValuesRequest.newBuilder().setTable("totals").build();
    ReadValuesResponse page = readValues(all.toBuilder().setMaxEntryCount(1));
    assertThat(page.getEntriesList()).containsExactly(first);
    assertThat(readValues(all.toBuilder().setCursor(page.getCursor())).getEntriesList())
        .containsExactly(second);
    assertThat(readValues(all.toBuilder().setAfter(first)).getEntriesList())
        .containsExactly(second);
    assertThat(
            readValues(all.toBuilder().addKeys(second).addKeys(createEntry(3, "a", "")))
                .getEntriesList())
        .containsExactly(second);
    assertThat(readValues(all.toBuilder().setTable("total")).getEntriesList()).isEmpty();

    applySuccessfully(
        createRequest(
            StoreCommand.newBuilder()
                .setWriteValues(
                    write.toBuilder()
                        .setExpectedEntries(0, first)
                        .setEntries(0, second.toBuilder().clearValue()))));
    assertThat(readValues(all.toBuilder()).getEntriesList()).containsExactly(first);
  }

  private ReadValuesResponse readValues(ReadValuesRequest.Builder request) {
    return getResult(executeQuery(StoreQuery.newBuilder().setReadValues(request))).getReadValues();
  }

  private static KeyValue createEntry(int slot, String key, String value) {
    return KeyValue.newBuilder()
        .setSlot(slot)
        .setKey(ByteString.copyFromUtf8(key))
        .setValue(ByteString.copyFromUtf8(value))
        .build();
  }

  static Snapshot createSnapshot(long position, String requestId) {
    ByteString state = ByteString.copyFromUtf8("state " + requestId);
    return Snapshot.newBuilder()
        .setStreamId(CLAIM)
        .setRelease(RELEASE_A)
        .setPosition(position)
        .setDigest(createHash(requestId))
        .setState(state)
        .setChecksum(Hashes.computeCrc32c(state))
        .build();
  }

  static Request createSnapshotRequest(Snapshot snapshot) {
    return createRequest(
        StoreCommand.newBuilder()
            .setPutSnapshots(PutSnapshotsRequest.newBuilder().addSnapshots(snapshot)));
  }
}
