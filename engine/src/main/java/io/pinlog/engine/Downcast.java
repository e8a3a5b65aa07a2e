package io.pinlog.engine;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** A payload, and the payloads that remain of it after a downcaster. */
record Downcast(Payload original, List<Payload> results) {
  private static final JsonFactory JSON = new JsonFactory();

  /** Returns a dropped field in which {@code events} have an upcaster's default. */
  Optional<String> findReplacedField(List<Payload> events) {
    ListMultimap<String, Object> sent = collectValues(List.of(original));
    ListMultimap<String, Object> kept = collectValues(results);
    ListMultimap<String, Object> received = collectValues(events);
    return received.keySet().stream()
        .filter(name -> isReplaced(sent.get(name), kept.get(name), received.get(name)))
        .filter(name -> !isRenamedField(received.get(name), kept, received))
        .findFirst();
  }

  /** Compares the values under one name before the downcast, after it, and in the events. */
  private static boolean isReplaced(List<Object> sent, List<Object> kept, List<Object> received) {
    if (kept.size() >= sent.size()) {
      return false;
    }
    Multiset<Object> keptCounts = HashMultiset.create(kept);
    Multiset<Object> receivedCounts = HashMultiset.create(received);
    Multiset<Object> dropped = Multisets.difference(HashMultiset.create(sent), keptCounts);
    if (!kept.isEmpty()
        && (received.size() != dropped.size() || keptCounts.containsAll(received))) {
      // The events have another field of that name, which the downcaster kept.
      return false;
    }
    // An upcaster may omit elements, or repeat each value.
    return !Multisets.containsOccurrences(dropped, receivedCounts)
        && !receivedCounts.elementSet().equals(dropped.elementSet());
  }

  /** Returns whether each received field with {@code values} has its own kept field as a source. */
  private static boolean isRenamedField(
      List<Object> values,
      ListMultimap<String, Object> kept,
      ListMultimap<String, Object> received) {
    return Multimaps.asMap(kept).values().stream().filter(values::equals).count()
        >= Multimaps.asMap(received).values().stream().filter(values::equals).count();
  }

  /** Returns the scalars other than null at any depth, by the name of the innermost field. */
  private static ListMultimap<String, Object> collectValues(List<Payload> payloads) {
    ListMultimap<String, Object> values =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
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
