package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredChanges;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.Tombstones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Encodes a transaction's writes. A stream's state is encoded once, however often it changes. */
final class KeyValueTransaction extends KeyValueHistoryReader implements HistoryTransaction {
  private record Change(long logIndex, String streamId, long position) {}

  private final KeyValueHistoryStore store;
  private final WriteBuffer buffer;
  private final StreamCache streamCache;
  private final Map<StreamKey, ByteString> changedStreams = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();

  /** Whether the buffer holds every entry of {@code changedStreams}. */
  private boolean streamsEncoded = true;

  KeyValueTransaction(
      KeyValueHistoryStore store, WriteBuffer buffer, SlotRange slots, StreamCache streamCache) {
    super(buffer, slots);
    this.store = store;
    this.buffer = buffer;
    this.streamCache = streamCache;
  }

  @Override
  public @Nullable ByteString getStreamState(StreamKey stream) {
    ByteString state = changedStreams.get(stream);
    if (state == null) {
      state = streamCache.findStream(stream);
    }
    return state == null ? super.getStreamState(stream) : state;
  }

  @Override
  public boolean scanStreamStates(
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    encodeStreams();
    return super.scanStreamStates(startKey, endKey, visitor);
  }

  @Override
  public void putValue(Table table, ByteString key, ByteString value) {
    buffer.writeValue(KeyLayout.createKey(table.id(), key), value.toByteArray());
  }

  @Override
  public void deleteValue(Table table, ByteString key) {
    buffer.writeValue(KeyLayout.createKey(table.id(), key), null);
  }

  @Override
  public void deleteStream(StreamKey stream, ByteString tombstone) {
    Tombstones.putTombstone(this, stream, tombstone);
    streamCache.removeStream(stream);
    ByteString uncommitted = changedStreams.remove(stream);
    if (uncommitted != null) {
      buffer.addUndoAction(() -> changedStreams.put(stream, uncommitted));
    }
    for (int tableId : List.of(KeyLayout.STREAMS, KeyLayout.RECORDS, KeyLayout.REQUEST_IDS)) {
      scanTable(
          tableId,
          stream.toBytes(),
          Keys.getPrefixEnd(stream.toBytes()),
          (key, _) -> {
            buffer.writeValue(KeyLayout.createKey(tableId, key), null);
            return true;
          });
    }
  }

  @Override
  public void restrictSlots(SlotRange slots) {
    buffer.writeValue(KeyLayout.SLOTS_KEY, slots.toByteArray());
  }

  @Override
  public void putStreamState(StreamKey stream, ByteString state) {
    ByteString previous = changedStreams.put(stream, state);
    streamsEncoded = false;
    buffer.addUndoAction(
        () -> {
          if (previous == null) {
            changedStreams.remove(stream);
          } else {
            changedStreams.put(stream, previous);
          }
        });
  }

  @Override
  public void appendRecord(
      StreamKey stream,
      long position,
      long epoch,
      long logIndex,
      ByteString requestId,
      ByteString body) {
    StreamRecord header =
        StreamRecord.newBuilder()
            .setPosition(position)
            .setEpoch(epoch)
            .setLogIndex(logIndex)
            .build();
    buffer.writeValue(
        KeyLayout.createRecordKey(stream, position),
        header.toByteString().concat(body).toByteArray());
    if (!requestId.isEmpty()) {
      buffer.writeValue(
          KeyLayout.createRequestIdKey(stream, requestId.toStringUtf8()),
          Keys.encodeLong(position).toByteArray());
    }
    addChange(new Change(logIndex, stream.getStreamId(), position));
  }

  @Override
  public void resumeLogEntry(long logIndex) {
    // Log indexes never decrease, so only the transaction's first one can be stored already.
    byte[] value =
        changes.isEmpty()
            ? buffer.getValue(KeyLayout.createKey(KeyLayout.CHANGES, Keys.encodeLong(logIndex)))
            : null;
    if (value != null) {
      StoredChanges stored =
          StoredMessages.parseMessage(StoredChanges.parser(), ByteString.copyFrom(value));
      for (int index = 0; index < stored.getStreamIdsCount(); index++) {
        addChange(new Change(logIndex, stored.getStreamIds(index), stored.getPositions(index)));
      }
    }
  }

  @Override
  public void setSavepoint() {
    buffer.setSavepoint();
  }

  @Override
  public void rollbackToSavepoint() {
    buffer.rollbackToSavepoint();
    streamsEncoded = false;
  }

  @Override
  public long getSizeBytes() {
    return buffer.getSizeBytes();
  }

  @Override
  public void commit(long appliedIndex, ByteString descriptor) {
    encodeStreams();
    encodeChanges();
    store.commitWrites(buffer.getWrites(), appliedIndex, descriptor);
    streamCache.putStreams(changedStreams);
  }

  private void addChange(Change change) {
    changes.add(change);
    buffer.addUndoAction(changes::removeLast);
  }

  private void encodeStreams() {
    if (!streamsEncoded) {
      changedStreams.forEach(
          (stream, state) ->
              buffer.writeValue(
                  KeyLayout.createKey(KeyLayout.STREAMS, stream.toBytes()), state.toByteArray()));
      streamsEncoded = true;
    }
  }

  private void encodeChanges() {
    Map<Long, StoredChanges.Builder> entries = new HashMap<>();
    for (Change change : changes) {
      entries
          .computeIfAbsent(change.logIndex(), logIndex -> StoredChanges.newBuilder())
          .addStreamIds(change.streamId())
          .addPositions(change.position());
    }
    entries.forEach(
        (logIndex, entry) ->
            buffer.writeValue(
                KeyLayout.createKey(KeyLayout.CHANGES, Keys.encodeLong(logIndex)),
                entry.build().toByteArray()));
  }
}
