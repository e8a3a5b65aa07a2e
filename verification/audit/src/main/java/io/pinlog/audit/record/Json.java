package io.pinlog.audit.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** The JSON in payloads, requests and responses. */
public final class Json {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private Json() {}

  public static ObjectNode createTree(Map<String, ?> fields) {
    return MAPPER.valueToTree(fields);
  }

  public static JsonNode parse(ByteString bytes) {
    try {
      return MAPPER.readTree(bytes.newInput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
