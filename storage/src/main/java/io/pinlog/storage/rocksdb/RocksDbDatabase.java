package io.pinlog.storage.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.core.history.KeyValueDatabase;
import io.pinlog.core.history.ReferenceCount;
import io.pinlog.core.replica.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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
    environment.registerDatabase();
    try (DBOptions options = environment.createDatabaseOptions(create)) {
      database =
          RocksDB.open(
              options,
              path.toString(),
              List.of(
                  new ColumnFamilyDescriptor(
                      RocksDB.DEFAULT_COLUMN_FAMILY, environment.stateOptions),
                  new ColumnFamilyDescriptor(RECORD_FAMILY_NAME, environment.recordOptions)),
              families);
    } catch (RocksDBException e) {
      environment.unregisterDatabase();
      throw translateException(path, e);
    }
    references = new ReferenceCount(this::releaseHandles);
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
      database.write(environment.writeOptions, batch);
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
  public void deleteDatabase() {
    // The files stay until the last snapshot is closed, but a restart must not open them.
    directory.markIncomplete(path);
    deleted = true;
    close();
  }

  @Override
  public void close() {
    references.release();
  }

  ColumnFamilyHandle getFamily(byte[] key) {
    return families.get(key[0] == RECORD_KEY_PREFIX ? 1 : 0);
  }

  RuntimeException translateException(RocksDBException cause) {
    return translateException(path, cause);
  }

  private static RuntimeException translateException(Path path, RocksDBException cause) {
    String message = "RocksDB " + path + ": " + cause.getMessage();
    Status status = cause.getStatus();
    // The Java binding does not expose the status subcode of a missing file.
    boolean corrupt =
        (status != null && status.getCode() == Status.Code.Corruption)
            || message.contains("No such file or directory");
    return corrupt
        ? new CorruptDataException(message, cause)
        : new UncheckedIOException(new IOException(message, cause));
  }

  private void flushMemtables(boolean blocking) {
    try (FlushOptions options = new FlushOptions()) {
      database.flush(options.setWaitForFlush(blocking).setAllowWriteStall(true), families);
      unflushedBytes = 0;
    } catch (RocksDBException e) {
      throw translateException(e);
    }
  }

  private void releaseHandles() {
    families.forEach(ColumnFamilyHandle::close);
    database.close();
    environment.unregisterDatabase();
    if (deleted) {
      directory.deleteDatabase(path);
    }
  }
}
