package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ListUnusedSnapshotsRequest;
import io.pinlog.api.v1.ListUnusedSnapshotsResponse;
import io.pinlog.api.v1.SnapshotKey;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.WorkerContext;
import java.util.List;
import java.util.function.Supplier;

/** Deletes the snapshots of one partition that no release reads, or is preparing to read. */
final class SnapshotCollector {
  private SnapshotCollector() {}

  /** Returns the number of deleted snapshots. */
  static long collectSnapshots(
      WorkerContext context,
      StoreClient store,
      int groupId,
      Supplier<List<ApplicationState>> applications) {

    WorkerEnvironment environment = context.getEnvironment();
    ListUnusedSnapshotsRequest.Builder request = ListUnusedSnapshotsRequest.newBuilder();
    long deletedCount = 0;
    do {
      ListUnusedSnapshotsResponse page =
          Waits.retryOperation(
              environment, () -> await(store.listUnusedSnapshots(groupId, request.build())));
      request.setCursor(page.getCursor());
      if (page.getKeysCount() > 0) {
        // Read after the page: a takeover is stored before its preparation writes any snapshot.
        List<ApplicationState> states = Waits.retryOperation(environment, applications);
        List<SnapshotKey> keys =
            page.getKeysList().stream()
                .filter(key -> states.stream().noneMatch(state -> needsSnapshot(state, key)))
                .toList();
        Waits.retryAction(environment, () -> await(store.deleteSnapshots(groupId, keys)));
        deletedCount += keys.size();
      }
    } while (!request.getCursor().isEmpty());
    return deletedCount;
  }

  private static boolean needsSnapshot(ApplicationState state, SnapshotKey key) {
    return Deployments.usesSnapshot(state.getDeployment(), key)
        || Deployments.usesSnapshot(state.getPlannedDeployment(), key);
  }
}
