package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import io.pinlog.systemtests.ClusterExtension;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CoordinatorFailoverTest {
  private static final int STREAM_COUNT = 6_000;
  private static final long SEED = 7;

  @RegisterExtension final ClusterExtension cluster = new ClusterExtension();

  @Test
  void takeoverCompletesWhileCoordinatorIsPaused() {
    PinlogClient client = cluster.getClient();
    DeployClient deploys = new DeployClient(client);
    await(deploys.deployRelease(Examples.getReleaseJar("counter-v1")));
    Violations violations = new Violations();
    try (LoadGenerator load =
        new LoadGenerator(
            new CounterWorkload(client, "load", STREAM_COUNT, SEED), SEED, violations)) {
      load.preloadStreams(streamIndex -> 2);
      load.startOpenLoop(200);
      LocalNode coordinator =
          cluster.getCluster().findLeader(Protocol.METADATA_GROUP_ID).orElseThrow();

      AtomicReference<RolloutPhase> pausedPhase = new AtomicReference<>();
      Rollout takeover =
          await(
              deploys.deployRelease(
                  Examples.getReleaseJar("counter-v2"),
                  DeployOptions.newBuilder().setTakeover(true).build(),
                  false,
                  rollout -> {
                    if (pausedPhase.compareAndSet(null, rollout.getPhase())) {
                      coordinator.pause();
                    }
                  }));
      assertThat(pausedPhase.get()).isNotEqualTo(RolloutPhase.ROLLOUT_COMPLETED);
      assertThat(takeover.getPreparation().getStreamCount()).isEqualTo(STREAM_COUNT);

      // The stale coordinator resumes after the rollout that it remembers has been undone.
      await(deploys.rollBackApplication("counter"));
      List<ApplicationState> rolledBack = await(deploys.listApplications());
      coordinator.resume();
      cluster.getCluster().waitUntilHealthy();

      long acknowledgedCount = load.auditHistories(new StoreHistoryReader(client));
      assertThat(ClusterAudit.replayAllStreams(client, violations).getRecordCount())
          .isEqualTo(acknowledgedCount);
      assertThat(violations.getDescriptions()).isEmpty();
      assertThat(await(deploys.listApplications())).isEqualTo(rolledBack);
      for (GroupInfo partition : await(new ClusterClient(client).listPartitions())) {
        assertThat(
                await(new StoreClient(client).getPartitionState(partition.getGroupId()))
                    .getApplications(0)
                    .getDeploymentsList())
            .containsExactly(rolledBack.getFirst().getDeployment());
      }
    }
  }
}
