package io.pinlog.sdk;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable JSON value of any shape. An accessor throws {@link IllegalArgumentException} if the
 * value has another type; nothing is coerced.
 */
public final class JsonValue {
  public static final JsonValue NULL = new JsonValue(null);

  private final @Nullable Object value;

  private JsonValue(@Nullable Object value) {
    this.value = value;
  }

  public static JsonValue of(boolean value) {
    return new JsonValue(value);
  }

  public static JsonValue of(long value) {
    return of(BigDecimal.valueOf(value));
  }

  public static JsonValue of(BigDecimal value) {
    return new JsonValue(value);
  }

  public static JsonValue of(String value) {
    return new JsonValue(value);
  }

  public static JsonValue of(List<JsonValue> elements) {
    return new JsonValue(List.copyOf(elements));
  }

  public static JsonValue of(Map<String, JsonValue> fields) {
    return new JsonValue(Collections.unmodifiableMap(new TreeMap<>(fields)));
  }

  public boolean isNull() {
    return value == null;
  }

  public boolean isBoolean() {
    return value instanceof Boolean;
  }

  public boolean isNumber() {
    return value instanceof BigDecimal;
  }

  public boolean isString() {
    return value instanceof String;
  }

  public boolean isArray() {
    return value instanceof List;
  }

  public boolean isObject() {
    return value instanceof Map;
  }

  /** Returns a field that must exist. */
  public JsonValue getField(String name) {
    JsonValue field = asMap().get(name);
    if (field == null) {
      throw new IllegalArgumentException("Expected field " + name + ", found " + asMap().keySet());
    }
    return field;
  }

  /** Returns a field, unless it is missing or null. */
  public Optional<JsonValue> findField(String name) {
    return Optional.ofNullable(asMap().get(name)).filter(field -> !field.isNull());
  }

  public boolean asBoolean() {
    return castValue(Boolean.class, "a boolean");
  }

  public long asLong() {
    try {
      return asDecimal().longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("Expected a 64-bit integer, found " + this, e);
    }
  }

  public int asInt() {
    long number = asLong();
    if (number != (int) number) {
      throw new IllegalArgumentException("Expected a 32-bit integer, found " + number);
    }
    return (int) number;
  }

  public BigDecimal asDecimal() {
    return castValue(BigDecimal.class, "a number");
  }

  public String asString() {
    return castValue(String.class, "a string");
  }

  @SuppressWarnings("unchecked") // The factory methods admit no other element type.
  public List<JsonValue> asList() {
    return castValue(List.class, "an array");
  }

  /** Returns the fields, sorted by name. */
  @SuppressWarnings("unchecked") // The factory methods admit no other entry type.
  public Map<String, JsonValue> asMap() {
    return castValue(Map.class, "an object");
  }

  private <T> T castValue(Class<T> type, String description) {
    if (value == null || !type.isInstance(value)) {
      throw new IllegalArgumentException("Expected %s, found %.200s".formatted(description, this));
    }
    return type.cast(value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof JsonValue json && Objects.equals(value, json.value);
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(value);
  }

  /** Returns a diagnostic form, which is not JSON. */
  @Override
  public String toString() {
    return isString() ? "'" + value + "'" : String.valueOf(value);
  }
}
