package io.pinlog.benchmarks.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench versions}. */
@Command(
    name = "versions",
    description = "Step latency and worker memory with many live releases, while deploys continue.")
public final class VersionsScenario extends Scenario {
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(15);
  private static final Duration DEPLOY_INTERVAL = Duration.ofSeconds(2);

  @Option(names = "--versions", description = "The releases that have live traffic.")
  private int versionCount = 1_040;

  @Option(names = "--streams-per-version")
  private int streamsPerVersion = 100;

  @Option(names = "--deploys", description = "Further releases, deployed during the measurement.")
  private int deployCount = 15;

  @Option(names = "--rate", description = "Steps per second.")
  private int rate = 10_000;

  @Option(names = "--library", paramLabel = "FILE.jar", description = "Nested in every release.")
  private List<Path> libraries = new ArrayList<>();

  /** Uses the default heap of a worker, because its memory is a result. */
  public VersionsScenario() {
    super("1g");
  }

  @Override
  protected long runScenario(ScenarioRun run) throws InterruptedException, IOException {
    VersionedWorkload workload =
        new VersionedWorkload(run, versionCount * streamsPerVersion, versionCount);
    LOG.info("Building {} releases", versionCount + deployCount);
    List<Path> jars =
        IntStream.rangeClosed(1, versionCount + deployCount)
            .parallel()
            .mapToObj(version -> workload.buildRelease(version, libraries, run.directory()))
            .toList();
    DeployClient deploys = new DeployClient(run.client());
    try (LoadGenerator load = new LoadGenerator(workload, run.seed(), run.violations())) {
      for (int index = 0; index < versionCount; index++) {
        int version = index + 1;
        await(deploys.deployRelease(jars.get(index)));
        load.preloadStreams(streamIndex -> workload.getVersion(streamIndex) == version ? 1 : 0);
        if (version % 100 == 0) {
          LOG.info("Deployed {} releases", version);
        }
      }
      load.startOpenLoop(rate);
      Thread.sleep(WARM_UP_DURATION);

      LOG.info("Deploying beside {} live versions", workload.takeLiveVersionCount());
      LoadGenerator.Measurement measurement = load.startMeasurement();
      long maxDeployNanos = 0;
      for (Path jar : jars.subList(versionCount, jars.size())) {
        long startNanos = System.nanoTime();
        await(deploys.deployRelease(jar));
        maxDeployNanos = Math.max(maxDeployNanos, System.nanoTime() - startNanos);
        Thread.sleep(DEPLOY_INTERVAL);
      }
      load.stopLoad();
      LatencySummary summary = measurement.finish();
      run.putResult("liveVersionCount", workload.takeLiveVersionCount());
      run.putResult("stepsPerSecond", summary.getRatePerSecond());
      run.putResult("p99Ms", summary.p99Ms());
      run.putResult("maxMs", summary.maxMs());
      run.putResult("maxDeploySeconds", maxDeployNanos / 1e9);
      LocalCluster cluster = run.localCluster();
      if (cluster != null) {
        run.putResult("workerRssBytes", readPeakWorkerRss(cluster));
      }

      LOG.info("Auditing");
      ClusterAudit.replayAllStreams(run.client(), run.violations());
      return load.auditHistories(new StoreHistoryReader(run.client()));
    }
  }

  /** Uses the current size on a kernel that does not report the peak. */
  private static long readPeakWorkerRss(LocalCluster cluster) throws IOException {
    long maxBytes = 0;
    for (LocalNode node : cluster.getNodes()) {
      long pid = node.findWorkerProcess().orElseThrow().pid();
      for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/status"))) {
        if (line.startsWith("VmHWM:") || line.startsWith("VmRSS:")) {
          maxBytes = Math.max(maxBytes, 1024 * Long.parseLong(line.replaceAll("\\D", "")));
        }
      }
    }
    return maxBytes;
  }
}
