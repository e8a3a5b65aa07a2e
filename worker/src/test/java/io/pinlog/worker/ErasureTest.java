package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.Hashes;
import io.pinlog.api.Schedules;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.ArchivePart;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceMarker;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.worker.archive.Archive;
import io.pinlog.worker.retention.RetentionExtension;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirDeletionStrategy;

/** What a deletion removes besides the stream: quarantined changes and archived copies. */
class ErasureTest extends WorkerTestBase {
  private static final String IMPORTED_STREAM = "account/legacy:1";
  private static final String CLUSTER_ID = "cluster";

  private RetentionExtension retention;
  private long policyRevision;

  @BeforeEach
  void createExtension() {
    retention = new RetentionExtension(worker.runtime.getContext());
    waitForHandoff(STREAM);
  }

  @AfterEach
  void closeExtension() {
    retention.close();
  }

  @Test
  void onlyACommittedExpiryErasesAQuarantinedChangeInAnotherPartition() {
    closeQuarantinedWorkflow();
    AtomicInteger deletionCount = new AtomicInteger();
    AtomicInteger erasureCount = new AtomicInteger();
    worker.network =
        request -> {
          RetentionCommand command = request.getStoreCommand().getRetention();
          erasureCount.addAndGet(command.hasEraseQuarantine() ? 1 : 0);
          if (command.hasDeleteStreams() && deletionCount.get() == 0) {
            setPolicy(0, "");
            deletionCount.incrementAndGet();
          }
          return editInspections(request, stream -> stream.setBucketSlot(0));
        };
    setPolicy(1000, "");
    startJobs(Slots.ALL);
    waitUntil(() -> deletionCount.get() == 1);
    assertThat(readQuarantinedKey()).isEqualTo("1");

    setPolicy(1000, "");
    startJobs(Slots.ALL);
    waitUntil(() -> erasureCount.get() == 1);
    assertFailure(partition.store.loadHead(IMPORTED_STREAM), ErrorCode.STREAM_DELETED);

    // A request repeats the erasure, which an earlier attempt may have missed.
    deleteWorkflow(IMPORTED_STREAM);
    deleteWorkflow(IMPORTED_STREAM);
    assertThat(erasureCount).hasValue(3);
  }

  @Test
  void purgeErasesTheQuarantinedChangeThatADeletionHasMissed() {
    closeQuarantinedWorkflow();
    Request.Builder request =
        Request.newBuilder()
            .setGroupId(TestPartition.GROUP_ID)
            .setPartitionSlots(Slots.createRange(0, 32));
    request.getRetentionBuilder().getPreparePurgeBuilder();
    worker.network = sent -> editInspections(sent, stream -> stream.setBucketSlot(0));
    retention.handleRequest(request.build());
    assertThat(readQuarantinedKey()).isEqualTo("1");

    worker.network =
        sent -> editInspections(sent, stream -> stream.setBucketSlot(0).getTombstoneBuilder());
    retention.handleRequest(request.build());
    assertThat(readQuarantinedKey()).isEmpty();
  }

  @Test
  void purgeErasesTheRejectionsOfDeletedRunsFromTheirSchedule() {
    ScheduleName name = Schedules.createName("account", "s");
    Request.Builder write = Request.newBuilder().setGroupId(TestPartition.GROUP_ID);
    var status =
        write
            .getStoreCommandBuilder()
            .getWriteScheduleBuilder()
            .setName(name)
            .setOwner(worker.runtime.getContext().getOwner())
            .getScheduleBuilder()
            .setApplication("account")
            .getStatusBuilder()
            .setPaused(true)
            .setRefusedCount(2);
    status.getScheduleBuilder().setStreamType("account").setName("s");
    for (String streamId : List.of(STREAM, OTHER_STREAM)) {
      worker.sendDeposit(streamId, 1);
      worker.sendSignal(streamId, "Close", "{}");
      status.addRecentRunsBuilder().setStreamId(streamId).getFailureBuilder().setReason("state");
    }
    await(partition.execute(write.build()));
    startJobs(Slots.ALL);
    deleteWorkflow(STREAM);

    Request.Builder request =
        Request.newBuilder().setGroupId(TestPartition.GROUP_ID).setPartitionSlots(Slots.ALL);
    request.getRetentionBuilder().getPreparePurgeBuilder();
    retention.handleRequest(request.build());

    request.getStoreQueryBuilder().getScheduleBuilder().setGet(name);
    assertThat(
            await(partition.execute(request.build()))
                .getStore()
                .getSchedules()
                .getSchedules(0)
                .getStatus()
                .getRecentRunsList())
        .extracting(run -> run.getFailure().getReason())
        .containsExactly("", "state");
  }

