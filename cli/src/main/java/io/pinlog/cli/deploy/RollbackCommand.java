package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.auto.service.AutoService;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog rollback}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "rollback",
    description = "Undo an application's last deploy, or abort the one in progress.")
public final class RollbackCommand extends ProgressCommand implements TopLevelCommand {
  @Parameters(paramLabel = "APP", description = "The application.")
  private String application = "";

  @Option(
      names = "--to",
      paramLabel = "GENERATION",
      description = "The generation to restore; see `pinlog release history`.")
  private long generation;

  @Option(
      names = "--park",
      description = "Park the streams that started on a withdrawn logic version.")
  private boolean park;

  @Option(
      names = "--keep",
      description =
          "Let the logic versions that the generation lacks continue on the code that they run now.")
  private boolean keep;

  @Option(
      names = "--immediate",
      description =
          "Stop the withdrawn release first, even if steps must then wait for their histories' replay.")
  private boolean immediate;

  @Mixin private BindOption bindOption = new BindOption();

  @Option(names = "--dry-run", description = "Show the result, but change nothing.")
  private boolean dryRun;

  @Option(
      names = "--undo",
      paramLabel = "GENERATION",
      description =
          "The deploy to undo, which must be the last in effect. Required after a rollback.")
  private long undoGeneration;

  @Mixin private ExpectedGeneration expectedGeneration = new ExpectedGeneration();

  @Override
  protected void runCommand(PinlogClient client) {
    RollbackOptions.Builder options =
        RollbackOptions.newBuilder()
            .setToGeneration(generation)
            .setPark(park)
            .setKeep(keep)
            .setImmediate(immediate)
            .addAllBinds(bindOption.values)
            .setUndoGeneration(undoGeneration);
    expectedGeneration.value.ifPresent(options::setExpectedGeneration);
    printRollout(
        await(
            new DeployClient(client)
                .rollBackApplication(
                    application, options.build(), dryRun, this::printRolloutProgress)));
  }
}
