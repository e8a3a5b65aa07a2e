package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.deploy.SampleApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A takeover without preparation or shadow leaves a release with no snapshot and no cache. */
class UnplannedRehydrationTest {
  /** These tests block workflow logic on purpose. */
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .addNodeArguments("--step-timeout-ms", "600000", "--worker-heap", "128m")
                  .putEnvironmentVariable(
                      "PINLOG_WORKER_JAVA_OPTIONS", "-XX:+ExitOnOutOfMemoryError"));

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());

  private static final DeployOptions UNPREPARED =
      DeployOptions.newBuilder()
          .setTakeover(true)
          .setSkipPreparation(true)
          .setSkipShadow(true)
          .build();

  @Test
  void shortHistoriesAreServedWhileLongOnesAndABackgroundReplayAreStalled() throws IOException {
    SampleApplication application = new SampleApplication(CLUSTER, "stalled").deployOriginal();
    application.incrementStreams(100);
    // Each long history stalls on its second page, and some worker has more of them than permits.
    List<String> longKeys = IntStream.range(0, 9).mapToObj(index -> "long-" + index).toList();
    for (String key : longKeys) {
      IntStream.range(0, 1000)
          .mapToObj(_ -> application.sendAdd(key, 1))
          .toList()
          .forEach(Futures::await);
      await(application.sendAdd(key, 13));
    }
    await(
        deploys.deployRelease(
            application.buildRelease("total + amount + (amount == 13 ? Host.awaitFlag() : 0)"),
            UNPREPARED,
            false,
            _ -> {}));

    List<CompletableFuture<SignalResponse>> longSteps =
        longKeys.stream().map(key -> application.sendAdd(key, 1)).toList();
    application.waitUntilLogicIsBlocked();
    CompletableFuture<JobProgress> replay =
        deploys.replayStreams(ReplayJob.newBuilder().setStreamType("stalled").build(), _ -> {});
    application.incrementStreams(100);
    assertThat(longSteps).noneMatch(CompletableFuture::isDone);
    assertThat(replay).isNotDone();

    application.setFlag(true);
    longSteps.forEach(Futures::await);
    assertThat(longKeys).map(application::readTotal).containsOnly(1014L);
    assertThat(application.readTotal("0")).isEqualTo(2);
    assertThat(await(replay).getFailuresList()).isEmpty();
  }

  @Test
  void historiesLargerThanAllWorkerHeapsRehydrateConcurrently() {
    int streamCount = 60;
    int recordCount = 28;
    await(deploys.deployRelease(Examples.getReleaseJar("counter-v1")));
    WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient().withTimeout(TIMEOUT));
    Payload large =
        Payload.newBuilder()
            .setType("Add")
            .setSchemaVersion(1)
            .setData(
                ByteString.copyFromUtf8("{\"amount\":1,\"note\":\"" + "x".repeat(250_000) + "\"}"))
            .build();
    for (int position = 0; position < recordCount; position++) {
      String requestId = String.valueOf(position);
      IntStream.range(0, streamCount)
          .mapToObj(index -> workflows.sendSignal("counter/" + index, requestId, large))
          .toList()
          .forEach(Futures::await);
    }
    await(deploys.deployRelease(Examples.getReleaseJar("counter-v2"), UNPREPARED, false, _ -> {}));

    SampleApplication counter = new SampleApplication(CLUSTER, "counter");
    CLUSTER.getCluster().getNode(0).findWorkerProcess().orElseThrow().destroyForcibly();
    counter.incrementStreams(streamCount);

    assertThat(IntStream.range(0, streamCount))
        .map(index -> counter.readTotal(String.valueOf(index)))
        .containsOnly(recordCount + 1L);
    assertThat(CLUSTER.getCluster().getNodes())
        .allSatisfy(
            node -> assertThat(node.readLogTail(10_000)).doesNotContain("OutOfMemoryError"));
    CLUSTER.getCluster().waitUntilHealthy();
  }
}
