package io.pinlog.experiments.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.core.history.ReferenceCount;
import io.pinlog.core.history.keyvalue.KeyValueDatabase;
import io.pinlog.core.replica.CorruptDataException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** One RocksDB instance. Its native handles stay open until the last snapshot is closed. */
final class RocksDbDatabase implements KeyValueDatabase {
  private static final byte[] RECORD_FAMILY_NAME = "records".getBytes(UTF_8);

  private final RocksDbEnvironment environment;
  private final StoreDirectory directory;
  private final Path path;
  private final RocksDB database;

  /** The default column family, then the one for records, which compacts separately. */
  private final List<ColumnFamilyHandle> families = new ArrayList<>();

  private final ReferenceCount references;
  private long unflushedBytes;
  private volatile boolean deleted;

  RocksDbDatabase(
      RocksDbEnvironment environment, StoreDirectory directory, Path path, boolean create) {
    this.environment = environment;
    this.directory = directory;
    this.path = path;
    if (!create && !Files.exists(path.resolve("CURRENT"))) {
      throw new CorruptDataException("Expected the file CURRENT in " + path + ", found none");
    }
    if (StoreDirectory.isRejected(path)) {
      throw new CorruptDataException("A scrub rejected the database " + path);
    }
    environment.registerDatabase();
    try (DBOptions options = environment.createDatabaseOptions(create)) {
      database =
          RocksDbErrors.retryWhileFull(
              path,
              () ->
                  RocksDB.open(
                      options,
                      path.toString(),
                      List.of(
                          new ColumnFamilyDescriptor(
                              RocksDB.DEFAULT_COLUMN_FAMILY, environment.stateOptions),
                          new ColumnFamilyDescriptor(
                              RECORD_FAMILY_NAME, environment.recordOptions)),
                      families));
    } catch (RuntimeException e) {
      environment.unregisterDatabase();
      throw e;
    }
    references = new ReferenceCount(this::releaseHandles);
    environment.databases.add(this);
  }

  @Override
  public KeyValueDatabase.Snapshot openSnapshot() {
    if (!references.tryRetain()) {
      throw new IllegalStateException("The database " + path + " is closed");
    }
    return new RocksDbSnapshot(this, database, references);
  }

  @Override
  public void writeBatch(NavigableMap<byte[], byte @Nullable []> writes) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Map.Entry<byte[], byte @Nullable []> write : writes.entrySet()) {
        byte[] key = write.getKey();
        byte[] value = write.getValue();
        if (value == null) {
          batch.delete(getFamily(key), key);
        } else {
          batch.put(getFamily(key), key, value);
        }
      }
      submitBatch(batch);
      unflushedBytes += batch.getDataSize();
    } catch (RocksDBException e) {
      throw translateException(e);
    }
    if (unflushedBytes > environment.getFlushThresholdBytes()) {
      requestFlush();
    }
  }

  @Override
  public byte @Nullable [] getDurableValue(byte[] key) {
    try {
      return database.get(getFamily(key), environment.durableReadOptions, key);
    } catch (RocksDBException e) {
      throw translateException(e);
    }
  }

  @Override
  public void requestFlush() {
    if (unflushedBytes > 0) {
      flushMemtables(/* blocking= */ false);
    } else {
      // An idle database would otherwise never report a failed flush, and would pin the log.
      try (WriteBatch batch = new WriteBatch()) {
        submitBatch(batch);
      }
    }
  }

  @Override
  public KeyValueDatabase createReplacement() {
    return new RocksDbDatabase(
        environment, directory, directory.stageDatabase(), /* create= */ true);
  }

  @Override
  public void activateReplacement() {
    flushMemtables(/* blocking= */ true);
    directory.activateDatabase(path);
  }

  @Override
  public void rejectDatabase() {
    StoreDirectory.markRejected(path);
  }

  @Override
  public void deleteDatabase() {
    // The files stay until the last snapshot is closed, but a restart must not open them.
    directory.markIncomplete(path);
    deleted = true;
    close();
  }

  @Override
  public void close() {
    // Closing cancels a running flush, and does not repeat it if the active memtable is empty.
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
      if (!deleted && database.getAggregatedLongProperty("rocksdb.num-immutable-mem-table") > 0) {
        database.flush(options, families);
      }
    } catch (RocksDBException e) {
      // The replica's log still holds every unflushed entry.
    }
    references.release();
  }

  ColumnFamilyHandle getFamily(byte[] key) {
    return families.get(key[0] == RECORD_KEY_PREFIX ? 1 : 0);
  }

  RuntimeException translateException(RocksDBException cause) {
    return RocksDbErrors.translateException(path, cause);
  }

  /** The caller must hold a reference. */
  void verifyFiles(LongConsumer throttle) {
    new FileVerifier(database, path).verifyFiles(throttle);
  }

  /** Returns the size of the live table files, or 0 once closed. Thread-safe. */
  long getSizeBytes() {
    if (!references.tryRetain()) {
      return 0;
    }
    try {
      return database.getAggregatedLongProperty("rocksdb.live-sst-files-size");
    } catch (RocksDBException e) {
      throw translateException(e);
    } finally {
      references.release();
    }
  }

  /** Throws the error of an earlier flush or compaction, even if {@code batch} is empty. */
  private void submitBatch(WriteBatch batch) {
    RocksDbErrors.retryWhileFull(
        path,
        () -> {
          database.write(environment.writeOptions, batch);
          return batch;
        });
  }

  /** Returns false if RocksDB refuses to start a flush, as it does during a write stall. */
  boolean tryFlush(boolean blocking) throws RocksDBException {
    try (FlushOptions options = new FlushOptions()) {
      database.flush(options.setWaitForFlush(blocking).setAllowWriteStall(true), families);
      return true;
    } catch (RocksDBException e) {
      if (!blocking && RocksDbErrors.hasCode(e, Status.Code.TryAgain)) {
        return false;
      }
      throw e;
    }
  }

  private void flushMemtables(boolean blocking) {
    if (RocksDbErrors.retryWhileFull(path, () -> tryFlush(blocking))) {
      unflushedBytes = 0;
    }
  }

  private void releaseHandles() {
    environment.databases.remove(this);
    families.forEach(ColumnFamilyHandle::close);
    database.close();
    environment.unregisterDatabase();
    if (deleted) {
      directory.deleteDatabase(path);
    }
  }
}
