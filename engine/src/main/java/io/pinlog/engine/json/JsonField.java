package io.pinlog.engine.json;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldChangeKind;
import io.pinlog.sdk.JsonValue;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A position in the JSON of one type. All elements of a list or map share their container's path.
 *
 * @param codec the type at this position; null if the enclosing type has no such field
 */
public record JsonField(String path, @Nullable Codec codec) {
  /** Represents a null, an empty list or an empty map in {@link #listUnpairedScalars}. */
  public static final String EMPTY_VALUE = "\0empty";

  private static final int MAX_VALUE_LENGTH = 100;
  private static final Pattern DECIMAL_PATTERN =
      Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?([eE][-+]?\\d{1,3})?");

  public static JsonField createRoot(Codec codec) {
    return new JsonField(FieldChanges.ROOT_PATH, codec);
  }

  /** Returns the first difference at each path. Only {@code oldValue} must have this type. */
  public List<FieldChange> compareValues(JsonValue oldValue, JsonValue newValue) {
    Map<String, FieldChange> changes = new TreeMap<>();
    collectChanges(oldValue, newValue, changes);
    return List.copyOf(changes.values());
  }

  /**
   * Returns whether {@code value} and {@code otherValue}, which has the type of {@code other},
   * differ in a field or variant that both types declare. An absent one counts as null. Values of
   * different JSON types are not compared.
   */
  public boolean differInCommonField(JsonValue value, JsonField other, JsonValue otherValue) {
    if (codec == null || other.codec() == null) {
      return false;
    }
    if (!matchesShallowly(value, otherValue)) {
      return value.isNull() || otherValue.isNull() || areComparable(value, otherValue);
    }
    if (value.isObject()) {
      for (String name : Sets.union(value.asMap().keySet(), otherValue.asMap().keySet())) {
        if (getChild(name)
            .differInCommonField(
                value.asMap().getOrDefault(name, JsonValue.NULL),
                other.getChild(name),
                otherValue.asMap().getOrDefault(name, JsonValue.NULL))) {
          return true;
        }
      }
    } else if (value.isArray()) {
      for (int index = 0; index < value.asList().size(); index++) {
        if (getElement()
            .differInCommonField(
                value.asList().get(index), other.getElement(), otherValue.asList().get(index))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Like {@link #listScalars}, but only of the fields that {@code other} lacks or has retyped. */
  public Set<String> listUnpairedScalars(JsonValue value, JsonField other, JsonValue otherValue) {
    Set<String> scalars = new HashSet<>();
    collectUnpairedScalars(value, other, otherValue, scalars);
    return scalars;
  }

  /** Returns the scalars and map keys as texts that are equal for 1, 1.0 and "1". */
  public Set<String> listScalars(JsonValue value) {
    Set<String> scalars = new HashSet<>();
    collectScalars(value, scalars);
    return scalars;
  }

  private void collectUnpairedScalars(
      JsonValue value, JsonField other, JsonValue otherValue, Set<String> scalars) {
    if (other.codec() == null || !areComparable(value, otherValue)) {
      collectScalars(value, scalars);
      if (value.isNull()
          || (value.isArray() && value.asList().isEmpty())
          || (value.isObject() && isMap() && value.asMap().isEmpty())) {
        scalars.add(EMPTY_VALUE);
      }
    } else if (value.isObject()) {
      value
          .asMap()
          .forEach(
              (name, field) ->
                  getChild(name)
                      .collectUnpairedScalars(
                          field,
                          other.getChild(name),
                          otherValue.asMap().getOrDefault(name, JsonValue.NULL),
                          scalars));
    } else if (value.isArray()) {
      int elementCount = Math.min(value.asList().size(), otherValue.asList().size());
      for (int index = 0; index < elementCount; index++) {
        getElement()
            .collectUnpairedScalars(
                value.asList().get(index),
                other.getElement(),
                otherValue.asList().get(index),
                scalars);
      }
    }
  }

  private void collectScalars(JsonValue value, Set<String> scalars) {
    if (value.isObject()) {
      value.asMap().forEach((name, field) -> getChild(name).collectScalars(field, scalars));
      if (isMap()) {
        value.asMap().keySet().forEach(key -> scalars.add(normalizeScalar(key)));
      }
    } else if (value.isArray()) {
      value.asList().forEach(element -> getElement().collectScalars(element, scalars));
    } else if (!value.isNull()) {
      scalars.add(
          normalizeScalar(
              value.isString() ? value.asString() : JsonValueCodec.INSTANCE.formatJson(value)));
    }
  }

  private static String normalizeScalar(String text) {
    return DECIMAL_PATTERN.matcher(text).matches()
        ? new BigDecimal(text).stripTrailingZeros().toString()
        : text;
  }

  private static boolean areComparable(JsonValue left, JsonValue right) {
    return left.isObject() == right.isObject()
        && left.isArray() == right.isArray()
        && left.isString() == right.isString();
  }

  /** Replaces each string, number and boolean by a function of its field and value. */
  public JsonValue replaceScalars(
      JsonValue value, BiFunction<JsonField, JsonValue, JsonValue> replacer) {
    return replaceValues(
        value,
        (field, part) ->
            part.isArray() || part.isObject() || part.isNull()
                ? part
                : replacer.apply(field, part));
  }

  /** Replaces each value by a function of its field and value, a container after its parts. */
  public JsonValue replaceValues(
      JsonValue value, BiFunction<JsonField, JsonValue, JsonValue> replacer) {
    if (value.isArray()) {
      JsonField element = getElement();
      return replacer.apply(
          this,
          JsonValue.of(
              value.asList().stream().map(item -> element.replaceValues(item, replacer)).toList()));
    }
    if (value.isObject()) {
      Map<String, JsonValue> fields = new TreeMap<>(value.asMap());
      fields.replaceAll((name, field) -> getChild(name).replaceValues(field, replacer));
      return replacer.apply(this, JsonValue.of(fields));
    }
    return replacer.apply(this, value);
  }

  /** Returns values of this type. A constructor may refuse some. */
  public List<JsonValue> listSamples() {
    return SampleValues.listSamples(codec);
  }

  /** Returns one value for each variant if this is a sealed type. Not every value is valid. */
  public List<JsonValue> listSampleVariants() {
    return codec == null ? List.of() : codec.listSampleVariants();
  }

  /**
   * Returns another enum constant, time or UUID for each {@code index}, and {@code value} once
   * there are no more.
   */
  public JsonValue getOtherValue(JsonValue value, int index) {
    List<String> texts =
        codec == null || value.isNumber() || value.isBoolean()
            ? List.of()
            : codec.listOtherTexts(value.asString());
    return index < texts.size() ? JsonValue.of(texts.get(index)) : value;
  }

  private void collectChanges(
      @Nullable JsonValue oldValue,
      @Nullable JsonValue newValue,
      Map<String, FieldChange> changes) {
    if (oldValue == null || newValue == null || !matchesShallowly(oldValue, newValue)) {
      changes.computeIfAbsent(path, key -> createChange(oldValue, newValue));
    } else if (oldValue.isObject()) {
      for (String name : Sets.union(oldValue.asMap().keySet(), newValue.asMap().keySet())) {
        getChild(name)
            .collectChanges(oldValue.asMap().get(name), newValue.asMap().get(name), changes);
      }
    } else if (oldValue.isArray()) {
      JsonField element = getElement();
      for (int index = 0; index < oldValue.asList().size(); index++) {
        element.collectChanges(oldValue.asList().get(index), newValue.asList().get(index), changes);
      }
    }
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
  public static String abbreviateValue(@Nullable JsonValue value) {
    return value == null
        ? ""
        : Ascii.truncate(JsonValueCodec.INSTANCE.formatJson(value), MAX_VALUE_LENGTH, "...");
  }

  public boolean isMap() {
    return codec != null && codec.isMap();
  }

  private JsonField getElement() {
    return new JsonField(path, codec == null ? null : codec.findChild(""));
  }

  public JsonField getChild(String name) {
    return isMap()
        ? getElement()
        : new JsonField(
            path.equals(FieldChanges.ROOT_PATH) ? name : path + "." + name,
            codec == null ? null : codec.findChild(name));
  }
}
