package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.ReadEffectQueueRequest;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.client.EffectClient;
import io.pinlog.core.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Remote effects that wait in a lease, a queue or a backoff, under a parking or a full quota. */
class RemoteEffectWaitTest extends RemoteEffectTestBase {
  private final EffectClient effects = new EffectClient(this::routeRequest, "account", "remote");

  /** A partition never lowers its feature level, so each test starts with the fourth. */
  @BeforeEach
  @Override
  void startWorker() {
    partition.featureLevel = FeatureLevels.FOURTH_LEVEL;
    super.startWorker();
  }

  @Test
  void leaseOfAParkedWorkflowLearnsOfItsCancellationRequest() {
    String leaseToken = leaseEffect(effects);
    await(worker.client.requestCancellation(STREAM, "request", ""));
    parkStream(STREAM);

    assertThat(await(effects.sendHeartbeat(leaseToken)).getCancelRequested()).isTrue();
    assertThat(await(effects.failEffect(leaseToken, "stopped")).getWillRetry()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
  void effectKeepsItsPositionInTheQueueFromTheFifthLevel(int featureLevel) {
    partition.featureLevel = featureLevel;
    leaseEffect(effects);
    List<String> streamIds = List.of("account/1", "account/2", "account/3");
    for (String streamId : streamIds) {
      worker.sendDeposit(streamId, 0);
      scheduleEffect(streamId);
      waitUntil(() -> Tasks.isQueued(getEffect(streamId)));
    }
    parkStream("account/1");
    // This poll discards the parked effect's entry, so only a rewound cursor finds it again.
    assertThat(pollEffects(1)).extracting(LeasedEffect::getStreamId).containsExactly("account/2");
    AtomicBoolean isRewound = new AtomicBoolean();
    worker.network =
        request -> {
          ReadEffectQueueRequest read = request.getStoreQuery().getReadEffectQueue();
          if (read.hasEffect() && read.getCursor().isEmpty()) {
            isRewound.set(true);
          }
          return routeRequest(request);
        };
    var cancellation =
        CancelTaskRequest.newBuilder()
            .setStreamId("account/1")
            .setRequestId("unpark")
            .setTaskId("timer:failing");
    await(worker.client.cancelTask(cancellation.build()));
    waitUntil(() -> Tasks.isQueued(getEffect("account/1")));
    boolean keepsOrder = featureLevel == FeatureLevels.FIFTH_LEVEL;
    waitUntil(() -> isRewound.get() == keepsOrder);

    assertThat(pollEffects(1))
        .extracting(LeasedEffect::getStreamId)
        .containsExactly(keepsOrder ? "account/1" : "account/3");
  }

  /** The step has more effects than a task quota admits, or a queue buffers. */
  @Test
  void effectsOfOneStepAreLeasedInTheOrderOfTheirDecisions() {
    int effectCount = 300;
    partition.featureLevel = FeatureLevels.FIFTH_LEVEL;
    leaseEffect(effects);
    worker.sendSignal(
        STREAM, "Call", "{'effect':'remote','mode':'%d','logFile':''}".formatted(effectCount));

    assertThat(pollEffects(effectCount))
        .extracting(lease -> Integer.parseInt(lease.getTaskId().replaceAll(".*:", "")))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  /** The command that queues the first of two effects is delayed. */
  @Test
  @KnownIssue(symptom = "task ID of the first lease")
  void effectsOfOneStepAreLeasedInOrderAtTheFourthLevel() {
    leaseEffect(effects);
    worker.network =
        request ->
            request.getStoreCommand().getUpdateEffect().getTask().getTaskId().equals("effect:2:0")
                ? new CompletableFuture<>()
                : routeRequest(request);
    worker.sendSignal(STREAM, "Call", "{'effect':'remote','mode':'2','logFile':''}");

    assertThat(pollEffects(1).getFirst().getTaskId())
        .startsWith("effect:2:")
        .as("task ID of the first lease")
        .isEqualTo("effect:2:0");
  }

  /** Two effects run locally, and the third waits for a permit until after the deploy. */
  @Test
  void effectThatStillRunsLocallyIsNotQueuedWithItsStep(@TempDir Path files) throws IOException {
    String localSource =
        SOURCE
            .replace("heartbeatTimeoutMs = 600_000", "maxConcurrency = 2")
            .replace(
                "RemoteEffectHandler<Call, Deposit> {",
                """
                EffectHandler<Call, Deposit> {
                  public Deposit runEffect(Call call, EffectContext context) throws Exception {
                    Path file = Files.createTempFile(Path.of(call.logFile()), "running", "");
                    while (Files.exists(file)) Thread.sleep(10);
                    return new Deposit(100);
                  }
                """);
    partition.featureLevel = FeatureLevels.FIFTH_LEVEL;
    installHandler(AccountReleases.compileRelease(localSource), 999);
    restartWorker();
    worker.network = this::routeRequest;
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(
        STREAM, "Call", "{'effect':'remote','mode':'3','logFile':'%s'}".formatted(files));
    waitUntil(() -> files.toFile().list().length == 2);
    installHandler(REMOTE_HANDLER, 1_000);
    partition.sendAssignment();
    scheduleEffect(STREAM);
    waitUntil(() -> listTasks().stream().anyMatch(Tasks::isQueued));

    Files.delete(files.toFile().listFiles()[0].toPath());
    waitUntil(
        () -> listTasks().size() == 3 && listTasks().stream().filter(Tasks::isQueued).count() >= 2);

    assertThat(listTasks()).filteredOn(Tasks::isQueued).hasSize(2);
  }

  @Test
  void retryThatExceedsItsQuotaStillEndsTheBackoff() {
    int effectCount = 800;
    leaseEffect(effects);
    for (int index = 0; index < effectCount; index++) {
      scheduleEffect(STREAM);
    }
    List<LeasedEffect> leases = pollEffects(effectCount);
    for (LeasedEffect lease : leases) {
      await(
          effects.failEffect(
              FailEffectRequest.newBuilder()
                  .setLeaseToken(lease.getLeaseToken())
                  .setMessage("later")
                  .setRetryAfterMs(3_600_000)
                  .build()));
    }
    CompletableFuture<Void> released = new CompletableFuture<>();
    worker.network =
        request ->
            request.getStoreCommand().hasUpdateEffect()
                ? released.thenComposeAsync(_ -> routeRequest(request))
                : routeRequest(request);
    for (LeasedEffect lease : leases) {
      var retry = RetryTaskRequest.newBuilder().setStreamId(STREAM).setTaskId(lease.getTaskId());
      await(worker.client.retryTask(retry.build()));
    }
    released.complete(null);

    waitUntil(
        () ->
            await(partition.store.listTasks(STREAM, "", 1_000)).getTasksList().stream()
                    .filter(Tasks::isQueued)
                    .count()
                == effectCount);
  }

  private void scheduleEffect(String streamId) {
    worker.sendSignal(streamId, "Call", "{'effect':'remote','mode':'','logFile':''}");
  }

  private void parkStream(String streamId) {
    worker.sendSignal(streamId, "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> partition.getHead(streamId).hasParking());
  }

  private List<LeasedEffect> pollEffects(int count) {
    List<LeasedEffect> leases = new ArrayList<>();
    while (leases.size() < count) {
      int maxCount = Math.min(100, count - leases.size());
      leases.addAll(await(effects.pollEffects("test", maxCount, Duration.ofMinutes(1))));
    }
    return leases;
  }

  private Task getEffect(String streamId) {
    return await(partition.store.listTasks(streamId, "", 1)).getTasks(0);
  }
}
