package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.HeadSnapshots;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.DeleteSnapshotsRequest;
import io.pinlog.api.v1.ListUnusedSnapshotsRequest;
import io.pinlog.api.v1.ListUnusedSnapshotsResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.SnapshotKey;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.StreamStateOrBuilder;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.StreamStates;
import io.pinlog.core.history.Table;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The latest snapshot of each stream and release: in the stream's head, or else in a table. */
final class Snapshots {
  /** Bounds the work of a listing page, and the size of the deletion that follows it. */
  private static final int MAX_EXAMINED_BYTES = 256 << 10;

  private Snapshots() {}

  /** Stores a snapshot whose digest is the stored record's. Records never change afterwards. */
  static void putSnapshot(CommandContext context, Snapshot snapshot) {
    HistoryTransaction transaction = context.transaction;
    StreamKey stream = new StreamKey(snapshot.getStreamId());
    if (!Slots.containsSlot(context.slots, stream.getSlot())) {
      return; // The batch was formed before a split.
    }
    StreamHead head = transaction.getStream(stream).getHead();
    long position = snapshot.getPosition();
    if (position >= head.getNextPosition()) {
      return;
    }
    boolean isAtHead = position == head.getNextPosition() - 1;
    ByteString digest =
        isAtHead ? head.getDigest() : transaction.getRecord(stream, position).getDigest();
    if (!digest.equals(snapshot.getDigest())) {
      return;
    }
    Snapshot existing = isAtHead ? null : findInTable(transaction, stream, snapshot.getRelease());
    if (existing == null || existing.getPosition() <= position) {
      transaction.putValue(
          Table.SNAPSHOTS, createKey(stream, snapshot.getRelease()), snapshot.toByteString());
    }
  }

  /** Keeps the snapshots in {@code head} that {@code nextEntries} do not replace. */
  static void moveToTable(
      HistoryTransaction transaction,
      StreamKey stream,
      StreamStateOrBuilder head,
      ByteString nextEntries) {
    for (Snapshot.Builder entry :
        HeadSnapshots.decodeEntries(head.getHeadSnapshots(), nextEntries)) {
      transaction.putValue(
          Table.SNAPSHOTS,
          createKey(stream, entry.getRelease()),
          entry
              .setStreamId(stream.getStreamId())
              .setPosition(head.getNextPosition() - 1)
              .setDigest(head.getDigest())
              .build()
              .toByteString());
    }
  }

  static @Nullable Snapshot findSnapshot(
      HistoryReader reader, StreamKey stream, StoredStream state, ByteString release) {
    Snapshot inHead =
        HeadSnapshots.findSnapshot(state.getHeadSnapshots(), state.getHead(), release);
    return inHead != null ? inHead : findInTable(reader, stream, release);
  }

  private static @Nullable Snapshot findInTable(
      HistoryReader reader, StreamKey stream, ByteString release) {
    return reader.getMessage(Table.SNAPSHOTS, createKey(stream, release), Snapshot.parser());
  }

  static ListUnusedSnapshotsResponse listUnusedSnapshots(
      HistoryReader reader, Catalog catalog, ListUnusedSnapshotsRequest request) {
    ListUnusedSnapshotsResponse.Builder page = ListUnusedSnapshotsResponse.newBuilder();
    AtomicLong examinedBytes = new AtomicLong();
    reader.scanRange(
        Table.SNAPSHOTS,
        request.getCursor(),
        null,
        (key, value) -> {
          if (examinedBytes.getAndAdd(value.size()) > MAX_EXAMINED_BYTES) {
            page.setCursor(key);
            return false;
          }
          Snapshot snapshot = StoredMessages.parseMessage(Snapshot.parser(), value);
          String streamId = snapshot.getStreamId();
          SnapshotKey candidate =
              SnapshotKey.newBuilder()
                  .setStreamId(streamId)
                  .setRelease(snapshot.getRelease())
                  .setLogicVersion(
                      reader
                          .getStream(new StreamKey(streamId))
                          .getHead()
                          .getPin()
                          .getLogicVersion())
                  .build();
          ApplicationOwnership application =
              catalog.findApplicationOfType(StreamIds.getType(streamId));
          if (application != null
              && application.getDeploymentsList().stream()
                  .noneMatch(deployment -> Deployments.usesSnapshot(deployment, candidate))) {
            page.addKeys(candidate);
          }
          return true;
        });
    return page.build();
  }

  static void deleteSnapshots(CommandContext context, DeleteSnapshotsRequest request) {
    for (SnapshotKey key : request.getKeysList()) {
      StreamKey stream = new StreamKey(key.getStreamId());
      context.transaction.deleteValue(Table.SNAPSHOTS, createKey(stream, key.getRelease()));
      if (Slots.containsSlot(context.slots, stream.getSlot())) {
        deleteFromHead(context.transaction, stream, key.getRelease());
      }
    }
  }

  private static void deleteFromHead(
      HistoryTransaction transaction, StreamKey stream, ByteString release) {
    StreamState.Builder head = StreamStates.parseMutableState(transaction.getStreamState(stream));
    ByteString remaining =
        HeadSnapshots.decodeEntries(head.getHeadSnapshots(), ByteString.EMPTY).stream()
            .filter(entry -> !entry.getRelease().equals(release))
            .map(entry -> HeadSnapshots.encodeEntry(entry.build()))
            .reduce(ByteString.EMPTY, ByteString::concat);
    if (remaining.size() < head.getHeadSnapshots().size()) {
      transaction.putStreamState(stream, head.setHeadSnapshots(remaining).build().toByteString());
    }
  }

  private static ByteString createKey(StreamKey stream, ByteString release) {
    return stream.toBytes().concat(release);
  }
}
