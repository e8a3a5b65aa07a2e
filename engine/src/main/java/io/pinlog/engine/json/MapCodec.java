package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonToken;
import java.util.Arrays;
import java.util.Collection;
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
  private final EntryCodec entryCodec;
  private final Comparator<@Nullable Object> order;

  /** Whether the maps are those of engine version 2. */
  private final boolean usesNodeMaps;

  /** Creates a codec of engine version 1. */
  MapCodec(ScalarCodec keyCodec, Codec valueCodec) {
    this(keyCodec, valueCodec, new ValueOrder(keyCodec), false);
  }

  /** Creates a codec of engine version 2. */
  MapCodec(ScalarCodec keyCodec, Codec valueCodec, KeyOrder order) {
    this(keyCodec, valueCodec, order, true);
  }

  private MapCodec(
      ScalarCodec keyCodec,
      Codec valueCodec,
      Comparator<@Nullable Object> order,
      boolean usesNodeMaps) {
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
    this.entryCodec = new EntryCodec(keyCodec, valueCodec);
    this.order = order;
    this.usesNodeMaps = usesNodeMaps;
  }

  @Override
  Object readValue(JsonReader reader) {
    if (!reader.hasToken(JsonToken.START_OBJECT)) {
      throw JsonException.createMismatch("an object", reader);
    }
    Map<Object, @Nullable Object> entries =
        usesNodeMaps ? new NodeMap(order) : new TreeMap<>(order);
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
    ChunkedArray chunks = SharedCollection.findChunks(value, entryCodec);
    if (chunks != null) {
      chunks.writeItems(writer);
    } else {
      for (Object entry : listEntries(requireValue(value))) {
        entryCodec.writeValue(entry, writer);
      }
    }
    writer.closeContainer('}');
  }

  @Override
  Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    Map<?, ?> entries = (Map<?, ?>) requireValue(value);
    ChunkedArray chunks = SharedCollection.findChunks(entries, entryCodec);
    if (valueCodec.isImmutable()
        && reused != null
        && isNormalized(entries)
        && reused.add(entries)) {
      return entries;
    } else if (chunks != null) {
      return createShared(chunks.copyArray());
    } else if (SharedCollection.isWorthSharing(entries.size(), sharing)) {
      // The entries of a tree change with it.
      @Nullable Object[] items = listEntries(entries).toArray();
      for (int index = 0; index < items.length && valueCodec.isImmutable(); index++) {
        Map.Entry<?, ?> entry = EntryCodec.asEntry(items[index]);
        items[index] = EntryCodec.createEntry(entry.getKey(), entry.getValue());
      }
      return createShared(
          ChunkedArray.fromItems(entryCodec, items, SharedCollection.findOrigin(entries, sharing)));
    }
    Map<Object, @Nullable Object> copy = copyMap(entries);
    if (!valueCodec.isImmutable()) {
      for (Map.Entry<Object, @Nullable Object> entry : copy.entrySet()) {
        entry.setValue(
            valueCodec.copyValue(entry.getValue(), reused, Sharing.forElements(sharing)));
      }
    }
    return copy;
  }

  private Map<?, ?> createShared(ChunkedArray chunks) {
    return usesNodeMaps ? new SharedNodeMap(order, chunks) : new SharedMap(order, chunks);
  }

  private boolean isNormalized(Map<?, ?> entries) {
    return isSorted(entries)
        && (!usesNodeMaps || (entries instanceof NodeMap map && !map.isView()));
  }

  private boolean isSorted(Map<?, ?> entries) {
    return entries instanceof TreeMap<?, ?> map && order.equals(map.comparator());
  }

  /** Returns the entries in key order, for reading only. */
  private Collection<?> listEntries(Object value) {
    ChunkedArray chunks = SharedCollection.findChunks(value, entryCodec);
    Map<?, ?> entries = (Map<?, ?>) value;
    return chunks != null
        ? Arrays.asList(chunks.peekItems())
        : (isSorted(entries) ? entries : copyMap(entries)).entrySet();
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return SharedCollection.haveSameItems(left, right, entryCodec, this::listEntries);
  }

  private Map<Object, @Nullable Object> copyMap(Map<?, ?> entries) {
    if (usesNodeMaps) {
      NodeMap copy = new NodeMap(order);
      copy.loadEntries(entries);
      return copy;
    }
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
