package io.pinlog.benchmarks.throughput;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.RequestExecutor;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code scripts/bench overload}. By default a refused write is not retried, so the offered rate is
 * exactly the generator's, and the audit checks that no refused write is stored.
 */
@Command(
    name = "overload",
    description = "Offers a multiple of the maximum rate: goodput, refusals, memory and recovery.")
public final class OverloadScenario extends PinnedScenario {
  private static final double DISK_SHARE = 0.25;
  private static final double NORMAL_LOAD_FRACTION = 0.3;
  private static final int SENDER_COUNT = 3;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** Latency has recovered at the start of this many consecutive intervals with a normal p99. */
  private static final int RECOVERED_INTERVAL_COUNT = 4;

  @Option(names = "--factor", description = "The offered rate, as a multiple of the maximum rate.")
  private double overloadFactor = 3;

  @Option(names = "--steps", description = "Send workflow signals instead of appends.")
  private boolean sendSignals;

  @Option(
      names = "--caller-timeout-ms",
      description = "Callers give up an attempt after this long, and retry until it succeeds.")
  private long callerTimeoutMs;

  private final LongAdder backlogCount = new LongAdder();

  public OverloadScenario() {
    // One generator cannot offer three times what six cores commit.
    serverCoreCount = 3;
    warmUpSeconds = 30;
    trialSeconds = 10;
  }

  @Override
  protected long runScenario(ScenarioRun run) {
    SingleAttemptExecutor executor = new SingleAttemptExecutor(run.client());
    AtomicReference<RequestExecutor> caller = new AtomicReference<>(executor);
    RequestExecutor sender = request -> requireNonNull(caller.get()).execute(request);
    try (Target target =
        sendSignals
            ? Target.createForSteps(run, sender, "", streamCount)
            : Target.createForAppends(run, sender, streamCount)) {
      target.createStreams();
      runWarmUp(target);
      long peakRate =
          runClosedLoop("Peak", target, getTrialDuration(), DISK_SHARE).getRatePerSecond();
      run.putResult("peakPerSecond", peakRate);
      run.putResult("peakNodeRssBytes", measureNodeRss(target));
      long normalRate = Math.round(NORMAL_LOAD_FRACTION * peakRate);
      double normalP99Ms =
          runOpenLoop(target, normalRate, getTrialDuration().dividedBy(2), DISK_SHARE)
              .latency()
              .p99Ms();
      run.putResult("normalP99Ms", normalP99Ms);

      executor.disableRetries();
      if (callerTimeoutMs > 0) {
        caller.set(
            new RetryingExecutor(run.client(), Duration.ofMillis(callerTimeoutMs), backlogCount));
      }
      // The nodes must bound the writes in flight, not the generator.
      target.load().setMaxInFlightCount(Math.ceilDiv(streamCount, 2));
      target.load().setSenderCount(SENDER_COUNT);
      LoadGenerator.Measurement allRefusals = target.load().startRefusalMeasurement();
      profileTrial(target, () -> applyOverload(run, target, peakRate));
      target.load().setOpenLoopRate((double) normalRate);
      double recoverySeconds =
          measureRecovery(target.load(), Math.max(SLO_P99_MS, 2 * normalP99Ms));
      run.putResult("recoverySeconds", recoverySeconds);
      if (callerTimeoutMs > 0 && recoverySeconds >= RECOVERY_TIMEOUT.toSeconds()) {
        run.violations()
            .addViolation(
                Violations.Kind.LATE,
                "Expected the backlog to drain within %d s"
                    .formatted(RECOVERY_TIMEOUT.toSeconds()));
      }
      caller.set(run.client());
      target.load().stopLoad();
      run.putResult("refusedCount", allRefusals.finish().count());
      executor.enableRetries();
      return target.auditRecords();
    }
  }

  /** Leaves the load running, and returns the latency of the accepted writes. */
  private LatencySummary applyOverload(ScenarioRun run, Target target, long peakRate) {
    LoadGenerator.Measurement acceptances = target.load().startMeasurement();
    LoadGenerator.Measurement refusals = target.load().startRefusalMeasurement();
    int initialSentCount = target.load().getSentCount();
    target.load().startOpenLoop(overloadFactor * peakRate);
    long deadlineNanos = System.nanoTime() + getTrialDuration().toNanos();
    long maxRssBytes = 0;
    while (deadlineNanos - System.nanoTime() > 0) {
      Polling.sleepFor(SAMPLE_INTERVAL);
      maxRssBytes = Math.max(maxRssBytes, measureNodeRss(target));
    }
    int sentCount = target.load().getSentCount() - initialSentCount;
    LatencySummary accepted = acceptances.finish();
    LatencySummary refused = refusals.finish();
    LOG.info("Accepted {}; refused {}", accepted, refused);
    run.putResult("offeredRateRatio", sentCount / accepted.seconds() / peakRate);
    run.putResult(
        "answeredRateRatio",
        (double) (accepted.getRatePerSecond() + refused.getRatePerSecond()) / peakRate);
    run.putResult("goodputPerSecond", accepted.getRatePerSecond());
    run.putResult("goodputRateRatio", (double) accepted.getRatePerSecond() / peakRate);
    Trial.putLatency(run.results(), "accepted", accepted);
    Trial.putLatency(run.results(), "refusal", refused);
    run.putResult("overloadNodeRssBytes", maxRssBytes);
    return accepted;
  }

  /**
   * Returns the seconds until no retry is left and p99 stays at most {@code maxP99Ms}, or those of
   * the timeout.
   */
  private double measureRecovery(LoadGenerator load, double maxP99Ms) {
    long startNanos = System.nanoTime();
    long recoveryNanos = 0;
    int normalIntervalCount = 0;
    while (normalIntervalCount < RECOVERED_INTERVAL_COUNT
        && recoveryNanos < RECOVERY_TIMEOUT.toNanos()) {
      LoadGenerator.Measurement acceptances = load.startMeasurement();
      LoadGenerator.Measurement refusals = load.startRefusalMeasurement();
      Polling.sleepFor(SAMPLE_INTERVAL);
      LatencySummary accepted = acceptances.finish();
      if (refusals.finish().count() == 0
          && backlogCount.sum() == 0
          && accepted.count() > 0
          && accepted.p99Ms() <= maxP99Ms) {
        normalIntervalCount++;
      } else {
        normalIntervalCount = 0;
        recoveryNanos = System.nanoTime() - startNanos;
      }
    }
    return recoveryNanos / 1e9;
  }

  /** Returns the largest resident set of a store together with its worker. */
  private static long measureNodeRss(Target target) {
    return target.servers().stream()
        .mapToLong(store -> ProcessUsage.measureTrees(List.of(store)).rssBytes())
        .max()
        .orElse(0);
  }
}
