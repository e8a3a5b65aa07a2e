package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.HeadCache;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import io.pinlog.storage.runs.PurgeProgress.Phase;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import io.pinlog.storage.runs.memtable.Memtable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A history store that keeps recent writes in a {@code Memtable} and the rest in {@link RunFile}s.
 * The monitors are taken in this order: {@link Flusher} or {@link Merge}, {@link StoreFiles},
 * {@link StoreState}.
 */
final class RunStore implements HistoryStore {
  private static final Logger LOG = LoggerFactory.getLogger(RunStore.class);
  private static final long DELETION_FLUSH_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  final StoreFiles files;
  final StoreState state;
  final Flusher flusher = new Flusher(this);

  final SpaceEstimator spaceEstimator = new SpaceEstimator(this);

  /** False once an import has missed an entry in the current state. Only the writer uses it. */
  boolean stateEntriesReusable = true;

  private final AtomicInteger openTransferCount = new AtomicInteger();
  private final HeadCache headCache;
  private @Nullable RunTransaction transaction;
  private @Nullable StateImport lastImport;
  private boolean closed;

  /** What a flush or a merge has found in the current state. */
  private volatile @Nullable CorruptDataException backgroundCorruption;

  private volatile Consumer<CorruptDataException> corruptionListener = _ -> {};

  RunStore(StoreFiles files) throws IOException {
    this.files = files;
    RunEnvironment environment = files.environment;
    Manifest manifest = files.recoverManifest();
    state =
        new StoreState(
            environment,
            Commit.createForManifest(manifest, environment),
            () -> environment.enqueueFlush(this));
    RunFile.releaseRuns(manifest.runs().all);
    headCache =
        new HeadCache(
            environment::getHeadCacheShare,
            (key, offset, length) ->
                RunKeys.hashKey(key, offset, length, files.getManifest().hashSeed()));
  }

  @Override
  public HistoryTransaction beginTransaction() {
    abortTransaction();
    transaction = new RunTransaction(this, state.beginTransaction(), headCache);
    return transaction;
  }

  @Override
  public HistoryView openView() {
    return new RunView(this, state.retainCommit());
  }

  @Override
  public long getAppliedIndex() {
    return state.getCommit().appliedIndex();
  }

  @Override
  public ByteString getDescriptor() {
    return state.getCommit().descriptor();
  }

  @Override
  public long getDurableIndex() {
    return files.getManifest().appliedIndex();
  }

  /** Of a run that two halves of a split share, it counts the share of the store's slots. */
  @Override
  public long estimateStoredBytes() {
    SlotRange slots = state.getSlots();
    return files.getManifest().runs().all.stream()
        .map(run -> run.info)
        .filter(info -> Slots.overlapsRange(info.slots(), slots))
        .mapToLong(
            info ->
                info.sizeBytes()
                    * Slots.countSlots(Slots.intersectRanges(info.slots(), slots))
                    / Slots.countSlots(info.slots()))
        .sum();
  }

  @Override
  public void requestFlush() {
    state.checkUsable();
    state.requestFreeze();
  }

  @Override
  public void markBackupBoundary() {
    loadBoundaries();
    state.freezeMemtable();
  }

  void loadBoundaries() {
    files.setBoundaries(MergeBoundaries.readBoundaries(this));
  }

  @Override
  public StateExport exportState() {
    abortTransaction();
    state.freezeMemtable();
    state.checkUsable();
    return new RunExport(this, state.retainCommit());
  }

  @Override
  public StateImport importState(long appliedIndex, ByteString descriptor) {
    state.checkReplaceable();
    lastImport = new RunImport(this, appliedIndex, descriptor);
    return lastImport;
  }

  @Override
  public StateImport resumeImport(long appliedIndex, ByteString descriptor, boolean keepsRecords) {
    if (keepsRecords) {
      flushState();
    }
    state.checkReplaceable();
    try {
      lastImport =
          new IncrementalImport(
              this,
              appliedIndex,
              descriptor,
              keepsRecords && state.isUsable() && !files.isRejected());
      return lastImport;
    } catch (IOException e) {
      throw files.createFailure(e);
    }
  }

