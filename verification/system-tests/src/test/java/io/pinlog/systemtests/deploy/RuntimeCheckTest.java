package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.ORIGINAL;
import static io.pinlog.systemtests.deploy.SampleApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.NodeHttp;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  /** Neither release has decisions, so no digest shows the differences. */
  @Test
  void anotherNodeReportsAStateThatItCannotReproduceAndARestartOfAllWorkersIsChecked() {
    SampleApplication random = new SampleApplication(cluster, "random");
    SampleApplication sample = new SampleApplication(cluster, "sample");
    DeployClient deploys = new DeployClient(cluster.getClient());
    await(deploys.deployRelease(random.buildReleaseWithoutDecisions("Host.getProcessId()")));
    await(
        deploys.deployRelease(
            sample.buildReleaseWithoutDecisions("total + amount + Host.getOffset()")));
    await(sample.sendAdd("a", 1));
    await(random.sendAdd("a", 1));

    waitUntil(() -> hasMetric("pinlog_replay_mismatches\\{application=\"random\"} 1.*"));
    waitUntil(() -> hasMetric("pinlog_background_replay_records_total [1-9].*"));
    assertThat(cluster.runCommand("release", "list").requireSuccess().output())
        .contains("version 1 of random is not deterministic")
        .doesNotContain("of sample is not");
    assertThat(listNodes())
        .anyMatch(
            node ->
                node.readLogTail(1000)
                    .contains("Stream random/a at position 0: expected the state"));
    assertThat(await(random.sendAdd("a", 1)).getPosition()).isEqualTo(1);

    // A history that no runtime replays does not keep a new runtime out.
    restartWorkers("-Duser.language=az", "replayed a sample of");
    cluster.getCluster().waitUntilHealthy();

    restartWorkers("-Duser.language=tr -Dsample.offset=1", "This worker takes no ownership");
    assertThat(listNodes()).noneMatch(LocalNode::isReady);

    Matcher override =
        Pattern.compile("-Dpinlog.acceptRuntime=\\w+")
            .matcher(listNodes().getFirst().readLogTail(1000));
    assertThat(override.find()).isTrue();
    restartWorkers("-Duser.language=tr -Dsample.offset=1 " + override.group(), "");
    assertThat(await(sample.sendAdd("b", 1)).getPosition()).isZero();
  }

  private List<LocalNode> listNodes() {
    return cluster.getCluster().getNodes();
  }

  private boolean hasMetric(String pattern) {
    return listNodes().stream()
        .flatMap(RuntimeCheckTest::fetchMetrics)
        .anyMatch(line -> line.matches(pattern));
  }

  private static Stream<String> fetchMetrics(LocalNode node) {
    try {
      return NodeHttp.fetchText(node.getAddress(), "/metrics").lines();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restartWorkers(String javaOptions, String expectedLogText) {
    writeWorkerOptions(javaOptions);
    listNodes().forEach(node -> node.findWorkerProcess().orElseThrow().destroyForcibly());
    waitUntil(
        () ->
            listNodes().stream()
                .allMatch(node -> node.readLogTail(1000).contains(expectedLogText)));
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(condition, TIMEOUT)).isTrue();
  }

  private static void restartWorker(LocalNode node, String javaOptions, String expectedLogText) {
    writeWorkerOptions(javaOptions);
    node.findWorkerProcess().orElseThrow().destroyForcibly();
    waitUntil(() -> node.readLogTail(1000).contains(expectedLogText));
  }

  private static Path writeWorkerOptions(String javaOptions) {
    try {
      return Files.writeString(directory.resolve("worker.options"), javaOptions);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
