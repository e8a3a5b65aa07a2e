package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.StateMigration;
import io.pinlog.sdk.StateReset;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes to projectors the records that change a state or a status without an event. */
public final class StateChanges {
  private StateChanges() {}

  /**
   * Returns the {@code previous_state} of a record that follows {@code instance}. It is empty if
   * the state is too large or cannot be encoded, which must not prevent that record.
   */
  public static ByteString encodePreviousState(WorkflowInstance instance) {
    try {
      return limitSize(instance.encodeState().getData());
    } catch (PinlogException e) {
      return ByteString.EMPTY;
    }
  }

  /** Throws if a record of {@code kind} would stop {@code projector}, or might leave rows wrong. */
  public static void checkProjector(
      String streamId, ProjectionDefinition projector, RecordKind kind) {
    String cause;
    if (projector.isStateUseUndeclared()) {
      cause =
          "the projector of %s does not declare whether that changes its rows. %s"
              .formatted(projector.getManifest().getName(), ProjectionBuilds.STATE_USE_ADVICE);
    } else if (kind == RecordKind.CANCELLED && projector.missesCancellations()) {
      cause = ProjectionDefinition.describeMissingMethod(projector.getManifest());
    } else {
      return;
    }
    throw new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.CONFLICT)
            .setReason("PROJECTOR_INCOMPLETE")
            .setMessage(
                "Stream %s cannot be %s: %s"
                    .formatted(streamId, kind.name().toLowerCase(Locale.ROOT), cause))
            .build());
  }

  /** Returns the refusal of the {@code CANCELLED} record {@code input} by a closed workflow. */
  public static PinlogException createClosedException(
      String streamId, StreamRecord input, StreamStatus status) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(input.hasDeliveryId() ? ErrorCode.REJECTED : ErrorCode.CONFLICT)
            .setReason("WORKFLOW_CLOSED")
            .setMessage(
                "Stream %s: expected an open workflow to cancel, found %s"
                    .formatted(streamId, status))
            .build());
  }

  static ByteString limitSize(ByteString state) {
    return state.size() <= Protocol.MAX_EVENT_BYTES ? state : ByteString.EMPTY;
  }

  /** Returns whether only a replay can give the state that preceded {@code record}. */
  public static boolean lacksPreviousState(StreamRecord record) {
    return (record.getKind() == RecordKind.MIGRATED || record.getKind() == RecordKind.CANCELLED)
        && record.getPreviousState().isEmpty();
  }

  /** Sets {@code was_cancelled} in a {@code RESET} record. {@code history} starts at position 0. */
  public static StreamRecord addPreviousStatus(StreamRecord reset, Stream<StreamRecord> history) {
    StreamRecord.Builder record = reset.toBuilder();
    record
        .getResetBuilder()
        .setWasCancelled(
            history
                .limit(reset.getPosition())
                .map(StreamRecord::getKind)
                .filter(kind -> kind == RecordKind.CANCELLED || kind == RecordKind.RESET)
                .reduce((earlier, last) -> last)
                .equals(Optional.of(RecordKind.CANCELLED)));
    return record.build();
  }

  static StateReset describeReset(StreamRecord record) {
    ResetSummary reset = record.getReset();
    return new StateReset(
        reset.getTargetPosition(),
        parseState(reset.getPreviousState()),
        parsePayload(record),
        reset.getWasCancelled());
  }

  static StateMigration describeMigration(StreamRecord record) {
    return new StateMigration(
        record.getPin().getLogicVersion(),
        parseState(record.getPreviousState()),
        parsePayload(record));
  }

  static String getCancellationReason(StreamRecord record) {
    return parsePayload(record).getField("reason").asString();
  }

  static Optional<JsonValue> parseState(ByteString json) {
    return json.isEmpty() ? Optional.empty() : Optional.of(JsonValueCodec.parseJson(json));
  }

  private static JsonValue parsePayload(StreamRecord record) {
    return JsonValueCodec.parseJson(record.getPayload().getData());
  }
}
