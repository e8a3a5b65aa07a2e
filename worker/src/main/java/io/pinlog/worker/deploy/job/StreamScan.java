package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.client.internal.Partitions;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Applies a task to a partition's streams, concurrently and in bounded memory. Several pages are in
 * flight, so that one long history does not stall the rest, but progress advances in page order.
 */
public final class StreamScan {
  private static final int PAGE_STREAM_COUNT = 256;
  private static final int MAX_BATCH_STREAM_COUNT = 128;
  private static final int MAX_PENDING_PAGE_COUNT = 64;
  private static final int MAX_MESSAGE_LENGTH = 16_000;

  /** Bounds the store's load from a scan that selects few of the listed streams. */
  private static final long MIN_NANOS_PER_STREAM = 10_000;

  private record Outcome(String streamId, StreamResult result, boolean unreplayable) {}

  private record PendingPage(
      int headCount, ByteString cursor, List<Future<List<Outcome>>> outcomes) {}

  private final WorkerEnvironment environment;
  private final StoreClient store;
  private final int groupId;
  private final Semaphore batchPermits;
  private final ExecutorService threads;
  private final JobProgress.Builder progress;
  private final long initialScannedCount;
  private final long startNanos;
  private Duration minDuration = Duration.ZERO;
  private ScanRange range = new ScanRange(Slots.ALL);

  // Unlike progress, these include the streams of incomplete pages.
  private final AtomicLong processedStreamCount;
  private final AtomicLong processedRecordCount;

  /** The progress from which another leader can resume. */
  private volatile JobProgress checkpoint;

  StreamScan(
      WorkerContext context,
      int groupId,
      SlotRange slots,
      Semaphore batchPermits,
      ExecutorService threads,
      JobProgress checkpoint) {
    environment = context.getEnvironment();
    startNanos = environment.getNanoTime();
    store = new StoreClient(Partitions.requireSlots(context.getExecutor(), slots));
    this.groupId = groupId;
    this.batchPermits = batchPermits;
    this.threads = threads;
    progress =
        checkpoint.toBuilder()
            .clearCounting()
            .clearUncheckpointedStreamCount()
            .clearUncheckpointedRecordCount();
    this.checkpoint = markUncounted(checkpoint);
    processedStreamCount = new AtomicLong(checkpoint.getStreamCount());
    processedRecordCount = new AtomicLong(checkpoint.getRecordCount());
    initialScannedCount = checkpoint.getScannedCount();
  }

  /** Bounds a message that may quote payloads, so that it fits in a metadata entry. */
  public static String truncateMessage(String message) {
    return message.length() <= MAX_MESSAGE_LENGTH
        ? message
        : message.substring(0, MAX_MESSAGE_LENGTH) + "...";
  }

  /** Returns a client whose requests fail once the partition has split. */
  StoreClient getPartitionStore() {
    return store;
  }

  JobProgress getProgress() {
    return progress.build();
  }

  /** Returns the progress to report for a job that starts from {@code checkpoint}. */
  static JobProgress markUncounted(JobProgress checkpoint) {
    return checkpoint.toBuilder().setCounting(checkpoint.getEstimatedScanCount() == 0).build();
  }

  /** Returns the last checkpoint and the work since. Any thread may call it. */
  JobProgress getLiveProgress() {
    JobProgress.Builder live = checkpoint.toBuilder();
    live.setUncheckpointedStreamCount(processedStreamCount.get() - live.getStreamCount())
        .setUncheckpointedRecordCount(processedRecordCount.get() - live.getRecordCount());
    long minCount = Math.min(PAGE_STREAM_COUNT, live.getEstimatedScanCount() / 10);
    // The rate of the first few streams would give an estimate of hours.
    return countScannedStreams() - initialScannedCount < minCount
        ? live.clearEstimatedRemainingMs().build()
        : live.setEstimatedRemainingMs(estimateRemainingMs()).build();
  }

  /** Any thread may call it. */
  long estimateRemainingMs() {
    long scannedCount = countScannedStreams();
    double millisPerStream =
        (environment.getNanoTime() - startNanos)
            / 1e6
            / Math.max(1, scannedCount - initialScannedCount);
    return Math.round(
        millisPerStream * Math.max(0, checkpoint.getEstimatedScanCount() - scannedCount));
  }

