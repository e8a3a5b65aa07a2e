package io.pinlog.experiments;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.experiments.rocksdb.RocksDbEnvironment;
import io.pinlog.storage.PageCache;
import io.pinlog.storage.runs.BackgroundThreads;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures one storage design by itself, without replication. */
@Command(
    name = "compare-stores",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Prints the append cost, latency, space, restart time and cold reads of a store.")
public final class StoreComparison implements Callable<Integer> {
  private static final StoreOptions DEFAULTS =
      StoreOptions.createForHeap(Runtime.getRuntime().maxMemory());
  private static final int HISTORY_RECORD_COUNT = 7_200;
  private static final int PAGE_RECORD_COUNT = 1_000;

  enum Design {
    RUNS,
    ROCKSDB
  }

  @Option(names = "--design", description = "${COMPLETION-CANDIDATES}")
  private Design design = Design.RUNS;

  @Option(names = "--appends", description = "Measured appends, after a tenth as many for warm-up.")
  private long appendCount = 2_000_000;

  @Option(names = "--streams", description = "Streams, with a Zipf distribution.")
  private int streamCount = 1_000_000;

  @Option(names = "--partitions", description = "Stores that share the memory.")
  private int storeCount = 4;

  @Option(names = "--fan-in", description = "Record runs per merge.")
  private int recordFanIn = DEFAULTS.recordFanIn();

  @Option(names = "--head-cache-bytes", description = "Heap for stream states.")
  private long headCacheBytes = DEFAULTS.headCacheBytes();

  @Option(names = "--memtable-bytes", description = "Off-heap memory for memtables.")
  private long memtableBytes = DEFAULTS.memtableBytes();

  @Option(
      names = "--cold",
      description = "Creates every stream first, and empties the page cache every second.")
  private boolean cold;

  @Option(names = "--data-dir", description = "Where a temporary directory is created.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  private final Map<String, Double> results = new LinkedHashMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreComparison()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(parentDirectory, "pinlog-stores");
    StoreOptions options =
        new StoreOptions(
            memtableBytes,
            DEFAULTS.indexCacheBytes(),
            headCacheBytes,
            DEFAULTS.blockBytes(),
            recordFanIn);
    try (BackgroundThreads threads = new BackgroundThreads();
        RocksDbEnvironment rocksDb =
            new RocksDbEnvironment(directory.resolve("native"), 2 * memtableBytes)) {
      RunEnvironment runs =
          new RunEnvironment(
              options,
              threads,
              new SplittableRandom(),
              error ->
                  LoggerFactory.getLogger(StoreComparison.class).error("A store failed", error));
      measureStores(
          directory.resolve("stores"),
          design == Design.RUNS ? runs::openStore : rocksDb::openStore,
          runs);
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
    System.out.println(
        results.entrySet().stream()
            .map(
                result -> String.format(Locale.ROOT, "%s=%.2f", result.getKey(), result.getValue()))
            .collect(Collectors.joining(" ", design + " ", "")));
    return 0;
  }

  private void measureStores(
      Path directory, Function<Path, HistoryStore> opener, RunEnvironment runs)
      throws IOException, InterruptedException {
    List<HistoryStore> stores = openStores(directory, opener);
    AppendWorkload workload = new AppendWorkload(streamCount, storeCount);
    if (cold) {
      workload.createStreams(stores);
    }
    workload.appendRecords(stores, appendCount / 10);
    long totalCount = (cold ? streamCount : 0) + appendCount / 10 + appendCount;
    workload.batchMicros.reset();
    workload.applyCpuNanos = 0;
    long startCpuNanos = getOtherThreadsCpuNanos();
    long startNanos = System.nanoTime();
    Future<Histogram> syncMicros;
    try (ScheduledExecutorService executor = Executors.newScheduledThreadPool(2)) {
      syncMicros = executor.submit(() -> SyncProbe.measureSyncs(directory, executor::isShutdown));
      if (cold) {
        var _ =
            executor.scheduleAtFixedRate(
                () -> listFiles(directory).forEach(PageCache::evictFile), 0, 1, TimeUnit.SECONDS);
      }
      workload.appendRecords(stores, appendCount);
    }
    results.put("wallUs", (System.nanoTime() - startNanos) / 1e3 / appendCount);
    // The cost includes the due merges of runs. RocksDB abandons its compactions when it closes.
    while (runs.getStatistics().mergeBacklogBytes() > 0) {
      Thread.sleep(100);
    }
    stores.forEach(HistoryStore::close);
    results.put("applyCpuUs", workload.applyCpuNanos / 1e3 / appendCount);
    results.put("otherCpuUs", (getOtherThreadsCpuNanos() - startCpuNanos) / 1e3 / appendCount);
    results.put("batchP99Ms", workload.batchMicros.getValueAtPercentile(99) / 1e3);
    results.put("batchMaxMs", workload.batchMicros.getMaxValue() / 1e3);
    results.put("syncP99Ms", syncMicros.resultNow().getValueAtPercentile(99) / 1e3);
    results.put("writtenBytes", (double) readWrittenBytes() / totalCount);
    results.put(
        "storedBytes",
        (double) listFiles(directory).stream().mapToLong(file -> file.toFile().length()).sum()
            / totalCount);

    listFiles(directory).forEach(PageCache::evictFile);
    startNanos = System.nanoTime();
    stores = openStores(directory, opener);
    results.put("coldOpenMs", (System.nanoTime() - startNanos) / 1e6);
    measureHistoryRead(stores, workload);
    listFiles(directory).forEach(PageCache::evictFile);
    startNanos = System.nanoTime();
    long changeCount = stores.stream().mapToLong(StoreComparison::countChanges).sum();
    checkState(changeCount == totalCount, "Expected %s changes, found %s", totalCount, changeCount);
    results.put(
        "coldCatchUpMillionsPerSecond", changeCount * 1e3 / (System.nanoTime() - startNanos));
    stores.forEach(HistoryStore::close);
  }

  /** Reads the history whose size is nearest to 4 MB. */
  private void measureHistoryRead(List<HistoryStore> stores, AppendWorkload workload) {
    int streamIndex =
        IntStream.range(0, streamCount)
            .boxed()
            .min(
                Comparator.comparingInt(
                    index -> Math.abs(workload.getRecordCount(index) - HISTORY_RECORD_COUNT)))
            .orElseThrow();
    StreamKey stream = AppendWorkload.createStreamKey(streamIndex);
    List<ByteString> records = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (HistoryView view = stores.get(workload.getStoreIndex(stream)).openView()) {
      view.scanRecordBytes(stream, 0, records::add);
    }
    results.put("coldHistoryMs", (System.nanoTime() - startNanos) / 1e6);
    checkState(
        records.size() == workload.getRecordCount(streamIndex),
        "Expected %s records, found %s",
        workload.getRecordCount(streamIndex),
        records.size());
  }

  private List<HistoryStore> openStores(Path directory, Function<Path, HistoryStore> opener) {
    return IntStream.range(0, storeCount)
        .mapToObj(index -> opener.apply(directory.resolve(Integer.toString(index))))
        .toList();
  }

  private static long countChanges(HistoryStore store) {
    long changeCount = 0;
    try (HistoryView view = store.openView()) {
      SubscriptionCursor cursor = SubscriptionCursor.newBuilder().setSlots(Slots.ALL).build();
      while (cursor.getLowIndex() < view.getAppliedIndex()) {
        List<ByteString> page = new ArrayList<>();
        cursor =
            view.scanChangeBytes(
                cursor,
                view.getAppliedIndex(),
                _ -> true,
                (_, record) -> page.size() < PAGE_RECORD_COUNT && page.add(record));
        changeCount += page.size();
      }
    }
    return changeCount;
  }

  /** Returns the CPU time of flushes, merges, garbage collection and compilation. */
  private static long getOtherThreadsCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long readWrittenBytes() throws IOException {
    String prefix = "wchar: ";
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }

  private static List<Path> listFiles(Path directory) {
    // Unlike Files.walk, this traversal tolerates the deletions of a merge.
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(directory))
        .filter(Files::isRegularFile)
        .toList();
  }
}
