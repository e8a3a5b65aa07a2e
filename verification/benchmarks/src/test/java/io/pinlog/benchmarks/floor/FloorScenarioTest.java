package io.pinlog.benchmarks.floor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class FloorScenarioTest {
  @Test
  void localNodesAnswerEveryRequestAndDeleteTheirFiles(@TempDir Path directory) {
    assertThat(
            new CommandLine(new FloorScenario())
                .execute("--rate=100", "--seconds=1", "--data-dir=" + directory))
        .isZero();
    assertThat(directory).isEmptyDirectory();
  }
}
