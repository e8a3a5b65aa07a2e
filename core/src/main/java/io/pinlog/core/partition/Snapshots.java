package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StreamKey;
import org.jspecify.annotations.Nullable;

/** The latest snapshot of each stream and release. */
final class Snapshots {
  private Snapshots() {}

  /** Stores a snapshot whose digest is the stored record's. Records never change afterwards. */
  static void putSnapshot(CommandContext context, Snapshot snapshot) {
    HistoryTransaction transaction = context.transaction;
    StreamKey stream = new StreamKey(snapshot.getStreamId());
    Refusals.checkStream(context.slots, stream);
    StreamHead head = transaction.getStream(stream).getHead();
    long position = snapshot.getPosition();
    if (position >= head.getNextPosition()) {
      return;
    }
    ByteString digest =
        position == head.getNextPosition() - 1
            ? head.getDigest()
            : transaction.getRecord(stream, position).getDigest();
    if (!digest.equals(snapshot.getDigest())) {
      return;
    }
    Snapshot existing = findSnapshot(transaction, stream, snapshot.getRelease());
    if (existing == null || existing.getPosition() <= position) {
      transaction.putValue(
          Tables.SNAPSHOTS, createKey(stream, snapshot.getRelease()), snapshot.toByteString());
    }
  }

  static @Nullable Snapshot findSnapshot(
      HistoryReader reader, StreamKey stream, ByteString release) {
    return reader.getMessage(Tables.SNAPSHOTS, createKey(stream, release), Snapshot.parser());
  }

  private static ByteString createKey(StreamKey stream, ByteString release) {
    return stream.toBytes().concat(release);
  }
}
