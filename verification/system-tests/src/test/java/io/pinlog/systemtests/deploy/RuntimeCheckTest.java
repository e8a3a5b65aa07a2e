package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.ORIGINAL;
import static io.pinlog.systemtests.deploy.SampleApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RuntimeCheckTest {
  @TempDir static Path directory;

  /** A restarted worker reads its JVM options from the file again. */
  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(
          options ->
              options.putEnvironmentVariable(
                  "PINLOG_WORKER_JAVA_OPTIONS", "@" + writeWorkerOptions("")));

  @Test
  void workerOnAnotherRuntimeTakesOwnershipOnlyIfItReplaysTheSample() {
    SampleApplication application = new SampleApplication(cluster, "sample");
    DeployClient deploys = new DeployClient(cluster.getClient());
    await(deploys.deployRelease(application.buildRelease("total + amount + Host.getOffset()")));
    await(application.sendAdd("rare", 1));
    await(deploys.deployRelease(application.buildVersion(2, ORIGINAL)));
    application.incrementStreams(100);
    LocalNode node = cluster.getCluster().getNode(0);

    restartWorker(node, "-Duser.language=tr -Dsample.offset=1", "This worker takes no ownership");
    application.incrementStreams(100);
    assertThat(await(application.sendAdd("rare", 1)).getPosition()).isEqualTo(1);
    assertThat(node.isReady()).isFalse();

    restartWorker(node, "-Duser.language=az", "replayed a sample of 2 logic versions");
    cluster.getCluster().waitUntilHealthy();
    assertThat(application.readTotal("rare")).isEqualTo(2);
  }

  private static void restartWorker(LocalNode node, String javaOptions, String expectedLogText) {
    writeWorkerOptions(javaOptions);
    node.findWorkerProcess().orElseThrow().destroyForcibly();
    assertThat(Polling.waitUntil(() -> node.readLogTail(1000).contains(expectedLogText), TIMEOUT))
        .isTrue();
  }

  private static Path writeWorkerOptions(String javaOptions) {
    try {
      return Files.writeString(directory.resolve("worker.options"), javaOptions);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
