package io.pinlog.experiments.rocksdb;

import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.ReferenceCount;
import io.pinlog.core.history.keyvalue.KeyValueHistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory and options that a node's history stores share. Their flushes and compactions run on
 * RocksDB's process-wide thread pools. Thread-safe.
 */
public final class RocksDbEnvironment implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbEnvironment.class);
  private static final long MIN_MEMORY_BUDGET_BYTES = 4 << 20;
  private static final long MAX_MEMTABLE_BYTES = 64 << 20;

  /** Cached stream heads use this fraction of the maximum heap. */
  private static final int STREAM_CACHE_HEAP_DIVISOR = 8;

  private final long memoryBudgetBytes;
  private final AtomicInteger openDatabaseCount = new AtomicInteger();
  private final LRUCache blockCache;
  private final WriteBufferManager writeBufferManager;
  private final BloomFilter bloomFilter;
  private final ReferenceCount references;
  private final AtomicBoolean closed = new AtomicBoolean();
  final Set<RocksDbDatabase> databases = ConcurrentHashMap.newKeySet();
  final ColumnFamilyOptions stateOptions;
  final ColumnFamilyOptions recordOptions;
  final WriteOptions writeOptions;
  final ReadOptions durableReadOptions;

  /**
   * Loads the native library if the process has not yet done so.
   *
   * @param memoryBudgetBytes the native memory for memtables, indexes, filters and cached blocks
   */
  public RocksDbEnvironment(Path nativeLibraryDirectory, long memoryBudgetBytes) {
    if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
      throw new IllegalArgumentException(
          "Expected memoryBudgetBytes of at least %d, found %d"
              .formatted(MIN_MEMORY_BUDGET_BYTES, memoryBudgetBytes));
    }
    NativeLibrary.loadLibrary(nativeLibraryDirectory);
    this.memoryBudgetBytes = memoryBudgetBytes;
    blockCache =
        new LRUCache(
            memoryBudgetBytes,
            /* numShardBits= */ 4,
            /* strictCapacityLimit= */ false,
            /* highPriPoolRatio= */ 0.4);
    // Memtables are charged to the block cache, so one budget covers both.
    writeBufferManager = new WriteBufferManager(memoryBudgetBytes * 3 / 4, blockCache);
    bloomFilter = new BloomFilter(10);
    // Every append looks up a request ID that is almost always absent.
    stateOptions =
        createFamilyOptions(
                createTableConfig().setFilterPolicy(bloomFilter).setPartitionFilters(true))
            .setMemtablePrefixBloomSizeRatio(0.005)
            .setMemtableWholeKeyFiltering(true);
    recordOptions =
        createFamilyOptions(
                createTableConfig()
                    .setBlockSize(16 << 10)
                    .setFilterPolicy(bloomFilter)
                    .setPartitionFilters(true))
            .setOptimizeFiltersForHits(true);
    writeOptions = new WriteOptions().setDisableWAL(true);
    durableReadOptions = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);
    references = new ReferenceCount(this::releaseResources);
  }

  /**
   * Opens or creates the store in {@code directory}. A store that is too corrupt to open is moved
   * aside and replaced by an empty one, which its replica then fills from a peer. Closing a store
   * whose state has been deleted removes {@code directory}.
   */
  public HistoryStore openStore(Path directory) {
    StoreDirectory storeDirectory = new StoreDirectory(directory);
    Path active = storeDirectory.recoverActiveDatabase();
    if (active != null) {
      try {
        return createStore(new RocksDbDatabase(this, storeDirectory, active, /* create= */ false));
      } catch (CorruptDataException e) {
        LOG.error(
            "Moved the corrupt database {} to {}",
            active,
            storeDirectory.quarantineDatabase(active),
            e);
      }
    }
    RocksDbDatabase database =
        new RocksDbDatabase(
            this, storeDirectory, storeDirectory.stageDatabase(), /* create= */ true);
    database.activateReplacement();
    return createStore(database);
  }

  /** Returns the free space that a full compaction or a rebuild of any one store needs. */
  public long getLargestStoreBytes() {
    return databases.stream().mapToLong(RocksDbDatabase::getSizeBytes).max().orElse(0);
  }

  /** Releases the shared resources once every store and view is closed. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      references.release();
    }
  }

  DBOptions createDatabaseOptions(boolean create) {
    return new DBOptions()
        .setCreateIfMissing(create)
        .setCreateMissingColumnFamilies(create)
        // Without a WAL, only an atomic flush keeps the column families at the same batch.
        .setAtomicFlush(true)
        .setWriteBufferManager(writeBufferManager)
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8))
        .setMaxFileOpeningThreads(1)
        .setMaxOpenFiles(512)
        // Spreads writeback, so that a large file does not delay the write-ahead log's fsync.
        .setBytesPerSync(1 << 20)
        .setManifestPreallocationSize(64 << 10)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(4 << 20)
        .setKeepLogFileNum(2);
  }

  /**
   * Returns the bytes that one database may write between flushes. The write buffer manager only
   * flushes the database that is being written, so without equal shares, idle databases would keep
   * the budget and force tiny flushes on the busy ones.
   */
  long getFlushThresholdBytes() {
    return getShare(memoryBudgetBytes / 3);
  }

  void registerDatabase() {
    if (!references.tryRetain()) {
      throw new IllegalStateException("The RocksDB environment is closed");
    }
    openDatabaseCount.incrementAndGet();
  }

  void unregisterDatabase() {
    openDatabaseCount.decrementAndGet();
    references.release();
  }

  private long getShare(long totalBytes) {
    return totalBytes / Math.max(1, openDatabaseCount.get());
  }

  private HistoryStore createStore(RocksDbDatabase database) {
    long streamCacheBytes = Runtime.getRuntime().maxMemory() / STREAM_CACHE_HEAP_DIVISOR;
    try {
      return new KeyValueHistoryStore(database, () -> getShare(streamCacheBytes));
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  private BlockBasedTableConfig createTableConfig() {
    // Partitioned indexes and filters keep a cache miss to one small block.
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private ColumnFamilyOptions createFamilyOptions(BlockBasedTableConfig tableConfig) {
    return new ColumnFamilyOptions()
        .setTableFormatConfig(tableConfig)
        .setWriteBufferSize(Math.min(MAX_MEMTABLE_BYTES, memoryBudgetBytes / 8))
        .setArenaBlockSize(128 << 10)
        .setMaxWriteBufferNumber(4)

        // Keys are spread over all slots, so a leveled compaction would rewrite the whole next
        // level
        // after every few flushes. See journal/history-store.md.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(8)
        .setCompressionType(CompressionType.LZ4_COMPRESSION);
  }

  private void releaseResources() {
    durableReadOptions.close();
    writeOptions.close();
    recordOptions.close();
    stateOptions.close();
    bloomFilter.close();
    writeBufferManager.close();
    blockCache.close();
  }
}
