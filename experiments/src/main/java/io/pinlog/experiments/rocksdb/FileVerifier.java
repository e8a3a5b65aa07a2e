package io.pinlog.experiments.rocksdb;

import io.pinlog.core.replica.CorruptDataException;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.LRUCache;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the files of an open database through readers of its own, which share no cache. */
final class FileVerifier {
  private static final long CACHE_BYTES = 1 << 20;

  private final RocksDB database;
  private final Path path;

  FileVerifier(RocksDB database, Path path) {
    this.database = database;
    this.path = path;
  }

  void verifyFiles(LongConsumer throttle) {
    // A reader loads the filter partitions, and so verifies them, only with a policy and a cache.
    try (BloomFilter filter = new BloomFilter();
        LRUCache cache = new LRUCache(CACHE_BYTES);
        Options options = new Options()) {
      options.setTableFormatConfig(
          new BlockBasedTableConfig().setFilterPolicy(filter).setBlockCache(cache));
      verifyManifest(options);
      for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
        throttle.accept(file.size());
        verifyTable(options, file);
      }
    }
  }

  /** Listing the column families reads CURRENT and every record of the MANIFEST that it names. */
  private void verifyManifest(Options options) {
    // The binding returns an empty list for an error. One attempt can race with a new MANIFEST.
    try {
      for (int attempt = 0; attempt < 2; attempt++) {
        if (!RocksDB.listColumnFamilies(options, path.toString()).isEmpty()) {
          return;
        }
      }
    } catch (RocksDBException e) {
      throw RocksDbErrors.translateException(path, e);
    }
    throw new CorruptDataException("Cannot read CURRENT or the MANIFEST in " + path);
  }

  private void verifyTable(Options options, LiveFileMetaData file) {
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(Path.of(file.path(), file.fileName()).toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      // A compaction may have deleted the file.
      if (database.getLiveFilesMetaData().stream()
          .anyMatch(live -> live.fileName().equals(file.fileName()))) {
        throw RocksDbErrors.translateException(path, e);
      }
    }
  }
}
