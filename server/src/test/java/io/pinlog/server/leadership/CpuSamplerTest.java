package io.pinlog.server.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuSamplerTest {
  @TempDir Path directory;

  @Test
  void countsStolenTimeButNotOtherCoresOrLowPriorityWorkOfOtherProcesses() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("self")).resolve("status"),
        "Cpus_allowed:\t00000000,00000002\nCpus_allowed_list:\t1\n");
    CpuSampler sampler = new CpuSampler(directory);
    int percent = 0;
    for (int second = 1; second <= 10; second++) {
      Files.writeString(
          directory.resolve("stat"),
          "cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 %d 0 0 0 0 0 0 0 0 0\ncpu1 %d %d 0 0 0 0 0 %d 0 0\nctxt 7\n"
              .formatted(100 * second, 30 * second, 60 * second, 10 * second));
      // The core's user column has the time of the thread without a lowered priority.
      writeStat("self", 25 * second, 6);
      writeStat("self/task/7", 20 * second, 6);
      writeStat("self/task/8", 5 * second, 0);
      percent = sampler.samplePercent(1_000L * second);
    }
    assertThat(percent).isBetween(59, 60);
    assertThat(sampler.getStolenPercent()).isEqualTo(10);
  }

  @Test
  void reportsNoUseWithoutCounters() {
    assertThat(new CpuSampler(directory).samplePercent(0)).isZero();
  }

  private void writeStat(String name, int userTicks, int niceness) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve(name)).resolve("stat"),
        "7 (a b) S 1 7 7 0 -1 0 0 0 0 0 %d 0 0 0 26 %d 30 0\n".formatted(userTicks, niceness));
  }
}
