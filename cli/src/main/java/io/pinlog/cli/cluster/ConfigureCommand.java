package io.pinlog.cli.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster configure}. */
@Command(
    name = "configure",
    description = "Change the given placement settings, and show all of them.")
public final class ConfigureCommand extends ClientCommand {
  @Option(
      names = "--rebalancing",
      arity = "1",
      paramLabel = "true|false",
      description =
          "Whether replicas and leaders move, and partitions split, to balance the nodes.")
  private @Nullable Boolean rebalancing;

  @Option(
      names = "--repair-delay",
      paramLabel = "SECONDS",
      description = "Rebuild the replicas of a node that is unreachable this long. 0: never.")
  private @Nullable Integer repairDelaySeconds;

  @Option(
      names = "--move-rate",
      paramLabel = "MIB_PER_SECOND",
      description = "The rate at which one node sends moving replicas.")
  private @Nullable Integer moveMibPerSecond;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Split until there are N partitions, a power of two. 0: at least two per node.")
  private @Nullable Integer partitionCount;

  @Override
  protected void runCommand(PinlogClient client) {
    PlacementSettings.Builder changes = PlacementSettings.newBuilder();
    Optional.ofNullable(rebalancing).ifPresent(changes::setRebalancing);
    Optional.ofNullable(repairDelaySeconds).ifPresent(changes::setRepairDelaySeconds);
    Optional.ofNullable(moveMibPerSecond).ifPresent(changes::setMoveMibPerSecond);
    Optional.ofNullable(partitionCount).ifPresent(changes::setPartitionCount);
    ClusterClient cluster = new ClusterClient(client);
    PlacementSettings settings =
        ClusterMaps.resolveSettings(
            Futures.await(
                changes.getAllFields().isEmpty()
                    ? cluster.getClusterMap()
                    : cluster.changeSettings(changes.build())));
    printResult(
        ApiJson.formatMessage(settings),
        "--rebalancing %s --repair-delay %d --move-rate %d --partitions %d"
            .formatted(
                settings.getRebalancing(),
                settings.getRepairDelaySeconds(),
                settings.getMoveMibPerSecond(),
                settings.getPartitionCount()));
  }
}
