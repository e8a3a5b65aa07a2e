package io.pinlog.core.command;

import static io.pinlog.core.command.FieldReader.DELIMITED;
import static io.pinlog.core.command.FieldReader.TYPE_BITS;
import static io.pinlog.core.command.FieldReader.VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamRecordOrBuilder;
import io.pinlog.api.v1.TraceContext;
import java.io.IOException;

/**
 * A {@link StreamRecord} that stays serialized from the log entry to the store.
 *
 * @param header only the kind, release, digest, pin, task ID, delivery ID, trace and decisions; of
 *     an emitted event, only its kind
 * @param requestId in UTF-8
 * @param body the record without the fields that the store assigns: position, epoch, log index and
 *     pin
 */
public record EncodedRecord(StreamRecordOrBuilder header, ByteString requestId, ByteString body) {
  private static final Decision EMITTED_EVENT =
      Decision.newBuilder().setKind(DecisionKind.EMIT_EVENT).build();

  public static EncodedRecord fromMessage(StreamRecord record) {
    try {
      return readRecord(new FieldReader(record.toByteArray()));
    } catch (IOException e) {
      throw new IllegalStateException("Cannot read a record that was just serialized", e);
    }
  }

  static EncodedRecord readRecord(FieldReader reader) throws IOException {
    CodedInputStream input = reader.input;
    StreamRecord.Builder header = null;
    ByteString requestId = ByteString.EMPTY;
    ByteString body = ByteString.EMPTY;
    int keptOffset = reader.getOffset();
    while (!input.isAtEnd()) {
      int fieldOffset = reader.getOffset();
      int tag = input.readTag();
      switch (tag) {
        case StreamRecord.REQUEST_ID_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
            requestId = input.readBytes();
        case StreamRecord.PAYLOAD_FIELD_NUMBER << TYPE_BITS | DELIMITED -> input.skipField(tag);
        default -> {
          header = header == null ? StreamRecord.newBuilder() : header;
          readHeaderField(reader, tag, header);
        }
      }
      if (isAssignedField(tag)) {
        body = body.concat(reader.getSlice(keptOffset, fieldOffset));
        keptOffset = reader.getOffset();
      }
    }
    return new EncodedRecord(
        header == null ? StreamRecord.getDefaultInstance() : header,
        requestId,
        body.concat(reader.getSlice(keptOffset, reader.getOffset())));
  }

  private static void readHeaderField(FieldReader reader, int tag, StreamRecord.Builder header)
      throws IOException {
    CodedInputStream input = reader.input;
    switch (tag) {
      case StreamRecord.KIND_FIELD_NUMBER << TYPE_BITS | VARINT ->
          header.setKindValue(input.readEnum());
      case StreamRecord.RELEASE_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          header.setRelease(input.readBytes());
      case StreamRecord.DIGEST_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          header.setDigest(input.readBytes());
      case StreamRecord.TASK_ID_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          header.setTaskId(input.readString());
      case StreamRecord.PIN_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          header.setPin(input.readMessage(Pin.parser(), ExtensionRegistryLite.getEmptyRegistry()));
      case StreamRecord.DECISIONS_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          header.addDecisions(readDecision(reader));
      case StreamRecord.DELIVERY_ID_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          header.setDeliveryId(
              input.readMessage(DeliveryId.parser(), ExtensionRegistryLite.getEmptyRegistry()));
      case StreamRecord.TRACE_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          header.setTrace(
              input.readMessage(TraceContext.parser(), ExtensionRegistryLite.getEmptyRegistry()));
      default -> input.skipField(tag);
    }
  }

  /** Does not parse an emitted event, which changes no state. */
  private static Decision readDecision(FieldReader reader) throws IOException {
    int outerLimit = reader.enterMessage();
    int startOffset = reader.getOffset();
    int kind = 0;
    for (int tag = reader.input.readTag(); tag != 0; tag = reader.input.readTag()) {
      if (tag == (Decision.KIND_FIELD_NUMBER << TYPE_BITS | VARINT)) {
        kind = reader.input.readEnum();
      } else {
        reader.input.skipField(tag);
      }
    }
    reader.exitMessage(outerLimit);
    return kind == DecisionKind.EMIT_EVENT_VALUE
        ? EMITTED_EVENT
        : Decision.parseFrom(reader.getSlice(startOffset, reader.getOffset()));
  }

  private static boolean isAssignedField(int tag) {
    return switch (tag) {
      case StreamRecord.POSITION_FIELD_NUMBER << TYPE_BITS | VARINT,
          StreamRecord.EPOCH_FIELD_NUMBER << TYPE_BITS | VARINT,
          StreamRecord.LOG_INDEX_FIELD_NUMBER << TYPE_BITS | VARINT,
          StreamRecord.PIN_FIELD_NUMBER << TYPE_BITS | DELIMITED ->
          true;
      default -> false;
    };
  }
}
