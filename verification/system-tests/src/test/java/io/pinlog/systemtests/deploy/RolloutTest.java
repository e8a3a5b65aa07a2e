package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.ORIGINAL;
import static io.pinlog.systemtests.deploy.SampleApplication.REFACTORED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.VersionCounts;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RolloutTest {

  private static final String DIVERGES_ON_13 = "total + (amount == 13 ? 0 : amount)";

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());

  @Test
  void refusedAndDryRunDeploysChangeNothing() {
    SampleApplication application = deployApplication("refusals");
    application.incrementStreams(50);
    await(application.sendAdd("7", 13));
    Path refactored = application.buildRelease(REFACTORED, ORIGINAL);
    Path divergent = application.buildRelease(DIVERGES_ON_13);
    ApplicationState original = application.readState();

    assertThatThrownBy(() -> await(deploys.deployRelease(refactored)))
        .hasMessageContaining("--takeover");
    assertThatThrownBy(
            () ->
                await(
                    deploys.deployRelease(application.buildRelease(ORIGINAL, "System.nanoTime()"))))
        .hasMessageContainingAll("System.nanoTime", "at Version2.applyEvent");
    assertThat(
            CLUSTER
                .runCommand("deploy", refactored.toString(), "--takeover", "--dry-run")
                .requireSuccess()
                .output())
        .contains("would move to generation 2", "50 streams with 51 records");
    assertThat(application.readState()).isEqualTo(original);

    await(deploys.deployTakeover(refactored));
    assertThat(await(application.sendAdd("new", 1)).getLogicVersion()).isEqualTo(2);
    ApplicationState takenOver = application.readState();
    assertThat(await(deploys.deployTakeover(refactored)).getUnchanged()).isTrue();
    assertThatThrownBy(() -> await(deploys.deployTakeover(divergent)))
        .hasMessageContainingAll(
            "refusals/7 at position 1", "{\"value\":14}", "{\"value\":1}", "a new logic version");
    CliProcess.Result replay =
        CLUSTER.runCommand("replay", "--jar", divergent.toString(), "--json");
    assertThat(replay.exitCode()).isNotZero();
    assertThat(replay.output())
        .hasLineCount(1)
        .startsWith("{\"streamCount\":50,\"recordCount\":49,\"mismatchCount\":1,");
    assertThat(application.readState()).isEqualTo(takenOver);

    Rollout rollback = await(deploys.rollBackApplication(application.name));
    assertThat(rollback.hasPreparation()).isFalse();
    assertThat(rollback.getChangesList())
        .extracting(VersionChange::getKind, VersionChange::getOpenStreamCount)
        .containsExactly(
            tuple(VersionChangeKind.VERSION_REVERTED, 50L),
            tuple(VersionChangeKind.VERSION_WITHDRAWN, 1L));
    assertThat(await(application.sendAdd("new", 1)).getLogicVersion()).isEqualTo(2);
    assertThat(await(application.sendAdd("newer", 1)).getLogicVersion()).isEqualTo(1);
  }

  @Test
  void shadowMismatchRevertsTakeover() {
    SampleApplication application = deployApplication("shadow");
    application.incrementStreams(5);
    Deployment original = application.readState().getDeployment();
    await(deploys.deployTakeover(application.buildRelease(DIVERGES_ON_13)));

    assertThatThrownBy(() -> await(application.sendAdd("0", 13)))
        .isInstanceOf(PinlogException.class);

    assertThat(
            Polling.waitUntil(
                () ->
                    application.readState().getInstalledGeneration() == 3
                        && !application.isParked("0"),
                SampleApplication.TIMEOUT))
        .isTrue();
    assertThat(application.readState().getDeployment())
        .isEqualTo(createRevertedDeployment(original, 3));
    assertThat(await(application.sendAdd("0", 13)).getPosition()).isEqualTo(1);
    assertThat(
            await(new WorkflowClient(CLUSTER.getClient()).getWorkflow("shadow/0"))
                .getState()
                .toStringUtf8())
        .isEqualTo("{\"value\":14}");
  }

  @Test
  void finalizationVerifiesClosedHistories() {
    SampleApplication application = deployApplication("closed");
    await(application.sendAdd("cancelled", 13));
    await(
        new WorkflowClient(CLUSTER.getClient())
            .cancelWorkflow("closed/cancelled", "cancel", "test"));
    await(deploys.deployTakeover(application.buildRelease(DIVERGES_ON_13)));
    assertThatThrownBy(() -> await(deploys.finalizeTakeover(application.name)))
        .hasMessageContainingAll("cannot be finalized", "closed/cancelled");
    await(deploys.rollBackApplication(application.name));

    await(deploys.deployTakeover(application.buildRelease(REFACTORED)));
    application.incrementStreams(3);
    assertThat(CLUSTER.runCommand("finalize", application.name).requireSuccess().output())
        .contains("Verified 4 streams");
    assertThat(await(deploys.rollBackApplication(application.name)).getParking().getStreamCount())
        .isEqualTo(3);
  }

  @Test
  void parkedStreamsResumeWhenTheirVersionReturns() {
    SampleApplication application = deployApplication("parking");
    await(application.sendAdd("old", 1));
    Path second = application.buildRelease(ORIGINAL, "total + 2 * amount");
    await(deploys.deployRelease(second));
    await(application.sendAdd("new", 1));

    CLUSTER.runCommand("rollback", application.name, "--park").requireSuccess();
    assertThat(
            await(VersionCounts.fetchCounts(CLUSTER.getClient()))
                .getCount("parking", 2)
                .getParkedCount())
        .isEqualTo(1);
    assertThatThrownBy(() -> await(application.sendAdd("new", 1)))
        .hasMessageContaining("rollback --park");
    assertThat(await(application.sendAdd("old", 1)).getPosition()).isEqualTo(1);

    await(deploys.deployRelease(second));
    assertThat(Polling.waitUntil(() -> !application.isParked("new"), SampleApplication.TIMEOUT))
        .isTrue();
    assertThat(await(application.sendAdd("new", 1)).getPosition()).isEqualTo(1);
  }

  @Test
  void concurrentCopiesOfRequestRollBackOnce() {
    SampleApplication application = deployApplication("repeated");
    await(deploys.deployRelease(application.buildRelease(ORIGINAL, ORIGINAL)));
    await(deploys.deployRelease(application.buildRelease(ORIGINAL, ORIGINAL, ORIGINAL)));
    RolloutRequest request =
        RolloutRequest.newBuilder()
            .setApplication(application.name)
            .setRequestId("rollback-1")
            .setRollback(RollbackOptions.getDefaultInstance())
            .build();

    IntStream.range(0, 4)
        .mapToObj(index -> deploys.runRollout(request, rollout -> {}))
        .toList()
        .forEach(Futures::await);

    assertThat(await(deploys.runRollout(request, rollout -> {})).getGeneration()).isEqualTo(4);
    assertThat(await(application.sendAdd("new", 1)).getLogicVersion()).isEqualTo(2);
  }

  @Test
  void takeoverDoesNotReuseTheReplayOfADryRunWithItsRequestId() {
    SampleApplication application = deployApplication("rehearsed");
    RolloutRequest.Builder request =
        RolloutRequest.newBuilder().setApplication(application.name).setRequestId("build-7");
    request
        .getDeployBuilder()
        .setTakeover(true)
        .setRelease(
            await(deploys.uploadRelease(application.buildRelease(DIVERGES_ON_13))).getRelease());
    await(deploys.runRollout(request.clone().setDryRun(true).build(), _ -> {}));
    await(application.sendAdd("7", 13));

    assertThatThrownBy(() -> await(deploys.runRollout(request.build(), _ -> {})))
        .hasMessageContainingAll("The takeover is refused", "rehearsed/7");
  }

  @Test
  void migratedHistoriesReplayAndFinalize() {
    SampleApplication counter = new SampleApplication(CLUSTER, "counter");
    await(deploys.deployRelease(Examples.getReleaseJar("counter-v1")));
    counter.incrementStreams(40);
    await(deploys.deployTakeover(Examples.getReleaseJar("counter-v2")));
    for (String command :
        List.of(
            "migrate counter --from 1 --to 2 --prefix=",
            "cancel --type counter --reason test --prefix=",
            "cancel --type counter --reason test --logic-version=,")) {
      assertThatThrownBy(
              () -> CLUSTER.runCommand(("workflow " + command).split(" ", -1)).requireSuccess())
          .hasMessageContaining("expected a value");
    }
    MigrationJob dryRun =
        MigrationJob.newBuilder()
            .setStreamType("counter")
            .setMinSourceVersion(1)
            .setMaxSourceVersion(1)
            .setTargetVersion(2)
            .setDryRun(true)
            .build();
    assertThat(await(deploys.migrateStreams(dryRun, progress -> {})).getStreamCount())
        .isEqualTo(40);

    assertThat(
            CLUSTER
                .runCommand("workflow", "migrate", "counter", "--from", "1..1", "--to", "2")
                .requireSuccess()
                .output())
        .contains("Migrated 40 ");

    assertThat(await(counter.sendAdd("0", 1)).getLogicVersion()).isEqualTo(2);
    assertThat(await(deploys.finalizeTakeover("counter")).getVerification().getStreamCount())
        .isEqualTo(40);
    assertThat(CLUSTER.runCommand("replay", "--type", "counter").requireSuccess().output())
        .contains("40 streams with 81 records: 0 mismatches");
  }

  @Test
  void patchReplacesLibraryInEveryRelease() {
    SampleApplication application = new SampleApplication(CLUSTER, "patched");
    for (int version = 1; version <= 2; version++) {
      await(deploys.deployRelease(application.buildReleaseWithLibrary(version)));
      await(application.sendAdd("version-" + version, 13));
    }
    Deployment original = application.readState().getDeployment();
    Function<String, CliProcess.Result> patchLibrary =
        expression ->
            CLUSTER.runCommand(
                "release",
                "patch",
                application.name,
                "--replace",
                "arithmetic.jar",
                "--with",
                application.buildLibrary(expression).toString());

    assertThat(patchLibrary.apply(DIVERGES_ON_13).errorOutput()).contains("DIGEST_MISMATCH");
    assertThat(patchLibrary.apply(REFACTORED).requireSuccess().output())
        .contains("generation 3", "Prepared 2 streams");

    assertThat(Deployments.getReferencedReleases(original))
        .doesNotContain(application.readState().getDeployment().getCurrentRelease());
    assertThat(await(application.sendAdd("version-1", 1)).getPosition()).isEqualTo(1);
    await(deploys.rollBackApplication(application.name));
    assertThat(application.readState().getDeployment())
        .isEqualTo(createRevertedDeployment(original, 4));

    patchLibrary.apply(REFACTORED).requireSuccess();
    assertThat(patchLibrary.apply("total - -amount").requireSuccess().output())
        .contains("generation 6", "Prepared 2 streams");
  }

  /** All that remains of a reverted takeover is that its versions' steps store their generation. */
  private static Deployment createRevertedDeployment(Deployment original, long generation) {
    Deployment.Builder reverted = original.toBuilder().setGeneration(generation);
    reverted
        .getStreamTypesBuilder(0)
        .getVersionsBuilderList()
        .forEach(assignment -> assignment.setStoresGeneration(true));
    return reverted.build();
  }

  private SampleApplication deployApplication(String name) {
    return new SampleApplication(CLUSTER, name).deployOriginal();
  }
}
