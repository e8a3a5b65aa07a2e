package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog finalize}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "finalize",
    description = "Verify every history after a takeover, and end shadow execution.")
public final class FinalizeCommand extends ProgressCommand implements TopLevelCommand {
  @Parameters(paramLabel = "APP", description = "The application.")
  private String application = "";

  @Option(
      names = "--skip-unreplayable",
      description =
          "Skip closed streams, and records before a reset or migration, that the previous release cannot replay either, and the comparison of streams on which it exceeds a limit.")
  private boolean skipUnreplayable;

  @Mixin private AcceptedFields acceptedFields = new AcceptedFields();

  @Override
  protected void runCommand(PinlogClient client) {
    printRollout(
        await(
            new DeployClient(client)
                .finalizeTakeover(
                    application,
                    skipUnreplayable,
                    acceptedFields.paths,
                    this::printRolloutProgress)));
  }
}
