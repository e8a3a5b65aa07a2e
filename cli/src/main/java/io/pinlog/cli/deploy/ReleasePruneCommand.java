package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.cli.ClientCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "prune",
    description = "Delete the snapshots that no release reads. The cluster also does this hourly.")
final class ReleasePruneCommand extends ClientCommand {
  @Override
  protected void runCommand(PinlogClient client) {
    long deletedCount = await(new DeployClient(client).collectSnapshots()).getRecordCount();
    printResult(
        Map.of("deletedSnapshotCount", deletedCount),
        "Deleted %,d unused snapshots.".formatted(deletedCount));
  }
}
