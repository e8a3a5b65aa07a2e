package io.pinlog.audit.checks;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Computes, from stored inputs alone, what the audit's workflow must have decided. */
final class AccountModel {
  private static final long CHECKSUM_MODULUS = 1_000_000_000_039L;

  /** The state after one record, and the checksums that the record must emit. */
  record Step(int logicVersion, long checksum, List<Long> emittedChecksums) {}

  private final Map<String, List<Step>> stepsByStream = new HashMap<>();

  AccountModel(AuditRecord record) {
    record.histories.forEach(
        (streamId, history) -> {
          if (isWorkflow(history)) {
            stepsByStream.put(streamId, foldHistory(history));
          }
        });
  }

  static boolean isWorkflow(List<StreamRecord> history) {
    return !history.isEmpty() && history.getFirst().getKind() != RecordKind.EVENT;
  }

  /** Returns the revisions of the legacy rows in an imported record. */
  static List<Long> listRevisions(StreamRecord record) {
    JsonNode data = Json.parse(record.getPayload().getData());
    return data.path(data.has("tables") ? "tables" : "after").findValues("revision").stream()
        .map(JsonNode::asLong)
        .toList();
  }

  /** Returns one step per position. */
  List<Step> getSteps(String streamId) {
    return stepsByStream.getOrDefault(streamId, List.of());
  }

  Optional<Step> findStep(String streamId, long position) {
    List<Step> steps = getSteps(streamId);
    return position >= 0 && position < steps.size()
        ? Optional.of(steps.get((int) position))
        : Optional.empty();
  }

  private static List<Step> foldHistory(List<StreamRecord> history) {
    List<Step> steps = new ArrayList<>();
    int logicVersion = 0;
    long checksum = 0;
    for (StreamRecord record : history) {
      if (record.hasPin()) {
        logicVersion = record.getPin().getLogicVersion();
      }
      if (record.getKind() == RecordKind.RESET) {
        // The audit resets only streams without tasks, and discards every later signal.
        checksum = steps.get((int) record.getReset().getTargetPosition()).checksum();
      }
      List<Long> emittedChecksums = new ArrayList<>();
      for (long amount : listAmounts(record)) {
        checksum = (checksum * 31 + amount * logicVersion + 1) % CHECKSUM_MODULUS;
        if (record.getKind() != RecordKind.IMPORTED) {
          emittedChecksums.add(checksum);
        }
      }
      steps.add(new Step(logicVersion, checksum, emittedChecksums));
    }
    return steps;
  }

  private static List<Long> listAmounts(StreamRecord record) {
    return switch (record.getKind()) {
      case IMPORTED -> listRevisions(record);
      case SIGNAL, TIMER_FIRED, EFFECT_FINISHED -> {
        JsonNode data = Json.parse(record.getPayload().getData());
        yield data.has("amounts")
            ? data.path("amounts").valueStream().map(JsonNode::asLong).toList()
            : List.of(data.path("cents").asLong());
      }
      default -> List.of();
    };
  }
}
