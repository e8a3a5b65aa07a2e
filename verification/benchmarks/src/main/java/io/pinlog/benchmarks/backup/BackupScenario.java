package io.pinlog.benchmarks.backup;

import static io.pinlog.client.Futures.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the backup commands, including their JVM's start, and audits the restored cluster. */
@Command(
    name = "backup",
    description = "A full backup, an incremental one after 10%% more steps, and a restore.")
public final class BackupScenario extends Scenario {
  private static final int RECORDS_PER_STREAM = 100;
  private static final Duration COMMAND_TIMEOUT = Duration.ofHours(1);

  @Option(
      names = "--streams",
      description = "Workflows, each with " + RECORDS_PER_STREAM + " steps of 512 bytes.")
  private int streamCount = 10_000;

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    try (LoadGenerator load = run.createCounterLoad(streamCount)) {
      load.preloadStreams(_ -> RECORDS_PER_STREAM);
      measureCommand(run, "fullBackup", "create", run.addresses());
      load.preloadStreams(_ -> RECORDS_PER_STREAM / 10);
      JsonNode backup = measureCommand(run, "incrementalBackup", "create", run.addresses());
      run.putResult("backupBytes", backup.path("sizeBytes").asLong());
      try (LocalCluster target = startCluster(run.directory().resolve("restored"));
          PinlogClient client = target.connectClient()) {
        measureCommand(run, "restore", "restore", target.getAddresses());
        LOG.info("Auditing");
        return load.auditHistories(new StoreHistoryReader(client));
      }
    }
  }

  private static JsonNode measureCommand(
      ScenarioRun run, String resultName, String command, String addresses) {
    long startNanos = System.nanoTime();
    try (CliProcess process =
        new CliProcess(
            run.directory(),
            Map.of("PINLOG_ADDRESS", addresses),
            "backup",
            command,
            run.directory().resolve("backups").toString(),
            "--json")) {
      CliProcess.Result result = process.awaitResult(COMMAND_TIMEOUT).requireSuccess();
      run.putResult(resultName + "Seconds", (System.nanoTime() - startNanos) / 1e9);
      LOG.info("{}", run.results());
      return result.parseJson();
    }
  }
}
