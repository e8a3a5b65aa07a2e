package io.pinlog.cli.cluster;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster init}. */
@Command(
    name = "init",
    description =
        "Create a cluster of the contacted node and the nodes in its --join list. Safe to repeat.")
public final class InitCommand extends ClientCommand {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMinutes(3);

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

  @Override
  protected void runCommand(PinlogClient client) {
    ClusterClient cluster = new ClusterClient(client);
    ClusterMap map = Futures.await(cluster.initializeCluster(replicationFactor, partitionCount));
    new StatusPoller(cluster, this::printProgress, ELECTION_TIMEOUT)
        .waitUntilDone(InitCommand::describePendingElections);
    printResult(
        ApiJson.formatMessage(map),
        "Cluster %s is initialized, with %d nodes and %d partitions."
            .formatted(map.getClusterId(), map.getNodesCount(), map.getGroupsCount() - 1));
  }

  private static Optional<String> describePendingElections(ClusterStatus status) {
    long groupCount =
        status.getGroupsList().stream().filter(group -> !group.getAvailable()).count();
    return status.getAvailable()
        ? Optional.empty()
        : Optional.of(groupCount + " groups to elect a leader");
  }
}
