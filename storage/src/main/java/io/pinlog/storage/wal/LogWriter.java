package io.pinlog.storage.wal;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.LogRecord.Append;
import io.pinlog.storage.wal.SegmentPool.Spare;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes batches durable, one at a time, and maintains the segment pool in the background. */
final class LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

  private final LogDirectory directory;
  private final SegmentPool pool;
  private final LogIndex index;
  private final Executor executor;
  private final RandomGenerator random;
  private final AtomicBoolean maintenanceScheduled = new AtomicBoolean();
  private final Object maintenanceLock = new Object();
  private SegmentWriter active;
  private volatile long durableLocation;

  /** The segment of the last snapshot of the index, and that snapshot until it is saved. */
  private long snapshotSequence;

  private final AtomicReference<@Nullable IndexSnapshot> unsavedSnapshot = new AtomicReference<>();

  /** Once set, nothing more is written: the content of a file is unknown after a failed fsync. */
  private volatile @Nullable Exception failure;

  /** Starts a new segment, so that a torn tail of the previous one is never written over. */
  LogWriter(
      LogDirectory directory,
      SegmentPool pool,
      LogRecovery recovery,
      Executor executor,
      RandomGenerator random)
      throws IOException {
    this.directory = directory;
    this.pool = pool;
    this.index = recovery.getIndex();
    this.executor = executor;
    this.random = random;
    List<Segment> segments = recovery.getSegments();
    pool.prepareSpare();
    this.active =
        startSegment(
            segments.isEmpty() ? 1 : segments.getLast().sequence() + 1,
            recovery.getEndOffset(),
            recovery.getRepairRecords());
    publishDurableLocation();
  }

  /** Returns the end of the last synced batch. */
  long getDurableLocation() {
    return durableLocation;
  }

  synchronized void writeBatch(List<LogRecord> records) throws IOException {
    Exception earlierFailure = failure;
    if (earlierFailure != null) {
      throw new IOException(
          "The log in " + directory + " accepts no writes: " + earlierFailure, earlierFailure);
    }
    boolean activeRetired = active.getSegment().sequence() <= pool.getLastRetiredSequence();
    if (records.isEmpty() && !activeRetired) {
      scheduleMaintenance();
      return;
    }
    try {
      if (activeRetired
          || active.getEndOffset() + estimateSize(records) > active.getCapacityBytes()) {
        active = startSegment(active.getSegment().sequence() + 1, active.getEndOffset(), records);
      } else {
        syncBatch(active, Map.of(), records);
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
      throw e;
    }
    publishDurableLocation();
    scheduleMaintenance();
  }

  /**
   * Retires every segment, and returns the last of them. Later segments use only files that have
   * not been written before, because a recycled file keeps old records after its new ones.
   */
  long retireAllSegments() throws IOException {
    synchronized (maintenanceLock) {
      pool.setRecyclingSuspended(true);
      pool.deleteSpares();
      pool.prepareSpare();
    }
    synchronized (this) {
      long sequence = active.getSegment().sequence();
      pool.retireSegments(sequence);
      pool.setRecyclingSuspended(false);
      writeBatch(List.of());
      return sequence;
    }
  }

  /** Ends the log with a sync marker, so that damage to the last batch is not taken for a tear. */
  synchronized void closeLog() throws IOException {
    synchronized (maintenanceLock) {
      try {
        if (failure == null) {
          failure = new IOException("it is closed");
          syncBatch(active, Map.of(), List.of());
        }
      } finally {
        pool.closeFiles();
      }
    }
  }

  /** The file gets a segment's name only when its header and its group states are durable. */
  private SegmentWriter startSegment(long sequence, long previousEndOffset, List<LogRecord> records)
      throws IOException {
    Spare spare = pool.takeSpare();
    SegmentWriter writer = writeGroupStates(spare, sequence, previousEndOffset);
    Map<Integer, long[]> relocations = Map.of();
    try {
      relocations = new EntryRelocator(pool, index).copyStalledGroups(writer);
    } catch (CorruptDataException e) {
      LOG.warn("Cannot copy the entries of a stalled group: {}", e.getMessage());
      // The new salt invalidates the partial copy.
      writer = writeGroupStates(spare, sequence, previousEndOffset);
    }
    Segment segment = writer.getSegment();
    if (pool.isSnapshotDue(snapshotSequence)) {
      index.joinSpansBefore(pool.findFirstRetainedSequence());
      // Saving it before the segment has its name is harmless, because it includes the salt.
      unsavedSnapshot.set(IndexSnapshot.createSnapshot(index, segment));
      snapshotSequence = sequence;
    }
    pool.putSegment(
        segment, Math.max(spare.capacityBytes(), writer.getEndOffset() + estimateSize(records)));
    syncBatch(writer, relocations, records);
    directory.renameFile(spare.name(), segment.getFileName());
    directory.syncDirectory();
    return writer;
  }

  private SegmentWriter writeGroupStates(Spare spare, long sequence, long previousEndOffset)
      throws IOException {
    Segment segment = new Segment(spare.file(), sequence, random.nextLong(), previousEndOffset);
    SegmentWriter writer = new SegmentWriter(segment, spare.capacityBytes());
    for (LogRecord state : index.createStateRecords()) {
      writer.writeRecord(state);
    }
    return writer;
  }

  private void syncBatch(
      SegmentWriter writer, Map<Integer, long[]> relocations, List<LogRecord> records)
      throws IOException {
    writer.writeSyncMarker();
    long[] locations = new long[records.size()];
    for (int i = 0; i < locations.length; i++) {
      locations[i] = writer.writeRecord(records.get(i));
    }
    writer.syncRecords();
    relocations.forEach(index::relocateEntries);
    index.applyRecords(records, locations);
  }

  private void publishDurableLocation() {
    durableLocation =
        Locations.createLocation(active.getSegment().sequence(), active.getEndOffset());
  }

  /** The spare is prepared once the active segment is half full, so an idle log has none. */
  private void scheduleMaintenance() {
    // Computed between batches, when the index and the active segment's name are both durable.
    long oldestSequence = Math.min(index.getOldestSequence(), active.getSegment().sequence());
    boolean spareNeeded = !pool.hasSpare() && 2 * active.getEndOffset() > active.getCapacityBytes();
    if ((spareNeeded || pool.hasSegmentBefore(oldestSequence) || unsavedSnapshot.get() != null)
        && maintenanceScheduled.compareAndSet(false, true)) {
      executor.execute(() -> maintainPool(oldestSequence, spareNeeded));
    }
  }

  private void maintainPool(long oldestSequence, boolean spareNeeded) {
    synchronized (maintenanceLock) {
      try {
        if (failure == null) {
          pool.releaseSegmentsBefore(oldestSequence);
          if (spareNeeded && !pool.hasSpare()) {
            pool.prepareSpare();
          }
          IndexSnapshot snapshot = unsavedSnapshot.getAndSet(null);
          if (snapshot != null) {
            snapshot.saveSnapshot(directory);
          }
        }
      } catch (IOException | RuntimeException e) {
        failure = e;
      } finally {
        maintenanceScheduled.set(false);
      }
    }
  }

  private static long estimateSize(List<LogRecord> records) {
    long sizeBytes =
        (records.size() + 1L) * (RecordCodec.PREFIX_BYTES + RecordCodec.MAX_FIELD_BYTES);
    for (LogRecord record : records) {
      if (record instanceof Append append) {
        sizeBytes += append.entry().data().length;
      }
    }
    return sizeBytes;
  }
}