  @Test
  void archivedResultReportsNoDamageDuringItsDeletion(
      @TempDir(deletionStrategy = TempDirDeletionStrategy.IgnoreFailures.class) Path directory) {
    new Archive(directory.toUri().toString(), CLUSTER_ID, Map.of()).createMarker();
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Close", "{}");
    Response.Builder clusterMap = Response.newBuilder();
    clusterMap.getClusterBuilder().getClusterMapBuilder().setClusterId(CLUSTER_ID);
    Request.Builder query = Request.newBuilder().setSlot(Slots.computeSlot(STREAM));
    query.getRetentionBuilder().getQueryArchiveBuilder().setStreamId(STREAM);
    CompletableFuture<Request> heldCommand = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    worker.network =
        request -> {
          if (request.hasCluster()) {
            return CompletableFuture.completedFuture(clusterMap.build());
          }
          // This command follows the deletion of the objects.
          var deletion = request.getStoreCommand().getRetention().getDeleteStreams();
          return deletion.getArchiveNumber() > 0
                  && !deletion.hasConfigurationIndex()
                  && heldCommand.complete(request)
              ? released.thenCompose(_ -> partition.execute(request))
              : partition.execute(request);
        };
    setPolicy(1000, directory.toUri().toString());
    startJobs(Slots.ALL);
    waitUntil(() -> await(partition.store.loadHead(STREAM).handle((_, error) -> error != null)));
    Supplier<CompletableFuture<?>> reader =
        () ->
            CompletableFuture.supplyAsync(
                () -> retention.handleRequest(query.build()), Thread::startVirtualThread);

    CompletableFuture<?> deletion =
        CompletableFuture.runAsync(() -> deleteWorkflow(STREAM), Thread::startVirtualThread);
    await(CompletableFuture.anyOf(heldCommand, deletion));

    assertFailure(reader.get(), ErrorCode.UNAVAILABLE);
    released.complete(true);
    await(deletion);
    assertFailure(reader.get(), ErrorCode.STREAM_DELETED);
  }

  @Test
  void workflowOfAnAbandonedImportCanBeDeleted() {
    startImport();
    startJobs(Slots.ALL);
    assertThatThrownBy(() -> deleteWorkflow(IMPORTED_STREAM))
        .hasMessageContaining("cannot be deleted");

    sendImportCommand(ImportCommand.newBuilder().setAbandonGeneration(0));
    waitForHandoff(IMPORTED_STREAM);
    deleteWorkflow(IMPORTED_STREAM);
    assertFailure(partition.store.loadHead(IMPORTED_STREAM), ErrorCode.STREAM_DELETED);
    assertThat(partition.getState().getVersionCountsList())
        .allMatch(count -> count.getOpenCount() == 0);
  }

  @Test
  void receiverThatHasOnlyRefusalsCanBeDeleted() {
    Delivery.Builder delivery = Delivery.newBuilder().setReceiverId(STREAM);
    delivery.getIdBuilder().setSenderId(OTHER_STREAM);
    delivery.getFailureBuilder().setCode(ErrorCode.NOT_FOUND).setMessage("Not started");
    await(
        partition.execute(
            Request.newBuilder()
                .setSlot(Slots.computeSlot(STREAM))
                .setStoreCommand(StoreCommand.newBuilder().setRefuseDelivery(delivery))
                .build()));
    startJobs(Slots.ALL);
    deleteWorkflow(STREAM);
    assertFailure(worker.startDeposit(STREAM, "late", 1), ErrorCode.STREAM_DELETED);
  }

