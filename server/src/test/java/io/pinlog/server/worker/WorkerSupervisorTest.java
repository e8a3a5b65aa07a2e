package io.pinlog.server.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerSupervisorTest {
  @Test
  void replacesSilentWorkerAndStopsTheLastOneOnClose(@TempDir Path directory) throws IOException {
    Path pidFile = Files.createFile(directory.resolve("pids"));
    List<String> command =
        List.of(
            "sh",
            "-c",
            "read link; [ $link = socket ] && echo $$ >> \"$0\"; exec cat",
            pidFile.toString());
    AtomicBoolean firstPoll = new AtomicBoolean(true);
    try (WorkerSupervisor supervisor = new WorkerSupervisor(() -> command, Duration.ofSeconds(1))) {
      supervisor.setLink(() -> "socket", () -> firstPoll.getAndSet(false));
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.readAllLines(pidFile).size() == 2);
    }
    assertThat(Files.readAllLines(pidFile))
        .hasSize(2)
        .allMatch(pid -> ProcessHandle.of(Long.parseLong(pid)).isEmpty());
  }
}
