package io.pinlog.importer.source;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.regex.Pattern;

/** Encodes JSON trees as UTF-8 without loss. */
public final class JsonBytes {
  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

  private JsonBytes() {}

  /** Escapes unpaired surrogates, which UTF-8 encoding would replace with '?'. */
  public static ByteString encodeJson(JsonNode value) {
    String text = appendJson(new StringBuilder(256), value).toString();
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return ByteString.copyFromUtf8(
            UNPAIRED_SURROGATE
                .matcher(text)
                .replaceAll(match -> "\\\\u" + Integer.toHexString(match.group().charAt(0))));
      }
    }
    return ByteString.copyFromUtf8(text);
  }

  /** Appends {@code value.toString()}, for the common types without the cost of a generator. */
  static StringBuilder appendJson(StringBuilder output, JsonNode value) {
    if (value.isTextual()) {
      return appendQuoted(output, value.textValue());
    } else if (value.isIntegralNumber() || value.isBoolean() || value.isNull()) {
      return output.append(value.asText());
    } else if (!value.isObject() || value.isEmpty()) {
      return output.append(value);
    }
    char separator = '{';
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      appendJson(
          appendQuoted(output.append(separator), field.getKey()).append(':'), field.getValue());
      separator = ',';
    }
    return output.append('}');
  }

  static StringBuilder appendQuoted(StringBuilder output, String text) {
    JsonStringEncoder.getInstance().quoteAsString(text, output.append('"'));
    return output.append('"');
  }
}
