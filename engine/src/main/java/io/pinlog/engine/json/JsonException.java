package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonToken;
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

  static JsonException createMismatch(String expected, JsonReader reader) {
    JsonToken token = reader.getToken();
    String found =
        token == null
            ? "no content"
            : switch (token) {
              case START_OBJECT -> "an object";
              case START_ARRAY -> "an array";
              case VALUE_STRING -> "\"%.60s\"".formatted(reader.getText());
              default -> "%.60s".formatted(reader.getText());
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
