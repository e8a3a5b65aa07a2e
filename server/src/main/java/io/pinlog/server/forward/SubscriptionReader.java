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
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.client.Futures;
import io.pinlog.client.Subscription;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import java.time.Duration;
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

  /** How long to skip records of other types before an empty page reports the progress. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);

  private final MemoryBudget budget;
  private final RequestBudgets pacing;
  private final RequestExecutor executor;
  private final boolean upcast;
  private MeteredExecutor metered = new MeteredExecutor();
  private Subscription subscription;
  private boolean hasPolled;

  /** Opens the subscription. Blocks. */
  public SubscriptionReader(
      RequestExecutor executor,
      MemoryBudget budget,
      RequestBudgets pacing,
      SubscribeRequest request) {
    List<String> types = request.getStreamTypesList();
    List<String> checkpointTypes = request.getCheckpoint().getStreamTypesList();
    if (request.hasCheckpoint() && !types.isEmpty() && !types.equals(checkpointTypes)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected the checkpoint's stream types %s, found %s".formatted(checkpointTypes, types));
    }
    this.budget = budget;
    this.pacing = pacing;
    this.executor = executor;
    upcast = request.getUpcast();
    subscription =
        request.hasCheckpoint()
            ? Subscription.resume(metered, request.getCheckpoint())
            : Subscription.open(metered, types);
    subscription.setUpcast(upcast);
  }

  /** Returns the next changes. Once caught up, waits at most {@code idleTimeout} for one. */
  public SubscriptionPage readPage(Duration idleTimeout) {
    return fillPage(idleTimeout, /* isSinglePage= */ false);
  }

  /** Like {@link #readPage}, for a caller that reads no further page. */
  public SubscriptionPage readSinglePage(Duration idleTimeout) {
    subscription.setSingleRound(SINGLE_PAGE_RECORD_COUNT);
    return fillPage(idleTimeout, /* isSinglePage= */ true);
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
    hasPolled = true;
    SubscriptionPage.Builder page = SubscriptionPage.newBuilder();
    long startNanos = System.nanoTime();
    long pageBytes = 0;
    boolean complete = false;
    try {
      while (!complete) {
        List<StreamChange> changes = subscription.pollChanges(POLL_TIMEOUT);
        metered.adjustCharge(-computeSize(changes));
        pageBytes += computeSize(changes);
        page.addAllChanges(changes);
        long elapsedNanos = System.nanoTime() - startNanos;
        complete =
            pageBytes == 0
                ? elapsedNanos >= idleTimeout.toNanos()
                    && (subscription.isCaughtUp() || elapsedNanos >= SCAN_TIMEOUT.toNanos())
                : subscription.isRoundComplete()
                    || pageBytes >= targetBytes
                    || elapsedNanos >= FILL_TIMEOUT.toNanos();
      }
    } catch (PinlogException e) {
      // Polled changes must be delivered. If the failure persists, the next call reports it.
      // A single page has no next call, and its caller still has the checkpoint before it.
      if (pageBytes == 0 || (isSinglePage && !e.isRetryable())) {
        throw e;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return page.setCheckpoint(subscription.getCheckpoint())
        .setCaughtUp(subscription.isCaughtUp())
        .build();
  }

  @Override
  public void close() {
    metered.releaseCharge();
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
      return page.thenApply(this::chargeResponse);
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
