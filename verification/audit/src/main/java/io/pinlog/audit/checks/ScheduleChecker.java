package io.pinlog.audit.checks;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.OrderRecord;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares the schedules' statuses with their times, and with the workflows that they started. */
final class ScheduleChecker {
  /** The records of two workflows can have the times of two nodes. */
  private static final long CLOCK_TOLERANCE_MS = 100;

  private ScheduleChecker() {}

  static void checkRecord(OrderRecord orders, Findings findings) {
    orders.scheduleReads.stream()
        .filter(Operation::isSuccessful)
        .forEach(read -> checkCounts(read.getResponse(), findings));
    orders.finalSchedules.forEach(status -> checkRuns(status, orders, findings));
  }

  /** The logic refuses no run, so a refusal is a second signal to a workflow that has closed. */
  private static void checkCounts(JsonNode status, Findings findings) {
    long elapsedMs =
        status.requiredAt("/nextTimesMs/0").asLong() - status.required("startTimeMs").asLong();
    findings.expectEqual(
        Check.SCHEDULE_ACCOUNTS_FOR_EACH_TIME,
        getName(status),
        status,
        elapsedMs / status.required("intervalMs").asLong(),
        Stream.of("startedCount", "skippedCount", "missedCount")
                .mapToLong(field -> status.required(field).asLong())
                .sum()
            + status.required("waitingTimesMs").size());
  }

  private static void checkRuns(JsonNode status, OrderRecord orders, Findings findings) {
    String prefix = getName(status) + "-";
    long startTimeMs = status.required("startTimeMs").asLong();
    long intervalMs = status.required("intervalMs").asLong();
    NavigableMap<Long, List<StreamRecord>> runs = new TreeMap<>();
    orders.histories.forEach(
        (streamId, history) -> {
          if (streamId.startsWith(prefix)) {
            runs.put(Instant.parse(streamId.substring(prefix.length())).toEpochMilli(), history);
          }
        });
    runs.forEach(
        (timeMs, history) -> {
          String streamId = prefix + Instant.ofEpochMilli(timeMs);
          long signalTimeMs = history.getFirst().getTimeMs() + CLOCK_TOLERANCE_MS;
          List<Long> dueTimes =
              history.stream()
                  .filter(stored -> stored.getKind() == RecordKind.SIGNAL)
                  .map(stored -> Json.parse(stored.getPayload().getData()).path("due").asText())
                  .map(due -> Instant.parse(due).toEpochMilli())
                  .toList();
          findings.expectTrue(
              Check.SCHEDULED_TIME_STARTS_ONE_WORKFLOW,
              streamId,
              dueTimes.equals(List.of(timeMs))
                  && (timeMs - startTimeMs) % intervalMs == 0
                  && signalTimeMs >= timeMs,
              () -> "expected one start signal, at or after a scheduled time, found " + history);
          var previous = runs.lowerEntry(timeMs);
          if (previous != null && !status.required("overlap").asText().equals("ALLOW")) {
            StreamRecord close = previous.getValue().getLast();
            findings.expectTrue(
                Check.RUNS_FOLLOW_THE_OVERLAP_RULE,
                streamId,
                close.getTimeMs() <= signalTimeMs,
                () -> history.getFirst() + " precedes the previous run's " + close);
          }
        });
    long startedCount = status.required("startedCount").asLong();
    findings.expectEqual(
        Check.SCHEDULE_ACCOUNTS_FOR_EACH_TIME, prefix, status, startedCount, (long) runs.size());
    if (status.required("missedRuns").asText().equals("ALL")) {
      findings.expectEqual(
          Check.SCHEDULE_ACCOUNTS_FOR_EACH_TIME,
          prefix,
          status,
          LongStream.range(0, startedCount)
              .mapToObj(index -> startTimeMs + index * intervalMs)
              .toList(),
          List.copyOf(runs.keySet()));
    }
  }

  private static String getName(JsonNode status) {
    return status.required("streamType").asText() + "/" + status.required("name").asText();
  }
}
