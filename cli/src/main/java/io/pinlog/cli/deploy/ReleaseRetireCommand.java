package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "retire", description = "Remove a release that no history needs.")
final class ReleaseRetireCommand extends ClientCommand {
  @Mixin private final ReleaseParameter release = new ReleaseParameter();

  @Option(names = "--dry-run", description = "Run every check, but change nothing.")
  private boolean dryRun;

  @Mixin private BindOption bindOption = new BindOption();

  @Override
  protected void runCommand(PinlogClient client) {
    DeployClient deploys = new DeployClient(client);
    ReleaseManifest manifest = release.fetchManifest(deploys);
    Rollout rollout =
        await(
            deploys.retireRelease(
                manifest.getApplication(), manifest.getRelease(), bindOption.values, dryRun));
    String summary =
        "%s release %s."
            .formatted(
                dryRun ? "Would retire" : "Retired",
                RolloutText.formatRelease(manifest.getRelease()));
    printResult(
        ApiJson.formatMessage(rollout),
        dryRun ? summary : summary + " " + RolloutText.formatRollout(rollout));
  }
}
