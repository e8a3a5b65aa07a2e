package io.pinlog.cli.imports;

import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "rollback",
    description =
        "Return the live buckets to the legacy source. Refused where a workflow has appended, and after the import has completed.")
final class RollbackCommand extends ExistingImportCommand {
  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    ImportAdministrator administrator = createAdministrator(client);
    administrator.rollBackCutover();

    printSummary(administrator.getStatus());
  }
}
