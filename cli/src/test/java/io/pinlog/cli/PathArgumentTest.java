package io.pinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class PathArgumentTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "stream export claim/1 --output s3://exports/claim",
        "cluster start --data-dir s3://data",
        "deploy https://127.0.0.1/app.jar"
      })
  void refusesAUrlBeforeTheCommandRuns(String line) {
    String[] arguments = line.split(" ", -1);
    assertThatThrownBy(() -> Main.createCommandLine(arguments).parseArgs(arguments))
        .isInstanceOf(CommandLine.ParameterException.class)
        .hasMessageContaining("expected a local path, found the URL");
  }

  @Test
  void acceptsALocalNameWithAColon() {
    assertThat(Main.parsePath("./s3://backups")).isEqualTo(Path.of("./s3:/backups"));
    assertThat(Main.parsePath("backup-12:00")).isEqualTo(Path.of("backup-12:00"));
  }
}
