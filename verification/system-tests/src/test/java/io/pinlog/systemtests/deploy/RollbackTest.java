package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.ORIGINAL;
import static io.pinlog.systemtests.deploy.SampleApplication.REFACTORED;
import static io.pinlog.systemtests.deploy.SampleApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.WithdrawnWriter;
import io.pinlog.client.DeployClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.VersionCounts;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what rollbacks, takeovers and migrations do to streams whose releases disagree. */
class RollbackTest {
  private static final String IGNORES_13 = "total + (amount == 13 ? 0 : amount)";
  private static final String IGNORES_7 = "total + (amount == 7 ? 0 : amount)";

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());

  @Test
  void rollbackOfAFinalizedTakeoverIsNeverReverted() {
    SampleApplication application = finalizeFaultyTakeover("final");

    await(deploys.rollBackApplication("final"));

    await(application.sendAdd("0", 13));
    assertThat(application.readTotal("0")).isEqualTo(14);
    assertThat(await(deploys.finalizeTakeover("final")).getUnchanged()).isTrue();
    ByteString withdrawn = application.readState().getRollbackReleases(0);
    assertThat(
            application
                .readState()
                .getDeployment()
                .getStreamTypes(0)
                .getVersions(0)
                .getWithdrawnWritersList())
        .extracting(WithdrawnWriter::getRelease)
        .containsExactly(withdrawn);
    await(deploys.retireRelease("final", withdrawn, false));
    assertThat(Deployments.getRetainedReleases(application.readState())).doesNotContain(withdrawn);
  }

  @Test
  void divergedStreamsParkAndBlockNothingElse() {
    SampleApplication application = finalizeFaultyTakeover("diverged");
    ByteString faulty = application.readState().getDeployment().getCurrentRelease();
    await(application.sendAdd("1", 13));
    await(application.sendAdd("2", 13));
    await(new WorkflowClient(CLUSTER.getClient()).cancelWorkflow("diverged/2", "cancel", "test"));

    assertThat(CLUSTER.runCommand("rollback", "diverged").requireSuccess().output())
        .contains("Parked 1 open stream", "diverged/1");

    assertThat(
            await(VersionCounts.fetchCounts(CLUSTER.getClient()))
                .getCount("diverged", 1)
                .getParkedCount())
        .isEqualTo(1);
    assertThatThrownBy(() -> await(application.sendAdd("1", 1)))
        .hasMessageContaining("Migrate or cancel");
    assertThat(List.of("1", "2")).map(application::readTotal).containsExactly(1L, 1L);

    Rollout takeover =
        await(deploys.deployTakeover(application.buildRelease(REFACTORED, ORIGINAL)));
    assertThat(takeover.getPreparation().getStreamCount()).isEqualTo(1);
    String flag = "--accept-state-of=" + Hashes.formatHex(faulty);
    assertThat(await(application.migrateStreams(1, 2)).getFailuresList())
        .singleElement()
        .asString()
        .contains("diverged/1", "--accept-state-of");
    CLUSTER
        .runCommand("workflow", "migrate", "diverged", "--from=1", "--to=2", flag)
        .requireSuccess();
    await(application.sendAdd("1", 13));
    assertThat(application.readTotal("1")).isEqualTo(14);
    assertThat(
            await(deploys.finalizeTakeover("diverged"))
                .getVerification()
                .getDivergedStreamIdsList())
        .containsExactlyInAnyOrder("diverged/1", "diverged/2");
    assertThat(CLUSTER.runCommand("replay", "--type", "diverged").requireSuccess().output())
        .contains("0 mismatches", "Only a withdrawn release can replay 2 streams");
    assertThatThrownBy(() -> await(deploys.retireRelease("diverged", faulty, false)))
        .hasMessageContainingAll("cannot be retired", "diverged/");
  }

  @Test
  void withdrawnReleaseExcusesNoMismatchOfALaterTakeover() {
    SampleApplication application = finalizeFaultyTakeover("strict");
    await(deploys.rollBackApplication("strict"));

    assertThatThrownBy(
            () -> await(deploys.deployTakeover(application.buildRelease("total - amount"))))
        .hasMessageContainingAll("The takeover is refused", "decisions");
  }

  @Test
  void takeoverThatChangesAQueryResultMustNameTheField() {
    SampleApplication application = new SampleApplication(CLUSTER, "negated");
    await(deploys.deployRelease(application.buildReleaseWithoutDecisions(ORIGINAL)));
    application.createHistoriesWithSnapshots(1);
    Path negating = application.buildReleaseWithoutDecisions("total - amount");

    // The second attempt starts from the snapshot of the first.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> await(deploys.deployTakeover(negating)))
          .hasMessageContainingAll("negated/0", "field value (20 -> -20)", "--accept-change value");
    }

    assertThat(
            CLUSTER
                .runCommand("deploy", negating.toString(), "--takeover", "--accept-change", "value")
                .requireSuccess()
                .output())
        .contains("Query field value: changed in 1 stream");
    assertThat(readState("negated/0")).isEqualTo("{\"value\":-20}");
    await(deploys.finalizeTakeover("negated"));
    assertThat(await(deploys.rollBackApplication("negated")).getParking().getFieldChangesList())
        .map(FieldChanges::describeValues)
        .containsExactly("-20 -> 20");
    assertThat(readState("negated/0")).isEqualTo("{\"value\":20}");
  }

  @Test
  void queryResultThatDiffersAfterTheHandoffBlocksFinalizationAndRevertsTheTakeover() {
    SampleApplication application = new SampleApplication(CLUSTER, "late");
    await(deploys.deployRelease(application.buildReleaseWithoutDecisions(ORIGINAL)));
    await(deploys.deployTakeover(application.buildReleaseWithoutDecisions(IGNORES_13)));
    await(application.sendAdd("0", 13));

    assertThatThrownBy(() -> await(deploys.finalizeTakeover("late")))
        .hasMessageContainingAll("cannot be finalized", "field value (13 -> 0)");
    assertThat(application.readTotal("0")).isEqualTo(13);

    assertThat(
            Polling.waitUntil(() -> application.readState().getInstalledGeneration() == 3, TIMEOUT))
        .isTrue();
    assertThat(
            await(deploys.listGenerations("late"))
                .getLast()
                .getRequest()
                .getShadowMismatch()
                .getDescription())
        .contains("late/0", "field value");
    assertThat(application.readTotal("0")).isEqualTo(13);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hotfixDefersTheFinalizationAndClosedStreamsKeepTheirResults(boolean hasDecisions) {
    SampleApplication application = new SampleApplication(CLUSTER, "deferred-" + hasDecisions);
    Function<String, Path> builder =
        hasDecisions ? application::buildRelease : application::buildReleaseWithoutDecisions;
    String closedId = application.name + "/closed";
    await(deploys.deployRelease(builder.apply(ORIGINAL)));
    ByteString original = application.readState().getDeployment().getCurrentRelease();
    application.incrementStreams(2);
    closeStream(application, "closed", 13);
    await(deploys.deployTakeover(builder.apply(IGNORES_13)));

    Rollout hotfix = await(deploys.deployTakeover(builder.apply(IGNORES_13 + " + 0 * amount")));

    assertThat(hotfix.getVerification().getStreamCount()).as("the open streams").isEqualTo(2);
    // The second pass follows the hotfix's rollback, which leaves no shadow.
    for (int pass = 0; pass < 2; pass++) {
      await(deploys.collectSnapshots());
      assertThat(application.readTotal("closed")).isEqualTo(13);
      assertThatThrownBy(() -> await(deploys.finalizeTakeover(application.name, true, _ -> {})))
          .hasMessageContainingAll("cannot be finalized", closedId);
      ResetWorkflowRequest reset =
          ResetWorkflowRequest.newBuilder()
              .setStreamId(closedId)
              .setRequestId("reset-" + pass)
              .setUndoClose(true)
              .build();
      assertThatThrownBy(() -> await(new WorkflowClient(CLUSTER.getClient()).resetWorkflow(reset)))
          .hasMessageContaining(hasDecisions ? "decisions" : "restore different states");
      assertThatThrownBy(() -> await(deploys.retireRelease(application.name, original, false)))
          .hasMessageContaining("not finalized");
      await(
          pass == 0
              ? deploys.rollBackApplication(application.name)
              : deploys.deployTakeover(builder.apply(REFACTORED)));
    }
    // The fix agrees with the first release, so its faulty shadow must not answer or revert it.
    assertThat(application.readTotal("closed")).isEqualTo(13);
    assertThat(await(deploys.finalizeTakeover(application.name)).getVerification())
        .extracting(JobProgress::getStreamCount, JobProgress::getDivergedCount)
        .containsExactly(3L, 0L);
    await(deploys.retireRelease(application.name, original, false));
    assertThat(application.readTotal("closed")).isEqualTo(13);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deferred", "reverted", "retired"})
  void rollbackToAnUnverifiedReleaseKeepsTheResultsOfClosedStreams(String history) {
    SampleApplication application = new SampleApplication(CLUSTER, "middle-" + history);
    await(deploys.deployRelease(application.buildReleaseWithoutDecisions(ORIGINAL)));
    ByteString original = application.readState().getDeployment().getCurrentRelease();
    closeStream(application, "early", 13);
    await(deploys.deployTakeover(application.buildReleaseWithoutDecisions(IGNORES_13)));
    if (history.equals("reverted")) {
      await(deploys.rollBackApplication(application.name));
    }
    await(deploys.deployTakeover(application.buildReleaseWithoutDecisions(IGNORES_7)));
    await(deploys.finalizeTakeover(application.name));
    closeStream(application, "late", 7);
    if (history.equals("retired")) {
      await(deploys.retireRelease(application.name, original, false));
    }

    String output =
        CLUSTER.runCommand("rollback", application.name, "--to", "2").requireSuccess().output();

    assertThat(application.readTotal("early")).isEqualTo(13);
    assertThat(output).contains("never finalized");
    // Without the first release, only the withdrawn one has been verified.
    assertThat(application.readTotal("late")).isEqualTo(history.equals("retired") ? 0 : 7);
    assertThatThrownBy(() -> await(deploys.finalizeTakeover(application.name)))
        .hasMessageContainingAll("cannot be finalized", "field value");
    CLUSTER.runCommand("finalize", application.name, "--accept-change", "value").requireSuccess();
    assertThat(List.of("early", "late")).map(application::readTotal).containsExactly(0L, 7L);
  }

  @Test
  void withdrawnReleaseDoesNotOverruleARestoredOneWhoseShadowFails() {
    SampleApplication application = new SampleApplication(CLUSTER, "overruled").deployOriginal();
    await(deploys.deployTakeover(application.buildReleaseWithEvent(ORIGINAL, IGNORES_13)));
    await(deploys.deployTakeover(application.buildRelease(IGNORES_13)));
    await(deploys.finalizeTakeover("overruled"));
    closeStream(application, "0", 13);

    await(deploys.rollBackApplication("overruled"));

    assertThat(application.readTotal("0")).isEqualTo(13);
  }

  @Test
  void verifiedReleaseAnswersForAStreamThatDivergesInARollbackPastTwoTakeovers() {
    SampleApplication application = new SampleApplication(CLUSTER, "ordered");
    await(deploys.deployRelease(application.buildReleaseWithEvent(ORIGINAL, IGNORES_13)));
    await(deploys.deployTakeover(application.buildRelease(ORIGINAL)));
    await(deploys.finalizeTakeover("ordered"));
    closeStream(application, "0", 13);
    await(deploys.deployTakeover(application.buildReleaseWithEvent(IGNORES_13, ORIGINAL)));
    await(deploys.deployTakeover(application.buildRelease(REFACTORED)));

    CLUSTER.runCommand("rollback", "ordered", "--to", "1").requireSuccess();

    assertThat(application.readTotal("0")).isEqualTo(13);
  }

  @Test
  void closedStreamOfASuspendedVersionKeepsItsResult() {
    SampleApplication application = new SampleApplication(CLUSTER, "suspended").deployOriginal();
    await(deploys.deployRelease(application.buildReleaseWithoutDecisions(2, ORIGINAL)));
    closeStream(application, "0", 13);
    await(deploys.deployTakeover(application.buildReleaseWithoutDecisions(2, IGNORES_13)));

    CLUSTER.runCommand("rollback", "suspended", "--to", "1", "--park").requireSuccess();

    assertThat(application.readTotal("0")).isEqualTo(13);
  }

  @Test
  void divergedStreamDoesNotBlockTheFinalizationOfARestoredRelease() {
    SampleApplication application = new SampleApplication(CLUSTER, "restored").deployOriginal();
    await(deploys.deployTakeover(application.buildRelease(IGNORES_13)));
    await(deploys.rollBackApplication("restored"));
    closeStream(application, "0", 13);
    CLUSTER.runCommand("rollback", "restored", "--to", "2").requireSuccess();

    assertThat(
            await(deploys.finalizeTakeover("restored"))
                .getVerification()
                .getDivergedStreamIdsList())
        .containsExactly("restored/0");
    assertThat(application.readTotal("0")).isEqualTo(13);
  }

  @Test
  void takeoverThatChangesTheResultOfADivergedStreamMustNameTheField() {
    SampleApplication application = finalizeFaultyTakeover("rewritten");
    await(application.sendAdd("0", 13));
    closeStream(application, "closed", 13);
    await(deploys.rollBackApplication("rewritten"));

    // It emits the withdrawn release's events, but keeps the first release's state.
    await(deploys.deployTakeover(application.buildReleaseWithEvent(ORIGINAL, IGNORES_13)));

    assertThat(List.of("0", "closed")).map(application::readTotal).containsExactly(1L, 0L);
    assertThatThrownBy(() -> await(deploys.finalizeTakeover("rewritten")))
        .hasMessageContainingAll("cannot be finalized", "field value");
    CLUSTER.runCommand("finalize", "rewritten", "--accept-change", "value").requireSuccess();
    assertThat(List.of("0", "closed")).map(application::readTotal).containsExactly(14L, 13L);
  }

  @Test
  void rollbackPastTwoTakeoversKeepsTheResultOfAStreamThatHadDiverged() {
    SampleApplication application = finalizeFaultyTakeover("again");
    closeStream(application, "0", 13);
    await(deploys.rollBackApplication("again"));
    long generation = application.readState().getDeployment().getGeneration();
    await(deploys.deployTakeover(application.buildReleaseWithEvent(ORIGINAL, IGNORES_13)));
    await(deploys.deployTakeover(application.buildReleaseWithEvent(REFACTORED, IGNORES_13)));
    assertThat(application.readTotal("0")).isEqualTo(1);

    CLUSTER.runCommand("rollback", "again", "--to", Long.toString(generation)).requireSuccess();

    assertThat(application.readTotal("0")).as("the result after the second rollback").isEqualTo(1);
  }

  @Test
  void secondTakeoverKeepsTheResultOfAClosedDivergedStream() {
    SampleApplication application = finalizeFaultyTakeover("twice");
    await(application.sendAdd("0", 13));
    await(deploys.rollBackApplication("twice"));
    await(deploys.deployTakeover(application.buildReleaseWithEvent(ORIGINAL, IGNORES_13)));
    await(new WorkflowClient(CLUSTER.getClient()).cancelWorkflow("twice/0", "cancel", "test"));

    await(deploys.deployTakeover(application.buildReleaseWithEvent(REFACTORED, IGNORES_13)));

    // The withdrawn release replays this history too, but the later ones have written it.
    closeStream(application, "late", 13);
    assertThat(List.of("0", "late")).map(application::readTotal).containsExactly(1L, 13L);
    assertThatThrownBy(() -> await(deploys.finalizeTakeover("twice")))
        .hasMessageContainingAll("twice/0", "field value (1 -> 14)");

    CLUSTER.runCommand("rollback", "twice", "--to", "1").requireSuccess();
    assertThat(List.of("0", "late")).map(application::readTotal).containsExactly(1L, 13L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel", "reset"})
  void recordDoesNotStoreAPreviousStateOnWhichTheShadowDisagrees(String operation) {
    SampleApplication application = new SampleApplication(CLUSTER, "previous-" + operation);
    String streamId = application.name + "/0";
    await(deploys.deployRelease(application.buildReleaseWithoutDecisions(ORIGINAL)));
    await(deploys.deployTakeover(application.buildReleaseWithoutDecisions(IGNORES_13)));
    await(application.sendAdd("0", 1));
    await(application.sendAdd("0", 13));
    WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());

    if (operation.equals("cancel")) {
      await(workflows.cancelWorkflow(streamId, "cancel", "test"));
    } else {
      await(
          workflows.resetWorkflow(
              ResetWorkflowRequest.newBuilder()
                  .setStreamId(streamId)
                  .setRequestId("reset")
                  .setToPosition(0)
                  .build()));
    }

    StreamRecord record = await(new StoreClient(CLUSTER.getClient()).readRecord(streamId, 2));
    assertThat(record.getPreviousState().concat(record.getReset().getPreviousState()))
        .isEqualTo(ByteString.copyFromUtf8("{\"value\":14}"));
  }

  @Test
  void releaseThatChangesAnOpenStreamDoesNotBecomeTheShadow() {
    SampleApplication application = new SampleApplication(CLUSTER, "unverified");
    await(deploys.deployRelease(application.buildReleaseWithoutDecisions(ORIGINAL)));
    await(deploys.deployTakeover(application.buildReleaseWithoutDecisions(IGNORES_13)));
    await(application.sendAdd("0", 13));

    Path equallyWrong = application.buildReleaseWithoutDecisions(IGNORES_13 + " + 0 * amount");
    assertThatThrownBy(() -> await(deploys.deployTakeover(equallyWrong)))
        .hasMessageContainingAll("pinlog rollback", "field value (13 -> 0)");
    assertThat(application.readTotal("0")).isEqualTo(13);
  }

  @Test
  void migrationDoesNotStoreAStateOnWhichTheShadowDisagrees() {
    SampleApplication application = new SampleApplication(CLUSTER, "disputed");
    await(deploys.deployRelease(application.buildReleaseWithoutDecisions(ORIGINAL)));
    await(deploys.deployTakeover(application.buildReleaseWithoutDecisions(IGNORES_13)));
    await(application.sendAdd("0", 13));
    await(deploys.deployRelease(application.buildVersion(2, ORIGINAL)));

    assertThat(await(application.migrateStreams(1, 2)).getFailures(0).getFailure().getMessage())
        .contains("field value (13 -> 0)");
    assertThat(application.readTotal("0")).isEqualTo(13);
  }

  @Test
  void migrationThatDropsAFieldMustNameIt() {
    SampleApplication application = new SampleApplication(CLUSTER, "dropping").deployOriginal();
    application.incrementStreams(30);
    await(deploys.deployRelease(application.buildVersion(2, "amount")));
    Function<String, CliProcess.Result> runMigration =
        option ->
            CLUSTER.runCommand(
                "workflow", "migrate", "dropping", "--from", "1", "--to", "2", option);

    CliProcess.Result dryRun = runMigration.apply("--dry-run");
    assertThat(dryRun.exitCode()).isNotZero();
    assertThat(dryRun.output())
        .contains(
            "State field value: changed in 30 streams", "(1 -> 0)", "add: --accept-change value");
    assertThat(await(application.migrateStreams(1, 2)).getFailureCount()).isEqualTo(30);
    assertThat(application.readTotal("0")).isEqualTo(1);

    assertThat(runMigration.apply("--move=value=total").output())
        .contains("Migrated 0 ", "1 -> null under the move value=total");
    assertThat(runMigration.apply("--drop-field=value").requireSuccess().output())
        .contains("Migrated 30 ");
    assertThat(application.readTotal("0")).isZero();
  }

  private SampleApplication finalizeFaultyTakeover(String name) {
    SampleApplication application = new SampleApplication(CLUSTER, name).deployOriginal();
    application.incrementStreams(3);
    await(deploys.deployTakeover(application.buildRelease(IGNORES_13)));
    await(deploys.finalizeTakeover(name));
    return application;
  }

  private static void closeStream(SampleApplication application, String key, long amount) {
    await(application.sendAdd(key, amount));
    await(
        new WorkflowClient(CLUSTER.getClient())
            .cancelWorkflow(application.name + "/" + key, "cancel", "test"));
  }

  private static String readState(String streamId) {
    return await(new WorkflowClient(CLUSTER.getClient()).getWorkflow(streamId))
        .getState()
        .toStringUtf8();
  }
}