  @Override
  public void copyState(
      HistoryStore source, SlotRange slots, long appliedIndex, ByteString descriptor) {
    RunStore parent = (RunStore) source;
    parent.flushState();
    parent.state.checkUsable();
    List<RunFile> linked = new ArrayList<>();
    try {
      synchronized (parent.files) {
        try {
          for (RunFile run : parent.files.getManifest().runs().all) {
            linked.add(files.linkRun(parent.files, run));
          }
        } catch (IOException | RuntimeException e) {
          // A purge rewrites only the runs of the manifest.
          files.deleteRuns(linked);
          throw e;
        }
      }
      replaceState(
          new Manifest(
              appliedIndex,
              descriptor,
              parent.files.getManifest().hashSeed(),
              slots,
              new RunSet(linked)),
          /* keepsRecords= */ false);
    } catch (IOException e) {
      throw files.createFailure(e);
    } finally {
      RunFile.releaseRuns(linked);
    }
  }

  @Override
  public void rejectState() {
    state.checkReplaceable();
    try {
      files.markRejected();
    } catch (IOException e) {
      throw files.createFailure(e);
    }
  }

  /** The only copy of a state keeps answering the reads that do not touch the damage. */
  @Override
  public void setCorruptionListener(Consumer<CorruptDataException> listener) {
    if (files.repairable) {
      corruptionListener = listener;
      CorruptDataException corruption = backgroundCorruption;
      if (corruption != null) {
        listener.accept(corruption);
      }
    }
  }

  /** Flushes first, so that the next start replays nothing. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    flushState();
    synchronized (flusher) {
      state.setFailure(StoreState.createClosedException());
    }
    files.environment.stores.remove(this);
    files.environment.filterLoader.requestUpdate();
    files.environment.cancelMerges(this);
    boolean empty = getAppliedIndex() == 0;
    state.releaseState();
    if (lastImport != null) {
      lastImport.abortImport();
    }
    files.releaseStagedRuns();
    try {
      if (empty) {
        files.deleteIfEmpty();
      }
    } catch (IOException e) {
      throw files.createFailure(e);
    }
  }

  /** Drops the transaction, which references its log entries, and applies backpressure. */
  void onCommit(long writtenBytes) {
    transaction = null;
    discardStagedRuns(); // The replica has continued from the log.
    files.environment.regulateWrites(this, writtenBytes);
  }

  /**
   * Makes {@code next}, whose runs are all new, the state.
   *
   * @param keepsRecords whether the current runs of records and of request IDs precede those runs
   */
  void replaceState(Manifest next, boolean keepsRecords) {
    abortTransaction();
    synchronized (flusher) {
      if (keepsRecords) {
        state.checkUsable();
      }
      // This stops the merges, so that none reports damage in a replaced run afterwards.
      state.setFailure(new CorruptDataException("The state is being replaced"));
      files.environment.cancelMerges(this);
      synchronized (files) {
        state.checkReplaceable();
        Manifest manifest = keepsRecords ? addCurrentRecords(next) : next;
        try {
          if (keepsRecords && files.isRejected()) {
            throw new CorruptDataException("The state was rejected during its transfer");
          }
          files.replaceManifest(manifest);
        } catch (IOException | UncheckedIOException e) {
          throw recordFailure(e);
        }
        state.replaceState(manifest);
        discardStagedRuns();
        loadBoundaries();
        backgroundCorruption = null;
      }
    }
    stateEntriesReusable = true;
    headCache.clearEntries();
    files.environment.transferEventCount.incrementAndGet();
    files.environment.onRunsChanged(this);
  }

  /**
   * Makes the result of a flush or a merge durable and visible. The caller holds the monitor of the
   * files, and has found the state usable under it.
   */
  void saveRuns(Manifest manifest, int flushedCount) {
    try {
      files.saveManifest(manifest);
    } catch (IOException | UncheckedIOException e) {
      // Either manifest may be the durable one, so no other change may follow.
      throw recordFailure(e);
    }
    state.installRuns(manifest.runs(), flushedCount);
    files.environment.onRunsChanged(this);
  }

  /**
   * Replaces {@code inputs} with {@code outputs}, whose references it takes. Without inputs, the
   * outputs become the newest runs.
   *
   * @param initialPurge the purge that had started when the merge did
   */
  void installMergedRuns(
      List<RunFile> inputs, List<RunFile> outputs, @Nullable StorePurge initialPurge)
      throws IOException {
    try {
      synchronized (files) {
        RunSet runs = files.getManifest().runs();
        boolean installed = state.isUsable() && runs.all.containsAll(inputs);
        if (installed) {
          StorePurge purge = files.findStartedPurge();
          if (purge != null) {
            purge.replaceRuns(inputs, outputs, purge.equals(initialPurge));
          }
          saveRuns(
              files
                  .getManifest()
                  .replaceRuns(
                      inputs.isEmpty() ? runs.addRuns(outputs) : runs.replaceRuns(inputs, outputs)),
              /* flushedCount= */ 0);
        }
        files.deleteRuns(installed ? inputs : outputs);
      }
      files.environment.mergedBytes.addAndGet(RunFile.sumSizes(outputs));
    } finally {
      RunFile.releaseRuns(outputs);
    }
  }

