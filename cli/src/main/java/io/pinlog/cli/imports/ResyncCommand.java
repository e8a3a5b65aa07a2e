package io.pinlog.cli.imports;

import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportPlanner;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "resync",
    description =
        "Start an import over after a gap or an abandonment. The next importer retracts the rows of every bucket that is not live, and copies them again. For a completed import, close the fences and install the triggers that its source has lost.")
final class ResyncCommand extends ClientCommand {
  @Parameters(paramLabel = "CONFIG", description = "The import's YAML configuration file.")
  private Path configurationFile = Path.of("");

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    ImportConfiguration configuration = ConfigurationParser.parseFile(configurationFile);
    new ImportPlanner(client, configuration).resynchronizeImport();
    ImportStatus status =
        new ImportAdministrator(client, configuration.mapping().name()).getStatus();
    printResult(status, status.formatSummary());
  }
}
