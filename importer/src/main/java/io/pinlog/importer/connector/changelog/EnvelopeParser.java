package io.pinlog.importer.connector.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.LegacyPayloads;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Parses a line and removes its {@code schema} wrapper. The schema is most of a line and rarely
 * changes, so each distinct one is parsed once. Thread-safe.
 */
final class EnvelopeParser {
  private static final byte[] PAYLOAD_FIELD = ",\"payload\":".getBytes(UTF_8);
  private static final ByteString WRAPPER_START = ByteString.copyFromUtf8("{\"schema\":{");
  private static final ByteString OBJECT_START = ByteString.copyFromUtf8("{");
  private static final ByteString OBJECT_END = ByteString.copyFromUtf8("}");
  private static final int MAX_CACHED_BYTES = 8 << 20;

  record Envelope(RowSchema schema, JsonNode event) {}

  private record CachedSchema(ByteString prefix, RowSchema schema) {}

  private final Cache<Integer, CachedSchema> schemasByChecksum =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .<Integer, CachedSchema>weigher((_, cached) -> cached.prefix().size())
          .build();

  Envelope parseEnvelope(ByteString line) {
    int payloadIndex =
        line.startsWith(WRAPPER_START) ? Bytes.indexOf(line.toByteArray(), PAYLOAD_FIELD) : -1;
    RowSchema schema = payloadIndex < 0 ? null : findSchema(line.substring(0, payloadIndex));
    if (schema != null) {
      JsonNode remainder = parseJson(OBJECT_START.concat(line.substring(payloadIndex + 1)));
      if (remainder.size() == 1) {
        return new Envelope(schema, remainder.get("payload"));
      }
    }
    JsonNode root = parseJson(line);
    boolean wrapped = root.has("payload") && root.size() == (root.has("schema") ? 2 : 1);
    return new Envelope(new RowSchema(root.path("schema")), wrapped ? root.get("payload") : root);
  }

  static JsonNode parseJson(ByteString line) {
    try {
      return LegacyPayloads.EXACT_READER.readTree(line.toByteArray());
    } catch (IOException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected one JSON value per line, in UTF-8: "
              + (e instanceof JsonProcessingException syntaxError
                  ? syntaxError.getOriginalMessage()
                  : e.getMessage()),
          e);
    }
  }

  /** Returns null unless {@code prefix} is the start of an object with only the schema field. */
  private @Nullable RowSchema findSchema(ByteString prefix) {
    int checksum = Hashes.computeCrc32c(prefix);
    CachedSchema cached = schemasByChecksum.getIfPresent(checksum);
    if (cached != null
        && cached.prefix().asReadOnlyByteBuffer().equals(prefix.asReadOnlyByteBuffer())) {
      return cached.schema();
    }
    JsonNode wrapper;
    try {
      wrapper = parseJson(prefix.concat(OBJECT_END));
    } catch (PinlogException e) {
      return null;
    }
    if (wrapper.size() != 1) {
      return null;
    }
    RowSchema schema = new RowSchema(wrapper.get("schema"));
    // A substring would retain the whole line.
    schemasByChecksum.put(
        checksum, new CachedSchema(ByteString.copyFrom(prefix.asReadOnlyByteBuffer()), schema));
    return schema;
  }
}
