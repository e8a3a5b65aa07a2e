package io.pinlog.cli.cluster;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.SearchState;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import java.time.Duration;
import java.util.Set;
import picocli.CommandLine.Command;

/** {@code pinlog cluster finalize-upgrade}. */
@Command(
    name = "finalize-upgrade",
    description =
        "Enable the formats of the build that every node runs. This ends the option to roll back.")
public final class FinalizeUpgradeCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  record FinalizationJson(int featureLevel) {}

  @Override
  protected void runCommand(PinlogClient client) throws InterruptedException {
    ClusterClient cluster = new ClusterClient(client);
    if (FeatureLevels.getActiveLevel(await(cluster.getClusterMap())) < FeatureLevels.FOURTH_LEVEL) {
      awaitSearches(client, Set.of(SearchState.SEARCH_RUNNING));
    }
    int level = FeatureLevels.getActiveLevel(await(cluster.finalizeUpgrade()));
    if (level >= FeatureLevels.FOURTH_LEVEL) {
      awaitSearches(client, Set.of(SearchState.SEARCH_RUNNING, SearchState.SEARCH_FOUND));
    }
    printResult(
        new FinalizationJson(level),
        "The cluster is at feature level " + level + ", the highest that its nodes support.");
  }

  /**
   * At feature level 4, a projection's reads fail until its search for missed state changes has
   * ended. Waiting first only avoids that, so a projection without a status is skipped.
   */
  private void awaitSearches(PinlogClient client, Set<SearchState> awaitedStates)
      throws InterruptedException {
    RequestExecutor executor = client.withTimeout(STATUS_TIMEOUT);
    try {
      for (ApplicationState state : await(new DeployClient(client).listApplications())) {
        for (ProjectionManifest projection : state.getDeployment().getProjectionsList()) {
          awaitSearch(new ProjectionClient(executor), projection.getName(), awaitedStates);
        }
      }
    } catch (PinlogException e) {
      printProgress("Cannot list the projections: " + e.getMessage());
    }
  }

  private void awaitSearch(ProjectionClient projections, String name, Set<SearchState> awaited)
      throws InterruptedException {
    try {
      for (int pollCount = 0;
          await(projections.getStatus(name)).getPartitionsList().stream()
              .anyMatch(partition -> awaited.contains(partition.getSearchState()));
          pollCount++) {
        if (pollCount == 0) {
          printProgress("Waiting for projection " + name + " to search for missed state changes");
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (PinlogException e) {
      printProgress("Projection " + name + " has no status: " + e.getMessage());
    }
  }
}
