package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.HeadSnapshots;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamRecordOrBuilder;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.StreamStateOrBuilder;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.core.command.EncodedRecord;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.StreamStates;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only path that changes a stream's records and head. It keeps pins, tasks and version counts
 * consistent with them, and leaves ownership checks to its caller.
 */
final class StreamWriter {
  private final CommandContext context;
  private final StreamKey stream;
  private final Statistics.@Nullable Category originalCategory;
  private final StreamState.Builder state;
  private final PendingTasks tasks;
  private boolean headSnapshotsReplaced;

  StreamWriter(CommandContext context, StreamKey stream) {
    this.context = context;
    this.stream = stream;
    this.state = StreamStates.parseMutableState(context.transaction.getStreamState(stream));
    this.originalCategory =
        state.getNextPosition() == 0 ? null : Statistics.Category.fromState(state);
    this.tasks = new PendingTasks(context.transaction, stream, state.getTaskCount());
    // A backup may hold more tasks, from an earlier feature level.
    if (!context.getCatalog().getStored().getRestoring()) {
      tasks.enableLimit();
    }
    if (originalCategory == null) {
      StreamDeletion.checkNotDeleted(context.transaction, stream);
    }
  }

  /** Returns the pin under which the record at {@code position} was written. */
  static Pin findPin(HistoryReader reader, StreamKey stream, StoredStream state, long position) {
    List<Pin> pins = new ArrayList<>(List.of(state.getHead().getPin()));
    if (position < state.getPinPosition()) {
      reader.scanRange(
          Table.PREVIOUS_PINS,
          stream.startKey().addLong(position + 1).build(),
          Keys.getPrefixEnd(stream.toBytes()),
          (key, value) -> {
            pins.add(StoredMessages.parseMessage(Pin.parser(), value));
            return false;
          });
    }
    return pins.getLast();
  }

  StreamStateOrBuilder getHead() {
    return state;
  }

  WriteAccess getWriteAccess() {
    return context.getCatalog().getWriteAccess(stream, state.getOwnership());
  }

