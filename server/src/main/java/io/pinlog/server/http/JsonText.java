package io.pinlog.server.http;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;

/**
 * One JSON document, from which values are taken as text. Payloads never become a tree, so numbers
 * keep every digit and memory stays proportional to the input.
 */
final class JsonText {
  static final ObjectMapper MAPPER = new ObjectMapper();

  /** Python's parser fails near 1,000 levels, which would stop a consumer at that response. */
  private static final int MAX_STORED_DEPTH = 500;

  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");

  /** Consumes the value that starts at the parser's current token. */
  interface ValueReader<T> {
    T readValue(JsonText text) throws IOException;
  }

  private final CharBuffer characters;
  private final JsonParser parser;

  private JsonText(CharBuffer characters, JsonParser parser) {
    this.characters = characters;
    this.parser = parser;
  }

  /** Reads {@code bytes}, which must be exactly one JSON value in UTF-8. */
  static <T> T parseDocument(ByteString bytes, ValueReader<T> reader) {
    return parseDocument(CharBuffer.wrap(decodeText(bytes).toCharArray()), reader);
  }

  /** Reads a value that {@link #readRawValue} has returned, without copying it. */
  static <T> T parseDocument(CharBuffer characters, ValueReader<T> reader) {
    try (JsonParser parser =
        MAPPER.createParser(characters.array(), characters.arrayOffset(), characters.length())) {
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
      String reason =
          e instanceof JsonEOFException ? "unexpected end of input" : e.getOriginalMessage();
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Malformed JSON at line %d, column %d: %s"
              .formatted(location.getLineNr(), location.getColumnNr(), reason),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Validates {@code bytes} as one JSON value whose keys may be any string, and returns its text.
   */
  static String readStoredValue(ByteString bytes) {
    String text = decodeText(bytes);
    // Jackson refuses an unpaired surrogate in a key, which canonical JSON writes as an escape.
    // Validation therefore sees the escape of a private-use character instead.
    String masked = text.replace("\\ud", "\\ue");
    parseDocument(CharBuffer.wrap(masked.toCharArray()), JsonText::checkStoredDepth);
    return text.trim();
  }

  private int checkStoredDepth() throws IOException {
    int maxDepth = 0;
    while (!parser.getParsingContext().inRoot()) {
      maxDepth = Math.max(maxDepth, parser.getParsingContext().getNestingDepth());
      parser.nextToken();
    }
    parser.finishToken();
    if (maxDepth > MAX_STORED_DEPTH) {
      throw new StreamConstraintsException(
          "expected at most %d levels, found %d".formatted(MAX_STORED_DEPTH, maxDepth));
    }
    return maxDepth;
  }

  private static String decodeText(ByteString bytes) {
    if (!bytes.isValidUtf8()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected JSON in UTF-8, found an invalid byte sequence");
    }
    return bytes.toStringUtf8();
  }

  /** Removes the mark that some editors put at the start of a file. */
  static ByteString stripByteOrderMark(ByteString bytes) {
    return bytes.startsWith(BYTE_ORDER_MARK) ? bytes.substring(BYTE_ORDER_MARK.size()) : bytes;
  }

  JsonParser getParser() {
    return parser;
  }

  /** Validates the current value and returns a view of its source text. */
  CharBuffer readRawValue() throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    // After a number at the root, the parser's location is past the delimiter or the input.
    int length =
        parser.currentToken().isNumeric()
            ? parser.getTextLength()
            : (int) parser.currentLocation().getCharOffset() - start;
    return characters.slice(start, Math.min(length, characters.length() - start));
  }
}
