package io.pinlog.storage.runs;

import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.directory.DiskRunDirectory;
import io.pinlog.storage.runs.directory.RunDirectory;
import io.pinlog.storage.runs.file.BlockCache;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import io.pinlog.storage.runs.memtable.Memtable;
import io.pinlog.storage.runs.memtable.PagePool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * The memory and the background work that a node's stores share. When the memtables together reach
 * half of their budget, the largest is flushed, which staggers the flushes. Thread-safe.
 */
public final class RunEnvironment {
  static final int MAX_FLUSH_TASK_COUNT = 2;

  /** Purge scans, space estimates, and the {@link FilterLoader}. */
  static final int READ_QUEUE_COUNT = 3;

  private static final long MAX_FLUSH_BYTES = 64 << 20;

  /** The share of the memory budget from which flushes run at full speed. */
  private static final double MAX_PAUSED_USAGE = 0.65;

  /** The delay per written byte just below the memory budget, which allows a store 20 MB/s. */
  private static final double MAX_DELAY_NANOS_PER_BYTE = 50;

  private static final long MAX_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  final StoreOptions options;
  final BlockCache blockCache;
  final AtomicLong flushedBytes = new AtomicLong();
  final AtomicLong mergedBytes = new AtomicLong();
  final AtomicLong transferEventCount = new AtomicLong();
  final AtomicLong promisedImportBytes = new AtomicLong();
  final ReadQueue purgeScans = new ReadQueue(this, /* pauseFactor= */ 3, RunStore::runPurgeScan);
  final FilterLoader filterLoader = new FilterLoader(this);
  final List<RunStore> stores = new CopyOnWriteArrayList<>();

  /** The large buffers of {@link RunOutput}, for the flushes and one merge of records. */
  final Queue<byte[]> spareOutputBuffers = new ArrayBlockingQueue<>(MAX_FLUSH_TASK_COUNT + 1);

  private final BackgroundExecutor executor;
  private final RandomGenerator random;
  private final Consumer<Throwable> fatalErrorHandler;
  private final PagePool pagePool;
  private final List<MergeQueue> mergeQueues;
  private final ReadQueue spaceEstimates =
      new ReadQueue(
          this,
          /* pauseFactor= */ 50,
          (store, commit) -> store.spaceEstimator.updateEstimates(commit));
  private final AtomicLong activeBytes = new AtomicLong();
  private final AtomicLong frozenBytes = new AtomicLong();
  private final AtomicLong throttledNanos = new AtomicLong();

  /** The store of each frozen memtable whose flush has not started. */
  private final Deque<RunStore> flushQueue = new ArrayDeque<>();

  private int flushTaskCount;

  /**
   * Creates an environment without stores.
   *
   * @param fatalErrorHandler must stop the node; it gets background failures other than corruption,
   *     and each failed fsync of a store on disk
   */
  public RunEnvironment(
      StoreOptions options,
      BackgroundExecutor executor,
      RandomGenerator random,
      Consumer<Throwable> fatalErrorHandler) {
    this.options = options;
    this.executor = executor;
    this.random = random;
    this.fatalErrorHandler = fatalErrorHandler;
    blockCache = new BlockCache(options.indexCacheBytes());
    pagePool =
        new PagePool(
            Math.clamp(Long.highestOneBit(options.memtableBytes() / 1024), 1 << 10, 128 << 10),
            // Writers wait only after a commit, so ordinary load can exceed the budget slightly.
            options.memtableBytes() / 4 * 5);
    mergeQueues = RunKind.ALL.stream().map(kind -> new MergeQueue(this, kind)).toList();
  }

  /**
   * Opens or creates a store. One that is too damaged to open is quarantined and replaced by an
   * empty one, which its replica then fills from a peer. Closing an empty store deletes {@code
   * directory}.
   */
  public HistoryStore openStore(RunDirectory directory) {
    return openStore(directory, /* repairable= */ true);
  }

