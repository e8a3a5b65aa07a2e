package io.pinlog.core.step;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The heads of one partition on which the worker has computed responses. A head is confirmed if,
 * after a read barrier, an append at its epoch and position would be accepted. Not thread-safe.
 *
 * @param <T> what waits for one head
 */
final class HeadChecks<T> {
  private final List<T> waiters = new ArrayList<>();
  private final List<AppendRequest> expectedHeads = new ArrayList<>();
  private final List<Request> reads = new ArrayList<>();
  private List<CompletableFuture<Response>> responses = List.of();

  /** {@code expected} has no records. */
  void addCheck(T waiter, int slot, AppendRequest expected) {
    waiters.add(waiter);
    expectedHeads.add(expected);
    LoadStreamRequest.Builder load =
        LoadStreamRequest.newBuilder().setStreamId(expected.getStreamId()).setHeadOnly(true);
    reads.add(
        Request.newBuilder()
            .setSlot(slot)
            .setStoreQuery(StoreQuery.newBuilder().setLoadStream(load))
            .build());
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  CompletableFuture<?> startReads(
      Function<List<Request>, List<CompletableFuture<Response>>> executor) {
    responses = executor.apply(reads);
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new));
  }

  /** Must follow the reads. Tells {@code visitor} whether each waiter's head is confirmed. */
  void visitResults(BiConsumer<T, Boolean> visitor) {
    for (int index = 0; index < waiters.size(); index++) {
      Response response = responses.get(index).join();
      LoadStreamResponse stored = response.getStore().getLoadStream();
      AppendRequest expected = expectedHeads.get(index);
      visitor.accept(
          waiters.get(index),
          stored.hasHead()
              && !stored.getImporting()
              && !stored.getHead().hasParking()
              && stored.getOwnership().getEpoch() == expected.getEpoch()
              && stored.getHead().getNextPosition() == expected.getExpectedPosition());
    }
  }
}
