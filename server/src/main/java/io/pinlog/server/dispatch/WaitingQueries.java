package io.pinlog.server.dispatch;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.core.CommitWatches;
import io.pinlog.server.limits.MemoryBudget;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Holds the queries that wait for a stream's next record, for a consumer group's next batch or for
 * a partition's next log entry. Every answer is a linearizable read, and a commit only ends the
 * wait for it, so a missed wakeup costs time alone. Thread-safe, and no method blocks.
 */
final class WaitingQueries {
  private static final int MAX_WAITER_COUNT = 100_000;
  private static final int HEAP_SHARES_PER_BUDGET = 16;

  /** Bounds the delay of the changes that wake nothing: imports, deletions and splits. */
  private static final int MAX_WAIT_MS = 5_000;

  /** Every change ends a wait for an entry, so this only bounds the life of an abandoned one. */
  private static final int MAX_ENTRY_WAIT_MS = 20_000;

  private final Semaphore permits = new Semaphore(MAX_WAITER_COUNT);

  /**
   * Bounds the waits for an entry, of which each index and subscriber has one in every partition.
   */
  private final MemoryBudget entryBudget;

  WaitingQueries() {
    this(new MemoryBudget(Runtime.getRuntime().maxMemory() / HEAP_SHARES_PER_BUDGET));
  }

  WaitingQueries(MemoryBudget entryBudget) {
    this.entryBudget = entryBudget;
  }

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
    if (request.getStoreQuery().hasSearch() || request.getStoreQuery().hasReadChanges()) {
      return awaitEntry(watches, request, executor);
    } else if (!permits.tryAcquire()) {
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
              return repeatAfterWakeup(wakeup, waitMs, first, () -> executor.apply(immediate));
            })
        .whenComplete(
            (_, _) -> {
              permits.release();
              wakeup.complete(false);
              append.complete(false);
            });
  }

  /** While {@code entryBudget} is exhausted, it answers at once, and the caller polls. */
  private CompletableFuture<Response> awaitEntry(
      CommitWatches watches,
      Request request,
      Function<Request, CompletableFuture<Response>> executor) {
    StoreQuery query = request.getStoreQuery();
    Request immediate = removeWait(request);
    if (entryBudget.isExhausted()) {
      return executor.apply(immediate);
    }
    // A wait retains its request with and without wait_ms.
    long costBytes = 2 * MemoryBudget.computeRequestCost(request.getSerializedSize());
    entryBudget.chargeBytes(costBytes);
    CompletableFuture<Boolean> wakeup = watches.watchKeys(List.of(CommitWatches.ANY_ENTRY_KEY));
    return executor
        .apply(immediate)
        .thenCompose(
            first ->
                hasNoNewEntry(query, first)
                    ? repeatAfterWakeup(
                        wakeup,
                        Math.min(getWaitMs(query), MAX_ENTRY_WAIT_MS),
                        first,
                        () -> executor.apply(immediate))
                    : CompletableFuture.completedFuture(first))
        .whenComplete(
            (_, _) -> {
              entryBudget.releaseBytes(costBytes);
              wakeup.complete(false);
            });
  }

  /** Yields {@code first} if the wait ends without a wakeup. */
  private static CompletableFuture<Response> repeatAfterWakeup(
      CompletableFuture<Boolean> wakeup,
      long waitMs,
      Response first,
      Supplier<CompletableFuture<Response>> query) {
    return wakeup
        .completeOnTimeout(false, waitMs, TimeUnit.MILLISECONDS)
        .thenComposeAsync(
            isWoken -> isWoken ? query.get() : CompletableFuture.completedFuture(first),
            Thread::startVirtualThread);
  }

  private static int getWaitMs(StoreQuery query) {
    return switch (query.getOperationCase()) {
      case READ_STREAM -> query.getReadStream().getWaitMs();
      case CONSUMER_GROUP -> query.getConsumerGroup().getProbeWaitMs();
      case READ_CHANGES ->
          query.getReadChanges().getSkipsToLatest() ? query.getReadChanges().getWaitMs() : 0;
      case SEARCH -> query.getSearch().getIdleLogIndex() == 0 ? 0 : query.getSearch().getWaitMs();
      default -> 0;
    };
  }

  private static Request removeWait(Request request) {
    Request.Builder immediate = request.toBuilder();
    StoreQuery.Builder query = immediate.getStoreQueryBuilder();
    switch (query.getOperationCase()) {
      case READ_STREAM -> query.getReadStreamBuilder().clearWaitMs();
      case CONSUMER_GROUP -> query.getConsumerGroupBuilder().setProbeWaitMs(0);
      case READ_CHANGES -> query.getReadChangesBuilder().clearWaitMs();
      // The answer depends on wait_ms.
      case SEARCH -> query.getSearchBuilder().clearIdleLogIndex();
      default -> {}
    }
    return immediate.build();
  }

  private static boolean hasNoNewEntry(StoreQuery query, Response response) {
    if (query.hasReadChanges()) {
      return response.getStore().hasReadChanges()
          && response.getStore().getReadChanges().getCursor().getLowIndex()
              == query.getReadChanges().getCursor().getLowIndex();
    }
    return response.getStore().getSearch().getWork().getIdleLogIndex()
        == query.getSearch().getIdleLogIndex();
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
