package io.pinlog.core.imports;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Baseline;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.DeclareStreamTypeRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.FenceMarker;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.LoadSliceRequest;
import io.pinlog.api.v1.OpenSliceRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReadQuarantineRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SettleRequest;
import io.pinlog.api.v1.SourcePosition;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripted and random command orders against one bucket that covers all slots. */
final class ImportStateMachineTest {
  private static final String PREFIX = "claim/legacy:";
  private static final ImportNamespace NAMESPACE =
      ImportNamespace.newBuilder()
          .setImportName("test")
          .setStreamPrefix(PREFIX)
          .setBucketCount(1)
          .setChunkCount(1)
          .setPin(
              Pin.newBuilder()
                  .setLogicVersion(3)
                  .setSchemaVersion(2)
                  .setEngineVersion(Digests.ENGINE_VERSION))
          .build();

  private PartitionStateMachine partition;
  private long importerEpoch = 1;
  private int featureLevel = FeatureLevels.FOURTH_LEVEL;

  @BeforeEach
  void createPartition() {
    partition = new PartitionStateMachine(new InMemoryHistoryStore(), Slots.ALL);
    acquireBucket(NAMESPACE);
  }

  @Test
  void namespacePinsTheSecondEngineVersionOnlyFromTheFifthLevel() {
    ImportNamespace.Builder namespace = NAMESPACE.toBuilder();
    namespace.getPinBuilder().setEngineVersion(EngineVersions.SECOND_VERSION);
    partition = new PartitionStateMachine(new InMemoryHistoryStore(), Slots.ALL);

    assertThat(acquireBucket(namespace.build()).getFailure().getMessage())
        .endsWith("expected engine version 1, found 2");
    featureLevel = FeatureLevels.FIFTH_LEVEL;
    assertThat(acquireBucket(namespace.build()).hasFailure()).isFalse();
  }

  /**
   * Transaction IDs are unrelated to commit order, and a commit may be in the feed but invisible.
   */
  @Test
  void everyChangeIsInTheBaselineOrAppendedOnceAfterIt() {
    for (int seed = 0; seed < 500; seed++) {
      createPartition();
      Random random = new Random(seed);
      List<Long> commitOrder = new ArrayList<>(LongStream.rangeClosed(1, 30).boxed().toList());
      for (int start = 0; start < commitOrder.size(); start += 5) {
        Collections.shuffle(commitOrder.subList(start, start + 5), random);
      }
      List<FeedRecord> feed =
          IntStream.range(0, commitOrder.size())
              .mapToObj(index -> createChange(index, commitOrder.get(index)))
              .toList();
      int sentCount = 0;
      int baselineCount = -1;
      while (sentCount < feed.size() || baselineCount < 0) {
        int first = random.nextInt(sentCount + 1);
        int end = Math.min(feed.size(), first + random.nextInt(8));
        appendFeed(first + 1L, feed.subList(first, end).toArray(FeedRecord[]::new));
        sentCount = Math.max(sentCount, end);
        if (random.nextInt(8) == 0) {
          openSlice();
        }
        int visibleCount = random.nextInt(feed.size() + 1);
        List<Long> invisible = commitOrder.subList(visibleCount, feed.size());
        long xmax = commitOrder.subList(0, visibleCount).stream().reduce(0L, Math::max) + 1;
        TransactionSnapshot.Builder snapshot =
            TransactionSnapshot.newBuilder()
                .setXmax(xmax)
                .setXmin(invisible.stream().reduce(xmax, Math::min))
                .addAllInProgress(invisible.stream().filter(id -> id < xmax).toList());
        if (!applyCommand(
                    ImportCommand.newBuilder()
                        .setLoadSlice(createPart("baseline").setSnapshot(snapshot)))
                .hasFailure()
            && baselineCount < 0) {
          baselineCount = visibleCount;
        }
      }
      assertThat(readData())
          .as("seed %d", seed)
          .isEqualTo(
              Stream.concat(
                      Stream.of("baseline"),
                      IntStream.range(baselineCount, feed.size())
                          .mapToObj(index -> "change " + index))
                  .toList());
    }
  }

