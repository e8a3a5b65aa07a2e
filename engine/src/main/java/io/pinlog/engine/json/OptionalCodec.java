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
  Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    Sharing inner =
        sharing != null && sharing.previous() instanceof Optional<?> previous
            ? Sharing.create(previous.orElse(null))
            : sharing;
    return Optional.ofNullable(content.copyValue(unwrapValue(value), reused, inner));
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return content.haveSameJson(unwrapValue(left), unwrapValue(right));
  }

  @Override
  boolean hasJsonEquality() {
    return content.hasJsonEquality();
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
