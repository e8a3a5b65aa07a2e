package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.testsupport.postgres.ReplicatedPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Finds a load's maximum rate and its highest rate with p99 at most 25 ms (the SLO rate). Runs
 * alternate with runs of bare appends to PostgreSQL, under the same generator on the same cores.
 */
abstract class ThroughputScenario extends PinnedScenario {
  private static final double PEAK_DISK_SHARE = 0.36;
  private static final double SLO_TRIAL_DISK_SHARE = 0.045;

  enum SystemName {
    PINLOG,
    POSTGRES
  }

  @Option(names = "--only", description = "Measure one system: ${COMPLETION-CANDIDATES}.")
  private @Nullable SystemName onlySystem;

  @Option(names = "--peak-only", description = "Omit the search for the SLO rate.")
  private boolean peakOnly;

  @Option(
      names = "--rate",
      split = ",",
      description =
          "Measure only these rates per second in an open loop, after the peak if --peak-only is set.")
  private List<Long> fixedRates = new ArrayList<>();

  @Option(
      names = "--audit-by-reads",
      description = "Read each Pinlog stream, instead of subscribing to all.")
  private boolean auditByReads;

  @Option(names = "--postgres-connections")
  private int postgresConnectionCount = 8;

  @Option(names = "--postgres-batch-size", description = "The most appends in one statement.")
  private int postgresBatchSize = 2_048;

  private final String unit;

  /** {@code unit} is the plural noun in the names of the results. */
  ThroughputScenario(String unit) {
    this.unit = unit;
  }

  abstract Target createTarget(ScenarioRun run);

  boolean isComparableToPostgres() {
    return true;
  }

  @Override
  final long executeRun(Map<String, Object> results) throws Exception {
    long acknowledgedCount = onlySystem == SystemName.POSTGRES ? 0 : runOnCluster(results);
    if (onlySystem == SystemName.POSTGRES || (onlySystem == null && isComparableToPostgres())) {
      Map<String, Object> postgresResults = new LinkedHashMap<>();
      acknowledgedCount += runOnPostgres(postgresResults);
      postgresResults.forEach((name, value) -> results.put(addPrefix("postgres", name), value));
    }
    return acknowledgedCount;
  }

  @Override
  protected final long runScenario(ScenarioRun run) {
    try (Target target = createTarget(run)) {
      measureRates(
          target, unit, getTrialDuration(), run.results(), trial -> profileTrial(target, trial));
      return auditByReads
          ? target.load().auditHistories(new StoreHistoryReader(run.client()))
          : target.auditRecords();
    }
  }

  private long runOnPostgres(Map<String, Object> results) throws IOException, SQLException {
    if (onlySystem == null && !LocalPostgres.isInstalled()) {
      LOG.warn("PostgreSQL's server is not installed, so the comparison with it is omitted");
      return 0;
    }
    LOG.info("Starting PostgreSQL");
    try (ReplicatedPostgres postgres =
            ReplicatedPostgres.start(
                Files.createDirectories(getParentDirectory()), getServerCommandPrefix());
        PostgresAppender appender =
            new PostgresAppender(
                postgres.getPrimary(), streamCount, postgresConnectionCount, postgresBatchSize);
        Target target =
            new Target(
                Target.createAppendLoad(appender, streamCount, getSeed(), getViolations()),
                appender,
                postgres.listPostmasters(),
                () -> preparePostgresTrial(postgres, appender))) {
      // Its rate falls as the table grows, so the shorter peak trial favours it.
      measureRates(target, "appends", getTrialDuration().dividedBy(3), results, Supplier::get);
      return target.auditRecords();
    }
  }

  /** Gives PostgreSQL its best case: an empty table, and no dirty pages from earlier trials. */
  private static void preparePostgresTrial(ReplicatedPostgres postgres, PostgresAppender appender) {
    try {
      appender.rotateEventsTable();
      postgres.runCheckpoints();
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot prepare PostgreSQL for a trial", e);
    }
  }

  private void measureRates(
      Target target,
      String rateUnit,
      Duration peakDuration,
      Map<String, Object> results,
      Function<Supplier<Trial>, Trial> trialRunner) {
    target.createStreams();
    runWarmUp(target);
    if (fixedRates.isEmpty() || peakOnly) {
      measurePeak(target, rateUnit, peakDuration, results, trialRunner);
    }
    for (long rate : fixedRates) {
      Backlog.drainBacklog(target.servers());
      double diskShare = (peakOnly ? 1 : 2) * PEAK_DISK_SHARE / fixedRates.size();
      trialRunner
          .apply(() -> runOpenLoop(target, rate, getTrialDuration(), diskShare))
          .putResults(results, "rate" + rate);
    }
  }

  private void measurePeak(
      Target target,
      String rateUnit,
      Duration peakDuration,
      Map<String, Object> results,
      Function<Supplier<Trial>, Trial> trialRunner) {
    double diskShare = peakOnly && fixedRates.isEmpty() ? 2 * PEAK_DISK_SHARE : PEAK_DISK_SHARE;
    Trial peak = trialRunner.apply(() -> runClosedLoop("Peak", target, peakDuration, diskShare));
    results.put(rateUnit + "PerSecond", peak.getRatePerSecond());
    peak.putResults(results, "peak");
    if (!target.servers().isEmpty()) {
      Backlog.drainBacklog(target.servers()).putResults(results, peak);
    }
    if (!peakOnly) {
      results.put(
          addPrefix("slo", rateUnit + "PerSecond"),
          SloSearch.findSloRate(
              peak.getRatePerSecond(),
              rate ->
                  runOpenLoop(target, rate, getTrialDuration().dividedBy(4), SLO_TRIAL_DISK_SHARE),
              results));
    }
  }

  private static String addPrefix(String prefix, String name) {
    return prefix + Character.toUpperCase(name.charAt(0)) + name.substring(1);
  }
}
