package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Outcomes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceMarker;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.SourcePosition;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.worker.archive.Archive;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.retention.RetentionExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of stream against each reader that can hold it. The builds' watermarks are stubs. */
class DeletionConsentTest extends WorkerTestBase {
  enum Kind {
    PLAIN,
    WORKFLOW,
    IMPORTED,
    ABANDONED,
    ARCHIVED
  }

  enum Holder {
    LIVE_BUILD,
    PENDING_BUILD,
    GROUP
  }

  private static final String PLAIN_STREAM = "ledger/a";
  private static final String IMPORTED_STREAM = "account/legacy:a";

  @TempDir Path archiveDirectory;

  private volatile boolean hasProjection;
  private volatile LongSupplier liveWatermark = () -> Long.MAX_VALUE;
  private volatile long pendingWatermark = Long.MAX_VALUE;
  private volatile Runnable beforeDeletion = () -> {};

  /** Only the deletion sees the projection, so that the worker does not acquire it. */
  private volatile Thread testThread = Thread.currentThread();

  private String streamId = "";
  private String requestId = "";
  private long epoch;

  @BeforeEach
  void stubProjection() {
    worker.network = this::executeRequest;
  }

  /** A group holds a stream before its expiry, and never reads an archive. */
  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (Holder holder : Holder.values()) {
        if (kind != Kind.ARCHIVED || holder != Holder.GROUP) {
          cases.add(Arguments.of(kind, holder));
        }
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void deletionWaitsForEachHolder(Kind kind, Holder holder) throws IOException {
    createStream(kind);
    hasProjection = true;
    switch (holder) {
      case LIVE_BUILD -> liveWatermark = () -> 0;
      case PENDING_BUILD -> pendingWatermark = 0;
      case GROUP -> createGroup();
    }

    assertThatThrownBy(this::deleteStream).hasMessageContaining("cannot be deleted yet");
    if (kind == Kind.ARCHIVED) {
      assertThat(Archive.openLocation(getArchive()).hasHistory(streamId)).isTrue();
    } else {
      assertThat(partition.readRecords(streamId)).isNotEmpty();
    }
    if (kind == Kind.PLAIN) {
      appendRecord();
    }
    if (holder != Holder.GROUP) {
      liveWatermark = () -> Long.MAX_VALUE;
      pendingWatermark = Long.MAX_VALUE;
      deleteStream();
      assertFailure(partition.store.loadHead(streamId), ErrorCode.STREAM_DELETED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "ARCHIVED", mode = EnumSource.Mode.EXCLUDE)
  void commandRespectsAGroupThatIsCreatedAfterTheCheck(Kind kind) throws IOException {
    createStream(kind);
    runBeforeFirstDeletion(this::createGroup);
    assertThatThrownBy(this::deleteStream).hasMessageContaining("consumer group billing");
  }

  @ParameterizedTest
  @EnumSource(names = "ARCHIVED", mode = EnumSource.Mode.EXCLUDE)
  void commandRespectsAProjectionThatIsDeployedAfterTheCheck(Kind kind) throws IOException {
    createStream(kind);
    liveWatermark = () -> 0;
    runBeforeFirstDeletion(
        () -> {
          hasProjection = true;
          partition.deployVersions(TestPartition.assignVersion(1, AccountReleases.ORIGINAL));
        });
    assertThatThrownBy(this::deleteStream).hasMessageContaining("projection totals");
  }

  @Test
  void commandRespectsAWriterThatReturnsAfterTheCheck() throws IOException {
    createStream(Kind.PLAIN);
    hasProjection = true;
    long appliedIndex = getLastLogIndex();
    liveWatermark = () -> appliedIndex;
    runBeforeFirstDeletion(
        () -> {
          epoch = await(partition.store.acquireStream(streamId, "writer"));
          appendRecord();
        });
    assertThatThrownBy(this::deleteStream).hasMessageContaining("projection totals");
  }

  @Test
  @KnownIssue(symptom = "refusal of the deletion")
  void fourthLevelCommandRespectsAWriterThatReturnsAfterTheCheck() throws IOException {
    createStream(Kind.PLAIN);
    hasProjection = true;
    long appliedIndex = getLastLogIndex();
    liveWatermark = () -> appliedIndex;
    runBeforeFirstDeletion(
        () -> {
          epoch = await(partition.store.acquireStream(streamId, "writer"));
          appendRecord();
        });

    assertDeletionWaitsForTheProjection();
  }

  @Test
  @KnownIssue(symptom = "refusal of the deletion")
  void fourthLevelCommandRespectsAProjectionThatIsDeployedAfterTheCheck() throws IOException {
    createStream(Kind.WORKFLOW);
    liveWatermark = () -> 0;
    runBeforeFirstDeletion(
        () -> {
          hasProjection = true;
          partition.deployVersions(TestPartition.assignVersion(1, AccountReleases.ORIGINAL));
        });

    assertDeletionWaitsForTheProjection();
  }

  private void assertDeletionWaitsForTheProjection() {
    Throwable refusal = catchThrowable(() -> deleteStream(FeatureLevels.FOURTH_LEVEL));
    assertThat(refusal).as("refusal of the deletion").isNotNull();
    assertThat(refusal).hasMessageContaining("projection totals");
  }

  @Test
  void retryOfARefusedDeletionLeavesTheWriterAlone() throws IOException {
    createStream(Kind.PLAIN);
    hasProjection = true;
    requestId = "refused";
    Request.Builder refusal = Request.newBuilder().setGroupId(TestPartition.GROUP_ID);
    refusal
        .getStoreCommandBuilder()
        .getStoreOutcomeBuilder()
        .setStreamId(streamId)
        .setRequestId(Outcomes.DELETION_ID_PREFIX + requestId)
        .getOutcomeBuilder()
        .getRefusalBuilder()
        .setCode(ErrorCode.NOT_FOUND)
        .setMessage("stored refusal");
    await(partition.execute(refusal.build()));

    assertThatThrownBy(this::deleteStream).hasMessageContaining("stored refusal");
    appendRecord();
  }

  /** The writer appends after each status, so the projection is current only after a fence. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
  void busyWriterNeitherStarvesADeletionNorLosesARecord(int featureLevel) throws IOException {
    createStream(Kind.PLAIN);
    hasProjection = true;
    long[] appliedIndex = {0};
    liveWatermark =
        () -> {
          appliedIndex[0] = getLastLogIndex();
          await(startAppend().exceptionally(_ -> null));
          return appliedIndex[0];
        };
    beforeDeletion = () -> assertThat(getLastLogIndex()).isEqualTo(appliedIndex[0]);

    deleteStream(featureLevel);

    assertFailure(partition.store.loadHead(streamId), ErrorCode.STREAM_DELETED);
  }

  @Test
  void buildThatLacksAnErasedCopyDoesNotHoldTheRestOfItsDeletion() throws IOException {
    createStream(Kind.ARCHIVED);
    Archive.openLocation(getArchive()).deleteHistory(streamId);
    hasProjection = true;
    pendingWatermark = 0;
    deleteStream();
  }

  private void runBeforeFirstDeletion(Runnable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    beforeDeletion =
        () -> {
          if (!hasRun.getAndSet(true)) {
            action.run();
          }
        };
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    if (request.hasProjection()) {
      BuildProgress.Builder build = BuildProgress.newBuilder().setStreamType(getStreamType());
      ProjectionResponse.Builder status =
          ProjectionResponse.newBuilder()
              .addBuilds(build.setWatermark(liveWatermark.getAsLong()).build())
              .addBuilds(build.setWatermark(pendingWatermark).build());
      return CompletableFuture.completedFuture(Response.newBuilder().setProjection(status).build());
    } else if (request.getStoreCommand().getRetention().getDeleteStreams().getTargetsCount() > 0) {
      beforeDeletion.run();
    }
    boolean addsProjection = hasProjection && Thread.currentThread().equals(testThread);
    return partition
        .execute(request)
        .thenApply(
            response -> {
              Response.Builder edited = response.toBuilder();
              if (addsProjection && response.getStore().hasPartitionState()) {
                edited
                    .getStoreBuilder()
                    .getPartitionStateBuilder()
                    .addApplicationsBuilder()
                    .addDeploymentsBuilder()
                    .addProjectionsBuilder()
                    .setName("totals")
                    .setStreamType(getStreamType());
              }
              return edited.build();
            });
  }

  private String getStreamType() {
    return streamId.substring(0, streamId.indexOf('/'));
  }

  private long getLastLogIndex() {
    return partition.readRecords(streamId).getLast().getLogIndex();
  }

  private void createStream(Kind kind) throws IOException {
    streamId =
        switch (kind) {
          case PLAIN -> PLAIN_STREAM;
          case WORKFLOW, ARCHIVED -> STREAM;
          case IMPORTED, ABANDONED -> IMPORTED_STREAM;
        };
    switch (kind) {
      case PLAIN -> {
        StoreCommand.Builder declaration = StoreCommand.newBuilder();
        declaration.getDeclareStreamTypeBuilder().setStreamType("ledger");
        executeCommand(declaration);
        epoch = await(partition.store.acquireStream(streamId, "writer"));
        appendRecord();
      }
      case WORKFLOW, ARCHIVED -> worker.sendDeposit(streamId, 0);
      case IMPORTED, ABANDONED -> importStream(kind);
    }
    if (kind != Kind.PLAIN && kind != Kind.ABANDONED) {
      worker.sendSignal(streamId, "Close", "{}");
      waitUntil(() -> await(partition.store.listTasks(streamId, "", 1)).getTasksCount() == 0);
    }
    if (kind == Kind.ARCHIVED) {
      archiveStream();
    }
  }

  private void appendRecord() {
    await(startAppend());
  }

  private CompletableFuture<?> startAppend() {
    long position = partition.getHead(streamId).getNextPosition();
    return partition.store.appendRecords(
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epoch)
            .setExpectedPosition(position)
            .addRecords(
                StreamRecord.newBuilder()
                    .setRequestId("r" + position)
                    .setPayload(TestWorker.createPayload("Debited", "{}")))
            .build());
  }

  private void importStream(Kind kind) {
    var namespace =
        ImportNamespace.newBuilder()
            .setImportName("legacy")
            .setStreamPrefix("account/legacy:")
            .setBucketCount(1)
            .setPin(
                Pin.newBuilder()
                    .setLogicVersion(1)
                    .setSchemaVersion(1)
                    .setEngineVersion(Digests.ENGINE_VERSION));
    executeImportCommand(
        ImportCommand.newBuilder()
            .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace)));
    String change =
        "{'table':'accounts','operation':'INSERT','before':null,'after':{'balance':50}}";
    AppendFeedRequest.Builder feed =
        AppendFeedRequest.newBuilder()
            .setFirstSequence(1)
            .addRecords(
                FeedRecord.newBuilder()
                    .setPosition(SourcePosition.newBuilder().setOffset(1))
                    .setKey("a")
                    .setData(ByteString.copyFromUtf8(change.replace('\'', '"'))));
    if (kind == Kind.IMPORTED) {
      feed.addRecordsBuilder()
          .setPosition(SourcePosition.newBuilder().setOffset(2))
          .setFence(FenceMarker.getDefaultInstance());
    }
    executeImportCommand(ImportCommand.newBuilder().setAppendFeed(feed));
    executeImportCommand(
        kind == Kind.IMPORTED
            ? ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance())
            : ImportCommand.newBuilder().setAbandonGeneration(0));
    waitUntil(
        () -> partition.getHead(streamId).getNextPosition() == (kind == Kind.IMPORTED ? 2 : 1));
  }

  private void executeImportCommand(ImportCommand.Builder command) {
    command.setImportName("legacy").setImporterEpoch(1);
    await(partition.execute(Request.newBuilder().setSlot(0).setImportCommand(command).build()));
    partition.sendAssignment();
  }

  private ArchiveLocation getArchive() {
    return ArchiveLocation.newBuilder()
        .setStreamType("account")
        .setUrl("file://" + archiveDirectory)
        .setClusterId("cluster")
        .build();
  }

  /** Expires the stream like a policy, with an object in place of its history. */
  private void archiveStream() throws IOException {
    Archive archive = Archive.openLocation(getArchive());
    archive.createMarker();
    Path history = archiveDirectory.resolve(archive.getHistoryPrefix(streamId) + ".part");
    Files.createDirectories(history.getParent());
    Files.writeString(history, "records");
    executeRetentionCommand(RetentionCommand.newBuilder().setAddArchive(getArchive()));
    executeRetentionCommand(
        RetentionCommand.newBuilder()
            .setSetPolicy(
                RetentionPolicy.newBuilder()
                    .setStreamType("account")
                    .setRevision(1)
                    .setClosedAfterMs(1_000)));
    Request.Builder query = Request.newBuilder().setSlot(0);
    query.getStoreQueryBuilder().getRetentionBuilder().getGetStateBuilder();
    DeleteStreamsCommand.Builder expiry =
        DeleteStreamsCommand.newBuilder()
            .setConfigurationIndex(
                await(partition.execute(query.build()))
                    .getStore()
                    .getRetentionState()
                    .getConfigurationIndex())
            .setTimeMs(System.currentTimeMillis() + 60_000)
            .setArchiveNumber(1);
    expiry
        .addTargetsBuilder()
        .setStreamId(streamId)
        .setRecordCount(partition.getHead(streamId).getNextPosition());
    executeRetentionCommand(RetentionCommand.newBuilder().setDeleteStreams(expiry));
    assertFailure(partition.store.loadHead(streamId), ErrorCode.STREAM_DELETED);
  }

  private void createGroup() {
    ConsumerGroupCommand.Builder command =
        ConsumerGroupCommand.newBuilder().setCreate(Empty.getDefaultInstance());
    command.getGroupBuilder().setName("billing").setHoldsDeletions(true).setAckTimeoutMs(30_000);
    executeCommand(StoreCommand.newBuilder().setConsumerGroup(command));
  }

  private void executeRetentionCommand(RetentionCommand.Builder command) {
    executeCommand(StoreCommand.newBuilder().setRetention(command));
  }

  private void executeCommand(StoreCommand.Builder command) {
    await(partition.execute(Request.newBuilder().setSlot(0).setStoreCommand(command).build()));
  }

  private void deleteStream() {
    deleteStream(partition.featureLevel);
  }

  /** {@code featureLevel} is the one that the worker knows. */
  private void deleteStream(int featureLevel) {
    testThread = Thread.currentThread();
    WorkerContext context = worker.runtime.getContext();
    var assignment = context.getAssignment().toBuilder();
    assignment.getGroupsBuilder(0).setFeatureLevel(featureLevel);
    DeleteStreamRequest deletion =
        DeleteStreamRequest.newBuilder().setStreamId(streamId).setRequestId(requestId).build();
    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
    if (streamId.equals(PLAIN_STREAM)) {
      request.getRetentionBuilder().setDeleteStream(deletion);
    } else {
      request.getRetentionBuilder().setDeleteWorkflow(deletion);
    }
    try (RetentionExtension retention = new RetentionExtension(context)) {
      retention.onAssignmentChanged(assignment.build());
      retention.handleRequest(request.build());
    }
  }
}
