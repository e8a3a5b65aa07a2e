package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.DIVERGENT;
import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.Futures;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParkingTest extends WorkerTestBase {
  @Test
  void completedStreamThatHasDivergedStillFinishesItsTasks(@TempDir Path directory)
      throws IOException {
    partition.deployVersions(assignVersion(1, DIVERGENT));
    worker.sendDeposit(STREAM, 13);
    Path logFile = directory.resolve("effects.log");
    worker.sendSignal(
        STREAM, "Call", "{'effect':'retried','mode':'block','logFile':'%s'}".formatted(logFile));
    worker.sendSignal(STREAM, "Close", "{}");

    partition.deployVersions(assignVersion(1, ORIGINAL).addWithdrawnReleases(DIVERGENT));
    restartWorker();
    assertThat(worker.getBalance(STREAM)).isEqualTo(13);
    Files.createFile(directory.resolve("effects.log.unblock"));

    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 4);
    assertThat(partition.readRecords(STREAM).getLast().getRelease()).isEqualTo(ORIGINAL);
    assertThat(partition.getHead(STREAM).hasParking()).isFalse();
    assertThat(worker.getBalance(STREAM)).isEqualTo(13);
  }

  @Test
  void completedStreamThatNoReleaseReplaysStillFinishesItsTasks(@TempDir Path directory)
      throws IOException {
    partition.deployVersions(assignVersion(1, DIVERGENT));
    worker.sendDeposit(STREAM, 13);
    Path logFile = directory.resolve("effects.log");
    worker.sendSignal(
        STREAM, "Call", "{'effect':'retried','mode':'block','logFile':'%s'}".formatted(logFile));
    worker.sendSignal(STREAM, "Close", "{}");

    partition.deployVersions(assignVersion(1, ORIGINAL));
    restartWorker();
    Files.createFile(directory.resolve("effects.log.unblock"));

    waitUntil(
        () ->
            partition.getHead(STREAM).getNextPosition() == 4
                || partition.getHead(STREAM).hasParking());
    assertThat(partition.getHead(STREAM).hasParking()).isFalse();
  }

  @Test
  void unservedVersionParksOneStreamUntilADeploymentServesIt() {
    worker.sendDeposit(STREAM, 1);
    partition.deployVersions(assignVersion(2, SECOND_VERSION));

    assertThat(
            assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.STREAM_PARKED)
                .getMessage())
        .contains(STREAM, "UNKNOWN_VERSION", "logic version 1");
    assertThat(Futures.await(worker.client.getWorkflow(STREAM)).getState().isEmpty()).isTrue();
    assertFailure(worker.client.unparkWorkflow(STREAM), ErrorCode.STREAM_PARKED);
    worker.sendDeposit(OTHER_STREAM, 1);

    partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));
    waitUntil(() -> !partition.getHead(STREAM).hasParking());
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"throw", "loop", "recurse"})
  void failingSignalStoresNothingAndDoesNotPark(String mode) {
    worker.sendDeposit(STREAM, 1);
    worker = partition.startWorker(Duration.ofSeconds(2), 256 << 20);

    assertFailure(
        worker.startSignal(STREAM, "r", "Fail", "{'mode':'" + mode + "'}"), ErrorCode.LOGIC_FAILED);
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isEqualTo(1);
  }

  @Test
  void loopsOnEveryCarrierThreadDoNotStopOtherStreams() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    worker.runtime.close();
    int parallelism = scheduler.getParallelism();
    scheduler.setParallelism(1);
    try {
      worker = partition.startWorker(Duration.ofSeconds(4), 256 << 20);
      IntStream.range(0, 2).forEach(index -> worker.sendDeposit("account/" + index, 1));
      // An application's long calls get half of the cores, and further ones are refused.
      int loopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 2);
      var loops =
          IntStream.range(0, loopCount)
              .mapToObj(
                  index -> worker.startSignal("account/" + index, "r", "Fail", "{'mode':'loop'}"))
              .toList();

      IntStream.range(0, 20).forEach(_ -> worker.sendDeposit(STREAM, 1));
      assertThat(loops).noneMatch(CompletableFuture::isDone);
      loops.forEach(loop -> assertFailure(loop, ErrorCode.LOGIC_FAILED));
    } finally {
      worker.runtime.close();
      scheduler.setParallelism(parallelism);
    }
  }

  @Test
  void failingTimerParksAndFiresAfterAFix() {
    parkByTimer();
    Futures.await(worker.client.unparkWorkflow(STREAM));
    waitUntil(() -> partition.getHead(STREAM).hasParking());
    assertThat(worker.getBalance(STREAM)).isEqualTo(1);

    partition.deployVersions(assignVersion(1, FIXED));
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    assertThat(worker.getBalance(STREAM)).isEqualTo(8);
  }

  @Test
  void cancellationNeedsNoReleaseAndReplaysLater() {
    parkByTimer();
    partition.deployVersions(assignVersion(2, SECOND_VERSION));
    SignalResponse response = Futures.await(worker.client.cancelWorkflow(STREAM, "c", "test"));

    assertThat(Futures.await(worker.client.cancelWorkflow(STREAM, "c", "test")))
        .isEqualTo(response);
    assertFailure(worker.client.cancelWorkflow(STREAM, "other", "test"), ErrorCode.CONFLICT);
    assertThat(Futures.await(worker.client.getWorkflow(STREAM)).getHead().getStatus())
        .isEqualTo(StreamStatus.STREAM_CANCELLED);
    assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.REJECTED);
    assertThat(partition.getHead(STREAM).hasParking()).isFalse();
    assertThat(worker.runtime.getContext().verifyStream(STREAM, _ -> ORIGINAL).recordCount())
        .isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelledStreamFinishesItsEffectsWithoutAUsableRelease(
      boolean unserved, @TempDir Path directory) throws IOException {
    worker.sendDeposit(STREAM, 13);
    worker.sendSignal(
        STREAM,
        "Call",
        "{'effect':'retried','mode':'block','logFile':'%s'}".formatted(directory.resolve("log")));
    worker.runtime.close();
    partition.deployVersions(
        unserved ? assignVersion(2, SECOND_VERSION) : assignVersion(1, AccountReleases.DIVERGENT));
    restartWorker();
    waitUntil(() -> partition.getHead(STREAM).hasParking());

    Files.createFile(directory.resolve("log.unblock"));
    Futures.await(worker.client.cancelWorkflow(STREAM, "c", "test"));
    waitUntil(
        () -> partition.readRecords(STREAM).getLast().getKind() == RecordKind.EFFECT_FINISHED);
    assertThat(partition.getHead(STREAM).hasParking()).isFalse();
    assertThat(worker.runtime.getContext().verifyStream(STREAM, _ -> ORIGINAL).recordCount())
        .isEqualTo(4);
  }

  private void parkByTimer() {
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> partition.getHead(STREAM).hasParking());
    assertThat(partition.getHead(STREAM).getParking().getReason()).contains("requested failure");
  }
}
