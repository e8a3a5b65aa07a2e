package io.pinlog.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.WorkflowSnapshot;
import io.pinlog.engine.json.Codec;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.task.TaskSet;
import org.jspecify.annotations.Nullable;

/** Encodes and restores snapshots. */
final class Snapshots {
  private static final int FORMAT_VERSION = 1;

  private Snapshots() {}

  static Snapshot createSnapshot(
      StreamProgress progress,
      WorkflowDefinition definition,
      @Nullable Object state,
      long measuredBytes) {
    long position = progress.nextPosition() - 1;
    Codec codec = definition.getStateCodec();
    ByteString json;
    try {
      json =
          UserCode.callLogic(() -> checkRoundTrip(codec, codec.encodeJson(state, measuredBytes)));
    } catch (PinlogException e) {
      throw UserCode.addLocation(progress.streamId(), position, e);
    }
    ByteString content =
        WorkflowSnapshot.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setPin(progress.pin())
            .setStatus(progress.status())
            .setImporting(progress.importing())
            .addAllTasks(progress.tasks().listTasks())
            .setCancellationPosition(progress.tasks().getCancellationPosition())
            .setStateJson(json)
            .build()
            .toByteString();
    return Snapshot.newBuilder()
        .setStreamId(progress.streamId())
        .setRelease(definition.getRelease().getId())
        .setPosition(position)
        .setDigest(progress.digest())
        .setState(content)
        .setChecksum(Hashes.computeCrc32c(content))
        .build();
  }

  /** Returns {@code json}. The encoding covers every field, so equal JSON means equal states. */
  static ByteString checkRoundTrip(Codec codec, ByteString json) {
    ByteString restored = codec.encodeJson(codec.decodeJson(json), json.size());
    if (!restored.equals(json)) {
      throw new PinlogException(
          ErrorCode.LOGIC_FAILED,
          "the state does not survive a JSON round trip: expected %.500s, found %.500s"
              .formatted(json.toStringUtf8(), restored.toStringUtf8()));
    }
    return json;
  }

  static WorkflowInstance restoreSnapshot(Release release, Snapshot snapshot) {
    String streamId = snapshot.getStreamId();
    try {
      WorkflowSnapshot content = parseContent(release, snapshot);
      WorkflowDefinition definition =
          release
              .getWorkflow(StreamIds.getType(streamId), content.getPin().getLogicVersion())
              .resolvePin(streamId, content.getPin());
      TaskSet tasks = TaskSet.EMPTY.withCancellationPosition(content.getCancellationPosition());
      for (PendingTask task : content.getTasksList()) {
        if (tasks.findTask(task.getTaskId()) != null) {
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "malformed snapshot: duplicate task " + task.getTaskId());
        }
        tasks = tasks.putTask(task);
      }
      StreamProgress progress =
          new StreamProgress(
              streamId,
              snapshot.getPosition() + 1,
              ByteString.copyFrom(snapshot.getDigest().toByteArray()),
              content.getPin(),
              content.getStatus(),
              content.getImporting(),
              tasks);
      Codec codec = definition.getStateCodec();
      // Without shared collections, each replayed record of the tail would copy the whole state.
      return UserCode.callLogic(
          () ->
              new WorkflowInstance(
                  progress,
                  definition,
                  codec.shareValue(codec.decodeJson(content.getStateJson()), null)));
    } catch (PinlogException e) {
      throw UserCode.addLocation(streamId, snapshot.getPosition(), e);
    }
  }

  private static WorkflowSnapshot parseContent(Release release, Snapshot snapshot) {
    if (!snapshot.getRelease().equals(release.getId())) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected a snapshot of release %s, found one of release \"%.12s\""
              .formatted(release, Hashes.formatHex(snapshot.getRelease())));
    }
    int checksum = Hashes.computeCrc32c(snapshot.getState());
    if (checksum != snapshot.getChecksum()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected snapshot checksum %08x, found %08x"
              .formatted(snapshot.getChecksum(), checksum));
    }
    WorkflowSnapshot content;
    try {
      content = WorkflowSnapshot.parseFrom(snapshot.getState());
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "malformed snapshot: " + e.getMessage(), e);
    }
    if (content.getFormatVersion() != FORMAT_VERSION) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "expected snapshot format " + FORMAT_VERSION + ", found " + content.getFormatVersion());
    }
    if (content.getStatus() == StreamStatus.UNRECOGNIZED) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "malformed snapshot: unknown status " + content.getStatusValue());
    }
    return content;
  }
}
