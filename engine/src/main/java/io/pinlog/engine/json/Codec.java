package io.pinlog.engine.json;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts between one Java type and JSON. Instances are thread-safe. */
public abstract class Codec {

  Codec() {}

  /** Parses UTF-8 JSON, or throws {@link JsonException}. */
  public final @Nullable Object decodeJson(ByteString json) {
    JsonReader reader = new JsonReader(json);
    reader.readToken();
    Object value = readValue(reader);
    reader.readToken();
    if (reader.getToken() != null) {
      throw JsonException.createMismatch("the end of the JSON text", reader);
    }
    return value;
  }

  /** Returns canonical UTF-8 JSON, or throws {@link JsonException}. */
  public final ByteString encodeJson(@Nullable Object value) {
    return encodeJson(value, 0);
  }

  /** {@code measuredBytes} is the result of {@link #measureJson} for a similar value, or 0. */
  public final ByteString encodeJson(@Nullable Object value, long measuredBytes) {
    JsonWriter writer = JsonWriter.createWriter(measuredBytes);
    writeValue(value, writer);
    return writer.toByteString();
  }

  /**
   * Throws what {@link #encodeJson} would. Returns the approximate size, without building the text.
   */
  public final long measureJson(@Nullable Object value) {
    JsonWriter writer = JsonWriter.createDiscardingWriter();
    writeValue(value, writer);
    return writer.getDiscardedLength();
  }

  /**
   * Throws {@link JsonException} if a copy of {@code value} would lose a set's membership. See
   * {@link AliasCheck}.
   */
  public final void checkAliases(@Nullable Object value) {
    AliasCheck check = new AliasCheck();
    writeValue(value, JsonWriter.createDiscardingWriter(check));
    check.checkElements();
  }

  final String formatJson(@Nullable Object value) {
    return encodeJson(value).toStringUtf8();
  }

  /**
   * Returns the value as decoding its JSON would: with sorted sets and maps, and with no mutable
   * object referenced twice. Logic therefore cannot tell a state that was restored from a snapshot
   * from one that stayed in memory.
   *
   * @param reused null to copy every mutable object. Otherwise the caller owns {@code value}, and
   *     this identity set collects the objects that are kept instead of copied.
   */
  public final @Nullable Object normalizeValue(
      @Nullable Object value, @Nullable Set<Object> reused) {
    return copyValue(value, reused, null);
  }

  /**
   * Like {@link #normalizeValue} without reuse. Later copies share the result's large collections.
   *
   * @param previous an earlier result, from which {@code value} is probably derived
   */
  public final @Nullable Object shareValue(@Nullable Object value, @Nullable Object previous) {
    return isImmutable() ? value : copyValue(value, null, Sharing.create(previous));
  }

  /** Asks a copy to use a {@link SharedCollection} for each large collection. */
  record Sharing(@Nullable Object previous) {
    private static final Sharing WITHOUT_PREVIOUS = new Sharing(null);

    static Sharing create(@Nullable Object previous) {
      return previous == null ? WITHOUT_PREVIOUS : new Sharing(previous);
    }

    /** Returns the request for the elements of a collection, which have no earlier version. */
    static @Nullable Sharing forElements(@Nullable Sharing sharing) {
      return sharing == null ? null : WITHOUT_PREVIOUS;
    }
  }

  @Nullable Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    return value;
  }

  /**
   * Throws {@link JsonException} if {@code copy} differs from the normalized {@code value}, as when
   * a record's constructor changes a list in place. Execution copies more often than replay does.
   */
  public final void checkCopy(@Nullable Object value, @Nullable Object copy) {
    if (!haveSameJson(value, copy)) {
      throw new JsonException(
          "a record's constructor changes each copy; expected it to leave its own result unchanged");
    }
  }

  /** Compares without building the text of the parts that the values share. */
  @SuppressWarnings("ReferenceEquality") // A copy shares its immutable parts.
  final boolean haveSameJson(@Nullable Object left, @Nullable Object right) {
    return left == right || (left != null && right != null && haveSameContent(left, right));
  }

  boolean haveSameContent(Object left, Object right) {
    return encodeJson(left).equals(encodeJson(right));
  }

  /** Reads neither value, because each read may miss the CPU cache. */
  @SuppressWarnings("ReferenceEquality")
  boolean isSameInstance(@Nullable Object left, @Nullable Object right) {
    return left == right;
  }

  final boolean haveSameElements(Collection<?> left, Collection<?> right) {
    if (left.size() != right.size()) {
      return false;
    }
    Iterator<?> others = right.iterator();
    for (Object item : left) {
      if (!haveSameJson(item, others.next())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@link #normalizeValue} always returns its argument. */
  public boolean isImmutable() {
    return false;
  }

  /** For an immutable type: whether two values are equal exactly if their JSON is. */
  boolean hasJsonEquality() {
    return true;
  }

  /** Returns a description of the JSON shape that does not depend on class names. */
  public final String describeShape() {
    return describeShape(new ArrayList<>());
  }

  abstract String describeShape(List<Codec> ancestors);

  /** Reads the value that starts at the reader's current token. */
  abstract @Nullable Object readValue(JsonReader reader);

  abstract void writeValue(@Nullable Object value, JsonWriter writer);

  /**
   * Returns the codec of the field or variant {@code name}, or of any element or map value. Returns
   * null if the type has no such part.
   */
  @Nullable Codec findChild(String name) {
    return null;
  }

  /** Returns whether the names in the JSON object are data instead of field names. */
  boolean isMap() {
    return false;
  }

  /** Orders set elements and map keys. */
  int compareValues(Object left, Object right) {
    return formatJson(left).compareTo(formatJson(right));
  }

  static Object requireValue(@Nullable Object value) {
    if (value == null) {
      throw new JsonException("expected a value, found null; use Optional for an optional field");
    }
    return value;
  }
}
