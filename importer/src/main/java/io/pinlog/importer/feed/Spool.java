package io.pinlog.importer.feed;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.source.FeedListener;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the feed's records and queues them per bucket, so the reader stays near the head of the
 * source's log while a bucket lags. Each bucket's newest block is in memory and its full blocks are
 * on disk. The spool is a cache: the source can deliver its content again. Thread-safe.
 */
public final class Spool implements FeedListener, AutoCloseable {
  /** The total size of the newest blocks, which also bounds the bytes in flight. */
  private static final int MEMORY_BYTES = 16 << 20;

  private static final int MIN_BLOCK_BYTES = 6 << 10;

  /** Small blocks of a backlog are sent together, up to this size. */
  private static final int MAX_MERGED_BYTES = 64 << 10;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);

  private final ImportEnvironment environment;
  private final PageFile file;
  private final long maxFileBytes;
  private final int blockBytes;
  private final List<BucketQueue> queues;
  private final Set<BucketQueue> uncommittedQueues = new LinkedHashSet<>();
  private final Queue<BucketQueue> replayingQueues =
      new PriorityQueue<>(Comparator.comparingLong(BucketQueue::getAppliedOffset));
  private long uncommittedFileBytes;
  private long committedOffset;
  private long heartbeatTimeMs;
  private long recordCount;
  private boolean manualFenceAllowed;

  private record RecordLocation(Block block, int index) {}

  private static final class BucketQueue {
    final BucketState initialState;
    final Deque<Block> blocks = new ArrayDeque<>();
    long nextSequence;

    /** The oldest blocks, which form the batch in flight. */
    int batchBlockCount;

    /** The feed has yet to deliver, once more, the last record that the bucket has applied. */
    boolean replaying;

    BucketQueue(BucketState initialState, long checkpoint) {
      this.initialState = initialState;
      this.nextSequence = initialState.getLastSequence() + 1;
      this.replaying =
          initialState.getLastSequence() > 0
              && initialState.getLastPosition().getOffset() >= checkpoint;
    }

    long getAppliedOffset() {
      return initialState.getLastPosition().getOffset();
    }
  }

  /**
   * Creates a spool for a feed that starts at {@code checkpoint}.
   *
   * @param heartbeatTimeMs a time before which every committed change is already applied
   */
  public Spool(
      ImportEnvironment environment,
      ImportConfiguration.Feed settings,
      List<BucketState> buckets,
      long checkpoint,
      long heartbeatTimeMs)
      throws IOException {
    this.environment = environment;
    this.file = new PageFile(settings.spoolDirectory());
    this.maxFileBytes = settings.maxSpoolBytes();
    this.blockBytes = Math.max(MIN_BLOCK_BYTES, MEMORY_BYTES / buckets.size());
    this.queues = buckets.stream().map(bucket -> new BucketQueue(bucket, checkpoint)).toList();
    queues.stream().filter(queue -> queue.replaying).forEach(replayingQueues::add);
    this.committedOffset = checkpoint;
    this.heartbeatTimeMs = heartbeatTimeMs;
  }

  @Override
  public void onRecord(int bucket, FeedRecord record) throws InterruptedException {
    while (!tryAddRecord(bucket, record)) {
      environment.sleepFor(RETRY_INTERVAL);
    }
  }

  private synchronized boolean tryAddRecord(int bucket, FeedRecord record) {
    BucketQueue queue = queues.get(bucket);
    if (queue.replaying) {
      skipAppliedRecord(queue, record);
      return true;
    }
    // A manual fence covers all buckets, so a gap in any of them must surface before its marker.
    if (record.hasFence()
        && record.getFence().getAttempt() == 0
        && !isReadyForManualFence(record.getPosition().getOffset())) {
      return false;
    }
    if (file.getUsedBytes() >= maxFileBytes) {
      if (uncommittedFileBytes >= maxFileBytes) {
        throw new PinlogException(
            ErrorCode.LIMIT_EXCEEDED,
            "Source transaction %d exceeds the spool of %d MiB; raise feed.maxSpoolMiB"
                .formatted(record.getTransactionId(), maxFileBytes >> 20));
      }
      return false;
    }
    Block block = queue.blocks.peekLast();
    boolean isMarker = record.getFence().getAttempt() != 0;
    if (block == null || block.isSealed() || isMarker) {
      block =
          new Block(
              queue.nextSequence, record.getPosition().getOffset(), heartbeatTimeMs, isMarker);
      queue.blocks.addLast(block);
    }
    block.addRecord(record);
    queue.nextSequence++;
    recordCount++;
    uncommittedQueues.add(queue);
    if (block.getSizeBytes() >= blockBytes) {
      spillBlock(block);
    }
    return true;
  }

  @Override
  public synchronized void onCommit(long endOffset) {
    requireReplayedBelow(endOffset);
    uncommittedQueues.forEach(this::markContinuedRecords);
    uncommittedQueues.clear();
    uncommittedFileBytes = 0;
    committedOffset = endOffset;
  }

  @Override
  public synchronized void onHeartbeat(long timeMs) {
    heartbeatTimeMs = timeMs;
  }

  /** The marker of a manual fence activates its bucket, so the feed stops there until allowed. */
  public synchronized void setManualFenceAllowed(boolean allowed) {
    manualFenceAllowed = allowed;
  }

  public synchronized boolean isReadyForManualFence(long markerOffset) {
    return manualFenceAllowed && getCheckpoint() >= markerOffset;
  }

  /** Returns the offset below which every record is durable in its partition. */
  public synchronized long getCheckpoint() {
    return queues.stream()
        .filter(queue -> !queue.blocks.isEmpty())
        .mapToLong(queue -> queue.blocks.getFirst().firstOffset)
        .reduce(committedOffset, Math::min);
  }

  /** Returns an upper bound on the age of the bucket's oldest change that is not yet applied. */
  public synchronized long getLagMs(int bucket) {
    Block oldest = queues.get(bucket).blocks.peekFirst();
    return Math.max(
        0, environment.getTimeMs() - (oldest == null ? heartbeatTimeMs : oldest.heartbeatTimeMs));
  }

  public synchronized long getMaxLagMs() {
    return IntStream.range(0, queues.size()).mapToLong(this::getLagMs).max().orElse(0);
  }

  public synchronized long getRecordCount() {
    return recordCount;
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  synchronized boolean isNearlyFull() {
    return file.getUsedBytes() >= maxFileBytes / 2;
  }

  /**
   * Returns the bucket's oldest batch, or null if it has none whose transactions are complete. The
   * marker of an automatic fence is always the first record of its batch.
   */
  synchronized @Nullable AppendFeedRequest peekBatch(int bucket) {
    BucketQueue queue = queues.get(bucket);
    AppendFeedRequest.Builder batch = AppendFeedRequest.newBuilder();
    long sizeBytes = 0;
    queue.batchBlockCount = 0;
    for (Block block : queue.blocks) {
      if (block.getLastOffset() >= committedOffset
          || (queue.batchBlockCount > 0
              && (block.startsWithMarker || sizeBytes + block.getSizeBytes() > MAX_MERGED_BYTES))) {
        break;
      }
      try {
        block.addToBatch(batch, file);
      } catch (IOException e) {
        throw createFileError(e);
      }
      sizeBytes += block.getSizeBytes();
      queue.batchBlockCount++;
    }
    return queue.batchBlockCount == 0 ? null : batch.build();
  }

  /** Removes the bucket's oldest batch, which is durable. Returns whether a backlog follows. */
  synchronized boolean removeBatch(int bucket) {
    BucketQueue queue = queues.get(bucket);
    for (; queue.batchBlockCount > 0; queue.batchBlockCount--) {
      Block oldest = queue.blocks.removeFirst();
      oldest.freePages(file);
      recordCount -= oldest.getRecordCount();
    }
    return !queue.blocks.isEmpty() && queue.blocks.getFirst().isSealed();
  }

  /** The checkpoint must not pass an applied record that the source no longer has. */
  private void requireReplayedBelow(long endOffset) {
    while (!replayingQueues.isEmpty() && replayingQueues.element().getAppliedOffset() < endOffset) {
      BucketQueue queue = replayingQueues.remove();
      if (queue.replaying) {
        BucketState state = queue.initialState;
        throw new PinlogException(
            ErrorCode.IMPORT_GAP,
            "Import %s, bucket %d: the feed has changed: expected the applied record at position %s, found none"
                .formatted(
                    state.getImportName(),
                    state.getBucket(),
                    Imports.formatPosition(state.getLastPosition())));
      }
    }
  }

  private static void skipAppliedRecord(BucketQueue queue, FeedRecord record) {
    BucketState state = queue.initialState;
    int order = Imports.comparePositions(record.getPosition(), state.getLastPosition());
    if (order > 0 || (order == 0 && record.getChecksum() != state.getLastChecksum())) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "Import %s, bucket %d: the feed has changed: expected the applied record at position %s with checksum %08x, found position %s with checksum %08x"
              .formatted(
                  state.getImportName(),
                  state.getBucket(),
                  Imports.formatPosition(state.getLastPosition()),
                  state.getLastChecksum(),
                  Imports.formatPosition(record.getPosition()),
                  record.getChecksum()));
    }
    queue.replaying = order < 0;
  }

  private void spillBlock(Block block) {
    long previousBytes = file.getUsedBytes();
    try {
      block.spillRecords(file);
    } catch (IOException e) {
      throw createFileError(e);
    }
    uncommittedFileBytes += file.getUsedBytes() - previousBytes;
  }

  /** Holds the keys of one bucket at a time, so a huge transaction never occupies the heap. */
  private void markContinuedRecords(BucketQueue queue) {
    Deque<Block> uncommittedBlocks = new ArrayDeque<>(1);
    for (Block block : queue.blocks.reversed()) {
      if (block.getLastOffset() < committedOffset) {
        break;
      }
      uncommittedBlocks.addFirst(block);
    }
    Map<String, RecordLocation> lastRecordsByKey = new HashMap<>();
    Set<String> deliveredChanges = new HashSet<>();
    try {
      for (Block block : uncommittedBlocks) {
        List<FeedRecord> records = block.readRecords(file);
        int index = records.size();
        while (index > 0 && records.get(index - 1).getPosition().getOffset() >= committedOffset) {
          index--;
        }
        for (; index < records.size(); index++) {
          FeedRecord record = records.get(index);
          // The partition drops a redelivery, so it cannot end the transaction.
          if (!record.getData().isEmpty()
              && (record.getRequestId().isEmpty()
                  || deliveredChanges.add(record.getRequestId() + "/" + record.getKey()))) {
            RecordLocation previous =
                lastRecordsByKey.put(record.getKey(), new RecordLocation(block, index));
            if (previous != null) {
              previous.block().markContinued(previous.index());
            }
          }
        }
      }
    } catch (IOException e) {
      throw createFileError(e);
    }
  }

  private static PinlogException createFileError(IOException cause) {
    return new PinlogException(
        ErrorCode.UNAVAILABLE, "Cannot use the spool file in feed.spoolDirectory: " + cause, cause);
  }
}
