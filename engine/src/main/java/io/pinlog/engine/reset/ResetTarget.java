package io.pinlog.engine.reset;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The record to which a reset returns.
 *
 * @param pinPosition the position of the record that carries {@code pin}
 * @param undonePositions the records that an undo target has matched; empty for {@code to_position}
 */
public record ResetTarget(long position, Pin pin, long pinPosition, Set<Long> undonePositions) {
  /** Resolves the target of a valid {@code request} in a whole, non-empty {@code history}. */
  public static ResetTarget findTarget(
      ResetWorkflowRequest request, Iterator<StreamRecord> history) {
    NavigableMap<Long, Pin> pinsByPosition = new TreeMap<>();
    NavigableSet<Long> matches = new TreeSet<>();
    StreamStatus status = StreamStatus.STREAM_OPEN;
    long lastPosition = -1;
    while (history.hasNext()
        && !(request.hasToPosition() && lastPosition == request.getToPosition())) {
      StreamRecord record = history.next();
      lastPosition = record.getPosition();
      status = Tasks.deriveStatus(status, record);
      if (record.hasPin()) {
        pinsByPosition.put(lastPosition, record.getPin());
      }
      if (record.getKind() == RecordKind.RESET) {
        // Repeating an undo must not discard an earlier match as well.
        matches.clear();
      } else if (matchesRecord(request, record)) {
        if (!request.hasSinceTimeMs()) {
          matches.clear();
        }
        matches.add(lastPosition);
      }
    }
    if (!request.hasToPosition()) {
      checkMatches(request, matches, status, pinsByPosition.lastKey());
    } else if (request.getToPosition() > lastPosition) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected a position from 0 to %d, found %d"
              .formatted(request.getStreamId(), lastPosition, request.getToPosition()));
    }
    long position = request.hasToPosition() ? request.getToPosition() : matches.first() - 1;
    Map.Entry<Long, Pin> segment = requireNonNull(pinsByPosition.floorEntry(position));
    return new ResetTarget(position, segment.getValue(), segment.getKey(), matches);
  }

  private static boolean matchesRecord(ResetWorkflowRequest request, StreamRecord record) {
    return record.getTimeMs() >= request.getSinceTimeMs()
        && switch (request.getTargetCase()) {
          case UNDO_SIGNAL ->
              record.getKind() == RecordKind.SIGNAL
                  && record.getPayload().getType().equals(request.getUndoSignal());
          case UNDO_MIGRATION -> record.getKind() == RecordKind.MIGRATED;
          case UNDO_CLOSE -> closesWorkflow(record);
          case TO_POSITION, TARGET_NOT_SET -> false;
        };
  }

  static boolean closesWorkflow(StreamRecord record) {
    return Tasks.deriveStatus(StreamStatus.STREAM_OPEN, record) != StreamStatus.STREAM_OPEN;
  }

  private static PinlogException createNothingToUndo(String message) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.REJECTED)
            .setReason(WorkflowRequests.NOTHING_TO_UNDO)
            .setMessage(message)
            .build());
  }

  private static void checkMatches(
      ResetWorkflowRequest request,
      NavigableSet<Long> matches,
      StreamStatus status,
      long pinPosition) {
    String streamId = request.getStreamId();
    if (matches.isEmpty()) {
      throw createNothingToUndo(
          "Stream %s: expected a record to undo after its start or its last reset, found none"
              .formatted(streamId));
    }
    if (status == StreamStatus.STREAM_CANCELLED && !request.getUndoClose()) {
      throw createNothingToUndo(
          "Stream %s is cancelled; only --undo-close or --to reopens it".formatted(streamId));
    }
    if (matches.first() == 0) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: the record to undo is at position 0, so there is no earlier state"
              .formatted(streamId));
    }
    if (!request.getUndoMigration() && pinPosition > matches.first()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: a migration at position %d follows the record to undo; --to %d discards both"
              .formatted(streamId, pinPosition, matches.first() - 1));
    }
  }
}
