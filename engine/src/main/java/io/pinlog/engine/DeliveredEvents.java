package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import java.util.List;
import java.util.Map;

/**
 * Encodes the results of a conversion as a record's one delivered payload, as specified in
 * docs/internals/formats/digest.md. Replay then needs no converter of another release.
 */
final class DeliveredEvents {
  /** No event can have this name. */
  private static final String BATCH_TYPE = "$Batch";

  private DeliveredEvents() {}

  static Payload encodeEvents(List<Payload> events) {
    if (events.size() == 1) {
      return events.get(0);
    }
    JsonValue elements = JsonValue.of(events.stream().map(DeliveredEvents::encodeElement).toList());
    return Payload.newBuilder()
        .setType(BATCH_TYPE)
        .setSchemaVersion(1)
        .setData(JsonValueCodec.INSTANCE.encodeJson(elements))
        .build();
  }

  /** Returns the payloads that the logic's release reads for {@code record}. */
  static List<Payload> listPayloads(StreamRecord record) {
    if (!isBatch(record)) {
      return List.of(
          record.hasDeliveredPayload() ? record.getDeliveredPayload() : record.getPayload());
    }
    return JsonValueCodec.parseJson(record.getDeliveredPayload().getData()).asList().stream()
        .map(DeliveredEvents::decodeElement)
        .toList();
  }

  static boolean isBatch(StreamRecord record) {
    return record.hasDeliveredPayload()
        && record.getDeliveredPayload().getType().equals(BATCH_TYPE);
  }

  /** The data is a string, because parsing it would change numbers such as -0.0. */
  private static JsonValue encodeElement(Payload event) {
    return JsonValue.of(
        Map.of(
            "type", JsonValue.of(event.getType()),
            "schemaVersion", JsonValue.of(event.getSchemaVersion()),
            "json", JsonValue.of(event.getData().toStringUtf8())));
  }

  private static Payload decodeElement(JsonValue element) {
    return Payload.newBuilder()
        .setType(element.getField("type").asString())
        .setSchemaVersion(element.getField("schemaVersion").asInt())
        .setData(ByteString.copyFromUtf8(element.getField("json").asString()))
        .build();
  }
}
