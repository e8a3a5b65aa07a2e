package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.Partitions;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.ArrayList;
import java.util.List;

/** Finds the rows that a {@link RowCleaner} has to delete. Blocks. */
public final class RemovedProjections {
  private RemovedProjections() {}

  /** Returns the removed projections of which the partition still has rows. */
  public static List<String> listNamesWithRows(
      RequestExecutor executor, int groupId, SlotRange slots) {
    StoreClient store = new StoreClient(Partitions.requireSlots(executor, slots));
    List<String> names = new ArrayList<>();
    for (ApplicationOwnership application :
        await(store.getPartitionConfiguration(groupId)).getApplicationsList()) {
      // Reads need no owner, epoch or feature level.
      var reader =
          new OwnedApplication(
              groupId, slots, /* epoch= */ 0, application.getDeploymentsList().getLast());
      listNames(store, reader).stream()
          .filter(name -> hasRows(new RowTables(store, "", reader, name, () -> 0).readCheckpoint()))
          .forEach(names::add);
    }
    return names;
  }

  /** Returns the projections that have had rows, and that the deployment has not as keyed ones. */
  static List<String> listNames(StoreClient store, OwnedApplication ownership) {
    return RowTables.listRegisteredNames(store, ownership).stream()
        .filter(
            name ->
                ownership.deployment().getProjectionsList().stream()
                    .noneMatch(
                        manifest ->
                            manifest.getName().equals(name) && manifest.getJdbcSecret().isEmpty()))
        .toList();
  }

  static boolean hasRows(ProjectionCheckpoint checkpoint) {
    return checkpoint.getVersion() != 0 || checkpoint.getObsoleteBuildIdsCount() > 0;
  }
}
