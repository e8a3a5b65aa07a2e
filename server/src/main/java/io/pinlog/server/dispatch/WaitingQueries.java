package io.pinlog.server.dispatch;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.core.CommitWatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Holds the queries that wait for a stream's next record or for a consumer group's next batch.
 * Every answer is a linearizable read, and a commit only ends the wait for it, so a missed wakeup
 * costs time alone. Thread-safe, and no method blocks.
 */
final class WaitingQueries {
  private static final int MAX_WAITER_COUNT = 100_000;

  /** Bounds the delay of the changes that wake nothing: imports, deletions and splits. */
  private static final int MAX_WAIT_MS = 5_000;

  private final Semaphore permits = new Semaphore(MAX_WAITER_COUNT);

  static boolean isWaiting(StoreQuery query) {
    return getWaitMs(query) > 0;
  }

  /**
   * Yields the first response if that has something to deliver, and otherwise the one after the
   * next change or the timeout.
   *
   * @param executor answers a query that does not wait, and never fails
   */
  CompletableFuture<Response> awaitResponse(
      CommitWatches watches,
      Request request,
      Function<Request, CompletableFuture<Response>> executor) {
    if (!permits.tryAcquire()) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The node has its limit of %d waits for records".formatted(MAX_WAITER_COUNT));
    }
    StoreQuery query = request.getStoreQuery();
    Request immediate = removeWait(request);
    // The registrations precede the read, so that no commit falls between them.
    CompletableFuture<Boolean> append = watches.watchKeys(listAppendKeys(query));
    CompletableFuture<Boolean> wakeup =
        watches.watchKeys(
            query.hasReadStream()
                ? List.of()
                : List.of(CommitWatches.createGroupKey(query.getConsumerGroup().getName())));
    return executor
        .apply(immediate)
        .thenCompose(
            first -> {
              if (!isEmpty(query, first)) {
                return CompletableFuture.completedFuture(first);
              }
              long waitMs = Math.min(getWaitMs(query), MAX_WAIT_MS);
              long leaseMs = first.getStore().getConsumerGroup().getProbe().getLeaseRemainingMs();
              if (leaseMs > 0) {
                waitMs = Math.min(waitMs, leaseMs);
              } else {
                var _ = append.thenAccept(wakeup::complete);
              }
              return wakeup
                  .completeOnTimeout(false, waitMs, TimeUnit.MILLISECONDS)
                  .thenComposeAsync(
                      isWoken ->
                          isWoken
                              ? executor.apply(immediate)
                              : CompletableFuture.completedFuture(first),
                      Thread::startVirtualThread);
            })
        .whenComplete(
            (_, _) -> {
              permits.release();
              wakeup.complete(false);
              append.complete(false);
            });
  }

  private static int getWaitMs(StoreQuery query) {
    return query.hasReadStream()
        ? query.getReadStream().getWaitMs()
        : query.getConsumerGroup().getProbeWaitMs();
  }

  private static Request removeWait(Request request) {
    Request.Builder immediate = request.toBuilder();
    if (request.getStoreQuery().hasReadStream()) {
      immediate.getStoreQueryBuilder().getReadStreamBuilder().clearWaitMs();
    } else {
      immediate.getStoreQueryBuilder().getConsumerGroupBuilder().setProbeWaitMs(0);
    }
    return immediate.build();
  }

  private static List<String> listAppendKeys(StoreQuery query) {
    if (query.hasReadStream()) {
      return List.of(query.getReadStream().getStreamId());
    }
    List<String> types = query.getConsumerGroup().getStreamTypesList();
    return types.isEmpty() ? List.of(CommitWatches.ALL_TYPES_KEY) : types;
  }

  private static boolean isEmpty(StoreQuery query, Response response) {
    if (response.hasFailure()) {
      return query.hasReadStream() && response.getFailure().getCode() == ErrorCode.NOT_FOUND;
    }
    return query.hasReadStream()
        ? response.getStore().getReadStream().getHead().getNextPosition()
            == query.getReadStream().getFromPosition()
        : !response.getStore().getConsumerGroup().getProbe().getIsReady();
  }
}
