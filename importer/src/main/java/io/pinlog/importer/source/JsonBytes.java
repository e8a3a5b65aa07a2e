package io.pinlog.importer.source;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.util.regex.Pattern;

/** Encodes JSON trees as UTF-8 without loss. */
public final class JsonBytes {
  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

  private JsonBytes() {}

  /** Escapes unpaired surrogates, which UTF-8 encoding would replace with '?'. */
  public static ByteString encodeJson(JsonNode value) {
    return ByteString.copyFromUtf8(
        UNPAIRED_SURROGATE
            .matcher(value.toString())
            .replaceAll(match -> "\\\\u" + Integer.toHexString(match.group().charAt(0))));
  }
}
