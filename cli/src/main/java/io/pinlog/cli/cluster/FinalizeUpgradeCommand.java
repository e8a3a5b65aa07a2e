package io.pinlog.cli.cluster;

import io.pinlog.api.FeatureLevels;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import picocli.CommandLine.Command;

/** {@code pinlog cluster finalize-upgrade}. */
@Command(
    name = "finalize-upgrade",
    description =
        "Enable the formats of the build that every node runs. This ends the option to roll back.")
public final class FinalizeUpgradeCommand extends ClientCommand {
  record FinalizationJson(int featureLevel) {}

  @Override
  protected void runCommand(PinlogClient client) {
    int level =
        FeatureLevels.getActiveLevel(Futures.await(new ClusterClient(client).finalizeUpgrade()));
    printResult(
        new FinalizationJson(level),
        "The cluster is at feature level " + level + ", the highest that its nodes support.");
  }
}
