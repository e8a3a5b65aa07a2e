package io.pinlog.server.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.core.placement.CpuShortage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuSamplerTest {
  @TempDir Path directory;

  @Test
  void countsStolenTimeButNotOtherCoresOrLowPriorityWorkOfOtherProcesses() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("self")).resolve("status"),
        "Cpus_allowed:\t00000000,00000002\nCpus_allowed_list:\t1\n");
    CpuSampler sampler = new CpuSampler(directory);
    for (int second = 1; second <= 10; second++) {
      Files.writeString(
          directory.resolve("stat"),
          "cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 %d 0 0 0 0 0 0 0 0 0\ncpu1 %d %d 0 0 0 0 0 %d 0 0\nctxt 7\n"
              .formatted(100 * second, 30 * second, 60 * second, 10 * second));
      // The core's user column has the time of the thread without a lowered priority.
      writeStat("self", 25 * second, 6);
      writeStat("self/task/7", 20 * second, 6);
      writeStat("self/task/8", 5 * second, 0);
      sampler.sampleCounters(0, 1_000L * second);
    }
    assertThat(sampler.getPercent()).isBetween(59, 60);
    assertThat(sampler.getStolenPercent()).isEqualTo(10);
  }

  @Test
  void reportsNoUseWithoutCounters() {
    CpuSampler sampler = new CpuSampler(directory);
    sampler.sampleCounters(0, 0);
    assertThat(sampler.getPercent()).isZero();
  }

  @Test
  void shortageExcludesTheStoreTheWorkerInterruptsAndLowPriorityWork() throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve("self")).resolve("status"), "");
    CpuSampler sampler = new CpuSampler(directory);
    List<CpuShortage> samples = new ArrayList<>();
    for (int second = 0; second < 2; second++) {
      Files.writeString(
          directory.resolve("stat"),
          "cpu0 %d %d 0 %d 0 0 %d %d 0 0\n"
              .formatted(60 * second, 3 * second, 5 * second, 7 * second, 25 * second));
      writeStat("self", 10 * second, 0);
      writeStat("42", 20 * second, 0);
      sampler.recordStall(900);
      sampler.sampleCounters(42, 1_000L * second).ifPresent(samples::add);
      assertThat(sampler.sampleCounters(42, 1_000L * second + 100)).isEmpty();
    }
    assertThat(samples).containsExactly(CpuShortage.NONE, new CpuShortage(70, 55, 5));
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "80, 80"})
  void runnableLoopHasStalledOnlyBesideIdleCores(int idlePercent, int expectedPercent)
      throws IOException {
    Path schedstat = Files.createDirectory(directory.resolve("thread-self")).resolve("schedstat");
    writeStat("self", 0, 0);
    Files.writeString(directory.resolve("self/status"), "");
    Files.writeString(directory.resolve("stat"), "cpu0 0 0 0 0 0 0 0 0 0 0\n");
    CpuSampler sampler = new CpuSampler(directory);
    sampler.sampleCounters(0, 0);

    Files.writeString(schedstat, "200000000 700000000 9\n");
    Files.writeString(
        directory.resolve("stat"),
        "cpu0 %d 0 0 %d 0 0 0 0 0 0\n".formatted(100 - idlePercent, idlePercent));
    sampler.recordStall(800);

    assertThat(sampler.sampleCounters(0, 1_000).map(CpuShortage::stalledPercent))
        .contains(expectedPercent);
  }

  private void writeStat(String name, int userTicks, int niceness) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve(name)).resolve("stat"),
        "7 (a b) S 1 7 7 0 -1 0 0 0 0 0 %d 0 0 0 26 %d 30 0\n".formatted(userTicks, niceness));
  }
}
