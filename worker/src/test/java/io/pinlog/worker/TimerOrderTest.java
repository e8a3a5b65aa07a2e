package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.WorkflowSnapshot;
import io.pinlog.client.Futures;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P11: a stream's timers fire by due time, then position, then decision index. */
class TimerOrderTest extends WorkerTestBase {
  @AfterEach
  void stopWorker() {
    worker.runtime.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overdueTimersFireInDueOrder(boolean snapshotLacksDueTimes) throws Exception {
    worker.sendDeposit(STREAM, 0);
    worker.runtime.close();
    int timerCount = 40;
    try (Release release = Release.load(AccountReleases.getJar(AccountReleases.ORIGINAL))) {
      WorkflowInstance instance =
          WorkflowInstance.createEmpty(STREAM)
              .replayRecords(partition.readRecords(STREAM), _ -> release.getWorkflow("account", 1));
      for (int amount = timerCount; amount > 0; amount--) {
        instance = appendOverdueTimer(instance, amount);
      }
      if (snapshotLacksDueTimes) {
        Futures.await(
            partition.store.putSnapshots(List.of(removeDueTimes(instance.createSnapshot()))));
      }
    }

    worker =
        new TestWorker(partition, new WorkerConfig("successor", Duration.ofSeconds(30), 256 << 20));
    worker.network = this::executeWithLastTaskOnly;
    partition.electLeader(worker);

    assertFiredInOrder(timerCount);
  }

  @Test
  void simultaneousTimersBeyondTheQuotaFireInDecisionOrder() {
    partition.deployVersions(assignVersion(1, AccountReleases.SIMULTANEOUS_TIMERS));
    worker.sendDeposit(STREAM, 0);

    worker.network = this::executeWithLastTaskOnly;
    worker.sendSignal(STREAM, "Transfer", "{'target':'','count':1500}");

    assertFiredInOrder(1500);
  }

  @Test
  void contradictedClockStoresNoRecordAndFiresNoTimer() {
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "StartTimer", "{'name':'late','delayMs':3600000,'amount':100}");
    worker.sendDeposit(OTHER_STREAM, 0);
    worker.sendSignal(OTHER_STREAM, "Close", "{}");
    AtomicInteger dueScanCount = new AtomicInteger();
    worker.network =
        request ->
            partition
                .execute(request)
                .thenApply(
                    response -> {
                      dueScanCount.addAndGet(response.getStore().getListDueTasks().getTasksCount());
                      return response;
                    });

    setClusterTime(Duration.ofDays(1), /* contradicted= */ true);
    assertThat(
            assertFailure(worker.startDeposit(STREAM, "refused", 10), ErrorCode.UNAVAILABLE)
                .getMessage())
        .contains("clock");
    assertThatThrownBy(() -> DeletionFenceTest.deleteWorkflow(worker, OTHER_STREAM))
        .hasMessageContaining("clock");
    waitUntil(() -> dueScanCount.get() >= 2);
    setClusterTime(Duration.ZERO, /* contradicted= */ false);

    // This delay exceeds the backoff of the first timer's refused attempt.
    worker.sendSignal(STREAM, "StartTimer", "{'name':'early','delayMs':1500,'amount':1}");
    waitForBalance(STREAM, 1);
  }

  private void setClusterTime(Duration skew, boolean contradicted) {
    long offsetMs = System.currentTimeMillis() + skew.minusNanos(System.nanoTime()).toMillis();
    worker
        .runtime
        .getContext()
        .getEnvironment()
        .setClusterTime(
            ClusterTime.newBuilder()
                .setMonotonicOffsetMs(offsetMs)
                .setDisputed(contradicted)
                .setContradicted(contradicted)
                .build());
  }

  @Test
  void timerThatItsOwnStepReplacedDoesNotFire() {
    String startTimer = "context.startTimer(timer.name(),";
    partition.deployVersions(
        assignVersion(
            1,
            AccountReleases.compileRelease(
                AccountReleases.SOURCE.replace(
                    startTimer, startTimer + " Duration.ZERO, new Deposit(-1)); " + startTimer))));
    worker.sendDeposit(STREAM, 0);

    worker.sendSignal(STREAM, "StartTimer", "{'name':'deadline','delayMs':500,'amount':1}");

    assertFiredInOrder(1);
  }

  /** Reduces each page of due tasks to its last one, as if that task's thread always ran first. */
  private CompletableFuture<Response> executeWithLastTaskOnly(Request request) {
    return partition
        .execute(request)
        .thenApply(
            response -> {
              List<Task> tasks = response.getStore().getListDueTasks().getTasksList();
              Response.Builder reduced = response.toBuilder();
              if (!tasks.isEmpty()) {
                reduced
                    .getStoreBuilder()
                    .getListDueTasksBuilder()
                    .clearTasks()
                    .addTasks(tasks.getLast());
              }
              return reduced.build();
            });
  }

  private WorkflowInstance appendOverdueTimer(WorkflowInstance instance, int amount) {
    Payload signal =
        TestWorker.createPayload(
            "StartTimer", "{'name':'t%1$d','delayMs':%1$d,'amount':%1$d}".formatted(amount));
    StepResult.Accepted step =
        instance.executeInput(Inputs.createSignal("r" + amount, signal, 0)).requireAccepted();
    var append =
        AppendRequest.newBuilder()
            .setStreamId(STREAM)
            .setEpoch(partition.readRecords(STREAM).getLast().getEpoch())
            .setExpectedPosition(instance.getNextPosition())
            .addRecords(step.record());
    Futures.await(partition.store.appendRecords(append.build()));
    return step.instance();
  }

  /** Returns the snapshot as release 0.1.0 wrote it. */
  private static Snapshot removeDueTimes(Snapshot snapshot) throws Exception {
    WorkflowSnapshot.Builder content = WorkflowSnapshot.parseFrom(snapshot.getState()).toBuilder();
    content.getTasksBuilderList().forEach(task -> task.clearDueTimeMs().clearDecisionIndex());
    ByteString state = content.build().toByteString();
    return snapshot.toBuilder().setState(state).setChecksum(Hashes.computeCrc32c(state)).build();
  }

  private void assertFiredInOrder(int timerCount) {
    waitUntil(() -> listFiredEvents().size() == timerCount);
    assertThat(listFiredEvents())
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, timerCount)
                .mapToObj(amount -> "{\"amount\":" + amount + "}")
                .toList());
  }

  private List<String> listFiredEvents() {
    return partition.readRecords(STREAM).stream()
        .filter(record -> record.getKind() == RecordKind.TIMER_FIRED)
        .map(record -> record.getPayload().getData().toStringUtf8())
        .toList();
  }
}
