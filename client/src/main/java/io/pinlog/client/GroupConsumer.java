package io.pinlog.client;

import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BatchReceipt;
import io.pinlog.api.v1.ConsumerBatch;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PollGroupRequest;
import io.pinlog.api.v1.SlotRange;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Polls and acknowledges the batches of a consumer group. Every record is delivered at least once.
 * A stream's records arrive in order, and none arrives while an earlier batch with that stream is
 * leased. Thread-safe, and its methods block.
 */
public final class GroupConsumer {
  private static final int DEFAULT_RECORD_COUNT = 100;
  private static final int MAX_RECORD_COUNT = 10_000;
  private static final int TARGET_BATCH_BYTES = 2 << 20;
  private static final int MAX_CONCURRENT_READ_COUNT = 16;
  private static final int MAX_RANGE_COUNT = 256;

  /** A shorter wait could end before a waiting probe has answered at all. */
  private static final long MIN_PROBE_WAIT_MS = 1_000;

  /** How long a poll that has nothing yet waits for an unavailable partition. */
  private static final long PARTITION_TIMEOUT_MS = 2_000;

  /** How long the other partitions may take once one has answered. */
  private static final long STRAGGLER_TIMEOUT_MS = 250;

  private static final long ABANDONMENT_CHECK_INTERVAL_MS = 500;
  private static final SecureRandom LEASE_IDS = new SecureRandom();

  private final GroupCalls calls;
  private final ReadyPartitions partitions;

  GroupConsumer(GroupCalls calls, List<SlotRange> ranges) {
    this.calls = calls;
    partitions = new ReadyPartitions(calls, ranges);
  }

  /**
   * Leases up to 100 records. The batch is empty if none arrive within {@code timeout}. It is also
   * empty during an outage, because the client finds the new leaders itself. A fenced primary never
   * has another record, so there it throws {@code UNAVAILABLE}.
   */
  public ConsumerBatch pollBatch(Duration timeout) throws InterruptedException {
    int waitMs = Ints.saturatedCast(TimeUnit.MILLISECONDS.convert(timeout));
    return pollBatch(
        PollGroupRequest.newBuilder().setWaitMs(waitMs).build(),
        () -> false,
        /* reportsOutages= */ false);
  }

  /**
   * Ignores the request's name. Leases nothing once {@code isAbandoned} is true. If a request to
   * some partition has reached its own timeout, a retryable {@link PinlogException} replaces an
   * empty batch, and polling again continues without loss.
   */
  public ConsumerBatch pollBatch(PollGroupRequest request, BooleanSupplier isAbandoned)
      throws InterruptedException {
    return pollBatch(request, isAbandoned, /* reportsOutages= */ true);
  }

