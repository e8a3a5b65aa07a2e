package io.pinlog.benchmarks.imports;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the legacy writers at full speed, alternately with and without the fence trigger. */
final class TriggerCost {
  private static final int ROUND_COUNT = 3;
  private static final Duration WARM_UP_DURATION = Duration.ofMillis(500);
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(2);

  private record Sample(long changesPerSecond, long cpuMicrosPerChange) {}

  private TriggerCost() {}

  /** Leaves the import unusable, so abandon it afterwards. The writers must be stopped. */
  static void measureCost(
      ScenarioRun run, LocalPostgres server, LegacyDatabase legacy, String importName)
      throws IOException, InterruptedException, SQLException {
    List<Sample> withTrigger = new ArrayList<>();
    List<Sample> withoutTrigger = new ArrayList<>();
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("DROP EVENT TRIGGER pinlog_" + importName + "_ddl");
      for (int index = 0; index < 2 * ROUND_COUNT; index++) {
        boolean enabled = index % 2 == 1;
        for (String table : List.of("claims", "claim_items", "claim_notes")) {
          statement.execute(
              "ALTER TABLE %s %s TRIGGER pinlog_%s_fence"
                  .formatted(table, enabled ? "ENABLE ALWAYS" : "DISABLE", importName));
        }
        (enabled ? withTrigger : withoutTrigger).add(measureWriters(server, legacy));
      }
    }
    run.putResult("sourceWithTrigger", withTrigger);
    run.putResult("sourceWithoutTrigger", withoutTrigger);
  }

  private static Sample measureWriters(LocalPostgres server, LegacyDatabase legacy)
      throws IOException, InterruptedException {
    legacy.startWriters(Double.POSITIVE_INFINITY);
    Thread.sleep(WARM_UP_DURATION);
    Map<Long, Duration> initialTimes = server.readCpuTimes();
    long initialCount = legacy.getCommittedChangeCount();
    long startNanos = System.nanoTime();
    Thread.sleep(SAMPLE_DURATION);
    long cpuNanos =
        server.readCpuTimes().entrySet().stream()
            .mapToLong(
                process ->
                    process
                        .getValue()
                        .minus(initialTimes.getOrDefault(process.getKey(), Duration.ZERO))
                        .toNanos())
            .sum();
    long changeCount = legacy.getCommittedChangeCount() - initialCount;
    Sample sample =
        new Sample(
            ImportScenario.computeRate(changeCount, startNanos),
            Math.round(cpuNanos / 1e3 / changeCount));
    legacy.stopWriters();
    return sample;
  }
}
