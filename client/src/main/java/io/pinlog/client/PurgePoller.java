package io.pinlog.client;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.PurgeRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionRequest;
import io.pinlog.client.internal.Partitions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs one purge. Projectors remove a deleted stream's rows in the background, so the nodes start
 * only after every projection has passed the deletions.
 */
final class PurgePoller {
  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

  /** Longer than an election or a restart, neither of which should fail a purge. */
  private static final Duration PROBLEM_TIMEOUT = Duration.ofSeconds(10);

  /** A projection's rows in a partition, which must reach {@code logIndex}. */
  private record Target(String projectionName, GroupInfo partition, long logIndex) {}

  private final RequestExecutor executor;
  private final PurgeRequest.Builder request;
  private final String purgeId = UUID.randomUUID().toString();
  private final Consumer<PurgeReport> listener;
  private final CompletableFuture<PurgeReport> result = new CompletableFuture<>();
  private final Set<Target> pendingTargets = ConcurrentHashMap.newKeySet();

  /** The groups whose workers have yet to remove copies of deleted data. */
  private final Set<GroupInfo> unpreparedGroups = ConcurrentHashMap.newKeySet();

  private final Map<GroupInfo, CompletableFuture<PurgeReport>> preparations =
      new ConcurrentHashMap<>();

  /** The time of the last report without a problem. */
  private long progressNanos = System.nanoTime();

  PurgePoller(RequestExecutor executor, String requestId, Consumer<PurgeReport> listener) {
    this.executor = executor;
    this.listener = listener;
    request = PurgeRequest.newBuilder().setRequestId(requestId);
  }

  CompletableFuture<PurgeReport> runPurge() {
    continueWith(
        listProjectionNames().thenCompose(this::addTargets).thenCompose(added -> addGroups()),
        hasGroups -> {
          request.setPrepared(hasGroups);
          pollProgress();
        });
    return result;
  }

  private CompletableFuture<Boolean> addGroups() {
    return new ClusterClient(executor)
        .getClusterMap()
        .thenApply(map -> unpreparedGroups.addAll(map.getGroupsList()));
  }

  /** The rows of a JDBC projection are in no file of a node. */
  private CompletableFuture<List<String>> listProjectionNames() {
    return executor
        .execute(
            Request.newBuilder()
                .setGroupId(Protocol.METADATA_GROUP_ID)
                .setDeploy(
                    DeployRequest.newBuilder().setListApplications(Empty.getDefaultInstance()))
                .build())
        .thenApply(
            response ->
                response.getDeploy().getApplications().getApplicationsList().stream()
                    .flatMap(
                        application -> application.getDeployment().getProjectionsList().stream())
                    .filter(projection -> projection.getJdbcSecret().isEmpty())
                    .map(ProjectionManifest::getName)
                    .toList());
  }

  private CompletableFuture<List<GroupInfo>> addTargets(List<String> projectionNames) {
    if (projectionNames.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions ->
                Partitions.callEach(
                    partitions, partition -> addTargets(projectionNames, partition)));
  }

  private CompletableFuture<GroupInfo> addTargets(
      List<String> projectionNames, GroupInfo partition) {
    return new StoreClient(Partitions.requireSlots(executor, partition.getSlots()))
        .getPartitionState(partition.getGroupId())
        .thenApply(
            state -> {
              projectionNames.forEach(
                  name -> pendingTargets.add(new Target(name, partition, state.getAppliedIndex())));
              return partition;
            });
  }

  private void pollProgress() {
    if (!result.isDone()) {
      continueWith(
          pendingTargets.isEmpty() && unpreparedGroups.isEmpty() ? pollNodes() : pollWorkers(),
          this::handleReport);
    }
  }

  private CompletableFuture<PurgeReport> pollNodes() {
    return executor
        .execute(
            Request.newBuilder().setCluster(ClusterRequest.newBuilder().setPurge(request)).build())
        .thenApply(response -> response.getCluster().getPurge());
  }

  private CompletableFuture<PurgeReport> pollWorkers() {
    return Futures.collectResults(
            Stream.concat(pendingTargets.stream().map(this::pollTarget), Stream.of(pollGroups()))
                .toList())
        .thenApply(PurgePoller::mergeReports);
  }

