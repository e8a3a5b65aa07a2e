package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts between one Java type and JSON. Instances are thread-safe. */
public abstract class Codec {
  // Steps run on short-lived virtual threads, so buffers are pooled globally.
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(JsonWriter.MAX_DEPTH)
                  .maxNameLength(Protocol.MAX_EVENT_BYTES)
                  .build())
          .build();

  Codec() {}

  /** Parses UTF-8 JSON, or throws {@link JsonException}. */
  public final @Nullable Object decodeJson(ByteString json) {
    if (!json.isValidUtf8()) {
      throw new JsonException("expected UTF-8, found an invalid byte sequence");
    }
    try (JsonParser parser = PARSERS.createParser(json.toByteArray())) {
      parser.nextToken();
      Object value = readValue(parser);
      if (parser.nextToken() != null) {
        throw JsonException.createMismatch("the end of the JSON text", parser);
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new JsonException("malformed JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new JsonException("malformed JSON: " + e.getMessage(), e);
    }
  }

  /** Returns canonical UTF-8 JSON, or throws {@link JsonException}. */
  public final ByteString encodeJson(@Nullable Object value) {
    return ByteString.copyFromUtf8(formatJson(value));
  }

  /** Throws what {@link #encodeJson} would, without building the text. */
  public final void checkEncodable(@Nullable Object value) {
    writeValue(value, new JsonWriter(/* discarding= */ true));
  }

  final String formatJson(@Nullable Object value) {
    JsonWriter writer = new JsonWriter(/* discarding= */ false);
    writeValue(value, writer);
    return writer.toString();
  }

  /**
   * Returns the value as decoding its JSON would: with sorted sets and maps, and with no mutable
   * object referenced twice. Logic therefore cannot tell a state that was restored from a snapshot
   * from one that stayed in memory.
   *
   * @param reused null to copy every mutable object. Otherwise the caller owns {@code value}, and
   *     this identity set collects the objects that are kept instead of copied.
   */
  public @Nullable Object normalizeValue(@Nullable Object value, @Nullable Set<Object> reused) {
    return value;
  }

  /** Returns whether {@link #normalizeValue} always returns its argument. */
  public boolean isImmutable() {
    return false;
  }

  /** Returns a description of the JSON shape that does not depend on class names. */
  public final String describeShape() {
    return describeShape(new ArrayList<>());
  }

  abstract String describeShape(List<Codec> ancestors);

  /** Reads the value that starts at the parser's current token. */
  abstract @Nullable Object readValue(JsonParser parser) throws IOException;

  abstract void writeValue(@Nullable Object value, JsonWriter writer);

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
