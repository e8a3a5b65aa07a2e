package io.pinlog.engine.json;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Payload;

/** Converts between one class and the payloads with its name and schema version. */
public record PayloadCodec(Class<?> type, String name, int version, Codec codec) {
  public Payload encodePayload(Object value) {
    return Payload.newBuilder()
        .setType(name)
        .setSchemaVersion(version)
        .setData(codec.encodeJson(value))
        .build();
  }

  /** Throws {@code INVALID_ARGUMENT} if the data does not have the shape of the class. */
  public Object decodePayload(Payload payload) {
    try {
      return Codec.requireValue(codec.decodeJson(payload.getData()));
    } catch (JsonException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid %s (schema version %s): %s".formatted(name, version, e.getMessage()),
          e);
    }
  }

  public boolean matchesPayload(Payload payload) {
    return version == payload.getSchemaVersion() && name.equals(payload.getType());
  }

  public EventSchema describeSchema() {
    return EventSchema.newBuilder()
        .setType(name)
        .setSchemaVersion(version)
        .setShape(codec.describeShape())
        .build();
  }
}
