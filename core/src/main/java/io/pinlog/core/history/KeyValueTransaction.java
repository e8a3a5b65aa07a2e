package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StoredChanges;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes a transaction's writes. A stream's state is encoded once, however often it changes. */
final class KeyValueTransaction extends KeyValueHistoryReader implements HistoryTransaction {
  private record Change(long logIndex, String streamId, long position) {}

  private final KeyValueHistoryStore store;
  private final WriteBuffer buffer;
  private final StreamCache streamCache;
  private final Map<StreamKey, StoredStream> changedStreams = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();

  /** Whether the buffer holds every entry of {@code changedStreams}. */
  private boolean streamsEncoded = true;

  KeyValueTransaction(KeyValueHistoryStore store, WriteBuffer buffer, StreamCache streamCache) {
    super(buffer);
    this.store = store;
    this.buffer = buffer;
    this.streamCache = streamCache;
  }

  @Override
  public StoredStream getStream(StreamKey stream) {
    StoredStream state = changedStreams.get(stream);
    if (state == null) {
      state = streamCache.findStream(stream);
    }
    return state == null ? super.getStream(stream) : state;
  }

  @Override
  public boolean scanStreams(
      ByteString startKey, @Nullable ByteString endKey, Predicate<StoredStream> visitor) {
    encodeStreams();
    return super.scanStreams(startKey, endKey, visitor);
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
  public void putStream(StreamKey stream, StoredStream state) {
    StoredStream previous = changedStreams.put(stream, state);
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
  public void appendRecord(StreamKey stream, StreamRecord record) {
    buffer.writeValue(
        KeyLayout.createRecordKey(stream, record.getPosition()), record.toByteArray());
    if (!record.getRequestId().isEmpty()) {
      buffer.writeValue(
          KeyLayout.createRequestIdKey(stream, record.getRequestId()),
          Keys.encodeLong(record.getPosition()).toByteArray());
    }
    addChange(new Change(record.getLogIndex(), stream.getStreamId(), record.getPosition()));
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
