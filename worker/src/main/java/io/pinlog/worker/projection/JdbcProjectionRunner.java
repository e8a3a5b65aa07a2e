package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.ClusterClient;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.SqlStatement;
import io.pinlog.worker.extension.OwnedApplication;
import io.pinlog.worker.extension.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;

/**
 * Applies one partition's records to a PostgreSQL database, which holds the only checkpoint. Status
 * requests are answered from the last checkpoint that was read, so they work during an outage.
 */
final class JdbcProjectionRunner extends ProjectionRunner {
  private final JdbcCatalog catalog;
  private final ReentrantLock refreshLock = new ReentrantLock();
  private volatile ProjectionCheckpoint builds = ProjectionCheckpoint.getDefaultInstance();

  /** Whether the database has a build of the deployed version. Confined to the loop. */
  private boolean configured;

  JdbcProjectionRunner(
      WorkerContext context,
      OwnedApplication ownership,
      ProjectionManifest manifest,
      JdbcSession session) {
    super(context, ownership, manifest);
    catalog = new JdbcCatalog(session, ownership, manifest);
    loop.start();
  }

  @Override
  ProjectionResponse handleRequest(ProjectionRequest request) {
    if (request.hasRebuild()) {
      loadBuilds();
      catalog.configureBuilds(request.getRebuild(), planBuild());
      refreshBuilds();
      loop.wakeUp();
    } else if (request.getOperationCase() != ProjectionRequest.OperationCase.OPERATION_NOT_SET) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "The rows of projection %s are in SQL schema %s of database %s"
              .formatted(manifest.getName(), catalog.getLiveSchema(), manifest.getJdbcSecret()));
    } else if (!builds.hasLive() && loop.getLastError().isEmpty()) {
      loop.awaitIteration(MAX_POLL_INTERVAL);
    }
    ProjectionCheckpoint current = builds;
    // Without a checkpoint, no record is known to be applied, and the lag has no tighter bound.
    ProjectionBuild live =
        current.hasLive()
            ? current.getLive()
            : createBuild(ownership.slots()).clearWatermarkTimeMs().build();
    return describeProgress(current, live)
        .setRebuilding(current.hasPending() || !matchesManifest(live))
        .setSqlSchema(catalog.getLiveSchema())
        .build();
  }

  @Override
  void loadBuilds() {
    // The catalog tables may not exist before the first acquisition.
    if (builds.getEpoch() < ownership.epoch() || !loop.getLastError().isEmpty()) {
      catalog.acquireOwnership(
          await(new ClusterClient(context.getExecutor()).getClusterMap()).getClusterId());
    }
    refreshBuilds();
  }

  @Override
  Optional<ProjectionBuild> maintainBuilds() {
    if (!configured || !builds.hasLive()) {
      catalog.configureBuilds("", planBuild());
      configured = true;
      refreshBuilds();
    }
    ProjectionCheckpoint current = builds;
    if (!current.hasPending()) {
      current.getObsoleteBuildIdsList().forEach(catalog::dropBuild);
      return Optional.empty();
    }
    applyPage(current.getPending(), Optional.empty());
    if (isPendingReady(builds)) {
      catalog.switchBuilds();
      refreshBuilds();
    }
    return Optional.of(builds)
        .filter(ProjectionCheckpoint::hasPending)
        .map(ProjectionCheckpoint::getPending);
  }

  @Override
  void advanceLiveBuild(Optional<ProjectionBuild> pending) {
    ProjectionCheckpoint current = builds;
    if (current.hasLive()) {
      applyPage(current.getLive(), pending);
    }
  }

  /**
   * Also commits an empty page, so that SQL readers can tell an idle projection from a stopped one.
   */
  private void applyPage(ProjectionBuild stored, Optional<ProjectionBuild> pending) {
    ProjectionBuild.Builder next = adoptRelease(stored).toBuilder();
    List<StreamChange> changes = readPage(next, pending, MAX_PAGE_RECORD_COUNT);
    List<SqlStatement> statements = new ArrayList<>();
    if (!changes.isEmpty()) {
      ProjectionDefinition definition = getDefinition(next.build());
      for (StreamChange change : changes) {
        statements.addAll(
            context.runLogic(
                () -> definition.createStatements(change.getStreamId(), change.getRecord())));
      }
    }
    catalog.commitPage(stored, next.build(), statements);
    refreshBuilds();
  }

  /** The lock keeps an older read from replacing a newer one. */
  private void refreshBuilds() {
    refreshLock.lock();
    try {
      builds = catalog.readBuilds();
    } finally {
      refreshLock.unlock();
    }
  }

  private JdbcCatalog.BuildPlan planBuild() {
    ProjectionDefinition definition = getDefinition(createBuild(ownership.slots()).build());
    return new JdbcCatalog.BuildPlan(
        context.runLogic(definition::createSchemaStatements),
        await(new ClusterClient(context.getExecutor()).listPartitions()).stream()
            .collect(
                Collectors.toMap(
                    GroupInfo::getGroupId,
                    partition -> createBuild(partition.getSlots()).build())));
  }
}
