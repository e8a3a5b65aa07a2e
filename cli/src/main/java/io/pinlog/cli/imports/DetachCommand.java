package io.pinlog.cli.imports;

import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "detach",
    description =
        "Stop checking the fence in a completed import's source, once no legacy writer can reach it.")
final class DetachCommand extends ExistingImportCommand {
  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    ImportAdministrator administrator = createAdministrator(client);
    administrator.detachSource();
    printSummary(administrator.getStatus());
  }
}
