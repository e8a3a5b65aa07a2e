package io.pinlog.engine.check;

import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Payload;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** An event's name and schema version, which identify one shape within a stream type. */
public record SchemaKey(String name, int version) {
  public SchemaKey(EventSchema schema) {
    this(schema.getType(), schema.getSchemaVersion());
  }

  public SchemaKey(Payload payload) {
    this(payload.getType(), payload.getSchemaVersion());
  }

  public static Set<SchemaKey> collectKeys(List<EventSchema> schemas) {
    return schemas.stream()
        .map(SchemaKey::new)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns a payload of this schema without data. */
  public Payload createPayload() {
    return Payload.newBuilder().setType(name).setSchemaVersion(version).build();
  }

  @Override
  public String toString() {
    return name + " (schema version " + version + ")";
  }
}
