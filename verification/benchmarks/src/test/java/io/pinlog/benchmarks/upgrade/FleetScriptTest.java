package io.pinlog.benchmarks.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.local.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every role of {@code scripts/fleet} on this machine. */
final class FleetScriptTest {
  private static final long MAX_UNWRITABLE_MS = 2_000;
  private static final String REPORT_COMMAND =
      "fleet/bin/fleet report results || ! tail results/*/*.log";

  @TempDir Path directory;

  @Test
  void scheduleRunsUnattendedAndTheReportRequiresEveryAudit() throws Exception {
    // The copy of the checkout links to the built modules, and cannot rebuild them.
    runScript(
        0,
        """
        chmod 755 .
        mkdir checkout
        ln -s "$ROOT"/* checkout
        rm -f checkout/{scripts,target,dist}
        cp -r "$ROOT/scripts" checkout
        echo 'build_if_needed() { :; }' >checkout/scripts/lib/build.sh
        checkout/scripts/fleet package fleet

        export PINLOG_WORKER_JAVA_OPTIONS='-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2'
        export PINLOG_JAVA_OPTIONS="$PINLOG_WORKER_JAVA_OPTIONS -Xmx512m -Dpinlog.warmUp.maxSeconds=0"
        schedule="--servers 127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d --source 127.0.0.1:%d
          --start $((EPOCHSECONDS + 15)) --phases restart=1:5,import:2,takeover:5,rollback:2,cutover:26"
        trap 'for index in 0 1 2; do fleet/bin/fleet stop --data-dir "$PWD/data$index" || true; done' EXIT
        for index in 0 1 2; do
          fleet/bin/fleet node $schedule --index $index --data-dir "$PWD/data$index" --output-dir results/$index &
        done
        fleet/bin/fleet load $schedule --index 0 --streams 100 --rate 20 --output-dir results/load \
          --mix-streams 20 --mix-rate 10 --mix-releases 2 --http-percent 20 &
        fleet/bin/fleet source $schedule --rows 1000 --change-rate 20 --data-dir source --output-dir results/source &
        fleet/bin/fleet importer $schedule --output-dir results/importer &
        wait
        """
            .formatted(
                FreePorts.reservePort(),
                FreePorts.reservePort(),
                FreePorts.reservePort(),
                FreePorts.reservePort()));

    // A busy machine can miss the cutover's time limit. That must be the only violation.
    JsonNode importResult =
        new ObjectMapper().readTree(directory.resolve("results/source/import.json").toFile());
    int lateCount = importResult.path("maxUnwritableMs").asLong(0) > MAX_UNWRITABLE_MS ? 1 : 0;
    String report = runScript(lateCount, REPORT_COMMAND);
    assertThat(importResult.path("violationCount").asInt(-1)).as("%s", report).isEqualTo(lateCount);
    assertThat(report).contains("\"nodeCount\":3", "\"3.takeover\":", "\"maxUnwritableMs\":");
    // Every other check passes, so the import's violations alone decide the exit code.
    for (int violationCount = 0; violationCount <= 1; violationCount++) {
      Files.writeString(
          directory.resolve("results/source/import.json"),
          "{\"violationCount\":%d}".formatted(violationCount));
      runScript(violationCount, REPORT_COMMAND);
    }
    assertThat(report).contains("episodes of at least 2000 ms", "ready: 1 servers", "replayed: ");
    assertThat(directory.resolve("results/1/samples.txt"))
        .content()
        .matches("(\\d+( \\d+){10}\n)+");
    assertThat(directory.resolve("results/load.svg")).isNotEmptyFile();
    assertThat(directory.resolve("results/mix.svg")).isNotEmptyFile();
    assertThat(directory.resolve("results/1/node.log"))
        .content()
        .containsPattern("(?s)Started worker.*Started worker");

    assertThat(runScript(1, "rm results/source/import.json; fleet/bin/fleet report results"))
        .contains("Failed: the import has no audit");
  }

  @Test
  void sourceRefusesAScheduleWithoutACutover() throws Exception {
    assertThat(
            runScript(
                2,
                """
                "$ROOT/scripts/fleet" source --servers 127.0.0.1:1 --source 127.0.0.1:2 --start 0 \
                  --phases import:1 --data-dir source --output-dir results
                """))
        .contains("Expected the phase cutover in --phases, found import:1");
  }

  private String runScript(int expectedExitCode, String script)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("script.log");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euc", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().put("ROOT", System.getProperty("pinlog.root"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    if (!process.waitFor(Duration.ofMinutes(10))) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().waitFor();
    }
    String output = Files.readString(outputFile);
    assertThat(process.exitValue()).as("%s", output).isEqualTo(expectedExitCode);
    return output;
  }
}