  @Test
  void recordsArePinnedChainedAndWrittenInTheImportersEpoch() {
    loadSlice();
    importerEpoch = 2;
    acquireBucket(NAMESPACE);
    appendFeed(1, createChange(1, 200));
    importerEpoch = 1;
    assertThat(appendFeed(2, createChange(2, 201)).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(acquireBucket(NAMESPACE).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);

    List<StreamRecord> records = readRecords();
    assertThat(records)
        .extracting(StreamRecord::getPin)
        .containsExactly(NAMESPACE.getPin(), Pin.getDefaultInstance());
    assertThat(records.get(1).getEpoch()).isGreaterThan(records.get(0).getEpoch());
    assertThat(records.get(1).getDigest())
        .isEqualTo(
            Digests.computeDigest(
                Digests.computeDigest(ByteString.EMPTY, records.get(0)), records.get(1)));
  }

  @Test
  void skippedOrRenumberedRecordsAreAGap() {
    loadSlice();
    appendFeed(1, createChange(10, 200), createChange(20, 201));
    assertThat(
            List.of(
                appendFeed(4, createChange(40, 203)),
                appendFeed(4),
                appendFeed(3, createChange(20, 201)),
                appendFeed(2, createChange(30, 202)),
                appendFeed(1, createChange(30, 202)),
                appendFeed(2, createChange(20, 201).toBuilder().setChecksum(1).build())))
        .extracting(response -> response.getFailure().getCode())
        .containsOnly(ErrorCode.IMPORT_GAP);
    assertThat(readData()).containsExactly("baseline", "change 10", "change 20");
  }

  @Test
  void partsOfDifferentReadsAreNeverCombined() {
    openSlice();
    ImportCommand.Builder lastPart =
        ImportCommand.newBuilder().setLoadSlice(createPart("second").setReadId(2).setPartIndex(1));
    applyCommand(
        ImportCommand.newBuilder()
            .setLoadSlice(createPart("stale").setReadId(1).setLastPart(false)));
    assertThat(applyCommand(lastPart).getFailure().getCode()).isEqualTo(ErrorCode.CONFLICT);
    applyCommand(
        ImportCommand.newBuilder()
            .setLoadSlice(createPart("first").setReadId(2).setLastPart(false)));
    assertThat(readData()).isEmpty();
    applyCommand(lastPart);
    assertThat(readData()).containsExactly("first", "second");
  }

  @Test
  void importerThatAwaitsNoStandbysCannotArmABucket() {
    loadSlice();
    ImportCommand.Builder arm =
        ImportCommand.newBuilder().setArm(createAttempt(1).toBuilder().clearAwaitsStandbys());
    assertThat(applyCommand(arm).getFailure().getMessage()).contains("run pinlog import start");
    assertThat(getState(appendMarker(1, 1)).getPhase()).isEqualTo(BucketPhase.BUCKET_IMPORTING);
  }

  @Test
  void firstOfMarkerAndAbortDecidesTheAttempt() {
    assertThat(
            applyCommand(ImportCommand.newBuilder().setArm(createAttempt(1)))
                .getFailure()
                .getMessage())
        .contains("expected 1 loaded slices");
    loadSlice();
    applyCommand(ImportCommand.newBuilder().setArm(createAttempt(1)));
    applyCommand(ImportCommand.newBuilder().setAbort(createAttempt(1)));
    applyCommand(ImportCommand.newBuilder().setArm(createAttempt(1)));
    assertThat(getState(appendMarker(1, 1)).getPhase()).isEqualTo(BucketPhase.BUCKET_IMPORTING);

    settleAttempt(1, BucketPhase.BUCKET_IMPORTING);
    applyCommand(ImportCommand.newBuilder().setArm(createAttempt(2)));
    applyCommand(ImportCommand.newBuilder().setAbort(createAttempt(1)));
    assertThat(getState(appendMarker(2, 1)).getPhase()).isEqualTo(BucketPhase.BUCKET_ARMED);
    appendMarker(3, 2);
    assertThat(
            getState(applyCommand(ImportCommand.newBuilder().setAbort(createAttempt(2))))
                .getPhase())
        .isEqualTo(BucketPhase.BUCKET_LIVE);
  }

  @Test
  void rollbackStaysUnsettledUntilItsOwnReopenIsReported() {
    loadSlice();
    applyCommand(ImportCommand.newBuilder().setArm(createAttempt(1)));
    appendMarker(1, 1);
    settleAttempt(1, BucketPhase.BUCKET_LIVE);
    applyCommand(ImportCommand.newBuilder().setRollback(createAttempt(1)));
    assertThat(Imports.hasUnresolvedAttempt(settleAttempt(1, BucketPhase.BUCKET_LIVE))).isTrue();
    assertThat(Imports.hasUnresolvedAttempt(settleAttempt(1, BucketPhase.BUCKET_IMPORTING)))
        .isFalse();
  }

  @Test
  void namespaceWithStreamsIsRefused() {
    applyRequest(
        Request.newBuilder()
            .setStoreCommand(
                StoreCommand.newBuilder()
                    .setDeclareStreamType(
                        DeclareStreamTypeRequest.newBuilder().setStreamType("claim"))));
    long epoch =
        applyRequest(
                Request.newBuilder()
                    .setStoreCommand(
                        StoreCommand.newBuilder()
                            .setHandoff(
                                HandoffRequest.newBuilder()
                                    .setRequestId("handoff")
                                    .setStreamType("claim")
                                    .setNewOwner("writer"))))
            .getStore()
            .getHandoff()
            .getEpoch();
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setRequestId("first")
            .setPayload(Payload.newBuilder().setType("Filed").setSchemaVersion(1));
    applyRequest(
        Request.newBuilder()
            .setStoreCommand(
                StoreCommand.newBuilder()
                    .setAppend(
                        AppendRequest.newBuilder()
                            .setStreamId("claim/running:1")
                            .setEpoch(epoch)
                            .addRecords(record))));
    assertThat(
            acquireBucket(
                    NAMESPACE.toBuilder()
                        .setImportName("other")
                        .setStreamPrefix("claim/running:")
                        .build())
                .getFailure()
                .getMessage())
        .contains("expected no streams");
  }

  @Test
  void malformedCommandsAreRefused() {
    assertThat(
            List.of(
                applyCommand(ImportCommand.newBuilder()),
                applyCommand(ImportCommand.newBuilder().setBucket(-1).setArm(createAttempt(1))),
                applyCommand(
                    ImportCommand.newBuilder()
                        .setOpenSlice(OpenSliceRequest.newBuilder().setChunk(1))),
                acquireBucket(NAMESPACE.toBuilder().setBucketCount(0).build()),
                acquireBucket(NAMESPACE.toBuilder().setStreamPrefix("claim").build())))
        .extracting(response -> response.getFailure().getCode())
        .containsOnly(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void streamIsDeletedOnlyAfterItsImportAndLosesItsQuarantinedChanges() {
    loadSlice();
    applyCommand(ImportCommand.newBuilder().setArm(createAttempt(1)));
    appendMarker(1, 1);
    appendFeed(2, createChange(2, 200));

    Request.Builder deletion = Request.newBuilder();
    deletion
        .getStoreCommandBuilder()
        .getRetentionBuilder()
        .getDeleteStreamsBuilder()
        .addTargetsBuilder()
        .setStreamId(PREFIX + 1);
    Request quarantine =
        Request.newBuilder()
            .setImportQuery(
                ImportQuery.newBuilder()
                    .setImportName("test")
                    .setReadQuarantine(ReadQuarantineRequest.getDefaultInstance()))
            .build();

    assertThat(applyRequest(deletion).getStore().getInspections().getStreams(0).hasTombstone())
        .isFalse();
    assertThat(
            partition.executeQuery(quarantine).getImportResponse().getQuarantinedChange().getData())
        .isNotEmpty();
    applyCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));
    assertThat(applyRequest(deletion).getStore().getInspections().getStreams(0).hasTombstone())
        .isTrue();
    assertThat(partition.executeQuery(quarantine).getImportResponse().getQuarantinedChange())
        .isEqualTo(
            FeedRecord.newBuilder().setPosition(SourcePosition.newBuilder().setOffset(2)).build());
  }

  @Test
  void streamRestartsOnceAndOnlyFromTheFifthLevel() {
    loadSlice();
    ImportCommand.Builder restart = ImportCommand.newBuilder();
    restart
        .getRestartStreamBuilder()
        .setKey("1")
        .setPosition(1)
        .addRetractions(ByteString.copyFromUtf8("{}"))
        .getTotalDeltasBuilder()
        .addIds(7)
        .addValues(-1);
    assertThat(applyCommand(restart).getFailure())
        .isEqualTo(applyCommand(ImportCommand.newBuilder()).getFailure());

    featureLevel = FeatureLevels.FIFTH_LEVEL;
    assertThat(applyCommand(restart).hasFailure()).isFalse();
    assertThat(applyCommand(restart).hasFailure()).isFalse();

    ImportQuery.Builder query =
        ImportQuery.newBuilder().setImportName("test").setSumTotals(Empty.getDefaultInstance());
    assertThat(
            partition
                .executeQuery(Request.newBuilder().setImportQuery(query).build())
                .getImportResponse()
                .getTotals())
        .isEqualTo(restart.getRestartStream().getTotalDeltas());
  }

  /** A restore into more partitions leaves the bucket's state only with its first slot. */
  @Test
  void dividedBucketIsAbandonedInEachPartition() {
    InMemoryHistoryStore store = new InMemoryHistoryStore();
    partition = new PartitionStateMachine(store, Slots.ALL);
    acquireBucket(NAMESPACE);
    loadSlice();
    HistoryTransaction transaction = store.beginTransaction();
    StreamKey stream = new StreamKey(PREFIX + 1);
    assertThat(ImportedStreams.isAbandoned(transaction, stream, /* cutOver= */ false)).isFalse();

    transaction.deleteValue(
        Table.IMPORT_BUCKETS, ImportTables.startBucketKey(NAMESPACE, 0).build());

    assertThat(ImportedStreams.isAbandoned(transaction, stream, /* cutOver= */ false)).isTrue();
    assertThat(ImportedStreams.isAbandoned(transaction, stream, /* cutOver= */ true)).isFalse();
    assertThat(
            ImportedStreams.isAbandoned(
                transaction, new StreamKey(PREFIX + 2), /* cutOver= */ false))
        .as("an empty stream, as in a bucket that no importer has acquired")
        .isFalse();
  }

  private Response acquireBucket(ImportNamespace namespace) {
    return applyCommand(
        ImportCommand.newBuilder()
            .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace)));
  }

  private void openSlice() {
    applyCommand(ImportCommand.newBuilder().setOpenSlice(OpenSliceRequest.getDefaultInstance()));
  }

  private void loadSlice() {
    openSlice();
    applyCommand(ImportCommand.newBuilder().setLoadSlice(createPart("baseline")));
  }

  private Response appendFeed(long firstSequence, FeedRecord... records) {
    return applyCommand(
        ImportCommand.newBuilder()
            .setAppendFeed(
                AppendFeedRequest.newBuilder()
                    .setFirstSequence(firstSequence)
                    .addAllRecords(List.of(records))));
  }

  private Response appendMarker(long sequence, long attempt) {
    return appendFeed(
        sequence,
        FeedRecord.newBuilder()
            .setPosition(SourcePosition.newBuilder().setOffset(sequence))
            .setFence(FenceMarker.newBuilder().setAttempt(attempt))
            .build());
  }

  private BucketState settleAttempt(long attempt, BucketPhase phase) {
    return getState(
        applyCommand(
            ImportCommand.newBuilder()
                .setSettle(SettleRequest.newBuilder().setAttempt(attempt).setPhase(phase))));
  }

  private Response applyCommand(ImportCommand.Builder command) {
    return applyRequest(
        Request.newBuilder()
            .setImportCommand(command.setImportName("test").setImporterEpoch(importerEpoch)));
  }

  private Response applyRequest(Request.Builder request) {
    byte[] entry =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(featureLevel)
            .addRequests(request.setGroupId(1))
            .build()
            .toByteArray();
    Response response = partition.applyCommand(partition.getAppliedIndex() + 1, entry).getFirst();
    partition.finishBatch();
    return response;
  }

  private List<StreamRecord> readRecords() {
    return partition
        .executeQuery(
            Request.newBuilder()
                .setGroupId(1)
                .setStoreQuery(
                    StoreQuery.newBuilder()
                        .setReadStream(ReadStreamRequest.newBuilder().setStreamId(PREFIX + 1)))
                .build())
        .getStore()
        .getReadStream()
        .getRecordsList();
  }

  private List<String> readData() {
    return readRecords().stream()
        .map(record -> record.getPayload().getData().toStringUtf8())
        .toList();
  }

  private static BucketState getState(Response response) {
    return response.getImportResponse().getBuckets(0);
  }

  private static FenceAttempt createAttempt(long attempt) {
    return FenceAttempt.newBuilder().setAttempt(attempt).setAwaitsStandbys(true).build();
  }

  private static LoadSliceRequest.Builder createPart(String data) {
    return LoadSliceRequest.newBuilder()
        .setLastPart(true)
        .setSnapshot(TransactionSnapshot.newBuilder().setXmin(100).setXmax(100))
        .addBaselines(Baseline.newBuilder().setKey("1").setData(ByteString.copyFromUtf8(data)));
  }

  private static FeedRecord createChange(long offset, long transactionId) {
    return FeedRecord.newBuilder()
        .setPosition(SourcePosition.newBuilder().setOffset(offset))
        .setTransactionId(transactionId)
        .setKey("1")
        .setData(ByteString.copyFromUtf8("change " + offset))
        .build();
  }
}
