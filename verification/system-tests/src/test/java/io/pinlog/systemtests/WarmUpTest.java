package io.pinlog.systemtests;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.JvmOptions;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension
  final ClusterExtension extension =
      new ClusterExtension(
          options -> options.addJavaOptions("-D" + JvmOptions.WARM_UP_SECONDS_PROPERTY + "=5"));

  @Test
  void nodeThatRestartsUnderLoadLeadsOnlyAfterAWarmUpThatLeavesNoTrace() throws IOException {
    PinlogClient client = extension.getClient();
    LocalNode node = extension.getCluster().getNode(0);
    assertThat(node.getLogFile()).as("log of an idle start").content().doesNotContain("Warming up");
    await(new DeployClient(client).deployRelease(Examples.getReleaseJar("counter-v1")));
    Violations violations = new Violations();
    try (LoadGenerator load =
        new LoadGenerator(new CounterWorkload(client, "warm", 100, 1), 1, violations)) {
      load.startOpenLoop(300);
      node.stop();
      Files.delete(node.getLogFile());
      node.start();
      assertThat(waitUntil(() -> node.readLogTail(100).contains("Warming up"), TIMEOUT)).isTrue();
      assertThat(node.isReady()).isFalse();
      extension.getCluster().waitUntilHealthy();
      assertThat(waitUntil(() -> node.readLogTail(100).contains("Acquired"), TIMEOUT))
          .as("a standby keeps up, so that a busy partition returns")
          .isTrue();
      load.auditHistories(new StoreHistoryReader(client));
    }

    assertThat(violations.getDescriptions()).isEmpty();
    String log = Files.readString(node.getLogFile());
    assertThat(log).containsPattern("The warm-up finished after [1-9]");
    assertThat(log.substring(0, log.indexOf("The warm-up finished"))).doesNotContain("Acquired");
    assertThat(log).doesNotContain("scratch");
    assertThat(node.getDataDirectory().resolve("warm-up")).doesNotExist();
    assertThat(await(new DeployClient(client).listApplications())).hasSize(1);
  }
}
