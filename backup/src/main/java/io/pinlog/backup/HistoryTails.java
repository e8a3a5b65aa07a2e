package io.pinlog.backup;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.HistoryTail;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamChange;
import java.util.List;

/**
 * Tells whether a partition continues the history of a backup. The cluster ID and a log index do
 * not: after all nodes have returned to old disks, the same indexes hold other records.
 */
final class HistoryTails {
  private HistoryTails() {}

  /** The result does not depend on the order of the changes, which merges alter. */
  static void addChanges(HistoryTail.Builder tail, List<StreamChange> changes) {
    for (StreamChange change : changes) {
      long logIndex = change.getRecord().getLogIndex();
      if (change.getRecord().getKind() == RecordKind.DELETED) {
        tail.setDeletionLogIndex(Math.max(tail.getDeletionLogIndex(), logIndex));
      } else if (logIndex >= tail.getRecordLogIndex()) {
        byte[] hash = Hashes.computeSha256(change.toByteArray()).toByteArray();
        if (logIndex == tail.getRecordLogIndex()) {
          for (int index = 0; index < hash.length; index++) {
            hash[index] ^= tail.getRecordsHash().byteAt(index);
          }
        }
        tail.setRecordLogIndex(logIndex).setRecordsHash(ByteString.copyFrom(hash));
      }
    }
  }

  /**
   * Returns whether the partition, read up to the cut of {@code backup}, ends as the backup does.
   * Also returns false if a later deletion has removed the evidence.
   *
   * @param lastDeletionIndex the log index of the partition's latest deletion
   */
  static boolean isContinued(
      ClusterReader reader, GroupInfo partition, PartitionBackup backup, long lastDeletionIndex) {
    HistoryTail expected = backup.getTail();
    long deletionIndex = expected.getDeletionLogIndex();
    if (!backup.hasTail() || lastDeletionIndex < deletionIndex) {
      return false;
    }
    // Equal records prove the log up to their index, and an equal latest deletion proves itself.
    boolean deletionProved =
        deletionIndex < expected.getRecordLogIndex() || deletionIndex == lastDeletionIndex;
    HistoryTail.Builder found =
        HistoryTail.newBuilder().setDeletionLogIndex(deletionProved ? deletionIndex : 0);
    try {
      reader.readChanges(
          partition,
          Math.max(0, expected.getRecordLogIndex() - 1),
          backup.getLogIndex(),
          deletionProved ? deletionIndex : deletionIndex - 1,
          page -> addChanges(found, page));
    } catch (PinlogException e) {
      if (!e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
        throw e;
      }
      return false;
    }
    return found.build().equals(expected);
  }
}
