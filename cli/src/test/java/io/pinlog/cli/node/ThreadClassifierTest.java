package io.pinlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.pinlog.cli.warmup.KernelThreads;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ThreadClassifierTest {
  private final int[] cores = KernelThreads.readProcessCores().stream().toArray();

  @BeforeEach
  void requireCustomSlices() {
    assumeTrue(
        Files.exists(Path.of("/proc/thread-self/sched"))
            && Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.12"))
                >= 0);
  }

  @Test
  void sliceFollowsTheName() throws Exception {
    assertThat(readAfterScan("pinlog-link", 0, "sched")).containsPattern("se.slice +: +300000\n");
    assertThat(readAfterScan("pinlog-follow-1", 0, "sched"))
        .containsPattern("se.slice +: +100000000\n");
    assertThat(readAfterScan("other", 0, "sched"))
        .doesNotContainPattern("se.slice +: +(300000|100000000)\n");
  }

  @Test
  void onlyStorageThreadsLoseWeight() throws Exception {
    int niceness = readNiceness("other");

    assertThat(readNiceness("pinlog-store-1")).isEqualTo(Math.max(5, niceness));
    assertThat(readNiceness("pinlog-follow-1")).isEqualTo(niceness);
  }

  @Test
  void collectorThreadIsPinnedUnlessCoresAreSpare() throws Exception {
    assumeTrue(cores.length > 1);
    String pinnedLine = "Cpus_allowed_list:\t" + cores[1] + "\n";

    assertThat(readAfterScan("GC Thread#1", cores.length, "status")).contains(pinnedLine);
    assertThat(readAfterScan("GC Thread#1", cores.length - 1, "status")).doesNotContain(pinnedLine);
  }

  private static int readNiceness(String threadName) throws Exception {
    String stat = readAfterScan(threadName, 0, "stat");
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }

  /** Returns the file {@code fileName} of a new thread, after a scan has found that thread. */
  private static String readAfterScan(String threadName, int collectorThreadCount, String fileName)
      throws Exception {
    FutureTask<String> task =
        new FutureTask<>(
            () -> {
              new ThreadClassifier(collectorThreadCount).classifyNewThreads();
              return Files.readString(Path.of("/proc/thread-self", fileName));
            });
    Thread.ofPlatform().name(threadName).start(task);
    return task.get();
  }
}
