package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.auto.service.AutoService;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog deploy}. */
@AutoService(TopLevelCommand.class)
@Command(name = "deploy", description = "Check a release and roll it out.")
public final class DeployCommand extends ProgressCommand implements TopLevelCommand {
  @Parameters(paramLabel = "APP.jar", description = "The release.")
  private Path jar = Path.of("");

  @Option(
      names = "--takeover",
      description =
          "Replace the code of existing logic versions, if every history replays to the same digests.")
  private boolean takeover;

  @Option(names = "--dry-run", description = "Run every check and replay, but change nothing.")
  private boolean dryRun;

  @Option(
      names = "--ramp",
      paramLabel = "PERCENT",
      description = "The share of new streams that start on the new logic versions. Default: 100.")
  private int rampPercent = 100;

  @Mixin private AcceptedFields acceptedFields = new AcceptedFields();

  @Option(
      names = "--skip-unreplayable",
      description =
          "Skip the comparison of streams on which the previous release exceeds its time or memory limit.")
  private boolean skipUnreplayable;

  @Option(
      names = "--remove-projection",
      paramLabel = "NAME",
      description =
          "Confirm the removal of a deployed projection that the release lacks. Repeatable.")
  private List<String> removedProjections = new ArrayList<>();

  @Option(
      names = "--continue-build",
      paramLabel = "NAME",
      description =
          "Keep the rows of a projection's pending build although its code changes. Repeatable.")
  private List<String> continuedBuilds = new ArrayList<>();

  @Mixin private BindOption bindOption = new BindOption();

  @Option(names = "--fail-on-warning", description = "Refuse the deploy if its plan has a warning.")
  private boolean failOnWarning;

  @Mixin private ExpectedGeneration expectedGeneration = new ExpectedGeneration();

  @Override
  protected void runCommand(PinlogClient client) {
    DeployOptions.Builder options =
        DeployOptions.newBuilder()
            .setTakeover(takeover)
            .setSkipUnreplayable(skipUnreplayable)
            .setRampPercent(rampPercent)
            .addAllRemoveProjections(removedProjections)
            .addAllContinueBuilds(continuedBuilds)
            .addAllBinds(bindOption.values)
            .setFailOnWarning(failOnWarning);
    expectedGeneration.value.ifPresent(options::setExpectedGeneration);
    printRollout(
        await(
            new DeployClient(client)
                .deployRelease(
                    jar,
                    options.build(),
                    acceptedFields.paths,
                    dryRun,
                    this::printRolloutProgress)));
  }
}
