package io.pinlog.benchmarks.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Command;

class ScenarioTest {
  @TempDir Path parentDirectory;

  @Command(name = "scripted")
  private static final class ScriptedScenario extends Scenario {
    private final Consumer<ScenarioRun> script;

    ScriptedScenario(Consumer<ScenarioRun> script) {
      this.script = script;
    }

    @Override
    protected long runScenario(ScenarioRun run) {
      script.accept(run);
      return 0;
    }
  }

  @Test
  void stepAtTheLimitPassesAndLeavesNoFiles() throws IOException {
    assertThat(runScript(run -> run.checkStepLimit("Warm-up", 2_000))).isZero();
    assertThat(parentDirectory).isEmptyDirectory();
  }

  @Test
  void stepAboveTheLimitFailsAndKeepsTheSeedAndTheViolations() throws IOException {
    assertThat(runScript(run -> run.checkStepLimit("Warm-up", 2_000.5))).isOne();
    JsonNode failure = readFailure();
    assertThat(failure.path("seed").asLong()).isEqualTo(42);
    assertThat(failure.path("violationsByKind")).hasToString("{\"LATE\":1}");
    assertThat(failure.path("violations").path(0).asText())
        .isEqualTo("LATE: Warm-up: expected steps of at most 2000 ms, found 2001 ms");
  }

  @Test
  void exceptionKeepsTheSeedAndTheEarlierViolations() throws IOException {
    assertThat(
            runScript(
                run -> {
                  run.checkStepLimit("Failover", 3_000);
                  throw new IllegalStateException("The cluster did not recover");
                }))
        .isOne();
    JsonNode failure = readFailure();
    assertThat(failure.path("seed").asLong()).isEqualTo(42);
    assertThat(failure.path("violationsByKind")).hasToString("{\"LATE\":1}");
    assertThat(failure.path("exception").asText()).contains("The cluster did not recover");
  }

  private int runScript(Consumer<ScenarioRun> script) throws IOException {
    // The scripts send no request, so the address needs no node.
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new CommandLine(new ScriptedScenario(script))
          .execute(
              "--seed=42",
              "--address=127.0.0.1:" + socket.getLocalPort(),
              "--data-dir=" + parentDirectory);
    }
  }

  private JsonNode readFailure() throws IOException {
    Path directory = Iterables.getOnlyElement(MoreFiles.listFiles(parentDirectory));
    return new ObjectMapper().readTree(directory.resolve("failure.json").toFile());
  }
}
