package io.pinlog.cli.imports;

import io.pinlog.api.PinlogException;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.Importer;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "start",
    description =
        "Run the importer until the cutover is complete. Resumes or takes over an existing import.")
final class StartCommand extends ClientCommand {
  private static final long PROGRESS_INTERVAL_SECONDS = 2;

  @Parameters(paramLabel = "CONFIG", description = "The import's YAML configuration file.")
  private Path configurationFile = Path.of("");

  @Option(
      names = "--cutover",
      description =
          "Cut over as soon as the copy is complete and verified. Exit if the cutover is refused.")
  private boolean cutover;

  @Override
  protected void runCommand(PinlogClient client) throws IOException, InterruptedException {
    ImportConfiguration configuration = ConfigurationParser.parseFile(configurationFile);
    String name = configuration.mapping().name();
    printProgress("Preparing import " + name);
    Importer importer = Importer.acquireImport(client, configuration);
    ImportAdministrator administrator = new ImportAdministrator(client, name);
    if (cutover) {
      administrator.requestCutover(administrator.getStatus().bucketCount());
    } else {
      printProgress("Importing. To finish, run in another shell: pinlog import cutover " + name);
    }
    ScheduledExecutorService reporter = Executors.newSingleThreadScheduledExecutor();
    try {
      reporter.scheduleWithFixedDelay(
          () -> reportProgress(administrator),
          PROGRESS_INTERVAL_SECONDS,
          PROGRESS_INTERVAL_SECONDS,
          TimeUnit.SECONDS);
      importer.runImport(/* stopsOnRefusal= */ cutover);
    } finally {
      reporter.shutdown();
    }
    ImportStatus status = administrator.getStatus().requireNoQuarantine();
    printResult(status, status.formatSummary());
  }

  private void reportProgress(ImportAdministrator administrator) {
    try {
      printProgress(administrator.getStatus().formatSummary());
    } catch (PinlogException e) {
      printProgress("The import's status is unavailable: " + e.getMessage());
    }
  }
}
