package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.ORIGINAL;
import static io.pinlog.systemtests.deploy.SampleApplication.REFACTORED;
import static io.pinlog.systemtests.deploy.SampleApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A finalization and a rollback cost what has changed, and no fix waits for a finalization. */
class LongHistoryRolloutTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());

  @Test
  void finalizationReplaysNoRecordThatThePreparationHasVerified() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "once").deployOriginal();
    await(application.sendAdd("0", 13));
    application.createHistoriesWithSnapshots(1);
    // Once the flag is set, another replay of the first record fails.
    await(
        deploys.deployTakeover(
            application.buildRelease("total + (amount == 13 && Host.isFlagSet() ? 0 : amount)")));
    application.setFlag(true);

    assertThat(await(deploys.finalizeTakeover("once")).getVerification().getStreamCount()).isOne();
    assertThat(CLUSTER.runCommand("replay", "once/0").exitCode()).isNotZero();
  }

  @Test
  void deployInterruptsAFinalization() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "hotfix").deployOriginal();
    await(application.sendAdd("closed", 13));
    await(new WorkflowClient(CLUSTER.getClient()).cancelWorkflow("hotfix/closed", "id", "test"));
    await(
        deploys.deployTakeover(
            application.buildRelease("total + amount + (amount == 13 ? Host.awaitFlag() : 0)")));
    CompletableFuture<Rollout> finalization = deploys.finalizeTakeover("hotfix");
    application.waitUntilLogicIsBlocked();

    await(deploys.deployRelease(application.buildVersion(2, ORIGINAL)));
    assertThatThrownBy(() -> await(finalization)).hasMessageContaining("interrupted by a deploy");
    assertThat(application.readState().getTakeoverGeneration()).isEqualTo(2);

    application.setFlag(true);
    await(deploys.finalizeTakeover("hotfix"));
    assertThat(application.readState().getTakeoverGeneration()).isZero();
  }

  @Test
  void rollbackAfterFinalizationHandsOffFirstToARecentSnapshot() {
    SampleApplication application = new SampleApplication(CLUSTER, "fenced").deployOriginal();
    ByteString original = application.readState().getDeployment().getCurrentRelease();
    await(deploys.deployTakeover(application.buildRelease(REFACTORED)));
    await(deploys.finalizeTakeover("fenced"));
    IntStream.range(0, 1_100)
        .mapToObj(_ -> application.sendAdd("0", 1))
        .toList()
        .forEach(Futures::await);
    LoadStreamRequest request =
        LoadStreamRequest.newBuilder().setStreamId("fenced/0").setRelease(original).build();
    StoreClient store = new StoreClient(CLUSTER.getClient());
    // The replay can precede the append that has queued it, so the next interval may have to end.
    assertThat(
            Polling.waitUntil(
                () ->
                    await(application.sendAdd("0", 0)).getPosition()
                            - await(store.loadStream(request)).getSnapshot().getPosition()
                        < 256,
                TIMEOUT))
        .isTrue();
    await(deploys.collectSnapshots());
    assertThat(await(store.loadStream(request)).hasSnapshot()).isTrue();

    Rollout rollback = await(deploys.rollBackApplication("fenced"));
    assertThat(rollback.hasPreparation()).isFalse();
    assertThat(rollback.getParking().getStreamCount()).isOne();
    assertThat(application.readTotal("0")).isEqualTo(1_100);
  }

  @Test
  void previousReleaseThatFailsOnANewRecordIsNoLongerRun() {
    SampleApplication application = new SampleApplication(CLUSTER, "stopped");
    await(
        deploys.deployRelease(
            application.buildRelease("total + amount + 0 * (1 / (amount - 13))")));
    await(deploys.deployTakeover(application.buildRelease(ORIGINAL)));
    await(deploys.finalizeTakeover("stopped"));
    assertThat(readPreviousRelease(application)).isNotEmpty();

    await(application.sendAdd("0", 13));
    assertThat(
            Polling.waitUntil(
                () -> {
                  IntStream.range(0, 100)
                      .mapToObj(_ -> application.sendAdd("0", 0))
                      .toList()
                      .forEach(Futures::await);
                  return readPreviousRelease(application).isEmpty();
                },
                TIMEOUT))
        .isTrue();
    assertThat(await(deploys.rollBackApplication("stopped")).hasPreparation()).isTrue();
  }

  private static ByteString readPreviousRelease(SampleApplication application) {
    return application
        .readState()
        .getDeployment()
        .getStreamTypes(0)
        .getVersions(0)
        .getPreviousRelease();
  }

  @Test
  void rollbackToAReleaseWithoutSnapshotsPreparesUnlessItIsImmediate() {
    SampleApplication application = new SampleApplication(CLUSTER, "cold").deployOriginal();
    application.incrementStreams(2);
    await(deploys.deployTakeover(application.buildRelease(REFACTORED)));
    await(deploys.deployTakeover(application.buildRelease("Math.addExact(total, amount)")));

    Rollout prepared = rollBackTo(RollbackOptions.newBuilder().setToGeneration(1));
    assertThat(prepared.getPreparation().getStreamCount()).isEqualTo(2);
    assertThat(prepared.getNotesList()).anyMatch(note -> note.contains("--immediate"));

    Rollout immediate =
        rollBackTo(RollbackOptions.newBuilder().setToGeneration(3).setImmediate(true));
    assertThat(immediate.hasPreparation()).isFalse();
    assertThat(immediate.getParking().getStreamCount()).isEqualTo(2);
    assertThat(application.readTotal("0")).isOne();
  }

  private Rollout rollBackTo(RollbackOptions.Builder options) {
    return await(deploys.rollBackApplication("cold", options.build(), false, _ -> {}));
  }
}