  private long countScannedStreams() {
    JobProgress last = checkpoint;
    return last.getScannedCount() + processedStreamCount.get() - last.getStreamCount();
  }

  void setMinDuration(Duration duration) {
    minDuration = duration;
  }

  /** Limits {@link #processStreams} to a part of the partition. */
  void setRange(ScanRange range) {
    this.range = range;
  }

  void setRecordCount(long recordCount) {
    progress.setRecordCount(recordCount);
  }

  PartitionState readPartitionState() {
    return Waits.retryOperation(environment, () -> await(store.getPartitionState(groupId)));
  }

  void processSingleStream(StreamHead head, StreamTask task) {
    progress.setEstimatedScanCount(1);
    checkpoint = progress.build();
    completePage(submitPage(ListStreamsResponse.newBuilder().addHeads(head).build(), task), task);
  }

  /** Scans the streams that match the type and version filters of {@code filter}. */
  void processStreams(ListStreamsRequest filter, StreamTask task) {
    progress.setEstimatedScanCount(countStreams(filter));
    checkpoint = progress.build();
    Deque<PendingPage> pages = new ArrayDeque<>();
    ByteString cursor = progress.getCursor();
    // The range applies its own end, which may move before the cursor.
    SlotRange listedSlots = Slots.ALL.toBuilder().setStart(range.getSlots().getStart()).build();
    long listedCount = 0;
    do {
      ListStreamsRequest request =
          filter.toBuilder()
              .setSlots(listedSlots)
              .setCursor(cursor)
              .setMaxStreamCount(PAGE_STREAM_COUNT)
              .build();
      ListStreamsResponse page =
          range.claimStreams(
              Waits.retryOperation(environment, () -> await(store.listStreams(groupId, request))));
      cursor = page.getCursor();
      pages.add(submitPage(page, task));
      listedCount += page.getHeadsCount();
      awaitNextPage(listedCount);
      while (!pages.isEmpty()
          && (cursor.isEmpty()
              || pages.size() >= MAX_PENDING_PAGE_COUNT
              || pages.element().outcomes().stream().allMatch(Future::isDone))) {
        completePage(pages.remove(), task);
        if (task.stopsOnFailure() && progress.getFailureCount() > 0) {
          return;
        }
      }
    } while (!cursor.isEmpty());
    progress.setEstimatedScanCount(progress.getScannedCount());
  }

  private long countStreams(ListStreamsRequest filter) {
    Set<Integer> versions = Set.copyOf(filter.getLogicVersionsList());
    return readPartitionState().getVersionCountsList().stream()
        .filter(
            count ->
                filter.getStreamType().isEmpty()
                    || filter.getStreamType().equals(count.getStreamType()))
        .filter(count -> versions.isEmpty() || versions.contains(count.getLogicVersion()))
        .mapToLong(count -> count.getOpenCount() + count.getClosedCount())
        .sum();
  }

  private PendingPage submitPage(ListStreamsResponse page, StreamTask task) {
    List<List<StreamHead>> batches = new ArrayList<>();
    long recordCount = 0;
    for (StreamHead head : page.getHeadsList()) {
      if (task.selectsStream(head)) {
        recordCount += head.getNextPosition();
        if (batches.isEmpty()
            || recordCount > task.getMaxBatchRecordCount()
            || batches.getLast().size() == MAX_BATCH_STREAM_COUNT) {
          batches.add(new ArrayList<>());
          recordCount = head.getNextPosition();
        }
        batches.getLast().add(head);
      }
    }
    var outcomes = batches.stream().map(batch -> submitBatch(batch, task)).toList();
    return new PendingPage(page.getHeadsCount(), page.getCursor(), outcomes);
  }

  private Future<List<Outcome>> submitBatch(List<StreamHead> heads, StreamTask task) {
    try {
      batchPermits.acquire();
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    }
    try {
      return threads.submit(
          () -> {
            try {
              return processBatch(heads, task);
            } finally {
              batchPermits.release();
            }
          });
    } catch (RuntimeException e) {
      batchPermits.release();
      throw e;
    }
  }

