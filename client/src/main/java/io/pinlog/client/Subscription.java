package io.pinlog.client;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.SerializedRecords;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCheckpoint;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.internal.ArchivedChanges;
import io.pinlog.client.internal.Partitions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of the whole cluster exactly once, each stream's in order. The cluster keeps no
 * state for a subscription: to resume one, store {@link #getCheckpoint} together with the effects
 * of the records polled so far. Not thread-safe.
 *
 * <p>Partitions are read independently, so an unavailable one does not delay the others. The unread
 * records of a stream that expires after the first poll come from its archive, if it has one.
 */
public final class Subscription {
  /** Bounds the fetched pages that have not been polled. */
  private static final int MAX_PENDING_COUNT = 64;

  /** A read without an answer stops counting as pending after this, or twice the last latency. */
  private static final Duration MIN_OVERDUE_DELAY = Duration.ofMillis(200);

  private static final int MIN_PAGE_RECORD_COUNT = 100;

  /** Bounds the stream IDs in the checkpoint of a single round, which may have to fit in a URL. */
  private static final int MAX_KEY_BYTES = 10 << 10;

  private static final Duration MIN_IDLE_DELAY = Duration.ofMillis(5);
  private static final Duration MAX_IDLE_DELAY = Duration.ofMillis(200);

  /** The wait grows with the idle time, so that a short subscription abandons only short ones. */
  private static final int MIN_PROBE_WAIT_MS = 200;

  private static final int MAX_PROBE_WAIT_MS = 5_000;
  private static final int PROBE_WAIT_FACTOR = 4;

  /** No wait explains a probe that fails after this long, even if a new leader repeated it. */
  private static final Duration PROBE_OUTAGE_DELAY = Duration.ofMillis(3 * MAX_PROBE_WAIT_MS);

  /** Every record in {@code slots} with a log index up to {@code logIndex} has been polled. */
  public record Watermark(SlotRange slots, long logIndex) {}

  /** {@code response} is null if it was discarded. */
  private record Page(
      Partition partition, @Nullable CompletableFuture<ReadChangesResponse> response) {}

  private static final class Partition {
    SubscriptionCursor cursor;
    boolean caughtUp;
    boolean hasBacklog;
    boolean finished;

    /** The last read found no new log entry, so probes replace reads until there is one. */
    boolean isProbing;

    int probeWaitMs;
    volatile boolean isAnswered;
    long readStartNanos;
    long idleDelayNanos;
    long nextReadNanos = System.nanoTime();

    Partition(SubscriptionCursor cursor) {
      this.cursor = cursor;
    }
  }

  private final StoreClient store;
  private final List<String> streamTypes;
  private final List<Partition> partitions = new ArrayList<>();
  private final Queue<Partition> idlePartitions =
      new PriorityQueue<>((left, right) -> Long.signum(left.nextReadNanos - right.nextReadNanos));
  private final BlockingQueue<Page> completedPages = new LinkedBlockingQueue<>();
  private final Set<Partition> pendingPartitions = new HashSet<>();
  private final Semaphore bufferPermits = new Semaphore(MAX_PENDING_COUNT);
  private volatile long lastLatencyNanos;

  private boolean upcast;
  private int singleRoundRecordCount;

  private Subscription(RequestExecutor executor, SubscriptionCheckpoint checkpoint) {
    store = new StoreClient(new ArchivedChanges(executor));
    streamTypes = checkpoint.getStreamTypesList();
    List<GroupInfo> groups = Futures.await(new ClusterClient(executor).listPartitions());
    int coveredSlotCount = 0;
    for (SubscriptionCursor cursor : checkpoint.getCursorsList()) {
      // A split continues its parent's log indexes, so a cursor is valid for each part of its
      // slots.
      for (GroupInfo group : groups) {
        int start = Math.max(cursor.getSlots().getStart(), group.getSlots().getStart());
        int end = Math.min(cursor.getSlots().getEnd(), group.getSlots().getEnd());
        if (start == coveredSlotCount && start < end) {
          partitions.add(
              new Partition(cursor.toBuilder().setSlots(Slots.createRange(start, end)).build()));
          coveredSlotCount = end;
        }
      }
    }
    if (coveredSlotCount != Slots.COUNT) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a subscription cursor and a partition for slot "
              + coveredSlotCount
              + ", found none");
    }
    idlePartitions.addAll(partitions);
  }

  /** Starts at the first record. An empty {@code streamTypes} selects every type. Blocks. */
  public static Subscription open(RequestExecutor executor, List<String> streamTypes) {
    return resume(
        executor,
        SubscriptionCheckpoint.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .addAllStreamTypes(streamTypes)
            .addCursors(SubscriptionCursor.newBuilder().setSlots(Slots.ALL))
            .build());
  }

  /** Starts after the existing records: it gets every record that follows its return. Blocks. */
  public static Subscription openAtLatest(RequestExecutor executor, List<String> streamTypes) {
    StoreClient store = new StoreClient(executor);
    List<SubscriptionCursor> cursors =
        Futures.await(
            Partitions.callEach(
                Futures.await(new ClusterClient(executor).listPartitions()),
                partition -> readLatestCursor(store, partition, streamTypes)));
    return resume(
        executor,
        SubscriptionCheckpoint.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .addAllStreamTypes(streamTypes)
            .addAllCursors(cursors)
            .build());
  }

  private static CompletableFuture<SubscriptionCursor> readLatestCursor(
      StoreClient store, GroupInfo partition, List<String> streamTypes) {
    SubscriptionCursor.Builder cursor =
        SubscriptionCursor.newBuilder().setSlots(partition.getSlots());
    return store
        .readChanges(
            ReadChangesRequest.newBuilder()
                .setCursor(cursor)
                .addAllStreamTypes(streamTypes)
                .setSkipsToLatest(true)
                .setMaxRecordCount(1)
                .build())
        .thenCompose(
            page ->
                page.getCaughtUp()
                    ? CompletableFuture.completedFuture(page.getCursor())
                    // Only release 0.3.0 needs the state, which has every deployment.
                    : store
                        .getPartitionState(partition.getGroupId())
                        .thenApply(
                            state -> {
                              Slots.checkPartitionSlots(state.getSlots(), partition.getSlots());
                              return cursor.setLowIndex(state.getAppliedIndex()).build();
                            }));
  }

  /** Continues after the last record polled before {@code checkpoint} was taken. Blocks. */
  public static Subscription resume(RequestExecutor executor, SubscriptionCheckpoint checkpoint) {
    if (checkpoint.getFormatVersion() != Protocol.FORMAT_VERSION) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected subscription checkpoint format version %d, found %d"
              .formatted(Protocol.FORMAT_VERSION, checkpoint.getFormatVersion()));
    }
    checkpoint
        .getStreamTypesList()
        .forEach(streamType -> StreamIds.validateName("stream type", streamType));
    return new Subscription(executor, checkpoint);
  }

  /** Adds to each change its input in the current shape. Call it before the first poll. */
  public void setUpcast(boolean upcast) {
    this.upcast = upcast;
  }

  /**
   * Reads each partition only until it has returned records, about {@code recordCount} from all
   * together. It suits a caller that resumes for every page, and would discard prefetched ones.
   * Call it before the first poll.
   */
  public void setSingleRound(int recordCount) {
    singleRoundRecordCount = Math.max(MIN_PAGE_RECORD_COUNT, recordCount / partitions.size());
    // The caller may stop before the round ends, so each checkpoint gives another order.
    List<Partition> order = new ArrayList<>(partitions);
    Collections.shuffle(order, new Random(getCheckpoint().toByteString().hashCode()));
    long dueNanos = System.nanoTime();
    idlePartitions.clear();
    for (Partition partition : order) {
      partition.nextReadNanos = dueNanos--;
      idlePartitions.add(partition);
    }
  }

  /** Returns whether each partition is caught up, or has returned its records of a single round. */
  public boolean isRoundComplete() {
    return partitions.stream().allMatch(partition -> partition.caughtUp || partition.finished);
  }

  /**
   * Returns the next records of one partition, or an empty list if none arrive within {@code
   * timeout}. After a {@link PinlogException}, polling again continues without loss.
   */
  public List<StreamChange> pollChanges(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      long waitNanos = Math.min(startReads(), deadlineNanos - System.nanoTime());
      Page page = completedPages.poll(waitNanos, TimeUnit.NANOSECONDS);
      List<StreamChange> changes = page == null ? List.of() : consumePage(page);
      if (!changes.isEmpty()) {
        startReads();
        return changes;
      }
    } while (deadlineNanos - System.nanoTime() > 0);
    return List.of();
  }

  /** Returns whether each partition's last consumed page reached that partition's last record. */
  public boolean isCaughtUp() {
    return partitions.stream().allMatch(partition -> partition.caughtUp);
  }

  /** Returns whether some partition has answered that log entries follow its cursor. */
  public boolean hasBacklog() {
    return partitions.stream().anyMatch(partition -> partition.hasBacklog);
  }

  /** Returns one watermark per partition, in slot order. */
  public List<Watermark> getWatermarks() {
    return partitions.stream()
        .map(
            partition -> new Watermark(partition.cursor.getSlots(), partition.cursor.getLowIndex()))
        .toList();
  }

  public SubscriptionCheckpoint getCheckpoint() {
    return SubscriptionCheckpoint.newBuilder()
        .setFormatVersion(Protocol.FORMAT_VERSION)
        .addAllStreamTypes(streamTypes)
        .addAllCursors(partitions.stream().map(partition -> partition.cursor).toList())
        .build();
  }

  /** Starts the reads that are due, and returns the nanoseconds until the next one is. */
  private long startReads() {
    while (!idlePartitions.isEmpty()) {
      long delayNanos = idlePartitions.element().nextReadNanos - System.nanoTime();
      if (delayNanos > 0) {
        return delayNanos;
      }
      if (idlePartitions.element().isProbing) {
        startProbe(idlePartitions.remove());
        continue;
      }
      if (pendingPartitions.size() == MAX_PENDING_COUNT && !removeOverdueReads()) {
        return MIN_OVERDUE_DELAY.toNanos() / 4;
      }
      Partition partition = idlePartitions.remove();
      pendingPartitions.add(partition);
      partition.isAnswered = false;
      partition.readStartNanos = System.nanoTime();
      CompletableFuture<ReadChangesResponse> response =
          store.readChanges(
              ReadChangesRequest.newBuilder()
                  .setCursor(partition.cursor)
                  .setMaxLogIndex(selectMaxLogIndex(partition))
                  .setUpcast(upcast)
                  .setSerialized(true)
                  .setReadsArchives(true)
                  .setMaxRecordCount(singleRoundRecordCount)
                  .addAllStreamTypes(streamTypes)
                  .build());
      response.whenComplete(
          (result, error) -> {
            if (error == null) {
              lastLatencyNanos = System.nanoTime() - partition.readStartNanos;
            }
            partition.isAnswered = true;
            // Overdue reads can all be answered at once, such as after a pause.
            boolean isKept = bufferPermits.tryAcquire();
            completedPages.add(new Page(partition, isKept ? response : null));
          });
    }
    return Long.MAX_VALUE;
  }

  /** The leader holds a probe until the next log entry. It has no page, and so needs no buffer. */
  private void startProbe(Partition partition) {
    partition.readStartNanos = System.nanoTime();
    CompletableFuture<ReadChangesResponse> response =
        store.readChanges(
            ReadChangesRequest.newBuilder()
                .setCursor(partition.cursor)
                .addAllStreamTypes(streamTypes)
                .setSkipsToLatest(true)
                .setMaxRecordCount(1)
                .setWaitMs(partition.probeWaitMs)
                .build());
    response.whenComplete((result, error) -> completedPages.add(new Page(partition, response)));
  }

  /** Only reads move the cursor, so a probe decides no more than when the next one starts. */
  private void consumeProbe(Partition partition, CompletableFuture<ReadChangesResponse> answer) {
    partition.nextReadNanos = System.nanoTime();
    try {
      partition.isProbing = isUnchanged(partition, Futures.await(answer));
      if (partition.isProbing) {
        partition.probeWaitMs =
            Math.min(
                MAX_PROBE_WAIT_MS,
                Math.max(MIN_PROBE_WAIT_MS, PROBE_WAIT_FACTOR * partition.probeWaitMs));
        // A node that does not hold probes is polled.
        increaseIdleDelay(partition);
        partition.nextReadNanos = partition.readStartNanos + partition.idleDelayNanos;
      }
    } catch (PinlogException e) {
      // The wait may exceed the executor's timeout. A read handles a split or any other refusal.
      partition.isProbing =
          e.isRetryable()
              && partition.probeWaitMs > 0
              && System.nanoTime() - partition.readStartNanos < PROBE_OUTAGE_DELAY.toNanos();
      partition.probeWaitMs = 0;
      if (e.isRetryable() && !partition.isProbing) {
        partition.caughtUp = false;
        throw e;
      }
    } finally {
      idlePartitions.add(partition);
    }
  }

  private static boolean isUnchanged(Partition partition, ReadChangesResponse response) {
    return response.getCaughtUp()
        && response.getChangesCount() == 0
        && response.getCursor().getLowIndex() == partition.cursor.getLowIndex();
  }

  private static void increaseIdleDelay(Partition partition) {
    partition.idleDelayNanos =
        Math.min(
            MAX_IDLE_DELAY.toNanos(),
            Math.max(MIN_IDLE_DELAY.toNanos(), 2 * partition.idleDelayNanos));
  }

  /** Unavailable partitions must not use up the limit. A slow link raises the delay instead. */
  private boolean removeOverdueReads() {
    long limitNanos =
        System.nanoTime() - Math.max(MIN_OVERDUE_DELAY.toNanos(), 2 * lastLatencyNanos);
    return pendingPartitions.removeIf(
        partition -> !partition.isAnswered && partition.readStartNanos - limitNanos < 0);
  }

  private List<StreamChange> consumePage(Page page) {
    Partition partition = page.partition();
    if (partition.isProbing) {
      consumeProbe(partition, requireNonNull(page.response()));
      return List.of();
    }
    pendingPartitions.remove(partition);
    CompletableFuture<ReadChangesResponse> answer = page.response();
    if (answer == null) {
      partition.caughtUp = false;
      partition.nextReadNanos = System.nanoTime();
      idlePartitions.add(partition);
      return List.of();
    }
    bufferPermits.release();
    increaseIdleDelay(partition);
    partition.caughtUp = false;
    partition.hasBacklog = false;
    try {
      ReadChangesResponse response = SerializedRecords.parseChanges(Futures.await(answer));
      partition.hasBacklog = !response.getCaughtUp();
      if (!canAdvanceCursor(partition, response.getCursor())) {
        partition.hasBacklog = true;
        partition.finished = true;
        return List.of();
      }
      partition.isProbing = isUnchanged(partition, response);
      partition.probeWaitMs = MIN_PROBE_WAIT_MS;
      partition.cursor = response.getCursor();
      partition.caughtUp = response.getCaughtUp();
      partition.finished = singleRoundRecordCount > 0 && response.getChangesCount() > 0;
      if (!response.getCaughtUp() || response.getChangesCount() > 0) {
        partition.idleDelayNanos = 0;
      }
      return response.getChangesList();
    } catch (PinlogException e) {
      if (!Partitions.hasSplit(e, partition.cursor.getSlots())) {
        throw e;
      }
      splitPartition(partition);
      return List.of();
    } finally {
      partition.nextReadNanos = System.nanoTime() + partition.idleDelayNanos;
      if (!partition.finished) {
        idlePartitions.add(partition);
      }
    }
  }

  /** Where keys are scarce, a cursor stops at its window's end, and so frees its key for others. */
  private long selectMaxLogIndex(Partition partition) {
    return singleRoundRecordCount > 0
            && !partition.cursor.getLastKey().isEmpty()
            && sumKeyBytes() > MAX_KEY_BYTES / 2
        ? partition.cursor.getHighIndex()
        : Long.MAX_VALUE;
  }

  /** The first partition with a key may always advance, so that some key is freed in time. */
  private boolean canAdvanceCursor(Partition partition, SubscriptionCursor next) {
    int addedBytes = countKeyBytes(next) - countKeyBytes(partition.cursor);
    return singleRoundRecordCount == 0
        || addedBytes <= 0
        || sumKeyBytes() + addedBytes <= MAX_KEY_BYTES
        || partitions.stream()
            .filter(other -> countKeyBytes(other.cursor) > 0)
            .findFirst()
            .orElse(partition)
            .equals(partition);
  }

  private int sumKeyBytes() {
    return partitions.stream().mapToInt(partition -> countKeyBytes(partition.cursor)).sum();
  }

  private static int countKeyBytes(SubscriptionCursor cursor) {
    return cursor.getLastKey().size()
        + cursor.getDeletedStreamIdBytes().size()
        + cursor.getArchivedStreamIdBytes().size();
  }

  private void splitPartition(Partition parent) {
    SlotRange slots = parent.cursor.getSlots();
    Partition child =
        new Partition(parent.cursor.toBuilder().setSlots(Splits.getUpperHalf(slots)).build());
    parent.cursor = parent.cursor.toBuilder().setSlots(Splits.getLowerHalf(slots)).build();
    parent.idleDelayNanos = 0;
    partitions.add(partitions.indexOf(parent) + 1, child);
    idlePartitions.add(child);
  }
}
