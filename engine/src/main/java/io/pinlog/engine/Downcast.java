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
import com.google.common.math.DoubleMath;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A payload, and the payloads that remain of it after a downcaster. */
record Downcast(Payload original, List<Payload> results) {
  private static final JsonFactory JSON = new JsonFactory();

  /** Returns a dropped field in which {@code events} have an upcaster's default. */
  Optional<String> findReplacedField(List<Payload> events) {
    ListMultimap<String, Object> sent = collectValues(List.of(original));
    ListMultimap<String, Object> kept = collectValues(results);
    ListMultimap<String, Object> received = collectValues(events);
    Multiset<String> droppedNulls =
        Multisets.difference(collectNullFields(List.of(original)), collectNullFields(results));
    return received.keySet().stream()
        .filter(
            name ->
                isReplaced(
                    sent.get(name), kept.get(name), received.get(name), droppedNulls.count(name)))
        .filter(name -> !isRenamedField(received.get(name), kept, received))
        .findFirst();
  }

  /** Compares the values under one name before the downcast, after it, and in the events. */
  private static boolean isReplaced(
      List<Object> sent, List<Object> kept, List<Object> received, int droppedNullCount) {
    if (kept.size() >= sent.size()) {
      return false;
    }
    Multiset<Object> keptCounts = HashMultiset.create(kept);
    Multiset<Object> receivedCounts = HashMultiset.create(received);
    Multiset<Object> dropped = Multisets.difference(HashMultiset.create(sent), keptCounts);
    boolean matchesOnlyDroppedCount =
        received.size() > kept.size()
            && received.size() >= dropped.size()
            && received.size() <= dropped.size() + droppedNullCount;
    if (!kept.isEmpty()
        && (!matchesOnlyDroppedCount
            || Multisets.containsOccurrences(receivedCounts, dropped)
            || receivedCounts.elementSet().stream()
                .allMatch(value -> isDerivedFrom(value, keptCounts.elementSet())))) {
      // The events may have another field of that name, which the downcaster kept.
      return false;
    }
    // An upcaster may omit elements, or repeat each value.
    return !Multisets.containsOccurrences(dropped, receivedCounts)
        && !receivedCounts.elementSet().equals(dropped.elementSet());
  }

  /** Returns whether {@code value} is one of {@code sources}, or a string that includes one. */
  private static boolean isDerivedFrom(Object value, Set<Object> sources) {
    return sources.contains(value)
        || (value instanceof String text
            && sources.stream()
                .map(Downcast::formatValue)
                .anyMatch(source -> !source.isEmpty() && text.contains(source)));
  }

  private static String formatValue(Object value) {
    return value instanceof Double number && DoubleMath.isMathematicalInteger(number)
        ? Long.toString(number.longValue())
        : value.toString();
  }

  /** Returns whether each received field with {@code values} has its own kept field as a source. */
  private static boolean isRenamedField(
      List<Object> values,
      ListMultimap<String, Object> kept,
      ListMultimap<String, Object> received) {
    return Multimaps.asMap(kept).values().stream().filter(values::equals).count()
        >= Multimaps.asMap(received).values().stream().filter(values::equals).count();
  }

  private static Multiset<String> collectNullFields(List<Payload> payloads) {
    return collectScalars(payloads, token -> token == JsonToken.VALUE_NULL).keys();
  }

  private static ListMultimap<String, Object> collectValues(List<Payload> payloads) {
    return collectScalars(payloads, token -> token != JsonToken.VALUE_NULL);
  }

  /** Returns the scalars that match {@code filter}, by the name of the innermost field. */
  private static ListMultimap<String, Object> collectScalars(
      List<Payload> payloads, Predicate<JsonToken> filter) {
    ListMultimap<String, Object> values =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (Payload payload : payloads) {
      try (JsonParser parser = JSON.createParser(payload.getData().toByteArray())) {
        for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
          JsonStreamContext field = parser.getParsingContext();
          while (field.inArray()) {
            field = field.getParent();
          }
          if (token.isScalarValue() && filter.test(token) && field.inObject()) {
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
