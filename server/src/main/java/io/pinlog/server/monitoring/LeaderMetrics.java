package io.pinlog.server.monitoring;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.prometheus.metrics.model.registry.MultiCollector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * The metrics of streams, projections, rollouts and imports. A node reports only on the groups that
 * it leads, so that each partition is counted once in a sum over all nodes.
 */
public final class LeaderMetrics {
  /** Below the default scrape timeout of Prometheus, which is 10 s. */
  private static final Duration COLLECTION_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration CACHE_DURATION = Duration.ofSeconds(5);
  private static final Map<String, ToDoubleFunction<VersionCount>> COUNTS_BY_STATUS =
      Map.of(
          "open", VersionCount::getOpenCount,
          "closed", VersionCount::getClosedCount,
          "parked", VersionCount::getParkedCount);

  private final PinlogClient client;
  private final Supplier<List<LedGroup>> ledGroups;
  private final ImportMonitor imports;

  public LeaderMetrics(
      PinlogClient client, Supplier<List<LedGroup>> ledGroups, ImportMonitor imports) {
    this.client = client;
    this.ledGroups = ledGroups;
    this.imports = imports;
  }

  public MultiCollector createCollector() {
    return new CachingCollector(
        Map.of(
            "streams",
            this::collectStreams,
            "tasks",
            samples ->
                TaskMetrics.collectSamples(new StoreClient(client), listLedPartitionIds(), samples),
            "projections",
            this::collectProjections,
            "rollouts",
            this::collectRollouts,
            "imports",
            this::collectImports),
        COLLECTION_TIMEOUT,
        CACHE_DURATION);
  }

  private void collectStreams(GaugeSamples samples) {
    List<PartitionState> states =
        listLedPartitionIds().stream().map(this::readPartitionState).toList();
    samples.addSample(
        "pinlog_deliveries",
        "status",
        "refused",
        states.stream().mapToDouble(PartitionState::getRefusedDeliveryCount).sum());
    List<VersionCount> counts =
        states.stream().flatMap(state -> state.getVersionCountsList().stream()).toList();
    COUNTS_BY_STATUS.forEach(
        (status, getter) ->
            samples.addSample(
                "pinlog_streams", "status", status, counts.stream().mapToDouble(getter).sum()));
  }

  private void collectProjections(GaugeSamples samples) {
    ProjectionClient projections =
        new ProjectionClient(client).allowCheckpointAge(ProjectionBuilds.POLLED_CHECKPOINT_AGE);
    for (int groupId : listLedPartitionIds()) {
      for (String name : listProjectionNames(readPartitionState(groupId))) {
        ProjectionResponse status = await(projections.getPartitionStatus(name, groupId));
        samples.addSample(
            "pinlog_projection_lag_seconds", "projection", name, status.getLagMs() / 1000.0);
        samples.addSample(
            "pinlog_projection_failed", "projection", name, status.getError().isEmpty() ? 0 : 1);
        samples.addSample(
            "pinlog_projection_incomplete",
            "projection",
            name,
            status.getIncompleteReason().isEmpty() ? 0 : 1);
        samples.addSample(
            "pinlog_projection_build_failed",
            "projection",
            name,
            status.getBuildsCount() > 1 && !status.getBuilds(1).getError().isEmpty() ? 1 : 0);
      }
    }
  }

  private void collectRollouts(GaugeSamples samples) {
    if (!isMetadataLeader()) {
      return;
    }
    for (ApplicationState state : await(new DeployClient(client).listApplications())) {
      String name = state.getDeployment().getApplication();
      samples.addSample(
          "pinlog_application_generation",
          "application",
          name,
          (double) state.getDeployment().getGeneration());
      samples.addSample(
          "pinlog_replay_mismatches", "application", name, state.getReplayMismatchesCount());
      samples.addSample(
          "pinlog_rollout_age_seconds",
          "application",
          name,
          state.hasRollout() ? computeAgeSeconds(state.getRollout().getStartTimeMs()) : 0);
      samples.addSample(
          "pinlog_takeover_age_seconds",
          "application",
          name,
          state.getTakeoverGeneration() == 0 ? 0 : computeAgeSeconds(state.getTakeoverTimeMs()));
    }
  }

  private void collectImports(GaugeSamples samples) {
    if (isMetadataLeader()) {
      imports.collectSamples(client, samples);
    }
  }

  private PartitionState readPartitionState(int groupId) {
    return await(new StoreClient(client).getPartitionState(groupId));
  }

  private boolean isMetadataLeader() {
    return ledGroups.get().stream()
        .anyMatch(group -> group.getGroupId() == Protocol.METADATA_GROUP_ID);
  }

  private List<Integer> listLedPartitionIds() {
    return ledGroups.get().stream()
        .map(LedGroup::getGroupId)
        .filter(groupId -> groupId != Protocol.METADATA_GROUP_ID)
        .toList();
  }

  private static List<String> listProjectionNames(PartitionState state) {
    return state.getApplicationsList().stream()
        .flatMap(
            application -> application.getDeploymentsList().getLast().getProjectionsList().stream())
        .map(ProjectionManifest::getName)
        .toList();
  }

  private static double computeAgeSeconds(long startTimeMs) {
    return Math.max(0, System.currentTimeMillis() - startTimeMs) / 1000.0;
  }
}
