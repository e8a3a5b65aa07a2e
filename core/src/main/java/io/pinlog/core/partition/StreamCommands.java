package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.Retries;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamRecordOrBuilder;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.core.command.Command;
import io.pinlog.core.command.EncodedRecord;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks and applies the commands that need a stream's current epoch and position. */
final class StreamCommands {
  private final CommandContext context;
  private final StreamKey stream;
  private final String streamType;
  private final StreamWriter writer;
  private final WriteAccess access;

  StreamCommands(CommandContext context, StreamKey stream) {
    this.context = context;
    this.stream = stream;
    this.streamType = stream.getStreamType();
    this.writer = new StreamWriter(context, stream);
    this.access = writer.getWriteAccess();
  }

  Supplier<Response> appendRecords(Command.Append request) {
    EncodedRecord first = request.records().getFirst();
    StreamRecord original = findStoredRecord(first);
    if (original != null) {
      checkRetry(request.records(), original.getPosition());
      return new AppendResult(
          original.getPosition(),
          original.getEpoch(),
          original.getLogIndex(),
          /* duplicate= */ true);
    }
    access.checkCutOver(stream);
    if (!access.isCurrentEpoch(request.epoch())) {
      Statistics.countStaleAppend(context);
      Failure stale = access.createStaleEpochFailure(stream, request.epoch());
      Failure failure =
          isFinalAppend(first, request.epoch() < access.ownership().getEpoch())
              ? Outcomes.markFinal(stale)
              : stale;
      return () -> Response.newBuilder().setFailure(failure).build();
    }
    if (isFinalAppend(first, request.expectedPosition() < writer.getHead().getNextPosition())) {
      throw new PinlogException(
          Outcomes.markFinal(createPositionRefusal(request.expectedPosition()).getFailure()));
    }
    checkPosition(request.expectedPosition());
    if (writer.getHead().hasParking()) {
      if (!Tasks.isAllowedWhileParked(first.header().getKind())) {
        throw createRefusal(
            ErrorCode.STREAM_PARKED,
            "Stream %s is parked: %s",
            stream,
            writer.getHead().getParking().getReason());
      }
      writer.setParking(null);
    }
    writer.replaceHeadSnapshots(request.headSnapshots());
    long firstEpoch = appendRecord(first, request.epoch());
    long epoch = firstEpoch;
    for (int index = 1; index < request.records().size(); index++) {
      EncodedRecord record = request.records().get(index);
      StreamRecord duplicate = findStoredRecord(record);
      if (duplicate != null) {
        throw createRefusal(
            ErrorCode.CONFLICT,
            "Stream %s: expected a new request ID in record %d of the append, found %s, which is stored at position %d",
            stream,
            index,
            duplicate.getRequestId(),
            duplicate.getPosition());
      }
      epoch = appendRecord(record, epoch);
    }
    writer.saveStream();
    PartitionImportContext.markAppended(context, access.fences());
    return new AppendResult(
        request.expectedPosition(), firstEpoch, context.logIndex, /* duplicate= */ false);
  }

  void setParking(SetParkingRequest request) {
    access.checkCutOver(stream);
    if (!access.isCurrentEpoch(request.getEpoch())) {
      throw new PinlogException(access.createStaleEpochFailure(stream, request.getEpoch()));
    }
    if (writer.getHead().getNextPosition() == 0) {
      throw createRefusal(ErrorCode.NOT_FOUND, "Stream %s does not exist", stream);
    }
    checkPosition(request.getExpectedPosition());
    if (request.hasKeptResult() && context.featureLevel >= FeatureLevels.FOURTH_LEVEL) {
      RequestValidator.validateAttempts(request.getKeptResult());
      PendingTasks.recordAttempts(context.transaction, stream, request.getKeptResult());
    }
    writer.setParking(request.hasParking() ? request.getParking() : null);
    writer.saveStream();
  }

  /** Refuses {@code records} unless all are stored, from {@code firstPosition} on. */
  private void checkRetry(List<EncodedRecord> records, long firstPosition) {
    for (int index = 0; index < records.size(); index++) {
      StreamRecord stored = findStoredRecord(records.get(index));
      StreamRecord record =
          StoredMessages.parseMessage(StreamRecord.parser(), records.get(index).body());
      if (stored == null
          || stored.getPosition() != firstPosition + index
          || !Retries.isRetry(record, stored)) {
        throw Retries.createAppendConflict(stream.getStreamId(), firstPosition, index, record);
      }
    }
  }

