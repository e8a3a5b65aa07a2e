package io.pinlog.audit.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Parses the JSON in payloads and responses. */
public final class Json {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private Json() {}

  public static JsonNode parse(ByteString bytes) {
    try {
      return MAPPER.readTree(bytes.newInput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
