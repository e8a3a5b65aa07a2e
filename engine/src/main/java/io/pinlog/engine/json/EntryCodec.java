package io.pinlog.engine.json;

import static java.util.Objects.requireNonNull;

import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One entry of a map, as a member of a JSON object. {@link MapCodec} reads the entries. */
final class EntryCodec extends Codec {
  private final ScalarCodec keyCodec;
  private final Codec valueCodec;

  EntryCodec(ScalarCodec keyCodec, Codec valueCodec) {
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  static Map.Entry<?, ?> createEntry(@Nullable Object key, @Nullable Object value) {
    return new AbstractMap.SimpleImmutableEntry<>(key, value);
  }

  static Map.Entry<?, ?> asEntry(@Nullable Object entry) {
    return (Map.Entry<?, ?>) requireNonNull(entry);
  }

  @Override
  Object readValue(JsonReader reader) {
    throw new UnsupportedOperationException("An entry is no JSON value");
  }

  @Override
  void writeValue(@Nullable Object entry, JsonWriter writer) {
    writer.writeName(keyCodec.formatText(asEntry(entry).getKey()));
    valueCodec.writeValue(asEntry(entry).getValue(), writer);
  }

  @Override
  Object copyValue(
      @Nullable Object entry, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    return createEntry(
        asEntry(entry).getKey(), valueCodec.copyValue(asEntry(entry).getValue(), reused, sharing));
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return keyCodec.haveSameJson(asEntry(left).getKey(), asEntry(right).getKey())
        && valueCodec.haveSameJson(asEntry(left).getValue(), asEntry(right).getValue());
  }

  @Override
  boolean isSameInstance(@Nullable Object left, @Nullable Object right) {
    return keyCodec.isSameInstance(asEntry(left).getKey(), asEntry(right).getKey())
        && valueCodec.isSameInstance(asEntry(left).getValue(), asEntry(right).getValue());
  }

  @Override
  public boolean isImmutable() {
    return valueCodec.isImmutable();
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return keyCodec.describeShape(ancestors) + "," + valueCodec.describeShape(ancestors);
  }
}
