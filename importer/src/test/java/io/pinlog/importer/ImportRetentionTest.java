package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.DeletionTarget;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TrimNoticesCommand;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.importer.state.VerificationStore;
import io.pinlog.importer.verify.MappingCheck;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Imports beside the deletion of streams. */
final class ImportRetentionTest extends ChangeLogTestBase {
  @Test
  void verificationStateIsDeletedDespiteAConcurrentSave() throws Exception {
    appendText(formatEvent("c", 1, null, "a"));
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    ImportNamespace namespace =
        new ImportRegistry(cluster)
            .getDefinition("test").getNamespace().toBuilder().setImportName("other").build();
    VerificationStore running =
        new VerificationStore(
            new BucketClient(SystemImportEnvironment.INSTANCE, cluster, namespace));
    running.loadState("");
    running.saveState();
    running.markCompared(0);
    // Only the first save has a change to write.
    RequestExecutor racingExecutor =
        request -> {
          Response response = Futures.await(cluster.execute(request));
          running.saveState();
          return CompletableFuture.completedFuture(response);
        };

    new VerificationStore(
            new BucketClient(SystemImportEnvironment.INSTANCE, racingExecutor, namespace))
        .deleteState();

    assertThat(
            Futures.await(
                new MetadataClient(cluster)
                    .listEntries(Protocol.IMPORT_VERIFICATION_KEY_PREFIX + "other/")))
        .isEmpty();
  }

  @Test
  void mappingCheckOutlastsTheNoticePeriodOfAnotherStream() throws Exception {
    appendText(formatEvent("c", 1, null, "a"));
    startImporter();
    assertVerified();
    // Only a namespace that is pinned to a logic version has a mapping to check.
    ImportNamespace.Builder namespace =
        new ImportRegistry(cluster).getDefinition("test").getNamespace().toBuilder();
    namespace.getPinBuilder().setLogicVersion(1);
    BucketClient buckets =
        new BucketClient(
            SystemImportEnvironment.INSTANCE,
            request ->
                request.hasCheckMapping()
                    ? CompletableFuture.completedFuture(Response.getDefaultInstance())
                    : cluster.execute(request),
            namespace.build());
    VerificationStore checkpoints = new VerificationStore(buckets);
    checkpoints.loadState("");
    List<BucketState> states = buckets.listBuckets();
    states.forEach(state -> checkpoints.clearMappingCheckpoint(state.getBucket()));
    MappingCheck check =
        new MappingCheck(buckets, checkpoints, states::get, /* maxRowsPerSecond= */ 0);
    check.checkBuckets(states, () -> {});

    String streamId = "claim/other";
    long epoch = Futures.await(store.acquireStream(streamId, "test"));
    Futures.await(
        store.appendRecords(
            AppendRequest.newBuilder()
                .setStreamId(streamId)
                .setEpoch(epoch)
                .addRecords(
                    StreamRecord.newBuilder()
                        .setRequestId("r")
                        .setPayload(Payload.newBuilder().setType("Noted").setSchemaVersion(1)))
                .build()));
    deleteStream(streamId);
    executeCommand(
        streamId,
        RetentionCommand.newBuilder()
            .setTrimNotices(
                TrimNoticesCommand.newBuilder()
                    .setStreamType("claim")
                    .setMaxTimeMs(Long.MAX_VALUE)
                    .setMaxLogIndex(Long.MAX_VALUE)));

    appendText(formatEvent("u", 2, "a", "b"));
    assertVerified();
    assertThat(check.checkBuckets(states, () -> {})).as("changed streams").isOne();
  }

  @Test
  void deletedStreamIsNoGap() throws Exception {
    appendText(formatEvent("c", 1, null, "a") + MARKER);
    completeImport();
    deleteStream(PREFIX + 1);
    assertThat(verifyImport().mismatches()).isEmpty();
  }

  @Test
  void resynchronizationRefusesTheChangesOfADeletedStream() throws Exception {
    appendText(formatEvent("c", 1, null, "a"));
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    administrator.abandonImport();
    deleteStream(PREFIX + 1);

    assertFails(ErrorCode.STREAM_DELETED, PREFIX + 1, this::resynchronizeImport);
    // The importer would still store both changes.
    appendText(formatEvent("d", 2, "a", null));
    assertFails(ErrorCode.STREAM_DELETED, "a new snapshot", this::resynchronizeImport);
    assertThat(administrator.getStatus().phase()).isEqualTo(ImportStatus.Phase.ABANDONED);

    Files.writeString(logFile, "");
    resynchronizeImport();
    startImporter();
    assertVerified();
  }

  private void deleteStream(String streamId) {
    executeCommand(
        streamId,
        RetentionCommand.newBuilder()
            .setDeleteStreams(
                DeleteStreamsCommand.newBuilder()
                    .addTargets(
                        DeletionTarget.newBuilder().setStreamId(streamId).setRecordCount(1))));
    assertFails(
        ErrorCode.STREAM_DELETED, streamId, () -> Futures.await(store.readStream(streamId, 0)));
  }

  private void executeCommand(String streamId, RetentionCommand.Builder command) {
    Futures.await(
        cluster.execute(
            Request.newBuilder()
                .setSlot(Slots.computeSlot(streamId))
                .setStoreCommand(StoreCommand.newBuilder().setRetention(command))
                .build()));
  }
}
