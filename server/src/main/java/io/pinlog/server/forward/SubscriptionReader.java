package io.pinlog.server.forward;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.SerializedRecords;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionCheckpoint;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.client.Futures;
import io.pinlog.client.Subscription;
import io.pinlog.client.internal.ArchivedChanges;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A subscription that the node runs for a client. Prefetched pages count against a budget. */
public final class SubscriptionReader implements AutoCloseable {
  private static final int TARGET_PAGE_BYTES = 1 << 20;
  private static final int SINGLE_PAGE_BYTES = 3 << 20;
  private static final int SINGLE_PAGE_RECORD_COUNT = 3_000;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  /** How long a page that has changes waits for the partitions that have not answered. */
  private static final Duration FILL_TIMEOUT = Duration.ofMillis(200);

  /** Replaces FILL_TIMEOUT once a partition was too late for seven pages in a row. */
  private static final Duration EXTENDED_FILL_TIMEOUT = Duration.ofMillis(1500);

  private static final int FIRST_EXTENDED_PAGE_NUMBER = 8;

  /** How long to skip records of other types before an empty page reports the progress. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);

  /** A subscription's cursor in one partition, and its callbacks on that partition's probe. */
  private static final int PARTITION_BYTES = 384;

  /** A read without its response. A slow cluster can leave one pending in every partition. */
  private static final int PENDING_READ_BYTES = 2048;

  private final MemoryBudget budget;
  private final MemoryBudget cursorBudget;
  private final RequestBudgets pacing;
  private final RequestExecutor executor;
  private final RequestExecutor probeExecutor;
  private final boolean upcast;
  private final int latePageCount;
  private MeteredExecutor metered = new MeteredExecutor();
  private Subscription subscription;
  private long cursorBytes;
  private boolean hasPolled;
  private volatile boolean areWaitsCancelled;

  /** Opens the subscription, and reserves its cursors in {@code cursorBudget}. Blocks. */
  SubscriptionReader(
      RequestExecutor executor,
      MemoryBudget budget,
      RequestBudgets pacing,
      SharedProbes sharedProbes,
      MemoryBudget cursorBudget,
      int partitionCount,
      SubscribeRequest request) {
    List<String> types = request.getStreamTypesList();
    List<String> checkpointTypes = request.getCheckpoint().getStreamTypesList();
    if (request.hasCheckpoint() && !types.isEmpty() && !types.equals(checkpointTypes)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected the checkpoint's stream types %s, found %s".formatted(checkpointTypes, types));
    }
    this.cursorBudget = cursorBudget;
    if (cursorBudget.isExhausted()) {
      throw createOverloadException();
    }
    this.budget = budget;
    this.pacing = pacing;
    // The budget must cover the archived records, so they are added before a page is charged.
    this.executor = new ArchivedChanges(executor);
    probeExecutor = probe -> sharedProbes.executeProbe(executor, probe);
    upcast = request.getUpcast();
    latePageCount = request.getCheckpoint().getLatePageCount();
    // A burst of subscribers waits here, each with its cursors and its own cluster map.
    long openingBytes =
        (long) partitionCount
            * (PARTITION_BYTES + (request.getFromLatest() ? PENDING_READ_BYTES : 0));
    cursorBudget.chargeBytes(openingBytes);
    try {
      subscription =
          request.hasCheckpoint()
              ? Subscription.resume(metered, request.getCheckpoint())
              : request.getFromLatest()
                  ? Subscription.resume(
                      metered, Subscription.openAtLatest(executor, types).getCheckpoint())
                  : Subscription.open(metered, types);
    } finally {
      cursorBudget.releaseBytes(openingBytes);
    }
    subscription.setUpcast(upcast);
    cursorBytes = (long) subscription.getWatermarks().size() * PARTITION_BYTES;
    cursorBudget.chargeBytes(cursorBytes);
  }

  private PinlogException createOverloadException() {
    return new PinlogException(
        ErrorCode.OVERLOADED,
        "The node's subscribers use its limit of %d bytes for cursors and pending reads"
            .formatted(cursorBudget.getLimitBytes()));
  }

  /**
   * Returns the next changes. Once caught up, waits at most {@code idleTimeout} for one. If only
   * silent partitions may have any, it waits for their answer or their error.
   */
  public SubscriptionPage readPage(Duration idleTimeout) {
    return fillPage(idleTimeout, /* isSinglePage= */ false);
  }

  /** Like {@link #readPage}, for a caller that reads no further page. */
  public SubscriptionPage readSinglePage(Duration idleTimeout) {
    subscription.setSingleRound(SINGLE_PAGE_RECORD_COUNT);
    return fillPage(idleTimeout, /* isSinglePage= */ true);
  }

  /** Ends the current and all later waits for a change. Thread-safe. */
  public void cancelWaits() {
    areWaitsCancelled = true;
  }

  /** Frees the budget that a stalled client holds. The next page reads those changes again. */
  public void dropPrefetchedPages() {
    if (hasPolled) {
      hasPolled = false;
      metered.releaseCharge();
      metered = new MeteredExecutor();
      subscription = Subscription.resume(metered, subscription.getCheckpoint());
      subscription.setUpcast(upcast);
    }
  }

