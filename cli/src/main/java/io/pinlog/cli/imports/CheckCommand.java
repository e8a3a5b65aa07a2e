package io.pinlog.cli.imports;

import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportPlanner;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.source.CheckReport;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description =
        "Verify an import's preconditions and print the SQL that it would install. Changes nothing.")
final class CheckCommand extends ClientCommand {
  @Parameters(paramLabel = "CONFIG", description = "The import's YAML configuration file.")
  private Path configurationFile = Path.of("");

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    CheckReport report =
        new ImportPlanner(client, ConfigurationParser.parseFile(configurationFile)).checkImport();
    report.warnings().forEach(warning -> printProgress("Warning: " + warning));
    report.requireNoErrors();
    printResult(
        report,
        report.sql().isEmpty()
            ? "Every precondition holds."
            : "-- Every precondition holds. pinlog import start executes:\n" + report.sql());
  }
}