  private ConsumerBatch pollBatch(
      PollGroupRequest request, BooleanSupplier isAbandoned, boolean reportsOutages)
      throws InterruptedException {
    if (request.getMaxRecordCount() < 0 || request.getMaxRecordCount() > MAX_RECORD_COUNT) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Consumer group %s: expected a limit of 1 to %d records, found %d"
              .formatted(calls.group().getName(), MAX_RECORD_COUNT, request.getMaxRecordCount()));
    }
    long startNanos = System.nanoTime();
    CompletableFuture<?> pass =
        request.getWaitMs() < MIN_PROBE_WAIT_MS
            ? partitions.probeAll()
            : CompletableFuture.completedFuture(true);
    while (!isAbandoned.getAsBoolean()) {
      long elapsedMs = measureElapsedMs(startNanos);
      long remainingMs = request.getWaitMs() - elapsedMs;
      boolean isPassRunning = !pass.isDone() && elapsedMs < PARTITION_TIMEOUT_MS;
      // A late partition may have records, so the poll continues with the others until it answers.
      boolean hasLatePartition = reportsOutages && !isPassRunning && !pass.isDone();
      long waitMs = hasLatePartition ? ABANDONMENT_CHECK_INTERVAL_MS : remainingMs;
      boolean isReady =
          (isPassRunning || waitMs <= 0)
              ? partitions.awaitPass(pass, isPassRunning ? PARTITION_TIMEOUT_MS - elapsedMs : 0)
              : partitions.awaitProbes(Math.min(waitMs, ABANDONMENT_CHECK_INTERVAL_MS));
      if (isReady && !isAbandoned.getAsBoolean()) {
        ConsumerBatch batch = leasePages(readPages(request));
        if (batch.getChangesCount() > 0) {
          return batch;
        }
      }
      boolean hasEnded =
          remainingMs <= (isReady ? -PARTITION_TIMEOUT_MS : 0)
              && !isPassRunning
              && !hasLatePartition;
      if (hasEnded || elapsedMs >= PARTITION_TIMEOUT_MS) {
        partitions.checkAvailable(error -> reportsOutages || Failures.isFenced(error.getFailure()));
      }
      if (hasEnded) {
        break;
      }
    }
    return ConsumerBatch.getDefaultInstance();
  }

  /**
   * Stores the checkpoint after a batch. It is safe to repeat. Throws {@code STALE_EPOCH} if a
   * later poll has taken some of the batch's records, whose lease had expired.
   */
  public void acknowledgeBatch(String receipt) {
    updateLeases(receipt, ConsumerGroupCommand.Builder::setAcknowledge);
  }

  /** Restarts the batch's ack timeout. Throws like {@link #acknowledgeBatch}. */
  public void extendBatch(String receipt) {
    updateLeases(receipt, ConsumerGroupCommand.Builder::setExtend);
  }

  /** Lets the next poll have the batch's records at once. */
  public void releaseBatch(String receipt) {
    updateLeases(receipt, ConsumerGroupCommand.Builder::setRelease);
  }

  /** A partition with a backlog fills the batch alone, which leaves the others to other polls. */
  private List<GroupCalls.Page> readPages(PollGroupRequest request) throws InterruptedException {
    int remainingCount =
        request.getMaxRecordCount() == 0 ? DEFAULT_RECORD_COUNT : request.getMaxRecordCount();
    List<GroupCalls.Page> pages = new ArrayList<>();
    long batchBytes = 0;
    int readCount = 1;
    while (remainingCount > 0
        && batchBytes < TARGET_BATCH_BYTES
        && pages.size() < MAX_RANGE_COUNT) {
      List<SlotRange> ranges =
          partitions.takePartitions(
              Math.min(readCount, remainingCount), /* skipsSlow= */ !pages.isEmpty());
      if (ranges.isEmpty()) {
        break;
      }
      int pageRecordCount = remainingCount / ranges.size();
      long timeoutMs = pages.isEmpty() ? computeTimeoutMs(ranges.get(0)) : STRAGGLER_TIMEOUT_MS;
      var reads =
          ranges.stream()
              .map(slots -> readPage(slots, pageRecordCount, request.getUpcast()))
              .toList();
      // Until its lease is stored, a concurrent poll may read a page too. Only one gets the lease.
      try {
        awaitAnswers(reads, reads, timeoutMs);
      } finally {
        for (int index = 0; index < ranges.size(); index++) {
          SlotRange slots = ranges.get(index);
          reads.get(index).whenComplete((page, error) -> partitions.returnPartition(slots, error));
        }
      }
      int pageCount = pages.size();
      for (var read : reads) {
        GroupCalls.Page page =
            findResult(read, pages.isEmpty()).flatMap(result -> result).orElse(null);
        if (page != null && batchBytes < TARGET_BATCH_BYTES && isNewPartition(pages, page)) {
          pages.add(page);
          remainingCount -= page.response().getChangesCount();
          batchBytes += page.response().getSerializedSize();
        }
      }
      if (pages.size() == pageCount) {
        break;
      }
      readCount = Math.min(4 * readCount, MAX_CONCURRENT_READ_COUNT);
    }
    return pages;
  }

  /** Measures each read, also one for which its poll has stopped waiting. */
  private CompletableFuture<Optional<GroupCalls.Page>> readPage(
      SlotRange slots, int recordCount, boolean upcast) {
    long startNanos = System.nanoTime();
    return calls
        .readPage(slots, recordCount, upcast)
        .whenComplete(
            (page, error) -> {
              if (error != null || page.isPresent()) {
                long latencyMs = measureElapsedMs(startNanos);
                partitions.setSlowLatencyMs(
                    slots, error == null && latencyMs >= STRAGGLER_TIMEOUT_MS ? latencyMs : 0);
              }
            });
  }

  /** A partition that has answered late gets the time that it needs. */
  private long computeTimeoutMs(SlotRange slots) {
    return PARTITION_TIMEOUT_MS + 2 * partitions.getSlowLatencyMs(slots);
  }

  private static long measureElapsedMs(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private static boolean isNewPartition(List<GroupCalls.Page> pages, GroupCalls.Page page) {
    return pages.stream().noneMatch(other -> Slots.overlapsRange(getSlots(other), getSlots(page)));
  }

  private ConsumerBatch leasePages(List<GroupCalls.Page> pages) throws InterruptedException {
    long leaseId = LEASE_IDS.nextLong() | 1;
    long startNanos = System.nanoTime();
    var leases =
        pages.stream()
            .map(
                page ->
                    calls
                        .acquireLease(page, leaseId)
                        .whenComplete(
                            (attempt, error) -> partitions.recordOutcome(getSlots(page), error)))
            .toList();
    if (!pages.isEmpty()) {
      // Only the first page can be from a slow partition, which the others must not displace.
      awaitAnswers(leases, leases.subList(0, 1), computeTimeoutMs(getSlots(pages.get(0))));
    }
    ConsumerBatch.Builder batch = ConsumerBatch.newBuilder();
    BatchReceipt.Builder receipt =
        BatchReceipt.newBuilder().setGroupId(calls.id()).setLeaseId(leaseId);
    for (int index = 0; index < pages.size(); index++) {
      GroupCalls.Page page = pages.get(index);
      Optional<Integer> attempt = findResult(leases.get(index), pages.size() == 1);
      if (attempt.isEmpty()) {
        leases
            .get(index)
            .thenRun(
                () -> {
                  partitions.setSlowLatencyMs(getSlots(page), measureElapsedMs(startNanos));
                  calls.updateLeases(
                      List.of(getSlots(page)), calls.createCommand().setRelease(leaseId));
                });
      } else if (page.response().getChangesCount() > 0) {
        batch
            .addAllChanges(page.response().getChangesList())
            .setAttempt(Math.max(batch.getAttempt(), attempt.get()));
        receipt.addSlots(getSlots(page));
      }
    }
    return batch
        .setReceipt(
            Base64.getUrlEncoder().withoutPadding().encodeToString(receipt.build().toByteArray()))
        .build();
  }

  /** Waits {@code timeoutMs} for one of {@code firstAnswers}, and briefly for all answers. */
  private static void awaitAnswers(
      List<? extends CompletableFuture<?>> answers,
      List<? extends CompletableFuture<?>> firstAnswers,
      long timeoutMs)
      throws InterruptedException {
    CountDownLatch first = new CountDownLatch(1);
    CountDownLatch all = new CountDownLatch(answers.size());
    firstAnswers.forEach(answer -> answer.whenComplete((result, error) -> first.countDown()));
    answers.forEach(answer -> answer.whenComplete((result, error) -> all.countDown()));
    if (first.await(timeoutMs, TimeUnit.MILLISECONDS)) {
      all.await(STRAGGLER_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** An outage, a split or a lost race only leaves the partition out of this batch. */
  private static <T> Optional<T> findResult(CompletableFuture<T> answer, boolean reportsFailure) {
    try {
      return answer.isDone() ? Optional.of(Futures.await(answer)) : Optional.empty();
    } catch (PinlogException e) {
      if (reportsFailure
          && !e.isRetryable()
          && e.getCode() != ErrorCode.CONFLICT
          && e.getCode() != ErrorCode.WRONG_PARTITION) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static SlotRange getSlots(GroupCalls.Page page) {
    return page.probe().getCheckpoint().getSlots();
  }

  private void updateLeases(String text, ObjLongConsumer<ConsumerGroupCommand.Builder> operation) {
    BatchReceipt receipt = parseReceipt(text);
    ConsumerGroupCommand.Builder command = calls.createCommand().setId(receipt.getGroupId());
    operation.accept(command, receipt.getLeaseId());
    Futures.await(calls.updateLeases(receipt.getSlotsList(), command));
  }

  private BatchReceipt parseReceipt(String text) {
    Exception cause = null;
    try {
      BatchReceipt receipt = BatchReceipt.parseFrom(Base64.getUrlDecoder().decode(text));
      if (receipt.getSlotsCount() > 0
          && receipt.getSlotsCount() <= MAX_RANGE_COUNT + MAX_CONCURRENT_READ_COUNT) {
        return receipt;
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      cause = e;
    }
    throw new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "Consumer group %s: expected the receipt of a batch, found \"%.100s\""
            .formatted(calls.group().getName(), text),
        cause);
  }
}