  private SubscriptionPage fillPage(Duration idleTimeout, boolean isSinglePage) {
    int targetBytes = isSinglePage ? SINGLE_PAGE_BYTES : TARGET_PAGE_BYTES;
    // An empty page can take this long too, so the caller's own timeout allows for it.
    Duration maxFillTimeout = Collections.max(List.of(idleTimeout, SCAN_TIMEOUT));
    Duration fillTimeout =
        isSinglePage
            ? Collections.min(List.of(computeFillTimeout(), maxFillTimeout))
            : FILL_TIMEOUT;
    hasPolled = true;
    SubscriptionPage.Builder page = SubscriptionPage.newBuilder();
    long startNanos = System.nanoTime();
    long pageBytes = 0;
    boolean complete = false;
    boolean hasLatePartition = false;
    try {
      while (!complete) {
        List<StreamChange> changes = subscription.pollChanges(POLL_TIMEOUT);
        metered.adjustCharge(-computeSize(changes));
        pageBytes += computeSize(changes);
        page.addAllChanges(changes);
        long elapsedNanos = System.nanoTime() - startNanos;
        hasLatePartition |=
            elapsedNanos >= FILL_TIMEOUT.toNanos() && !subscription.isRoundComplete();
        complete =
            pageBytes == 0
                ? (areWaitsCancelled || elapsedNanos >= idleTimeout.toNanos())
                    && (subscription.isCaughtUp()
                        || (elapsedNanos >= SCAN_TIMEOUT.toNanos() && subscription.hasBacklog()))
                : subscription.isRoundComplete()
                    || pageBytes >= targetBytes
                    || elapsedNanos >= fillTimeout.toNanos();
      }
    } catch (PinlogException e) {
      // Polled changes must be delivered. If the failure persists, the next call reports it.
      // A single page has no next call, and its caller still has the checkpoint before it.
      // The next page of a lasting subscription reads again what this node has dropped.
      boolean isRepeated =
          !isSinglePage && e.getFailure().getReason().equals(MemoryBudget.DROPPED_REASON);
      if ((pageBytes == 0 && !isRepeated) || (isSinglePage && !e.isRetryable())) {
        throw e;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    SubscriptionCheckpoint.Builder checkpoint = subscription.getCheckpoint().toBuilder();
    if (isSinglePage && hasLatePartition) {
      // A single page discards the reads in progress. The timeout stays extended while that
      // completes the round, so an unavailable partition delays only some of the pages.
      if (!fillTimeout.equals(FILL_TIMEOUT) && subscription.isRoundComplete()) {
        checkpoint.setLatePageCount(latePageCount);
      } else if (!fillTimeout.equals(maxFillTimeout)) {
        checkpoint.setLatePageCount(latePageCount + 1);
      }
    }
    return page.setCheckpoint(checkpoint).setCaughtUp(subscription.isCaughtUp()).build();
  }

  /** Each extension is twice as long as the last, after twice as many pages. */
  private Duration computeFillTimeout() {
    long pageNumber = latePageCount + 1L;
    return pageNumber >= FIRST_EXTENDED_PAGE_NUMBER && Long.bitCount(pageNumber) == 1
        ? EXTENDED_FILL_TIMEOUT.multipliedBy(pageNumber / FIRST_EXTENDED_PAGE_NUMBER)
        : FILL_TIMEOUT;
  }

  @Override
  public void close() {
    metered.releaseCharge();
    cursorBudget.releaseBytes(cursorBytes);
    cursorBytes = 0;
  }

  /** Charges the pages of one {@link Subscription}. */
  private final class MeteredExecutor implements RequestExecutor {
    private long chargedBytes;
    private volatile boolean closed;

    @Override
    public CompletableFuture<Response> execute(Request query) {
      if (!query.getStoreQuery().hasReadChanges()) {
        return executor.execute(query).thenApply(this::chargeResponse);
      }
      ReadChangesRequest read = query.getStoreQuery().getReadChanges();
      if (read.getSkipsToLatest()) {
        // A probe delivers no change, and must not wait among the large reads.
        return probeExecutor.execute(query);
      }
      // Open subscriptions may exceed the limit by half, so that new ones are refused first.
      if (cursorBudget.getUsedBytes() >= cursorBudget.getLimitBytes() * 3 / 2) {
        return CompletableFuture.failedFuture(createOverloadException());
      }
      String readKey =
          read.getCursor().getSlots().getStart() + "/" + read.getStreamTypesList().hashCode();
      CompletableFuture<Response> page =
          pacing.isReadLarge(readKey)
              ? CompletableFuture.supplyAsync(
                  () ->
                      pacing.executeRead(
                          readKey, () -> readUnlessClosed(query), Response::getSerializedSize),
                  Thread::startVirtualThread)
              : executor
                  .execute(query)
                  .thenApply(
                      response -> {
                        pacing.recordRead(readKey, response.getSerializedSize());
                        return response;
                      });
      cursorBudget.chargeBytes(PENDING_READ_BYTES);
      return page.whenComplete((_, _) -> cursorBudget.releaseBytes(PENDING_READ_BYTES))
          .thenApply(this::chargeResponse);
    }

    private Response readUnlessClosed(Request query) {
      if (closed) {
        throw new PinlogException(ErrorCode.UNAVAILABLE, "The subscription is closed");
      }
      return Futures.await(executor.execute(query));
    }

    synchronized void releaseCharge() {
      adjustCharge(-chargedBytes);
      closed = true;
    }

    private Response chargeResponse(Response response) {
      if (!response.getStore().hasReadChanges()) {
        return response;
      }
      // The charge must equal the refund, which is computed from the parsed changes.
      ReadChangesResponse page =
          SerializedRecords.parseChanges(response.getStore().getReadChanges());
      long byteCount = computeSize(page.getChangesList());
      budget.checkResponseFits(byteCount);
      adjustCharge(byteCount);
      return response.toBuilder()
          .setStore(response.getStore().toBuilder().setReadChanges(page))
          .build();
    }

    private synchronized void adjustCharge(long byteCount) {
      if (!closed) {
        chargedBytes += byteCount;
        budget.chargeBytes(byteCount);
      }
    }
  }

  private static long computeSize(List<StreamChange> changes) {
    return changes.stream().mapToLong(StreamChange::getSerializedSize).sum();
  }
}