  /** A request outlasts the poll, because it is retried for as long as its group has no leader. */
  private CompletableFuture<PurgeReport> pollGroups() {
    unpreparedGroups.forEach(
        group ->
            preparations.computeIfAbsent(
                group,
                key ->
                    Partitions.callEach(List.of(group), this::requestPreparation)
                        .thenApply(PurgePoller::mergeReports)));
    return CompletableFuture.allOf(preparations.values().toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, 1, TimeUnit.SECONDS)
        .thenCompose(
            ended -> {
              PurgeReport.Builder total = PurgeReport.newBuilder();
              for (GroupInfo group : List.copyOf(preparations.keySet())) {
                if (requireNonNull(preparations.get(group)).isDone()) {
                  PurgeReport report = requireNonNull(preparations.remove(group)).join();
                  total.mergeFrom(report);
                  if (report.getPendingWorkCount() == 0) {
                    unpreparedGroups.remove(group);
                  }
                } else {
                  total.addPendingWork("Group " + group.getGroupId() + " is preparing");
                }
              }
              return preparations.isEmpty()
                  ? CompletableFuture.completedFuture(total.build())
                  : addLeaderlessGroups(total);
            });
  }

  private CompletableFuture<PurgeReport> addLeaderlessGroups(PurgeReport.Builder report) {
    return new ClusterClient(executor)
        .getStatus()
        .thenApply(
            status -> {
              status.getGroupsList().stream()
                  .filter(group -> !group.getAvailable())
                  .forEach(
                      group ->
                          report.addProblems(
                              "Group " + group.getGroup().getGroupId() + " has no leader"));
              return report.build();
            });
  }

  private CompletableFuture<PurgeReport> requestPreparation(GroupInfo group) {
    Request.Builder preparation =
        Request.newBuilder()
            .setGroupId(group.getGroupId())
            .setRetention(
                RetentionRequest.newBuilder()
                    .setPreparePurge(Empty.getDefaultInstance())
                    .setPurgeId(purgeId));
    if (group.getGroupId() != Protocol.METADATA_GROUP_ID) {
      preparation.setPartitionSlots(group.getSlots());
    }
    return executor
        .execute(preparation.build())
        .thenApply(response -> response.getRetention().getPurge());
  }

  private static PurgeReport mergeReports(List<PurgeReport> reports) {
    PurgeReport.Builder total = PurgeReport.newBuilder();
    reports.forEach(total::mergeFrom);
    return total.build();
  }

  private CompletableFuture<PurgeReport> pollTarget(Target target) {
    return Partitions.callEach(
            List.of(target.partition()),
            partition ->
                new ProjectionClient(Partitions.requireSlots(executor, partition.getSlots()))
                    .getPartitionStatus(target.projectionName(), partition.getGroupId()))
        .thenApply(
            statuses -> {
              PurgeReport.Builder report = PurgeReport.newBuilder();
              for (ProjectionResponse status : statuses) {
                if (!hasReached(status, target.logIndex())) {
                  String subject =
                      "Projection %s in partition %d"
                          .formatted(target.projectionName(), status.getGroupId());
                  report.addPendingWork(subject + " is catching up");
                  Stream.concat(
                          Stream.of(status.getError(), status.getWarning()),
                          status.getBuildsList().stream()
                              .filter(build -> !build.getIsIncomplete())
                              .map(BuildProgress::getError))
                      .filter(error -> !error.isEmpty())
                      .findFirst()
                      .ifPresent(
                          error ->
                              report.addProblems(subject + " cannot apply deletions: " + error));
                }
              }
              if (report.getPendingWorkCount() == 0) {
                pendingTargets.remove(target);
              }
              return report.build();
            });
  }

  /** A worker of release 0.3.0 does not list its builds, so its rebuild must end first. */
  private static boolean hasReached(ProjectionResponse status, long logIndex) {
    return !status.getIsStale()
        && (status.getWatermark() >= logIndex || status.getLagMs() == 0)
        && (!status.getRebuilding() || status.getBuildsCount() > 0)
        && status.getBuildsList().stream()
            .allMatch(
                build ->
                    build.getWatermark() >= logIndex
                        || build.getLagMs() == 0
                        || build.getHasAppliedDeletions())
        && !status.getHasStaleRows();
  }

  private void handleReport(PurgeReport report) {
    listener.accept(report);
    if (report.getProblemsCount() == 0) {
      progressNanos = System.nanoTime();
    }
    if (report.getDone()) {
      result.complete(report);
    } else if (System.nanoTime() - progressNanos > PROBLEM_TIMEOUT.toNanos()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The purge is incomplete. " + String.join(". ", report.getProblemsList()));
    } else {
      POLL_DELAY.execute(this::pollProgress);
    }
  }

  private <T> void continueWith(CompletableFuture<T> step, Consumer<T> action) {
    step.thenAccept(action)
        .whenComplete(
            (completion, error) -> {
              if (error != null) {
                result.completeExceptionally(PinlogException.from(error));
              }
            });
  }
}
