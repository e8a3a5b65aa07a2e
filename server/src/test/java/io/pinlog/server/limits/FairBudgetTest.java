package io.pinlog.server.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FairBudgetTest {
  private static final int LIMIT_BYTES = 1000;
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private final MemoryBudget memory = new MemoryBudget(LIMIT_BYTES);
  private final FairBudget budget = new FairBudget(memory);
  private final RequestBudgets budgets =
      new RequestBudgets(new MemoryBudget(1), new MemoryBudget(1), budget, budget);

  @Test
  void keyGetsHalfOfWhatTheOthersLeave() {
    assertThat(budget.tryReserveBytes("a", 400)).isTrue();
    assertThat(budget.tryReserveBytes("a", 101)).isFalse();
    assertThat(budget.tryReserveBytes("a", 100)).isTrue();
    assertThat(budget.tryReserveBytes("b", 250)).isTrue();
    assertThat(budget.tryReserveBytes("b", 1)).isFalse();
    assertThat(budget.tryReserveBytes("c", 5000)).isTrue();
    assertThat(budget.tryReserveBytes("d", 1)).isFalse();
  }

  @Test
  void waitersOfOneKeyAreAdmittedInOrder() {
    assertThat(budget.tryReserveBytes("a", 400)).isTrue();
    CompletableFuture<Boolean> withdrawn = budget.reserveBytes("a", 300, TIMEOUT);
    CompletableFuture<Boolean> small = budget.reserveBytes("a", 100, TIMEOUT);
    CompletableFuture<Boolean> large = budget.reserveBytes("a", 400, TIMEOUT);
    assertThat(memory.getUsedBytes()).isEqualTo(400);

    withdrawn.complete(false);
    assertThat(small.join()).isTrue();
    assertThat(large).isNotDone();
    budget.releaseBytes("a", 400);
    assertThat(large.join()).isTrue();
    assertThat(budget.reserveBytes("a", 1, Duration.ofMillis(1)).join()).isFalse();
  }

  @Test
  void abandonedRequestLeavesTheQueue() {
    assertThat(budget.tryReserveBytes("a", 500)).isTrue();
    RequestScope scope = new RequestScope(budgets, () -> {});
    CompletableFuture<?> reservation = scope.reserveMemory("a", 1, 0, TIMEOUT);

    scope.abandonRequest();
    assertThatThrownBy(reservation::join).hasMessageContaining("cannot reserve");
  }

  @Test
  void closedScopesHoldNothing() throws InterruptedException {
    Random random = new Random(1);
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      RequestScope scope = new RequestScope(budgets, () -> {});
      CompletableFuture<?> reservation =
          scope.reserveMemory(
              "key" + random.nextInt(4),
              1 + random.nextInt(300),
              0,
              random.nextBoolean() ? TIMEOUT : Duration.ofNanos(random.nextInt(1_000_000)));
      assertThat(memory.getUsedBytes()).isLessThan(LIMIT_BYTES + 300);
      if (random.nextInt(4) == 0) {
        scope.close();
      }
      requests.add(reservation.handleAsync((_, _) -> closeScope(scope)));
    }
    requests.forEach(CompletableFuture::join);
    while (memory.getUsedBytes() != 0) {
      Thread.sleep(1);
    }
  }

  private static boolean closeScope(RequestScope scope) {
    scope.close();
    return true;
  }
}
