package io.pinlog.core.metadata;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BackupReply;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Response;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.Optional;

/**
 * The permanent fence of a primary's metadata group, from feature level 5. A final cut reads the
 * metadata after the fence, and so has every acknowledged write. No backup contains the fence.
 */
final class MetadataFence {
  private static final ByteString URL_KEY = ByteString.copyFromUtf8("fence-url");
  private static final ByteString STANDBY_ID_KEY = ByteString.copyFromUtf8("fenced-by");

  private MetadataFence() {}

  static Response applyCommand(HistoryTransaction transaction, BackupRequest request) {
    if (request.hasWatchFence()) {
      transaction.putValue(Table.METADATA_COUNTERS, URL_KEY, request.getWatchFenceBytes());
    } else if (findValue(transaction, STANDBY_ID_KEY).isEmpty()) {
      StreamIds.validateName("cluster ID", request.getFence());
      transaction.putValue(Table.METADATA_COUNTERS, STANDBY_ID_KEY, request.getFenceBytes());
    }
    return Response.newBuilder().setBackupReply(BackupReply.getDefaultInstance()).build();
  }

  /** Returns the location in which to look for a fence, unless the group is fenced. */
  static Optional<String> findWatchedUrl(HistoryReader reader) {
    return findValue(reader, URL_KEY).filter(_ -> findValue(reader, STANDBY_ID_KEY).isEmpty());
  }

  /**
   * A fenced cluster stays readable, so it keeps its membership and can revoke a token. Its
   * partitions fail a revocation that the final cut may lack. The refusal is not final, because the
   * promoted cluster decides the request's outcome.
   */
  static void checkWrite(HistoryReader reader, MetadataCommand command) {
    Optional<PinlogException> refusal = findRefusal(reader);
    if (refusal.isEmpty()) {
      return;
    }
    List<String> keys = command.getEntriesList().stream().map(MetadataEntry::getKey).toList();
    boolean isRevocation =
        keys.stream().allMatch(key -> key.startsWith(Protocol.TOKEN_KEY_PREFIX))
            && keys.stream().anyMatch(key -> key.contains(Protocol.REVOCATION_KEY_INFIX));
    if (!isRevocation
        && !keys.stream().allMatch(key -> key.startsWith(Protocol.CLUSTER_KEY_PREFIX))) {
      throw refusal.get();
    }
  }

  static Optional<PinlogException> findRefusal(HistoryReader reader) {
    return findValue(reader, STANDBY_ID_KEY)
        .map(
            standbyId ->
                new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "The cluster is fenced, because its standby %s was promoted; use that cluster"
                        .formatted(standbyId)));
  }

  private static Optional<String> findValue(HistoryReader reader, ByteString key) {
    return Optional.ofNullable(reader.getValue(Table.METADATA_COUNTERS, key))
        .map(ByteString::toStringUtf8);
  }
}
