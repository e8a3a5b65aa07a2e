package io.pinlog.engine.json;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An {@link Optional}, which is empty if its JSON value is null or its field is missing. */
final class OptionalCodec extends Codec {
  private final Codec content;

  OptionalCodec(Codec content) {
    this.content = new NullableCodec(content);
  }

  static @Nullable Object unwrapValue(@Nullable Object value) {
    if (value == null) {
      throw new JsonException("expected an Optional, found null");
    }
    return ((Optional<?>) value).orElse(null);
  }

  @Override
  Object readValue(JsonReader reader) {
    return Optional.ofNullable(content.readValue(reader));
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    content.writeValue(unwrapValue(value), writer);
  }

  @Override
  public Object normalizeValue(@Nullable Object value, @Nullable Set<Object> reused) {
    return Optional.ofNullable(content.normalizeValue(unwrapValue(value), reused));
  }

  @Override
  public boolean isImmutable() {
    return content.isImmutable();
  }

  @Override
  @Nullable Codec findChild(String name) {
    return content.findChild(name);
  }

  @Override
  boolean isMap() {
    return content.isMap();
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return content.describeShape(ancestors);
  }
}
