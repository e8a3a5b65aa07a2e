package io.pinlog.engine.json;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldChangeKind;
import io.pinlog.sdk.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A position in the JSON of one type. All elements of a list or map share their container's path.
 *
 * @param codec the type at this position; null if the enclosing type has no such field
 */
public record JsonField(String path, @Nullable Codec codec) {
  private static final int MAX_VALUE_LENGTH = 100;

  public static JsonField createRoot(Codec codec) {
    return new JsonField(FieldChanges.ROOT_PATH, codec);
  }

  /** Returns the first difference at each path. Only {@code oldValue} must have this type. */
  public List<FieldChange> compareValues(JsonValue oldValue, JsonValue newValue) {
    return comparePath(oldValue, FieldChanges.ROOT_PATH, newValue, List.of());
  }

  /**
   * Compares the part of {@code oldValue} at {@code oldPath}, except for {@code skippedPaths}, with
   * {@code selection}, which is a result of {@link #selectPath}.
   */
  public List<FieldChange> comparePath(
      JsonValue oldValue, String oldPath, JsonValue selection, List<String> skippedPaths) {
    Comparison comparison = new Comparison(oldPath, skippedPaths);
    comparison.descendPath(this, oldValue, splitPath(oldPath), selection);
    return List.copyOf(comparison.changesByPath.values());
  }

  /**
   * Returns the part of {@code value} at {@code selectedPath}, inside the lists and maps that the
   * path passes through. An absent part is null.
   */
  public JsonValue selectPath(JsonValue value, String selectedPath) {
    return selectNames(value, splitPath(selectedPath));
  }

  /** Returns whether the type has a record field or a variant at {@code fieldPath}. */
  public boolean declaresPath(String fieldPath) {
    Codec current = codec;
    for (String name : splitPath(fieldPath)) {
      // Only a container has a child without a name. An untyped value is its own child.
      while (current != null && current.findChild("") != null) {
        current = current == JsonValueCodec.INSTANCE ? null : current.findChild("");
      }
      current = current == null ? null : current.findChild(name);
    }
    return current != null;
  }

  private JsonValue selectNames(JsonValue value, List<String> names) {
    if (names.isEmpty()) {
      return value;
    } else if (value.isArray()) {
      return JsonValue.of(
          value.asList().stream().map(item -> getElement().selectNames(item, names)).toList());
    } else if (isContainer(value)) {
      return JsonValue.of(
          Maps.transformValues(value.asMap(), item -> getElement().selectNames(item, names)));
    }
    return getChild(names.get(0))
        .selectNames(getFieldOrNull(value, names.get(0)), names.subList(1, names.size()));
  }

  private static final class Comparison {
    private final String comparedPath;
    private final List<String> skippedPaths;
    private final Map<String, FieldChange> changesByPath = new TreeMap<>();

    Comparison(String comparedPath, List<String> skippedPaths) {
      this.comparedPath = comparedPath;
      this.skippedPaths = skippedPaths;
    }

    void descendPath(JsonField field, JsonValue value, List<String> names, JsonValue selection) {
      if (names.isEmpty()) {
        collectChanges(field, value, selection);
      } else if (!field.isContainer(value)) {
        descendPath(
            field.getChild(names.get(0)),
            getFieldOrNull(value, names.get(0)),
            names.subList(1, names.size()),
            selection);
      } else if (field.matchesShallowly(value, selection)) {
        forEachPair(
            value, selection, (item, other) -> descendPath(field.getElement(), item, names, other));
      } else {
        changesByPath.computeIfAbsent(
            comparedPath,
            path ->
                new JsonField(path, field.codec())
                    .createChange(field.selectNames(value, names), selection));
      }
    }

    private void collectChanges(
        JsonField field, @Nullable JsonValue oldValue, @Nullable JsonValue newValue) {
      if (skippedPaths.contains(field.path())) {
        return;
      }
      if (oldValue != null && newValue == null && isDecomposed(field, oldValue)) {
        collectRemovedParts(field, oldValue);
      } else if (oldValue == null
          || newValue == null
          || !field.matchesShallowly(oldValue, newValue)) {
        changesByPath.computeIfAbsent(field.path(), key -> field.createChange(oldValue, newValue));
      } else if (field.isContainer(oldValue)) {
        forEachPair(
            oldValue, newValue, (item, other) -> collectChanges(field.getElement(), item, other));
      } else if (oldValue.isObject()) {
        for (String name : Sets.union(oldValue.asMap().keySet(), newValue.asMap().keySet())) {
          collectFieldChanges(field, name, oldValue.asMap().get(name), newValue.asMap().get(name));
        }
      }
    }

