package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  @Test
  void queuedRequestsStartInOrderAlthoughEachFailsAtOnce() {
    RequestLimiter limiter = new RequestLimiter(1);
    CompletableFuture<Integer> firstResponse = new CompletableFuture<>();
    CompletableFuture<Integer> lastResult = limiter.submitRequest(() -> firstResponse);
    List<Integer> startedIndexes = new ArrayList<>();
    for (int index = 0; index < 50_000; index++) {
      int requestIndex = index;
      lastResult =
          limiter.submitRequest(
              () -> {
                startedIndexes.add(requestIndex);
                throw new IllegalStateException("Injected failure");
              });
    }
    assertThat(startedIndexes).isEmpty();

    firstResponse.complete(0);

    assertThat(startedIndexes).hasSize(50_000).isSorted();
    assertThat(lastResult).isCompletedExceptionally();
    assertThat(limiter.submitRequest(() -> firstResponse)).isCompletedWithValue(0);
  }
}
