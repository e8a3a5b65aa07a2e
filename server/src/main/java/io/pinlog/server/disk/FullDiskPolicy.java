package io.pinlog.server.disk;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Failures;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.WriteValuesRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which commands a group refuses for lack of disk space. */
public final class FullDiskPolicy {
  private FullDiskPolicy() {}

  /**
   * Returns whether {@code command} adds data. The commands that are listed as adding none are
   * small, and failover, queries, deletions and the end of a cutover depend on them, so they may
   * use the reserve. Any other is refused.
   */
  public static boolean addsData(Request command) {
    return switch (command.getOperationCase()) {
      case STORE_COMMAND -> addsData(command.getStoreCommand());
      case IMPORT_COMMAND ->
          switch (command.getImportCommand().getOperationCase()) {
            case ACQUIRE,
                OPEN_SLICE,
                ARM,
                ABORT,
                SETTLE,
                ROLLBACK,
                COMPLETE,
                ABANDON_GENERATION,
                CHECK_ROLLBACK,
                RETRACT,
                REPORT_PROBE,
                DELETE_FINGERPRINTS ->
                false;
            default -> true;
          };
      case RESTORE_COMMAND ->
          switch (command.getRestoreCommand().getOperationCase()) {
            case BEGIN, PREPARE, ACTIVATE, WRITE_METADATA, FOLLOW, PROMOTE -> false;
            default -> true;
          };
      case METADATA_COMMAND, REVOKE_TOKEN, BACKUP_REQUEST -> false;
      default -> true;
    };
  }

  private static boolean addsData(StoreCommand command) {
    return switch (command.getOperationCase()) {
      case HANDOFF,
          INSTALL_DEPLOYMENT,
          DECLARE_STREAM_TYPE,
          SET_PARKING,
          DELETE_SNAPSHOTS,
          REFUSE_DELIVERY,
          WITHDRAW_REFUSAL,
          LIST_REFUSAL,
          ANONYMIZE_REFUSAL,
          RECORD_ATTEMPTS,
          RETENTION,
          SWEEP_OUTCOMES,
          CONSUMER_GROUP ->
          false;
      case STORE_OUTCOME -> command.getStoreOutcome().getOutcome().hasRefusal();
      case WRITE_VALUES -> addsValues(command.getWriteValues());
      case WRITE_ROWS ->
          command.getWriteRows().getFragmentsList().stream().anyMatch(RowFragment::hasValue);
      // A batch without rows removes those of a deleted index, or only moves the cursor.
      case SEARCH -> command.getSearch().getWrite().getRowsCount() > 0;
      case UPDATE_EFFECT -> Tasks.hasKeptResult(command.getUpdateEffect().getTask());
      case WRITE_SCHEDULE -> {
        StoredSchedule schedule = command.getWriteSchedule().getSchedule();
        yield schedule.hasStatus() && schedule.getRevision() == 0;
      }
      default -> true;
    };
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
