package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.local.load.LoadGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The load of {@link MixWorkload}, with its long-lived workflows spread evenly over logic versions.
 * Each version has a release of its own.
 */
public final class MixApplication {
  private static final Logger LOG = LoggerFactory.getLogger(MixApplication.class);

  private final Target target;

  /** Deploys the releases, and starts each one's workflows before the next. */
  public MixApplication(
      ScenarioRun run, RequestExecutor stepExecutor, int longLivedCount, int releaseCount)
      throws IOException {
    String streamType = "mix-" + run.keyPrefix();
    LOG.info("Building {} releases", releaseCount);
    ReleasePadding padding = new ReleasePadding();
    List<Path> jars =
        IntStream.rangeClosed(1, releaseCount)
            .parallel()
            .mapToObj(
                version ->
                    MixRelease.buildRelease(
                        streamType, version, padding.createClasses(version), run.directory()))
            .toList();
    run.putResult("releaseCount", releaseCount);
    run.putResult("releaseBytes", Files.size(jars.getFirst()));
    target = Target.createForDeployedMix(run, stepExecutor, streamType, longLivedCount);
    DeployClient deploys = new DeployClient(run.client());
    for (int index = 0; index < releaseCount; index++) {
      int remainder = index;
      await(deploys.deployRelease(jars.get(index)));
      Files.delete(jars.get(index));
      getLoad().preloadStreams(streamIndex -> streamIndex % releaseCount == remainder ? 1 : 0);
      if ((index + 1) % 100 == 0) {
        LOG.info("Deployed {} releases", index + 1);
      }
    }
  }

  /** The caller closes it. */
  public LoadGenerator getLoad() {
    return target.load();
  }

  /** Checks every stored record, and returns the count of acknowledged writes. */
  public long auditRecords() {
    return target.auditRecords();
  }
}
