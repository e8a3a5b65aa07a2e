package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Runs each application's projections in every partition where this worker owns it. */
public final class ProjectionExtension implements WorkerExtension {
  private record RunnerKey(int groupId, String name) {}

  private final WorkerContext context;
  private final Map<RunnerKey, ProjectionRunner> runners = new ConcurrentHashMap<>();
  private final Map<OwnedApplication, RowCleaner> cleaners = new LinkedHashMap<>();

  /** The runners of a projection share a connection, because their transactions are serial. */
  private final Map<ProjectionManifest, JdbcSession> sessions = new LinkedHashMap<>();

  private boolean closed;

  public ProjectionExtension(WorkerContext context) {
    this.context = context;
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.PROJECTION;
  }

  @Override
  public Response handleRequest(Request request) {
    String name = request.getProjection().getName();
    StreamIds.validateName("projection name", name);
    if (request.getGroupId() == Protocol.METADATA_GROUP_ID) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "A projection request must be addressed to a partition's group ID");
    }
    if (request.getProjection().hasRebuild() && !request.getProjection().getReplaceTables()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "A rebuild is a rollout: start it with the command or the client of release 0.4.0 or later");
    }
    ProjectionRunner runner = runners.get(new RunnerKey(request.getGroupId(), name));
    if (runner != null
        && matchesSlots(runner.ownership, request)
        && runner.ownership.deployment().getGeneration()
            >= request.getProjection().getMinGeneration()) {
      return Response.newBuilder()
          .setProjection(runner.handleRequest(request.getProjection()))
          .build();
    }
    boolean deployed =
        await(
                new StoreClient(context.getExecutor())
                    .getPartitionConfiguration(request.getGroupId()))
            .getApplicationsList()
            .stream()
            .flatMap(
                application ->
                    application.getDeploymentsList().getLast().getProjectionsList().stream())
            .anyMatch(projection -> projection.getName().equals(name));
    throw deployed
        ? new PinlogException(
            ErrorCode.UNAVAILABLE, "Projection " + name + " is changing its owner")
        : new PinlogException(ErrorCode.NOT_FOUND, "Projection " + name + " is not deployed");
  }

  @Override
  public void onAssignmentChanged(Assignment assignment) {
    reconcileRunners();
  }

  @Override
  public void onOwnershipAcquired(OwnedApplication ownership) {
    reconcileRunners();
  }

  @Override
  public synchronized void close() {
    closed = true;
    reconcileRunners();
  }

  /** Returns false if the sender knows of a split that the runner precedes. */
  private static boolean matchesSlots(OwnedApplication ownership, Request request) {
    SlotRange slots = request.hasPartitionSlots() ? request.getPartitionSlots() : ownership.slots();
    Slots.checkPartitionSlots(ownership.slots(), slots);
    return slots.equals(ownership.slots());
  }

  private synchronized void reconcileRunners() {
    List<OwnedApplication> owned = closed ? List.of() : context.getOwnedApplications();
    runners.forEach(
        (key, runner) -> {
          if (!owned.contains(runner.ownership)) {
            runner.close();
            runners.remove(key);
          }
        });
    for (OwnedApplication ownership : List.copyOf(cleaners.keySet())) {
      if (!owned.contains(ownership)) {
        requireNonNull(cleaners.remove(ownership)).close();
      }
    }
    Set<ProjectionManifest> unusedManifests = new HashSet<>(sessions.keySet());
    for (OwnedApplication ownership : owned) {
      cleaners.computeIfAbsent(ownership, key -> new RowCleaner(context, ownership));
      for (ProjectionManifest manifest : ownership.deployment().getProjectionsList()) {
        unusedManifests.remove(manifest);
        runners.computeIfAbsent(
            new RunnerKey(ownership.groupId(), manifest.getName()),
            key -> startRunner(ownership, manifest));
      }
    }
    unusedManifests.forEach(manifest -> requireNonNull(sessions.remove(manifest)).close());
  }

  private ProjectionRunner startRunner(OwnedApplication ownership, ProjectionManifest manifest) {
    ProjectionRunner runner =
        manifest.getJdbcSecret().isEmpty()
            ? new RowProjectionRunner(context, ownership, manifest)
            : new JdbcProjectionRunner(
                context,
                ownership,
                manifest,
                sessions.computeIfAbsent(manifest, key -> new JdbcSession(key.getJdbcSecret())));
    runner.loop.start();
    return runner;
  }
}
