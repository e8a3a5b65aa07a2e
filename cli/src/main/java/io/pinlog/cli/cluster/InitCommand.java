package io.pinlog.cli.cluster;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.backup.StandbyCluster;
import io.pinlog.backup.StandbyLocation;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster init}. */
@Command(
    name = "init",
    description =
        "Create a cluster of the contacted node, its --join list and the nodes that join those. Safe to repeat.")
public final class InitCommand extends ClientCommand {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(3);

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each partition: 3 or 5. Default: 3.")
  private int replicationFactor;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "A power of two. Default: the smallest that is at least twice the node count.")
  private int partitionCount;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "First wait, for up to 3 minutes, until N nodes are running.")
  private int minNodeCount;

  @Option(
      names = "--standby-of",
      paramLabel = "LOCATION",
      description =
          "Make the empty cluster a standby, which follows the location of `pinlog backup create --continuous`.")
  private @Nullable String primaryLocation;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    Optional<StandbyLocation> primary =
        Optional.ofNullable(primaryLocation)
            .map(BackupCommand::openLocation)
            .map(StandbyLocation::new);
    if (primary.isPresent()) {
      primary.get().readLatestCut();
    }
    ClusterClient cluster = new ClusterClient(client);
    ClusterMap map =
        Futures.await(
            new ClusterClient(minNodeCount > 0 ? client.withTimeout(STARTUP_TIMEOUT) : client)
                .initializeCluster(
                    InitializeCluster.newBuilder()
                        .setReplicationFactor(replicationFactor)
                        .setPartitionCount(partitionCount)
                        .setMinNodeCount(minNodeCount)
                        .build()));
    new StatusPoller(cluster, this::printProgress, STARTUP_TIMEOUT)
        .waitUntilDone(InitCommand::describePendingElections);
    if (primary.isPresent()) {
      new StandbyCluster(client, this::printProgress).startFollowing(primary.get());
    }
    printResult(
        ApiJson.formatMessage(map),
        "Cluster %s is initialized, with %d nodes and %d partitions.%s"
            .formatted(
                map.getClusterId(),
                map.getNodesCount(),
                map.getGroupsCount() - 1,
                primary.map(location -> " It is a standby of " + location + ".").orElse("")));
  }

  private static Optional<String> describePendingElections(ClusterStatus status) {
    long groupCount =
        status.getGroupsList().stream().filter(group -> !group.getAvailable()).count();
    return status.getAvailable()
        ? Optional.empty()
        : Optional.of(groupCount + " groups to elect a leader");
  }
}
