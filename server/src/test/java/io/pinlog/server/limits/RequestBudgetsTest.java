package io.pinlog.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RequestBudgetsTest {
  private final RequestBudgets budgets =
      new RequestBudgets(
          new MemoryBudget(64 << 20),
          new MemoryBudget(64 << 20),
          new FairBudget(new MemoryBudget(64 << 20)),
          new FairBudget(new MemoryBudget(64 << 20)));

  @Test
  void onlyLargeRequestsLeaveTheCallingThread() {
    assertThat(budgets.executeRequest("other", 1000, Thread::currentThread))
        .isSameAs(Thread.currentThread());
    assertThat(budgets.executeRequest("other", 4 << 20, Thread::currentThread))
        .isNotSameAs(Thread.currentThread());
  }

  @Test
  void requestWaitsForOneOfAnotherTypesLargeReads() throws InterruptedException {
    budgets.recordRead("large", 10 << 20);
    CompletableFuture<Boolean> queued = new CompletableFuture<>();
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      startAndAwaitBlocking(
          threads,
          () ->
              budgets.executeRead(
                  "large", () -> order.add("read") && queued.join(), _ -> 10 << 20));
    }
    startAndAwaitBlocking(
        threads, () -> budgets.executeRequest("other", 300_000, () -> order.add("signal")));
    int startedCount = order.size();

    queued.complete(true);
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(order.indexOf("signal")).isLessThanOrEqualTo(startedCount + 1);
  }

  @Test
  void readsTakeTurnsWhileTheirResponsesAreLarge() {
    budgets.executeRead("large", () -> true, _ -> 4 << 20);

    assertThat(budgets.executeRead("other", Thread::currentThread, _ -> 100))
        .isSameAs(Thread.currentThread());
    assertThat(budgets.executeRead("large", Thread::currentThread, _ -> 100))
        .isNotSameAs(Thread.currentThread());
    for (int index = 0; index < 5; index++) {
      budgets.recordRead("large", 100);
    }
    assertThat(budgets.isReadLarge("large")).isFalse();
  }

  private static void startAndAwaitBlocking(List<Thread> threads, Runnable request)
      throws InterruptedException {
    Thread thread = Thread.ofPlatform().start(request);
    threads.add(thread);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
  }
}
