package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamHeadOrBuilder;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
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
  private final StreamHead originalHead;
  private final StoredStream.Builder state;
  private final StreamHead.Builder head;
  private final PendingTasks tasks;

  StreamWriter(CommandContext context, StreamKey stream, StoredStream original) {
    this.context = context;
    this.stream = stream;
    this.originalHead = original.getHead();
    this.state = original.toBuilder();
    this.head = originalHead.toBuilder();
    this.tasks = new PendingTasks(context.transaction, stream, original.getTaskCount());
  }

  /** Returns the pin under which the record at {@code position} was written. */
  static Pin findPin(HistoryReader reader, StreamKey stream, StoredStream state, long position) {
    List<Pin> pins = new ArrayList<>(List.of(state.getHead().getPin()));
    if (position < state.getPinPosition()) {
      reader.scanRange(
          Tables.PREVIOUS_PINS,
          stream.startKey().addLong(position + 1).build(),
          Keys.getPrefixEnd(stream.toBytes()),
          (key, value) -> {
            pins.add(StoredMessages.parseMessage(Pin.parser(), value));
            return false;
          });
    }
    return pins.getLast();
  }

  StreamHeadOrBuilder getHead() {
    return head;
  }

  /** Returns the stream's pin once {@code record} is appended, or refuses the record's pin. */
  Pin resolvePin(StreamRecord record) {
    if (!startsSegment(record)) {
      if (record.hasPin() && !record.getPin().equals(head.getPin())) {
        throw createRefusal(
            ErrorCode.CONFLICT,
            "Stream %s: expected %s, found %s",
            stream,
            describePin(head.getPin()),
            describePin(record.getPin()));
      }
      return head.getPin();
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
          head.getNextPosition());
    }
    return Pin.newBuilder().setSchemaVersion(record.getPayload().getSchemaVersion()).build();
  }

  /** Returns the record as stored. */
  StreamRecord appendRecord(StreamRecord record, long epoch) {
    long position = head.getNextPosition();
    RecordKind kind = record.getKind();
    if (position == 0 && (kind == RecordKind.MIGRATED || kind == RecordKind.CANCELLED)) {
      throw createRefusal(ErrorCode.NOT_FOUND, "Stream %s does not exist", stream);
    }
    if (!record.getTaskId().isEmpty() && !tasks.containsTask(record.getTaskId())) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Stream %s: expected the pending task %s, found none",
          stream,
          record.getTaskId());
    }
    Pin pin = resolvePin(record);
    if (kind == RecordKind.MIGRATED) {
      context.transaction.putValue(
          Tables.PREVIOUS_PINS,
          stream.startKey().addLong(position).build(),
          head.getPin().toByteString());
      state.setOwnership(Ownership.newBuilder().setEpoch(epoch)).setPinPosition(position);
      head.setMigrated(true);
    }
    StreamRecord.Builder builder =
        record.toBuilder()
            .setPosition(position)
            .setEpoch(epoch)
            .setLogIndex(context.logIndex)
            .clearPin();
    if (startsSegment(record)) {
      builder.setPin(pin);
      head.setPin(pin);
    }
    StreamRecord stored = builder.build();
    context.transaction.appendRecord(stream, stored);
    Tasks.deriveChanges(stream.getStreamId(), stored, tasks);
    head.setNextPosition(position + 1)
        .setDigest(stored.getDigest())
        .setStatus(Tasks.deriveStatus(head.getStatus(), stored));
    state.setLastKind(kind);
    return stored;
  }

  /** Parks the stream, or unparks it if {@code parking} is null. */
  void setParking(@Nullable Parking parking) {
    if (head.hasParking() != (parking != null)) {
      tasks.setScheduled(parking == null);
    }
    if (parking == null) {
      head.clearParking();
    } else {
      head.setParking(parking);
    }
  }

  /** Stores the head. Must be the last call. */
  void saveStream() {
    StoredStream updated = state.setHead(head).setTaskCount(tasks.getTaskCount()).build();
    Statistics.countHeadChange(context.transaction, originalHead, updated.getHead());
    context.transaction.putStream(stream, updated);
  }

  private boolean startsSegment(StreamRecord record) {
    return head.getNextPosition() == 0 || record.getKind() == RecordKind.MIGRATED;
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
