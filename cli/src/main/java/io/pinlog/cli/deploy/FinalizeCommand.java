package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code pinlog finalize}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "finalize",
    description = "Verify every history after a takeover, and end shadow execution.")
public final class FinalizeCommand extends ProgressCommand implements TopLevelCommand {
  @Parameters(paramLabel = "APP", description = "The application.")
  private String application = "";

  @Override
  protected void runCommand(PinlogClient client) {
    printRollout(
        await(new DeployClient(client).finalizeTakeover(application, this::printRolloutProgress)));
  }
}
