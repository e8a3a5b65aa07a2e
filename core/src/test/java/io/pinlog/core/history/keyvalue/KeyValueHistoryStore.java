package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.QueueCache;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A history store with one database key per record. docs/internals/formats/store.md has the layout.
 */
public class KeyValueHistoryStore implements HistoryStore {
  /** Holds the format version, applied index and descriptor. Every batch writes it. */
  private static final byte[] COMMIT_KEY = KeyLayout.createKey(KeyLayout.COMMIT, ByteString.EMPTY);

  private final StreamCache streamCache;
  private KeyValueDatabase database;

  /** Null once the store is closed. */
  private volatile @Nullable CommittedState state;

  /**
   * Takes ownership of {@code database}, unless it throws.
   *
   * @param streamCacheBytes the current heap budget for cached stream states
   */
  public KeyValueHistoryStore(KeyValueDatabase database, LongSupplier streamCacheBytes) {
    this.database = database;
    this.streamCache = new StreamCache(streamCacheBytes);
    this.state = loadState(database);
  }

  @Override
  public final HistoryTransaction beginTransaction() {
    return new KeyValueTransaction(
        this, new WriteBuffer(getState()), getState().slots, streamCache);
  }

  @Override
  public final HistoryView openView() {
    return retainView();
  }

  @Override
  public final long getAppliedIndex() {
    return getState().appliedIndex;
  }

  @Override
  public final ByteString getDescriptor() {
    return getState().descriptor;
  }

  @Override
  public final synchronized long getDurableIndex() {
    return decodeCommit(getDatabase().getDurableValue(COMMIT_KEY)).getLong();
  }

  @Override
  public final synchronized void requestFlush() {
    getDatabase().requestFlush();
  }

  @Override
  public final synchronized void rejectState() {
    getDatabase().rejectDatabase();
  }

  @Override
  public final StateExport exportState() {
    return new StateChunks(retainView());
  }

  @Override
  public final synchronized StateImport importState(long appliedIndex, ByteString descriptor) {
    KeyValueDatabase replacement = getDatabase().createReplacement();
    return new StateImport() {
      private boolean finished;

      @Override
      public void writeChunk(byte[] chunk) {
        replacement.writeBatch(StateChunks.decodeChunk(chunk));
      }

      @Override
      public void commitImport() {
        writeCommit(replacement, new TreeMap<>(KeyLayout.KEY_ORDER), appliedIndex, descriptor);
        replacement.activateReplacement();
        finished = true;
        replaceDatabase(replacement);
      }

      @Override
      public void abortImport() {
        if (!finished) {
          finished = true;
          replacement.deleteDatabase();
        }
      }
    };
  }

  /** Copies every key, so it takes time in proportion to the state. */
  @Override
  public final void copyState(
      HistoryStore source, SlotRange slots, long appliedIndex, ByteString descriptor) {
    KeyValueDatabase replacement = getDatabase().createReplacement();
    try (StateExport export = source.exportState()) {
      for (byte[] chunk = export.readChunk(); chunk != null; chunk = export.readChunk()) {
        replacement.writeBatch(StateChunks.decodeChunk(chunk));
      }
    } catch (RuntimeException e) {
      replacement.deleteDatabase();
      throw e;
    }
    NavigableMap<byte[], byte @Nullable []> writes = new TreeMap<>(KeyLayout.KEY_ORDER);
    writes.put(KeyLayout.SLOTS_KEY, slots.toByteArray());
    writeCommit(replacement, writes, appliedIndex, descriptor);
    replacement.activateReplacement();
    replaceDatabase(replacement);
  }

  @Override
  public final synchronized void close() {
    CommittedState last = state;
    if (last != null) {
      state = null;
      last.references.release();
      if (last.appliedIndex == 0) {
        database.deleteDatabase();
      } else {
        database.close();
      }
    }
  }

  final synchronized void commitWrites(
      NavigableMap<byte[], byte @Nullable []> writes, long appliedIndex, ByteString descriptor) {
    writeCommit(getDatabase(), writes, appliedIndex, descriptor);
    KeyValueDatabase.Snapshot snapshot = database.openSnapshot();
    QueueCache queueCache;
    try {
      queueCache = getState().queueCache.applyWrites(writes, snapshot);
    } catch (RuntimeException e) {
      snapshot.close();
      throw e;
    }
    SlotRange slots = KeyLayout.decodeSlots(writes.get(KeyLayout.SLOTS_KEY), getState().slots);
    publishState(new CommittedState(snapshot, queueCache, slots, appliedIndex, descriptor));
  }

  private synchronized void replaceDatabase(KeyValueDatabase replacement) {
    KeyValueDatabase previous = getDatabase();
    publishState(loadState(replacement));
    database = replacement;
    streamCache.clear();
    previous.deleteDatabase();
  }

  private void publishState(CommittedState next) {
    CommittedState previous = getState();
    state = next;
    previous.references.release();
  }

  private KeyValueView retainView() {
    while (true) {
      // A state is released only after its successor is published, so a retry finds a newer one.
      CommittedState current = getState();
      if (current.references.tryRetain()) {
        return new KeyValueView(current);
      }
    }
  }

  private CommittedState getState() {
    CommittedState current = state;
    if (current == null) {
      throw createClosedException();
    }
    return current;
  }

  private KeyValueDatabase getDatabase() {
    if (state == null) {
      throw createClosedException();
    }
    return database;
  }

  private static UncheckedIOException createClosedException() {
    return new UncheckedIOException(new IOException("The history store is closed"));
  }

  private static CommittedState loadState(KeyValueDatabase database) {
    ByteBuffer commit = decodeCommit(database.getDurableValue(COMMIT_KEY));
    SlotRange slots =
        KeyLayout.decodeSlots(database.getDurableValue(KeyLayout.SLOTS_KEY), Slots.ALL);
    return new CommittedState(
        database.openSnapshot(),
        QueueCache.EMPTY,
        slots,
        commit.getLong(),
        ByteString.copyFrom(commit));
  }

  private static void writeCommit(
      KeyValueDatabase target,
      NavigableMap<byte[], byte @Nullable []> writes,
      long appliedIndex,
      ByteString descriptor) {
    writes.put(
        COMMIT_KEY,
        ByteBuffer.allocate(1 + Long.BYTES + descriptor.size())
            .put(KeyLayout.FORMAT_VERSION)
            .putLong(appliedIndex)
            .put(descriptor.asReadOnlyByteBuffer())
            .array());
    target.writeBatch(writes);
  }

  /** Returns the applied index followed by the descriptor. */
  private static ByteBuffer decodeCommit(byte @Nullable [] value) {
    if (value == null) {
      return ByteBuffer.allocate(Long.BYTES);
    }
    KeyLayout.checkFormatVersion("history store", value[0]);
    return ByteBuffer.wrap(value).position(1);
  }
}