  /** Unless a peer makes the store {@code repairable}, a read error fails and changes no file. */
  public HistoryStore openStore(RunDirectory directory, boolean repairable) {
    try {
      RunStore store = new RunStore(new StoreFiles(this, directory, repairable));
      store.loadBoundaries();
      stores.add(store);
      transferEventCount.incrementAndGet();
      onRunsChanged(store);
      return store;
    } catch (IOException e) {
      throw createOpenFailure(directory, e);
    }
  }

  public HistoryStore openStore(Path directory) {
    return openStore(directory, /* repairable= */ true);
  }

  public HistoryStore openStore(Path directory, boolean repairable) {
    try {
      return openStore(new DiskRunDirectory(directory, fatalErrorHandler), repairable);
    } catch (IOException e) {
      throw createOpenFailure(directory, e);
    }
  }

  public StoreStatistics getStatistics() {
    List<RunSet> runSets = stores.stream().map(store -> store.files.getManifest().runs()).toList();
    LongSummaryStatistics sizes =
        runSets.stream().mapToLong(runs -> RunFile.sumSizes(runs.all)).summaryStatistics();
    return new StoreStatistics(
        sizes.getSum(),
        Math.max(0, sizes.getMax()),
        runSets.stream().mapToLong(runs -> runs.all.size()).sum(),
        activeBytes.get() + frozenBytes.get(),
        filterLoader.getUsedBytes(),
        stores.stream().mapToLong(store -> store.files.getMergePlan().getBacklogBytes()).sum(),
        stores.stream().mapToLong(store -> store.files.getMergePlan().getGarbageBytes()).sum(),
        flushedBytes.get(),
        mergedBytes.get(),
        throttledNanos.get());
  }

  /** Returns the size of the runs of {@code store}, which this environment has opened. */
  public long getStoredBytes(HistoryStore store) {
    return RunFile.sumSizes(((RunStore) store).files.getManifest().runs().all);
  }

  /** Returns the estimated size of each stream type's records in the runs of all stores. */
  public Map<String, Long> estimateBytesByType() {
    Map<String, Long> totals = new HashMap<>();
    for (RunStore store : stores) {
      store
          .spaceEstimator
          .getBytesByType()
          .forEach((type, bytes) -> totals.merge(type, bytes, Long::sum));
    }
    return totals;
  }

  /**
   * Starts or polls the removal of all deleted data from the files of {@code store}. It starts once
   * the store has applied {@code minAppliedIndex}, and again if {@code purgeNumber} changes or the
   * state is replaced.
   *
   * @throws CorruptDataException once after a flush or a merge has found damage, which the caller
   *     must report to the replica
   */
  public PurgeProgress advancePurge(HistoryStore store, long purgeNumber, long minAppliedIndex) {
    return ((RunStore) store).advancePurge(purgeNumber, minAppliedIndex);
  }

  /** Returns a count that rises when a store opens or is replaced, or a transfer starts or ends. */
  public long getTransferEventCount() {
    return transferEventCount.get();
  }

  /** Returns whether the next merge of {@code kind} is not running and has too little space. */
  boolean isAwaitingSpace(RunStore store, RunKind kind) {
    return !mergeQueues.get(RunKind.ALL.indexOf(kind)).isMerging(store)
        && !Merge.hasSpace(
            store,
            Math.max(
                store.files.getMergePlan().estimateOutputBytes(kind), Merge.getStepBytes(store)));
  }

  synchronized long drawRandomLong() {
    return random.nextLong();
  }

  Memtable createMemtable() {
    return new Memtable(pagePool, options.getEntryBytes());
  }

  long getHeadCacheShare() {
    return options.headCacheBytes() / Math.max(1, stores.size());
  }

  /** Returns the size at which a memtable is flushed even if the others are small. */
  long getMaxMemtableBytes() {
    return Math.min(MAX_FLUSH_BYTES, options.memtableBytes() / 4);
  }

  void addMemtableBytes(long activeDelta, long frozenDelta) {
    activeBytes.addAndGet(activeDelta);
    if (frozenDelta != 0) {
      frozenBytes.addAndGet(frozenDelta);
    }
  }

