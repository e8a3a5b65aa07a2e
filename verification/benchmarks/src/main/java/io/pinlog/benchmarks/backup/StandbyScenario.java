package io.pinlog.benchmarks.backup;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.objectstore.ObjectStore;
import io.pinlog.objectstore.ObjectStores;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Samples a standby's lag under load, promotes it, and audits it. */
@Command(name = "standby", description = "The lag of a standby under load, and its promotion.")
public final class StandbyScenario extends Scenario {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration STEADY_DURATION = Duration.ofSeconds(10);

  /** What has failed when the promotion begins. */
  enum Outage {
    NONE,
    SHIPPER,
    REGION
  }

  @Option(names = "--streams", description = "Workflows.")
  private int streamCount = 10_000;

  @Option(names = "--rate", description = "Signals per second, each causing 1.4 steps on average.")
  private int rate = 5_000;

  @Option(names = "--seconds", description = "How long the lag is sampled.")
  private int durationSeconds = 60;

  @Option(names = "--outage", description = "What is killed first: ${COMPLETION-CANDIDATES}.")
  private Outage outage = Outage.REGION;

  @Option(
      names = "--faults",
      description =
          "Before the promotion, kill and pause the shipper and nodes of both clusters, split, and deploy.")
  private boolean injectsFaults;

  @Option(
      names = "--url",
      description = "s3://BUCKET/PREFIX, with the PINLOG_S3 variables. Default: a local directory.")
  private @Nullable String url;

  private @Nullable CliProcess shipper;

  public StandbyScenario() {
    super("1g");
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException, InterruptedException {
    String location =
        url == null
            ? run.directory().resolve("location").toUri().toString()
            : url + "/" + run.keyPrefix();
    try (LocalCluster standby = startCluster(run.directory().resolve("standby"));
        PinlogClient standbyClient = standby.connectClient();
        PinlogClient loadClient = run.requireLocalCluster().connectClient()) {
      PaymentWorkload workload =
          new PaymentWorkload(loadClient, streamCount, run.seed(), run.directory());
      workload.deployVersion(run.client(), 1);
      JsonNode report;
      try (LoadGenerator load = new LoadGenerator(workload, run.seed(), run.violations())) {
        load.preloadStreams(_ -> 1);
        load.startOpenLoop(rate);
        Thread.sleep(STEADY_DURATION);
        LoadGenerator.Measurement steady = load.startMeasurement();
        Thread.sleep(STEADY_DURATION);
        run.putResult("steadyP99Ms", steady.finish().p99Ms());
        startFollowing(run, location, standby, standbyClient);
        measureLag(run, load, standbyClient);
        run.putResult("locationFileCount", countFiles(location));
        if (injectsFaults) {
          injectFaults(run, location, standby, workload);
        }
        workload.expectFailures();
        report = promoteStandby(run, standby, standbyClient);
        // The writes in flight would otherwise be retried until their timeout.
        loadClient.close();
      }
      LOG.info("Auditing: {}", run.results());
      return new PromotionAudit(run, standbyClient, workload, report).auditStandby();
    } finally {
      stopShipper();
    }
  }

  private void startFollowing(
      ScenarioRun run, String location, LocalCluster standby, PinlogClient standbyClient)
      throws IOException {
    restartShipper(run, location);
    ObjectStore store = ObjectStores.openStore(location, System.getenv());
    while (store.describeObjects("cuts").isEmpty() && requireNonNull(shipper).isRunning()) {
      Polling.sleepFor(SAMPLE_INTERVAL);
    }
    runCommand(run, standby.getAddresses(), "cluster", "init", "--standby-of", location)
        .requireSuccess();
    Polling.waitUntil(() -> readLagMs(standbyClient) < STEADY_DURATION.toMillis(), COMMAND_TIMEOUT);
  }

  private void measureLag(ScenarioRun run, LoadGenerator load, PinlogClient standbyClient)
      throws InterruptedException {
    LoadGenerator.Measurement latency = load.startMeasurement();
    List<Long> lagsMs = new ArrayList<>();
    for (Stopwatch elapsed = Stopwatch.createStarted();
        elapsed.elapsed().toSeconds() < durationSeconds; ) {
      lagsMs.add(readLagMs(standbyClient));
      Thread.sleep(SAMPLE_INTERVAL);
    }
    LatencySummary summary = latency.finish();
    Collections.sort(lagsMs);
    run.putResult("signalsPerSecond", summary.getRatePerSecond());
    run.putResult("p99Ms", summary.p99Ms());
    run.putResult("medianLagSeconds", lagsMs.get(lagsMs.size() / 2) / 1000.0);
    run.putResult("maxLagSeconds", lagsMs.getLast() / 1000.0);
  }

  private void injectFaults(
      ScenarioRun run, String location, LocalCluster standby, PaymentWorkload workload)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(run.seed());
    LocalCluster primary = run.requireLocalCluster();
    for (int round = 1; round <= 2; round++) {
      LOG.info("Round {} of faults", round);
      restartShipper(run, location);
      for (LocalCluster cluster : List.of(primary, standby)) {
        LocalNode node = cluster.getNode(random.nextInt(getNodeCount()));
        node.kill();
        Thread.sleep(random.nextLong(3_000));
        node.start();
        cluster.waitUntilHealthy();
        node = cluster.getNode(random.nextInt(getNodeCount()));
        node.pause();
        Thread.sleep(random.nextLong(6_000));
        node.resume();
        cluster.waitUntilHealthy();
      }
      runCommand(run, run.addresses(), "cluster", "split", "1").requireSuccess();
      workload.deployVersion(run.client(), round + 1);
      Thread.sleep(random.nextLong(5_000));
    }
  }

