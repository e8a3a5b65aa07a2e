package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.DeletionTarget;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TrimNoticesCommand;
import io.pinlog.client.Futures;
import org.junit.jupiter.api.Test;

/** Imports beside the deletion of streams. */
final class ImportRetentionTest extends ChangeLogTestBase {
  @Test
  void cutoverFollowsTheNoticePeriodOfAnotherStream() throws Exception {
    appendText(formatEvent("c", 1, null, "a"));
    RunningImporter importer = startImporter();
    administrator.awaitStatus(status -> status.verificationPercent() == 100);
    importer.stopImporter();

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

    appendText(MARKER);
    completeImport();
  }

  @Test
  void deletedStreamIsNoGap() throws Exception {
    appendText(formatEvent("c", 1, null, "a") + MARKER);
    completeImport();
    deleteStream(PREFIX + 1);
    assertThat(verifyImport().mismatches()).isEmpty();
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