  /** Returns the stream's pin once {@code encoded} is appended, or refuses the record's pin. */
  Pin resolvePin(EncodedRecord encoded) {
    StreamRecordOrBuilder record = encoded.header();
    if (!startsSegment(record)) {
      if (record.hasPin() && !record.getPin().equals(state.getPin())) {
        throw createRefusal(
            ErrorCode.CONFLICT,
            "Stream %s: expected %s, found %s",
            stream,
            describePin(state.getPin()),
            describePin(record.getPin()));
      }
      return state.getPin();
    }
    if (record.hasPin()) {
      return record.getPin();
    }
    if (record.getKind() != RecordKind.EVENT) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected a pin in the %s record at position %d, found none",
          stream,
          record.getKind(),
          state.getNextPosition());
    }
    StreamRecord event = StoredMessages.parseMessage(StreamRecord.parser(), encoded.body());
    return Pin.newBuilder().setSchemaVersion(event.getPayload().getSchemaVersion()).build();
  }

  /**
   * Sets the snapshots that describe the stream after this writer's records, so it must precede
   * them. Snapshots are a cache, so invalid {@code entries} count as none.
   */
  void replaceHeadSnapshots(ByteString entries) {
    ByteString next = HeadSnapshots.isValid(entries) ? entries : ByteString.EMPTY;
    Snapshots.moveToTable(context.transaction, stream, state, next);
    state.setHeadSnapshots(next);
    headSnapshotsReplaced = true;
  }

  void appendRecord(EncodedRecord encoded, long epoch) {
    if (!headSnapshotsReplaced) {
      replaceHeadSnapshots(ByteString.EMPTY);
    }
    StreamRecordOrBuilder record = encoded.header();
    long position = state.getNextPosition();
    RecordKind kind = record.getKind();

    if (position == 0 && (Tasks.replacesState(kind) || kind == RecordKind.CANCELLED)) {
      throw createRefusal(ErrorCode.NOT_FOUND, "Stream %s does not exist", stream);
    }
    if (!record.getTaskId().isEmpty() && !tasks.containsTask(record.getTaskId())) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Stream %s: expected the pending task %s, found none",
          stream,
          record.getTaskId());
    }
    Pin pin = resolvePin(encoded);
    if (Tasks.replacesState(kind)) {
      context.transaction.putValue(
          Table.PREVIOUS_PINS,
          stream.startKey().addLong(position).build(),
          state.getPin().toByteString());
      state.setOwnership(Ownership.newBuilder().setEpoch(epoch)).setPinPosition(position);
      state.setMigrated(true);
    }
    ByteString body = encoded.body();
    if (startsSegment(record)) {
      // Concatenated protobuf messages parse as their merge.
      body = body.concat(StreamRecord.newBuilder().setPin(pin).build().toByteString());
      state.setPin(pin);
    }
    context.transaction.appendRecord(
        stream, position, epoch, context.logIndex, encoded.requestId(), body);
    if (isDelivery(record)) {
      DeliveryOutcomes.markApplied(context.transaction, stream, record.getDeliveryId());
    }
    Tasks.deriveChanges(stream.getStreamId(), position, record, tasks);
    indexDecisions(record, position);
    StreamStatus previousStatus = state.getStatus();
    state
        .setNextPosition(position + 1)
        .setDigest(record.getDigest())
        .setStatus(Tasks.deriveStatus(state.getStatus(), record))
        .setLastKind(kind);
    if (kind == RecordKind.RESET || state.getStatus() != previousStatus) {
      applyStatusChange(encoded, position);
    }
    if (kind == RecordKind.RESET) {
      ClosedStreams.removeFromIndex(context.transaction, stream, state);
    }
    if (state.getStatus() != StreamStatus.STREAM_OPEN) {
      indexClosedStream(encoded);
    }
  }

  private void indexDecisions(StreamRecordOrBuilder record, long position) {
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      Decision decision = record.getDecisions(index);
      switch (decision.getKind()) {
        case SEND_REPLY ->
            DeferredReplies.addReply(context.transaction, stream, position, decision);
        case DEFER_REPLY -> state.setHasDeferredReplies(true);
        case AWAIT_CHILD, AWAIT_PARENT -> state.setHasLinks(true);
        default -> {}
      }
    }
  }

  /** Follows a record that has closed or reset the workflow. */
  private void applyStatusChange(EncodedRecord record, long position) {
    if (state.getHasDeferredReplies()) {
      DeferredReplies.addEnd(context.transaction, stream, position);
    }
    if (state.getHasLinks()) {
      tasks.setLinkDueTime(
          state.getStatus() == StreamStatus.STREAM_OPEN
              ? Tasks.NEVER_DUE_TIME_MS
              : StoredMessages.parseMessage(StreamRecord.parser(), record.body()).getTimeMs());
    }
  }

  /** The outcome of a task, which may follow the closing record, does not change the close time. */
  private void indexClosedStream(EncodedRecord last) {
    if (state.getCloseTimeMs() > 0) {
      state.setLastLogIndex(context.logIndex);
    } else {
      long timeMs = StoredMessages.parseMessage(StreamRecord.parser(), last.body()).getTimeMs();
      ClosedStreams.addToIndex(context.transaction, stream, state, timeMs, context.logIndex);
    }
  }

  /** Parks the stream, or unparks it if {@code parking} is null. */
  void setParking(@Nullable Parking parking) {
    if (state.hasParking() != (parking != null)) {
      tasks.setScheduled(parking == null, context.featureLevel);
    }
    if (parking == null) {
      state.clearParking();
    } else {
      state.setParking(parking);
    }
  }

  /** Stores the head. Must be the last call. */
  void saveStream() {
    StreamState updated = state.setTaskCount(tasks.getTaskCount()).build();
    Statistics.countStateChange(
        context, stream, originalCategory, Statistics.Category.fromState(updated));
    context.transaction.putStreamState(stream, updated.toByteString());
  }

  /** Returns whether {@code record}, if appended next, is stored with its pin. */
  boolean startsSegment(StreamRecordOrBuilder record) {
    return state.getNextPosition() == 0 || Tasks.replacesState(record.getKind());
  }

  /** Returns whether {@link DeliveryOutcomes} governs {@code record}. */
  boolean isDelivery(StreamRecordOrBuilder record) {
    return record.hasDeliveryId()
        && switch (record.getKind()) {
          case SIGNAL -> true;
          case CHILD_FINISHED, CANCEL_REQUESTED, CANCELLED ->
              context.featureLevel >= FeatureLevels.FOURTH_LEVEL;
          default -> false;
        };
  }

  private static String describePin(Pin pin) {
    return "logic version "
        + pin.getLogicVersion()
        + ", schema version "
        + pin.getSchemaVersion()
        + " and engine version "
        + pin.getEngineVersion();
  }
}