  private @Nullable StreamRecord findStoredRecord(EncodedRecord record) {
    long position =
        writer.getHead().getNextPosition() == 0
            ? -1
            : context.transaction.findPosition(stream, record.requestId());
    return position < 0 ? null : context.transaction.getRecord(stream, position);
  }

  /**
   * Epochs and positions only grow, so an append of events that has fallen behind can never
   * succeed. Nothing is stored, because its writer may repeat the request IDs at another position.
   */
  private boolean isFinalAppend(EncodedRecord first, boolean isBehind) {
    return isBehind
        && first.header().getKind() == RecordKind.EVENT
        && context.featureLevel >= FeatureLevels.FOURTH_LEVEL;
  }

  private void checkPosition(long expectedPosition) {
    long nextPosition = writer.getHead().getNextPosition();
    if (expectedPosition != nextPosition) {
      throw createPositionRefusal(expectedPosition);
    }
  }

  private PinlogException createPositionRefusal(long expectedPosition) {
    return createRefusal(
        ErrorCode.WRONG_POSITION,
        "Stream %s: the request expected next position %d, found %d",
        stream,
        expectedPosition,
        writer.getHead().getNextPosition());
  }

  /** Returns the epoch with which {@code record} was stored. */
  private long appendRecord(EncodedRecord record, long epoch) {
    RecordKind kind = record.header().getKind();
    boolean workflow = context.getCatalog().findApplicationOfType(streamType) != null;
    if (kind == RecordKind.IMPORTED || workflow == (kind == RecordKind.EVENT)) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected %s, found a record of kind %s",
          stream,
          workflow ? "a workflow step" : "an event",
          kind);
    }
    StreamStatus status = writer.getHead().getStatus();
    if (status != StreamStatus.STREAM_OPEN
        && kind != RecordKind.RESET
        && kind != RecordKind.LINK_CLOSED
        && !(Tasks.isAllowedAfterClose(kind) && record.header().getDecisionsCount() == 0)) {
      throw createRefusal(
          ErrorCode.CONFLICT, "Stream %s: expected status STREAM_OPEN, found %s", stream, status);
    }
    if (workflow) {
      RequestOutcomes.checkUndecided(context, stream, record.requestId());
      checkRelease(record);
    }
    if (writer.isDelivery(record.header())) {
      DeliveryOutcomes.checkApplicable(
          context.transaction, stream, record.header().getDeliveryId());
    }
    if (Tasks.replacesState(kind)) {

      context.raiseStreamEpoch(stream, epoch);
      epoch = context.logIndex;
    }
    writer.appendRecord(record, epoch);
    return epoch;
  }

  private void checkRelease(EncodedRecord encoded) {
    StreamRecordOrBuilder record = encoded.header();
    boolean isCancelled =
        record.getKind() == RecordKind.CANCELLED
            || record.getKind() == RecordKind.TASK_CANCELLED
            || writer.getHead().getStatus() == StreamStatus.STREAM_CANCELLED;
    if (isCancelled && record.getRelease().isEmpty()) {
      // A cancellation and the task outcomes after it run no logic, so they need no release.
      return;
    }
    Pin pin = writer.resolvePin(encoded);
    long generation = access.ownership().getGeneration();
    VersionAssignment assignment = context.getCatalog().findAssignment(streamType, generation, pin);
    if (assignment == null) {
      throw createRefusal(
          ErrorCode.UNKNOWN_VERSION,
          "Stream %s: expected a release for logic version %d in generation %d, found none",
          stream,
          pin.getLogicVersion(),
          generation);
    }
    if (assignment.getRetiring()
        && (Tasks.replacesState(record.getKind()) || writer.getHead().getNextPosition() == 0)) {
      throw createRefusal(
          ErrorCode.UNKNOWN_VERSION,
          "Stream %s: expected a logic version that accepts streams, found the retiring version %d",
          stream,
          pin.getLogicVersion());
    }
    ByteString release = assignment.getRelease();
    if (!release.equals(record.getRelease())) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Stream %s: expected release %s for logic version %d, found \"%s\"",
          stream,
          Hashes.formatHex(release),
          pin.getLogicVersion(),
          Hashes.formatHex(record.getRelease()));
    }
  }

  private record AppendResult(long position, long epoch, long logIndex, boolean duplicate)
      implements Supplier<Response> {
    @Override
    public Response get() {
      AppendResponse.Builder append =
          AppendResponse.newBuilder()
              .setPosition(position)
              .setEpoch(epoch)
              .setLogIndex(logIndex)
              .setDuplicate(duplicate);
      return Response.newBuilder().setStore(StoreResponse.newBuilder().setAppend(append)).build();
    }
  }
}
