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
import java.util.Optional;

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
        if (logIndex >= tail.getDeletionLogIndex()) {
          ByteString previous =
              logIndex == tail.getDeletionLogIndex() ? tail.getDeletionsHash() : ByteString.EMPTY;
          tail.setDeletionLogIndex(logIndex).setDeletionsHash(combineHash(previous, change));
        }
      } else if (logIndex >= tail.getRecordLogIndex()) {
        ByteString previous =
            logIndex == tail.getRecordLogIndex() ? tail.getRecordsHash() : ByteString.EMPTY;
        tail.setRecordLogIndex(logIndex).setRecordsHash(combineHash(previous, change));
      }
    }
  }

  /** Adds the deletions at {@code logIndex}, whose notices a full copy does not contain. */
  static void addDeletions(
      HistoryTail.Builder tail, ClusterReader reader, GroupInfo partition, long logIndex) {
    HistoryTail found =
        readTail(reader, partition, logIndex - 1, logIndex, logIndex - 1)
            .orElse(HistoryTail.getDefaultInstance());
    tail.setDeletionLogIndex(logIndex).setDeletionsHash(found.getDeletionsHash());
  }

  /**
   * Returns whether the partition, read up to the cut of {@code backup}, ends as the backup does.
   * Also returns false if a later deletion, or the end of a notice period, has removed the
   * evidence.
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
    // Equal records prove the log up to their index.
    boolean deletionProved = deletionIndex < expected.getRecordLogIndex();
    Optional<HistoryTail> tail =
        readTail(
            reader,
            partition,
            Math.max(0, expected.getRecordLogIndex() - 1),
            backup.getLogIndex(),
            deletionProved ? deletionIndex : deletionIndex - 1);
    if (tail.isEmpty()) {
      return false;
    }
    HistoryTail.Builder found = tail.get().toBuilder();
    if (deletionProved && found.getDeletionLogIndex() == 0) {
      found.setDeletionLogIndex(deletionIndex).setDeletionsHash(expected.getDeletionsHash());
    }
    return found.build().equals(expected);
  }

  /** Returns nothing if a notice after {@code deletionIndex} has been trimmed. */
  private static Optional<HistoryTail> readTail(
      ClusterReader reader,
      GroupInfo partition,
      long lowIndex,
      long highIndex,
      long deletionIndex) {
    HistoryTail.Builder tail = HistoryTail.newBuilder();
    try {
      reader.readChanges(
          partition, lowIndex, highIndex, deletionIndex, page -> addChanges(tail, page));
    } catch (PinlogException e) {
      if (!e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
        throw e;
      }
      return Optional.empty();
    }
    return Optional.of(tail.build());
  }

  private static ByteString combineHash(ByteString previous, StreamChange change) {
    byte[] hash = Hashes.computeSha256(change.toByteArray()).toByteArray();
    for (int index = 0; index < previous.size(); index++) {
      hash[index] ^= previous.byteAt(index);
    }
    return ByteString.copyFrom(hash);
  }
}
