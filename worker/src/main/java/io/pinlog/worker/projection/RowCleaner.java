package io.pinlog.worker.projection;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Deletes one partition's rows of the projections that a deployment no longer has, then stops. */
final class RowCleaner implements AutoCloseable {
  private final WorkerContext context;
  private final OwnedApplication ownership;
  private final BackgroundLoop loop;

  RowCleaner(WorkerContext context, OwnedApplication ownership) {
    this.context = context;
    this.ownership = ownership;
    loop =
        new BackgroundLoop(
            context.getEnvironment(),
            "projection-cleaner-" + ownership.groupId(),
            ProjectionRunner.MAX_POLL_INTERVAL,
            this::deleteRemovedProjections);
    loop.start();
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration deleteRemovedProjections() {
    StoreClient store = new StoreClient(context.getExecutor());
    for (String name : RemovedProjections.listNames(store, ownership)) {
      deleteRows(name, new ProjectionTables(store, context.getOwner(), ownership, name));
    }
    close();
    return Duration.ZERO;
  }

  private boolean hasMovedToDatabase(String name) {
    return ownership.deployment().getProjectionsList().stream()
        .anyMatch(manifest -> manifest.getName().equals(name));
  }

  /** The checkpoint remains, with an empty build, because its epoch fences earlier runners. */
  private void deleteRows(String name, ProjectionTables tables) {
    ProjectionCheckpoint stored = tables.readOwnedCheckpoint();
    while (RemovedProjections.hasRows(stored)) {
      ProjectionCheckpoint.Builder next =
          stored.toBuilder().setEpoch(ownership.epoch()).clearVersion();
      if (stored.getVersion() != 0) {
        Checkpoints.discardPendingBuild(next);
        Checkpoints.discardInheritedBuilds(next);
        if (hasMovedToDatabase(name)) {
          // A rollback computes the rows again, and must not serve fewer records than these.
          Checkpoints.addReachedCursor(next, stored.getLive().getCursor());
        } else {
          next.clearReachedCursors();
        }
        Checkpoints.replaceLiveBuild(
            next,
            ProjectionBuild.newBuilder().setBuildId(Checkpoints.getNextBuildId(stored)).build());
      }
      long buildId = next.getObsoleteBuildIds(0);
      Map<String, Optional<ByteString>> deletions = tables.planDeletion(next);
      tables.commitRows(stored, next.build(), buildId, deletions);
      stored = next.build();
    }
  }
}