    /** No move can select a name with a dot, although its path may have the same text. */
    private void collectFieldChanges(
        JsonField owner, String name, @Nullable JsonValue oldValue, @Nullable JsonValue newValue) {
      if (owner.isMap() || !name.contains(".")) {
        collectChanges(owner.getChild(name), oldValue, newValue);
        return;
      }
      Comparison complete = new Comparison(comparedPath, List.of());
      complete.collectChanges(owner.getChild(name), oldValue, newValue);
      complete.changesByPath.forEach(changesByPath::putIfAbsent);
    }

    /** Naming such a field as a whole would also accept the loss of its other parts. */
    private boolean isDecomposed(JsonField field, JsonValue value) {
      return (value.isObject() || value.isArray() || value.isNull())
          && skippedPaths.stream().anyMatch(path -> FieldChanges.coversPath(field.path(), path));
    }

    private void collectRemovedParts(JsonField field, JsonValue value) {
      if (value.isArray()) {
        value.asList().forEach(item -> collectChanges(field.getElement(), item, null));
      } else if (value.isObject()) {
        value.asMap().forEach((name, part) -> collectFieldChanges(field, name, part, null));
      }
    }
  }

  /** Requires two lists of one size, or two maps with the same keys. */
  private static void forEachPair(
      JsonValue left, JsonValue right, BiConsumer<JsonValue, JsonValue> action) {
    if (left.isArray()) {
      for (int index = 0; index < left.asList().size(); index++) {
        action.accept(left.asList().get(index), right.asList().get(index));
      }
    } else {
      left.asMap().forEach((key, item) -> action.accept(item, getFieldOrNull(right, key)));
    }
  }

  private static JsonValue getFieldOrNull(JsonValue value, String name) {
    return value.isObject() ? value.asMap().getOrDefault(name, JsonValue.NULL) : JsonValue.NULL;
  }

  private static List<String> splitPath(String path) {
    return path.equals(FieldChanges.ROOT_PATH) ? List.of() : Splitter.on('.').splitToList(path);
  }

  /**
   * Returns whether the values are equal, or are containers that can differ only in their parts.
   */
  private boolean matchesShallowly(JsonValue left, JsonValue right) {
    if (left.isObject() && right.isObject()) {
      return !isMap() || left.asMap().keySet().equals(right.asMap().keySet());
    }
    if (left.isArray() && right.isArray()) {
      return left.asList().size() == right.asList().size();
    }
    if (left.isNumber() && right.isNumber()) {
      return left.asDecimal().compareTo(right.asDecimal()) == 0;
    }
    return left.equals(right);
  }

  private FieldChange createChange(@Nullable JsonValue oldValue, @Nullable JsonValue newValue) {
    FieldChangeKind kind =
        newValue == null ? FieldChangeKind.FIELD_REMOVED : FieldChangeKind.FIELD_CHANGED;
    return FieldChange.newBuilder()
        .setPath(path)
        .setKind(oldValue == null && codec == null ? FieldChangeKind.FIELD_ADDED : kind)
        .setOldValue(abbreviateValue(oldValue))
        .setNewValue(abbreviateValue(newValue))
        .build();
  }

  /** Returns the start of the JSON text, or an empty string for an absent value. */
  private static String abbreviateValue(@Nullable JsonValue value) {
    return value == null
        ? ""
        : Ascii.truncate(JsonValueCodec.INSTANCE.formatJson(value), MAX_VALUE_LENGTH, "...");
  }

  private boolean isContainer(JsonValue value) {
    return value.isArray() || (value.isObject() && isMap());
  }

  private boolean isMap() {
    return codec != null && codec.isMap();
  }

  private JsonField getElement() {
    return new JsonField(path, codec == null ? null : codec.findChild(""));
  }

  private JsonField getChild(String name) {
    return isMap()
        ? getElement()
        : new JsonField(
            path.equals(FieldChanges.ROOT_PATH) ? name : path + "." + name,
            codec == null ? null : codec.findChild(name));
  }
}
