package io.pinlog.core.history.keyvalue;

import io.pinlog.core.history.KeyValueReader;
import java.util.NavigableMap;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The ordered key-value database under a {@link KeyValueHistoryStore}. Calls are serialized. */
public interface KeyValueDatabase {
  /** The first byte of the keys of records, which are large and never overwritten. */
  byte RECORD_KEY_PREFIX = 2;

  /** An immutable, thread-safe view, which stays valid after its database is closed or deleted. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    /** Like {@link #scanRange}, for data that is read once and so must not fill a cache. */
    default boolean scanUncached(
        byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
      return scanRange(startKey, endKey, visitor);
    }

    /** See {@code HistoryView.verifyFiles}. */
    default void verifyFiles(LongConsumer throttle) {}

    @Override
    void close();
  }

  Snapshot openSnapshot();

  /**
   * Writes atomically; a null value deletes its key. A crash loses only a suffix of the batches.
   */
  void writeBatch(NavigableMap<byte[], byte @Nullable []> writes);

  /** Returns a value of {@code key} whose batch survives a power failure. */
  byte @Nullable [] getDurableValue(byte[] key);

  /** Starts making every batch durable. */
  void requestFlush();

  /** Creates an empty database, which a restart discards until it is activated. */
  KeyValueDatabase createReplacement();

  /** Makes every batch durable, and then makes this the database that a restart opens. */
  void activateReplacement();

  /** See {@code HistoryStore.rejectState}. */
  void rejectDatabase();

  /** Closes the database and deletes its data. */
  void deleteDatabase();

  void close();
}
