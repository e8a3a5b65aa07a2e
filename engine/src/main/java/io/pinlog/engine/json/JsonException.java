package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A value, JSON text or Java type that cannot be converted. The message includes the path. */
public final class JsonException extends RuntimeException {
  private static final int MAX_PATH_LENGTH = 300;

  private final String problem;
  private String path = "";

  JsonException(String problem) {
    this(problem, null);
  }

  JsonException(String problem, @Nullable Throwable cause) {
    super(cause);
    this.problem = problem;
  }

  static JsonException createMismatch(String expected, JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    String found =
        token == null
            ? "no content"
            : switch (token) {
              case START_OBJECT -> "an object";
              case START_ARRAY -> "an array";
              case VALUE_STRING, FIELD_NAME -> "\"%.60s\"".formatted(parser.getText());
              default -> "%.60s".formatted(parser.getText());
            };
    return new JsonException("expected " + expected + ", found " + found);
  }

  JsonException prependPath(Object segment) {
    if (path.length() < MAX_PATH_LENGTH) {
      path = "/%.60s%s".formatted(segment, path);
    }
    return this;
  }

  @Override
  public String getMessage() {
    return path.isEmpty() ? problem : "at " + path + ": " + problem;
  }
}
