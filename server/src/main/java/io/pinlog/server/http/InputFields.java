package io.pinlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/**
 * The fields of a JSON object or a query string. Unknown and repeated fields are refused, so that a
 * misspelled option is never ignored. A JSON null counts as absent, except as payload data.
 */
final class InputFields {
  private final List<String> allowedNames;
  private final boolean json;

  /** The source text of each value. */
  private final Map<String, CharBuffer> values = new HashMap<>();

  private InputFields(List<String> allowedNames, boolean json) {
    this.allowedNames = allowedNames;
    this.json = json;
  }

  static InputFields parseQuery(Map<String, List<String>> parameters, List<String> allowedNames) {
    InputFields fields = new InputFields(allowedNames, false);
    parameters.forEach(
        (name, items) -> items.forEach(item -> fields.addField(name, CharBuffer.wrap(item))));
    return fields;
  }

  static InputFields parseObject(ByteString object, List<String> allowedNames) {
    return JsonText.parseDocument(
        JsonText.stripByteOrderMark(object), text -> readObject(text, allowedNames));
  }

  private static InputFields readObject(JsonText text, List<String> allowedNames)
      throws IOException {
    JsonParser parser = text.getParser();
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw createError("Expected a JSON object, found %.40s".formatted(text.readRawValue()));
    }
    InputFields fields = new InputFields(allowedNames, true);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      fields.addField(name, text.readRawValue());
    }
    return fields;
  }

  boolean hasField(String name) {
    return values.containsKey(name) && !(json && "null".contentEquals(values.get(name)));
  }

  String getString(String name) {
    CharBuffer source = getSource(name);
    if (!json) {
      return source.toString();
    }
    if (source.charAt(0) != '"') {
      throw createValueError(name, "a string");
    }
    String value = JsonText.parseDocument(source, text -> text.getParser().getText());
    // Protobuf would encode an unpaired surrogate as '?', and so merge distinct request IDs.
    if (!UTF_8.newEncoder().canEncode(value)) {
      throw createValueError(name, "a string without unpaired surrogates");
    }
    return value;
  }

  String getString(String name, String defaultValue) {
    return hasField(name) ? getString(name) : defaultValue;
  }

  /** Returns an array of strings, or an empty list if the field is absent. */
  List<String> getStrings(String name) {
    if (!hasField(name)) {
      return List.of();
    }
    JsonNode array =
        JsonText.parseDocument(getSource(name), text -> JsonText.MAPPER.readTree(text.getParser()));
    if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isTextual)) {
      throw createValueError(name, "an array of strings");
    }
    return array.valueStream().map(JsonNode::textValue).toList();
  }

  long getLong(String name) {
    return parseInteger(name, Long.MAX_VALUE);
  }

  long getLong(String name, long defaultValue) {
    return hasField(name) ? getLong(name) : defaultValue;
  }

  int getInt(String name) {
    return (int) parseInteger(name, Integer.MAX_VALUE);
  }

  int getInt(String name, int defaultValue) {
    return hasField(name) ? getInt(name) : defaultValue;
  }

  /** Returns false if the field is absent, and true for a query parameter without a value. */
  boolean getFlag(String name) {
    return hasField(name)
        && switch (getSource(name).toString().toLowerCase(Locale.ROOT)) {
          case "true", "" -> true;
          case "false" -> false;
          default -> throw createValueError(name, "true or false");
        };
  }

  /** Decodes a string; {@code decoder} refuses it with an {@link IllegalArgumentException}. */
  <T> T decodeString(String name, String expected, Function<String, T> decoder) {
    try {
      return decoder.apply(getString(name));
    } catch (IllegalArgumentException e) {
      throw createValueError(name, expected);
    }
  }

  <T> List<T> getObjects(
      String name, List<String> fieldNames, int maxCount, Function<InputFields, T> converter) {
    if (getSource(name).charAt(0) != '[') {
      throw createValueError(name, "an array");
    }
    return JsonText.parseDocument(
        getSource(name),
        text -> {
          List<T> items = new ArrayList<>();
          while (text.getParser().nextToken() != JsonToken.END_ARRAY) {
            if (items.size() == maxCount) {
              throw new PinlogException(
                  ErrorCode.LIMIT_EXCEEDED,
                  "Field %s: expected at most %d items, found more".formatted(name, maxCount));
            }
            items.add(converter.apply(readObject(text, fieldNames)));
          }
          return items;
        });
  }

  /** Returns the source text of a field of a JSON object. */
  ByteString getJson(String name) {
    return ByteString.copyFromUtf8(getSource(name).toString());
  }

  /** Reads {@code type}, {@code schemaVersion}, and either {@code data} or {@code dataBase64}. */
  Payload getPayload() {
    Payload.Builder payload =
        Payload.newBuilder().setType(getString("type")).setSchemaVersion(getInt("schemaVersion"));
    if (!hasField("dataBase64")) {
      return payload.setData(getJson("data")).build();
    }
    if (hasField("data")) {
      throw createError("Expected either \"data\" or \"dataBase64\", found both");
    }
    byte[] data = decodeString("dataBase64", "Base64", text -> Base64.getDecoder().decode(text));
    return payload.setData(ByteString.copyFrom(data)).build();
  }

  private void addField(String name, CharBuffer source) {
    if (!allowedNames.contains(name)) {
      throw createError(
          "%s is unknown: expected only %s".formatted(describeField(name), allowedNames));
    }
    if (values.put(name, source) != null) {
      throw createError(describeField(name) + " occurs more than once");
    }
  }

  private CharBuffer getSource(String name) {
    CharBuffer source = values.get(name);
    if (source == null) {
      throw createError(describeField(name) + " is required");
    }
    return source;
  }

  private long parseInteger(String name, long maximum) {
    Long value = Longs.tryParse(getSource(name).toString());
    if (value == null || value < 0 || value > maximum) {
      throw createValueError(name, "an integer in 0.." + maximum);
    }
    return value;
  }

  private String describeField(String name) {
    return "%s \"%.100s\"".formatted(json ? "Field" : "Query parameter", name);
  }

  private PinlogException createValueError(String name, String expected) {
    return createError(
        "%s: expected %s, found %.100s".formatted(describeField(name), expected, getSource(name)));
  }

  private static PinlogException createError(String message) {
    return new PinlogException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
