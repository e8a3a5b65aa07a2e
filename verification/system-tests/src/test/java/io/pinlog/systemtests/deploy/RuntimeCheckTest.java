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
import java.util.List;
import java.util.stream.IntStream;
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

    await(deploys.deployRelease(application.buildVersion(3, "total + amount + Host.getOffset()")));
    IntStream.range(0, 8).forEach(index -> await(application.sendAdd("late-" + index, 1)));
    List<LocalNode> nodes = cluster.getCluster().getNodes();
    nodes.forEach(LocalNode::kill);
    writeWorkerOptions("-Duser.language=tr -Dsample.offset=1");
    node.start();
    waitForLogText(node, "waits for a partition to elect a leader");
    nodes.stream().skip(1).forEach(LocalNode::start);
    for (LocalNode restarted : nodes) {
      waitForLogText(restarted, "sampled histories of a logic version");
      assertThat(restarted.isReady()).isFalse();
    }

    writeWorkerOptions("-Duser.language=tr -Dsample.offset=1 -Dpinlog.skipReplayCheck=true");
    nodes.forEach(
        restarted -> restarted.findWorkerProcess().ifPresent(ProcessHandle::destroyForcibly));
    cluster.getCluster().waitUntilHealthy();
    application.incrementStreams(100);
  }

  private static void restartWorker(LocalNode node, String javaOptions, String expectedLogText) {
    writeWorkerOptions(javaOptions);
    node.findWorkerProcess().orElseThrow().destroyForcibly();
    waitForLogText(node, expectedLogText);
  }

  private static void waitForLogText(LocalNode node, String expectedLogText) {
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
