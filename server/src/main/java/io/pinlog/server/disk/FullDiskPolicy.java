package io.pinlog.server.disk;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Failures;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.WriteValuesRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which commands a group refuses for lack of disk space. */
public final class FullDiskPolicy {
  private FullDiskPolicy() {}

  /**
   * Returns whether {@code command} adds data. The other commands are small, and failover, queries
   * and the end of a cutover depend on them, so they may use the reserve.
   */
  public static boolean addsData(Request command) {
    StoreCommand store = command.getStoreCommand();
    return store.hasAppend()
        || store.hasPutSnapshots()
        || store.getStoreOutcome().getOutcome().hasRefusal()
        || (store.hasWriteValues() && addsValues(store.getWriteValues()))
        || store.getWriteRows().getFragmentsList().stream().anyMatch(RowFragment::hasValue)
        || command.getRestoreCommand().hasLoad()
        || command.getImportCommand().hasAppendFeed()
        || command.getImportCommand().hasLoadSlice();
  }

  /** A purge waits for deletions of rows, and each of those also replaces a checkpoint. */
  private static boolean addsValues(WriteValuesRequest request) {
    return request.getEntriesList().stream()
        .anyMatch(entry -> entry.hasValue() && !replacesExpectedValue(request, entry));
  }

  private static boolean replacesExpectedValue(WriteValuesRequest request, KeyValue entry) {
    return request.getExpectedEntriesList().stream()
        .anyMatch(
            expected ->
                expected.hasValue()
                    && expected.getSlot() == entry.getSlot()
                    && expected.getKey().equals(entry.getKey()));
  }

  /**
   * Returns the refusal of a group that cannot commit without a full disk, or null.
   *
   * @param disks the disk of each reachable node, by node ID
   */
  public static @Nullable Response findRefusal(
      int groupId, List<Long> voterIds, Map<Long, DiskStatus> disks, ClusterMap map) {
    List<String> fullDisks = new ArrayList<>();
    int writableCount = 0;
    for (long voterId : voterIds) {
      DiskStatus disk = disks.get(voterId);
      if (disk != null && disk.getFull()) {
        fullDisks.add(
            "node %s has %d MiB free and reserves %d MiB"
                .formatted(
                    ClusterMaps.describeNode(map, voterId),
                    disk.getFreeBytes() >> 20,
                    disk.getReserveBytes() >> 20));
      } else if (disk != null) {
        writableCount++;
      }
    }
    return fullDisks.isEmpty() || writableCount > voterIds.size() / 2
        ? null
        : Failures.createResponse(
            ErrorCode.DISK_FULL,
            "Group %d accepts no new data until there is disk space: %s"
                .formatted(groupId, String.join("; ", fullDisks)));
  }
}
