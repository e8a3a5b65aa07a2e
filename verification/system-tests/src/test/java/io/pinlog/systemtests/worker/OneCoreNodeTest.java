package io.pinlog.systemtests.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OneCoreNodeTest {
  @RegisterExtension
  final ClusterExtension extension = new ClusterExtension(options -> options.setNodeCount(1));

  @Test
  void everyWorkerAndTheEventLoopHavePriorityOverTheRestOfTheStore() throws IOException {
    LocalNode node = extension.getCluster().getNodes().getFirst();
    node.kill();
    node.start(List.of("-XX:ActiveProcessorCount=1"));
    awaitPriorities(node);

    node.findWorkerProcess().orElseThrow().destroyForcibly();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> node.readLogTail(100).contains("exited with status"));
    awaitPriorities(node);
  }

  private static void awaitPriorities(LocalNode node) throws IOException {
    int inheritedNiceness = readNiceness(ProcessHandle.current(), "VM Thread");
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              ProcessHandle worker = node.findWorkerProcess().orElseThrow();
              ProcessHandle store = node.findStoreProcess().orElseThrow();
              assertThat(readNiceness(store, "C1 Compiler")).isGreaterThanOrEqualTo(6);
              assertThat(readNiceness(store, "pinlog-control")).isGreaterThanOrEqualTo(6);
              assertThat(readNiceness(store, "pinlog-loop")).isEqualTo(inheritedNiceness);
              assertThat(readNiceness(worker, "ForkJoinPool")).isEqualTo(inheritedNiceness);
            });
  }

  private static int readNiceness(ProcessHandle process, String threadName) throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads) {
        String stat = Files.readString(thread.resolve("stat"));
        if (stat.contains("(" + threadName)) {
          return Integer.parseInt(
              Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')'))).get(17));
        }
      }
    }
    throw new IOException("Process " + process.pid() + " has no thread " + threadName);
  }
}
