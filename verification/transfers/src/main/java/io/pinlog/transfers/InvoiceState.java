package io.pinlog.transfers;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The model of an invoice's state and tasks. A payment's ID also identifies its task. */
final class InvoiceState {
  record Timer(String paymentId, long dueTimeMs) {}

  final Set<String> pendingIds = new TreeSet<>();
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
    copy.pendingIds.addAll(pendingIds);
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
    if ((record.getKind() == RecordKind.EFFECT_FINISHED && !pendingIds.remove(id)) || closed) {
      return;
    }
    JsonNode json = Entry.parseJson(record.getPayload().getData());
    switch (record.getPayload().getType()) {
      case "Open" -> {}
      case "Hold" -> held = true;
      case "Resume" -> held = false;
      case "Bill" ->
          IntStream.range(held ? 1 : 0, json.required("count").asInt())
              .forEach(index -> decidePayment(id + "." + index));
      case "Schedule" ->
          timer =
              Optional.of(new Timer(id, record.getTimeMs() + json.required("delayMs").asLong()));
      case "Due" -> {
        timer = Optional.empty();
        decidePayment(id);
      }
      case "Paid" -> paidIds.add(id);
      case "Close" -> {
        timer = Optional.empty();
        closed = true;
      }
      default -> throw new IllegalStateException("An invoice has an unexpected input: " + record);
    }
  }

  private void decidePayment(String id) {
    decidedIds.add(id);
    pendingIds.add(id);
  }
}
