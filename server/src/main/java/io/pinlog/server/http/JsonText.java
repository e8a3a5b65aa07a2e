package io.pinlog.server.http;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * One JSON document, from which values are taken as text. Payloads never become a tree, so numbers
 * keep every digit and memory stays proportional to the input.
 */
final class JsonText {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");

  /** Consumes the value that starts at the parser's current token. */
  interface ValueReader<T> {
    T readValue(JsonText text) throws IOException;
  }

  private final char[] characters;
  private final JsonParser parser;

  private JsonText(char[] characters, JsonParser parser) {
    this.characters = characters;
    this.parser = parser;
  }

  /** Reads {@code bytes}, which must be exactly one JSON value in UTF-8. */
  static <T> T parseDocument(ByteString bytes, ValueReader<T> reader) {
    if (!bytes.isValidUtf8()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected JSON in UTF-8, found an invalid byte sequence");
    }
    int start = bytes.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.size() : 0;
    char[] characters = bytes.substring(start).toStringUtf8().toCharArray();
    try (JsonParser parser = MAPPER.createParser(characters)) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "Expected a value, found no content");
      }
      T value = reader.readValue(new JsonText(characters, parser));
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "Expected one value, found a second one");
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw new PinlogException(ErrorCode.LIMIT_EXCEEDED, "JSON: " + e.getOriginalMessage(), e);
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Malformed JSON at line %d, column %d: %s"
              .formatted(location.getLineNr(), location.getColumnNr(), e.getOriginalMessage()),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  JsonParser getParser() {
    return parser;
  }

  /** Validates the current value and returns its source text. */
  String readRawValue() throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    int end = (int) parser.currentLocation().getCharOffset();
    // After a number at the root, the parser's location is past the delimiter or the input.
    return new String(characters, start, Math.min(end, characters.length) - start).stripTrailing();
  }
}
