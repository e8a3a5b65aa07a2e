package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonToken;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lets a reference in a state be null. */
final class NullableCodec extends Codec {
  private final Codec delegate;

  NullableCodec(Codec delegate) {
    this.delegate = delegate;
  }

  @Override
  @Nullable Object readValue(JsonReader reader) {
    return reader.hasToken(JsonToken.VALUE_NULL) ? null : delegate.readValue(reader);
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    if (value == null) {
      writer.writeLiteral("null");
    } else {
      delegate.writeValue(value, writer);
    }
  }

  @Override
  @Nullable Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    return value == null ? null : delegate.copyValue(value, reused, sharing);
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return delegate.haveSameContent(left, right);
  }

  @Override
  int compareValues(Object left, Object right) {
    return delegate.compareValues(left, right);
  }

  @Override
  boolean hasJsonEquality() {
    return delegate.hasJsonEquality();
  }

  @Override
  public boolean isImmutable() {
    return delegate.isImmutable();
  }

  @Override
  @Nullable Codec findChild(String name) {
    return delegate.findChild(name);
  }

  @Override
  boolean isMap() {
    return delegate.isMap();
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return delegate.describeShape(ancestors) + "|null";
  }
}
