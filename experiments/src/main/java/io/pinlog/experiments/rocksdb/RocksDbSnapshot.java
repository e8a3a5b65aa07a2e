package io.pinlog.experiments.rocksdb;

import io.pinlog.core.history.ReferenceCount;
import io.pinlog.core.history.keyvalue.KeyValueDatabase;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot that holds one reference to its database. */
final class RocksDbSnapshot implements KeyValueDatabase.Snapshot {
  private final RocksDbDatabase owner;
  private final RocksDB database;
  private final ReferenceCount databaseReferences;
  private final Snapshot snapshot;
  private final ReadOptions readOptions;

  RocksDbSnapshot(RocksDbDatabase owner, RocksDB database, ReferenceCount databaseReferences) {
    this.owner = owner;
    this.database = database;
    this.databaseReferences = databaseReferences;
    this.snapshot = database.getSnapshot();
    this.readOptions = new ReadOptions().setSnapshot(snapshot);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    try {
      return database.get(owner.getFamily(key), readOptions, key);
    } catch (RocksDBException e) {
      throw owner.translateException(e);
    }
  }

  @Override
  public boolean scanRange(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    return scanKeys(startKey, endKey, /* fillCache= */ true, visitor);
  }

  @Override
  public boolean scanUncached(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    return scanKeys(startKey, endKey, /* fillCache= */ false, visitor);
  }

  @Override
  public void verifyFiles(LongConsumer throttle) {
    owner.verifyFiles(throttle);
  }

  private boolean scanKeys(
      byte[] startKey, byte[] endKey, boolean fillCache, BiPredicate<byte[], byte[]> visitor) {
    try (Slice upperBound = new Slice(endKey);
        ReadOptions options =
            new ReadOptions()
                .setSnapshot(snapshot)
                .setFillCache(fillCache)
                .setIterateUpperBound(upperBound);
        RocksIterator iterator = database.newIterator(owner.getFamily(startKey), options)) {
      for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
        if (!visitor.test(iterator.key(), iterator.value())) {
          return false;
        }
      }
      // An iterator also becomes invalid on a read error.
      iterator.status();
      return true;
    } catch (RocksDBException e) {
      throw owner.translateException(e);
    }
  }

  @Override
  public void close() {
    readOptions.close();
    database.releaseSnapshot(snapshot);
    databaseReferences.release();
  }
}
