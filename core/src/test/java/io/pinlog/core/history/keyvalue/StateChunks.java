package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Exports a view as chunks: the format version, then length-prefixed keys and values. */
final class StateChunks implements StateExport {
  private static final int TARGET_CHUNK_BYTES = 1 << 20;

  private final KeyValueView view;
  private final List<byte[]> fields = new ArrayList<>();
  private int chunkBytes;
  private int tableId = KeyLayout.COMMIT + 1;
  private byte[] nextKey = KeyLayout.createKey(tableId, ByteString.EMPTY);

  StateChunks(KeyValueView view) {
    this.view = view;
  }

  @Override
  public byte @Nullable [] readChunk() {
    chunkBytes = 1;
    while (tableId < KeyLayout.TABLE_COUNT
        && view.getSnapshot()
            .scanUncached(nextKey, KeyLayout.createEndKey(tableId, null), this::addEntry)) {
      nextKey = KeyLayout.createKey(++tableId, ByteString.EMPTY);
    }
    if (fields.isEmpty()) {
      return null;
    }
    ByteBuffer chunk = ByteBuffer.allocate(chunkBytes).put(KeyLayout.FORMAT_VERSION);
    fields.forEach(field -> chunk.putInt(field.length).put(field));
    fields.clear();
    return chunk.array();
  }

  @Override
  public void close() {
    view.close();
  }

  static NavigableMap<byte[], byte @Nullable []> decodeChunk(byte[] chunk) {
    KeyLayout.checkFormatVersion("state transfer", chunk.length == 0 ? 0 : chunk[0]);
    ByteBuffer buffer = ByteBuffer.wrap(chunk).position(1);
    NavigableMap<byte[], byte @Nullable []> entries = new TreeMap<>(KeyLayout.KEY_ORDER);
    while (buffer.hasRemaining()) {
      entries.put(readField(buffer), readField(buffer));
    }
    return entries;
  }

  private boolean addEntry(byte[] key, byte[] value) {
    if (!KeyLayout.containsKey(view.getSlots(), key)) {
      return true;
    }
    if (chunkBytes >= TARGET_CHUNK_BYTES) {
      nextKey = key;
      return false;
    }
    fields.add(key);
    fields.add(value);
    chunkBytes += 2 * Integer.BYTES + key.length + value.length;
    return true;
  }

  private static byte[] readField(ByteBuffer buffer) {
    int length = buffer.remaining() < Integer.BYTES ? -1 : buffer.getInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new CorruptDataException(
          "State transfer chunk is truncated at byte " + buffer.position());
    }
    byte[] field = new byte[length];
    buffer.get(field);
    return field;
  }
}
