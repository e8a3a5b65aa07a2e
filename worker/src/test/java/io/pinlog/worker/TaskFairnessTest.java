package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.client.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each backlog here lasts until the test ends, so a task that waited for it would never run. */
class TaskFairnessTest extends WorkerTestBase {
  /**
   * A timer with a negative amount restarts itself. A call in mode {@code MODE*N} schedules N
   * effects, and an effect in mode {@code slow} takes 200 ms.
   */
  private static final String SOURCE =
      AccountReleases.SOURCE
          .replace(
              "new Deposit(timer.amount())",
              "timer.amount() < 0 ? timer : new Deposit(timer.amount())")
          .replace(
              "context.scheduleEffect(call.effect(), call);",
              "String[] parts = (call.mode() + \"*1\").split(\"[*]\");"
                  + " for (int index = 0; index < Integer.parseInt(parts[1]); index++)"
                  + " context.scheduleEffect(call.effect(), new Call(parts.length > 3 ? \"x\".repeat(2_100_000) : \"\", parts[0], call.logFile()));")
          .replace(
              "if (call.mode().equals(\"refuse\"))",
              "if (call.mode().equals(\"slow\")) Thread.sleep(200); if (false)");

  @TempDir Path directory;

  @BeforeEach
  void deployRelease() {
    partition.deployVersions(assignVersion(1, AccountReleases.compileRelease(SOURCE)));
    worker.sendDeposit(STREAM, 0);
    worker.sendDeposit(OTHER_STREAM, 0);
  }

  @Test
  void timersThatRestartThemselvesTakeTurnsAndDelayNoOtherTimer() {
    List<String> loopingIds =
        IntStream.range(0, 1200).mapToObj(index -> "account/" + index).toList();
    loopingIds.stream()
        .map(id -> worker.startDeposit(id, "start", 0))
        .toList()
        .forEach(Futures::await);
    loopingIds.stream()
        .map(
            id ->
                worker.startSignal(
                    id, "timer", "StartTimer", "{'name':'t','delayMs':0,'amount':-1}"))
        .toList()
        .forEach(Futures::await);

    worker.sendSignal(STREAM, "StartTimer", "{'name':'t','delayMs':50,'amount':5}");

    waitForBalance(STREAM, 5);
    waitUntil(
        () -> loopingIds.stream().allMatch(id -> partition.getHead(id).getNextPosition() > 8));
  }

  @Test
  void largeEffectDelaysNeitherASmallNorALargeOne() throws IOException {
    worker.sendDeposit("account/c", 0);
    sendCall(STREAM, "retried", "block*1*large");
    waitUntil(() -> Files.exists(directory.resolve("block")));

    sendCall(OTHER_STREAM, "retried", "succeed");
    sendCall("account/c", "retried", "succeed*1*large");

    waitForBalance(OTHER_STREAM, 100);
    waitForBalance("account/c", 100);
    Files.createFile(directory.resolve("block.unblock"));
    waitForBalance(STREAM, 100);
  }

  @Test
  void effectsOfOneStreamShareTheirHandlersPermitsWithOtherStreams() throws IOException {
    sendCall(STREAM, "limited", "slow*1000");
    waitUntil(() -> worker.getBalance(STREAM) >= 100);

    sendCall(OTHER_STREAM, "limited", "succeed");

    waitForBalance(OTHER_STREAM, 100);
    assertThat(Files.readAllLines(directory.resolve("slow"))).hasSizeLessThan(250);
  }

  private void sendCall(String streamId, String effect, String mode) {
    worker.sendSignal(
        streamId,
        "Call",
        "{'effect':'%s','mode':'%s','logFile':'%s'}"
            .formatted(effect, mode, directory.resolve(mode.replaceAll("[*].*", ""))));
  }
}
