package io.pinlog.experiments;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Measures a lower bound for a store that writes its runs with RocksDB's {@code SstFileWriter}: the
 * files, their ingestion, compactions, and one lookup of an absent request ID per append. There is
 * no memtable and no lookup of a stream head. The argument is an empty directory.
 */
public final class SstIngestion {
  private static final int FLUSH_COUNT = 40;
  private static final int APPENDS_PER_FLUSH = 50_000;
  private static final int RECORDS_PER_CHUNK = 2;
  private static final int RECORD_BYTES = 580;
  private static final int KEY_BYTES = 24;

  private SstIngestion() {}

  public static void main(String[] arguments) throws RocksDBException {
    RocksDB.loadLibrary();
    Path directory = Path.of(arguments[0]);
    int chunkCount = APPENDS_PER_FLUSH / RECORDS_PER_CHUNK;
    measureTable(directory.resolve("chunks"), chunkCount, RECORDS_PER_CHUNK * RECORD_BYTES, 0);
    measureTable(directory.resolve("heads"), chunkCount, 20, 0);
    measureTable(directory.resolve("request-ids"), APPENDS_PER_FLUSH, 8, APPENDS_PER_FLUSH);
  }

  private static void measureTable(Path path, int entryCount, int valueBytes, int lookupCount)
      throws RocksDBException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    SplittableRandom random = new SplittableRandom(1);
    byte[] key = new byte[KEY_BYTES];
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    long startNanos = system.getProcessCpuTime();
    try (BloomFilter filter = new BloomFilter(10);
        Options options = new Options();
        EnvOptions environment = new EnvOptions();
        IngestExternalFileOptions ingestion = new IngestExternalFileOptions();
        RocksDB database =
            RocksDB.open(
                options
                    .setCreateIfMissing(true)
                    .setCompressionType(CompressionType.NO_COMPRESSION)
                    .setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setLevel0FileNumCompactionTrigger(8)
                    .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter)),
                path.toString())) {
      ingestion.setMoveFiles(true);
      for (int flush = 0; flush < FLUSH_COUNT; flush++) {
        String file = path + "-" + flush + ".sst";
        try (SstFileWriter writer = new SstFileWriter(environment, options)) {
          writer.open(file);
          for (long prefix : random.longs(entryCount, 0, Long.MAX_VALUE).sorted().toArray()) {
            ByteBuffer.wrap(key).putLong(prefix);
            writer.put(key, value);
          }
          writer.finish();
        }
        database.ingestExternalFile(List.of(file), ingestion);
        for (int lookup = 0; lookup < lookupCount; lookup++) {
          ByteBuffer.wrap(key).putLong(random.nextLong(Long.MAX_VALUE));
          if (database.keyMayExist(key, null) && database.get(key) != null) {
            throw new IllegalStateException("Expected a random key to be absent");
          }
        }
      }
    }
    double micros = (system.getProcessCpuTime() - startNanos) / 1e3;
    System.out.printf(
        "%s: %.2f CPU us per append%n",
        path.getFileName(), micros / FLUSH_COUNT / APPENDS_PER_FLUSH);
  }
}