  /** Returns the command's report, once every partition has applied a step. */
  private JsonNode promoteStandby(ScenarioRun run, LocalCluster standby, PinlogClient client) {
    if (outage != Outage.NONE) {
      stopShipper();
    }
    if (outage == Outage.REGION) {
      run.requireLocalCluster().getNodes().parallelStream().forEach(LocalNode::kill);
    }
    Stopwatch elapsed = Stopwatch.createStarted();
    JsonNode report =
        runCommand(run, standby.getAddresses(), "cluster", "promote", "--json")
            .requireSuccess()
            .parseJson();
    run.putResult("promotionSeconds", elapsed.elapsed().toMillis() / 1000.0);
    Payload credit =
        Payload.newBuilder()
            .setType("Credit")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8("{\"number\":0}"))
            .build();
    WorkflowClient workflows = new WorkflowClient(client);
    await(new ClusterClient(client).listPartitions()).stream()
        .map(partition -> workflows.sendSignal(findProbeId(partition), "probe", credit))
        .toList()
        .forEach(Futures::await);
    run.putResult("servingSeconds", elapsed.elapsed().toMillis() / 1000.0);
    run.putResult("complete", report.get("complete").asBoolean());
    return report;
  }

  private static String findProbeId(GroupInfo partition) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "wallet/probe-" + index)
        .filter(streamId -> Slots.containsSlot(partition.getSlots(), Slots.computeSlot(streamId)))
        .findFirst()
        .orElseThrow();
  }

  /** Returns that of the slowest replica. */
  private static long readLagMs(PinlogClient standby) {
    long cutTimeMs =
        await(new ClusterClient(standby).getStatus()).getNodesList().stream()
            .flatMap(node -> node.getReplicasList().stream())
            .filter(ReplicaReport::hasStandby)
            .mapToLong(replica -> replica.getStandby().getCutTimeMs())
            .min()
            .orElse(0);
    return System.currentTimeMillis() - cutTimeMs;
  }

  /** Counts the pieces and the indexes of the first partition. */
  private static int countFiles(String location) throws IOException {
    return ObjectStores.openStore(location, System.getenv()).describeObjects("partition-1").size();
  }

  private void restartShipper(ScenarioRun run, String location) {
    stopShipper();
    shipper = startCommand(run, run.addresses(), "backup", "create", location, "--continuous");
  }

  private void stopShipper() {
    if (shipper != null) {
      shipper.close();
    }
  }

  private static CliProcess.Result runCommand(
      ScenarioRun run, String addresses, String... arguments) {
    return startCommand(run, addresses, arguments).awaitResult(COMMAND_TIMEOUT);
  }

  private static CliProcess startCommand(ScenarioRun run, String addresses, String... arguments) {
    return new CliProcess(run.directory(), Map.of("PINLOG_ADDRESS", addresses), arguments);
  }
}
