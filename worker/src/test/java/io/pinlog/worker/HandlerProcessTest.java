package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandlerProcessTest extends WorkerTestBase {
  @TempDir Path directory;

  @BeforeEach
  void enableHandlerProcesses() {
    partition.deployVersions(assignVersion(1, AccountReleases.FAULTY_HANDLER));
    worker.runtime.close();
    worker =
        partition.startWorker(
            new WorkerConfig("isolated", Duration.ofSeconds(30), 256 << 20, true));
    worker.sendDeposit(STREAM, 0);
    worker.sendDeposit(OTHER_STREAM, 0);
  }

  @Test
  void effectThatExitsFailsWhileAConcurrentOneKeepsItsAttempts() throws IOException {
    assertThat(listHandlerProcesses()).isEmpty();
    sendCall(OTHER_STREAM, "retried", "block");
    waitUntil(() -> Files.exists(directory.resolve("block")));

    sendCall(STREAM, "retried", "exit");

    waitUntil(() -> readAttempts("block").size() == 2);
    Files.createFile(directory.resolve("block.unblock"));
    waitForBalance(OTHER_STREAM, 100);
    waitForBalance(STREAM, 1);
    assertThat(readAttempts("block")).containsExactly("1", "1");
    assertThat(readAttempts("exit")).containsExactly("1", "1", "2", "3");
  }

  @Test
  void handlerThatIgnoresItsInterruptLosesItsProcess() {
    // A process that still loads classes may get both interrupts before its handler loops.
    sendCall(OTHER_STREAM, "retried", "succeed");
    waitForBalance(OTHER_STREAM, 100);

    sendCall(STREAM, "timed", "spin");
    waitForBalance(STREAM, 1);

    waitUntil(() -> listHandlerProcesses().isEmpty());

    sendCall(OTHER_STREAM, "retried", "succeed");
    waitForBalance(OTHER_STREAM, 200);
    assertThat(listHandlerProcesses()).hasSize(1);
  }

  @AfterEach
  void checkThatProcessesExitWithTheWorker() {
    worker.runtime.close();
    waitUntil(() -> listHandlerProcesses().isEmpty());
  }

  private static List<ProcessHandle> listHandlerProcesses() {
    return ProcessHandle.current().children().toList();
  }

  private List<String> readAttempts(String mode) throws IOException {
    return Files.readAllLines(directory.resolve(mode)).stream()
        .map(line -> line.substring(33, 34))
        .toList();
  }

  private void sendCall(String streamId, String effect, String mode) {
    worker.sendSignal(
        streamId,
        "Call",
        "{'effect':'%s','mode':'%s','logFile':'%s'}"
            .formatted(effect, mode, directory.resolve(mode)));
  }
}