  /**
   * Applies backpressure after a commit. Writers slow down gradually from three quarters of the
   * memory budget, or while their merges are far behind. At the budget, they wait for a flush.
   */
  void regulateWrites(RunStore writer, long writtenBytes) {
    long budget = options.memtableBytes();
    if (activeBytes.get() > budget / 2) {
      freezeLargestMemtable();
    }
    double usage = getMemtableUsage();
    double pressure = Math.max(4 * usage - 3, writer.files.getMergePlan().writePressure);
    if (pressure <= 0 || writtenBytes == 0) {
      return;
    }
    long startNanos = System.nanoTime();
    if (usage < 1) {
      executor.delayCaller(
          Math.min(MAX_DELAY_NANOS, (long) (pressure * MAX_DELAY_NANOS_PER_BYTE * writtenBytes)));
    } else if (!awaitFlush()) {
      writer.state.requestFreeze();
      writer.flusher.flushOldest();
    }
    throttledNanos.addAndGet(System.nanoTime() - startNanos);
  }

  synchronized void enqueueFlush(RunStore store) {
    flushQueue.add(store);
    if (flushTaskCount < MAX_FLUSH_TASK_COUNT) {
      flushTaskCount++;
      scheduleTask(0, this::runNextFlush);
    }
  }

  /** Does not pause while another flush is queued, or writers are about to be slowed down. */
  void pauseFlush(long pauseNanos) {
    if (!hasQueuedFlush() && getMemtableUsage() < MAX_PAUSED_USAGE) {
      executor.delayCaller(pauseNanos);
    }
  }

  private synchronized boolean hasQueuedFlush() {
    return !flushQueue.isEmpty();
  }

  private double getMemtableUsage() {
    return (double) (activeBytes.get() + frozenBytes.get()) / options.memtableBytes();
  }

  void onRunsChanged(RunStore store) {
    startMerges();
    filterLoader.requestUpdate();
    spaceEstimates.addStore(store);
  }

  void startMerges() {
    mergeQueues.forEach(MergeQueue::startIfIdle);
  }

  void scheduleTask(long delayNanos, Runnable task) {
    executor.scheduleTask(
        delayNanos,
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            reportFatalError(e);
          }
        });
  }

  void reportFatalError(Throwable error) {
    fatalErrorHandler.accept(error);
  }

  /** Returns once no merge of {@code store} that had started uses its directory. */
  void cancelMerges(RunStore store) {
    mergeQueues.forEach(queue -> queue.cancelMerge(store));
  }

  /**
   * Passes over a store that awaits the end of a transaction, or a repair. The others are frozen
   * only if they are large enough by themselves, or each commit would flush one of them.
   */
  private void freezeLargestMemtable() {
    ToLongFunction<RunStore> freezableBytes = store -> store.state.getFreezableBytes();
    if (stores.stream().mapToLong(freezableBytes).sum() > options.memtableBytes() / 16 * 7) {
      stores.stream()
          .max(Comparator.comparingLong(freezableBytes))
          .ifPresent(store -> store.state.requestFreeze());
    }
  }

  /** Runs or waits for a pending flush, and returns false if there is none. */
  private boolean awaitFlush() {
    Optional<RunStore> pending =
        stores.stream()
            .filter(store -> store.state.isUsable() && store.state.getFrozenBytes() > 0)
            .findFirst();
    pending.ifPresent(store -> store.flusher.flushOldest());
    return pending.isPresent();
  }

  private void runNextFlush() {
    RunStore store;
    synchronized (this) {
      store = flushQueue.poll();
      if (store == null) {
        flushTaskCount--;
        return;
      }
    }
    store.flusher.flushInBackground();
    scheduleTask(0, this::runNextFlush);
  }

  private static UncheckedIOException createOpenFailure(Object directory, IOException cause) {
    return new UncheckedIOException(
        "Cannot open the store %s: %s".formatted(directory, cause.getMessage()), cause);
  }
}