  /** Waits until the page after {@code listedCount} streams is due. */
  private void awaitNextPage(long listedCount) {
    double fraction =
        Math.min(1, (double) listedCount / Math.max(1, progress.getEstimatedScanCount()));
    long dueNanos =
        Math.max(Math.round(fraction * minDuration.toNanos()), listedCount * MIN_NANOS_PER_STREAM);
    long delayNanos = dueNanos - (environment.getNanoTime() - startNanos);
    if (delayNanos > 0) {
      Waits.awaitCompletion(environment, new CompletableFuture<>(), Duration.ofNanos(delayNanos));
    }
  }

  private List<Outcome> processBatch(List<StreamHead> heads, StreamTask task) {
    try {
      if (heads.size() > 1) {
        return Streams.zip(heads.stream(), task.processStreams(heads).stream(), this::recordResult)
            .toList();
      }
    } catch (PinlogException e) {
      // The failure recurs below, for the stream that causes it.
    }
    return heads.stream().map(head -> processUnlessDeleted(head, task)).toList();
  }

  private Outcome recordResult(StreamHead head, StreamResult result) {
    if (isCounted(result)) {
      processedStreamCount.incrementAndGet();
      processedRecordCount.addAndGet(result.recordCount());
    }
    return new Outcome(head.getStreamId(), result, false);
  }

  private static boolean isCounted(StreamResult result) {
    return result.failure() != null || result.recordCount() > 0;
  }

  /** Does not count a stream that has been deleted since it was listed. */
  private Outcome processUnlessDeleted(StreamHead head, StreamTask task) {
    try {
      return processStream(head, task);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return recordResult(head, StreamResult.createSuccess(0));
    }
  }

  private Outcome processStream(StreamHead head, StreamTask task) {
    try {
      return recordResult(head, Waits.retryOperation(environment, () -> task.processStream(head)));
    } catch (PinlogException e) {
      boolean unreplayable = Waits.retryOperation(environment, () -> task.isUnreplayable(head, e));
      // Stopping the job interrupts workflow logic, which then fails through no fault of its own.
      if (threads.isShutdown() || e.getCode() == ErrorCode.STREAM_DELETED) {
        throw e;
      }
      StreamResult result = StreamResult.createFailure(e.getFailure());
      return unreplayable
          ? new Outcome(head.getStreamId(), result, true)
          : recordResult(head, result);
    }
  }

  private void completePage(PendingPage page, StreamTask task) {
    page.outcomes().stream()
        .flatMap(batch -> await(batch).stream())
        .toList()
        .forEach(this::addOutcome);
    if (threads.isShutdown()) {
      // An interrupted replay may have passed for a divergence, or for a baseline without a result.
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The job was stopped");
    }
    task.flushResults();
    progress
        .setScannedCount(progress.getScannedCount() + page.headCount())
        .setCursor(page.cursor());
    progress.setEstimatedScanCount(
        Math.max(progress.getEstimatedScanCount(), progress.getScannedCount()));
    // The last page has an empty cursor, from which a resumed job would count every stream again.
    if (!page.cursor().isEmpty()) {
      checkpoint = progress.build();
    }
  }

  private void addOutcome(Outcome outcome) {
    StreamResult result = outcome.result();
    if (outcome.unreplayable()) {
      progress.setUnreplayableCount(progress.getUnreplayableCount() + 1);
      if (progress.getUnreplayableCount() <= JobPoller.MAX_REPORTED_FAILURES) {
        progress.addUnreplayableStreamIds(outcome.streamId());
      }
      return;
    }
    if (isCounted(result)) {
      progress
          .setStreamCount(progress.getStreamCount() + 1)
          .setRecordCount(progress.getRecordCount() + result.recordCount());
    }
    if (result.diverged()) {
      progress.setDivergedCount(progress.getDivergedCount() + 1);
      if (progress.getDivergedCount() <= JobPoller.MAX_REPORTED_FAILURES) {
        progress.addDivergedStreamIds(outcome.streamId());
      }
    }
    result.fieldChanges().forEach(change -> FieldChanges.addChange(progress, change));
    Failure failure = result.failure();
    if (failure != null) {
      progress.setFailureCount(progress.getFailureCount() + 1);
      if (progress.getFailuresCount() < JobPoller.MAX_REPORTED_FAILURES) {
        progress
            .addFailuresBuilder()
            .setStreamId(outcome.streamId())
            .setFailure(failure.toBuilder().setMessage(truncateMessage(failure.getMessage())));
      }
    }
  }
}