  @Test
  void deletionSucceedsOnlyAfterARunningUploadHasEnded(@TempDir Path directory) {
    Archive archive = new Archive(directory.toUri().toString(), CLUSTER_ID, Map.of());
    archive.createMarker();
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Close", "{}");
    CompletableFuture<Boolean> uploaded = new CompletableFuture<>();
    CompletableFuture<Response> released = new CompletableFuture<>();
    worker.network =
        request -> {
          if (request.hasCluster()) {
            Response.Builder response = Response.newBuilder();
            response.getClusterBuilder().getClusterMapBuilder().setClusterId(CLUSTER_ID);
            return CompletableFuture.completedFuture(response.build());
          }
          // The upload's last step reads the head.
          return request.getStoreQuery().getLoadStream().getHeadOnly()
                  && archive.hasHistory(STREAM)
                  && uploaded.complete(true)
              ? released
              : partition.execute(request);
        };
    setPolicy(1000, directory.toUri().toString());
    startJobs(Slots.ALL);
    await(uploaded);
    try {
      assertThatThrownBy(() -> deleteWorkflow(STREAM)).hasMessageContaining("upload");
    } finally {
      released.completeExceptionally(new IllegalStateException("Injected failure"));
    }
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> deleteWorkflow(STREAM));
    assertThat(archive.hasHistory(STREAM)).isFalse();
  }

  @Test
  void publishedKeyDecryptsAnExpiredHistoryWithoutTheCluster(@TempDir Path directory)
      throws Exception {
    new Archive(directory.toUri().toString(), CLUSTER_ID, Map.of()).createMarker();
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Close", "{}");
    Response.Builder clusterMap = Response.newBuilder();
    clusterMap.getClusterBuilder().getClusterMapBuilder().setClusterId(CLUSTER_ID);
    worker.network =
        request ->
            request.hasCluster()
                ? CompletableFuture.completedFuture(clusterMap.build())
                : partition.execute(request);
    setPolicy(1000, directory.toUri().toString());
    startJobs(Slots.ALL);

    File keyDirectory = directory.resolve(CLUSTER_ID + "/keys").toFile();
    File[] keyFiles =
        Awaitility.await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> keyDirectory.listFiles((_, name) -> name.endsWith(".txt")),
                files -> files != null && files.length > 0);

    List<String> fields =
        Splitter.on(' ').splitToList(Files.readString(keyFiles[0].toPath()).strip());
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(HexFormat.of().parseHex(fields.get(1)), "AES"),
        new GCMParameterSpec(128, new byte[12]));
    byte[] compressed = cipher.doFinal(Files.readAllBytes(directory.resolve(fields.get(0))));
    assertThat(
            ArchivePart.parseFrom(new GZIPInputStream(new ByteArrayInputStream(compressed)))
                .getRecordsCount())
        .isEqualTo(2);
  }

  /** The job may still write to the archive while the directory is deleted. */
  @Test
  void rebuildThatStartsDuringAnUploadDelaysTheExpiry(
      @TempDir(deletionStrategy = TempDirDeletionStrategy.IgnoreFailures.class) Path directory) {
    Archive archive = new Archive(directory.toUri().toString(), CLUSTER_ID, Map.of());
    archive.createMarker();
    Deployment.Builder deployment =
        partition.getState().getApplications(0).getDeploymentsList().getLast().toBuilder();
    deployment.setGeneration(deployment.getGeneration() + 1);
    deployment.addProjectionsBuilder().setName("totals").setStreamType("account").setVersion(1);
    await(partition.store.installDeployment(TestPartition.GROUP_ID, deployment.build()));
    partition.sendAssignment();
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Close", "{}");
    AtomicBoolean isRebuilt = new AtomicBoolean();
    AtomicInteger rebuildingStatusCount = new AtomicInteger();
    worker.network =
        request -> {
          Response.Builder response = Response.newBuilder();
          if (request.hasCluster()) {
            response.getClusterBuilder().getClusterMapBuilder().setClusterId(CLUSTER_ID);
          } else if (request.hasProjection()) {
            boolean isRebuilding = archive.hasHistory(STREAM) && !isRebuilt.get();
            rebuildingStatusCount.addAndGet(isRebuilding ? 1 : 0);
            response
                .getProjectionBuilder()
                .setSlots(Slots.ALL)
                .setGeneration(deployment.getGeneration())
                .addBuildsBuilder()
                .setStreamType("account")
                .setWatermark(isRebuilding ? 0 : Long.MAX_VALUE);
          } else {
            return partition.execute(request);
          }
          return CompletableFuture.completedFuture(response.build());
        };
    BooleanSupplier isDeleted =
        () -> await(partition.store.loadHead(STREAM).handle((_, error) -> error != null));

    setPolicy(1000, directory.toUri().toString());
    startJobs(Slots.ALL);
    waitUntil(() -> rebuildingStatusCount.get() > 1 || isDeleted.getAsBoolean());
    assertThat(isDeleted.getAsBoolean()).as("deleted during the rebuild").isFalse();

    isRebuilt.set(true);
    waitUntil(isDeleted::getAsBoolean);
  }

  /** A deletion fails with {@code UNAVAILABLE} until the worker owns the stream. */
  private void waitForHandoff(String streamId) {
    String owner = worker.runtime.getContext().getOwner();
    waitUntil(
        () -> await(partition.store.loadHead(streamId)).getOwnership().getOwner().equals(owner));
  }

  private void startImport() {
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
    sendImportCommand(
        ImportCommand.newBuilder()
            .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace)));
    appendFeed(1, createChange());
  }

  private void closeQuarantinedWorkflow() {
    startImport();
    appendFeed(2, FeedRecord.newBuilder().setFence(FenceMarker.getDefaultInstance()));
    appendFeed(3, createChange());
    sendImportCommand(ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));
    await(worker.client.unparkWorkflow(IMPORTED_STREAM));
    worker.sendSignal(IMPORTED_STREAM, "Close", "{}");
  }

  private static FeedRecord.Builder createChange() {
    String change =
        "{'table':'accounts','operation':'INSERT','before':null,'after':{'balance':50}}";
    return FeedRecord.newBuilder()
        .setKey("1")
        .setData(ByteString.copyFromUtf8(change.replace('\'', '"')));
  }

  private void appendFeed(long sequence, FeedRecord.Builder record) {
    record.getPositionBuilder().setOffset(sequence);
    sendImportCommand(
        ImportCommand.newBuilder()
            .setAppendFeed(
                AppendFeedRequest.newBuilder().setFirstSequence(sequence).addRecords(record)));
  }

  private void sendImportCommand(ImportCommand.Builder command) {
    command.setImportName("legacy").setImporterEpoch(1);
    await(partition.execute(Request.newBuilder().setSlot(0).setImportCommand(command).build()));
    partition.sendAssignment();
  }

  private String readQuarantinedKey() {
    Request.Builder request = Request.newBuilder().setSlot(0);
    request.getImportQueryBuilder().setImportName("legacy").getReadQuarantineBuilder();
    return await(partition.execute(request.build()))
        .getImportResponse()
        .getQuarantinedChange()
        .getKey();
  }

  /** Stands in for a split, after which a stream and its bucket's state are in two partitions. */
  private CompletableFuture<Response> editInspections(
      Request request, Consumer<StreamInspection.Builder> edit) {
    return partition
        .execute(request)
        .thenApply(
            response -> {
              Response.Builder edited = response.toBuilder();
              if (request.hasStoreQuery() && response.getStore().hasInspections()) {
                edited
                    .getStoreBuilder()
                    .getInspectionsBuilder()
                    .getStreamsBuilderList()
                    .forEach(edit);
              }
              return edited.build();
            });
  }

  @Test
  void holdThatStartsDuringAnUploadDelaysItsDeletion(
      @TempDir(deletionStrategy = TempDirDeletionStrategy.IgnoreFailures.class) Path directory) {
    new Archive(directory.toUri().toString(), CLUSTER_ID, Map.of()).createMarker();
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Close", "{}");
    Response.Builder clusterMap = Response.newBuilder();
    clusterMap.getClusterBuilder().getClusterMapBuilder().setClusterId(CLUSTER_ID);
    CompletableFuture<Long> holdNanos = new CompletableFuture<>();
    CompletableFuture<Long> deletionNanos = new CompletableFuture<>();
    Request.Builder hold = Request.newBuilder().setSlot(0);
    hold.getRetentionBuilder().getHoldDeletionsBuilder().setHoldId("backup").setDurationMs(1000);
    worker.network =
        request -> {
          if (request.hasCluster()) {
            return CompletableFuture.completedFuture(clusterMap.build());
          } else if (request.getStoreCommand().getRetention().hasDeleteStreams()) {
            deletionNanos.complete(System.nanoTime());
          } else if (Thread.currentThread().getName().startsWith("archiver")
              && holdNanos.complete(System.nanoTime())) {
            retention.handleRequest(hold.build());
          }
          return partition.execute(request);
        };
    setPolicy(1000, directory.toUri().toString());
    startJobs(Slots.ALL);
    waitUntil(deletionNanos::isDone);

    assertThat(holdNanos).isDone();
    assertThat(Duration.ofNanos(await(deletionNanos) - await(holdNanos)))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void nextOwnerWritesTheKeysOfAnInterruptedExpiry(
      @TempDir(deletionStrategy = TempDirDeletionStrategy.IgnoreFailures.class) Path directory) {
    new Archive(directory.toUri().toString(), CLUSTER_ID, Map.of()).createMarker();
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Close", "{}");
    Response.Builder clusterMap = Response.newBuilder();
    clusterMap.getClusterBuilder().getClusterMapBuilder().setClusterId(CLUSTER_ID);
    CompletableFuture<Response> expiry = new CompletableFuture<>();
    worker.network =
        request -> {
          if (request.hasCluster()) {
            return CompletableFuture.completedFuture(clusterMap.build());
          } else if (request.getStoreCommand().getRetention().hasDeleteStreams()) {
            expiry.complete(await(partition.execute(request)));
            return new CompletableFuture<>();
          }
          return partition.execute(request);
        };
    setPolicy(1000, directory.toUri().toString());
    startJobs(Slots.ALL);
    waitUntil(expiry::isDone);
    retention.close();
    Path keyDirectory = directory.resolve(CLUSTER_ID + "/keys");
    assertThat(keyDirectory).doesNotExist();

    retention = new RetentionExtension(worker.runtime.getContext());
    startJobs(Slots.ALL);

    String key =
        Hashes.formatHex(
            await(expiry)
                .getStore()
                .getInspections()
                .getStreams(0)
                .getTombstone()
                .getArchiveHash());
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              Path file = MoreFiles.listFiles(keyDirectory).getFirst();
              assertThat(file).hasExtension("txt").content().endsWith(" " + key + "\n");
            });
  }

  private void setPolicy(long closedAfterMs, String archiveUrl) {
    Request.Builder request = Request.newBuilder().setSlot(0);
    request
        .getStoreCommandBuilder()
        .getRetentionBuilder()
        .getSetPolicyBuilder()
        .setStreamType("account")
        .setRevision(++policyRevision)
        .setClosedAfterMs(closedAfterMs)
        .setArchiveUrl(archiveUrl);
    await(partition.execute(request.build()));
  }

  private void startJobs(SlotRange slots) {
    Assignment.Builder assignment = worker.runtime.getContext().getAssignment().toBuilder();
    assignment.getGroupsBuilder(0).setSlots(slots).setConfigurationIndex(policyRevision);
    retention.onAssignmentChanged(assignment.build());
  }

  private void deleteWorkflow(String streamId) {
    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
    request.getRetentionBuilder().getDeleteWorkflowBuilder().setStreamId(streamId);
    retention.handleRequest(request.build());
  }
}
