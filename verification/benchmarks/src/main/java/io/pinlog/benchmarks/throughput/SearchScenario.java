package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.SearchClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench search}. Every step changes the indexed field, which is the worst case. */
@Command(
    name = "search",
    description = "The cost of an index for steps, and the latency of selective searches.")
public final class SearchScenario extends PinnedScenario {
  private static final double DISK_SHARE = 0.2;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final SearchIndex INDEX =
      SearchIndex.newBuilder().setStreamType("counter").setName("main").addFields("total").build();
  private static final int SEARCH_COUNT = 500;

  /** Above the amount of one signal, so that few counters have each of the searched totals. */
  private static final int FIRST_TOTAL = 1000;

  @Option(names = "--rate", description = "Signals per second in the open-loop trials.")
  private int ratePerSecond = 10_000;

  @Override
  protected long runScenario(ScenarioRun run) {
    run.requireLocalCluster();
    SearchClient search = new SearchClient(run.client());
    try (Target target = Target.createForSteps(run, run.client(), "", streamCount)) {
      target.createStreams();
      runWarmUp(target);
      runTrials(run, target, "plain");

      Stopwatch stopwatch = Stopwatch.createStarted();
      search.createIndex(INDEX);
      Polling.waitUntil(
          () -> search.getIndex(INDEX.getStreamType(), INDEX.getName()).getBuilt(), TIMEOUT);
      run.putResult("buildSeconds", stopwatch.elapsed().toMillis() / 1e3);

      runTrials(run, target, "indexed");
      stopwatch.reset().start();
      Polling.waitUntil(
          () -> search.searchWorkflows(INDEX.getStreamType(), "total = 0").getLagMs() == 0,
          TIMEOUT);
      run.putResult("catchUpSeconds", stopwatch.elapsed().toMillis() / 1e3);

      measureSearches(run, search);
      checkCount(run, search);
      return target.auditRecords();
    }
  }

  private void runTrials(ScenarioRun run, Target target, String name) {
    Backlog.drainBacklog(target.servers());
    runOpenLoop(target, ratePerSecond, getTrialDuration(), DISK_SHARE)
        .putResults(run.results(), name);
    Trial peak =
        profileTrial(
            name,
            target.servers(),
            () -> runClosedLoop("Peak", target, getTrialDuration(), DISK_SHARE));
    run.putResult(name + "StepsPerSecond", peak.getRatePerSecond());
  }

  private static void measureSearches(ScenarioRun run, SearchClient search) {
    WorkflowClient workflows = new WorkflowClient(run.client());
    List<Double> latenciesMs = new ArrayList<>();
    long matchCount = 0;
    for (int total = FIRST_TOTAL; total < FIRST_TOTAL + SEARCH_COUNT; total++) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      SearchResponse page = search.searchWorkflows(INDEX.getStreamType(), "total = " + total);
      latenciesMs.add(stopwatch.elapsed().toNanos() / 1e6);
      matchCount += page.getHeadsCount();
      for (StreamHead head : page.getHeadsList()) {
        String state = await(workflows.getWorkflow(head.getStreamId())).getState().toStringUtf8();
        checkEqual(run, head.getStreamId(), "{\"total\":" + total + "}", state);
      }
    }
    run.putResult("matchesPerSearch", (double) matchCount / SEARCH_COUNT);
    run.putResult("searchP50Ms", Quantiles.median().compute(latenciesMs));
    run.putResult("searchP99Ms", Quantiles.percentiles().index(99).compute(latenciesMs));
  }

  private void checkCount(ScenarioRun run, SearchClient search) {
    var request =
        SearchRequest.newBuilder().setStreamType(INDEX.getStreamType()).setWhere("total > 0");
    Stopwatch stopwatch = Stopwatch.createStarted();
    long count = search.searchWorkflows(request.setCount(true).build()).getCount();
    run.putResult("fullCountSeconds", stopwatch.elapsed().toMillis() / 1e3);
    checkEqual(run, "The count of all counters", (long) streamCount, count);
  }

  private static void checkEqual(ScenarioRun run, String subject, Object expected, Object found) {
    if (!expected.equals(found)) {
      run.violations()
          .addViolation(
              Violations.Kind.WRONG_STATE,
              "%s: expected %s, found %s".formatted(subject, expected, found));
    }
  }
}
