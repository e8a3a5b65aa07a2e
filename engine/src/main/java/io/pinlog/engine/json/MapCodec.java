package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonToken;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link Map} with scalar keys, as a JSON object in key order. */
final class MapCodec extends Codec {
  private final ScalarCodec keyCodec;
  private final Codec valueCodec;
  private final Comparator<@Nullable Object> order;

  MapCodec(ScalarCodec keyCodec, Codec valueCodec) {
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
    this.order = new ValueOrder(keyCodec);
  }

  @Override
  Object readValue(JsonReader reader) {
    if (!reader.hasToken(JsonToken.START_OBJECT)) {
      throw JsonException.createMismatch("an object", reader);
    }
    Map<Object, @Nullable Object> entries = new TreeMap<>(order);
    while (reader.nextField()) {
      String name = reader.readName();
      try {
        Object key = keyCodec.parseText(name);
        if (entries.containsKey(key)) {
          throw new JsonException("expected distinct keys, found a duplicate");
        }
        entries.put(key, valueCodec.readValue(reader));
      } catch (JsonException e) {
        throw e.prependPath(name);
      }
    }
    return entries;
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    writer.openContainer('{');
    for (Map.Entry<?, ?> entry : copyMap((Map<?, ?>) requireValue(value)).entrySet()) {
      writer.writeName(keyCodec.formatText(entry.getKey()));
      valueCodec.writeValue(entry.getValue(), writer);
    }
    writer.closeContainer('}');
  }

  @Override
  public Object normalizeValue(@Nullable Object value, @Nullable Set<Object> reused) {
    Map<?, ?> entries = (Map<?, ?>) requireValue(value);
    if (valueCodec.isImmutable()) {
      boolean isNormalized = entries instanceof TreeMap<?, ?> map && order.equals(map.comparator());
      return isNormalized && reused != null && reused.add(entries) ? entries : copyMap(entries);
    }
    Map<Object, @Nullable Object> copy = copyMap(entries);
    for (Map.Entry<Object, @Nullable Object> entry : copy.entrySet()) {
      entry.setValue(valueCodec.normalizeValue(entry.getValue(), reused));
    }
    return copy;
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    Map<?, ?> leftEntries = copyMap((Map<?, ?>) left);
    Map<?, ?> rightEntries = copyMap((Map<?, ?>) right);
    return keyCodec.haveSameElements(leftEntries.keySet(), rightEntries.keySet())
        && valueCodec.haveSameElements(leftEntries.values(), rightEntries.values());
  }

  private Map<Object, @Nullable Object> copyMap(Map<?, ?> entries) {
    Map<Object, @Nullable Object> copy = new TreeMap<>(order);
    copy.putAll(entries);
    return copy;
  }

  @Override
  Codec findChild(String name) {
    return valueCodec;
  }

  @Override
  boolean isMap() {
    return true;
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return "map<%s,%s>"
        .formatted(keyCodec.describeShape(ancestors), valueCodec.describeShape(ancestors));
  }
}
