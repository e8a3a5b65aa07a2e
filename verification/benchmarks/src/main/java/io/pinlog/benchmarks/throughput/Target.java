package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Payload;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.HistoryAudit;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.SubscriptionScanner;
import io.pinlog.local.load.Violations;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A load and the system that it runs against.
 *
 * @param servers the parents of all server processes; empty for a remote cluster
 * @param trialPreparation runs before each trial, and is not measured
 */
record Target(
    LoadGenerator load,
    HistoryAudit.ChangeScanner scanner,
    List<ProcessHandle> servers,
    Runnable trialPreparation)
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Target.class);

  Target(LoadGenerator load, HistoryAudit.ChangeScanner scanner, List<ProcessHandle> servers) {
    this(load, scanner, servers, () -> {});
  }

  /** The load of {@link MixWorkload}. Deploys its application. */
  static Target createForMix(ScenarioRun run, int longLivedCount) {
    String streamType = "mix-" + run.keyPrefix();
    await(
        new DeployClient(run.client())
            .deployRelease(MixRelease.buildRelease(streamType, 1, Map.of(), run.directory())));
    return createForDeployedMix(run, run.client(), streamType, longLivedCount);
  }

  static Target createForDeployedMix(
      ScenarioRun run, RequestExecutor executor, String streamType, int longLivedCount) {
    MixWorkload workload =
        new MixWorkload(executor, streamType, longLivedCount, run.seed(), run.violations());
    LoadGenerator load = new LoadGenerator(workload, run.seed(), run.violations());
    load.enableBursts();
    return new Target(
        load,
        pageConsumer -> {
          long startNanos = System.nanoTime();
          workload.waitUntilDrained(MixWorkload.DRAIN_TIMEOUT);
          run.putResult("drainSeconds", (System.nanoTime() - startNanos) / 1e9);
          workload.scanChanges(
              new SubscriptionScanner(run.client(), streamType + "/"),
              pageConsumer,
              MixWorkload.DRAIN_TIMEOUT);
        },
        run.listStoreProcesses());
  }

  /** Fenced appends to Pinlog, sent through {@code executor}. */
  static Target createForAppends(ScenarioRun run, RequestExecutor executor, int streamCount) {
    Appender appender = new PinlogAppender(run, executor);
    return new Target(
        createAppendLoad(appender, streamCount, run.seed(), run.violations()),
        new SubscriptionScanner(run.client(), appender.getStreamIdPrefix()),
        run.listStoreProcesses());
  }

  /** Signals to counter workflows, sent through {@code executor}. Deploys the counter. */
  static Target createForSteps(
      ScenarioRun run, RequestExecutor executor, String name, int streamCount) {
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    String keyPrefix = run.keyPrefix() + name;
    return new Target(
        new LoadGenerator(
            new CounterWorkload(executor, keyPrefix, streamCount, run.seed()),
            run.seed(),
            run.violations()),
        new SubscriptionScanner(run.client(), "counter/" + keyPrefix + "-"),
        run.listStoreProcesses());
  }

  /** First checks that {@code appender} refuses a stale epoch and a wrong position. */
  static LoadGenerator createAppendLoad(
      Appender appender, int streamCount, long seed, Violations violations) {
    AppendWorkload workload = new AppendWorkload(appender, streamCount, seed);
    long epoch = appender.getEpoch(workload.getStreamId(0));
    Payload payload = workload.createPayload(0);
    checkRefusal(
        appender.appendEvent(0, epoch - 1, 0, "stale", payload), "a stale epoch", violations);
    checkRefusal(appender.appendEvent(0, epoch, 1, "gap", payload), "a wrong position", violations);
    return new LoadGenerator(workload, seed, violations);
  }

  private static void checkRefusal(
      CompletableFuture<Acknowledgement> append, String defect, Violations violations) {
    if (append.handle((_, error) -> error == null).join()) {
      violations.addViolation(Violations.Kind.FENCING, "An append with " + defect + " succeeded");
    }
  }

  void createStreams() {
    LOG.info("Creating the streams");
    load.preloadStreams(_ -> 1);
  }

  /** Checks every stored record, and returns the count of acknowledged writes. */
  long auditRecords() {
    LOG.info("Auditing");
    long acknowledgedCount = load.auditChanges(scanner);
    LOG.info("Audited {} writes", acknowledgedCount);
    return acknowledgedCount;
  }

  @Override
  public void close() {
    load.close();
  }
}
