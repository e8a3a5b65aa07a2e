package io.pinlog.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.server.node.NodeServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchWarmUpTest {
  @Test
  void warmUpThatIsCancelledWhileItsNodesStartDeploysNothing(@TempDir Path parent)
      throws IOException {
    Path directory = parent.resolve("warm-up");
    AtomicBoolean cancelled = new AtomicBoolean();
    List<Boolean> deployedAtClose = new CopyOnWriteArrayList<>();
    NodeServer.WorkerLauncher launcher =
        (_, _, _) -> {
          cancelled.set(true);
          return () -> deployedAtClose.add(Files.exists(directory.resolve("release.jar")));
        };

    new ScratchWarmUp(directory, null, launcher, Duration.ofMinutes(1))
        .runWarmUp(1, cancelled::get, () -> {});

    assertThat(deployedAtClose).containsExactly(false, false);
    assertThat(directory).doesNotExist();
  }
}
