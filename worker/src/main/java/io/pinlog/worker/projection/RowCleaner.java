package io.pinlog.worker.projection;

import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import java.time.Duration;
import java.util.List;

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
      deleteRows(name, new RowTables(context, ownership, name));
    }
    close();
    return Duration.ZERO;
  }

  private boolean hasMovedToDatabase(String name) {
    return ownership.deployment().getProjectionsList().stream()
        .anyMatch(manifest -> manifest.getName().equals(name));
  }

  private void deleteRows(String name, RowTables tables) {
    ProjectionCheckpoint stored = tables.readCheckpoint();
    ProjectionRunner.checkEpoch(name, ownership, stored.getEpoch());
    while (RemovedProjections.hasRows(stored)) {
      // A rollback from a database computes the rows again, and must not serve fewer records.
      ProjectionCheckpoint.Builder next =
          stored.getVersion() == 0
              ? stored.toBuilder().setEpoch(ownership.epoch())
              : Checkpoints.discardAllBuilds(stored, ownership, hasMovedToDatabase(name));
      RowTables.DeletionPage page = planDeletion(tables, next);
      tables.commitRows(stored, next.build(), page.rowSet(), page.rows());
      stored = next.build();
    }
  }

  /**
   * Returns deletions for a page of the first obsolete build's rows. With the last page, removes
   * that build from {@code next}.
   */
  static RowTables.DeletionPage planDeletion(RowTables tables, ProjectionCheckpoint.Builder next) {
    List<Long> buildIds = List.copyOf(next.getObsoleteBuildIdsList());
    RowTables.DeletionPage page = tables.planDeletion(buildIds.getFirst());
    if (page.isLast()) {
      next.clearObsoleteBuildIds().addAllObsoleteBuildIds(buildIds.subList(1, buildIds.size()));
    }
    return page;
  }
}
