package io.pinlog.cli.cluster;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.SearchState;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster finalize-upgrade}. */
@Command(
    name = "finalize-upgrade",
    description =
        "Enable the formats of the build that every node runs. This ends the option to roll back.")
public final class FinalizeUpgradeCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  record FinalizationJson(int featureLevel) {}

  @Option(
      names = "--skip-searches",
      description =
          "Do not wait for projections to search for missed state changes. Their reads fail until they have.")
  private boolean skipsSearches;

  @Override
  protected void runCommand(PinlogClient client) throws InterruptedException {
    ClusterClient cluster = new ClusterClient(client);
    int previousLevel = FeatureLevels.getActiveLevel(await(cluster.getClusterMap()));
    if (previousLevel < FeatureLevels.FOURTH_LEVEL) {
      awaitSearches(client, Set.of(SearchState.SEARCH_RUNNING))
          .ifPresent(FinalizeUpgradeCommand::refuseFinalization);
    }
    int level = FeatureLevels.getActiveLevel(await(cluster.finalizeUpgrade()));
    if (level >= FeatureLevels.FOURTH_LEVEL && runsProjections(await(cluster.getStatus()))) {
      awaitSearches(client, Set.of(SearchState.SEARCH_RUNNING, SearchState.SEARCH_FOUND))
          .ifPresent(this::printProgress);
      if (previousLevel < FeatureLevels.FOURTH_LEVEL && !skipsSearches) {
        printIncompleteProjections(client);
      }
    }
    printResult(
        new FinalizationJson(level),
        "The cluster is at feature level " + level + ", the highest that its nodes support.");
  }

  /** Names each projection whose reads fail from feature level 4, with the cause and the remedy. */
  private void printIncompleteProjections(PinlogClient client) {
    ProjectionClient projections = new ProjectionClient(client);
    for (ApplicationState state : await(new DeployClient(client).listApplications())) {
      for (ProjectionManifest projection : state.getDeployment().getProjectionsList()) {
        try {
          await(projections.getStatus(projection.getName())).getPartitionsList().stream()
              .map(ProjectionResponse::getIncompleteReason)
              .filter(reason -> !reason.isEmpty())
              .findFirst()
              .ifPresent(
                  reason ->
                      printProgress(
                          "Reads of projection %s now fail. %s"
                              .formatted(projection.getName(), reason)));
        } catch (PinlogException e) {
          printProgress(
              "Cannot tell whether projection %s is readable: %s"
                  .formatted(projection.getName(), e.getFailure().getMessage()));
        }
      }
    }
  }

  /** A standby refuses to list applications, and a fenced primary to report on projections. */
  static boolean runsProjections(ClusterStatus status) {
    return status.getNodesList().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .noneMatch(replica -> replica.hasStandby() || !replica.getFencedBy().isEmpty());
  }

  private static void refuseFinalization(String problem) {
    throw new PinlogException(
        ErrorCode.CONFLICT, problem + "\nCorrect that, or pass --skip-searches");
  }

  /**
   * At feature level 4, a projection's reads fail until its search for missed state changes has
   * ended. Describes a search that an error holds up.
   */
  private Optional<String> awaitSearches(PinlogClient client, Set<SearchState> awaitedStates)
      throws InterruptedException {
    if (skipsSearches) {
      return Optional.empty();
    }
    ProjectionClient projections = new ProjectionClient(client);
    Optional<String> problem = Optional.empty();
    for (ApplicationState state : await(new DeployClient(client).listApplications())) {
      for (ProjectionManifest projection : state.getDeployment().getProjectionsList()) {
        Optional<String> cause = awaitSearch(projections, projection.getName(), awaitedStates);
        problem =
            cause.isEmpty()
                ? problem
                : Optional.of(
                    "Projection %s cannot search for missed state changes: %s"
                        .formatted(projection.getName(), cause.get()));
      }
    }
    return problem;
  }

  private Optional<String> awaitSearch(
      ProjectionClient projections, String name, Set<SearchState> awaitedStates)
      throws InterruptedException {
    for (int pollCount = 0; ; pollCount++) {
      List<ProjectionResponse> partitions;
      try {
        partitions = await(projections.getStatus(name)).getPartitionsList();
      } catch (PinlogException e) {
        return Optional.of(e.getFailure().getMessage());
      }
      if (partitions.stream().noneMatch(found -> awaitedStates.contains(found.getSearchState()))) {
        return partitions.stream()
            .filter(found -> found.getSearchState() == SearchState.SEARCH_BLOCKED)
            .map(found -> found.getError().isEmpty() ? found.getWarning() : found.getError())
            .findFirst();
      } else if (pollCount == 0) {
        printProgress("Waiting for projection " + name + " to search for missed state changes");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
