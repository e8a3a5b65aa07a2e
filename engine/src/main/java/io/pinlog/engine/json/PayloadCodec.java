package io.pinlog.engine.json;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import java.lang.reflect.InvocationTargetException;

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
      // A constructor that throws refuses this value, as a rejection does.
      boolean isShapeMismatch = !(e.getCause() instanceof InvocationTargetException);
      PinlogException error =
          new PinlogException(
              Failure.newBuilder()
                  .setCode(ErrorCode.INVALID_ARGUMENT)
                  .setReason(isShapeMismatch ? Deliveries.INCOMPATIBLE_REASON : "")
                  .setMessage(
                      "invalid %s (schema version %s): %s".formatted(name, version, e.getMessage()))
                  .build());
      error.initCause(e);
      throw error;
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
