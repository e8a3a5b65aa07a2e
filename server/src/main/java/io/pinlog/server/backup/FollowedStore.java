package io.pinlog.server.backup;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StandbyReport;
import io.pinlog.backup.StandbyLocation;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.LayerFollower;
import io.pinlog.storage.runs.RunEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store in which one replica of a standby follows the primary, beside its own empty one. It
 * stays open, so that its runs merge, and a restart continues it. Thread-safe.
 */
final class FollowedStore {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedStore.class);

  /** A scrub keeps the runs of one view for each part. */
  private static final int SCRUB_PART_COUNT = 16;

  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(20);

  /**
   * @param isPromoted selects all of {@code cut}, instead of its chain
   * @param scrubDeadlineNanos ends the scrub of a promoted cut
   */
  record Target(
      StandbyLocation location,
      BackupManifest cut,
      SlotRange slots,
      boolean isPromoted,
      long scrubDeadlineNanos) {}

  private final Path path;
  private final RunEnvironment stores;

  /** Held while a background scrub has a view. It is acquired after {@link #lock}. */
  private final ReentrantLock scrubLock = new ReentrantLock();

  /** Covers the files and the next three fields. */
  private final ReentrantLock lock = new ReentrantLock();

  private @Nullable HistoryStore store;

  /** That of the last loaded cut, whose chain a later cut may share. */
  private BackupFile loadedIndexFile = BackupFile.getDefaultInstance();

  /** Whether the store has exactly the records that its heads count, if it is intact. */
  private boolean matchesHeads;

  private final AtomicBoolean isLoading = new AtomicBoolean();
  private final AtomicLong loadedBytes = new AtomicLong();
  private volatile @Nullable Target loaded;
  private volatile String problem = "";

  /** Lasts until the store is loaded from the start, because the cuts themselves lack records. */
  private volatile String recordProblem = "";

  private volatile boolean isCorrupt;
  private volatile boolean isStopped;

  FollowedStore(Path path, RunEnvironment stores) {
    this.path = path;
    this.stores = stores;
  }

  /** Does nothing while an earlier load runs. Does not block. */
  void startLoading(Target target, Executor executor) {
    if ((isCorrupt || !target.equals(loaded)) && !isLoading.getAndSet(true)) {
      executor.execute(() -> runLoad(target));
    }
  }

  /** Does not block. */
  StandbyReport.Builder createReport(SlotRange slots) {
    StandbyReport.Builder report =
        StandbyReport.newBuilder()
            .setLoadedBytes(loadedBytes.get())
            .setProblem(problem.isEmpty() ? recordProblem : problem);
    Target current = loaded;
    if (current != null && current.slots.equals(slots)) {
      report.setCutTimeMs(current.cut.getStartTimeMs()).setIsStaged(current.isPromoted);
    }
    return report;
  }

  /** Ends a running load, which would delay the replica's log. Blocks. */
  boolean useCompleteStore(String backupId, Consumer<HistoryStore> consumer) {
    lock.lock();
    try {
      if (Files.notExists(path) || !LayerFollower.readBackupId(openStore()).equals(backupId)) {
        return false;
      }
      consumer.accept(openStore());
      return true;
    } finally {
      lock.unlock();
    }
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Makes the running and all later loads end early. */
  void stopLoading() {
    isStopped = true;
  }

  /** Returns false while a load is ending, or if the files cannot be deleted. */
  boolean tryDeleteStore() {
    stopLoading();
    if (isLoading.get()) {
      return false;
    }
    lock.lock();
    try {
      deleteStore();
      return true;
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.getMessage());
      return false;
    } finally {
      lock.unlock();
    }
  }

  void closeStore() {
    lock.lock();
    scrubLock.lock();
    try (HistoryStore _ = store) {
      store = null;
    } finally {
      scrubLock.unlock();
      lock.unlock();
    }
  }

  /** Reads the whole store while loads continue. The next load replaces a corrupt one. Blocks. */
  void scrubStore(LongConsumer throttle) {
    for (int partIndex = 0; partIndex < SCRUB_PART_COUNT; partIndex++) {
      try {
        scrubInBackground(partIndex, throttle);
      } catch (CancellationException _) {
        return;
      } catch (CorruptDataException | IOException | UncheckedIOException e) {
        LOG.warn("Loading {} again, which is corrupt: {}", path, e.getMessage());
        isCorrupt = true;
        return;
      }
    }
  }

  private void scrubInBackground(int partIndex, LongConsumer throttle) throws IOException {
    HistoryView view;
    boolean comparesHeads;
    // A waiting thread would cancel the running load.
    while (!lock.tryLock()) {
      throttle.accept(0);
      Uninterruptibles.sleepUninterruptibly(LOCK_POLL_INTERVAL);
    }
    try {
      Target current = loaded;
      if (current == null || current.isPromoted || store == null || isStopped) {
        throw new CancellationException();
      }
      comparesHeads = matchesHeads;
      view = store.openView();
      scrubLock.lock();
    } finally {
      lock.unlock();
    }
    try (view) {
      scrubPart(
          view,
          partIndex,
          comparesHeads,
          byteCount -> {
            if (isStopped || scrubLock.hasQueuedThreads()) {
              throw new CancellationException();
            }
            throttle.accept(byteCount);
          });
    } finally {
      scrubLock.unlock();
    }
  }

  /** What the deadline leaves out, the replica's own scrub reads after the promotion. */
  private void scrubPromotedCut(long deadlineNanos) throws IOException {
    try (HistoryView view = openStore().openView()) {
      for (int partIndex = 0; partIndex < SCRUB_PART_COUNT; partIndex++) {
        scrubPart(
            view,
            partIndex,
            /* comparesHeads= */ true,
            _ -> {
              if (System.nanoTime() - deadlineNanos > 0) {
                throw new CancellationException();
              }
            });
      }
    } catch (CancellationException _) {
      LOG.debug("The promotion has ended the scrub of {}", path);
    }
    if (!recordProblem.isEmpty()) {
      throw new IOException(recordProblem);
    }
  }

  /** Checksums cannot show that the layers belong together. A missing record would stop nodes. */
  private void scrubPart(
      HistoryView view, int partIndex, boolean comparesHeads, LongConsumer throttle)
      throws IOException {
    SlotRange slots = view.getSlots();
    int partSlotCount = Math.ceilDiv(Slots.countSlots(slots), SCRUB_PART_COUNT);
    int start = slots.getStart() + partIndex * partSlotCount;
    if (start >= slots.getEnd()) {
      return;
    }
    long missingCount =
        LayerFollower.countMissingRecords(
            view, Slots.createRange(start, start + partSlotCount), throttle);
    if (comparesHeads && missingCount != 0) {
      recordProblem =
          "The cut is incomplete: the streams of slots %d to %d lack %d records; ship to a new location"
              .formatted(start, start + partSlotCount - 1, missingCount);
    }
  }

  private void runLoad(Target target) {
    lock.lock();
    try {
      try {
        if (isCorrupt) {
          deleteStore();
        }
        loadCut(target);
      } catch (CorruptDataException | UncheckedIOException e) {
        deleteStore();
        throw e;
      }
    } catch (IOException | RuntimeException e) {
      if (problem.isEmpty() && !isStopped) {
        LOG.warn("Cannot load cut {} into {}: {}", target.cut.getNumber(), path, e.getMessage());
      }
      problem = String.valueOf(e.getMessage());
    } finally {
      lock.unlock();
      isLoading.set(false);
    }
  }

  private void loadCut(Target target) throws IOException {
    Optional<PartitionBackup> partition = StandbyLocation.findPartition(target.cut, target.slots);
    if (partition.isEmpty()) {
      problem = "The partition must split as the primary's has, which needs all of its replicas";
      return;
    }
    Target previous = loaded;
    boolean isLoaded =
        target.isPromoted
            ? LayerFollower.readBackupId(openStore()).equals(target.cut.getBackupId())
            : previous != null
                && previous.slots.equals(target.slots)
                && loadedIndexFile.equals(partition.get().getIndexFile());
    if (!isLoaded) {
      PartitionIndex index = target.location.readIndex(partition.get());
      LayerFollower follower =
          new LayerFollower(
              openStore(),
              target.slots,
              index.getChain().getOriginMarkerId(),
              target.isPromoted
                  ? partition.get().getLogIndex()
                  : index.getChain().getMarker().getLogIndex());
      if (!follower.hasLayers()) {
        loaded = null;
        recordProblem = "";
      }
      matchesHeads = false;
      follower.loadLayers(
          StandbyLocation.listLayers(index, target.slots, target.isPromoted),
          piece -> readPiece(target.location, piece));
      // A layer of records omits the streams that were deleted after its marker.
      matchesHeads =
          index.getActivation().getLastDeletionIndex() <= index.getChain().getMarker().getLogIndex()
              && index.getChain().getLayersList().stream()
                  .anyMatch(layer -> layer.getKind() == LayerKind.LAYER_STATE);
      if (target.isPromoted) {
        scrubPromotedCut(target.scrubDeadlineNanos);
        follower.finishStore(target.cut.getBackupId());
        closeStore();
        if (LayerFollower.readBackupId(openStore()).isEmpty()) {
          throw new IOException("Cannot flush " + path);
        }
      }
    }
    loadedIndexFile = partition.get().getIndexFile();
    loaded = target;
    problem = "";
  }

  private byte[] readPiece(StandbyLocation location, BackupPiece piece) throws IOException {
    if (isStopped || lock.hasQueuedThreads()) {
      throw new IOException("The load was cancelled");
    }
    byte[] content = location.readFile(BackupPieces.describeFile(piece));
    loadedBytes.addAndGet(content.length);
    problem = "";
    return content;
  }

  private HistoryStore openStore() {
    if (store == null) {
      store = stores.openStore(path);
    }
    return store;
  }

  private void deleteStore() throws IOException {
    loaded = null;
    closeStore();
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path);
    }
    isCorrupt = false;
  }
}
