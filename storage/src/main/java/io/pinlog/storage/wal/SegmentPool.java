package io.pinlog.storage.wal;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a log, and spare files for the next ones.
 *
 * <p>A spare's blocks are already written, by zero-filling or by an earlier segment, so an
 * fdatasync on the commit path changes no file system metadata. Any thread may look up segments.
 * One writer adds them, while one background task releases them and prepares spares.
 */
final class SegmentPool {
  /** A file that recovery ignores until it is renamed to a segment's name. */
  record Spare(String name, LogFile file, long capacityBytes) {}

  private record SizedSegment(Segment segment, long sizeBytes) {}

  private static final String SPARE_SUFFIX = ".spare";

  /** Zeros are synced in steps of this size, so that a commit never waits behind a large flush. */
  private static final int ZERO_FILL_BYTES = 1 << 20;

  private final LogDirectory directory;
  private final LogOptions options;
  private final NavigableMap<Long, SizedSegment> segments = new ConcurrentSkipListMap<>();
  private final Queue<Spare> spares = new ConcurrentLinkedQueue<>();
  private final AtomicLong spareCount = new AtomicLong();
  private final AtomicLong lastRetiredSequence = new AtomicLong();
  private volatile boolean recyclingSuspended;
  private volatile long maxRetentionBytes;

  /** Whether a group keeps entries beyond the retention size for a peer. */
  private volatile boolean extended;

  private volatile long nextCapacityBytes;

  SegmentPool(LogDirectory directory, LogOptions options) throws IOException {
    this.directory = directory;
    this.options = options;
    this.nextCapacityBytes = options.initialSegmentBytes();
    for (String name : directory.listFiles()) {
      if (name.endsWith(SPARE_SUFFIX)) {
        directory.deleteFile(name);
      }
    }
  }

  void putSegment(Segment segment, long sizeBytes) {
    segments.put(segment.sequence(), new SizedSegment(segment, sizeBytes));
  }

  /** Returns the segments up to {@code lastSequence}, oldest first. */
  List<Segment> listSegments(long lastSequence) {
    return segments.headMap(lastSequence, true).values().stream()
        .map(SizedSegment::segment)
        .toList();
  }

  /** Has the segment and all earlier ones deleted, because they are corrupt or being purged. */
  void retireSegments(long sequence) {
    lastRetiredSequence.accumulateAndGet(sequence, Math::max);
  }

  long getLastRetiredSequence() {
    return lastRetiredSequence.get();
  }

  @Nullable Segment findSegment(long sequence) {
    SizedSegment found = segments.get(sequence);
    return found == null ? null : found.segment();
  }

  /**
   * Returns the first sequence of the newest segments that fit the retention size, or 0 for all.
   */
  long findFirstRetainedSequence() {
    return findFirstSequenceWithin(options.retentionBytes());
  }

  /** Like {@link #findFirstRetainedSequence}, for the size that no lagging replica may exceed. */
  long findFirstAllowedSequence() {
    return findFirstSequenceWithin(Math.max(maxRetentionBytes, options.retentionBytes()));
  }

  /** The entries before this sequence have outlasted their compaction by the retention size. */
  long findFirstOverdueSequence() {
    long retainedBytes = extended ? maxRetentionBytes : 0;
    return findFirstSequenceWithin(
        Math.max(retainedBytes, options.retentionBytes()) + options.retentionBytes());
  }

  /**
   * Returns whether the log is long, and has grown by half its retention size since {@code
   * sequence}.
   */
  boolean isSnapshotDue(long sequence) {
    return findFirstSequenceWithin(2 * options.retentionBytes()) > 0
        && findFirstSequenceWithin(options.retentionBytes() / 2) > sequence;
  }

  void setMaxRetentionBytes(long maxRetentionBytes) {
    this.maxRetentionBytes = maxRetentionBytes;
  }

  void setExtended(boolean extended) {
    this.extended = extended;
  }

  long sumBytesAfter(long sequence) {
    return segments.tailMap(sequence, false).values().stream()
        .mapToLong(SizedSegment::sizeBytes)
        .sum();
  }

  private long findFirstSequenceWithin(long maxBytes) {
    long totalBytes = 0;
    for (SizedSegment sized : segments.descendingMap().values()) {
      boolean active = totalBytes == 0;
      totalBytes += sized.sizeBytes();
      if (!active && totalBytes > maxBytes) {
        return sized.segment().sequence() + 1;
      }
    }
    return 0;
  }

  /** Returns a prepared spare, or an empty file rather than wait for one. */
  Spare takeSpare() throws IOException {
    Spare taken = spares.poll();
    if (taken == null) {
      taken = createEmptySpare();
    }
    nextCapacityBytes = Math.min(2 * taken.capacityBytes(), options.maxSegmentBytes());
    return taken;
  }

  void setRecyclingSuspended(boolean suspended) {
    recyclingSuspended = suspended;
  }

  void deleteSpares() throws IOException {
    for (Spare spare = spares.poll(); spare != null; spare = spares.poll()) {
      spare.file().close();
      directory.deleteFile(spare.name());
    }
  }

  boolean hasSpare() {
    return !spares.isEmpty();
  }

  void prepareSpare() throws IOException {
    Spare created = createEmptySpare();
    try {
      ByteBuffer zeros =
          ByteBuffer.allocate(
              created
                  .file()
                  .roundUpToBlock((int) Math.min(created.capacityBytes(), ZERO_FILL_BYTES)));
      for (long offset = 0; offset < created.capacityBytes(); offset += zeros.capacity()) {
        created.file().writeBytes(zeros.clear(), offset);
        created.file().syncData();
      }
    } catch (IOException e) {
      created.file().close();
      throw e;
    }
    spares.add(created);
  }

  /** Returns whether a segment other than the active one precedes {@code sequence}. */
  boolean hasSegmentBefore(long sequence) {
    return segments.firstKey() < Math.min(sequence, segments.lastKey());
  }

  /** Recycles or deletes segments, oldest first and each durably, so a crash leaves no gap. */
  void releaseSegmentsBefore(long sequence) throws IOException {
    while (hasSegmentBefore(sequence)) {
      SizedSegment oldest = requireNonNull(segments.pollFirstEntry()).getValue();
      Segment segment = oldest.segment();
      String spareName = createSpareName();
      // Compaction releases many segments at once. Deleting them would double the bytes written,
      // because each successor would have to be zero-filled.
      boolean recycled =
          !recyclingSuspended
              && (long) spares.size() * options.maxSegmentBytes() < options.retentionBytes()
              && segment.sequence() > getLastRetiredSequence()
              && oldest.sizeBytes() == options.maxSegmentBytes();
      if (recycled) {
        directory.renameFile(segment.getFileName(), spareName);
      } else {
        segment.file().close();
        directory.deleteFile(segment.getFileName());
      }
      directory.syncDirectory();
      if (recycled) {
        spares.add(new Spare(spareName, segment.file(), oldest.sizeBytes()));
      }
    }
  }

  void closeFiles() throws IOException {
    for (Spare unused = spares.poll(); unused != null; unused = spares.poll()) {
      unused.file().close();
    }
    for (SizedSegment sized : segments.values()) {
      sized.segment().file().close();
    }
  }

  private Spare createEmptySpare() throws IOException {
    String name = createSpareName();
    return new Spare(name, directory.openUncachedFile(name), nextCapacityBytes);
  }

  private String createSpareName() {
    return spareCount.incrementAndGet() + SPARE_SUFFIX;
  }
}
