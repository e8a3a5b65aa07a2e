package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.HoldRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.client.ClusterClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testsupport.faults.NextBuild;
import io.pinlog.testsupport.faults.RollingUpgrade;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Both clusters start at feature level 4. */
@Timeout(600)
class StandbyUpgradeTest extends StandbyTestBase {
  private static final String LEVEL_PROBLEM = "primary's feature level 5, found level 4";

  private static Path previousBuild;

  StandbyUpgradeTest() {
    super(options -> options.setNodeCount(1).setPartitionCount(1).setBuildDirectory(previousBuild));
  }

  @BeforeAll
  static void compilePreviousBuild(@TempDir Path directory) throws IOException {
    previousBuild = NextBuild.compilePreviousLevelBuild(directory, FeatureLevels.FOURTH_LEVEL);
  }

  @Test
  void standbyBelowTheLevelOfItsPrimaryIsPromotableOnlyAfterItsFinalization() {
    try (CliProcess _ = startShipper()) {
      startFollowing();
      openHoldWithoutClientLevel();
      upgradeCluster(primary);
      assertThatThrownBy(this::openHoldWithoutClientLevel).hasMessageContaining("release 0.5.0");

      waitUntil(
          () ->
              listReplicas(standby)
                  .anyMatch(replica -> replica.getStandby().getProblem().contains(LEVEL_PROBLEM)));
      assertFailure(standby.runCommand("cluster", "promote", "--dry-run"), LEVEL_PROBLEM);
      assertFailure(standby.runCommand("cluster", "promote"), LEVEL_PROBLEM);

      upgradeCluster(standby);
      standby.runCommand("cluster", "promote", "--dry-run").requireSuccess();
      CliProcess.Result promotion =
          standby.runCommand("cluster", "promote", "--wait=120", "--json").requireSuccess();
      assertThat(promotion.parseJson().get("complete").asBoolean()).isTrue();
    }
  }

  private static void upgradeCluster(ClusterExtension cluster) {
    RollingUpgrade.restartNodes(cluster.getCluster().getNodes(), /* buildDirectory= */ null);
    cluster.runCommand("cluster", "finalize-upgrade").requireSuccess();
  }

  /** Sends the request with which a shipper of release 0.4.0 starts each cut. */
  private void openHoldWithoutClientLevel() {
    GroupInfo partition = await(new ClusterClient(primary.getClient()).listPartitions()).getFirst();
    Request request =
        Request.newBuilder()
            .setGroupId(partition.getGroupId())
            .setPartitionSlots(partition.getSlots())
            .setBackupRequest(
                BackupRequest.newBuilder().setHold(HoldRequest.newBuilder().setHoldId(1)))
            .build();
    await(primary.getClient().execute(request));
  }
}
