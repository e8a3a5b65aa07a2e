package io.pinlog.transfers;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The model of an invoice's state and tasks. A payment's ID also identifies its task. */
final class InvoiceState {
  record Timer(String paymentId, long dueTimeMs) {}

  /** The time at which each pending payment was decided. */
  final Map<String, Long> pendingTimesMs = new TreeMap<>();

  Optional<Timer> timer = Optional.empty();
  boolean closed;
  boolean held;

  private final List<String> decidedIds = new ArrayList<>();
  private final List<String> paidIds = new ArrayList<>();

  static String parseId(Payload payload) {
    return Entry.parseJson(payload.getData()).path("id").asText();
  }

  InvoiceState copyState() {
    InvoiceState copy = new InvoiceState();
    copy.pendingTimesMs.putAll(pendingTimesMs);
    copy.timer = timer;
    copy.closed = closed;
    copy.decidedIds.addAll(decidedIds);
    copy.paidIds.addAll(paidIds);
    copy.held = held;
    return copy;
  }

  JsonNode encodeState() {
    return Entry.parseJson(
        Entry.createPayload(
                "State",
                1,
                ImmutableMap.of("held", held, "decidedIds", decidedIds, "paidIds", paidIds))
            .getData());
  }

  /** Ignores the result of a payment that is not pending. */
  void applyInput(StreamRecord record) {
    String id = parseId(record.getPayload());
    if ((record.getKind() == RecordKind.EFFECT_FINISHED && pendingTimesMs.remove(id) == null)
        || closed) {
      return;
    }
    JsonNode json = Entry.parseJson(record.getPayload().getData());
    switch (record.getPayload().getType()) {
      case "Open" -> {}
      case "Hold" -> held = true;
      case "Resume" -> held = false;
      case "Bill" ->
          IntStream.range(held ? 1 : 0, json.required("count").asInt())
              .forEach(index -> decidePayment(id + "." + index, record));
      case "Schedule" ->
          timer =
              Optional.of(new Timer(id, record.getTimeMs() + json.required("delayMs").asLong()));
      case "Unschedule" -> timer = Optional.empty();
      case "Due" -> {
        timer = Optional.empty();
        decidePayment(id, record);
      }
      case "Paid" -> paidIds.add(id);
      case "Close" -> {
        timer = Optional.empty();
        closed = true;
      }
      default -> throw new IllegalStateException("An invoice has an unexpected input: " + record);
    }
  }

  private void decidePayment(String id, StreamRecord record) {
    decidedIds.add(id);
    pendingTimesMs.put(id, record.getTimeMs());
  }
}
