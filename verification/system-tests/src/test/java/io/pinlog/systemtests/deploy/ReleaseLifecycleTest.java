package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.ORIGINAL;
import static io.pinlog.systemtests.deploy.SampleApplication.REFACTORED;
import static io.pinlog.systemtests.deploy.SampleApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.RetirementOptions;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReleaseLifecycleTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());

  @Test
  void releaseRetiresOnlyWhenNoHistoryNeedsIt() {
    SampleApplication application = new SampleApplication(CLUSTER, "retired").deployOriginal();
    ByteString first = application.readState().getDeployment().getCurrentRelease();
    application.incrementStreams(2);
    assertRetirementRefused(application, first, "it is the current release");

    await(deploys.deployRelease(application.buildVersion(2, ORIGINAL)));
    assertRetirementRefused(application, first, "2 open, 0 closed and 0 migrated");
    await(application.migrateStreams(1, 2));
    assertRetirementRefused(application, first, "0 open, 0 closed and 2 migrated");
    await(deploys.deployTakeover(application.buildRelease(REFACTORED)));
    assertRetirementRefused(application, first, "not finalized");
    await(deploys.finalizeTakeover("retired"));

    String prefix = Hashes.formatHex(first).substring(0, 12);
    assertThat(
            CLUSTER.runCommand("release", "retire", prefix, "--dry-run").requireSuccess().output())
        .contains("Would retire");
    assertThat(application.readState().getRollbackReleasesList()).containsExactly(first);
    CLUSTER.runCommand("release", "retire", prefix).requireSuccess();

    assertThat(Deployments.getRetainedReleases(application.readState())).doesNotContain(first);
    assertThat(CLUSTER.runCommand("rollback", "retired", "--to", "2").errorOutput())
        .contains("needs a retired release");
    assertThat(CLUSTER.runCommand("replay", "--type", "retired").requireSuccess().output())
        .contains("2 streams with 4 records: 0 mismatches");
  }

  @Test
  void fencedVersionRefusesMigrationsAndRollbackCancelsItsRetirement() {
    SampleApplication application = new SampleApplication(CLUSTER, "fenced").deployOriginal();
    application.incrementStreams(3);
    await(deploys.deployRelease(application.buildVersion(2, ORIGINAL)));
    ByteString second = application.readState().getDeployment().getCurrentRelease();
    Path third = application.buildVersion(3, ORIGINAL);
    await(deploys.deployRelease(third));

    runRetirementStep(second, RetirementStep.RETIREMENT_FENCE);
    assertThat(await(application.migrateStreams(1, 2)).getFailureCount()).isEqualTo(3);
    await(deploys.rollBackApplication("fenced"));
    assertThatThrownBy(() -> runRetirementStep(second, RetirementStep.RETIREMENT_REMOVE))
        .hasMessageContaining("it is the current release");
    await(deploys.deployRelease(third));
    assertThatThrownBy(() -> runRetirementStep(second, RetirementStep.RETIREMENT_REMOVE))
        .hasMessageContaining("another rollout");

    await(deploys.retireRelease("fenced", second, false));
    assertThat(application.readState().getDeployment().getStreamTypes(0).getVersionsList())
        .map(VersionAssignment::getLogicVersion)
        .containsExactly(1, 3);
    assertThatThrownBy(() -> await(deploys.rollBackApplication("fenced")))
        .hasMessageContaining("needs a retired release");
    assertThat(await(application.sendAdd("0", 1)).getLogicVersion()).isEqualTo(1);
  }

  @Test
  void coordinatorReplicatesAJarThatWasUploadedToOneNode() throws IOException {
    Path jar = new SampleApplication(CLUSTER, "uploaded").buildRelease(ORIGINAL);
    ByteString release =
        await(new ReleaseClient(CLUSTER.getClient()).uploadRelease(Files.readAllBytes(jar)));
    String fileName = "releases/" + Hashes.formatHex(release) + ".jar";
    SampleApplication application = new SampleApplication(CLUSTER, "uploaded");
    // The JAR is outdated and changes nothing, so no partition fetches it for a handoff.
    await(deploys.deployRelease(application.buildRelease(ORIGINAL, ORIGINAL)));

    await(
        deploys.runRollout(
            RolloutRequest.newBuilder()
                .setApplication("uploaded")
                .setRequestId("1")
                .setDeploy(DeployOptions.newBuilder().setRelease(release))
                .build(),
            _ -> {}));

    assertThat(
            Polling.waitUntil(
                () ->
                    CLUSTER.getCluster().getNodes().stream()
                        .allMatch(node -> Files.exists(node.getDataDirectory().resolve(fileName))),
                TIMEOUT))
        .isTrue();
  }

  @Test
  void finalizationSkipsOnlyClosedStreamsThatNeitherReleaseReplays() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "broken");
    await(
        deploys.deployRelease(
            application.buildRelease("total + amount + (Host.isFlagSet() ? 1 : 0)")));
    await(application.sendAdd("healthy", 13));
    application.setFlag(true);
    await(application.sendAdd("unreplayable", 1));
    application.setFlag(false);
    assertThatThrownBy(() -> await(deploys.deployTakeover(application.buildRelease(ORIGINAL))))
        .hasMessageContainingAll("broken/unreplayable", "cancel it");
    for (String key : List.of("healthy", "unreplayable")) {
      await(
          new WorkflowClient(CLUSTER.getClient())
              .cancelWorkflow("broken/" + key, "cancel", "test"));
    }

    await(deploys.deployTakeover(application.buildRelease("total + amount % 13")));
    assertThatThrownBy(() -> await(deploys.finalizeTakeover("broken", true, _ -> {})))
        .hasMessageContaining("broken/healthy");
    await(deploys.rollBackApplication("broken"));

    await(deploys.deployTakeover(application.buildRelease(ORIGINAL)));
    assertThatThrownBy(() -> await(deploys.finalizeTakeover("broken")))
        .hasMessageContainingAll("broken/unreplayable", "--skip-unreplayable");
    assertThat(
            CLUSTER
                .runCommand("finalize", "broken", "--skip-unreplayable")
                .requireSuccess()
                .output())
        .contains("Verified 1 stream ", "Skipped 1 stream", "broken/unreplayable");
  }

  @Test
  void finalizationSkipsTheUnreplayableRecordsThatAResetDiscarded() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "repaired");
    await(
        deploys.deployRelease(
            application.buildRelease("total + amount + (Host.isFlagSet() ? 1 : 0)")));
    await(application.sendAdd("reset", 13));
    application.setFlag(true);
    await(application.sendAdd("reset", 1));
    application.setFlag(false);
    CLUSTER.runCommand("workflow", "reset", "repaired/reset", "--to", "0").requireSuccess();
    await(deploys.deployTakeover(application.buildRelease(ORIGINAL)));

    assertThatThrownBy(() -> await(deploys.finalizeTakeover("repaired")))
        .hasMessageContainingAll("repaired/reset", "--skip-unreplayable");
    assertThat(
            CLUSTER
                .runCommand("finalize", "repaired", "--skip-unreplayable")
                .requireSuccess()
                .output())
        .contains("Skipped 1 ", "repaired/reset");
    assertThat(await(application.sendAdd("reset", 1)).getPosition()).isEqualTo(3);
  }

  @Test
  void finalizationVerifiesTheRecordsAfterAReset() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "resumed");
    await(
        deploys.deployRelease(
            application.buildRelease("total + amount + (Host.isFlagSet() ? 1 : 0)")));
    await(application.sendAdd("reset", 1));
    application.setFlag(true);
    await(application.sendAdd("reset", 1));
    application.setFlag(false);
    CLUSTER.runCommand("workflow", "reset", "resumed/reset", "--to", "0").requireSuccess();
    await(application.sendAdd("reset", 13));
    await(
        deploys.deployRelease(
            application.buildRelease("total + amount % 13"),
            DeployOptions.newBuilder().setTakeover(true).setSkipPreparation(true).build(),
            false,
            _ -> {}));

    assertThatThrownBy(() -> await(deploys.finalizeTakeover("resumed", true, _ -> {})))
        .hasMessageContaining("resumed/reset at position 3");
  }

  @Test
  void pruningKeepsTheSnapshotsOfServingShadowAndPreviousReleases() {
    SampleApplication application = new SampleApplication(CLUSTER, "pruned").deployOriginal();
    application.createHistoriesWithSnapshots(20);
    await(deploys.deployTakeover(application.buildRelease(REFACTORED)));
    ByteString previous = application.readState().getDeployment().getCurrentRelease();
    await(deploys.deployTakeover(application.buildRelease("Math.addExact(total, amount)")));

    await(deploys.collectSnapshots());
    assertThat(countSnapshots(previous)).isEqualTo(20);

    await(deploys.finalizeTakeover("pruned"));
    await(deploys.collectSnapshots());
    assertThat(countSnapshots(previous)).isEqualTo(20);

    await(deploys.retireRelease("pruned", previous, false));
    assertThat(CLUSTER.runCommand("release", "prune").requireSuccess().output())
        .contains("Deleted 20 ");
    assertThat(countSnapshots(previous)).isZero();
    assertThat(countSnapshots(application.readState().getDeployment().getCurrentRelease()))
        .isEqualTo(20);
  }

  private static long countSnapshots(ByteString release) {
    StoreClient store = new StoreClient(CLUSTER.getClient());
    return IntStream.range(0, 20)
        .mapToObj(
            index ->
                LoadStreamRequest.newBuilder()
                    .setStreamId("pruned/" + index)
                    .setRelease(release)
                    .build())
        .filter(request -> await(store.loadStream(request)).hasSnapshot())
        .count();
  }

  private void assertRetirementRefused(
      SampleApplication application, ByteString release, String reason) {
    ApplicationState original = application.readState();
    assertThatThrownBy(() -> await(deploys.retireRelease(application.name, release, false)))
        .hasMessageContaining(reason);
    assertThat(application.readState()).isEqualTo(original);
  }

  private void runRetirementStep(ByteString release, RetirementStep step) {
    await(
        deploys.runRollout(
            RolloutRequest.newBuilder()
                .setApplication("fenced")
                .setRequestId(UUID.randomUUID().toString())
                .setRetirement(RetirementOptions.newBuilder().setRelease(release).setStep(step))
                .build(),
            _ -> {}));
  }
}
