package io.pinlog.server.backup;

import com.google.common.io.MoreFiles;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StandbyReport;
import io.pinlog.backup.StandbyLocation;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.LayerFollower;
import io.pinlog.storage.runs.RunEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store in which one replica of a standby follows the primary, beside its own empty one. It
 * stays open, so that its runs merge, and a restart continues it. Thread-safe.
 */
final class FollowedStore {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedStore.class);

  /** {@code isPromoted} selects all of {@code cut}, instead of its chain. */
  record Target(
      StandbyLocation location, BackupManifest cut, SlotRange slots, boolean isPromoted) {}

  private final Path path;
  private final RunEnvironment stores;

  /** Covers the files and the next two fields. */
  private final ReentrantLock lock = new ReentrantLock();

  private @Nullable HistoryStore store;

  /** That of the last loaded cut, whose chain a later cut may share. */
  private BackupFile loadedIndexFile = BackupFile.getDefaultInstance();

  private final AtomicBoolean isLoading = new AtomicBoolean();
  private final AtomicLong loadedBytes = new AtomicLong();
  private volatile @Nullable Target loaded;
  private volatile String problem = "";
  private volatile boolean isStopped;

  FollowedStore(Path path, RunEnvironment stores) {
    this.path = path;
    this.stores = stores;
  }

  /** Does nothing while an earlier load runs. Does not block. */
  void startLoading(Target target, Executor executor) {
    if (!target.equals(loaded) && !isLoading.getAndSet(true)) {
      executor.execute(() -> runLoad(target));
    }
  }

  /** Does not block. */
  StandbyReport.Builder createReport(SlotRange slots) {
    StandbyReport.Builder report =
        StandbyReport.newBuilder().setLoadedBytes(loadedBytes.get()).setProblem(problem);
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
    try (HistoryStore _ = store) {
      store = null;
    } finally {
      lock.unlock();
    }
  }

  private void runLoad(Target target) {
    lock.lock();
    try {
      try {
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
      }
      follower.loadLayers(
          StandbyLocation.listLayers(index, target.slots, target.isPromoted),
          piece -> readPiece(target.location, piece));
      if (target.isPromoted) {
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
  }
}
