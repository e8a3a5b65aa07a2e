package io.pinlog.systemtests;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.pinlog.api.JvmOptions;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmCacheTest {
  private static final String CLASS_PATH_PROPERTY = "pinlog.class.path";

  /** The JVM creates no cache for a class path with directories. */
  @BeforeEach
  void selectPackagedJars() {
    System.setProperty(
        CLASS_PATH_PROPERTY, System.getProperty("pinlog.root") + "/cli/target/lib/*");
  }

  @AfterEach
  void restoreClassPath() {
    System.clearProperty(CLASS_PATH_PROPERTY);
  }

  @Test
  void eachProcessCompilesItsOwnStepPathBeforeTheFirstStep(@TempDir Path directory)
      throws IOException {
    Path cacheFile = directory.resolve("pinlog-test.aot");
    String cacheProperty = "-D" + JvmOptions.CACHE_FILE_PROPERTY + "=" + cacheFile;
    try (CliProcess optimize =
        new CliProcess(
            directory, Map.of(), List.of(cacheProperty, Examples.createJavaOption()), "optimize")) {
      optimize.awaitResult(Duration.ofMinutes(10)).requireSuccess();
    }

    String logOption = "-Xlog:jit+compilation=debug:file=" + directory.resolve("%p.log");
    LocalClusterOptions options =
        new LocalClusterOptions(directory.resolve("cluster"))
            .setNodeCount(1)
            .addJavaOptions("-XX:AOTCache=" + cacheFile, cacheProperty, logOption)
            .putEnvironmentVariable("PINLOG_WORKER_JAVA_OPTIONS", logOption);
    try (LocalCluster cluster = LocalCluster.start(options);
        PinlogClient client = cluster.connectClient()) {
      LocalNode node = cluster.getNode(0);
      // A safepoint would wait for a compiler thread that has to share one core with all others.
      for (ProcessHandle process : node.listProcesses()) {
        assertThat(readCompilerAffinities(process))
            .containsExactly(readAffinity(Path.of("/proc/" + process.pid(), "status")));
      }
      assertThat(directory.resolve(node.findStoreProcess().orElseThrow().pid() + ".log"))
          .content()
          .contains("StepDriver::flushBatch")
          .doesNotContain("StreamMachine::");
      assertThat(directory.resolve(node.findWorkerProcess().orElseThrow().pid() + ".log"))
          .content()
          .contains("StreamMachine::run")
          .doesNotContain("StepDriver::");

      // The classes that were initialized early must still work.
      await(new DeployClient(client).deployRelease(Examples.getReleaseJar("counter-v1")));
      Violations violations = new Violations();
      try (LoadGenerator load =
          new LoadGenerator(new CounterWorkload(client, "cache", 10, 1), 1, violations)) {
        load.preloadStreams(_ -> 2);
        assertThat(load.auditHistories(new StoreHistoryReader(client))).isEqualTo(20);
      }
      assertThat(violations.getDescriptions()).isEmpty();
      assertThat(node.getLogFile()).content().doesNotContain("Cannot precompile");
      for (ProcessHandle process : node.listProcesses()) {
        Awaitility.await("one affinity for all threads")
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(() -> readAffinities(process).size() == 1);
      }
    }
  }

  /** Omits the collector's threads, which stay pinned. */
  private static Set<String> readAffinities(ProcessHandle process) throws IOException {
    Set<String> affinities = new HashSet<>();
    for (Path thread : MoreFiles.listFiles(Path.of("/proc/" + process.pid() + "/task"))) {
      List<String> status = Files.readAllLines(thread.resolve("status"));
      if (!status.getFirst().startsWith("Name:\tGC Thread#")) {
        status.stream().filter(line -> line.startsWith("Cpus_allowed:")).forEach(affinities::add);
      }
    }
    return affinities;
  }

  private static Set<String> readCompilerAffinities(ProcessHandle process) throws IOException {
    Set<String> affinities = new HashSet<>();
    for (Path thread : MoreFiles.listFiles(Path.of("/proc/" + process.pid() + "/task"))) {
      try {
        if (Files.readString(thread.resolve("comm")).contains("Compiler")) {
          affinities.add(readAffinity(thread.resolve("status")));
        }
      } catch (IOException e) {
        // The thread has exited.
      }
    }
    return affinities;
  }

  private static String readAffinity(Path statusFile) throws IOException {
    return Files.readAllLines(statusFile).stream()
        .filter(line -> line.startsWith("Cpus_allowed:"))
        .findFirst()
        .orElseThrow();
  }
}
