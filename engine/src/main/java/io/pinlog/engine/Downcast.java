package io.pinlog.engine;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A payload, and the payloads that remain of it after a downcaster. */
record Downcast(Payload original, List<Payload> results) {
  private static final JsonFactory JSON = new JsonFactory();

  /**
   * Returns a dropped field that {@code events} have again, with a value that the original has not
   * under that name. An upcaster of the results has then replaced the value with a default.
   */
  Optional<String> findReplacedField(List<Payload> events) {
    SetMultimap<String, Object> dropped = collectValues(List.of(original));
    dropped.keySet().removeAll(collectValues(results).keySet());
    return collectValues(events).entries().stream()
        .filter(
            field ->
                dropped.containsKey(field.getKey())
                    && !dropped.containsEntry(field.getKey(), field.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns the scalars other than null at any depth, by the name of the innermost field. */
  private static SetMultimap<String, Object> collectValues(List<Payload> payloads) {
    SetMultimap<String, Object> values = LinkedHashMultimap.create();
    for (Payload payload : payloads) {
      try (JsonParser parser = JSON.createParser(payload.getData().toByteArray())) {
        for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
          JsonStreamContext field = parser.getParsingContext();
          while (field.inArray()) {
            field = field.getParent();
          }
          if (token.isScalarValue() && token != JsonToken.VALUE_NULL && field.inObject()) {
            values.put(
                field.getCurrentName(),
                token.isNumeric() ? parser.getDoubleValue() : parser.getText());
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return values;
  }
}
