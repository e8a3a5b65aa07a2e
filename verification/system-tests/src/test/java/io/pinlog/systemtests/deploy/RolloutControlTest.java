package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.ORIGINAL;
import static io.pinlog.systemtests.deploy.SampleApplication.REFACTORED;
import static io.pinlog.systemtests.deploy.SampleApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.Rollout;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.VersionCounts;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.cluster.Processes;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RolloutControlTest {
  /** These tests block workflow logic on purpose. */
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.addNodeArguments("--step-timeout-ms", "600000"));

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());

  @Test
  void rampStartsItsShareOfSlotsOnTheNewVersionUntilItIsCompletedOrRolledBack() {
    SampleApplication application = new SampleApplication(CLUSTER, "ramp").deployOriginal();
    Path second = application.buildVersion(2, "total + 2 * amount");

    CLUSTER.runCommand("deploy", second.toString(), "--ramp", "25").requireSuccess();
    assertStartVersions(application, "ramping-", Slots.COUNT / 4);
    await(deploys.deployRelease(second));
    assertStartVersions(application, "complete-", Slots.COUNT);
    await(deploys.rollBackApplication("ramp"));
    assertStartVersions(application, "ramping-again-", Slots.COUNT / 4);
    assertThat(CLUSTER.runCommand("rollback", "ramp").errorOutput()).contains("pass --undo 2");
    assertThat(
            CLUSTER
                .runCommand("deploy", second.toString(), "--expected-generation", "3")
                .errorOutput())
        .contains("expected generation 3, found 4");
    CLUSTER
        .runCommand("rollback", "ramp", "--undo", "2", "--expected-generation", "4")
        .requireSuccess();
    assertStartVersions(application, "withdrawn-", 0);
    assertStartVersions(application, "ramping-", Slots.COUNT / 4);
  }

  @Test
  void failOnWarningRefusesAPlanWithAWarning() {
    SampleApplication application = new SampleApplication(CLUSTER, "warned");
    String jar = application.buildReleaseWithSignal("missing/1").toString();

    assertThat(CLUSTER.runCommand("deploy", jar, "--fail-on-warning").errorOutput())
        .contains("RELEASE_REFUSED", "no application has that stream type");
    assertThat(
            CLUSTER.runCommand("deploy", jar, "--expected-generation=0").requireSuccess().output())
        .contains("generation 1", "Warning");
  }

  @Test
  void rollbackToAGenerationUndoesSeveralDeploysAndCanMoveForwardAgain() {
    SampleApplication application = new SampleApplication(CLUSTER, "target").deployOriginal();
    application.incrementStreams(10);
    ByteString firstRelease = application.readState().getDeployment().getCurrentRelease();
    await(deploys.deployTakeover(application.buildRelease(REFACTORED)));
    await(deploys.finalizeTakeover("target"));
    await(deploys.deployRelease(application.buildVersion(2, ORIGINAL)));

    assertThat(CLUSTER.runCommand("rollback", "target", "--to", "1").errorOutput())
        .contains("Pass --keep");
    assertThat(
            CLUSTER
                .runCommand("rollback", "target", "--to", "1", "--keep")
                .requireSuccess()
                .output())
        .contains("generation 5", "After the handoff, replayed 10 streams");
    await(application.sendAdd("0", 1));
    assertThat(
            await(new StoreClient(CLUSTER.getClient()).readStream("target/0", 1))
                .getRecords(0)
                .getRelease())
        .isEqualTo(firstRelease);
    assertThat(await(application.sendAdd("new", 1)).getLogicVersion()).isEqualTo(1);

    assertThat(CLUSTER.runCommand("rollback", "target", "--to", "9").errorOutput())
        .contains("from 1 to 5, found 9");
    CLUSTER.runCommand("rollback", "target", "--to", "4").requireSuccess();
    assertThat(await(application.sendAdd("newer", 1)).getLogicVersion()).isEqualTo(2);
    assertThat(application.readTotal("0")).isEqualTo(2);
  }

  @Test
  void preparationBlocksNeitherStepsNorOtherApplicationsAndRollbackAbortsIt() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "preparing").deployOriginal();
    application.incrementStreams(1);
    ApplicationState original = application.readState();
    Path blocking = application.buildRelease("total + amount + Host.awaitFlag()");
    CompletableFuture<Rollout> takeover = deploys.deployTakeover(blocking);
    application.waitUntilLogicIsBlocked();

    application.incrementStreams(1);
    List<Path> otherReleases = new ArrayList<>();
    for (String name : List.of("other-1", "other-2", "other-3")) {
      SampleApplication other = new SampleApplication(CLUSTER, name).deployOriginal();
      other.incrementStreams(20);
      otherReleases.add(other.buildRelease(REFACTORED));
    }
    assertThat(otherReleases.stream().map(deploys::deployTakeover).toList())
        .map(rollout -> await(rollout).getPreparation().getStreamCount())
        .containsOnly(20L);
    assertThatThrownBy(() -> await(deploys.deployRelease(application.buildVersion(2, ORIGINAL))))
        .hasMessageContaining("is rolling out generation 2");

    assertThat(await(deploys.rollBackApplication("preparing")).getUnchanged()).isTrue();
    assertThatThrownBy(() -> await(takeover)).hasMessageContaining("aborted by a rollback");
    assertThat(application.readState())
        .isEqualTo(original.toBuilder().setAbortGeneration(1).build());

    application.setFlag(true);
    assertThat(await(deploys.deployTakeover(blocking)).getGeneration()).isEqualTo(2);
    assertThat(application.readTotal("0")).isEqualTo(2);
  }

  @Test
  void migrationCountsEveryStreamOnceAfterAllWorkersCrash() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "migration").deployOriginal();
    application.incrementStreams(200);
    // The last stream of its partition blocks the checkpoint, but none of the other migrations.
    String lastKey =
        IntStream.range(0, 200)
            .mapToObj(String::valueOf)
            .max(Comparator.comparingInt(key -> Slots.computeSlot("migration/" + key)))
            .orElseThrow();
    await(application.sendAdd(lastKey, 1));
    await(
        deploys.deployRelease(
            application.buildVersion(2, "total + amount + (total == 2 ? Host.awaitFlag() : 0)")));
    CompletableFuture<JobProgress> migration = application.migrateStreams(1, 2);
    assertThat(
            Polling.waitUntil(
                () ->
                    await(VersionCounts.fetchCounts(CLUSTER.getClient()))
                            .getCount("migration", 2)
                            .getOpenCount()
                        == 199,
                TIMEOUT))
        .isTrue();

    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      ProcessHandle worker = node.findWorkerProcess().orElseThrow();
      worker.destroyForcibly();
      Processes.awaitExit(worker, TIMEOUT);
    }
    application.setFlag(true);

    assertThat(await(migration).getFailuresList()).isEmpty();
    assertThat(await(migration).getStreamCount()).isEqualTo(200);
    assertThat(await(application.migrateStreams(1, 2)).getStreamCount()).isZero();
    CLUSTER.getCluster().waitUntilHealthy();
  }

  @Test
  void runningTakeoverReportsAllItsStreamsAndItsProgress() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "progress").deployOriginal();
    application.incrementStreams(200);
    // This history fills a batch by itself, which blocks its page but no other stream.
    IntStream.range(0, 401)
        .mapToObj(_ -> application.sendAdd("blocking", 13))
        .toList()
        .forEach(Futures::await);

    CompletableFuture<Rollout> takeover =
        deploys.deployTakeover(
            application.buildRelease("total + amount + (amount == 13 ? Host.awaitFlag() : 0)"));

    assertThat(
            Polling.waitUntil(
                () -> {
                  Rollout rollout = application.readState().getRollout();
                  return rollout.getPreparation().getScannedCount() == 200
                      && rollout.getPreparation().getEstimatedScanCount() == 201
                      && rollout.getChanges(0).getOpenStreamCount() == 201;
                },
                TIMEOUT))
        .isTrue();
    application.setFlag(true);
    assertThat(await(takeover).getPreparation().getStreamCount()).isEqualTo(201);
  }

  private static void assertStartVersions(
      SampleApplication application, String keyPrefix, int rampedSlotCount) {
    for (int index = 0; index < 30; index++) {
      String key = keyPrefix + index;
      assertThat(await(application.sendAdd(key, 1)).getLogicVersion())
          .isEqualTo(Slots.computeSlot("ramp/" + key) < rampedSlotCount ? 2 : 1);
    }
  }
}
