package io.pinlog.storage.wal;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.RecoveredGroup;
import io.pinlog.core.replica.WriteAheadLog;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.HardState;
import io.pinlog.storage.wal.LogRecord.Append;
import io.pinlog.storage.wal.LogRecord.Compact;
import io.pinlog.storage.wal.LogRecord.DeleteGroup;
import io.pinlog.storage.wal.LogRecord.Reset;
import io.pinlog.storage.wal.LogRecord.SaveHardState;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write-ahead log in checksummed segment files. The event loop only queues records; encoding,
 * checksums and all I/O run on the executor.
 */
public final class SegmentedLog implements WriteAheadLog, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentedLog.class);

  private static final int MAX_ENTRIES_PER_READ = 16_384;

  private final SegmentPool pool;
  private final LogIndex index;
  private final LogWriter writer;
  private final LogScrubber scrubber;
  private final LogPurger purger;
  private final Executor executor;
  private final boolean corruptionDetected;
  private List<LogRecord> pendingRecords = new ArrayList<>();

  private SegmentedLog(
      LogDirectory directory,
      SegmentPool pool,
      LogRecovery recovery,
      LogWriter writer,
      Executor executor) {
    this.pool = pool;
    this.index = recovery.getIndex();
    this.writer = writer;
    this.scrubber = new LogScrubber(directory, pool, writer);
    this.purger = new LogPurger(directory, writer);
    this.executor = executor;
    this.corruptionDetected = recovery.getCorruption() != null;
  }

  /**
   * Recovers the log on the calling thread.
   *
   * @param executor runs blocking syncs, reads and segment preparation, in any order; with one
   *     thread, the latter two delay commits
   * @param random the source of segment salts; must not repeat its sequence after a restart
   * @throws CorruptDataException if the log is corrupt and not repairable; no file is changed
   */
  public static SegmentedLog open(
      LogDirectory directory, LogOptions options, Executor executor, RandomGenerator random)
      throws IOException {
    return open(directory, options, executor, random, () -> {});
  }

  /**
   * Like {@link #open(LogDirectory, LogOptions, Executor, RandomGenerator)}.
   *
   * @param repairListener runs before a repair changes a file, after which no start can detect the
   *     corruption
   */
  public static SegmentedLog open(
      LogDirectory directory,
      LogOptions options,
      Executor executor,
      RandomGenerator random,
      Runnable repairListener)
      throws IOException {
    LogRecovery recovery = LogRecovery.readLog(directory);
    try {
      if (recovery.getCorruption() != null) {
        String message =
            "The log in %s is corrupt: %s".formatted(directory, recovery.getCorruption());
        if (!options.repairable()) {
          throw new CorruptDataException(message);
        }
        LOG.warn("{}. Later records are discarded, and restored from peers", message);
        repairListener.run();
      }
      SegmentPool pool = new SegmentPool(directory, options);
      for (String name : recovery.getRejectedNames().reversed()) {
        directory.renameFile(name, name + LogPurger.REJECTED_SUFFIX);
      }
      // After a process crash, recovered names and records may be only in the page cache.
      directory.syncDirectory();
      for (Segment segment : recovery.getSegments()) {
        segment.file().syncData();
        pool.putSegment(segment, segment.file().getSize());
      }
      if (recovery.hasSkippedSegments()) {
        // Until the groups report, an idle one must not count as stalled.
        pool.setMaxRetentionBytes(pool.sumBytesAfter(0));
        pool.setExtended(true);
      }
      return new SegmentedLog(
          directory,
          pool,
          recovery,
          new LogWriter(directory, pool, recovery, executor, random),
          executor);
    } catch (IOException | RuntimeException e) {
      recovery.closeFiles();
      throw e;
    }
  }

  public LogPurger getPurger() {
    return purger;
  }

  public LogScrubber getScrubber() {
    return scrubber;
  }

  @Override
  public Map<Integer, RecoveredGroup> getRecoveredGroups() {
    return index.createRecoveredGroups();
  }

  @Override
  public boolean isCorruptionDetected() {
    return corruptionDetected;
  }

  @Override
  public void resetLog(int groupId, Checkpoint checkpoint) {
    pendingRecords.add(new Reset(groupId, checkpoint));
  }

  @Override
  public void saveHardState(int groupId, HardState hardState) {
    pendingRecords.add(new SaveHardState(groupId, hardState));
  }

  @Override
  public void appendEntries(int groupId, List<Entry> entries) {
    for (Entry entry : entries) {
      pendingRecords.add(new Append(groupId, entry));
    }
  }

  @Override
  public void compactLog(int groupId, Checkpoint checkpoint) {
    pendingRecords.add(new Compact(groupId, checkpoint));
  }

  @Override
  public void deleteGroup(int groupId) {
    pendingRecords.add(new DeleteGroup(groupId));
  }

  @Override
  public CompletableFuture<@Nullable Void> syncWrites() {
    List<LogRecord> records = pendingRecords;
    pendingRecords = new ArrayList<>();
    return CompletableFuture.<@Nullable Void>supplyAsync(
        () -> {
          try {
            writer.writeBatch(records);
            return null;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  @Override
  public CompletableFuture<List<Entry>> readEntries(
      int groupId, long firstIndex, long lastIndex, int maxBytes) {
    List<EntrySpans.Span> spans =
        index.findSpans(
            groupId, firstIndex, Math.min(lastIndex, firstIndex + MAX_ENTRIES_PER_READ - 1));
    return CompletableFuture.supplyAsync(
        () -> new EntryReader(pool).readEntries(groupId, firstIndex, spans, maxBytes), executor);
  }

  @Override
  public Map<Integer, Long> getCompactionTargets(Map<Integer, Long> peerIndexes) {
    long firstIntactSequence = pool.getLastRetiredSequence() + 1;
    Map<Integer, Long> targets =
        index.findLastIndexesBefore(
            Math.max(pool.findFirstRetainedSequence(), firstIntactSequence));
    Map<Integer, Long> forcedTargets =
        index.findLastIndexesBefore(Math.max(pool.findFirstAllowedSequence(), firstIntactSequence));
    pool.setExtended(
        targets
            .entrySet()
            .removeIf(
                target -> {
                  int groupId = target.getKey();
                  long peerIndex = peerIndexes.getOrDefault(groupId, Long.MAX_VALUE);
                  return peerIndex < target.getValue() && index.continuesFrom(groupId, peerIndex);
                }));
    forcedTargets.forEach(targets::putIfAbsent);
    return targets;
  }

  /** Sets the size up to which the log grows for replicas that lag. Thread-safe. */
  public void setMaxRetentionBytes(long maxRetentionBytes) {
    pool.setMaxRetentionBytes(maxRetentionBytes);
  }

  /** Returns the size of all segments. Thread-safe. */
  public long getSizeBytes() {
    return pool.sumBytesAfter(0);
  }

  int countSpans() {
    return index.countSpans();
  }

  /** Waits for a running sync. Discards the writes for which no sync has started. */
  @Override
  public void close() throws IOException {
    writer.closeLog();
  }
}