  /** Merges see a tombstone or a split only after its flush, which an idle store never starts. */
  void scheduleDeletionFlush(Memtable memtable) {
    if (memtable.flushScheduled) {
      return;
    }
    memtable.flushScheduled = true;
    long deletionIndex = getAppliedIndex();
    files.environment.scheduleTask(
        DELETION_FLUSH_DELAY_NANOS,
        () -> {
          if (getDurableIndex() < deletionIndex) {
            state.requestFreeze();
          }
        });
  }

  /** Records the start (1) or the end (-1) of an export or an import. */
  void addOpenTransfers(int delta) {
    files.environment.transferEventCount.incrementAndGet();
    openTransferCount.addAndGet(delta);
  }

  /** See {@link RunEnvironment#advancePurge}. */
  PurgeProgress advancePurge(long purgeNumber, long minAppliedIndex) {
    synchronized (files) {
      CorruptDataException corruption = backgroundCorruption;
      if (corruption != null) {
        backgroundCorruption = null;
        throw corruption;
      }
      if (!state.isUsable() || getAppliedIndex() < minAppliedIndex) {
        return new PurgeProgress(Phase.CATCHING_UP, 0);
      }
      StorePurge purge = files.findPurge();
      if (purge == null || purge.purgeNumber != purgeNumber) {
        purge = new StorePurge(this, purgeNumber);
        files.setPurge(purge);
        state.requestFreeze();
      }
      // Also retries a merge that had no disk space.
      files.environment.startMerges();
      if (!purge.isComplete()) {
        boolean lacksSpace =
            purge.getRunsToRewrite().stream()
                .map(run -> run.info.kind())
                .distinct()
                .anyMatch(kind -> files.environment.isAwaitingSpace(this, kind));
        return new PurgeProgress(
            lacksSpace ? Phase.OUT_OF_SPACE : Phase.REWRITING, purge.getRemainingBytes());
      }
      try {
        files.directory.syncDirectory();
      } catch (IOException e) {
        throw files.createFailure(e);
      }
      return new PurgeProgress(
          openTransferCount.get() > 0 ? Phase.TRANSFERRING : Phase.COMPLETE, 0);
    }
  }

  void runPurgeScan(Commit commit) {
    StorePurge purge = files.findPurge();
    if (purge != null) {
      purge.runScanStep(commit);
    }
  }

  /**
   * Starts a repair for a reader whose result is optional, unless {@code run} has been replaced.
   */
  void reportCorruptRun(RunFile run, CorruptDataException cause) {
    synchronized (files) {
      if (!files.repairable) {
        LOG.warn("Cannot read {}: {}", run, cause.getMessage());
      } else if (state.isUsable() && files.getManifest().runs().all.contains(run)) {
        reportFailure(cause);
      }
    }
  }

  /** Handles a failed flush or merge. The next write throws corruption to the replica. */
  void reportFailure(Exception cause) {
    RuntimeException failure = recordFailure(cause);
    if (failure instanceof CorruptDataException corruption) {
      backgroundCorruption = corruption;
      LOG.error("The store {} is corrupt", files.directory, failure);
      corruptionListener.accept(corruption);
    } else {
      files.environment.reportFatalError(failure);
    }
  }

  private RuntimeException recordFailure(Exception cause) {
    RuntimeException failure =
        cause instanceof IOException error ? files.createFailure(error) : (RuntimeException) cause;
    state.setFailure(failure);
    return failure;
  }

  private Manifest addCurrentRecords(Manifest next) {
    List<RunFile> kept =
        files.getManifest().runs().all.stream()
            .filter(run -> run.info.kind() != RunKind.STATE)
            .toList();
    return next.replaceRuns(new RunSet(kept).addRuns(next.runs().all));
  }

  private void discardStagedRuns() {
    try {
      files.setStagedRuns(null);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  private void flushState() {
    abortTransaction();
    state.freezeMemtable();
    flusher.flushAll();
  }

  private void abortTransaction() {
    if (transaction != null) {
      transaction.abortIfOpen();
      transaction = null;
    }
  }
}
