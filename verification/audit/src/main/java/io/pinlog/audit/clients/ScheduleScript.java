package io.pinlog.audit.clients;

import static io.pinlog.local.cluster.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Keeps a schedule for each of several overlap rules, and records their statuses. */
final class ScheduleScript {
  private static final long INTERVAL_MS = 2_000;

  /** The schedule is named after {@code overlap}, and each run stays open for {@code delayMs}. */
  private record Definition(String overlap, String missedRuns, long delayMs) {}

  private static final List<Definition> DEFINITIONS =
      List.of(
          new Definition("ALLOW", "ALL", 3_000),
          new Definition("BUFFER_ALL", "ALL", 1_000),
          new Definition("BUFFER_ONE", "SKIP", 3_000),
          new Definition("SKIP", "LATEST", 3_000),
          new Definition("TERMINATE", "LATEST", 3_000));

  private final RecordingClient client;
  private final AuditRecord record;
  private final List<String> paths;

  ScheduleScript(RecordingClient client, AuditRecord record, String streamType) {
    this.client = client;
    this.record = record;
    paths =
        DEFINITIONS.stream()
            .map(definition -> "schedules/" + streamType + "/" + definition.overlap())
            .toList();
  }

  void createSchedules(RandomGenerator random) {
    for (int index = 0; index < paths.size(); index++) {
      createSchedule(paths.get(index), DEFINITIONS.get(index), random);
    }
  }

  void readSchedule(RandomGenerator random) {
    String path = paths.get(random.nextInt(paths.size()));
    client.recordHttpCall(record.orders.scheduleReads, path, random, path, null);
  }

  /** Each schedule must first reach the current time. */
  void pauseSchedules(RandomGenerator random, Duration timeout) {
    long endTimeMs = System.currentTimeMillis();
    for (String path : paths) {
      boolean isCurrent =
          waitUntil(
              () -> getStatus(path, random).requiredAt("/nextTimesMs/0").asLong() > endTimeMs,
              timeout);
      record.addProbe(Check.SCHEDULE_ACCOUNTS_FOR_EACH_TIME, path, true, isCurrent);
      client.retryHttpRequest(random, "POST", path + "/pause", Json.createTree(ImmutableMap.of()));
    }
  }

  void deleteSchedules(RandomGenerator random) {
    for (String path : paths) {
      record.orders.finalSchedules.add(getStatus(path, random));
      client.retryHttpRequest(random, "DELETE", path, null);
    }
  }

  private JsonNode getStatus(String path, RandomGenerator random) {
    return client.retryHttpRequest(random, "GET", path, null);
  }

  private void createSchedule(String path, Definition definition, RandomGenerator random) {
    ObjectNode body =
        Json.createTree(
            ImmutableMap.of(
                "type",
                "Run",
                "schemaVersion",
                1,
                "data",
                ImmutableMap.of("delayMs", definition.delayMs()),
                "timeField",
                "due",
                "intervalMs",
                INTERVAL_MS,
                "toleranceMs",
                5_000,
                "overlap",
                definition.overlap(),
                "missedRuns",
                definition.missedRuns()));
    // Earlier times than the creation would have no runs.
    body.put("startTimeMs", (System.currentTimeMillis() / INTERVAL_MS + 5) * INTERVAL_MS);
    client.retryHttpRequest(random, "PUT", path, body);
  }
}
