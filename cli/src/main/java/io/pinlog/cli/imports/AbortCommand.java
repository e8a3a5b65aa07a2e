package io.pinlog.cli.imports;

import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "abort",
    description =
        "Stop a cutover and reopen its fences. Live buckets stay live, and the import continues.")
final class AbortCommand extends ExistingImportCommand {
  @Option(
      names = "--abandon",
      description =
          "Also end the import and remove its replication slot and triggers. Only resync starts it again.")
  private boolean abandon;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    ImportAdministrator administrator = createAdministrator(client);
    if (abandon) {
      administrator.abandonImport();
    } else {
      administrator.abortCutover();
      printProgress("No cutover is in progress now. The import continues; --abandon ends it.");
    }

    printSummary(administrator.getStatus());
  }
}
